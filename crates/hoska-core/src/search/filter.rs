//! A Bloom filter of the pairs and triples of adjacent characters in one message.

use hoska_input::text::SearchTerms;

/// It sets 28% of the bits, so one message in 500 passes the 5 tests of a word of four letters.
const BITS_PER_GRAM: usize = 3;
const MAX_FILTER_SIZE: usize = 4096;
/// The East Asian scripts and most emoji follow it.
const FIRST_IDEOGRAPH: char = '\u{2e80}';

/// The filter of a text that cannot be read yet. Every query passes it.
pub const SATURATED_FILTER: [u8; 1] = [u8::MAX];

/// The hashes that the filter of a matching message has.
#[derive(Clone)]
pub struct Probe(Vec<u32>);

impl Probe {
    pub fn new(terms: &SearchTerms) -> Self {
        Self(Vec::from_iter(terms.iter().flat_map(hash_grams)))
    }

    /// Returns false only if the text of `filter` lacks one of the terms.
    pub fn may_match(&self, filter: &[u8]) -> bool {
        self.0.iter().all(|&hash| {
            let (index, mask) = locate_bit(hash, filter.len());
            filter.get(index).is_some_and(|byte| byte & mask != 0)
        })
    }
}

pub fn build_filter(folded_text: &str) -> Vec<u8> {
    let hashes = hash_grams(folded_text);
    let mut filter = vec![0; (hashes.len() * BITS_PER_GRAM).div_ceil(8).min(MAX_FILTER_SIZE)];
    for hash in hashes {
        let (index, mask) = locate_bit(hash, filter.len());
        filter[index] |= mask;
    }
    filter
}

/// Filters are stored, so a change of this function needs a migration that empties the index.
fn hash_grams(folded_text: &str) -> Vec<u32> {
    // Fibonacci hashing. A character has 21 bits.
    let hash = |gram: u64| ((gram ^ gram >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
    let mut hashes = Vec::with_capacity(2 * folded_text.len());
    for word in folded_text.split(' ') {
        let mut window = 0;
        for (index, character) in word.chars().enumerate() {
            window = (window << 21 | u64::from(character)) & (u64::MAX >> 1);
            hashes.extend((index >= 1).then(|| hash(window & ((1 << 42) - 1))));
            hashes.extend((index >= 2).then(|| hash(window)));
            // Numbers and ideographs make short terms, which would otherwise have too few tests.
            if character.is_ascii_digit() || character >= FIRST_IDEOGRAPH {
                hashes.extend([0, 1 << 63].map(|tag| hash(u64::from(character) | tag)));
            }
        }
    }
    hashes
}

fn locate_bit(hash: u32, filter_size: usize) -> (usize, u8) {
    let bit = (u64::from(hash) * 8 * filter_size as u64) >> 32;
    ((bit / 8) as usize, 1 << (bit % 8))
}

#[cfg(test)]
mod tests {
    use hoska_input::text::fold_text;

    use super::*;

    fn build_probe(query: &str) -> Probe {
        Probe::new(&SearchTerms::parse(query).unwrap())
    }

    #[test]
    fn every_part_of_a_text_passes_its_filter() {
        let text = Vec::from_iter("48 Willow Crescent بالمدرسة স্কুলের 学校 🚑🚒".chars());
        let filter = build_filter(&fold_text(&String::from_iter(&text)));
        for part in (1..8).flat_map(|length| text.windows(length)).filter(|it| *it != [' ']) {
            assert!(build_probe(&String::from_iter(part)).may_match(&filter), "{part:?}");
        }
    }

    #[test]
    fn few_other_texts_pass() {
        let probe = build_probe("willow");
        let filters = (0..10_000).map(|index| build_filter(&format!("truck {index} is at gate 7")));
        assert!(filters.filter(|filter| probe.may_match(filter)).count() < 100);
    }

    #[test]
    fn stored_format_is_unchanged() {
        assert_eq!(build_filter("48 willow স্কুল"), [114, 129, 192, 237, 136, 1, 48, 1]);
    }
}
