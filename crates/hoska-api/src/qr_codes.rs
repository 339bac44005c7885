//! QR codes for contacts and link requests. Browsers cannot draw them, and few can read them.

use std::num::NonZeroU16;

use axum::Json;
use axum::body::Body;
use qrcode::{Color, EcLevel, QrCode};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::Routes;
use super::blocking::run_with_permit;
use super::extract::{BodyReader, JsonBody, MAX_BODY_SIZE, Query};
use crate::Error;

/// The text of a QR code.
#[derive(Deserialize, ToSchema)]
struct QrText {
    /// Up to 2,953 bytes.
    text: String,
}

/// A QR code without its quiet zone.
#[derive(Serialize, ToSchema)]
struct QrMatrix {
    /// One string per row, with `1` for a dark module and `0` for a light one.
    rows: Vec<String>,
}

/// What an image shows.
#[derive(Serialize, ToSchema)]
struct QrScan {
    /// The text of each readable QR code.
    texts: Vec<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ImageSize {
    /// In pixels.
    #[param(value_type = u16, minimum = 1)]
    width: NonZeroU16,
    /// In pixels.
    #[param(value_type = u16, minimum = 1)]
    height: NonZeroU16,
}

/// A distorted code can take the decoder seconds, for which the other parsers must not wait.
static DECODER_PERMITS: Semaphore = Semaphore::const_new(1);

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(encode_qr_code)).routes(routes!(decode_qr_codes))
}

/// Builds the one route that needs no device, for scanning an enrollment link.
pub fn build_scanner_route() -> axum::Router {
    axum::Router::new().route("/v1/qr-codes/decode", axum::routing::post(decode_qr_codes))
}

/// Encodes text as a QR code.
#[utoipa::path(
    post,
    path = "/v1/qr-codes/encode",
    request_body = QrText,
    responses((status = OK, body = QrMatrix))
)]
async fn encode_qr_code(JsonBody(request): JsonBody<QrText>) -> Result<Json<QrMatrix>, Error> {
    Ok(Json(QrMatrix { rows: encode_rows(&request.text)? }))
}

/// Finds the QR codes in a grayscale image of one byte per pixel, row by row, up to 4 MiB.
#[utoipa::path(
    post,
    path = "/v1/qr-codes/decode",
    params(ImageSize),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = QrScan))
)]
async fn decode_qr_codes(Query(size): Query<ImageSize>, body: Body) -> Result<Json<QrScan>, Error> {
    let pixels = BodyReader::new(body).read_to_end(MAX_BODY_SIZE).await?;
    let (width, height) = (size.width.get().into(), size.height.get().into());
    let texts =
        run_with_permit(&DECODER_PERMITS, move || decode_texts(width, height, &pixels)).await??;
    Ok(Json(QrScan { texts }))
}

fn encode_rows(text: &str) -> Result<Vec<String>, Error> {
    // A screen has no damage to correct, and the lowest level gives the largest modules.
    let code = QrCode::with_error_correction_level(text, EcLevel::L).or_else(|_| {
        // The headers of segments in several modes can make a text longer than its bytes.
        let mut bits = qrcode::bits::Bits::new(qrcode::Version::Normal(40));
        bits.push_byte_data(text.as_bytes())?;
        bits.push_terminator(EcLevel::L)?;
        QrCode::with_bits(bits, EcLevel::L)
    });
    let code = code.map_err(|error| {
        Error::invalid_argument(format!("text of {} bytes has no QR code: {error}", text.len()))
    })?;
    let format_row = |row: &[Color]| row.iter().map(|module| module.select('1', '0')).collect();
    Ok(code.to_colors().chunks(code.width()).map(format_row).collect())
}

fn decode_texts(width: usize, height: usize, pixels: &[u8]) -> Result<Vec<String>, Error> {
    if pixels.len() != width * height {
        let message = format!("image has {} bytes; expected {width} x {height}", pixels.len());
        return Err(Error::invalid_argument(message));
    }
    let find_texts = |pixels: &[u8]| -> Vec<String> {
        // This decoder examines at most 32 finder patterns and 8 codes.
        let mut decoder = quircs::Quirc::default();
        let codes = decoder.identify(width, height, pixels);
        codes.filter_map(|code| String::from_utf8(code.ok()?.decode().ok()?.payload).ok()).collect()
    };
    // The local threshold is second, because it hollows out the patterns of a code that is large.
    let texts = find_texts(pixels);
    Ok(if texts.is_empty() { find_texts(&binarize_image(width, pixels)) } else { texts })
}

/// Makes a pixel black if it is 5% darker than the mean of its part of the row. The decoder has one
/// threshold for the whole image, which fails under a shadow or a reflection.
fn binarize_image(width: usize, pixels: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(pixels.len());
    for row in pixels.chunks(width) {
        let mut sums = vec![0];
        row.iter().for_each(|&pixel| sums.push(sums[sums.len() - 1] + usize::from(pixel)));
        output.extend(row.iter().enumerate().map(|(x, &pixel)| {
            // A window that is not centered would mistake a gradient at the edge for a module.
            let radius = (width / 16).min(x).min(width - 1 - x);
            let (start, end) = (x - radius, x + radius + 1);
            let is_dark = usize::from(pixel) * (end - start) * 20 < (sums[end] - sums[start]) * 19;
            if is_dark { 0 } else { u8::MAX }
        }));
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorCode;

    /// Returns the width and the pixels of a square image. `shadow` is the percentage of brightness
    /// that its right edge lacks.
    fn draw_code(text: &str, module_size: usize, shadow: usize) -> (usize, Vec<u8>) {
        const MARGIN: usize = 4;
        let rows = encode_rows(text).unwrap();
        let width = (rows.len() + 2 * MARGIN) * module_size;
        let find_module = |x: usize, y: usize| {
            let row = rows.get((y / module_size).checked_sub(MARGIN)?)?;
            row.as_bytes().get((x / module_size).checked_sub(MARGIN)?)
        };
        let get_pixel = |x, y| {
            let brightness = if find_module(x, y) == Some(&b'1') { 80 } else { 240 };
            (brightness - brightness * x * shadow / (100 * width)) as u8
        };
        (width, (0..width * width).map(|index| get_pixel(index % width, index / width)).collect())
    }

    #[test]
    fn encoded_text_decodes_at_any_size_and_under_a_shadow() {
        let screenshots = [1, 22, 50, 120].into_iter().flat_map(|it| [(it, 4, 0), (it, 9, 0)]);
        for (repetition_count, module_size, shadow) in screenshots.chain([(120, 4, 75)]) {
            let text = format!("hoska-contact-{}", "aZ9_-".repeat(repetition_count));
            let (width, pixels) = draw_code(&text, module_size, shadow);
            assert_eq!(decode_texts(width, width, &pixels), Ok(vec![text]));
        }
    }

    #[test]
    fn longest_text_is_encoded_whatever_its_characters() {
        let text = &"aaaaaaaaAAAAAAAAAAAAaaaa1234567".repeat(100)[..2953];
        let mixed = String::from_iter((0..2953).map(|index| match index % 600 {
            0..8 => 'A',
            8..11 => '1',
            _ => 'a',
        }));
        for text in [text, &mixed] {
            let (width, pixels) = draw_code(text, 4, 0);
            assert_eq!(decode_texts(width, width, &pixels), Ok(vec![text.to_owned()]));
        }
    }

    #[tokio::test]
    async fn decoding_does_not_wait_for_the_permit_of_the_other_parsers() {
        let (started, start) = tokio::sync::oneshot::channel();
        let (release, released) = std::sync::mpsc::channel::<()>();
        let parser = tokio::spawn(crate::blocking::run_blocking(move || {
            started.send(()).unwrap();
            released.recv_timeout(std::time::Duration::from_secs(60)).is_ok()
        }));
        start.await.unwrap();
        let size = serde_urlencoded::from_str("width=1&height=1").unwrap();
        assert!(decode_qr_codes(Query(size), vec![0].into()).await.is_ok());
        release.send(()).unwrap();
        assert!(parser.await.unwrap().unwrap());
    }

    #[test]
    fn image_of_finder_patterns_has_no_text() {
        const WIDTH: usize = 2048;
        let get_distance = |offset: usize| (offset / 2 % 8).abs_diff(3);
        let get_ring = |index: usize| get_distance(index % WIDTH).max(get_distance(index / WIDTH));
        let get_pixel = |index| if matches!(get_ring(index), 2 | 4) { u8::MAX } else { 0 };
        let pixels = Vec::from_iter((0..WIDTH * WIDTH).map(get_pixel));
        assert_eq!(decode_texts(WIDTH, WIDTH, &pixels), Ok(Vec::new()));
    }

    #[test]
    fn blank_images_have_no_text() {
        for (width, height) in [(1, 1), (1, 300), (300, 1), (64, 48)] {
            assert_eq!(decode_texts(width, height, &vec![0; width * height]), Ok(Vec::new()));
        }
    }

    #[test]
    fn oversized_text_and_truncated_image_are_invalid() {
        assert_eq!(encode_rows(&"a".repeat(2954)).unwrap_err().code, ErrorCode::InvalidArgument);
        assert_eq!(decode_texts(2, 2, &[0; 3]).unwrap_err().code, ErrorCode::InvalidArgument);
    }
}
