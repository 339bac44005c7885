//! QR codes for contacts and link requests. Browsers cannot draw them, and few can read them.

use std::num::NonZeroU16;

use axum::Json;
use axum::body::Body;
use qrcode::{Color, EcLevel, QrCode};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{BodyReader, JsonBody, MAX_BODY_SIZE, Query};
use crate::{Error, ErrorCode};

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

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(encode_qr_code)).routes(routes!(decode_qr_codes))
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
    // A camera frame takes long enough to delay every other request of the single-threaded runtime.
    let scan = tokio::task::spawn_blocking(move || decode_texts(width, height, &pixels)).await;
    let texts = scan.map_err(|error| Error::new(ErrorCode::Internal, error))??;
    Ok(Json(QrScan { texts }))
}

fn encode_rows(text: &str) -> Result<Vec<String>, Error> {
    // A screen has no damage to correct, and the lowest level gives the largest modules.
    let code = QrCode::with_error_correction_level(text, EcLevel::L).map_err(|error| {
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
    let get_pixel = |x, y| pixels[y * width + x];
    let mut image = rqrr::PreparedImage::prepare_from_greyscale(width, height, get_pixel);
    Ok(image.detect_grids().iter().filter_map(|grid| Some(grid.decode().ok()?.1)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoded_text_decodes() {
        const MODULE_SIZE: usize = 4;
        const MARGIN: usize = 4;
        let text = format!("hoska-contact-{}", "aZ9_-".repeat(120));
        let rows = encode_rows(&text).unwrap();
        let width = (rows.len() + 2 * MARGIN) * MODULE_SIZE;
        let find_module = |x: usize, y: usize| {
            let row = rows.get((y / MODULE_SIZE).checked_sub(MARGIN)?)?;
            row.as_bytes().get((x / MODULE_SIZE).checked_sub(MARGIN)?)
        };
        let pixels: Vec<u8> = (0..width * width)
            .map(
                |index| {
                    if find_module(index % width, index / width) == Some(&b'1') { 0 } else { 255 }
                },
            )
            .collect();
        assert_eq!(decode_texts(width, width, &pixels), Ok(vec![text]));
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
