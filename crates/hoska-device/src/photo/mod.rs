//! Removes the position, time, camera and other metadata from photos and videos.
//!
//! The compressed pixels are never decoded, so the quality is unchanged. The color profile and the
//! orientation stay. The format is detected from the content, because file names are unreliable.

mod boxes;
mod chunks;
mod heif;
mod jpeg;
mod tiff;

use crate::Error;
use crate::model::NewFile;

/// Returns the file without its metadata, or `None` if its structure is invalid.
type Stripper = fn(&[u8]) -> Option<Vec<u8>>;

impl NewFile {
    /// Removes the metadata of a JPEG, PNG, WebP, HEIF, AVIF, TIFF, DNG, MP4 or QuickTime file.
    /// Any other file is returned unchanged.
    pub fn strip_metadata(self) -> Result<Self, Error> {
        let Some((format, strip)) = detect_format(&self.bytes) else { return Ok(self) };
        let bytes = strip(&self.bytes).ok_or_else(|| {
            let reason = format!(
                "{} is a damaged or unusual {format} file, so its location and other metadata \
                 cannot be removed; it can be sent only with its metadata",
                self.name
            );
            Error::from_argument("file", reason)
        })?;
        Ok(Self { bytes: bytes.into(), ..self })
    }
}

fn detect_format(bytes: &[u8]) -> Option<(&'static str, Stripper)> {
    Some(match bytes {
        [0xff, 0xd8, 0xff, ..] => ("JPEG", jpeg::strip_jpeg),
        [b'I', b'I', 42, 0, ..] | [b'M', b'M', 0, 42, ..] => ("TIFF", tiff::strip_tiff),
        _ if bytes.starts_with(chunks::PNG_SIGNATURE) => ("PNG", chunks::strip_png),
        _ if bytes.starts_with(b"RIFF") && bytes.get(8..12)? == b"WEBP" => {
            ("WebP", chunks::strip_webp)
        }
        _ => match bytes.get(4..12)?.strip_prefix(b"ftyp")? {
            b"heic" | b"heix" | b"heim" | b"heis" | b"hevc" | b"hevx" | b"mif1" | b"msf1"
            | b"avif" | b"avis" => ("HEIF", heif::strip_heif),
            b"qt  "
            | b"avc1"
            | b"M4V "
            | [b'i', b's', b'o', _]
            | [b'm', b'p', b'4', _]
            | [b'3', b'g', ..] => ("MP4", boxes::strip_video),
            _ => return None,
        },
    })
}

/// Reads the fields of a big-endian structure in order.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    /// Reads an unsigned integer of `length` bytes.
    fn read_integer(&mut self, length: usize) -> Option<usize> {
        let append = |value: usize, &byte| value.checked_mul(256)?.checked_add(usize::from(byte));
        self.read_bytes(length)?.iter().try_fold(0, append)
    }
}
