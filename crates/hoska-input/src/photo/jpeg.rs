//! JPEG segments, as in ITU-T T.81 annex B.

use super::Reader;
use super::tiff::{EXIF_IDENTIFIER, reduce_exif};

const START_OF_IMAGE: u8 = 0xd8;
const END_OF_IMAGE: u8 = 0xd9;
const START_OF_SCAN: u8 = 0xda;
const APP0: u8 = 0xe0;
const APP1: u8 = 0xe1;
const APP2: u8 = 0xe2;
const APP14: u8 = 0xee;
const APP15: u8 = 0xef;
const COMMENT: u8 = 0xfe;

/// The identifier, the version and the density, which precede the thumbnail's size and pixels.
const JFIF_HEADER_LENGTH: usize = 12;

/// Keeps the segments that decoding needs. It drops everything after the image, where phones
/// append the video of a motion photo and further images with their own metadata.
pub(super) fn strip_jpeg(bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut reader, mut output) = (Reader(bytes), Vec::with_capacity(bytes.len()));
    while !reader.0.is_empty() {
        // Some encoders pad a segment with zeros, which decoders skip. Any marker may follow fill bytes.
        reader.read_bytes(reader.0.iter().position(|&byte| byte != 0)?)?;
        let prefix_length = reader.0.iter().position(|&byte| byte != 0xff).filter(|&it| it > 0)?;
        let marker = *reader.read_bytes(prefix_length + 1)?.last()?;
        if matches!(marker, START_OF_IMAGE | END_OF_IMAGE) {
            output.extend([0xff, marker]);
            if marker == END_OF_IMAGE {
                break;
            }
            continue;
        }
        let length = reader.read_integer(2)?.checked_sub(2)?;
        if let Some(payload) = filter_segment(marker, reader.read_bytes(length)?) {
            output.extend([0xff, marker]);
            output.extend(u16::try_from(payload.len() + 2).ok()?.to_be_bytes());
            output.extend(payload);
        }
        if marker == START_OF_SCAN {
            output.extend(reader.read_bytes(measure_scan(reader.0))?);
        }
    }
    Some(output)
}

fn filter_segment(marker: u8, payload: &[u8]) -> Option<Vec<u8>> {
    match marker {
        APP0 if payload.starts_with(b"JFIF\0") => {
            Some([payload.get(..JFIF_HEADER_LENGTH)?, &[0, 0]].concat())
        }
        APP1 if payload.starts_with(EXIF_IDENTIFIER) => {
            Some([EXIF_IDENTIFIER, &reduce_exif(payload)?].concat())
        }
        APP2 if payload.starts_with(b"ICC_PROFILE\0") => Some(payload.to_vec()),
        // This segment selects the color transform.
        APP14 if payload.starts_with(b"Adobe") => Some(payload.to_vec()),
        APP0..=APP15 | COMMENT => None,
        _ => Some(payload.to_vec()),
    }
}

/// Returns the length of entropy-coded data, which has only stuffed bytes and restart markers.
fn measure_scan(bytes: &[u8]) -> usize {
    let is_marker = |pair: &[u8]| pair[0] == 0xff && !matches!(pair[1], 0 | 0xd0..=0xd7 | 0xff);
    bytes.windows(2).position(is_marker).unwrap_or(bytes.len())
}
