//! TIFF image file directories, which are the structure of Exif data and of DNG files.

use std::cell::Cell;
use std::ops::Range;

use super::JPEG_XL_SIGNATURE;
use super::jpeg::strip_jpeg;

/// Precedes the TIFF header in a JPEG segment, and in some WebP chunks.
pub(super) const EXIF_IDENTIFIER: &[u8] = b"Exif\0\0";

const ENTRY_LENGTH: usize = 12;
const ORIENTATION: usize = 0x0112;
const COMPRESSION: usize = 259;
const SUBDIRECTORIES: usize = 330;
/// The offsets and the lengths of strips, of tiles and of a JPEG thumbnail.
const SEGMENT_TAGS: [(usize, usize); 3] = [(273, 279), (324, 325), THUMBNAIL_TAGS];
const THUMBNAIL_TAGS: (usize, usize) = (513, 514);
/// The compression schemes in which a segment is a JPEG or JPEG XL file.
const FILE_COMPRESSIONS: [usize; 4] = [6, 7, 34892, 52546];
/// The pointers to the Exif, GPS and interoperability directories.
const METADATA_DIRECTORIES: [usize; 3] = [0x8769, 0x8825, 0xa005];
const PHOTOMETRIC_INTERPRETATION: usize = 262;
/// A color filter array, and linear raw data.
const RAW_INTERPRETATIONS: [usize; 2] = [32803, 34892];
const MAKER_NOTE: usize = 37500;
const DNG_VERSION: usize = 50706;
const HEADER_LENGTH: usize = 8;

/// Far above the number of tiles and directories in a file of 16 MiB.
const MAX_ITEM_COUNT: usize = 1 << 18;

struct Tiff<'a> {
    bytes: &'a [u8],
    remaining_item_count: Cell<usize>,
}

struct Entry {
    offset: usize,
    tag: usize,
    item_length: usize,
    value: Range<usize>,
}

/// Returns Exif data that has only the orientation of `exif`, or `None` if that has none.
pub(super) fn reduce_exif(exif: &[u8]) -> Option<Vec<u8>> {
    let tiff = Tiff::new(exif.strip_prefix(EXIF_IDENTIFIER).unwrap_or(exif));
    let directory = tiff.locate_directory(tiff.read_integer(4..8)?)?;
    let entry = tiff.iter_entries(&directory).flatten().find(|entry| entry.tag == ORIENTATION)?;
    let orientation = u8::try_from(tiff.read_integer(entry.value)?).ok()?;
    let header = b"MM\0\x2a\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0";
    Some([&header[..], &[orientation], &[0; 6]].concat())
}

/// Overwrites the metadata in place, because image data is addressed by offsets. The tags that
/// georeference a GeoTIFF map are its content, and stay.
///
/// It refuses a raw photo other than DNG, because its decoder needs the make and the maker note. It
/// also refuses data that no directory references, which may be an editor's old copy of the metadata
/// or a part of the image.
pub(super) fn strip_tiff(bytes: &[u8]) -> Option<Vec<u8>> {
    let (tiff, mut output) = (Tiff::new(bytes), bytes.to_vec());
    let first_offset = tiff.read_integer(4..8)?;
    let is_dng =
        !tiff.read_integers(&tiff.locate_directory(first_offset)?, DNG_VERSION)?.is_empty();
    let mut referenced_ranges = Vec::new();
    // Directories and values do not overlap, so more bytes than the file has imply a cycle.
    let mut remaining_length = bytes.len();
    let mut overwrite = |range: Range<usize>, content: &[u8]| {
        remaining_length = remaining_length.checked_sub(range.len())?;
        let (start, rest) = output.get_mut(range)?.split_at_mut_checked(content.len())?;
        start.copy_from_slice(content);
        rest.fill(0);
        Some(())
    };
    let mut offsets = vec![first_offset];
    while let Some(offset) = offsets.pop() {
        if offset == 0 {
            continue;
        }
        let (directory, mut kept_entries) = (tiff.locate_directory(offset)?, Vec::new());
        if !is_dng && tiff.is_raw_image(&directory)? {
            return None;
        }
        referenced_ranges.push(directory.clone());
        referenced_ranges.extend(tiff.locate_segments(&directory, &SEGMENT_TAGS)?);
        // A preview is a JPEG file, with its own copy of the metadata.
        for segment in tiff.locate_embedded_files(&directory)? {
            match bytes.get(segment.clone())? {
                file @ [0xff, 0xd8, 0xff, ..] => overwrite(segment, &strip_jpeg(file)?)?,
                file if file.starts_with(JPEG_XL_SIGNATURE) => return None,
                _ => {}
            }
        }
        offsets.extend(tiff.read_integers(&directory, SUBDIRECTORIES)?);
        for entry in tiff.iter_entries(&directory) {
            let entry = entry?;
            referenced_ranges.push(entry.locate_external_value());
            if METADATA_DIRECTORIES.contains(&entry.tag) {
                let mut child_offsets = vec![tiff.read_integer(entry.value)?];
                while let Some(child_offset) = child_offsets.pop() {
                    let child = tiff.locate_directory(child_offset)?;
                    for entry in tiff.iter_entries(&child) {
                        let entry = entry?;
                        if entry.tag == MAKER_NOTE && !is_dng {
                            return None;
                        }
                        overwrite(entry.locate_external_value(), &[])?;
                        if METADATA_DIRECTORIES.contains(&entry.tag) {
                            child_offsets.push(tiff.read_integer(entry.value)?);
                        }
                    }
                    overwrite(child, &[])?;
                }
            } else if is_metadata_tag(entry.tag) {
                overwrite(entry.locate_external_value(), &[])?;
            } else {
                kept_entries.push(bytes.get(entry.offset..entry.offset + ENTRY_LENGTH)?);
            }
        }
        let count = kept_entries.len() as u16;
        let count = if tiff.is_little_endian() { count.to_le_bytes() } else { count.to_be_bytes() };
        let link = directory.end - 4..directory.end;
        overwrite(
            directory,
            &[&count, &kept_entries.concat()[..], bytes.get(link.clone())?].concat(),
        )?;
        offsets.push(tiff.read_integer(link)?);
    }
    is_zero_outside(&output, referenced_ranges)?.then_some(output)
}

/// Returns whether `bytes` has only zeros outside its header and `ranges`, which are padded to words.
fn is_zero_outside(bytes: &[u8], mut ranges: Vec<Range<usize>>) -> Option<bool> {
    ranges.push(bytes.len()..bytes.len());
    ranges.sort_by_key(|range| range.start);
    let mut end = HEADER_LENGTH;
    for range in ranges {
        bytes.get(range.clone())?;
        if bytes[end.min(range.start)..range.start].iter().any(|&byte| byte != 0) {
            return Some(false);
        }
        end = end.max(range.end.next_multiple_of(2));
    }
    Some(true)
}

fn is_metadata_tag(tag: usize) -> bool {
    // The document name, description, make, model, software, time, artist and computer.
    matches!(tag, 269..=272 | 305 | 306 | 315 | 316)
        // XMP, the copyright, IPTC and Photoshop resources.
        || matches!(tag, 700 | 33432 | 33723 | 34377)
        // Exif tags, which TIFF/EP puts into the image's own directory.
        || matches!(tag, 36864..=37723 | 40091..=42111)
        // DNG's serial number, and its copies of the maker note and of the camera's original file.
        || matches!(tag, 50735 | 50740 | 50827 | 50828)
        // DNG's localized model, lens and preview time. Decoders need the unique model, 50708.
        || matches!(tag, 50709 | 50736 | 50971)
}

impl Entry {
    /// Returns an empty range if the value is inside the entry.
    fn locate_external_value(&self) -> Range<usize> {
        if self.value.len() > 4 { self.value.clone() } else { 0..0 }
    }
}

impl<'a> Tiff<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, remaining_item_count: Cell::new(MAX_ITEM_COUNT) }
    }

    fn is_little_endian(&self) -> bool {
        self.bytes.starts_with(b"II")
    }

    fn read_integer(&self, range: Range<usize>) -> Option<usize> {
        let bytes = self.bytes.get(range).filter(|bytes| bytes.len() <= 4)?.iter();
        let append = |value: usize, &byte| value << 8 | usize::from(byte);
        Some(if self.is_little_endian() { bytes.rfold(0, append) } else { bytes.fold(0, append) })
    }

    /// Returns the range of the entry count, the entries and the offset of the next directory.
    fn locate_directory(&self, offset: usize) -> Option<Range<usize>> {
        let entry_count = self.read_integer(offset..offset.checked_add(2)?)?;
        Some(offset..offset + 2 + entry_count * ENTRY_LENGTH + 4)
    }

    /// Returns the values of `tag`, which are none if `directory` lacks it.
    fn read_integers(&self, directory: &Range<usize>, tag: usize) -> Option<Vec<usize>> {
        let mut entries = self.iter_entries(directory).flatten();
        let Some(Entry { item_length, value, .. }) = entries.find(|entry| entry.tag == tag) else {
            return Some(Vec::new());
        };
        // Directories can share a list, so the lists of a file have one limit together.
        self.remaining_item_count
            .set(self.remaining_item_count.get().checked_sub(value.len() / item_length)?);
        value
            .step_by(item_length)
            .map(|start| self.read_integer(start..start + item_length))
            .collect()
    }

    /// Returns the ranges of the image data in `directory` that may be whole files.
    fn locate_embedded_files(&self, directory: &Range<usize>) -> Option<Vec<Range<usize>>> {
        let compression = self.read_integers(directory, COMPRESSION)?;
        let has_files = compression.iter().any(|scheme| FILE_COMPRESSIONS.contains(scheme));
        self.locate_segments(directory, if has_files { &SEGMENT_TAGS } else { &[THUMBNAIL_TAGS] })
    }

    /// Returns whether the image of `directory` has sensor data or a camera vendor's compression.
    fn is_raw_image(&self, directory: &Range<usize>) -> Option<bool> {
        // The schemes of TIFF 6.0 and Deflate, PackBits, old Deflate, LERC, LZMA and Zstandard.
        let is_standard = |scheme| matches!(scheme, 1..=8 | 32773 | 32946 | 34887 | 34925 | 50000);
        let interpretations = self.read_integers(directory, PHOTOMETRIC_INTERPRETATION)?;
        Some(
            interpretations.iter().any(|value| RAW_INTERPRETATIONS.contains(value))
                || !self.read_integers(directory, COMPRESSION)?.into_iter().all(is_standard),
        )
    }

    /// Returns the ranges that the pairs of offset and length tags in `tag_pairs` describe.
    fn locate_segments(
        &self,
        directory: &Range<usize>,
        tag_pairs: &[(usize, usize)],
    ) -> Option<Vec<Range<usize>>> {
        let mut ranges = Vec::new();
        for tags in tag_pairs {
            let starts = self.read_integers(directory, tags.0)?;
            for (start, length) in starts.into_iter().zip(self.read_integers(directory, tags.1)?) {
                ranges.push(start..start.checked_add(length)?);
            }
        }
        Some(ranges)
    }

    /// Yields `None` for an invalid entry.
    fn iter_entries(&self, directory: &Range<usize>) -> impl Iterator<Item = Option<Entry>> {
        (directory.start + 2..directory.end - 4).step_by(ENTRY_LENGTH).map(|offset| {
            let item_length: usize = match self.read_integer(offset + 2..offset + 4)? {
                3 | 8 => 2,
                4 | 9 | 11 | 13 => 4,
                5 | 10 | 12 => 8,
                _ => 1,
            };
            let length = item_length.checked_mul(self.read_integer(offset + 4..offset + 8)?)?;
            let start =
                if length <= 4 { offset + 8 } else { self.read_integer(offset + 8..offset + 12)? };
            let tag = self.read_integer(offset..offset + 2)?;
            Some(Entry { offset, tag, item_length, value: start..start.checked_add(length)? })
        })
    }
}
