//! Acts on the users whom the operator's directory lists as off-boarded. A removal is an ordinary one, by
//! an admin who may make it. See `journal/offboarding.md`.

use hoska_base::Error;
use hoska_base::model::{DeviceId, Offboarding, UserId};
use hoska_group::{OffboardingReport, RemovalState};
use hoska_wire::EventId;
use hoska_wire::credential::derive_user_tag;
use hoska_wire::signature::SigningKey;

use crate::engine::Engine;
use crate::membership::offboarding::{check_group, send_report};
use crate::notices;
use crate::permits::blockers;
use crate::tasks::offboardings::{Case, Offboardings, queue_offboarding_check};

/// What the next step of off-boarding must look at, besides the queued checks.
#[derive(Default)]
pub(super) struct OffboardingChanges {
    has_new_directory: bool,
    /// Whether a case waits for relays to confirm its events.
    awaits_receipts: bool,
    has_new_receipts: bool,
}

impl Engine {
    /// Lists the off-boarded users that this device has found in its groups.
    pub fn list_offboardings(&mut self) -> Result<Vec<Offboarding>, Error> {
        let cases = self.transact(|it| Offboardings::new(*it.gate).list_cases(None))?;
        let describe_case = |case: Case| Offboarding {
            user_id: case.user,
            name: case.name,
            group_id: case.topic,
            state: case.state.into(),
        };
        Ok(cases.into_iter().map(describe_case).collect())
    }

    /// Makes the device download the reports about `user`. Use it on a temporary device.
    pub fn follow_offboarding_reports(&mut self, user: UserId) -> Result<(), Error> {
        let topic = OffboardingReport::derive_topic(user);
        self.transact(|it| {
            it.invitations.open_invitation(&mut it.gate, it.changes, topic, EventId(topic.0))
        })
    }

    /// Lists those reports with their senders, once the device has compared their topic with relays.
    pub fn list_offboarding_reports(
        &mut self,
        user: UserId,
        operator_key: &SigningKey,
    ) -> Result<Option<Vec<(DeviceId, OffboardingReport)>>, Error> {
        let topic = OffboardingReport::derive_topic(user);
        self.transact(|transaction| {
            if !blockers::has_current_view(transaction, topic)? {
                return Ok(None);
            }
            let notices = notices::list_notices(transaction, topic)?;
            Ok(Some(
                notices
                    .iter()
                    .filter_map(|it| OffboardingReport::open(it, user, operator_key))
                    .collect(),
            ))
        })
    }

    /// Call it at the start, and with each new directory.
    pub(super) fn load_offboarded_users(&mut self) {
        if self.network.directory.iter_user_tags().next().is_some() {
            (self.offboarding.has_new_directory, self.offboarding.has_new_receipts) = (true, true);
            self.memory.work.set_offboarding_work_flag(true);
        }
    }

    /// Call it when relays have confirmed events.
    pub(super) fn recheck_offboardings(&mut self) {
        if self.offboarding.awaits_receipts {
            self.offboarding.has_new_receipts = true;
            self.memory.work.set_offboarding_work_flag(true);
        }
    }

    /// Checks one group. A step that fails waits for the next change of a group or the next start, so it
    /// cannot starve other work.
    pub(super) fn run_offboarding_work(&mut self) -> Result<(), Error> {
        let result = self.run_offboarding_step();
        self.memory.work.set_offboarding_work_flag(matches!(result, Ok(true)));
        result.map(drop)
    }

    /// Returns true if further checks are queued.
    fn run_offboarding_step(&mut self) -> Result<bool, Error> {
        if self.offboarding.has_new_directory {
            self.record_new_tags()?;
            self.offboarding.has_new_directory = false;
        }
        let (operator_key, has_new_receipts) =
            (self.network.operator_key, self.offboarding.has_new_receipts);
        let (has_checks, awaits_receipts) = self.transact(|transaction| {
            let tables = Offboardings::new(*transaction.gate);
            if has_new_receipts {
                for topic in tables.list_topics_in_state(RemovalState::Removing)? {
                    queue_offboarding_check(transaction, topic)?;
                }
            }
            if let Some(topic) = tables.find_check()? {
                tables.finish_check(topic)?;
                match check_group(transaction, topic, &operator_key) {
                    // Its repair changes the group, and the other groups must not wait for that.
                    Err(Error::DamagedEvent(id)) => transaction.damaged_ids.push(id),
                    result => result?,
                }
            }
            let awaits_receipts = !tables.list_topics_in_state(RemovalState::Removing)?.is_empty();
            Ok((tables.find_check()?.is_some(), awaits_receipts))
        })?;
        self.offboarding = OffboardingChanges { awaits_receipts, ..OffboardingChanges::default() };
        Ok(has_checks)
    }

    fn record_new_tags(&mut self) -> Result<(), Error> {
        let network = self.network.clone();
        self.transact(|transaction| {
            let tables = Offboardings::new(*transaction.gate);
            let known_tags = tables.list_tags()?;
            let new_tags = Vec::from_iter(
                network.directory.iter_user_tags().filter(|it| !known_tags.contains(it)),
            );
            // `verify_directory` would also accept the directory that an applicant has signed itself.
            if new_tags.is_empty() || network.directory.verify(&network.operator_key).is_err() {
                return Ok(());
            }
            new_tags.iter().try_for_each(|tag| tables.insert_tag(*tag))?;
            for topic in transaction.groups.list_live_groups()? {
                queue_offboarding_check(transaction, topic)?;
            }
            match transaction.profile.get_author().map(|author| author.user) {
                Some(user) if new_tags.contains(&derive_user_tag(&user.0)) => {
                    let report = OffboardingReport::from_credential(&network.credential, user);
                    send_report(transaction, report, user, &network.operator_key)
                }
                _ => Ok(()),
            }
        })
    }
}
