//! The limits and edge cases of the search for photos in PDF streams and ZIP entries.
#![cfg(test)]

use std::io::Read;

use flate2::Compression;
use flate2::read::ZlibEncoder;
use hoska_input::NewFile;

/// Four blocks with fixed codes and no content.
const EMPTY_BLOCKS: &[u8] = b"\x02\x08\x20\x80\x00";
const EMPTY_FINAL_BLOCK: &[u8] = b"\x03\x00";
const EXIF_SIGNATURE: &[u8] = b"Exif\0\0II*\0\x08\0\0\0\0\0";
const FLATE_FILTER: &str = "/Filter /FlateDecode";
const IMAGE_DICTIONARY: &str = "/Subtype /Image /Filter /FlateDecode";

fn strip_metadata(bytes: Vec<u8>) -> Result<(), String> {
    let file = NewFile { name: "report".into(), media_type: String::new(), bytes: bytes.into() };
    file.strip_metadata().map(drop).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_refused(bytes: Vec<u8>, expected_cause: &str) {
    let error = strip_metadata(bytes).unwrap_err();
    assert!(error.contains(expected_cause), "{error}");
}

fn compress_bytes(content: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    ZlibEncoder::new(content, Compression::best()).read_to_end(&mut output).unwrap();
    output
}

fn encode_ascii85(content: &[u8]) -> Vec<u8> {
    let encode_group = |group: &[u8]| {
        let value = u32::from_be_bytes(group.try_into().unwrap());
        [4, 3, 2, 1, 0].map(|exponent| (value / 85u32.pow(exponent) % 85) as u8 + b'!')
    };
    content.chunks(4).flat_map(encode_group).collect()
}

fn build_pdf(dictionary: &str, stream: &[u8]) -> Vec<u8> {
    let start = format!("%PDF-1.7\n1 0 obj\n<< {dictionary} >>\nstream\n");
    [start.as_bytes(), stream, b"\nendstream\nendobj\n"].concat()
}

fn build_zip(deflate_data: &[u8]) -> Vec<u8> {
    let header = [&b"PK\x03\x04\x14\0\0\0\x08\0"[..], &[0; 16], b"\x05\0\0\0a.xml"].concat();
    let directory = [&b"PK\x01\x02"[..], &[0; 24], b"\x05\0", &[0; 16], b"a.xml"].concat();
    [&header, deflate_data, &directory].concat()
}

fn build_empty_blocks(block_count: usize) -> Vec<u8> {
    [&EMPTY_BLOCKS.repeat(block_count / 4), EMPTY_FINAL_BLOCK].concat()
}

#[test]
fn streams_of_a_pdf_share_the_block_limit() {
    let stream = [&b"\x78\x9c"[..], &build_empty_blocks(260_000)].concat();
    assert_eq!(strip_metadata(build_pdf(FLATE_FILTER, &stream)), Ok(()));
    for dictionary in [FLATE_FILTER, IMAGE_DICTIONARY] {
        assert_refused(build_pdf(dictionary, &stream).repeat(2), "over 500,000 Deflate blocks");
    }
}

#[test]
fn entries_of_a_zip_file_share_the_block_limit() {
    let file = build_zip(&build_empty_blocks(260_000));
    assert_refused(file.repeat(2), "over 500,000 Deflate blocks");
    assert_eq!(strip_metadata(file), Ok(()));
}

#[test]
fn scan_of_thousands_of_pages_is_accepted() {
    // A one-bit A4 page at 300 dpi.
    let page = build_pdf(IMAGE_DICTIONARY, &compress_bytes(&vec![0xff; 310 * 3508]));
    assert_eq!(strip_metadata(page.repeat(5000)), Ok(()));
}

#[test]
fn encoded_image_with_late_metadata_is_refused() {
    let photo = [&b"\xff\xd8\xff\xe2"[..], &vec![7; 200 << 10], EXIF_SIGNATURE].concat();
    assert_refused(build_pdf(IMAGE_DICTIONARY, &compress_bytes(&photo)), "may be photos");
}

#[test]
fn photo_after_a_truncated_stream_is_refused() {
    let photo = compress_bytes(&EXIF_SIGNATURE.repeat(10));
    // The first stream has only the header of a stored block of 65,535 bytes.
    let streams = [&b"\x78\x9c\0\xff\xff\0\0"[..], &photo];
    assert_refused(streams.map(|it| build_pdf(FLATE_FILTER, it)).concat(), "may be photos");
    // Neither stream has the end marker.
    let streams = [&b"ab"[..], &encode_ascii85(EXIF_SIGNATURE)];
    let file = streams.map(|it| build_pdf("/Filter /ASCII85Decode", it)).concat();
    assert_refused(file, "may be photos");
}

#[test]
fn photo_with_the_subtype_octet_stream_is_refused() {
    let dictionary = "/Filter /ASCII85Decode /Subtype /application#2Foctet-stream";
    assert_refused(build_pdf(dictionary, &encode_ascii85(EXIF_SIGNATURE)), "may be photos");
}
