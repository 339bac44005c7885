//! Removing metadata from files that real encoders and ExifTool wrote.
//!
//! `fixtures/generate` writes the originals. `fixtures/check` verifies the files in
//! `fixtures/stripped` with independent decoders; run it whenever they change.

#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::Path;

use hoska_device::Error;
use hoska_device::model::NewFile;

const FIXTURE_NAMES: [&str; 14] = [
    "drone.mp4",
    "photo.gif",
    "preview.dng",
    "uncompressed.mov",
    "xavc.mp4",
    "photo.avif",
    "photo.heic",
    "photo.jpg",
    "photo.png",
    "photo.tif",
    "photo.webp",
    "progressive.jpg",
    "video.mov",
    "video.mp4",
];

fn read_fixture(name: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/photos/fixtures").join(name))
        .unwrap()
}

fn strip_metadata(bytes: &[u8]) -> Result<Vec<u8>, Error> {
    let file =
        NewFile { name: "IMG_1".into(), media_type: String::new(), bytes: bytes.to_vec().into() };
    Ok(file.strip_metadata()?.bytes.into())
}

fn has_metadata(bytes: &[u8]) -> bool {
    bytes.windows(6).any(|window| window == b"SECRET")
}

#[test]
fn every_format_keeps_only_its_image_and_orientation() {
    for name in FIXTURE_NAMES {
        let original = read_fixture(name);
        let stripped = strip_metadata(&original).unwrap();
        assert!(has_metadata(&original) && !has_metadata(&stripped), "{name}");
        assert!(stripped == read_fixture(&format!("stripped/{name}")), "{name}");
        assert!(strip_metadata(&stripped).unwrap() == stripped, "{name}");
    }
}

#[test]
fn video_of_a_motion_photo_is_removed() {
    let video = read_fixture("video.mp4");
    let length = u32::try_from(video.len() + 8).unwrap().to_be_bytes();
    for name in ["photo.jpg", "photo.png", "photo.webp", "photo.heic"] {
        for box_name in [b"mpvd", b"mdat"] {
            let file = [&read_fixture(name)[..], &length, box_name, &video].concat();
            assert!(!has_metadata(&strip_metadata(&file).unwrap()), "{name}");
        }
    }
}

#[test]
fn other_files_are_unchanged() {
    for bytes in
        [&b""[..], b"SECRET", b"RIFF\0\0\0\0WAVESECRET", b"The wide river", b"The ftypisom"]
    {
        assert_eq!(strip_metadata(bytes).unwrap(), bytes);
    }
}

#[test]
fn photo_or_video_whose_location_cannot_be_removed_is_refused() {
    let headers: [&[u8]; 7] = [
        b"\0\0\0\x18ftypcrx ",
        b"\0\0\0\x0cJXL ",
        b"\0\0\0\x0cjP  ",
        b"\x1a\x45\xdf\xa3",
        b"RIFF\0\0\0\0AVI ",
        b"II+\0",
        b"FUJIFILMCCD-RAW",
    ];
    let files = headers.map(|header| [header, b"SECRET"].concat());
    for file in files.into_iter().chain([read_fixture("fragmented-drone.mp4")]) {
        let error = strip_metadata(&file).unwrap_err().to_string();
        assert!(error.ends_with("it can be sent only with its metadata"), "{error}");
    }
}

#[test]
fn truncated_photo_is_refused_or_stripped() {
    for name in FIXTURE_NAMES {
        let original = read_fixture(name);
        for length in 0..original.len() {
            match strip_metadata(&original[..length]) {
                Ok(stripped) => assert!(!has_metadata(&stripped), "{name} at {length}"),
                Err(error) => assert!(error.to_string().contains("IMG_1 is a damaged"), "{error}"),
            }
        }
    }
}

#[test]
fn corrupt_photo_neither_panics_nor_grows() {
    for name in FIXTURE_NAMES {
        let original = read_fixture(name);
        for (index, value) in (0..original.len()).flat_map(|i| [0, 1, 8, 0xff].map(|v| (i, v))) {
            let mut corrupt = original.clone();
            corrupt[index] = value;
            let length = strip_metadata(&corrupt).map_or(0, |stripped| stripped.len());
            assert!(length <= original.len(), "{name} with {value} at {index}");
        }
    }
}
