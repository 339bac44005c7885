//! Removes the position, time, camera and other metadata from photos and videos.
//!
//! The compressed pixels are never decoded, so the quality is unchanged. The color profile and the
//! orientation stay. The format is detected from the content, because file names are unreliable.

mod boxes;
mod chunks;
mod embedded;
mod gif;
mod heif;
mod inflate;
mod jpeg;
mod pdf;
mod tiff;
mod tracks;

use crate::NewFile;
use hoska_base::Error;

/// Returns the file without its metadata, or `None` if its structure is invalid.
type Stripper = fn(&[u8]) -> Option<Vec<u8>>;

/// A JPEG XL file with boxes. A bare codestream has no metadata.
const JPEG_XL_SIGNATURE: &[u8] = b"\0\0\0\x0cJXL ";

/// Olympus, Panasonic, Fujifilm, Minolta and Sigma.
const RAW_SIGNATURES: [&[u8]; 7] =
    [b"IIRO\x08\0", b"IIRS\x08\0", b"MMOR\0\0", b"IIU\0", b"FUJIFILMCCD-RAW", b"\0MRM", b"FOVb"];
/// QuickTime files and stream segments need not start with `ftyp`.
const FIRST_BOXES: [&[u8]; 15] = [
    b"ftyp", b"moov", b"mdat", b"wide", b"free", b"skip", b"junk", b"pnot", b"PICT", b"uuid",
    b"udta", b"meta", b"styp", b"sidx", b"moof",
];

/// The packets of a transport stream: plain, with AVCHD's time stamp, and with error correction.
const PACKET_LENGTHS: [usize; 3] = [188, 192, 204];
const SYNC_BYTE: u8 = 0x47;
const MIN_PACKET_COUNT: usize = 4;
const MAX_CHECKED_PACKET_COUNT: usize = 16;
/// Enough for several packets of each elementary stream of a multiplex.
const MAX_PARSED_HEADER_COUNT: usize = 64;

impl NewFile {
    /// Removes the metadata of a JPEG, PNG, GIF, WebP, HEIF, AVIF, TIFF, DNG, MP4 or QuickTime file.
    /// Other photo and video formats that can have a location are an error, and so are documents and
    /// archives that may contain a photo or video. Any other file is returned unchanged.
    pub fn strip_metadata(self) -> Result<Self, Error> {
        let build_error = |cause: &str| {
            let reason = format!(
                "{} {cause}, so its location and other metadata cannot be removed; it can be sent \
                 only with its metadata",
                self.name
            );
            Error::from_argument("file", reason)
        };
        let Some((format, strip)) = detect_format(&self.bytes) else {
            let error = embedded::describe_embedded_media(&self.bytes).map(build_error);
            return error.map_or(Ok(self), Err);
        };
        let strip = strip.ok_or_else(|| build_error(&format!("has the format {format}")))?;
        let bytes = strip(&self.bytes)
            .filter(|bytes| !embedded::has_camcorder_data(bytes))
            .ok_or_else(|| build_error(&format!("is a damaged or unusual {format} file")))?;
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
        _ if starts_with_any(&[b"II\xbc\x01"]) => ("JPEG XR", None),
        _ if starts_with_any(&[b"8BPS\0"]) => ("Photoshop", None),
        _ if starts_with_any(&[b"\x76\x2f\x31\x01"]) => ("OpenEXR", None),
        _ if starts_with_any(&[b"\0\0\x01\xba"]) => ("MPEG program stream", None),
        _ if starts_with_any(&[b"\x30\x26\xb2\x75\x8e\x66\xcf\x11"]) => ("ASF or WMV", None),
        _ if starts_with_any(&[b"\x06\x0e\x2b\x34"]) => ("MXF", None),
        _ if starts_with_any(&[b"FLV\x01"]) => ("FLV", None),
        // The first pages have the header of each stream.
        [b'O', b'g', b'g', b'S', ..]
            if (0..1024).any(|it| has_text(it, b"\x80theora") || has_text(it, b"OVP80")) =>
        {
            ("Ogg video", None)
        }
        _ if starts_with_any(&RAW_SIGNATURES)
            || has_text(4, b"ftypcrx ")
            || has_text(6, b"HEAPCCDR") =>
        {
            ("camera raw", None)
        }
        // The length of the first box, which no text starts with.
        [0, ..] if FIRST_BOXES.iter().any(|name| has_text(4, name)) => {
            match heif::has_heif_brand(bytes) {
                true => ("HEIF", Some(heif::strip_heif)),
                // Cameras have their own brands.
                false => ("MP4", Some(tracks::strip_video)),
            }
        }
        _ if is_transport_stream(bytes) => ("MPEG transport stream", None),
        _ => return None,
    })
}

/// A stream has no header and can be cut anywhere, so this looks for the sync bytes of its packets.
fn is_transport_stream(bytes: &[u8]) -> bool {
    let has_packets = |packet_length: usize, start: usize| {
        let packets = bytes.get(start..).unwrap_or_default().chunks_exact(packet_length);
        packets.len() >= MIN_PACKET_COUNT
            && packets.clone().take(MAX_CHECKED_PACKET_COUNT).all(|packet| packet[0] == SYNC_BYTE)
            && has_packet_headers(packets.take(MAX_PARSED_HEADER_COUNT))
    };
    PACKET_LENGTHS.into_iter().any(|length| (0..length).any(|start| has_packets(length, start)))
        && str::from_utf8(bytes).is_err()
}

/// Returns whether over a quarter of `packets` have a reserved packet ID or the next continuity counter
/// of their ID. Bitmaps and fixed-width tables can repeat the sync byte, but have neither.
fn has_packet_headers<'a>(packets: impl ExactSizeIterator<Item = &'a [u8]>) -> bool {
    const PROGRAM_TABLE_ID: u16 = 0;
    const NULL_PACKET_ID: u16 = 0x1fff;
    let (packet_count, mut counters) = (packets.len(), std::collections::BTreeMap::new());
    let valid_packets = packets.filter(|packet| {
        let packet_id = u16::from_be_bytes([packet[1], packet[2]]) & 0x1fff;
        let (flags, counter) = (packet[3] >> 4, packet[3] & 0xf);
        let is_reserved = matches!(packet_id, PROGRAM_TABLE_ID | NULL_PACKET_ID);
        let has_unscrambled_payload = matches!(flags, 1 | 3);
        counters.insert(packet_id, (counter + 1) & 0xf) == Some(counter)
            || is_reserved && has_unscrambled_payload
    });
    valid_packets.count() * 4 > packet_count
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
