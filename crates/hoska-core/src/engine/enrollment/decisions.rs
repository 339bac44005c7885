//! Approving and declining the requests to this device's links.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_base::model::{self, DeviceId, InviteeStatus, LinkId, RequestState};
use hoska_group::{Applicant, Contact, EnrollmentAnswer, LinkRequest, NoticeItem, Role};
use hoska_wire::codec;
use hoska_wire::credential::{Certificate, Scope, derive_user_tag};
use hoska_wire::signature::PublicKey;

use super::format_verification_code;
use super::links::{get_issuer_chain, get_kind};
use crate::engine::Engine;
use crate::membership::{invitees, requests};
use crate::notices;
use crate::permits::admission::Admission;
use crate::permits::permit::Timing;
use crate::tasks::enrollment::{IssuedLink, LinkRow, Links, RequestRow};
use crate::transaction::Transaction;

/// The contacts of one grant, which keeps it far below the length of an envelope.
const MAX_GRANT_LENGTH: usize = 256 << 10;
const LATE_WARNING: &str = "it arrived after the link had expired";
const REMOVED_WARNING: &str = "this person was removed from a group, or has left it";

impl Engine {
    /// Lists the requests to a link, the oldest first.
    pub fn list_enrollment_requests(
        &mut self,
        id: LinkId,
    ) -> Result<Vec<model::EnrollmentRequest>, Error> {
        self.transact(|transaction| {
            let links = Links::new(*transaction.gate);
            let (issued, rows) = (links.get_link(id)?.issued, links.list_requests(id, false)?);
            let warnings = find_warnings(transaction, &issued, &rows)?;
            let describe_request = |row: &RequestRow| {
                let device_id = row.sender.derive_id();
                model::EnrollmentRequest {
                    device_id,
                    user_id: row.find_user(),
                    name: row.request.applicant.get_name().to_owned(),
                    verification_code: format_verification_code(device_id),
                    state: row.state,
                    received_at_ms: row.received_at_seconds.saturating_mul(1000),
                    warning: warnings.get(&device_id).map(ToString::to_string),
                }
            };
            Ok(rows.iter().map(describe_request).collect())
        })
    }

    /// Gives each applicant its credential, and adds it to the link's groups or links it. It approves all
    /// or none. An addition is queued until its group is synced, like any other.
    pub fn approve_enrollments(
        &mut self,
        id: LinkId,
        device_ids: &[DeviceId],
    ) -> Result<(), Error> {
        let (link, rows) = self.select_requests(id, device_ids, RequestState::Approved)?;
        let remaining_count = link.issued.max_uses.saturating_sub(link.approved_count);
        if !rows.is_empty() && link.is_revoked {
            return Err(Error::NotPermitted("the enrollment link was revoked".into()));
        }
        if rows.len() > remaining_count as usize {
            let count = rows.len();
            return Err(Error::NotPermitted(format!(
                "{count} approvals exceed the link's {remaining_count} remaining uses"
            )));
        }
        self.approve_requests(&link.issued, &rows)?;
        self.decide_automatically(id)
    }

    /// Tells each applicant that its request is declined. That does not count as a use.
    pub fn decline_enrollments(
        &mut self,
        id: LinkId,
        device_ids: &[DeviceId],
    ) -> Result<(), Error> {
        let (_, rows) = self.select_requests(id, device_ids, RequestState::Declined)?;
        self.refuse_requests(id, &rows, &EnrollmentAnswer::Declined)
    }

    /// Refuses the pending requests to a link that admits nobody more, and approves those to one that
    /// admits everybody.
    pub(super) fn decide_automatically(&mut self, id: LinkId) -> Result<(), Error> {
        let LinkRow { issued, is_revoked, approved_count, error, .. } =
            self.transact(|transaction| Links::new(*transaction.gate).get_link(id))?;
        let list_pending = |it: &mut Transaction<'_>| Links::new(*it.gate).list_requests(id, true);
        let mut remaining_count = issued.max_uses.saturating_sub(approved_count) as usize;
        if issued.approves_automatically && !is_revoked && error.is_none() {
            let mut rows = self.transact(list_pending)?;
            let warnings = self.transact(|it| find_warnings(it, &issued, &rows))?;
            rows.retain(|row| !warnings.contains_key(&row.sender.derive_id()));
            rows.truncate(remaining_count);
            match self.approve_requests(&issued, &rows) {
                Ok(()) => remaining_count -= rows.len(),
                Err(error) if error.is_refused_by_rules() => {
                    self.transact(|it| {
                        Links::new(*it.gate).set_error(id, Some(&error.to_string()))
                    })?;
                }
                Err(error) => return Err(error),
            }
        }
        let answer = match (is_revoked, remaining_count) {
            (true, _) => EnrollmentAnswer::Revoked,
            (false, 0) => EnrollmentAnswer::UsedUp,
            (false, _) => return Ok(()),
        };
        let rows = self.transact(list_pending)?;
        self.refuse_requests(id, &rows, &answer)
    }

    /// Returns the pending requests of `device_ids`. Each other one must have the state `decision`.
    fn select_requests(
        &mut self,
        id: LinkId,
        device_ids: &[DeviceId],
        decision: RequestState,
    ) -> Result<(LinkRow, Vec<RequestRow>), Error> {
        let (link, mut rows) = self.transact(|transaction| {
            let links = Links::new(*transaction.gate);
            Ok((links.get_link(id)?, links.list_requests(id, false)?))
        })?;
        let mut unknown_ids = BTreeSet::from_iter(device_ids);
        rows.retain(|row| unknown_ids.remove(&row.sender.derive_id()) && row.state != decision);
        if let Some(device_id) = unknown_ids.first() {
            return Err(Error::from_unknown_id("request of device", device_id));
        }
        match rows.iter().find(|row| row.state != RequestState::Pending) {
            Some(row) => Err(Error::NotPermitted(format!(
                "the request of {:?} is already decided: {}",
                row.request.applicant.get_name(),
                row.state.describe()
            ))),
            None => Ok((link, rows)),
        }
    }

    fn approve_requests(&mut self, issued: &IssuedLink, rows: &[RequestRow]) -> Result<(), Error> {
        if rows.is_empty() {
            return Ok(());
        }
        let (id, credential) = (LinkId(issued.link.id().0), self.network.credential.clone());
        let issuers = get_issuer_chain(&credential, get_kind(&issued.link))?;
        for RequestRow { sender: keys, request, .. } in rows {
            if let Applicant::Device { token, .. } = request.applicant {
                let request = LinkRequest { keys: *keys, token, user: issued.link.user };
                self.link_device(&request.to_string())?;
            }
        }
        self.transact(|transaction| {
            add_to_groups(transaction, issued, rows)?;
            for row in rows {
                let user = row.find_user().map_or_else(|| transaction.profile.get_user_id(), Ok)?;
                let scope = Scope::User(derive_user_tag(&user.0));
                let leaf = Certificate::sign(&credential.key, row.request.credential_key, scope);
                let answer = EnrollmentAnswer::Approved([&issuers[..], &[leaf]].concat());
                send_answer(transaction, id, row, answer)?;
            }
            Links::new(*transaction.gate).set_error(id, None)
        })
    }

    fn refuse_requests(
        &mut self,
        id: LinkId,
        rows: &[RequestRow],
        answer: &EnrollmentAnswer,
    ) -> Result<(), Error> {
        self.transact(|it| rows.iter().try_for_each(|row| send_answer(it, id, row, answer.clone())))
    }
}

fn send_answer(
    transaction: &mut Transaction<'_>,
    id: LinkId,
    row: &RequestRow,
    answer: EnrollmentAnswer,
) -> Result<(), Error> {
    Links::new(*transaction.gate).record_answer(id, row.sender.derive_id(), &answer)?;
    let item = NoticeItem::EnrollmentAnswer { link: PublicKey(id.0), answer };
    notices::send_notice(transaction, &row.sender, &item.to_notice())
}

fn iter_contacts(rows: &[RequestRow]) -> impl Iterator<Item = &Contact> {
    rows.iter().filter_map(|row| match &row.request.applicant {
        Applicant::Person(contact) => Some(contact),
        Applicant::Device { .. } => None,
    })
}

/// Adds those who are not members yet, with one grant per group unless their contacts are long.
fn add_to_groups(
    transaction: &mut Transaction<'_>,
    issued: &IssuedLink,
    rows: &[RequestRow],
) -> Result<(), Error> {
    for &group_id in &issued.group_ids {
        let group = transaction.groups.get_joined_group(group_id)?;
        let mut users =
            BTreeSet::from_iter(group.get_current_view().members.iter().map(|it| it.user));
        let name = group.get_name().to_owned();
        drop(group);
        let (mut grants, mut length) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for contact in iter_contacts(rows).filter(|contact| users.insert(contact.log.user_id())) {
            length += codec::encode(contact).len();
            grants.entry(length / MAX_GRANT_LENGTH).or_default().push(contact.clone());
        }
        for admission in grants.into_values().map(Admission::from_contacts) {
            match requests::admit_members(
                transaction,
                group_id,
                &admission,
                Role::Member,
                Timing::AfterSync,
            ) {
                Err(error) if error.is_refused_by_rules() => {
                    return Err(Error::NotPermitted(format!(
                        "nobody was approved, because group {name:?} refuses the addition: {error}"
                    )));
                }
                result => result?,
            }
        }
    }
    Ok(())
}

/// Returns why pending requests need a person's decision.
fn find_warnings(
    transaction: &mut Transaction<'_>,
    issued: &IssuedLink,
    rows: &[RequestRow],
) -> Result<BTreeMap<DeviceId, &'static str>, Error> {
    let mut removed_users = BTreeSet::new();
    for &group_id in &issued.group_ids {
        // The user may have deleted the group, which the approval then reports.
        let group_id = transaction.groups.find_group(group_id)?.map(|_| group_id);
        let statuses =
            invitees::classify_users(transaction, group_id, iter_contacts(rows))?.into_iter();
        removed_users.extend(statuses.filter(|it| it.1 == InviteeStatus::Removed).map(|it| it.0));
    }
    for user in rows.iter().filter_map(RequestRow::find_user) {
        if crate::tasks::offboardings::Offboardings::new(*transaction.gate).is_offboarded(user)? {
            removed_users.insert(user);
        }
    }
    let find_warning = |row: &RequestRow| {
        let is_removed = row.find_user().is_some_and(|user| removed_users.contains(&user));
        let is_late = row.received_at_seconds >= issued.link.get_expiry_seconds();
        let warning = is_removed.then_some(REMOVED_WARNING).or(is_late.then_some(LATE_WARNING));
        Some((row.sender.derive_id(), warning.filter(|_| row.state == RequestState::Pending)?))
    };
    Ok(rows.iter().filter_map(find_warning).collect())
}
