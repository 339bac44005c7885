//! This device as an applicant.

use std::path::Path;

use hoska_base::Error;
use hoska_base::model::{LinkPreview, OwnRequest, RequestState};
use hoska_group::{
    Applicant, Contact, DeviceSecrets, EnrollmentAnswer, EnrollmentLink, RecoveryKey, UserLog,
};
use hoska_wire::credential::ANSWER_PERIOD_SECONDS;
use hoska_wire::signature::SigningKey;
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

    /// Sends a request to `link`, which replaces any earlier one. The device keeps its credential, unless
    /// it is still an applicant or `is_credential_refused`.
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
        let own = self.transact(|it| OwnEnrollment::new(*it.gate).find_request())?;
        // The issuer answers each device once.
        if own.is_none_or(|own| own.link.id() != link.id()) {
            if self.network.credential.is_applicant() || is_credential_refused {
                let key = self.network.credential.key.clone();
                self.replace_credential(build_network(
                    &link,
                    key,
                    self.memory.profile.get_secrets(),
                )?)?;
            }
            self.send_request(&link)?;
        }
        self.describe_own_request()?
            .ok_or_else(|| Error::from_corruption("the own request is missing"))
    }

    pub(super) fn describe_own_request(&mut self) -> Result<Option<OwnRequest>, Error> {
        self.transact(|transaction| {
            let Some(OwnRow { link, event_id, answer }) =
                OwnEnrollment::new(*transaction.gate).find_request()?
            else {
                return Ok(None);
            };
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

    /// Replaces an applicant's credential with the one in its answer, if that is valid.
    pub(super) fn adopt_approved_credential(&mut self) -> Result<(), Error> {
        if !self.network.credential.is_applicant() {
            return Ok(());
        }
        let own = self.transact(|it| OwnEnrollment::new(*it.gate).find_request())?;
        if let Some(EnrollmentAnswer::Approved(chain)) = own.and_then(|own| own.answer)
            && let Some(credential) =
                Credential::from_chain(self.network.credential.key.clone(), &chain)
            && credential
                .verify(&self.network.operator_key)
                .is_ok_and(|it| it.restriction.is_none())
        {
            self.replace_credential(Network { credential, ..self.network.clone() })?;
        }
        Ok(())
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
            OwnEnrollment::new(*transaction.gate).replace_request(link, request.id())?;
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
