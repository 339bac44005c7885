//! Finds the streams of a PDF file that have the filter `FlateDecode` or `ASCII85Decode`.
//!
//! No object is parsed, so a damaged file and one at any offset of another are searched too.

use std::io::Read;

use flate2::bufread::ZlibDecoder;
use memchr::memmem;

/// Pixels have no metadata, and an encoded image has it at its start. A scan can expand to gigabytes.
const MAX_IMAGE_PREFIX_SIZE: u64 = 256 << 10;

/// Returns whether `has_media` is true for the decoded content of any stream. Reading that fails
/// where it is damaged or encrypted.
pub(super) fn has_stream_media(
    bytes: &[u8],
    mut has_media: impl FnMut(&mut dyn Read) -> bool,
) -> bool {
    let Some(start) = memmem::find(bytes, b"%PDF-") else { return false };
    let (mut rest, keyword) = (&bytes[start..], memmem::Finder::new(b"stream"));
    while let Some(offset) = keyword.find(rest) {
        let dictionary = &rest[memmem::rfind(&rest[..offset], b" obj").unwrap_or(0)..offset];
        let has_name = |name: &[u8]| memmem::find(dictionary, name).is_some();
        let max_size = if has_name(b"/Image") { MAX_IMAGE_PREFIX_SIZE } else { u64::MAX };
        rest = rest[offset + keyword.needle().len()..].trim_ascii_start();
        let is_found = if has_name(b"/ASCII85Decode") {
            let decoded = decode_ascii85(&mut rest);
            has_media(&mut &decoded[..])
                || has_media(&mut ZlibDecoder::new(&decoded[..]).take(max_size))
        } else {
            has_zlib_header(rest) && has_media(&mut ZlibDecoder::new(&mut rest).take(max_size))
        };
        if is_found {
            return true;
        }
    }
    false
}

/// The header names the method 8, and is a multiple of 31 (RFC 1950).
fn has_zlib_header(bytes: &[u8]) -> bool {
    bytes.first_chunk().is_some_and(|&it| u16::from_be_bytes(it) % 31 == 0 && it[0] & 0x0f == 8)
}

/// Consumes `text` up to the first byte that is no digit, such as the end marker. An incomplete last
/// group is omitted.
fn decode_ascii85(text: &mut &[u8]) -> Vec<u8> {
    let (mut decoded, mut value, mut digit_count) = (Vec::new(), 0u32, 0);
    while let Some(&byte) = text.split_off_first() {
        match byte {
            b'!'..=b'u' => {
                value = value.wrapping_mul(85).wrapping_add(u32::from(byte - b'!'));
                digit_count += 1;
            }
            b'z' => digit_count = 5,
            _ if byte.is_ascii_whitespace() => {}
            _ => break,
        }
        if digit_count == 5 {
            decoded.extend(value.to_be_bytes());
            (value, digit_count) = (0, 0);
        }
    }
    decoded
}
