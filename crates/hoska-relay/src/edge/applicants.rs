//! Confines the holders of an enrollment link, which may have leaked, to one request and its answer.

use std::time::{SystemTime, UNIX_EPOCH};

use hoska_wire::credential::{ANSWER_PERIOD_SECONDS, Restriction};
use hoska_wire::frame::{DeviceFrame, Refusal, RequestId};
use hoska_wire::{Envelope, Seal, Topic};

/// The applicants of a link share its quota, and use it this many times as fast as other devices.
pub(super) const QUOTA_WEIGHT: usize = 64;
/// The device keeps the request, which succeeds once it has a credential of its own.
pub(super) const RETRY_LATER: Refusal = Refusal::Overloaded { retry_after_ms: 1000 };

/// What an edge does with a frame of an applicant.
pub(super) enum Verdict {
    Handle,
    Refuse(RequestId),
    Ignore,
}

/// An error closes the connection.
pub(super) fn check_frame(
    restriction: &Restriction,
    frame: &DeviceFrame,
) -> Result<Verdict, Refusal> {
    Ok(match frame {
        DeviceFrame::Subscribe { subscriptions, .. }
            if subscriptions.iter().any(|it| it.topic != restriction.inbox) =>
        {
            return Err(Refusal::Invalid("an applicant subscribes only to its inbox".into()));
        }
        DeviceFrame::Query { request_id, topic, .. } if *topic != restriction.inbox => {
            Verdict::Refuse(*request_id)
        }
        DeviceFrame::PublishUpload { request_id, .. } => Verdict::Refuse(*request_id),
        DeviceFrame::Hello { .. }
        | DeviceFrame::Delegation(_)
        | DeviceFrame::Subscribe { .. }
        | DeviceFrame::Unsubscribe(_)
        | DeviceFrame::SetMode(_)
        | DeviceFrame::SetPartner(_)
        | DeviceFrame::Publish { .. }
        | DeviceFrame::Query { .. }
        | DeviceFrame::Compare { .. }
        | DeviceFrame::RequestFragment { .. }
        | DeviceFrame::RequestLeases(_)
        | DeviceFrame::Heartbeat { .. }
        | DeviceFrame::Echo(_)
        | DeviceFrame::DirectoryRequest(_) => Verdict::Handle,
        _ => Verdict::Ignore,
    })
}

pub(super) fn check_connection(restriction: &Restriction) -> Result<(), Refusal> {
    let end = restriction.expires_at_seconds.saturating_add(ANSWER_PERIOD_SECONDS);
    if read_unix_seconds() < end { Ok(()) } else { Err(Refusal::Unauthorized) }
}

pub(super) fn check_publish(
    restriction: &Restriction,
    topic: Topic,
    events: &[Envelope],
) -> Result<(), Refusal> {
    // A key event would make relays write its invitations to other topics.
    let is_notice = |event: &Envelope| matches!(event.header().seal, Seal::Inbox { .. });
    if topic != restriction.link_topic || !events.iter().all(is_notice) {
        return Err(Refusal::Invalid("the device's enrollment is not approved yet".into()));
    }
    if read_unix_seconds() >= restriction.expires_at_seconds {
        return Err(Refusal::Invalid("the enrollment link has expired".into()));
    }
    Ok(())
}

/// Only applicants depend on a relay's wall clock, and the coordinator checks the expiry too.
fn read_unix_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}
