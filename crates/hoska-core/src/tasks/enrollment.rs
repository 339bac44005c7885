//! The tables of enrollment, and what arriving notices write to them.

use hoska_base::Error;
use hoska_base::model::{DeviceId, GroupId, LinkId, RequestState};
use hoska_gate::Tables;
use hoska_group::{
    Applicant, DeviceKeys, EnrollmentAnswer, EnrollmentLink, EnrollmentRequest, UserId,
};
use hoska_store::decode;
use hoska_wire::credential::derive_link_topic;
use hoska_wire::signature::PublicKey;
use hoska_wire::{Envelope, EventId, Topic, codec};
use serde::{Deserialize, Serialize};

use crate::rows::query_decoded;
use crate::transaction::Transaction;

/// The events that a link's topic may have beyond its use limit. It bounds the cost of a leaked link.
const MAX_EXCESS_COUNT: u32 = 1000;
/// Indexed by `enrollment_requests.state`.
const STATES: [RequestState; 5] = [
    RequestState::Pending,
    RequestState::Approved,
    RequestState::Declined,
    RequestState::LinkRevoked,
    RequestState::LinkUsedUp,
];

/// A link with the settings that only its issuer knows.
#[derive(Serialize, Deserialize)]
pub struct IssuedLink {
    pub link: EnrollmentLink,
    pub group_ids: Vec<GroupId>,
    pub max_uses: u32,
    pub approves_automatically: bool,
    pub app_url: Option<String>,
}

/// A row of `enrollment_links`, with the counts of its requests.
pub struct LinkRow {
    pub issued: IssuedLink,
    pub is_revoked: bool,
    pub is_flooded: bool,
    pub error: Option<String>,
    pub approved_count: u32,
    pub pending_count: u32,
}

/// A row of `enrollment_requests`.
pub struct RequestRow {
    pub sender: DeviceKeys,
    pub request: EnrollmentRequest,
    pub state: RequestState,
    pub received_at_seconds: u64,
}

impl RequestRow {
    pub fn find_user(&self) -> Option<UserId> {
        match &self.request.applicant {
            Applicant::Person(contact) => Some(contact.log.user_id()),
            Applicant::Device { .. } => None,
        }
    }
}

/// The tables `enrollment_links` and `enrollment_requests`.
pub struct Links<'a>(Tables<'a>);

impl<'a> Links<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self(tables)
    }

    pub fn insert_link(&self, issued: &IssuedLink, answers_until: u64) -> Result<(), Error> {
        let (id, quota) = (issued.link.id(), issued.max_uses + MAX_EXCESS_COUNT);
        let row = (id.0, derive_link_topic(&id).0, codec::encode(issued), answers_until, quota);
        Ok(self
            .0
            .execute("INSERT INTO enrollment_links VALUES (?, ?, ?, ?, ?, 0, NULL)", row)
            .map(drop)?)
    }

    pub fn get_link(&self, id: LinkId) -> Result<LinkRow, Error> {
        let query = "SELECT link, is_revoked, unread_quota = 0, error,
                         (SELECT count(*) FROM enrollment_requests WHERE link = ?1 AND state = 1),
                         (SELECT count(*) FROM enrollment_requests WHERE link = ?1 AND state = 0)
                     FROM enrollment_links WHERE id = ?1";
        let row: Option<(Vec<u8>, _, _, _, _, _)> =
            self.0.query_optional(query, [id.0], |row| row.try_into())?;
        let (issued, is_revoked, is_flooded, error, approved_count, pending_count) =
            row.ok_or_else(|| Error::from_unknown_id("enrollment link", id))?;
        Ok(LinkRow {
            issued: decode(&issued)?,
            is_revoked,
            is_flooded,
            error,
            approved_count,
            pending_count,
        })
    }

    /// Lists the newest first.
    pub fn list_ids(&self) -> Result<Vec<LinkId>, Error> {
        let query = "SELECT id FROM enrollment_links ORDER BY rowid DESC";
        Ok(self.0.query_all(query, [], |row| row.get(0).map(LinkId))?)
    }

    pub fn list_ids_with_pending(&self) -> Result<Vec<LinkId>, Error> {
        let query = "SELECT id FROM enrollment_links
                     WHERE EXISTS (SELECT 1 FROM enrollment_requests WHERE link = id AND state = 0)";
        Ok(self.0.query_all(query, [], |row| row.get(0).map(LinkId))?)
    }

    /// Lists the topics whose requests the device still answers, if only with a refusal.
    pub fn list_read_topics(&self, unix_seconds: u64) -> Result<Vec<Topic>, Error> {
        let query =
            "SELECT topic FROM enrollment_links WHERE answers_until > ? AND unread_quota > 0";
        Ok(self.0.query_all(query, [unix_seconds], |row| row.get(0).map(Topic))?)
    }

    pub fn revoke_link(&self, id: LinkId) -> Result<(), Error> {
        Ok(self
            .0
            .execute("UPDATE enrollment_links SET is_revoked = 1 WHERE id = ?", [id.0])
            .map(drop)?)
    }

    /// Call it on a restored store. Its original may have revoked a link, or used it up.
    pub fn revoke_all_links(&self) -> Result<(), Error> {
        Ok(self.0.execute("UPDATE enrollment_links SET is_revoked = 1", []).map(drop)?)
    }

    pub fn set_error(&self, id: LinkId, error: Option<&str>) -> Result<(), Error> {
        let update = "UPDATE enrollment_links SET error = ? WHERE id = ?";
        Ok(self.0.execute(update, (error, id.0)).map(drop)?)
    }

    /// Lists the oldest first.
    pub fn list_requests(
        &self,
        id: LinkId,
        is_pending_only: bool,
    ) -> Result<Vec<RequestRow>, Error> {
        let query = "SELECT request, state, received_at FROM enrollment_requests
                     WHERE link = ? AND state <= ? ORDER BY rowid";
        let max_state = if is_pending_only { 0 } else { STATES.len() - 1 };
        let rows = self.0.query_all(query, (id.0, max_state), |row| row.try_into())?;
        let parse_row = |(request, state, received_at_seconds): (Vec<u8>, usize, u64)| {
            let (sender, request) = decode(&request)?;
            Ok(RequestRow { sender, request, state: STATES[state], received_at_seconds })
        };
        rows.into_iter().map(parse_row).collect()
    }

    pub fn count_all_pending(&self) -> Result<u32, Error> {
        let query = "SELECT count(*) FROM enrollment_requests
                     WHERE link IN (SELECT id FROM enrollment_links) AND state = 0";
        Ok(self.0.query_optional(query, [], |row| row.get(0))?.unwrap_or(0))
    }

    pub fn record_answer(
        &self,
        id: LinkId,
        device: DeviceId,
        answer: &EnrollmentAnswer,
    ) -> Result<(), Error> {
        let state = STATES.iter().position(|state| *state == convert_answer(answer));
        let update = "UPDATE enrollment_requests SET state = ? WHERE link = ? AND device = ?";
        Ok(self.0.execute(update, (state, id.0, device.0)).map(drop)?)
    }
}

/// A row of `own_enrollment`.
pub struct OwnRow {
    pub link: EnrollmentLink,
    pub event_id: EventId,
    pub answer: Option<EnrollmentAnswer>,
    pub is_adopted: bool,
}

/// The table `own_enrollment`.
pub struct OwnEnrollment<'a>(Tables<'a>);

impl<'a> OwnEnrollment<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self(tables)
    }

    pub fn insert_request(&self, link: &EnrollmentLink, event_id: EventId) -> Result<(), Error> {
        let insert = "INSERT INTO own_enrollment VALUES (?, ?, ?, NULL, 0)";
        Ok(self.0.execute(insert, (link.id().0, codec::encode(link), event_id.0)).map(drop)?)
    }

    /// Makes the request to the link `id` the latest. Returns false if there is none.
    pub fn select_request(&self, id: PublicKey) -> Result<bool, Error> {
        let replace = "REPLACE INTO own_enrollment SELECT * FROM own_enrollment WHERE id = ?";
        Ok(self.0.execute(replace, [id.0])? > 0)
    }

    pub fn mark_adopted(&self, id: PublicKey) -> Result<(), Error> {
        let update = "UPDATE own_enrollment SET is_adopted = 1 WHERE id = ?";
        Ok(self.0.execute(update, [id.0]).map(drop)?)
    }

    /// Lists the latest first.
    pub fn list_requests(&self) -> Result<Vec<OwnRow>, Error> {
        let query =
            "SELECT link, event_id, answer, is_adopted FROM own_enrollment ORDER BY rowid DESC";
        let parse_row = |(link, event_id, answer, is_adopted): (Vec<u8>, _, Option<Vec<u8>>, _)| {
            let answer = answer.map(|answer| decode(&answer)).transpose()?;
            Ok(OwnRow { link: decode(&link)?, event_id: EventId(event_id), answer, is_adopted })
        };
        self.0.query_all(query, [], |row| row.try_into())?.into_iter().map(parse_row).collect()
    }
}

/// Stores the request in `envelope`, if that is in the topic of a link.
pub fn record_request(transaction: &mut Transaction, envelope: &Envelope) -> Result<(), Error> {
    let update = "UPDATE enrollment_links SET unread_quota = unread_quota - 1
                  WHERE topic = ? AND unread_quota > 0 RETURNING link, unread_quota = 0";
    let rows: Vec<(Vec<u8>, bool)> =
        transaction.gate.query_all(update, [envelope.topic().0], |row| row.try_into())?;
    let Some((issued, is_flooded)) = rows.first() else { return Ok(()) };
    transaction.changes.has_new_interests |= is_flooded;
    let IssuedLink { link, .. } = decode(issued)?;
    if let Some(request @ (sender, _)) =
        &link.open_request(envelope, transaction.profile.get_secrets())
    {
        let now = transaction.environment.get_unix_seconds();
        let row = (link.id().0, sender.derive_id().0, now, codec::encode(request));
        transaction
            .gate
            .execute("INSERT OR IGNORE INTO enrollment_requests VALUES (?, ?, 0, ?, ?)", row)?;
        transaction.work.set_enrollment_work_flag(true);
    }
    Ok(())
}

/// Keeps the first answer of the device that has issued the link of one of this device's requests.
pub fn record_own_answer(
    transaction: &mut Transaction,
    sender: DeviceKeys,
    link_id: PublicKey,
    answer: &EnrollmentAnswer,
) -> Result<(), Error> {
    let query = "SELECT link FROM own_enrollment WHERE id = ? AND answer IS NULL";
    let link: Option<EnrollmentLink> = query_decoded(&transaction.gate, query, [link_id.0])?;
    if link.is_some_and(|link| link.issuer == sender) {
        let update = "UPDATE own_enrollment SET answer = ? WHERE id = ?";
        transaction.gate.execute(update, (codec::encode(answer), link_id.0))?;
        transaction.work.set_enrollment_work_flag(true);
    }
    Ok(())
}

/// Resumes what an earlier run may have left.
pub fn load_enrollment_work(transaction: &mut Transaction) -> Result<(), Error> {
    let query = "SELECT 1 FROM enrollment_links UNION ALL SELECT 1 FROM own_enrollment";
    transaction.work.set_enrollment_work_flag(transaction.gate.has_row(query, [])?);
    Ok(())
}

pub fn convert_answer(answer: &EnrollmentAnswer) -> RequestState {
    match answer {
        EnrollmentAnswer::Approved(_) => RequestState::Approved,
        EnrollmentAnswer::Declined => RequestState::Declined,
        EnrollmentAnswer::Revoked => RequestState::LinkRevoked,
        EnrollmentAnswer::UsedUp => RequestState::LinkUsedUp,
    }
}
