//! Enrollment links, the requests that their holders send, and the answers.

use std::fmt;
use std::str::FromStr;

use hoska_wire::credential::{Certificate, Scope, derive_link_topic};
use hoska_wire::network::NETWORK_FORMAT_VERSION;
use hoska_wire::signature::{PublicKey, Signature, SigningKey};
use hoska_wire::{Credential, Directory, Envelope, Network, RelayEntry, SignedDirectory, codec};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::text::{decode_text, encode_text};
use super::{Contact, DeviceId, DeviceKeys, DeviceSecrets, LinkToken, ParseTextError, UserId};
use crate::MAX_NAME_LENGTH;
use crate::error::AuthorError;
use crate::notice::{Notice, NoticeItem, ReceivedNotice, decrypt_notice, seal_notice_to};

/// Starts the text form of a link.
pub const ENROLLMENT_LINK_PREFIX: &str = "hoska-enroll-";

const FORMAT_VERSION: u8 = 1;
const REQUEST_CONTEXT: &str = "hoska v1 enrollment request";
/// Has room for a user with 24 devices, and bounds what a stranger makes a coordinator verify and store.
const MAX_REQUEST_LENGTH: usize = 16 << 10;

/// What a new device needs to reach relays and to ask the issuing device for admission.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EnrollmentLink {
    /// Verifies directories and credentials.
    pub operator_key: PublicKey,
    /// A few relays, from which the device gets the directory.
    pub relays: SignedDirectory,
    /// The secret of the link. Its public key is the link's ID.
    pub key: SigningKey,
    /// From the operator to `key`.
    pub chain: Vec<Certificate>,
    /// The device that reads the requests.
    pub issuer: DeviceKeys,
    /// The name of its user. Like `label`, it is not authenticated.
    pub issuer_name: String,
    /// What the issuer calls the link.
    pub label: String,
    /// Set if the link adds a device to this user, and not a person to groups.
    pub user: Option<UserId>,
}

/// Whom a request asks to admit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Applicant {
    /// The sender's user.
    Person(Contact),
    /// The sender, as a device of the issuer's user.
    Device {
        /// That of its link request.
        token: LinkToken,
        /// The name that it gave itself.
        name: String,
    },
}

/// The payload of a notice in a link's topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnrollmentRequest {
    /// Whom to admit.
    pub applicant: Applicant,
    /// The key to certify.
    pub credential_key: PublicKey,
    /// By the link's key, which relays lack although they know its topic.
    signature: Signature,
}

/// The issuer's decision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EnrollmentAnswer {
    /// The chain from the operator to the requested key.
    Approved(Vec<Certificate>),
    /// The issuer has declined this request.
    Declined,
    /// The issuer has revoked the link.
    Revoked,
    /// The link has reached its use limit.
    UsedUp,
}

impl EnrollmentLink {
    /// Signs `relays` as the directory of a link with `key`.
    pub fn sign_relays(relays: Vec<RelayEntry>, key: &SigningKey) -> SignedDirectory {
        Directory { relays, ..Directory::default() }.sign(key)
    }

    /// Returns the link's ID, which is also what the operator can revoke.
    pub fn id(&self) -> PublicKey {
        self.key.public_key()
    }

    /// Returns the Unix time at which it expires.
    pub fn get_expiry_seconds(&self) -> u64 {
        match self.chain.last().map(|certificate| certificate.scope) {
            Some(Scope::Link { expires_at_seconds }) => expires_at_seconds,
            _ => 0,
        }
    }

    /// Returns the network of an applicant with the TLS key `key`, unless a signature is invalid.
    pub fn build_network(&self, key: SigningKey, device: DeviceId) -> Option<Network> {
        let relays = self.relays.verify(&self.id()).ok().filter(|it| it.version == 0)?;
        let scope = Scope::Applicant { device_id: device.0 };
        let leaf = Certificate::sign(&self.key, key.public_key(), scope);
        // Any holder of the link can sign, so revocations and a retention period must not pass.
        let directory = Self::sign_relays(relays.relays.clone(), &key);
        let credential = Credential::from_chain(key, &[&self.chain[..], &[leaf]].concat())?;
        credential.verify(&self.operator_key).ok()?;
        let (format_version, operator_key) = (NETWORK_FORMAT_VERSION, self.operator_key);
        Some(Network { format_version, operator_key, directory, credential })
    }

    /// Seals a request that only the issuing device can read.
    pub fn seal_request(
        &self,
        sender: &DeviceSecrets,
        applicant: Applicant,
        credential_key: PublicKey,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Envelope, AuthorError> {
        let signature = self.key.sign(REQUEST_CONTEXT, &[&sender.id().0, &credential_key.0]);
        let request = EnrollmentRequest { applicant, credential_key, signature };
        let notice = NoticeItem::EnrollmentRequest(request).to_notice();
        seal_notice_to(
            sender,
            derive_link_topic(&self.id()),
            self.issuer.agreement_key,
            &notice,
            rng,
        )
    }

    /// Returns the sender and the request in `envelope`, if a holder of the link has sealed a valid one.
    pub fn open_request(
        &self,
        envelope: &Envelope,
        issuer: &DeviceSecrets,
    ) -> Option<(DeviceKeys, EnrollmentRequest)> {
        if envelope.bytes().len() > MAX_REQUEST_LENGTH {
            return None;
        }
        let topic = derive_link_topic(&self.id());
        let ReceivedNotice { sender, notice: Notice::Extension(extension) } =
            decrypt_notice(envelope, topic, issuer.agreement_pair()).ok()?
        else {
            return None;
        };
        let NoticeItem::EnrollmentRequest(request) = NoticeItem::decode(&extension)? else {
            return None;
        };
        let (device, key) = (sender.derive_id(), request.credential_key);
        self.id().verify(REQUEST_CONTEXT, &[&device.0, &key.0], &request.signature).ok()?;
        let is_valid = request.applicant.get_name().len() <= MAX_NAME_LENGTH
            && match &request.applicant {
                Applicant::Person(Contact { log, .. }) => {
                    self.user.is_none()
                        && log.verify().is_ok()
                        && !log.is_unsupported()
                        && log.is_live(device)
                }
                Applicant::Device { .. } => self.user.is_some(),
            };
        is_valid.then_some((sender, request))
    }
}

impl Applicant {
    /// Returns the name that the person or device has chosen.
    pub fn get_name(&self) -> &str {
        match self {
            Self::Person(Contact { name, .. }) | Self::Device { name, .. } => name,
        }
    }

    /// Returns true if a request can carry it.
    pub fn fits_request(&self) -> bool {
        codec::encode(self).len() + 1024 <= MAX_REQUEST_LENGTH
    }
}

impl fmt::Display for EnrollmentLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_text(ENROLLMENT_LINK_PREFIX, FORMAT_VERSION, self))
    }
}

impl FromStr for EnrollmentLink {
    type Err = ParseTextError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const KIND: &str = "enrollment link";
        let link: Self = decode_text(ENROLLMENT_LINK_PREFIX, KIND, FORMAT_VERSION, text)?;
        let network = link.build_network(link.key.clone(), DeviceId([0; 32]));
        network.map(|_| link).ok_or(ParseTextError::Corrupt(KIND))
    }
}
