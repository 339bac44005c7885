//! The items of HEIF and AVIF files, as in ISO/IEC 23008-12.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Reader;
use super::boxes::{MediaBox, find_box, list_boxes, remove_trailer, strip_top_level};
use super::jpeg::strip_jpeg;
use super::tiff::reduce_exif;
use super::tracks::has_only_media_tracks;

/// A TIFF header and a directory without entries.
const EMPTY_EXIF: &[u8] = b"MM\0\x2a\0\0\0\x08\0\0\0\0\0\0";
const EMPTY_XMP: &[u8] = b"<x:xmpmeta xmlns:x=\"adobe:ns:meta/\"></x:xmpmeta>";

/// The brands of HEIF's structure, one of which every file lists, and those of its common codecs.
const BRANDS: [&[u8]; 11] = [
    b"heic", b"heix", b"heim", b"heis", b"hevc", b"hevx", b"mif1", b"mif2", b"msf1", b"avif",
    b"avis",
];

/// A part of an item's data.
struct Extent {
    item_id: usize,
    range: Range<usize>,
}

/// Returns whether the major brand or a compatible one is that of HEIF.
pub(super) fn has_heif_brand(bytes: &[u8]) -> bool {
    let mut reader = Reader(bytes);
    let file_type = reader.read_integer(4).and_then(|length| bytes.get(4..length.min(bytes.len())));
    let brands = file_type.and_then(|file_type| file_type.strip_prefix(b"ftyp"));
    brands.unwrap_or_default().chunks(4).any(|brand| BRANDS.contains(&brand))
}

pub(super) fn strip_heif(bytes: &[u8]) -> Option<Vec<u8>> {
    let bytes = remove_trailer(bytes);
    let (mut boxes, mut output) = (list_boxes(bytes, 0..bytes.len())?, bytes.to_vec());
    let meta = boxes.remove(boxes.iter().position(|it| &it.name == b"meta")?);
    strip_top_level(bytes, &boxes, &mut output)?;
    let children = list_boxes(bytes, meta.content.start + 4..meta.content.end)?;
    erase_descriptions(bytes, &children, &mut output)?;

    let item_types = read_item_types(bytes, find_box(&children, b"iinf")?)?;
    let mut extents = read_extents(bytes, &children)?;
    strip_jpeg_items(&extents, &item_types, &mut output)?;
    extents.sort_by_key(|extent| extent.range.start);
    // Without tracks, data that belongs to no item is an appended video or a stale copy.
    if find_box(&boxes, b"moov").is_none() {
        erase_unreferenced_data(&boxes, &extents, &mut output);
    } else if !has_only_media_tracks(bytes, &boxes)? {
        return None;
    }
    let mut erased_end = 0;
    for Extent { item_id, range } in extents {
        let data = &mut output[range.start.max(erased_end).min(range.end)..range.end];
        let (replacement, filler) = match *item_types.get(&item_id)? {
            b"Exif" => (reduce_exif_item(data), 0),
            b"mime" => (EMPTY_XMP.to_vec(), b' '),
            b"uri " => (Vec::new(), 0),
            _ => continue,
        };
        erased_end = erased_end.max(range.end);
        data.fill(filler);
        if let Some(start) = data.get_mut(..replacement.len()) {
            start.copy_from_slice(&replacement);
        }
    }
    Some(output)
}

/// Each such item is a JPEG file with its own metadata, and is padded to its original length.
/// `extents` must be in the order of the item locations.
fn strip_jpeg_items(
    extents: &[Extent],
    item_types: &BTreeMap<usize, &[u8]>,
    output: &mut [u8],
) -> Option<()> {
    // Items can overlap, so their total length needs a bound.
    let mut remaining_length = output.len();
    let items = extents.chunk_by(|first, second| first.item_id == second.item_id);
    for item in items.filter(|item| item_types.get(&item[0].item_id) == Some(&&b"jpeg"[..])) {
        let mut image = Vec::new();
        for Extent { range, .. } in item {
            remaining_length = remaining_length.checked_sub(range.len())?;
            image.extend(&output[range.clone()]);
        }
        let mut stripped = strip_jpeg(&image).filter(|it| it.len() <= image.len())?.into_iter();
        for Extent { range, .. } in item {
            output[range.clone()].fill_with(|| stripped.next().unwrap_or(0));
        }
    }
    Some(())
}

/// The item starts with the offset of its TIFF header.
fn reduce_exif_item(data: &[u8]) -> Vec<u8> {
    let mut reader = Reader(data);
    let exif = reader.read_integer(4).and_then(|offset| reduce_exif(reader.0.get(offset..)?));
    [&[0; 4], exif.as_deref().unwrap_or(EMPTY_EXIF)].concat()
}

/// Erases the boxes and the item properties that have text or times.
fn erase_descriptions(bytes: &[u8], children: &[MediaBox], output: &mut [u8]) -> Option<()> {
    let containers = list_boxes(bytes, find_box(children, b"iprp")?.content.clone())?;
    let properties = list_boxes(bytes, find_box(&containers, b"ipco")?.content.clone())?;
    for media_box in children.iter().chain(&properties) {
        if matches!(&media_box.name, b"xml " | b"udta" | b"udes" | b"crtt" | b"mdft") {
            media_box.erase(output);
        }
        // The first segments of JPEG items. Their data continues these, so there is no room for padding.
        let content = &bytes[media_box.content.clone()];
        if &media_box.name == b"jpgC" && strip_jpeg(content)? != content {
            return None;
        }
    }
    children.iter().filter(|child| &child.name == b"uuid").for_each(|child| child.erase(output));
    Some(())
}

/// `extents` must be sorted by their start.
fn erase_unreferenced_data(boxes: &[MediaBox], extents: &[Extent], output: &mut [u8]) {
    let (mut extents, mut offset) = (extents.iter().peekable(), 0);
    for MediaBox { content, .. } in boxes.iter().filter(|it| &it.name == b"mdat") {
        offset = offset.max(content.start);
        while let Some(Extent { range, .. }) = extents.next_if(|it| it.range.start < content.end) {
            output[offset.min(range.start)..range.start].fill(0);
            offset = offset.max(range.end);
        }
        output[offset.min(content.end)..content.end].fill(0);
    }
}

fn read_item_types<'a>(bytes: &'a [u8], list: &MediaBox) -> Option<BTreeMap<usize, &'a [u8]>> {
    let header_length = if *bytes.get(list.content.start)? == 0 { 6 } else { 8 };
    let entries = list_boxes(bytes, list.content.start + header_length..list.content.end)?;
    let read_entry = |entry: MediaBox| {
        let mut reader = Reader(&bytes[entry.content]);
        let item_id = match reader.read_bytes(4)?[0] {
            2 => reader.read_integer(2)?,
            3 => reader.read_integer(4)?,
            _ => return None,
        };
        // The type follows the protection index.
        Some((item_id, &reader.read_bytes(6)?[2..]))
    };
    entries.into_iter().map(read_entry).collect()
}

fn read_extents(bytes: &[u8], children: &[MediaBox]) -> Option<Vec<Extent>> {
    let mut reader = Reader(&bytes[find_box(children, b"iloc")?.content.clone()]);
    let (version, sizes) = (reader.read_bytes(4)?[0], reader.read_integer(2)?);
    let [offset_size, length_size, base_size, index_size] =
        [12, 8, 4, 0].map(|shift| sizes >> shift & 0xf);
    let (method_size, index_size) = if version == 0 { (0, 0) } else { (2, index_size) };
    let id_size = if version < 2 { 2 } else { 4 };
    let mut extents = Vec::new();
    for _ in 0..reader.read_integer(id_size)? {
        let item_id = reader.read_integer(id_size)?;
        let origin = match reader.read_integer(method_size)? & 0xf {
            0 => 0,
            1 => find_box(children, b"idat")?.content.start,
            _ => return None,
        };
        let _data_reference_index = reader.read_bytes(2)?;
        let base = origin.checked_add(reader.read_integer(base_size)?)?;
        for _ in 0..reader.read_integer(2)? {
            reader.read_bytes(index_size)?;
            let start = base.checked_add(reader.read_integer(offset_size)?)?;
            // A length of 0 stands for the whole file, which no camera writes.
            let length = reader.read_integer(length_size).filter(|&length| length > 0)?;
            let range = start..start.checked_add(length)?;
            // The smallest image of a camera is far longer than its entry in this list.
            if range.end > bytes.len() || extents.len() * size_of::<Extent>() > bytes.len() {
                return None;
            }
            extents.push(Extent { item_id, range });
        }
    }
    Some(extents)
}
