//! The boxes of ISO/IEC 14496-12, which MP4, QuickTime and HEIF files consist of.
//!
//! Media data is addressed by file offsets, so a box is erased in place instead of being removed.

use std::ops::Range;

use super::Reader;

/// The top-level boxes that playback needs.
const MEDIA_BOXES: [&[u8; 4]; 7] = [b"ftyp", b"mdat", b"moov", b"moof", b"mfra", b"sidx", b"styp"];

/// Far above the fragments of a video or the tiles of a photo.
const MAX_BOX_COUNT: usize = 1 << 16;

pub(super) struct MediaBox {
    pub name: [u8; 4],
    start: usize,
    pub content: Range<usize>,
}

impl MediaBox {
    /// Turns the box into free space.
    pub fn erase(&self, output: &mut [u8]) {
        output[self.start + 4..self.start + 8].copy_from_slice(b"free");
        output[self.content.clone()].fill(0);
    }
}

/// Lists the boxes that fill `range`. QuickTime may end a list with four zero bytes.
pub(super) fn list_boxes(bytes: &[u8], range: Range<usize>) -> Option<Vec<MediaBox>> {
    let (mut start, mut boxes) = (range.start, Vec::new());
    while !matches!(bytes.get(start..range.end)?, [] | [0, 0, 0, 0]) {
        let media_box =
            read_box(bytes, start..range.end).filter(|_| boxes.len() < MAX_BOX_COUNT)?;
        start = media_box.content.end;
        boxes.push(media_box);
    }
    Some(boxes)
}

/// Reads the box at the start of `range`, unless it exceeds that.
fn read_box(bytes: &[u8], range: Range<usize>) -> Option<MediaBox> {
    let mut reader = Reader(&bytes[range.clone()]);
    let (length, name) = (reader.read_integer(4)?, reader.read_bytes(4)?.try_into().ok()?);
    let length = match length {
        0 => range.len(),
        1 => reader.read_integer(8)?,
        length => length,
    };
    let content = range.end - reader.0.len()..range.start.checked_add(length)?;
    let is_valid = content.start <= content.end && content.end <= range.end;
    is_valid.then_some(MediaBox { name, start: range.start, content })
}

/// Returns the file without the padding or the vendor's data that follows its last box. A media box
/// that is cut short stays, so that the file is refused as damaged.
pub(super) fn remove_trailer(bytes: &[u8]) -> &[u8] {
    let mut end = 0;
    while let Some(media_box) = read_box(bytes, end..bytes.len()) {
        end = media_box.content.end;
    }
    let name = bytes[end..].get(4..8).unwrap_or_default();
    if MEDIA_BOXES.iter().any(|media_name| name == *media_name) { bytes } else { &bytes[..end] }
}

pub(super) fn find_box<'a>(boxes: &'a [MediaBox], name: &[u8; 4]) -> Option<&'a MediaBox> {
    boxes.iter().find(|media_box| &media_box.name == name)
}

/// Erases each of `boxes` that playback does not need, and the metadata inside a movie or fragment.
pub(super) fn strip_top_level(bytes: &[u8], boxes: &[MediaBox], output: &mut [u8]) -> Option<()> {
    for media_box in boxes {
        if !MEDIA_BOXES.contains(&&media_box.name) {
            media_box.erase(output);
        } else if matches!(&media_box.name, b"moov" | b"moof") {
            strip_container(bytes, media_box, output)?;
        }
    }
    Some(())
}

fn strip_container(bytes: &[u8], parent: &MediaBox, output: &mut [u8]) -> Option<()> {
    for child in list_boxes(bytes, parent.content.clone())? {
        match (&parent.name, &child.name) {
            (b"moov", b"trak")
            | (b"trak", b"mdia")
            | (b"mdia", b"minf")
            | (b"minf", b"stbl")
            | (b"moof", b"traf") => strip_container(bytes, &child, output)?,
            (_, b"udta" | b"meta" | b"uuid" | b"free" | b"skip") => child.erase(output),
            // The times of creation and modification follow the version and the flags.
            (_, b"mvhd" | b"tkhd" | b"mdhd") => {
                let header = &mut output[child.content];
                let end = if *header.first()? == 1 { 20 } else { 12 };
                header.get_mut(4..end)?.fill(0);
            }
            (b"moov", name) if !matches!(name, b"mvex" | b"iods") => child.erase(output),
            _ => {}
        }
    }
    Some(())
}
