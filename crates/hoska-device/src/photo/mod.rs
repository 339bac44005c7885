//! Removes the position, time, camera and other metadata from photos and videos.
//!
//! The compressed pixels are never decoded, so the quality is unchanged. The color profile and the
//! orientation stay. The format is detected from the content, because file names are unreliable.

mod boxes;
mod chunks;
mod gif;
mod heif;
mod jpeg;
mod tiff;
mod tracks;

use crate::Error;
use crate::model::NewFile;

/// Returns the file without its metadata, or `None` if its structure is invalid.
type Stripper = fn(&[u8]) -> Option<Vec<u8>>;

/// A JPEG XL file with boxes. A bare codestream has no metadata.
const JPEG_XL_SIGNATURE: &[u8] = b"\0\0\0\x0cJXL ";

impl NewFile {
    /// Removes the metadata of a JPEG, PNG, GIF, WebP, HEIF, AVIF, TIFF, DNG, MP4 or QuickTime file.
    /// Other photo and video formats that can have a location are an error. Any other file is
    /// returned unchanged.
    pub fn strip_metadata(self) -> Result<Self, Error> {
        let Some((format, strip)) = detect_format(&self.bytes) else { return Ok(self) };
        let bytes = strip.and_then(|strip| strip(&self.bytes)).ok_or_else(|| {
            let cause = match strip {
                Some(_) => format!("is a damaged or unusual {format} file"),
                None => format!("has the format {format}"),
            };
            let reason = format!(
                "{} {cause}, so its location and other metadata cannot be removed; it can be sent \
                 only with its metadata",
                self.name
            );
            Error::from_argument("file", reason)
        })?;
        Ok(Self { bytes: bytes.into(), ..self })
    }
}

/// Returns the name of a photo or video format, and its stripper if there is one.
fn detect_format(bytes: &[u8]) -> Option<(&'static str, Option<Stripper>)> {
    let has_text =
        |offset: usize, text: &[u8]| bytes.get(offset..offset + text.len()) == Some(text);
    let starts_with_any = |prefixes: &[&[u8]]| prefixes.iter().any(|prefix| has_text(0, prefix));
    Some(match bytes {
        [0xff, 0xd8, 0xff, ..] => ("JPEG", Some(jpeg::strip_jpeg)),
        _ if starts_with_any(&[b"II*\0", b"MM\0*"]) => ("TIFF", Some(tiff::strip_tiff)),
        _ if starts_with_any(&[b"GIF87a", b"GIF89a"]) => ("GIF", Some(gif::strip_gif)),
        _ if has_text(0, chunks::PNG_SIGNATURE) => ("PNG", Some(chunks::strip_png)),
        _ if has_text(0, b"RIFF") && has_text(8, b"WEBP") => ("WebP", Some(chunks::strip_webp)),
        _ if has_text(0, b"RIFF") && has_text(8, b"AVI ") => ("AVI", None),
        _ if has_text(0, b"\x1a\x45\xdf\xa3") => ("Matroska or WebM", None),
        _ if has_text(0, JPEG_XL_SIGNATURE) => ("JPEG XL", None),
        _ if has_text(0, b"\0\0\0\x0cjP  ") => ("JPEG 2000", None),
        _ if starts_with_any(&[b"II+\0", b"MM\0+"]) => ("BigTIFF", None),
        // Olympus, Panasonic, Fujifilm and Canon.
        _ if starts_with_any(&[b"IIRO\x08\0", b"IIRS\x08\0", b"IIU\0", b"FUJIFILMCCD-RAW"])
            || has_text(4, b"ftypcrx ") =>
        {
            ("camera raw", None)
        }
        // The length of the first box, which no text starts with.
        [0, ..] => match bytes.get(4..12)?.split_at(4) {
            (
                b"ftyp",
                b"heic" | b"heix" | b"heim" | b"heis" | b"hevc" | b"hevx" | b"mif1" | b"mif2"
                | b"msf1" | b"avif" | b"avis",
            ) => ("HEIF", Some(heif::strip_heif)),
            // Cameras have their own brands, and early QuickTime files have none.
            (b"ftyp" | b"moov" | b"mdat" | b"wide", _) => ("MP4", Some(tracks::strip_video)),
            _ => return None,
        },
        _ => return None,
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
