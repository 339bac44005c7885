//! Keeps invitations with the groups that they lead to.
//!
//! An invitation belongs to its recipient's inbox, whose primary replicas need not be those of its
//! group. Each partition therefore has a reserved topic, whose events contain the invitations of
//! its groups. It replicates to every relay, and a relay that stores such an entry also stores the
//! invitation.

use hoska_wire::envelope::NONCE_LENGTH;
use hoska_wire::frame::Refusal;
use hoska_wire::placement::Partition;
use hoska_wire::{Class, Envelope, Header, Seal, Topic};

/// All other topics are hashes. The last two bytes of a topic select its partition.
const TOPIC_PREFIX: &[u8; 30] = b"hoska v1 archived invitations ";

pub(crate) fn get_archive_topic(partition: Partition) -> Topic {
    let mut topic = Topic([0; 32]);
    topic.0[..TOPIC_PREFIX.len()].copy_from_slice(TOPIC_PREFIX);
    topic.0[TOPIC_PREFIX.len()..].copy_from_slice(&partition.to_be_bytes());
    topic
}

pub(crate) fn is_archive_topic(topic: &Topic) -> bool {
    topic.0.starts_with(TOPIC_PREFIX)
}

/// Refuses an archive, whose entries would tell a device the inbox topics of strangers.
pub(crate) fn check_device_topic(topic: &Topic) -> Result<(), Refusal> {
    match is_archive_topic(topic) {
        true => Err(Refusal::Invalid(format!("topic {topic} is reserved for relays"))),
        false => Ok(()),
    }
}

/// Returns the entry of the archive `topic` for `invitation`. Every relay builds the same one.
pub(crate) fn build_entry(topic: Topic, invitation: &Envelope) -> Result<Envelope, Refusal> {
    let header = Header {
        topic,
        class: Class::Control,
        epoch: 0,
        seal: Seal::Inbox { ephemeral_key: [0; 32] },
        dependencies: Vec::new(),
        nonce: [0; NONCE_LENGTH],
    };
    Envelope::assemble(&header, invitation.bytes())
        .map_err(|error| Refusal::Invalid(format!("cannot archive the invitation: {error}")))
}

/// Returns the invitation in `envelope`, if that is an entry of an archive.
pub(crate) fn extract_invitation(envelope: &Envelope) -> Option<Envelope> {
    let entry = Some(envelope).filter(|it| is_archive_topic(&it.topic()))?;
    let invitation = Envelope::parse(entry.bytes().slice_ref(entry.ciphertext())).ok()?;
    let is_notice = matches!(invitation.header().seal, Seal::Inbox { .. });
    (is_notice && !is_archive_topic(&invitation.topic())).then_some(invitation)
}
