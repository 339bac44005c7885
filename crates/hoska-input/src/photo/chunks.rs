//! The chunks of PNG and WebP files.

use super::Reader;
use super::tiff::reduce_exif;

pub(super) const PNG_SIGNATURE: &[u8] = b"\x89PNG\r\n\x1a\n";

/// The chunks with pixels, colors, density and animation. `CgBI` marks Apple's variant.
const PNG_IMAGE_CHUNKS: [&[u8]; 19] = [
    b"IHDR", b"PLTE", b"IDAT", b"IEND", b"tRNS", b"gAMA", b"cHRM", b"sRGB", b"iCCP", b"sBIT",
    b"bKGD", b"pHYs", b"cICP", b"mDCV", b"cLLI", b"acTL", b"fcTL", b"fdAT", b"CgBI",
];
const WEBP_IMAGE_CHUNKS: [&[u8]; 7] =
    [b"VP8 ", b"VP8L", b"VP8X", b"ALPH", b"ANIM", b"ANMF", b"ICCP"];

const WEBP_HEADER_LENGTH: usize = 12;
const WEBP_EXIF_FLAG: u8 = 0x08;
const WEBP_XMP_FLAG: u8 = 0x04;

pub(super) fn strip_png(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut reader = Reader(bytes);
    let mut output = reader.read_bytes(PNG_SIGNATURE.len())?.to_vec();
    loop {
        let length = Reader(reader.0).read_integer(4)?;
        let chunk = reader.read_bytes(length.checked_add(12)?)?;
        let (name, data) = (&chunk[4..8], &chunk[8..8 + length]);
        if PNG_IMAGE_CHUNKS.contains(&name) {
            output.extend(chunk);
        } else if let Some(exif) = (name == b"eXIf").then(|| reduce_exif(data)).flatten() {
            let content = [name, &exif].concat();
            output.extend((exif.len() as u32).to_be_bytes());
            output.extend(&content);
            output.extend(crc32fast::hash(&content).to_be_bytes());
        }
        if name == b"IEND" {
            return Some(output);
        }
    }
}

pub(super) fn strip_webp(bytes: &[u8]) -> Option<Vec<u8>> {
    // Returns the length of a chunk with its header and without its padding.
    let measure_chunk = |chunk: &[u8]| {
        let length = u32::from_le_bytes(chunk.get(4..8)?.try_into().ok()?);
        usize::try_from(length).ok()?.checked_add(8)
    };
    let mut reader = Reader(bytes.get(..measure_chunk(bytes)?)?);
    let mut output = reader.read_bytes(WEBP_HEADER_LENGTH)?.to_vec();
    let mut cleared_flags = WEBP_EXIF_FLAG | WEBP_XMP_FLAG;
    while !reader.0.is_empty() {
        let length = measure_chunk(reader.0)?;
        let chunk = reader.read_bytes(length.checked_next_multiple_of(2)?)?;
        let (name, data) = (&chunk[..4], &chunk[8..length]);
        if WEBP_IMAGE_CHUNKS.contains(&name) {
            output.extend(chunk);
        } else if let Some(exif) = (name == b"EXIF").then(|| reduce_exif(data)).flatten() {
            output.extend([name, &(exif.len() as u32).to_le_bytes(), &exif].concat());
            cleared_flags &= !WEBP_EXIF_FLAG;
        }
    }
    if output[WEBP_HEADER_LENGTH..].starts_with(b"VP8X") {
        *output.get_mut(WEBP_HEADER_LENGTH + 8)? &= !cleared_flags;
    }
    let length = u32::try_from(output.len() - 8).ok()?;
    output[4..8].copy_from_slice(&length.to_le_bytes());
    Some(output)
}
