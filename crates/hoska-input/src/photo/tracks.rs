//! The tracks of a video. Drones, action cameras and dashboard cameras record their route in a
//! subtitle or data track, or between the samples.

use std::ops::Range;

use super::Reader;
use super::boxes::{MediaBox, find_box, list_boxes, remove_trailer, strip_top_level};
use super::tiff::EXIF_IDENTIFIER;

/// The handler types of video, sound, image sequences and their alpha or depth planes.
const MEDIA_HANDLERS: [&[u8]; 4] = [b"vide", b"soun", b"pict", b"auxv"];

/// Far above one chunk per frame in a file of 16 MiB.
const MAX_CHUNK_COUNT: usize = 1 << 19;

/// Consecutive samples of one track.
struct Chunk {
    range: Range<usize>,
    is_media: bool,
}

/// Keeps only the video and sound tracks, and only the data that their sample tables reference.
pub(super) fn strip_video(bytes: &[u8]) -> Option<Vec<u8>> {
    let bytes = remove_trailer(bytes);
    let (boxes, mut output) = (list_boxes(bytes, 0..bytes.len())?, bytes.to_vec());
    strip_top_level(bytes, &boxes, &mut output)?;
    let movie = list_children(bytes, &boxes, &[b"moov"])?;
    for track in movie.iter().filter(|child| &child.name == b"trak") {
        erase_maker_names(bytes, &list_boxes(bytes, track.content.clone())?, &mut output)?;
    }
    if find_box(&movie, b"mvex").is_some() {
        // The samples of a fragmented file are not in the tables.
        let mut data_boxes = boxes.iter().filter(|it| &it.name == b"mdat");
        let is_clean = has_only_media_tracks(bytes, &boxes)?
            && !data_boxes.any(|it| has_exif_frame(&bytes[it.content.clone()]));
        return is_clean.then_some(output);
    }
    let has_data_track = !has_only_media_tracks(bytes, &boxes)?;
    let mut chunks = Vec::new();
    for track in movie.iter().filter(|child| &child.name == b"trak") {
        let children = list_boxes(bytes, track.content.clone())?;
        append_chunks(bytes, &children, &mut chunks)?;
        if !MEDIA_HANDLERS.contains(&read_handler(bytes, &children)?) {
            track.erase(&mut output);
        } else if has_data_track && let Some(references) = find_box(&children, b"tref") {
            references.erase(&mut output);
        }
    }
    // A compressed movie box has no readable tracks.
    if chunks.is_empty() {
        return None;
    }
    chunks.sort_by_key(|chunk| chunk.range.start);
    let next_starts = chunks.iter().skip(1).map(|next| next.range.start).chain([bytes.len()]);
    let mut media_data = vec![0; bytes.len()];
    let data_boxes = Vec::from_iter(boxes.iter().filter(|it| &it.name == b"mdat"));
    for (chunk, next_start) in chunks.iter().zip(next_starts).filter(|(chunk, _)| chunk.is_media) {
        let range = chunk.range.start..chunk.range.end.min(next_start);
        // Samples in any other box would be erased with it.
        let index = data_boxes.partition_point(|it| it.content.end < range.end);
        data_boxes.get(index).filter(|it| it.content.start <= range.start)?;
        let samples = bytes.get(range.clone())?;
        if has_exif_frame(samples) {
            return None;
        }
        media_data[range].copy_from_slice(samples);
    }
    for MediaBox { content, .. } in data_boxes {
        output[content.clone()].copy_from_slice(&media_data[content.clone()]);
    }
    Some(output)
}

/// Cameras write their make into the names of a track's handler and of its video compressor.
fn erase_maker_names(bytes: &[u8], track: &[MediaBox], output: &mut [u8]) -> Option<()> {
    let media = list_children(bytes, track, &[b"mdia"])?;
    // The manufacturer, flags and name follow the handler type.
    output[find_box(&media, b"hdlr")?.content.clone()].get_mut(12..)?.fill(0);
    if read_handler(bytes, track)? == b"vide" && find_box(&media, b"minf").is_some() {
        let tables = list_children(bytes, &media, &[b"minf", b"stbl"])?;
        let descriptions = &find_box(&tables, b"stsd")?.content;
        for entry in list_boxes(bytes, descriptions.start + 8..descriptions.end)? {
            output[entry.content].get_mut(42..74)?.fill(0);
        }
    }
    Some(())
}

/// Each frame of Motion JPEG is a JPEG file, which can have its own metadata.
fn has_exif_frame(samples: &[u8]) -> bool {
    samples.windows(3).position(|window| window == b"\xff\xd8\xff").is_some_and(|start| {
        samples[start..].windows(EXIF_IDENTIFIER.len()).any(|window| window == EXIF_IDENTIFIER)
    })
}

/// Returns whether each track in the top-level `boxes` has one of the [`MEDIA_HANDLERS`].
pub(super) fn has_only_media_tracks(bytes: &[u8], boxes: &[MediaBox]) -> Option<bool> {
    for track in list_children(bytes, boxes, &[b"moov"])?.iter().filter(|it| &it.name == b"trak") {
        let children = list_boxes(bytes, track.content.clone())?;
        if !MEDIA_HANDLERS.contains(&read_handler(bytes, &children)?) {
            return Some(false);
        }
    }
    Some(true)
}

/// Lists the children of the box at `path`, whose first element is one of `boxes`.
fn list_children(bytes: &[u8], boxes: &[MediaBox], path: &[&[u8; 4]]) -> Option<Vec<MediaBox>> {
    let (name, rest) = path.split_first()?;
    let children = list_boxes(bytes, find_box(boxes, name)?.content.clone())?;
    if rest.is_empty() { Some(children) } else { list_children(bytes, &children, rest) }
}

fn read_handler<'a>(bytes: &'a [u8], track: &[MediaBox]) -> Option<&'a [u8]> {
    let media = list_children(bytes, track, &[b"mdia"])?;
    bytes[find_box(&media, b"hdlr")?.content.clone()].get(8..12)
}

fn append_chunks(bytes: &[u8], track: &[MediaBox], chunks: &mut Vec<Chunk>) -> Option<()> {
    let handler = read_handler(bytes, track)?;
    let tables = list_children(bytes, track, &[b"mdia", b"minf", b"stbl"])?;
    // Each table starts with a version and flags.
    let open_table = |name| Some(Reader(bytes[find_box(&tables, name)?.content.clone()].get(4..)?));
    let (mut offsets, offset_length) = match open_table(b"co64") {
        Some(offsets) => (offsets, 8),
        None => (open_table(b"stco")?, 4),
    };
    let (mut sizes, mut runs) = (open_table(b"stsz")?, open_table(b"stsc")?);
    let (uniform_size, _total_sample_count) = (sizes.read_integer(4)?, sizes.read_integer(4)?);
    let run_count = runs.read_integer(4)?;
    let mut runs = runs.read_bytes(run_count.checked_mul(12)?)?.chunks(12).peekable();
    let mut sample_count = 0;
    for chunk_number in 1..=offsets.read_integer(4)? {
        // A run has the number of its first chunk, and the sample count of each of its chunks.
        if let Some(run) = runs.next_if(|run| Reader(run).read_integer(4) == Some(chunk_number)) {
            sample_count = Reader(&run[4..]).read_integer(4)?;
        }
        let length = match uniform_size {
            0 => (0..sample_count)
                .try_fold(0usize, |sum, _| sum.checked_add(sizes.read_integer(4)?))?,
            // QuickTime's uncompressed sound has a nominal size of 1.
            1 if handler == b"soun" => measure_sound(open_table(b"stsd")?, sample_count)?,
            size => size.checked_mul(sample_count)?,
        };
        let start = offsets.read_integer(offset_length)?;
        if chunks.len() == MAX_CHUNK_COUNT {
            return None;
        }
        if length > 0 {
            let is_media = MEDIA_HANDLERS.contains(&handler);
            chunks.push(Chunk { range: start..start.checked_add(length)?, is_media });
        }
    }
    Some(())
}

/// Returns the length in bytes of `frame_count` frames, from a track's sample `descriptions`.
fn measure_sound(mut descriptions: Reader, frame_count: usize) -> Option<usize> {
    descriptions.read_integer(4).filter(|&description_count| description_count == 1)?;
    let read_field = |offset, length| Reader(descriptions.0.get(offset..)?).read_integer(length);
    let (format, version) = (descriptions.0.get(4..8)?, read_field(16, 2)?);
    let (packet_frame_count, packet_length) = match (version, format) {
        (0, b"raw " | b"twos" | b"sowt" | b"NONE") => {
            (1, read_field(24, 2)? * read_field(26, 2)?.div_ceil(8))
        }
        (0, b"ulaw" | b"alaw") => (1, read_field(24, 2)?),
        (1, _) => (read_field(36, 4)?, read_field(44, 4)?),
        (2, _) => (read_field(68, 4)?, read_field(64, 4)?),
        _ => return None,
    };
    if packet_frame_count == 0 || packet_length == 0 {
        return None;
    }
    frame_count.div_ceil(packet_frame_count).checked_mul(packet_length)
}
