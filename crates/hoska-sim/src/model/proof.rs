//! The author proof, which tells devices that cannot open a control event who has made it.

use super::crypto::{Key, decrypt_proof, derive_device_id};
use super::{Author, Control, Event, History, Id, Log};

/// The statement of a membership event has a multiple of this length.
const PADDED_LENGTH: usize = 256;

impl History {
    /// Returns whether the proof of the control event `event`, if it has one, names its author and
    /// flags a removal or leave.
    pub fn has_true_proof(&self, event: &Event) -> bool {
        let control = self.get_control(event.id);
        let statement = decrypt_proof(&event.envelope, &self.control_keys[&event.topic]);
        event.envelope.proof.is_none()
            || statement.is_some_and(|statement| is_true(&statement, control, event.key.is_some()))
    }
}

fn is_true(statement: &[u8], control: &Control, is_membership: bool) -> bool {
    let fields = postcard::take_from_bytes::<(Id, [Key; 2], bool, Vec<Log>)>(statement);
    fields.is_ok_and(|((user, [signing_key, agreement_key], is_exclusion, _), padding)| {
        Author { user, device: derive_device_id(&signing_key, &agreement_key) } == control.author
            && is_exclusion == control.is_removal()
            && padding.iter().all(|&byte| byte == 0)
            && (!is_membership || statement.len().is_multiple_of(PADDED_LENGTH))
    })
}
