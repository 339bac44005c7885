//! Creating, listing and revoking this device's links.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_base::model::{self, GroupId, LinkId, LinkKind, LinkState, NewEnrollmentLink};
use hoska_group::EnrollmentLink;
use hoska_wire::credential::{ANSWER_PERIOD_SECONDS, Certificate, MAX_ISSUER_COUNT, Scope};
use hoska_wire::signature::SigningKey;
use hoska_wire::{Credential, Directory, RelayEntry};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::arguments::check_length;
use crate::engine::Engine;
use crate::tasks::enrollment::{IssuedLink, LinkRow, Links};
use crate::transaction::Transaction;

const DEFAULT_USE_COUNT: u32 = 100;
const MAX_USE_COUNT: u32 = 10_000;
const DEFAULT_LIFETIME_SECONDS: u64 = 7 * 24 * 60 * 60;
const DEVICE_LIFETIME_SECONDS: u64 = 10 * 60;
const MAX_LIFETIME_SECONDS: u64 = 90 * 24 * 60 * 60;
const MAX_LABEL_LENGTH: usize = 100;
const MAX_APP_URL_LENGTH: usize = 200;
/// One approval adds to all of them in one transaction.
const MAX_GROUP_COUNT: usize = 32;
/// Each costs a subscription.
const MAX_READ_LINK_COUNT: usize = 256;
/// One answers although any two have failed. More would only make the QR code denser.
const RELAY_COUNT: usize = 3;

impl Engine {
    /// Creates a link. Only this device reads its requests, so its count of uses is exact.
    pub fn create_enrollment_link(
        &mut self,
        settings: &NewEnrollmentLink,
    ) -> Result<model::EnrollmentLink, Error> {
        let (max_uses, lifetime_seconds) = check_settings(settings)?;
        let credential = self.network.credential.clone();
        let mut chain = get_issuer_chain(&credential, settings.kind)?;
        let directory = self.network.verify_directory().map_err(Error::from_corruption)?.clone();
        let operator_key = self.network.operator_key;
        self.transact(|transaction| {
            let (signer, links) =
                (transaction.profile.get_signer()?, Links::new(*transaction.gate));
            if transaction.profile.is_revoked() {
                return Err(Error::from_revocation());
            }
            let group_ids = Vec::from_iter(BTreeSet::from_iter(settings.group_ids.iter().copied()));
            group_ids.iter().try_for_each(|&id| check_admin(transaction, id))?;
            let environment = &mut transaction.environment;
            let now = environment.get_unix_seconds();
            if links.list_read_topics(now)?.len() >= MAX_READ_LINK_COUNT {
                let (name, limit) =
                    ("the number of recent enrollment links", MAX_READ_LINK_COUNT as u64);
                return Err(Error::QuotaExceeded { name, limit });
            }
            let (key, expires_at_seconds) =
                (SigningKey::generate(&mut environment.rng), now + lifetime_seconds);
            let scope = Scope::Link { expires_at_seconds };
            chain.push(Certificate::sign(&credential.key, key.public_key(), scope));
            let is_for_device = settings.kind == LinkKind::Device;
            let link = EnrollmentLink {
                operator_key,
                relays: EnrollmentLink::sign_relays(
                    select_relays(&directory, &mut environment.rng),
                    &key,
                ),
                key,
                chain,
                issuer: signer.secrets.public_keys(),
                issuer_name: signer.contact.name.clone(),
                label: settings.label.trim().to_owned(),
                user: is_for_device.then(|| signer.contact.log.user_id()),
            };
            let (id, app_url) = (LinkId(link.id().0), settings.app_url.clone());
            let approves_automatically = settings.approves_automatically;
            let issued = IssuedLink { link, group_ids, max_uses, approves_automatically, app_url };
            let answer_period =
                if is_for_device { DEVICE_LIFETIME_SECONDS } else { ANSWER_PERIOD_SECONDS };
            links.insert_link(&issued, expires_at_seconds + answer_period)?;
            transaction.changes.has_new_interests = true;
            Ok(describe_link(links.get_link(id)?, now))
        })
    }

    /// Lists the links that this device has created, the newest first.
    pub fn list_enrollment_links(&mut self) -> Result<Vec<model::EnrollmentLink>, Error> {
        self.transact(|transaction| {
            let links = Links::new(*transaction.gate);
            let now = transaction.environment.get_unix_seconds();
            links
                .list_ids()?
                .into_iter()
                .map(|id| Ok(describe_link(links.get_link(id)?, now)))
                .collect()
        })
    }

    /// Refuses the link's pending and later requests. Those who were approved stay.
    pub fn revoke_enrollment_link(&mut self, id: LinkId) -> Result<(), Error> {
        self.transact(|transaction| {
            let links = Links::new(*transaction.gate);
            links.get_link(id)?;
            links.revoke_link(id)
        })?;
        self.decide_automatically(id)
    }
}

/// Returns the certificates under which `credential` issues links and credentials of `kind`.
pub(super) fn get_issuer_chain(
    credential: &Credential,
    kind: LinkKind,
) -> Result<Vec<Certificate>, Error> {
    let chain = credential.get_chain();
    let reason = match (kind, credential.get_coordinator_certificate()) {
        _ if credential.is_applicant() => "this device's own enrollment is not approved yet",
        (LinkKind::Person, Some(certificate)) => return Ok(vec![certificate]),
        (LinkKind::Person, None) => {
            "this device is not a coordinator's; ask the operator for a network file from \
             `hoska network issue-credential --coordinator`"
        }
        (LinkKind::Device, _) if chain.len() < MAX_ISSUER_COUNT => return Ok(chain),
        (LinkKind::Device, _) => {
            "this device's credential has passed through too many devices; use an earlier device, \
             or ask the operator for a network file"
        }
    };
    Err(Error::NotPermitted(reason.into()))
}

/// Returns the use limit and the lifetime.
fn check_settings(settings: &NewEnrollmentLink) -> Result<(u32, u64), Error> {
    check_length("label", settings.label.trim().len(), MAX_LABEL_LENGTH)?;
    check_length("group_ids", settings.group_ids.len(), MAX_GROUP_COUNT)?;
    if let Some(url) = &settings.app_url {
        check_length("app_url", url.len(), MAX_APP_URL_LENGTH)?;
        let rest = url.strip_prefix("https://").or(url.strip_prefix("http://")).unwrap_or_default();
        if rest.is_empty() || !rest.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'#') {
            return Err(Error::from_argument(
                "app_url",
                "expected an http or https URL without a fragment",
            ));
        }
    }
    let (default_count, max_count, default_seconds) = match settings.kind {
        LinkKind::Person => (DEFAULT_USE_COUNT, MAX_USE_COUNT, DEFAULT_LIFETIME_SECONDS),
        LinkKind::Device if settings.approves_automatically || !settings.group_ids.is_empty() => {
            let reason = "a link for a device has no group_ids, and always needs an approval";
            return Err(Error::from_argument("kind", reason));
        }
        LinkKind::Device => (1, 1, DEVICE_LIFETIME_SECONDS),
    };
    let check_range = |parameter, value: u64, limit: u64| match (1..=limit).contains(&value) {
        true => Ok(()),
        false => {
            Err(Error::from_argument(parameter, format!("{value} is not between 1 and {limit}")))
        }
    };
    let max_uses = settings.max_uses.unwrap_or(default_count);
    let lifetime_seconds = settings.lifetime_seconds.unwrap_or(default_seconds);
    check_range("max_uses", max_uses.into(), max_count.into())?;
    check_range("lifetime_seconds", lifetime_seconds, MAX_LIFETIME_SECONDS)?;
    Ok((max_uses, lifetime_seconds))
}

fn check_admin(transaction: &mut Transaction<'_>, id: GroupId) -> Result<(), Error> {
    let (user, group) =
        (transaction.profile.get_user_id()?, transaction.groups.get_joined_group(id)?);
    let problem = if group.info().is_direct {
        "is a direct conversation"
    } else if transaction.groups.is_closed(id)? {
        "is closed"
    } else if !group.is_admin(user) {
        "does not have this user as an admin"
    } else {
        return Ok(());
    };
    Err(Error::NotPermitted(format!("group {:?} {problem}", group.get_name())))
}

/// Draws relays from different zones where possible.
fn select_relays(directory: &Directory, rng: &mut impl Rng) -> Vec<RelayEntry> {
    let (mut relays, mut zone_counts) = (directory.relays.clone(), BTreeMap::new());
    relays.shuffle(rng);
    relays.sort_by_cached_key(|relay| {
        let count = zone_counts.entry(relay.zone.clone()).and_modify(|it| *it += 1).or_insert(0);
        (relay.is_draining, *count)
    });
    relays.truncate(RELAY_COUNT);
    relays
}

pub(super) fn get_kind(link: &EnrollmentLink) -> LinkKind {
    if link.user.is_some() { LinkKind::Device } else { LinkKind::Person }
}

fn describe_link(row: LinkRow, unix_seconds: u64) -> model::EnrollmentLink {
    let IssuedLink { link, group_ids, max_uses, approves_automatically, app_url } = row.issued;
    let state = if row.is_revoked {
        LinkState::Revoked
    } else if row.approved_count >= max_uses {
        LinkState::UsedUp
    } else if row.is_flooded {
        LinkState::Flooded
    } else if unix_seconds >= link.get_expiry_seconds() {
        LinkState::Expired
    } else {
        LinkState::Active
    };
    model::EnrollmentLink {
        link_id: LinkId(link.id().0),
        // A browser sends no fragment to the host of the app.
        link: app_url.map_or_else(|| link.to_string(), |url| format!("{url}#{link}")),
        kind: get_kind(&link),
        expires_at_ms: link.get_expiry_seconds() * 1000,
        label: link.label,
        group_ids,
        state,
        max_uses,
        approved_count: row.approved_count,
        pending_count: row.pending_count,
        approves_automatically,
        error: row.error,
    }
}
