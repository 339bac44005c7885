//! Decodes Deflate data (RFC 1951) within a budget that all streams of one file share.

use std::cell::Cell;
use std::io::{self, Read};

use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::inflate_flags::TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY;
use miniz_oxide::inflate::core::{DecompressorOxide, TINFL_LZ_DICT_SIZE, decompress_with_limit};

const MAX_EXTRACTED_SIZE: u64 = 256 << 20;
/// The decoder builds its tables for each block, even for an empty one of ten bits. Compressors
/// write blocks of several KiB.
const MAX_BLOCK_COUNT: u64 = 500_000;
pub(super) const EXCEEDED_BUDGET_CAUSE: &str =
    "expands to over 256 MiB or has over 500,000 Deflate blocks";

/// Counts the bytes and blocks that were extracted from one file.
#[derive(Default)]
pub(super) struct Budget {
    extracted_size: Cell<u64>,
    block_count: Cell<u64>,
}

impl Budget {
    pub(super) fn charge_bytes(&self, size: u64) {
        self.extracted_size.set(self.extracted_size.get() + size);
    }

    fn charge_block(&self) {
        self.block_count.set(self.block_count.get() + 1);
    }

    pub(super) fn is_exceeded(&self) -> bool {
        self.extracted_size.get() > MAX_EXTRACTED_SIZE || self.block_count.get() > MAX_BLOCK_COUNT
    }
}

/// Charges each block to `budget`, and fails once that is exceeded. The caller charges the bytes.
pub(super) struct Inflater<'a, 'b> {
    /// The bytes that are not decoded yet.
    pub(super) input: &'a [u8],
    budget: &'b Budget,
    decompressor: Box<DecompressorOxide>,
    status: TINFLStatus,
    ring_buffer: Vec<u8>,
    ring_offset: usize,
}

impl<'a, 'b> Inflater<'a, 'b> {
    pub(super) fn new(input: &'a [u8], budget: &'b Budget) -> Self {
        Self {
            input,
            budget,
            decompressor: Box::default(),
            status: TINFLStatus::BlockBoundary,
            ring_buffer: vec![0; TINFL_LZ_DICT_SIZE],
            ring_offset: 0,
        }
    }
}

impl Read for Inflater<'_, '_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.status {
                _ if output.is_empty() => return Ok(0),
                _ if self.budget.is_exceeded() => return Err(io::ErrorKind::QuotaExceeded.into()),
                TINFLStatus::Done => return Ok(0),
                TINFLStatus::BlockBoundary => self.budget.charge_block(),
                TINFLStatus::HasMoreOutput => {}
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
            let (status, input_size, output_size) = decompress_with_limit(
                &mut self.decompressor,
                self.input,
                &mut self.ring_buffer,
                self.ring_offset,
                output.len(),
                TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY,
            );
            (self.status, self.input) = (status, &self.input[input_size..]);
            let decoded = &self.ring_buffer[self.ring_offset..][..output_size];
            output[..output_size].copy_from_slice(decoded);
            self.ring_offset = (self.ring_offset + output_size) % TINFL_LZ_DICT_SIZE;
            if output_size > 0 {
                return Ok(output_size);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::read::DeflateEncoder;

    use super::*;

    #[test]
    fn output_equals_the_original_for_each_level_and_read_size() {
        let build_row =
            |index: u64| format!("{},{}\n", index * index % 9973, "x".repeat(index as usize % 300));
        let original = String::from_iter((0..4000).map(build_row)).into_bytes();
        for level in [0, 1, 6, 9] {
            let mut input = Vec::new();
            let mut encoder = DeflateEncoder::new(&original[..], Compression::new(level));
            encoder.read_to_end(&mut input).unwrap();
            input.extend(b"trailer");
            for read_size in [1, 2, 3, 257, 259, 4096, 40_000] {
                let budget = Budget::default();
                let (mut inflater, mut output) = (Inflater::new(&input, &budget), Vec::new());
                while inflater.by_ref().take(read_size).read_to_end(&mut output).unwrap() > 0 {}
                assert!(output == original, "level {level}, read_size {read_size}");
                assert_eq!(inflater.input, b"trailer");
            }
        }
    }
}
