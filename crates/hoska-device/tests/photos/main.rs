//! Removing metadata from files that real encoders and ExifTool wrote.
//!
//! `fixtures/generate` writes the originals. `fixtures/check` verifies the files in
//! `fixtures/stripped` with independent decoders; run it whenever they change.

#![allow(clippy::unwrap_used)]

use std::fs;
use std::io::Read;
use std::path::Path;

use base64::Engine as _;
use base64::engine::general_purpose::{STANDARD, URL_SAFE};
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
fn video_loses_the_names_of_its_handler_and_compressor() {
    for (box_name, offset) in [(b"hdlr", 28), (b"stsd", 63)] {
        let mut file = read_fixture("video.mp4");
        let start = file.windows(4).position(|window| window == box_name).unwrap() + offset;
        file[start..start + 6].copy_from_slice(b"SECRET");
        assert!(!has_metadata(&strip_metadata(&file).unwrap()));
    }
}

/// Returns a ZIP file whose entries have no readable content.
fn build_archive(names: &[&str]) -> Vec<u8> {
    let build_record = |name: &&str| {
        [b"PK\x01\x02", &[0; 24][..], &[name.len() as u8], &[0; 17], name.as_bytes()].concat()
    };
    b"PK\x03\x04"
        .iter()
        .copied()
        .chain([0; 26])
        .chain(names.iter().flat_map(build_record))
        .collect()
}

#[test]
fn document_or_archive_that_may_have_a_photo_is_refused() {
    let names = ["photo.jpg", "photo.heic", "photo.webp", "video.mp4", "video.mov"];
    let documents = names.map(|name| [b"%PDF-1.7\nstream\n", &read_fixture(name)[..]].concat());
    let archives = ["word/media/image1.jpeg", "IMG_1.HEIC", "reports.zip", "IMG_2"]
        .map(|name| build_archive(&["word/document.xml", name]));
    let others = [&b"\x1f\x8b\x08"[..], b"BZh51AY&SY", b"PK\x03\x04", b"image/jpeg;base64,/9j/4Q"];
    for (index, file) in
        documents.into_iter().chain(archives).chain(others.map(Vec::from)).enumerate()
    {
        let error = strip_metadata(&file).map(|_| index).unwrap_err().to_string();
        assert!(error.ends_with("it can be sent only with its metadata"), "{error}");
    }
    let workbook =
        build_archive(&["_rels/.rels", "xl/", "xl/workbook.xml", "docProps/thumbnail.jpeg"]);
    assert_eq!(strip_metadata(&workbook).unwrap(), workbook);
}

/// Returns `content` in a TAR file, and in each text encoding, alignment and kind of line end.
fn build_containers(content: &[u8]) -> Vec<Vec<u8>> {
    let mut files = vec![[&[b'a'; 257][..], b"ustar", &[0; 250], content].concat()];
    for text in [STANDARD.encode(content), URL_SAFE.encode(content), hex::encode(content)] {
        let lines = Vec::from_iter(text.as_bytes().chunks(7));
        for (prefix, separator) in [(":", ""), ("a:", "\r\n "), ("ab:", "\\n"), ("abc:", "&#13;")] {
            files.push([prefix.as_bytes(), &lines.join(separator.as_bytes())].concat());
        }
    }
    files
}

#[test]
fn encoded_or_archived_media_is_refused() {
    let fixtures = FIXTURE_NAMES.map(|name| (name, read_fixture(name)));
    let build_zip_file = |name| [&build_archive(&[name])[..], b"PK\x05\x06", &[0; 18]].concat();
    for (name, content) in fixtures.into_iter().chain([("zip", build_zip_file("a.jpg"))]) {
        for (index, file) in build_containers(&content).iter().enumerate() {
            assert!(strip_metadata(file).is_err(), "{name} in container {index}");
        }
    }
    let mut random_bytes = vec![0; 1 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut random_bytes);
    for content in [b"name,liters\nAmina,20".to_vec(), build_zip_file("a.csv"), random_bytes] {
        for file in build_containers(&content) {
            assert!(strip_metadata(&file).unwrap() == file);
        }
    }
}

/// Returns a ZIP file whose one entry is compressed with Deflate.
fn build_compressed_archive(name: &str, content: impl Read) -> Vec<u8> {
    let header = [b"PK\x03\x04\0\0\0\0\x08", &[0; 17][..], &[name.len() as u8, 0, 0, 0]];
    let mut file = [&header.concat(), name.as_bytes()].concat();
    let mut encoder = flate2::read::DeflateEncoder::new(content, flate2::Compression::fast());
    encoder.read_to_end(&mut file).unwrap();
    [&file, &build_archive(&[name])[4..], b"PK\x05\x06", &[0; 18]].concat()
}

#[test]
fn media_in_a_compressed_text_entry_is_refused() {
    for name in FIXTURE_NAMES {
        let content = read_fixture(name);
        // The encoded file starts just before the end of the first window.
        let text = " ".repeat((1 << 20) - 20) + &STANDARD.encode(&content);
        for entry in [text.as_bytes(), &content] {
            let archive = build_compressed_archive("doc.kml", entry);
            assert!(strip_metadata(&archive).is_err(), "{name}");
            for (index, file) in build_containers(&archive).iter().enumerate() {
                assert!(strip_metadata(file).is_err(), "{name} in container {index}");
            }
        }
    }
    let map = build_compressed_archive("doc.kml", "<kml>7.1,9.2</kml>".repeat(70_000).as_bytes());
    for file in build_containers(&map).iter().chain([&map]) {
        assert!(strip_metadata(file).unwrap() == *file);
    }
    // The entry is encrypted, has the method LZMA, or has an invalid block type.
    for (index, byte) in [(6, 1), (8, 14), (37, 0xff)] {
        let mut unreadable = map.clone();
        unreadable[index] = byte;
        assert!(strip_metadata(&unreadable).is_err(), "{index}");
    }
}

#[test]
fn archive_above_the_limit_of_extracted_bytes_is_refused() {
    let archive = build_compressed_archive("layout-cache", std::io::repeat(0).take(16 << 20));
    assert!(strip_metadata(&archive.repeat(15)).is_ok());
    assert!(strip_metadata(&archive.repeat(17)).is_err());
}

#[test]
fn video_with_camcorder_data_in_its_stream_is_refused() {
    let mut file = read_fixture("video.mov");
    let start = file.windows(4).position(|window| window == b"mdat").unwrap() + 4;
    let uuid = 0x17ee_8c60_f84d_11d9_8cd6_0800_200c_9a66_u128.to_be_bytes();
    file[start..start + 20].copy_from_slice(&[&uuid[..], b"MDPM"].concat());
    assert!(strip_metadata(&file).is_err());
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
    let headers: [&[u8]; 13] = [
        b"OggS\0\x02\x80theora",
        b"MMOR\0\0\0\x08",
        b"II\x1a\0\0\0HEAPCCDR",
        b"8BPS\0\x01",
        b"\0\0\x01\xba",
        b"FLV\x01",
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
fn transport_stream_is_refused_wherever_it_was_cut() {
    for prefix_length in [0, 4, 16] {
        let packet = [&vec![0; prefix_length][..], b"\x47\x40\0\x10SECRET", &[0xff; 178]].concat();
        for start in [0, 100] {
            let error = strip_metadata(&packet.repeat(20)[start..]).unwrap_err().to_string();
            assert!(error.contains("MPEG transport stream"), "{error}");
        }
    }
    let text = format!("Go{}\n", " ".repeat(185)).repeat(20).into_bytes();
    for bytes in [text, [&[0xff], &[0x47; 4000][..]].concat()] {
        assert!(strip_metadata(&bytes).unwrap() == bytes);
    }
}

#[test]
fn periodic_sync_byte_is_refused_only_with_continuity_counters() {
    let build_packet =
        |index: u8| [&[0x47, 1, index % 3, 0x10 | ((index / 3) % 16)][..], &[0xff; 184]].concat();
    assert!(strip_metadata(&Vec::from_iter((0..90).flat_map(build_packet))).is_err());
    let build_row = |index| [format!("G-{index:04};{:23}", "").as_bytes(), b"\xe9\n"].concat();
    for bytes in [[0xc0, 0x80, 0x47].repeat(4000), (0..200).flat_map(build_row).collect()] {
        assert!(strip_metadata(&bytes).unwrap() == bytes);
    }
}

/// Builds a TIFF file with `data` at offset 8, and a directory of one strip and of `entries`.
fn build_tiff(data: &[u8], strip_length: u32, entries: &[(u16, u32)]) -> Vec<u8> {
    let offset = u32::try_from(8 + data.len()).unwrap().to_le_bytes();
    let mut file = [b"II*\0", &offset[..], data, &[entries.len() as u8 + 2, 0]].concat();
    for (tag, value) in [(273, 8), (279, strip_length)].iter().chain(entries) {
        file.extend([&tag.to_le_bytes()[..], b"\x04\0\x01\0\0\0", &value.to_le_bytes()].concat());
    }
    [&file[..], &[0; 4]].concat()
}

#[test]
fn raw_photo_with_the_tiff_signature_is_refused_unless_it_is_dng() {
    let exif = b"\x01\0\x7c\x92\x07\0\x04\0\0\0note\0\0\0\0";
    let data = [b"pixels", &exif[..]].concat();
    // A color filter array, Nikon's compression, and an Exif directory with a maker note.
    for (data, entry) in
        [(&data[..6], (262, 32803)), (&data[..6], (259, 34713)), (&data, (0x8769, 14))]
    {
        assert!(strip_metadata(&build_tiff(data, 6, &[entry])).is_err(), "{entry:?}");
        assert!(strip_metadata(&build_tiff(data, 6, &[entry, (50706, 0x0401)])).is_ok());
    }
}

#[test]
fn tiff_with_data_that_no_directory_references_is_refused() {
    assert!(strip_metadata(&build_tiff(b"pixels\0\0\0\0", 6, &[])).is_ok());
    assert!(strip_metadata(&build_tiff(b"pixelsSECRET", 6, &[])).is_err());
    assert!(strip_metadata(&[&read_fixture("photo.tif")[..], b"\0SECRET"].concat()).is_err());
}

fn build_box(name: &[u8; 4], parts: &[&[u8]]) -> Vec<u8> {
    let content = parts.concat();
    [&u32::try_from(content.len() + 8).unwrap().to_be_bytes()[..], name, &content].concat()
}

/// Returns a HEIF file whose only item has the type `jpeg`, and is stored in `extents` in reverse order.
fn build_heif_with_jpeg(brands: &[u8], extents: &[&[u8]]) -> Vec<u8> {
    let file_type = build_box(b"ftyp", &[brands]);
    let data = Vec::from_iter(extents.iter().rev().copied());
    let mut end = file_type.len() + 8 + extents.concat().len();
    let mut locations = vec![0, 0, 0, 0, 0x44, 0, 0, 1, 0, 1, 0, 0, 0, extents.len() as u8];
    for extent in extents {
        end -= extent.len();
        locations.extend([end, extent.len()].map(|it| (it as u32).to_be_bytes()).concat());
    }
    let entry = build_box(b"infe", &[b"\x02\0\0\0\0\x01\0\0jpeg\0"]);
    let items = build_box(b"iinf", &[&[0, 0, 0, 0, 0, 1], &entry]);
    let properties = build_box(b"iprp", &[&build_box(b"ipco", &[])]);
    let meta =
        build_box(b"meta", &[&[0; 4], &items, &properties, &build_box(b"iloc", &[&locations])]);
    [file_type, build_box(b"mdat", &data), meta].concat()
}

#[test]
fn jpeg_item_of_a_heif_file_keeps_its_image_and_loses_its_metadata() {
    let (original, mut stripped) = (read_fixture("photo.jpg"), read_fixture("stripped/photo.jpg"));
    stripped.resize(original.len(), 0);
    for brands in [b"heix\0\0\0\0mif1", b"jpeg\0\0\0\0mif1"] {
        for extent_length in [original.len(), original.len() / 3] {
            let [file, expected] = [&original, &stripped].map(|image| {
                build_heif_with_jpeg(brands, &Vec::from_iter(image.chunks(extent_length)))
            });
            assert!(strip_metadata(&file).unwrap() == expected);
        }
    }
}

#[test]
fn data_after_the_last_box_is_removed() {
    for name in ["photo.heic", "photo.avif", "video.mp4", "video.mov"] {
        for trailer in [&b"\0"[..], b"\xff\xff\xff", b"SECRET position, then SEFT"] {
            let stripped = strip_metadata(&[&read_fixture(name), trailer].concat()).unwrap();
            assert!(stripped == read_fixture(&format!("stripped/{name}")), "{name}");
        }
    }
}

#[test]
fn zeros_between_jpeg_segments_are_removed() {
    let mut file = read_fixture("photo.jpg");
    let end = 4 + usize::from(u16::from_be_bytes([file[4], file[5]]));
    file.splice(end..end, [0; 3]);
    assert!(strip_metadata(&file).unwrap() == read_fixture("stripped/photo.jpg"));
}

#[test]
fn quicktime_file_is_stripped_whichever_box_is_first() {
    for name in [b"free", b"skip", b"pnot", b"uuid"] {
        let mut file = read_fixture("video.mov");
        file[4..8].copy_from_slice(name);
        assert!(!has_metadata(&strip_metadata(&file).unwrap()));
    }
}

#[test]
fn motion_jpeg_with_exif_data_is_refused() {
    let mut file = read_fixture("video.mov");
    let start = file.windows(4).position(|window| window == b"mdat").unwrap() + 4;
    file[start..start + 12].copy_from_slice(b"\xff\xd8\xff\xe1\0\x08Exif\0\0");
    assert!(strip_metadata(&file).is_err());
}

#[test]
fn fragmented_motion_jpeg_with_exif_data_is_refused() {
    let media = build_box(b"mdia", &[&build_box(b"hdlr", &[&[0; 8], b"vide"])]);
    let movie = build_box(b"moov", &[&build_box(b"trak", &[&media]), &build_box(b"mvex", &[])]);
    let build_video = |frame: &[u8]| [&movie[..], &build_box(b"mdat", &[b"sound", frame])].concat();
    assert!(strip_metadata(&build_video(b"\xff\xd8\xff\xe0\0\x07JFIF\0")).is_ok());
    assert!(strip_metadata(&build_video(b"\xff\xd8\xff\xe1\0\x08Exif\0\0")).is_err());
}

#[test]
fn record_after_uncompressed_sound_is_removed() {
    let build_table = |name, fields: &[u32]| {
        build_box(name, &[&[0; 4], &Vec::from_iter(fields.iter().flat_map(|it| it.to_be_bytes()))])
    };
    let build_movie = |format| {
        // One chunk of three frames, each with two channels of 16 bits.
        let description = build_box(format, &[&[0; 16], &[0, 2, 0, 16], &[0; 8]]);
        let tables: [&[u8]; 4] = [
            &build_box(b"stsd", &[&1u64.to_be_bytes(), &description]),
            &build_table(b"stsc", &[1, 1, 3, 1]),
            &build_table(b"stsz", &[1, 3]),
            &build_table(b"stco", &[1, 8]),
        ];
        let information = build_box(b"minf", &[&build_box(b"stbl", &tables)]);
        let media = build_box(b"mdia", &[&build_box(b"hdlr", &[&[0; 8], b"soun"]), &information]);
        let movie = build_box(b"moov", &[&build_box(b"trak", &[&media])]);
        [build_box(b"mdat", &[b"twelve bytes", b"SECRET"]), movie].concat()
    };
    let stripped = strip_metadata(&build_movie(b"sowt")).unwrap();
    assert_eq!(&stripped[8..26], b"twelve bytes\0\0\0\0\0\0");
    assert!(strip_metadata(&build_movie(b"MAC3")).is_err());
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

fn compress(content: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut encoder = flate2::read::ZlibEncoder::new(content, flate2::Compression::fast());
    encoder.read_to_end(&mut bytes).unwrap();
    bytes
}

/// Pads `content` with zeros to whole groups.
fn encode_ascii85(content: &[u8]) -> Vec<u8> {
    let mut text = Vec::new();
    for group in [content, &[0; 3]].concat().as_chunks().0 {
        match u32::from_be_bytes(*group) {
            0 => text.extend(b"z\r\n"),
            value => text.extend((0..5).rev().map(|it| (value / 85u32.pow(it) % 85) as u8 + b'!')),
        }
    }
    [&text[..], b"~>"].concat()
}

/// Returns a PDF file with a page's stream, and one with `dictionary` and `content`.
fn build_document(dictionary: &str, content: &[u8]) -> Vec<u8> {
    let build_object = |dictionary: &str, content: &[u8]| {
        let start = format!("1 0 obj\n<< {dictionary} >>\nstream\r\n");
        [start.as_bytes(), content, b"\nendstream\nendobj\n"].concat()
    };
    let page = build_object("/Filter /FlateDecode", &compress(&b"BT (Water) Tj ET"[..]));
    [&b"%PDF-1.7\n"[..], &page, &build_object(dictionary, content)].concat()
}

/// Returns `content` in a PDF file with each supported list of filters.
fn build_documents(subtype: &str, content: &[u8]) -> [Vec<u8>; 3] {
    [
        ("/FlateDecode", compress(content)),
        ("/ASCII85Decode", encode_ascii85(content)),
        ("/ASCII85Decode /FlateDecode", encode_ascii85(&compress(content))),
    ]
    .map(|(filters, it)| build_document(&format!("/Subtype {subtype} /Filter [{filters}]"), &it))
}

#[test]
fn photo_in_a_compressed_stream_of_a_pdf_is_refused() {
    let attached_files = FIXTURE_NAMES.map(|name| [vec![7; 1 << 20], read_fixture(name)].concat());
    let streams = attached_files.into_iter().map(|it| ("/File", it)).chain([
        ("/File", build_compressed_archive("word/media/image1.jpeg", &b""[..])),
        ("/Image", read_fixture("photo.jpg")),
    ]);
    for (index, (subtype, content)) in streams.enumerate() {
        for file in build_documents(subtype, &content) {
            assert!(strip_metadata(&file).is_err(), "stream {index}");
            assert!(strip_metadata(STANDARD.encode(file).as_bytes()).is_err(), "email {index}");
        }
    }
}

#[test]
fn pdf_without_metadata_is_unchanged_up_to_the_limit_of_extracted_bytes() {
    let pixels = compress(std::io::repeat(0xff).take(16 << 20));
    let scan = build_document("/Subtype /Image /Filter /FlateDecode", &pixels).repeat(17);
    let damaged = build_document("/Filter /FlateDecode", &pixels[..pixels.len() / 2]);
    let pictures = build_documents("/Image", &read_fixture("stripped/photo.gif"));
    for (index, file) in [scan, damaged].into_iter().chain(pictures).enumerate() {
        assert!(strip_metadata(&file).unwrap() == file, "{index}");
    }
    assert!(strip_metadata(&build_document("/Filter /FlateDecode", &pixels).repeat(17)).is_err());
}

/// An expected failure: a documented limit. Many ordinary forms are encrypted, with an empty password.
#[test]
#[should_panic = "the position is sent"]
fn photo_in_an_encrypted_pdf_is_refused() {
    let ciphertext = Vec::from_iter(read_fixture("photo.jpg").iter().map(|byte| !byte));
    let document = build_document("/Subtype /Image /Filter /DCTDecode", &ciphertext);
    let file = [&document[..], b"trailer\n<< /Encrypt 2 0 R >>\n"].concat();
    assert!(strip_metadata(&file).is_err(), "the position is sent");
}
