//! Recognizes, by signatures alone, files that have or can hide a photo or video with its metadata.

use memchr::memmem;

/// Exif in JPEG, HEIF and PNG, extended WebP, a position in XMP, a movie header, and JPEG in Base64.
const METADATA_SIGNATURES: [&[u8]; 10] = [
    b"Exif\0\0II*\0",
    b"Exif\0\0MM\0*",
    b"eXIfII*\0",
    b"eXIfMM\0*",
    b"WEBPVP8X",
    b"exif:GPSLatitude",
    b"moov\0\0\0\x6cmvhd",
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
/// The UUID and tag of the H.264 user data in which camcorders record their position.
const CAMCORDER_DATA_SIGNATURE: &[u8] =
    b"\x17\xee\x8c\x60\xf8\x4d\x11\xd9\x8c\xd6\x08\x00\x20\x0c\x9a\x66MDPM";

/// Returns why a file that is no photo or video may still have the metadata of one.
pub(super) fn describe_embedded_media(bytes: &[u8]) -> Option<&'static str> {
    if METADATA_SIGNATURES.iter().any(|signature| memmem::find(bytes, signature).is_some()) {
        Some("contains a photo or video")
    } else if ARCHIVE_SIGNATURES.iter().any(|signature| bytes.starts_with(signature))
        || bytes.starts_with(b"BZh") && bytes.get(4..10) == Some(BZIP2_BLOCK_SIGNATURE)
        || bytes.starts_with(ZIP_ENTRY_SIGNATURE) && !has_only_plain_entries(bytes)
    {
        Some("has compressed parts that may be photos or videos")
    } else {
        None
    }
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
            || GENERATED_ENTRIES.iter().any(|prefix| name.starts_with(prefix))
            || name.rsplit_once('.').is_some_and(|(_, it)| PLAIN_EXTENSIONS.contains(&it))
    };
    let mut names = memmem::find_iter(bytes, ZIP_DIRECTORY_SIGNATURE).map(read_name).peekable();
    names.peek().is_some() && names.all(|name| name.is_some_and(is_plain))
}
