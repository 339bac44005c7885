//! Batch verification of Ed25519 signatures with `ed25519-zebra`, whose ZIP-215 rules make the
//! verdict of a batch agree with those of its single signatures.

use ed25519_zebra::batch::{Item, Verifier};
use hoska_wire::signature::{InvalidSignature, PublicKey, Signature};
use rand::SeedableRng;
use rand::rngs::StdRng;

const COEFFICIENT_CONTEXT: &str = "hoska v1 batch coefficients";

/// Signatures that are verified together.
pub(crate) struct SignatureBatch {
    items: Vec<Item>,
    /// Seeds the verifier's coefficients. It covers every input, so no signer can choose errors
    /// that cancel out, and verification needs no source of randomness.
    transcript: blake3::Hasher,
}

impl Default for SignatureBatch {
    fn default() -> Self {
        Self { items: Vec::new(), transcript: blake3::Hasher::new_derive_key(COEFFICIENT_CONTEXT) }
    }
}

impl SignatureBatch {
    /// Adds the `signature` of `signer` over `hash`.
    pub(crate) fn push(&mut self, signer: PublicKey, hash: &[u8; 32], signature: &Signature) {
        self.transcript.update(&signer.0).update(&signature.0).update(hash);
        self.items.push(Item::from((signer.0.into(), signature.0.into(), hash)));
    }

    /// Returns the indices of the invalid signatures, in the order of [`Self::push`].
    pub(crate) fn find_invalid(&self) -> Vec<usize> {
        if self.items.len() > 1 && self.are_all_valid() {
            return Vec::new();
        }
        let is_invalid = |index: &usize| self.items[*index].clone().verify_single().is_err();
        (0..self.items.len()).filter(is_invalid).collect()
    }

    /// Returns the number of signatures.
    pub(crate) fn len(&self) -> usize {
        self.items.len()
    }

    /// Fails if any signature is invalid, without the cost of finding which.
    pub(crate) fn verify_all(self) -> Result<(), InvalidSignature> {
        let is_valid = if self.items.len() > 1 {
            self.are_all_valid()
        } else {
            self.find_invalid().is_empty()
        };
        is_valid.then_some(()).ok_or(InvalidSignature)
    }

    fn are_all_valid(&self) -> bool {
        let mut verifier = Verifier::new();
        self.items.iter().for_each(|item| verifier.queue(item.clone()));
        verifier.verify(StdRng::from_seed(self.transcript.finalize().into())).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::signature::{SigningKey, hash_for_signing};

    use super::*;

    /// The eight points of small order, then the non-canonical encodings y = p and y = p + 1.
    const SMALL_ORDER_ENCODINGS: [&str; 10] = [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "0000000000000000000000000000000000000000000000000000000000000080",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
        "0000000000000000000000000000000000000000000000000000000000000000",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ];

    fn build_batch(cases: &[(PublicKey, Signature)]) -> SignatureBatch {
        let mut batch = SignatureBatch::default();
        for (signer, signature) in cases {
            batch.push(*signer, &hash_for_signing("test", &[]), signature);
        }
        batch
    }

    /// Checks each case against [`PublicKey::verify`], alone and after a valid signature.
    fn count_valid(cases: impl Iterator<Item = (PublicKey, Signature)>) -> usize {
        let key = SigningKey::from_seed(&[1; 32]);
        let check = |case: &(PublicKey, Signature)| {
            let expected = case.0.verify("test", &[], &case.1).is_ok();
            assert_eq!(build_batch(&[*case]).find_invalid().is_empty(), expected);
            let batch = build_batch(&[(key.public_key(), key.sign("test", &[])), *case]);
            assert_eq!(batch.are_all_valid(), expected);
            assert_eq!(batch.find_invalid(), Vec::from_iter((!expected).then_some(1)));
            expected
        };
        cases.filter(check).count()
    }

    #[test]
    fn verdicts_agree_with_zip_215_for_every_flipped_bit() {
        let key = SigningKey::from_seed(&[2; 32]);
        let flip = |bit: usize| {
            let (mut signer, mut signature) = (key.public_key(), key.sign("test", &[]));
            if let Some(byte) = signer.0.iter_mut().chain(&mut signature.0).nth(bit / 8) {
                *byte ^= 1 << (bit % 8);
            }
            (signer, signature)
        };
        assert_eq!(count_valid((0..=96 * 8).map(flip)), 1, "only the last case is unchanged");
    }

    #[test]
    fn verdicts_agree_with_zip_215_for_small_order_and_non_canonical_points() {
        let encodings: [[u8; 32]; 10] =
            SMALL_ORDER_ENCODINGS.map(|text| hex::decode(text).unwrap().try_into().unwrap());
        let cases = encodings.iter().flat_map(|a| {
            encodings.iter().map(|r| {
                let signature = std::array::from_fn(|index| *r.get(index).unwrap_or(&0));
                (PublicKey(*a), Signature(signature))
            })
        });
        assert_eq!(count_valid(cases), 100);
    }

    #[test]
    fn errors_that_cancel_in_a_plain_sum_are_detected() {
        let key = SigningKey::from_seed(&[3; 32]);
        let cases = [1, -1].map(|error| {
            let mut signature = key.sign("test", &[]);
            // The lowest byte of the scalar s.
            signature.0[32] = signature.0[32].checked_add_signed(error).unwrap();
            (key.public_key(), signature)
        });
        assert_eq!(build_batch(&cases).find_invalid(), [0, 1]);
    }
}
