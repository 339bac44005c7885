//! Finds the streams of a PDF file that have the filter `FlateDecode` or `ASCII85Decode`.
//!
//! No object is parsed, so a damaged file and one at any offset of another are searched too.

use std::io::{Cursor, Read};

use memchr::memmem;

use super::inflate::{Budget, Inflater};

/// Pixels have no metadata, and a scan can expand to gigabytes. This much shows whether an image
/// consists of pixels or is an encoded file.
const PIXEL_PREFIX_SIZE: u64 = 4 << 10;
/// An encoded image has its metadata at its start.
const MAX_IMAGE_PREFIX_SIZE: u64 = 256 << 10;

/// Returns whether `has_media` is true for the decoded content of any stream. Reading that fails
/// where it is damaged or encrypted.
pub(super) fn has_stream_media(
    bytes: &[u8],
    budget: &Budget,
    has_media: impl Fn(&mut dyn Read) -> bool,
) -> bool {
    let Some(start) = memmem::find(bytes, b"%PDF-") else { return false };
    let (mut rest, keyword) = (&bytes[start..], memmem::Finder::new(b"stream"));
    // The keyword is not the end of `endstream`, or of a name such as `octet-stream`.
    let find_keyword = |text: &[u8]| {
        let is_delimiter = |byte: &u8| byte.is_ascii_whitespace() || matches!(byte, b'>' | 0);
        keyword.find_iter(text).find(|&offset| text[..offset].last().is_some_and(is_delimiter))
    };
    while let Some(offset) = find_keyword(rest) {
        let dictionary = &rest[memmem::rfind(&rest[..offset], b" obj").unwrap_or(0)..offset];
        let has_name = |name: &[u8]| memmem::find(dictionary, name).is_some();
        // A truncated stream decodes into the next object, so `rest` does not skip what was inflated.
        let has_compressed_media = |data: &[u8]| {
            has_zlib_header(data) && {
                let mut content = Inflater::new(&data[2..], budget);
                match has_name(b"/Image") {
                    true => has_media(&mut read_image_prefix(content)),
                    false => has_media(&mut content),
                }
            }
        };
        rest = rest[offset + keyword.needle().len()..].trim_ascii_start();
        let is_found = if has_name(b"/ASCII85Decode") {
            let decoded = decode_ascii85(&mut rest);
            has_media(&mut &decoded[..]) || has_compressed_media(&decoded)
        } else {
            has_compressed_media(rest)
        };
        if is_found {
            return true;
        }
    }
    false
}

/// Returns the part of an image's `content` that can have metadata.
fn read_image_prefix(mut content: impl Read) -> impl Read {
    let mut prefix = Vec::new();
    _ = content.by_ref().take(PIXEL_PREFIX_SIZE).read_to_end(&mut prefix);
    let is_encoded = super::detect_format(&prefix).is_some();
    let max_size = if is_encoded { MAX_IMAGE_PREFIX_SIZE } else { PIXEL_PREFIX_SIZE };
    Cursor::new(prefix).chain(content).take(max_size)
}

/// The header names the method 8, and is a multiple of 31 (RFC 1950).
fn has_zlib_header(bytes: &[u8]) -> bool {
    bytes.first_chunk().is_some_and(|&it| u16::from_be_bytes(it) % 31 == 0 && it[0] & 0x0f == 8)
}

/// Consumes `text` up to the first byte that is no digit, such as the end marker, or `endstream`.
/// An incomplete last group is omitted.
fn decode_ascii85(text: &mut &[u8]) -> Vec<u8> {
    let (mut decoded, mut value, mut digit_count) = (Vec::new(), 0u32, 0);
    while let Some(&byte) = text.split_off_first() {
        match byte {
            b'e' if text.starts_with(b"ndstream") => break,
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
