//! This device as an applicant.

use std::path::Path;

use hoska_base::Error;
use hoska_base::model::{LinkPreview, OwnRequest, RequestState};
use hoska_group::{
    Applicant, Contact, DeviceSecrets, EnrollmentAnswer, EnrollmentLink, RecoveryKey, UserLog,
};
use hoska_wire::credential::ANSWER_PERIOD_SECONDS;
use hoska_wire::signature::{Signature, SigningKey};
use hoska_wire::{Credential, Network};

use super::format_verification_code;
use super::links::get_kind;
use crate::engine::Engine;
use crate::environment::Environment;
use crate::identity::expected_user::{find_expected_user, store_expected_user};
use crate::logs::labels;
use crate::notices;
use crate::tasks::enrollment::{OwnEnrollment, OwnRow, convert_answer};

/// Returns what the link in `text` says about itself.
pub fn preview_link(text: &str) -> Result<LinkPreview, Error> {
    Ok(build_preview(&parse_link(text)?))
}

impl Engine {
    /// Creates a store that asks the issuer of `link` for admission once it is connected.
    ///
    /// A link for a person needs the `name` of the new user, whose recovery key is in the result. One for
    /// a device takes none.
    pub fn create_from_link(
        directory: &Path,
        link: &str,
        name: Option<&str>,
        device_name: Option<&str>,
        mut environment: Environment,
    ) -> Result<(Self, Option<String>), Error> {
        let link = parse_link(link)?;
        check_expiry(&link, &environment)?;
        if name.is_some() == link.user.is_some() {
            return Err(Error::from_argument(
                "name",
                match name {
                    None => "the link adds a person, who needs a name".to_owned(),
                    Some(_) => format!(
                        "the link adds a device to {:?}, so it takes no name",
                        link.issuer_name
                    ),
                },
            ));
        }
        let rng = &mut environment.rng;
        let secrets = DeviceSecrets::generate(rng);
        let network = build_network(&link, SigningKey::generate(rng), &secrets)?;
        let recovery_key = link.user.is_none().then(|| RecoveryKey::generate(rng));
        let user =
            name.zip(recovery_key.as_ref().map(|key| UserLog::create(key, secrets.public_keys())));
        let mut engine = Self::create(directory, &network, &secrets, user, environment)?;
        if let Some(user) = link.user {
            engine.transact(|transaction| store_expected_user(&transaction.gate, user))?;
        }
        device_name.map_or(Ok(()), |name| engine.rename_device(secrets.id(), name))?;
        engine.send_request(&link)?;
        Ok((engine, recovery_key.map(|key| key.to_text())))
    }

    /// Like [`Self::recover_user`], for a user who has no network file: the device asks the issuer of
    /// `link` for admission. An applicant cannot look up the user's log.
    pub fn recover_with_link(
        directory: &Path,
        link: &str,
        name: &str,
        recovery_key: &str,
        previous_contact: Option<&str>,
        mut environment: Environment,
    ) -> Result<Self, Error> {
        // `request_enrollment` certifies the ID that the recovery draws.
        let (rng, parsed_link) = (&mut environment.rng, parse_link(link)?);
        if parsed_link.user.is_some() {
            return Err(Error::from_argument("link", "it adds a device, which needs no recovery"));
        }
        let network =
            build_network(&parsed_link, SigningKey::generate(rng), &DeviceSecrets::generate(rng))?;
        let (key, contact) = (recovery_key, previous_contact);
        let mut engine = Self::recover_user(directory, network, name, key, contact, environment)?;
        engine.request_enrollment(link, false)?;
        Ok(engine)
    }

    /// Sends a request to `link`, unless it has one. The device keeps its credential, unless it is still
    /// an applicant or `is_credential_refused`.
    pub fn request_enrollment(
        &mut self,
        link: &str,
        is_credential_refused: bool,
    ) -> Result<OwnRequest, Error> {
        let link = parse_link(link)?;
        check_expiry(&link, &self.memory.environment)?;
        let expected_user = self.transact(|transaction| find_expected_user(&transaction.gate))?;
        let own_user = self.memory.profile.find_contact().map(|contact| contact.log.user_id());
        let problem = match (link.user, own_user) {
            _ if link.operator_key != self.network.operator_key => {
                Some("it belongs to another network")
            }
            _ if link.issuer == self.memory.profile.get_secrets().public_keys() => {
                Some("this device has created it")
            }
            (None, None) => Some("it adds a person, and this device waits to be linked to a user"),
            (Some(user), _) if own_user.or(expected_user).is_some_and(|own| own != user) => {
                Some("it adds a device to another user")
            }
            _ => None,
        };
        problem.map_or(Ok(()), |problem| Err(Error::from_argument("link", problem)))?;
        if self.memory.profile.is_revoked() {
            return Err(Error::from_revocation());
        }
        let applicant_network = self.build_applicant_network(&link)?;
        // The issuer answers each device once.
        if !self.transact(|it| OwnEnrollment::new(*it.gate).select_request(link.id()))? {
            self.send_request(&link)?;
        }
        if (self.network.credential.is_applicant() || is_credential_refused)
            && !self.adopt_approved_credential()?
            && self.find_latest_request()?.is_some_and(|own| own.answer.is_none())
        {
            self.replace_credential(applicant_network)?;
        }
        self.describe_own_request()?
            .ok_or_else(|| Error::from_corruption("the own request is missing"))
    }

    pub(super) fn describe_own_request(&mut self) -> Result<Option<OwnRequest>, Error> {
        let Some(OwnRow { link, event_id, answer, .. }) = self.find_latest_request()? else {
            return Ok(None);
        };
        self.transact(|transaction| {
            let (state, grace_seconds) = match transaction.uploads.is_upload_queued(event_id)? {
                true => (RequestState::Sending, 0),
                false => (RequestState::Pending, ANSWER_PERIOD_SECONDS),
            };
            let deadline = link.get_expiry_seconds().saturating_add(grace_seconds);
            let is_expired = transaction.environment.get_unix_seconds() >= deadline;
            let state = if is_expired { RequestState::LinkExpired } else { state };
            Ok(Some(OwnRequest {
                link: build_preview(&link),
                state: answer.as_ref().map_or(state, convert_answer),
                verification_code: format_verification_code(transaction.profile.get_device_id()),
            }))
        })
    }

    /// Records the signature of a credential that relays refuse, while none can be reached.
    pub(crate) fn set_refused_credential(&mut self, signature: Option<Signature>) {
        let has_changed = std::mem::replace(&mut self.refused_credential, signature) != signature;
        if has_changed && signature.is_some() {
            self.memory.work.set_enrollment_work_flag(true);
        }
    }

    /// Replaces an applicant's credential, or a refused one, if a request provides another.
    pub(super) fn update_credential(&mut self) -> Result<(), Error> {
        if self.network.credential.is_applicant() {
            return self.adopt_approved_credential().map(drop);
        }
        let is_refused = self.refused_credential == Some(self.network.credential.signature);
        if !is_refused || self.adopt_approved_credential()? {
            return Ok(());
        }
        // The request was made before the device knew of the refusal. After a relay has accepted one,
        // only another call replaces the credential, because a refusal can be a lie.
        if self.describe_own_request()?.is_some_and(|own| own.state == RequestState::Sending)
            && let Some(own) = self.find_latest_request()?
        {
            self.replace_credential(self.build_applicant_network(&own.link)?)?;
        }
        Ok(())
    }

    fn find_latest_request(&mut self) -> Result<Option<OwnRow>, Error> {
        Ok(self.transact(|it| OwnEnrollment::new(*it.gate).list_requests())?.into_iter().next())
    }

    /// Adopts the latest valid credential that the device has not tried. Returns false if there is none.
    fn adopt_approved_credential(&mut self) -> Result<bool, Error> {
        for own in self.transact(|it| OwnEnrollment::new(*it.gate).list_requests())? {
            if let Some(EnrollmentAnswer::Approved(chain)) = own.answer.filter(|_| !own.is_adopted)
                && let Some(credential) =
                    Credential::from_chain(self.network.credential.key.clone(), &chain)
                && credential
                    .verify(&self.network.operator_key)
                    .is_ok_and(|it| it.restriction.is_none())
            {
                self.replace_credential(Network { credential, ..self.network.clone() })?;
                self.transact(|it| OwnEnrollment::new(*it.gate).mark_adopted(own.link.id()))?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn build_applicant_network(&self, link: &EnrollmentLink) -> Result<Network, Error> {
        let key = self.network.credential.key.clone();
        build_network(link, key, self.memory.profile.get_secrets())
    }

    /// The credential of `network` has the same key, so the device need not restart.
    fn replace_credential(&mut self, mut network: Network) -> Result<(), Error> {
        if self.network.directory.get_version() == 0 {
            // The relays of an earlier link may be gone.
            self.network.directory = network.directory.clone();
        }
        network.credential.coordinator_signature = self.network.credential.coordinator_signature;
        self.set_network(network)?;
        self.memory.changes.has_new_interests = true;
        Ok(())
    }

    fn send_request(&mut self, link: &EnrollmentLink) -> Result<(), Error> {
        let credential_key = self.network.credential.key.public_key();
        self.transact(|transaction| {
            let secrets = transaction.profile.get_secrets().clone();
            let applicant = match link.user {
                Some(_) => Applicant::Device {
                    token: secrets.to_link_request().token,
                    name: labels::get_label(transaction, secrets.id())?.name,
                },
                None => {
                    let own = transaction.profile.get_signer()?.contact;
                    Applicant::Person(Contact {
                        name: own.name.clone(),
                        log: own.log.with_sibling_key(&secrets),
                    })
                }
            };
            if !applicant.fits_request() {
                let reason = "this user's contact is too long for a request; give it to an admin";
                return Err(Error::NotPermitted(reason.into()));
            }
            let rng = &mut transaction.environment.rng;
            let request = link.seal_request(&secrets, applicant, credential_key, rng)?;
            OwnEnrollment::new(*transaction.gate).insert_request(link, request.id())?;
            notices::submit_notice(transaction, &request)
        })
    }
}

fn parse_link(text: &str) -> Result<EnrollmentLink, Error> {
    text.parse().map_err(|error| Error::from_argument("link", error))
}

fn build_network(
    link: &EnrollmentLink,
    key: SigningKey,
    secrets: &DeviceSecrets,
) -> Result<Network, Error> {
    link.build_network(key, secrets.id())
        .ok_or_else(|| Error::from_argument("link", "its signature is invalid"))
}

fn check_expiry(link: &EnrollmentLink, environment: &Environment) -> Result<(), Error> {
    match environment.get_unix_seconds() < link.get_expiry_seconds() {
        true => Ok(()),
        false => Err(Error::from_argument(
            "link",
            "it has expired; ask for a new one, or correct this device's clock",
        )),
    }
}

fn build_preview(link: &EnrollmentLink) -> LinkPreview {
    LinkPreview {
        kind: get_kind(link),
        label: link.label.clone(),
        issuer_name: link.issuer_name.clone(),
        expires_at_ms: link.get_expiry_seconds().saturating_mul(1000),
    }
}
