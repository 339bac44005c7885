//! Message texts that identify their send, so that a recipient can verify them alone.

use hoska_wire::EventId;

use crate::schedule::SendIndex;

/// The length of the two numbers that start a text.
pub const MIN_TEXT_LENGTH: usize = 24;

/// Eight bytes of an event ID: unique within a run, and a quarter of the size in records.
pub type EventKey = u64;

pub fn get_event_key(id: EventId) -> EventKey {
    u64::from_be_bytes(std::array::from_fn(|index| id.0[24 + index]))
}

/// Builds a text of `length` bytes, or of [`MIN_TEXT_LENGTH`] if that is more.
pub fn build_text(send: SendIndex, parent: Option<EventId>, length: usize) -> String {
    let mut text = format!("{send:08x}{:016x}", parent.map_or(0, get_event_key));
    let letters = (b'a'..=b'z').cycle().skip(send as usize % 26).map(char::from);
    text.extend(letters.take(length.saturating_sub(MIN_TEXT_LENGTH)));
    text
}

/// Returns the send of `text` if [`build_text`] produces exactly that for it and `parent`.
pub fn verify_text(text: &str, parent: Option<EventId>) -> Option<SendIndex> {
    let send = SendIndex::from_str_radix(text.get(..8)?, 16).ok()?;
    (build_text(send, parent, text.len()) == text).then_some(send)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changed_text_or_parent_does_not_verify() {
        let parent = Some(EventId([7; 32]));
        let text = build_text(41, parent, 100);
        assert_eq!((text.len(), verify_text(&text, parent)), (100, Some(41)));
        assert_eq!(verify_text(&text, None), None);
        assert_eq!(verify_text(&text.replace('z', "y"), parent), None);
    }
}
