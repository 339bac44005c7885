//! Recognizes, by signatures alone, files that have or can hide a photo or video with its metadata.

use std::io::Read;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD;
use memchr::memmem;

use super::inflate::{Budget, EXCEEDED_BUDGET_CAUSE, Inflater};
use super::pdf;

/// The GPS directory entry of any TIFF structure, in each byte order.
const GPS_ENTRY_SIGNATURES: [&[u8]; 2] = [b"\x25\x88\x04\0\x01\0\0\0", b"\x88\x25\0\x04\0\0\0\x01"];
/// The header of a TIFF structure, and its variants in ORF, RW2 and JPEG XR.
const TIFF_HEADER_SIGNATURES: [&[u8]; 7] =
    [b"II*\0", b"MM\0*", b"IIRO", b"IIRS", b"MMOR", b"IIU\0", b"II\xbc"];
/// Exif in JPEG, HEIF and PNG, extended WebP, a position in XMP, a movie header, and JPEG in Base64.
/// Each is too long to occur in 16 MiB by chance.
const METADATA_SIGNATURES: [&[u8]; 11] = [
    b"Exif\0\0II*\0",
    b"Exif\0\0MM\0*",
    b"eXIfII*\0",
    b"eXIfMM\0*",
    b"WEBPVP8X",
    b"exif:GPSLatitude",
    b"\0\0\0\x6cmvhd",
    b"\0\0\0\x78mvhd",
    b"base64,/9j/",
    b"\n\n/9j/4",
    b"\n\r\n/9j/4",
];
/// 7z, RAR, gzip, xz and Zstandard files are not examined.
const ARCHIVE_SIGNATURES: [&[u8]; 5] =
    [b"7z\xbc\xaf\x27\x1c", b"Rar!\x1a\x07", b"\x1f\x8b\x08", b"\xfd7zXZ\0", b"\x28\xb5\x2f\xfd"];
const BZIP2_BLOCK_SIGNATURE: &[u8] = b"1AY&SY";
/// Entries of a ZIP file that are no photo, video or further container.
const PLAIN_EXTENSIONS: [&str; 25] = [
    "xml", "rels", "rdf", "vml", "odttf", "fntdata", "ttf", "txt", "md", "log", "csv", "tsv",
    "json", "geojson", "kml", "gpx", "shp", "shx", "dbf", "prj", "cpg", "sbn", "sbx", "qmd", "qpj",
];
/// Parts that office programs generate.
const GENERATED_ENTRIES: [&str; 5] = [
    "mimetype",
    "layout-cache",
    "docprops/thumbnail.",
    "thumbnails/thumbnail.",
    "xl/printersettings/",
];
const ZIP_ENTRY_SIGNATURE: &[u8] = b"PK\x03\x04";
const ZIP_DIRECTORY_SIGNATURE: &[u8] = b"PK\x01\x02";
const ZIP_END_SIGNATURE: &[u8] = b"PK\x05\x06\0\0\0\0";
const ZIP_HEADER_SIZE: usize = 30;
/// An entry is searched in windows, which overlap by more than an encoded signature or entry name.
const WINDOW_SIZE: u64 = 1 << 20;
const WINDOW_OVERLAP: usize = 4096;
const TAR_BLOCK_SIZE: usize = 512;
/// The UUID and tag of the H.264 user data in which camcorders record their position.
const CAMCORDER_DATA_SIGNATURE: &[u8] =
    b"\x17\xee\x8c\x60\xf8\x4d\x11\xd9\x8c\xd6\x08\x00\x20\x0c\x9a\x66MDPM";

/// Returns why a file that is no photo or video may still have the metadata of one.
pub(super) fn describe_embedded_media(bytes: &[u8]) -> Option<&'static str> {
    let extractor = Extractor::default();
    let cause = if has_metadata_signature(bytes) {
        Some("contains a photo or video")
    } else if is_opaque_archive(bytes)
        || bytes.starts_with(ZIP_ENTRY_SIGNATURE) && !has_only_plain_entries(bytes)
        || extractor.has_compressed_media(bytes)
    {
        Some("has compressed parts that may be photos or videos")
    } else if has_tar_media(bytes)
        || has_encoded_media(bytes, |it| extractor.has_compressed_media(it))
    {
        Some("has parts that may be photos or videos")
    } else {
        None
    };
    if extractor.budget.is_exceeded() { Some(EXCEEDED_BUDGET_CAUSE) } else { cause }
}

fn has_metadata_signature(bytes: &[u8]) -> bool {
    has_any_signature(bytes, &GPS_ENTRY_SIGNATURES)
        || has_any_signature(bytes, &METADATA_SIGNATURES)
}

fn has_any_signature(bytes: &[u8], signatures: &[&[u8]]) -> bool {
    signatures.iter().any(|signature| memmem::find(bytes, signature).is_some())
}

fn is_opaque_archive(bytes: &[u8]) -> bool {
    ARCHIVE_SIGNATURES.iter().any(|signature| bytes.starts_with(signature))
        || bytes.starts_with(b"BZh") && bytes.get(4..10) == Some(BZIP2_BLOCK_SIGNATURE)
}

/// Returns whether `bytes` has, at any offset, a ZIP file with an entry that is not plain.
fn has_nested_zip_media(bytes: &[u8]) -> bool {
    memmem::find(bytes, ZIP_END_SIGNATURE).is_some() && !has_only_plain_entries(bytes)
}

/// Searches the content of ZIP entries, whose names do not show an embedded or renamed photo, and
/// of PDF streams.
#[derive(Default)]
struct Extractor {
    budget: Budget,
}

impl Extractor {
    fn has_compressed_media(&self, bytes: &[u8]) -> bool {
        self.has_zip_media(bytes)
            || pdf::has_stream_media(bytes, &self.budget, |it| self.check_stream(it).is_none())
    }

    /// Returns `None` if the readable part of a PDF stream has media. Most streams are pixels or fonts,
    /// so their first bytes say nothing.
    fn check_stream(&self, content: &mut dyn Read) -> Option<()> {
        let read_window = |window: &mut Vec<u8>| {
            _ = content.take(WINDOW_SIZE).read_to_end(window);
            Some(())
        };
        self.check_windows(read_window, |window, _| {
            has_metadata_signature(window) || has_nested_zip_media(window)
        })
    }

    /// Returns whether `bytes` has, at any offset, a ZIP file with an entry that has or can hide media.
    fn has_zip_media(&self, mut bytes: &[u8]) -> bool {
        if !bytes.starts_with(ZIP_ENTRY_SIGNATURE)
            && !has_any_signature(bytes, &[ZIP_END_SIGNATURE])
        {
            return false;
        }
        if !has_only_plain_entries(bytes) {
            return true;
        }
        while let Some(offset) = memmem::find(bytes, ZIP_ENTRY_SIGNATURE) {
            let Some(rest) = self.skip_plain_entry(&bytes[offset..]) else { return true };
            bytes = rest;
        }
        false
    }

    /// Returns the bytes after the entry at the start of `bytes`, or `None` if it has media or is
    /// unreadable.
    fn skip_plain_entry<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (header, mut rest) = bytes.split_first_chunk::<ZIP_HEADER_SIZE>()?;
        let [flags, method, size_low, size_high, name_length, extra_length] =
            [6, 8, 18, 20, 26, 28]
                .map(|at| usize::from(u16::from_le_bytes([header[at], header[at + 1]])));
        let is_generated = is_generated_entry(rest.split_off(..name_length)?);
        rest = rest.get(extra_length..)?;
        let is_encrypted = flags & 1 != 0;
        match method {
            _ if is_encrypted => return None,
            // The header may lack the size. The caller searches uncompressed bytes in any case.
            0 => {
                let content = rest.split_off(..size_high << 16 | size_low).unwrap_or_default();
                self.check_plain_content(content, is_generated)?
            }
            8 => {
                let mut inflater = Inflater::new(rest, &self.budget);
                self.check_plain_content(&mut inflater, is_generated)?;
                rest = inflater.input;
            }
            _ => return None,
        }
        Some(rest)
    }

    /// Returns `None` if `content` has media or is unreadable. A generated thumbnail is an image, and
    /// is refused only with a position.
    fn check_plain_content(&self, mut content: impl Read, is_generated: bool) -> Option<()> {
        let read_window = |window: &mut Vec<u8>| {
            content.by_ref().take(WINDOW_SIZE).read_to_end(window).ok().map(drop)
        };
        self.check_windows(read_window, |window, is_start| {
            if is_generated {
                has_any_signature(window, &GPS_ENTRY_SIGNATURES)
            } else {
                is_start && (is_media_file(window) || window.starts_with(ZIP_ENTRY_SIGNATURE))
                    || has_metadata_signature(window)
                    || has_encoded_media(window, has_nested_zip_media)
            }
        })
    }

    /// Returns `None` if `read_window` does, if the budget is exceeded, or if `is_media` is true for a
    /// window. Its second argument is true for the first one.
    fn check_windows(
        &self,
        mut read_window: impl FnMut(&mut Vec<u8>) -> Option<()>,
        is_media: impl Fn(&[u8], bool) -> bool,
    ) -> Option<()> {
        let mut window = Vec::new();
        loop {
            let overlap = window.len();
            read_window(&mut window)?;
            let size = (window.len() - overlap) as u64;
            // The minimum bounds the number of entries.
            self.budget.charge_bytes(size.max(WINDOW_OVERLAP as u64));
            if self.budget.is_exceeded() {
                return None;
            }
            let has_media = is_media(&window, overlap == 0);
            if has_media || size < WINDOW_SIZE {
                return (!has_media).then_some(());
            }
            window.drain(..window.len() - WINDOW_OVERLAP);
        }
    }
}

fn is_generated_entry(name: &[u8]) -> bool {
    let name = name.to_ascii_lowercase();
    GENERATED_ENTRIES.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
}

fn is_media_file(bytes: &[u8]) -> bool {
    is_opaque_archive(bytes) || super::detect_format(bytes).is_some()
}

/// The content of a TAR entry starts in the block after its header, which has `ustar` at offset 257.
fn has_tar_media(bytes: &[u8]) -> bool {
    let is_header = |block: &[u8]| block.get(257..262) == Some(b"ustar");
    let blocks = bytes.chunks(TAR_BLOCK_SIZE);
    let mut pairs = blocks.clone().zip(blocks.skip(1));
    is_header(bytes) && pairs.any(|(header, content)| is_header(header) && is_media_file(content))
}

/// Reads all Base64 digits of `bytes` as one stream, and then all hexadecimal ones. Trying each
/// alignment finds an encoded file without knowing where it starts or how its lines are wrapped.
fn has_encoded_media(bytes: &[u8], mut has_inner_media: impl FnMut(&[u8]) -> bool) -> bool {
    let mut is_media = |decoded: &[u8]| has_metadata_signature(decoded) || has_inner_media(decoded);
    let mut digits = collect_base64_digits(bytes);
    if iter_alignments(&digits, 4).flat_map(|it| STANDARD.decode(it)).any(|it| is_media(&it)) {
        return true;
    }
    digits.retain(u8::is_ascii_hexdigit);
    iter_alignments(&digits, 2).flat_map(hex::decode).any(|decoded| {
        // A GPS entry has only decimal digits, so a table of numbers can match it without a header.
        has_any_signature(&decoded, &GPS_ENTRY_SIGNATURES)
            && has_any_signature(&decoded, &TIFF_HEADER_SIGNATURES)
            || has_any_signature(&decoded, &METADATA_SIGNATURES)
            || has_inner_media(&decoded)
    })
}

/// Omits the escaped line ends of JSON and XML, and converts the URL-safe alphabet.
fn collect_base64_digits(mut bytes: &[u8]) -> Vec<u8> {
    let mut digits = Vec::with_capacity(bytes.len());
    loop {
        bytes = match bytes {
            [] => return digits,
            [b'\\', b'n' | b'r', rest @ ..] | [b'&', b'#', _, _, b';', rest @ ..] => rest,
            [byte, rest @ ..] => {
                match byte {
                    b'+' | b'-' => digits.push(b'+'),
                    b'/' | b'_' => digits.push(b'/'),
                    _ if byte.is_ascii_alphanumeric() => digits.push(*byte),
                    _ => {}
                }
                rest
            }
        };
    }
}

/// Yields the whole groups of `group_size` digits from each offset below `group_size`.
fn iter_alignments(digits: &[u8], group_size: usize) -> impl Iterator<Item = &[u8]> {
    let suffixes = (0..group_size).filter_map(|offset| digits.get(offset..));
    suffixes.map(move |suffix| &suffix[..suffix.len() - suffix.len() % group_size])
}

pub(super) fn has_camcorder_data(bytes: &[u8]) -> bool {
    memmem::find(bytes, CAMCORDER_DATA_SIGNATURE).is_some()
}

/// A record of the central directory has the length of its name at offset 28, and the name at 46.
fn has_only_plain_entries(bytes: &[u8]) -> bool {
    let read_name = |offset: usize| {
        let length = u16::from_le_bytes(*bytes.get(offset + 28..)?.first_chunk()?);
        let name = bytes.get(offset + 46..)?.get(..usize::from(u8::try_from(length).ok()?))?;
        Some(String::from_utf8_lossy(name).to_ascii_lowercase())
    };
    let is_plain = |name: String| {
        name.ends_with('/')
            || is_generated_entry(name.as_bytes())
            || name.rsplit_once('.').is_some_and(|(_, it)| PLAIN_EXTENSIONS.contains(&it))
    };
    let mut names = memmem::find_iter(bytes, ZIP_DIRECTORY_SIGNATURE).map(read_name).peekable();
    names.peek().is_some() && names.all(|name| name.is_some_and(is_plain))
}
