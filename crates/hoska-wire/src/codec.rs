//! The binary encoding of frames and event bodies (postcard), and stream framing.

use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

/// The largest frame payload: one envelope of the maximum size fits with room to spare.
pub const MAX_FRAME_LENGTH: usize = 2 << 20;

const LENGTH_PREFIX_SIZE: usize = 3;

/// Bytes that are not a valid encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are truncated, have trailing data or contain an unknown variant.
    #[error("malformed encoding of {type_name}")]
    Malformed {
        /// The type that was expected.
        type_name: &'static str,
    },
    /// The length prefix exceeds [`MAX_FRAME_LENGTH`].
    #[error("frame length {length} exceeds the limit of {MAX_FRAME_LENGTH} bytes")]
    FrameTooLong {
        /// The announced length.
        length: usize,
    },
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_extend(value, buffer)
        .expect("wire types have known lengths, and writing to a Vec cannot fail");
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Short values then need no reallocation.
    let mut buffer = Vec::with_capacity(64);
    encode_into(value, &mut buffer);
    buffer
}

/// Decodes a value that spans all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes)
        .map_err(|_| DecodeError::Malformed { type_name: std::any::type_name::<T>() })
}

/// Appends a 24-bit big-endian length and the encoding of `frame` to `buffer`.
pub fn write_frame<T: Serialize>(frame: &T, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; LENGTH_PREFIX_SIZE]);
    encode_into(frame, buffer);
    let length = buffer.len() - start - LENGTH_PREFIX_SIZE;
    debug_assert!(length <= MAX_FRAME_LENGTH);
    buffer[start..][..LENGTH_PREFIX_SIZE].copy_from_slice(&(length as u32).to_be_bytes()[1..]);
}

/// Removes the next frame's payload from `buffer`, or returns `None` if it is incomplete.
pub fn split_frame(buffer: &mut BytesMut) -> Result<Option<Bytes>, DecodeError> {
    let Some(&[high, middle, low]) = buffer.first_chunk::<LENGTH_PREFIX_SIZE>() else {
        return Ok(None);
    };
    let length = u32::from_be_bytes([0, high, middle, low]) as usize;
    if length > MAX_FRAME_LENGTH {
        return Err(DecodeError::FrameTooLong { length });
    }
    if buffer.len() < LENGTH_PREFIX_SIZE + length {
        return Ok(None);
    }
    buffer.advance(LENGTH_PREFIX_SIZE);
    Ok(Some(buffer.split_to(length).freeze()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_any_segmentation() {
        let mut stream = Vec::new();
        write_frame(&"first", &mut stream);
        write_frame(&"second", &mut stream);
        let (mut buffer, mut frames) = (BytesMut::new(), Vec::new());
        for byte in stream {
            buffer.extend_from_slice(&[byte]);
            if let Some(payload) = split_frame(&mut buffer).unwrap() {
                frames.push(decode::<String>(&payload).unwrap());
            }
        }
        assert_eq!(frames, ["first", "second"]);
    }

    #[test]
    fn oversized_frame_is_refused_before_its_payload_arrives() {
        let result = split_frame(&mut BytesMut::from(&[0xff; 3][..]));
        assert_eq!(result, Err(DecodeError::FrameTooLong { length: 0xff_ffff }));
    }
}
