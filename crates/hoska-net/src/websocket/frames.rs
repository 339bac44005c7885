//! Encodes and decodes frames. Unlike tungstenite's own reader, the decoder buffers no message, so
//! neither an idle connection nor a long message takes memory.

use std::io::{self, Cursor, ErrorKind};

use tungstenite::protocol::Role;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

/// RFC 6455, sections 5.2 and 5.5.
const MAX_HEADER_LENGTH: usize = 14;
const MAX_CONTROL_LENGTH: u64 = 125;

pub(super) struct Decoder {
    role: Role,
    /// The start of the next header.
    header_bytes: Vec<u8>,
    frame: Option<PartialFrame>,
    control_payload: Vec<u8>,
    /// The latest ping, which is the only one that needs an answer (section 5.5.3).
    pub ping_payload: Option<Vec<u8>>,
    pub is_closed: bool,
}

struct PartialFrame {
    opcode: OpCode,
    /// Rotated so that its first byte applies to the next byte of the payload.
    mask: Option<[u8; 4]>,
    remaining_length: u64,
}

impl Decoder {
    pub fn new(role: Role) -> Self {
        Self {
            role,
            header_bytes: Vec::new(),
            frame: None,
            control_payload: Vec::new(),
            ping_payload: None,
            is_closed: false,
        }
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// Appends the contents of the binary frames in `input` to `payload`.
    pub fn decode(&mut self, mut input: &[u8], payload: &mut Vec<u8>) -> io::Result<()> {
        while !input.is_empty() && !self.is_closed {
            if self.frame.is_none() {
                self.frame = self.decode_header(&mut input)?;
            }
            let Some(frame) = &mut self.frame else { break };
            let length = frame.remaining_length.min(input.len() as u64) as usize;
            let output = match frame.opcode {
                OpCode::Data(_) => &mut *payload,
                OpCode::Control(_) => &mut self.control_payload,
            };
            append_masked(output, &input[..length], &mut frame.mask);
            input = &input[length..];
            frame.remaining_length -= length as u64;
            if let Some(frame) = self.frame.take_if(|frame| frame.remaining_length == 0) {
                let control_payload = std::mem::take(&mut self.control_payload);
                match frame.opcode {
                    OpCode::Control(Control::Ping) => self.ping_payload = Some(control_payload),
                    OpCode::Control(Control::Close) => self.is_closed = true,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn decode_header(&mut self, input: &mut &[u8]) -> io::Result<Option<PartialFrame>> {
        let previous_length = self.header_bytes.len();
        self.header_bytes.extend(&input[..input.len().min(MAX_HEADER_LENGTH)]);
        let mut cursor = Cursor::new(&self.header_bytes);
        let parsed = FrameHeader::parse(&mut cursor).map_err(io::Error::other)?;
        let Some((header, remaining_length)) = parsed else { return Ok(None) };
        *input = &input[cursor.position() as usize - previous_length..];
        self.header_bytes.clear();
        let FrameHeader { opcode, mask, .. } = header;
        let reason = match opcode {
            _ if header.rsv1 || header.rsv2 || header.rsv3 => "uses an extension",
            _ if mask.is_some() != (self.role == Role::Server) => "has the wrong mask bit",
            OpCode::Data(Data::Text) => "has text; expected binary data",
            OpCode::Control(_) if remaining_length > MAX_CONTROL_LENGTH => "is too long",
            _ => return Ok(Some(PartialFrame { opcode, mask, remaining_length })),
        };
        Err(io::Error::new(ErrorKind::InvalidData, format!("WebSocket frame {reason}")))
    }
}

/// Appends one frame whose payload is the concatenation of `parts`.
pub(super) fn encode_frame(
    role: Role,
    opcode: OpCode,
    parts: &[io::IoSlice<'_>],
    output: &mut Vec<u8>,
) -> io::Result<usize> {
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let mut mask = (role == Role::Client).then(rand::random);
    output.reserve(MAX_HEADER_LENGTH + length);
    let header = FrameHeader { opcode, mask, ..FrameHeader::default() };
    header.format(length as u64, output).map_err(io::Error::other)?;
    parts.iter().for_each(|part| append_masked(output, part, &mut mask));
    Ok(length)
}

fn append_masked(output: &mut Vec<u8>, bytes: &[u8], mask: &mut Option<[u8; 4]>) {
    let start = output.len();
    output.extend_from_slice(bytes);
    let Some(mask) = mask else { return };
    let (words, remainder) = output[start..].as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(*mask)).to_ne_bytes();
    }
    remainder.iter_mut().zip(*mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
    mask.rotate_left(remainder.len());
}

#[cfg(test)]
mod tests {
    use tungstenite::{Message, WebSocket};

    use super::*;

    const BINARY: OpCode = OpCode::Data(Data::Binary);

    fn encode_with_tungstenite(role: Role, messages: Vec<Message>) -> Vec<u8> {
        let mut socket = WebSocket::from_raw_socket(Cursor::new(Vec::new()), role, None);
        messages.into_iter().for_each(|message| socket.send(message).unwrap());
        socket.into_inner().into_inner()
    }

    #[test]
    fn frames_of_tungstenite_are_decoded_at_every_split() {
        let contents: Vec<u8> = (0..70_301_u32).map(|index| (index % 251) as u8).collect();
        let mut messages = Vec::from(
            [0..0, 0..1, 1..301, 301..70_301].map(|it| Message::binary(contents[it].to_vec())),
        );
        messages.insert(2, Message::Ping("ping".into()));
        messages.push(Message::Close(None));
        for (sender, receiver) in [(Role::Client, Role::Server), (Role::Server, Role::Client)] {
            let bytes = encode_with_tungstenite(sender, messages.clone());
            for chunk_length in [1, 2, 3, 5, 13, 4096, usize::MAX] {
                let (mut decoder, mut payload) = (Decoder::new(receiver), Vec::new());
                for chunk in bytes.chunks(chunk_length) {
                    decoder.decode(chunk, &mut payload).unwrap();
                }
                assert!(payload == contents && decoder.is_closed);
                assert_eq!(decoder.ping_payload.as_deref(), Some(&b"ping"[..]));
            }
        }
    }

    #[test]
    fn tungstenite_decodes_a_frame_of_several_parts() {
        let (parts, mut bytes) = ([&b"abc"[..], b"defgh"].map(io::IoSlice::new), Vec::new());
        encode_frame(Role::Client, BINARY, &parts, &mut bytes).unwrap();
        let mut socket = WebSocket::from_raw_socket(Cursor::new(bytes), Role::Server, None);
        assert_eq!(socket.read().unwrap(), Message::binary("abcdefgh"));
    }

    #[test]
    fn text_unmasked_and_long_control_frames_are_refused() {
        for (role, message, expected) in [
            (Role::Client, Message::text("a"), "has text"),
            (Role::Server, Message::binary("a"), "mask bit"),
            (Role::Client, Message::Ping(vec![0; 126].into()), "too long"),
        ] {
            let bytes = encode_with_tungstenite(role, vec![message]);
            let error = Decoder::new(Role::Server).decode(&bytes, &mut Vec::new()).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
