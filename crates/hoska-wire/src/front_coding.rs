//! Elides the leading bytes that consecutive envelopes on a connection share.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most leading bytes that an envelope shares with its predecessor.
pub const MAX_SHARED_LENGTH: usize = 127;
/// The most envelopes in one [`EnvelopeBatch`].
pub const MAX_BATCH_LENGTH: usize = 4096;

/// An envelope without the leading bytes that it shares with its predecessor. For messages under
/// one key, that elides the whole header up to the nonce.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontCoded {
    /// The number of elided bytes, at most [`MAX_SHARED_LENGTH`].
    pub shared_length: u8,
    /// The remaining bytes.
    pub suffix: Bytes,
}

/// Front-coded data that cannot be expanded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrontCodingError {
    /// `shared_length` exceeds the predecessor or [`MAX_SHARED_LENGTH`].
    #[error("shared_length {0} exceeds the previous envelope or the limit")]
    SharedLength(u8),
    /// The batch exceeds [`MAX_BATCH_LENGTH`].
    #[error("batch of {0} envelopes exceeds the limit of {MAX_BATCH_LENGTH}")]
    BatchLength(usize),
}

impl FrontCoded {
    /// Encodes `envelope` relative to `previous`, which is empty for the first of a sequence.
    pub fn compress(previous: &[u8], envelope: &Bytes) -> Self {
        let pairs = previous.iter().zip(envelope).take(MAX_SHARED_LENGTH);
        let shared_length = pairs.take_while(|(left, right)| left == right).count();
        Self { shared_length: shared_length as u8, suffix: envelope.slice(shared_length..) }
    }

    /// Restores the envelope. Only the first [`MAX_SHARED_LENGTH`] bytes of `previous` are used.
    pub fn expand(&self, previous: &[u8]) -> Result<Bytes, FrontCodingError> {
        let shared = &previous[..self.check_shared_length(previous.len())?];
        Ok([shared, &self.suffix].concat().into())
    }

    fn check_shared_length(&self, previous_length: usize) -> Result<usize, FrontCodingError> {
        Some(self.shared_length.into())
            .filter(|&length| length <= previous_length.min(MAX_SHARED_LENGTH))
            .ok_or(FrontCodingError::SharedLength(self.shared_length))
    }
}

/// A sequence of envelopes, each front-coded relative to the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnvelopeBatch(Vec<FrontCoded>);

impl EnvelopeBatch {
    /// Returns the encoding of the only envelope, if there is exactly one.
    pub fn as_single(&self) -> Option<&Bytes> {
        let [FrontCoded { shared_length: 0, suffix }] = &self.0[..] else { return None };
        Some(suffix)
    }

    /// Returns the encoding of the first envelope, which is empty if there is none.
    pub fn get_first(&self) -> &[u8] {
        self.0.first().map_or(&[], |envelope| &envelope.suffix)
    }

    /// Restores the envelopes' encodings.
    pub fn expand(&self) -> Result<Vec<Bytes>, FrontCodingError> {
        if self.0.len() > MAX_BATCH_LENGTH {
            return Err(FrontCodingError::BatchLength(self.0.len()));
        }
        let mut envelopes: Vec<Bytes> = Vec::with_capacity(self.0.len());
        for envelope in &self.0 {
            envelopes.push(envelope.expand(envelopes.last().map_or(&[], |bytes| bytes))?);
        }
        Ok(envelopes)
    }

    /// Like [`Self::expand`], but faster, for a caller that keeps no envelope: all share one allocation.
    pub fn expand_contiguously(&self) -> Result<Vec<Bytes>, FrontCodingError> {
        if self.0.len() > MAX_BATCH_LENGTH {
            return Err(FrontCodingError::BatchLength(self.0.len()));
        }
        let lengths = self.0.iter().map(|it| usize::from(it.shared_length) + it.suffix.len());
        let (mut buffer, mut start) = (Vec::with_capacity(lengths.clone().sum()), 0);
        for envelope in &self.0 {
            let end = buffer.len();
            buffer.extend_from_within(start..start + envelope.check_shared_length(end - start)?);
            buffer.extend_from_slice(&envelope.suffix);
            start = end;
        }
        let mut buffer = Bytes::from(buffer);
        Ok(lengths.map(|length| buffer.split_to(length)).collect())
    }
}

impl FromIterator<Bytes> for EnvelopeBatch {
    fn from_iter<I: IntoIterator<Item = Bytes>>(envelopes: I) -> Self {
        let mut previous = Bytes::new();
        let compress = |envelope: Bytes| {
            let coded = FrontCoded::compress(&previous, &envelope);
            previous = envelope;
            coded
        };
        Self(envelopes.into_iter().map(compress).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contiguous_expansion_agrees_with_the_plain_one_for_every_shared_length() {
        let encodings = [vec![1; 200], vec![1; 130], vec![], vec![2; 5], vec![2; 9]];
        let batch = EnvelopeBatch::from_iter(encodings.clone().map(Bytes::from));
        assert_eq!(batch.expand_contiguously().unwrap(), encodings);
        for index in 0..encodings.len() {
            for shared_length in 0..=u8::MAX {
                let mut batch = batch.clone();
                batch.0[index].shared_length = shared_length;
                assert_eq!(batch.expand_contiguously(), batch.expand());
            }
        }
    }
}
