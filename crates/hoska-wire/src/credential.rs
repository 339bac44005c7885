//! Credentials, and the chains of certificates that lead to them from the operator's key.
//! `docs/protocol.md` has the rules, and `journal/enrollment.md` the reasons.

use serde::{Deserialize, Serialize};

use crate::id::Topic;
use crate::signature::{InvalidSignature, PublicKey, Signature, SigningKey};

/// The most certificates between the operator and a credential. Each costs a relay one verification.
pub const MAX_ISSUER_COUNT: usize = 10;
/// The longest frame that a relay or LAN peer buffers before it has verified a credential.
pub const MAX_PROOF_LENGTH: usize = 2048;
/// How long after a link's expiry an applicant can still receive the answer to its request.
pub const ANSWER_PERIOD_SECONDS: u64 = 30 * 24 * 60 * 60;

/// Tells a user tag from a revoked key, so that the revocation of a key costs devices nothing.
pub(crate) const USER_TAG_PREFIX: &[u8] = b"user";
const CREDENTIAL_CONTEXT: &str = "hoska v1 relay credential";

/// What a certified key may do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// It uses relays. Only the operator issues it.
    #[default]
    Device,
    /// It uses relays until the directory revokes this [`derive_user_tag`].
    User(PublicKey),
    /// It issues credentials with quotas of their own. Only the operator issues it.
    Coordinator,
    /// It issues [`Self::Applicant`] credentials. Everybody who has the enrollment link has this key.
    Link {
        /// Unix time.
        expires_at_seconds: u64,
    },
    /// It writes to the topic of its link, and reads the inbox of one device.
    Applicant {
        /// That device.
        device_id: [u8; 32],
    },
}

/// A key and its scope, signed by the previous key of a chain or by the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The certified key.
    pub key: PublicKey,
    /// What it may do.
    pub scope: Scope,
    /// The issuer's signature of both.
    pub signature: Signature,
}

/// How a credential derives from the operator's key. The default is a credential that the operator signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    /// From the certificate that the operator signed to that of the credential's issuer.
    pub issuers: Vec<Certificate>,
    /// What the credential may do.
    pub scope: Scope,
}

/// The permission to use relays. It grants no access to any group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credential {
    /// The TLS client key.
    pub key: SigningKey,
    /// The issuer's signature of the public key.
    pub signature: Signature,
    /// `None` if the issuer is the operator.
    #[serde(default)]
    pub delegation: Option<Delegation>,
    /// The operator's signature of the same key with [`Scope::Coordinator`].
    #[serde(default)]
    pub coordinator_signature: Option<Signature>,
}

/// What a verified credential is entitled to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Authorization {
    /// The key whose quotas it uses. A delegation adds none unless a coordinator has made it.
    pub account: PublicKey,
    /// The revocation of any of these keys and user tags ends it.
    pub revocation_ids: Vec<PublicKey>,
    /// `None` if it may use every topic.
    pub restriction: Option<Restriction>,
}

/// The limits of a [`Scope::Applicant`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restriction {
    /// The only topic that it writes.
    pub link_topic: Topic,
    /// The only topic that it reads.
    pub inbox: Topic,
    /// The Unix time at which it may no longer write.
    pub expires_at_seconds: u64,
}

/// Returns the entry of a directory's revocations that off-boards a user. It does not reveal `user_id`.
pub fn derive_user_tag(user_id: &[u8; 32]) -> PublicKey {
    let mut tag = blake3::derive_key("hoska v1 user tag", user_id);
    tag[..USER_TAG_PREFIX.len()].copy_from_slice(USER_TAG_PREFIX);
    PublicKey(tag)
}

/// Returns the topic of the requests to an enrollment link.
pub fn derive_link_topic(link_key: &PublicKey) -> Topic {
    Topic(blake3::derive_key("hoska v1 enrollment topic", &link_key.0))
}

/// Returns the topic of the notices to a device.
pub fn derive_inbox_topic(device_id: &[u8; 32]) -> Topic {
    Topic(blake3::derive_key("hoska v1 inbox topic", device_id))
}

impl Scope {
    /// `issuer` is `None` for the operator.
    fn can_follow(self, issuer: Option<Self>) -> bool {
        match issuer {
            None => matches!(self, Self::Device | Self::Coordinator),
            Some(Self::Device | Self::User(_) | Self::Coordinator) => {
                matches!(self, Self::User(_) | Self::Link { .. })
            }
            Some(Self::Link { .. }) => matches!(self, Self::Applicant { .. }),
            Some(Self::Applicant { .. }) => false,
        }
    }

    /// Returns the bytes that follow the key in a signature. Credentials of earlier releases have none.
    fn to_suffix(self) -> Vec<u8> {
        if self == Self::Device { Vec::new() } else { crate::codec::encode(&self) }
    }
}

impl Certificate {
    /// Certifies `key`.
    pub fn sign(issuer_key: &SigningKey, key: PublicKey, scope: Scope) -> Self {
        let signature = issuer_key.sign(CREDENTIAL_CONTEXT, &[&key.0, &scope.to_suffix()]);
        Self { key, scope, signature }
    }

    fn verify(&self, issuer_key: &PublicKey) -> Result<(), InvalidSignature> {
        let parts = [&self.key.0[..], &self.scope.to_suffix()];
        issuer_key.verify(CREDENTIAL_CONTEXT, &parts, &self.signature)
    }
}

impl Delegation {
    /// Checks that `signature` makes `client_key` a credential. Revocations are in the directory.
    pub fn verify(
        &self,
        operator_key: &PublicKey,
        client_key: &PublicKey,
        signature: &Signature,
    ) -> Result<Authorization, InvalidSignature> {
        if self.issuers.len() > MAX_ISSUER_COUNT
            || matches!(self.scope, Scope::Coordinator | Scope::Link { .. })
        {
            return Err(InvalidSignature);
        }
        let leaf = Certificate { key: *client_key, scope: self.scope, signature: *signature };
        let (mut issuer, mut account) = (None::<&Certificate>, None);
        let (mut revocation_ids, mut restriction) = (Vec::new(), None);
        for certificate in self.issuers.iter().chain([&leaf]) {
            if !certificate.scope.can_follow(issuer.map(|it| it.scope)) {
                return Err(InvalidSignature);
            }
            certificate.verify(issuer.map_or(operator_key, |it| &it.key))?;
            revocation_ids.push(certificate.key);
            match (issuer, certificate.scope) {
                (_, Scope::User(tag)) => revocation_ids.push(tag),
                (
                    Some(&Certificate { key, scope: Scope::Link { expires_at_seconds }, .. }),
                    Scope::Applicant { device_id },
                ) => {
                    let (link_topic, inbox) =
                        (derive_link_topic(&key), derive_inbox_topic(&device_id));
                    restriction = Some(Restriction { link_topic, inbox, expires_at_seconds });
                }
                _ => {}
            }
            account =
                account.or((certificate.scope != Scope::Coordinator).then_some(certificate.key));
            issuer = Some(certificate);
        }
        Ok(Authorization { account: account.unwrap_or(leaf.key), revocation_ids, restriction })
    }
}

impl Credential {
    /// Authorizes `key` as a TLS client key.
    pub fn issue(operator_key: &SigningKey, key: SigningKey) -> Self {
        let signature = Certificate::sign(operator_key, key.public_key(), Scope::Device).signature;
        Self { key, signature, delegation: None, coordinator_signature: None }
    }

    /// Like [`Self::issue`], and lets the holder enroll people.
    pub fn issue_to_coordinator(operator_key: &SigningKey, key: SigningKey) -> Self {
        let certificate = Certificate::sign(operator_key, key.public_key(), Scope::Coordinator);
        Self {
            coordinator_signature: Some(certificate.signature),
            ..Self::issue(operator_key, key)
        }
    }

    /// Returns the credential of `key`, whose certificate is the last of `chain`.
    pub fn from_chain(key: SigningKey, chain: &[Certificate]) -> Option<Self> {
        let (&Certificate { scope, signature, .. }, issuers) = chain.split_last()?;
        let delegation = Some(Delegation { issuers: issuers.to_vec(), scope });
        Some(Self { key, signature, delegation, coordinator_signature: None })
    }

    /// Checks the signatures. Revocations are in the directory.
    pub fn verify(&self, operator_key: &PublicKey) -> Result<Authorization, InvalidSignature> {
        self.get_coordinator_certificate().map_or(Ok(()), |it| it.verify(operator_key))?;
        let delegation = self.delegation.clone().unwrap_or_default();
        delegation.verify(operator_key, &self.key.public_key(), &self.signature)
    }

    /// Returns the certificates from the operator to this credential.
    pub fn get_chain(&self) -> Vec<Certificate> {
        let Delegation { mut issuers, scope } = self.delegation.clone().unwrap_or_default();
        issuers.push(Certificate { key: self.key.public_key(), scope, signature: self.signature });
        issuers
    }

    /// Returns the certificate under which the holder enrolls people, if it may.
    pub fn get_coordinator_certificate(&self) -> Option<Certificate> {
        let signature = self.coordinator_signature?;
        Some(Certificate { key: self.key.public_key(), scope: Scope::Coordinator, signature })
    }

    /// Returns true if it only serves to ask for another credential.
    pub fn is_applicant(&self) -> bool {
        self.delegation.as_ref().is_some_and(|it| matches!(it.scope, Scope::Applicant { .. }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: Scope = Scope::Link { expires_at_seconds: 7 };
    const APPLICANT: Scope = Scope::Applicant { device_id: [8; 32] };
    const USER: Scope = Scope::User(PublicKey([9; 32]));

    /// The operator has the index 0.
    fn derive_key(index: usize) -> SigningKey {
        SigningKey::from_seed(&[index as u8; 32])
    }

    fn build_chain(scopes: &[Scope]) -> Vec<Certificate> {
        let sign = |(index, scope): (usize, &Scope)| {
            Certificate::sign(&derive_key(index), derive_key(index + 1).public_key(), *scope)
        };
        scopes.iter().enumerate().map(sign).collect()
    }

    fn verify_chain(chain: &[Certificate]) -> Result<Authorization, InvalidSignature> {
        let credential = Credential::from_chain(derive_key(chain.len()), chain).unwrap();
        credential.verify(&derive_key(0).public_key())
    }

    #[test]
    fn only_a_coordinator_issues_an_account() {
        for (scopes, account_index) in [
            (&[Scope::Device][..], 1),
            (&[Scope::Device, USER, USER], 1),
            (&[Scope::Device, LINK, APPLICANT], 1),
            (&[Scope::Coordinator, USER, USER], 2),
            (&[Scope::Coordinator, LINK, APPLICANT], 2),
        ] {
            let authorization = verify_chain(&build_chain(scopes)).unwrap();
            assert_eq!(authorization.account, derive_key(account_index).public_key());
            assert_eq!(authorization.restriction.is_some(), scopes.contains(&APPLICANT));
            let mut keys = (1..=scopes.len()).map(|index| derive_key(index).public_key());
            assert!(keys.all(|key| authorization.revocation_ids.contains(&key)));
            let has_tag = authorization.revocation_ids.contains(&PublicKey([9; 32]));
            assert_eq!(has_tag, scopes.contains(&USER));
        }
    }

    #[test]
    fn chain_cannot_gain_a_permission() {
        for scopes in [
            &[Scope::Coordinator, LINK][..],
            &[Scope::Coordinator, LINK, USER],
            &[Scope::Coordinator, LINK, LINK, APPLICANT],
            &[Scope::Coordinator, LINK, APPLICANT, USER],
            &[Scope::Coordinator, Scope::Device],
            &[Scope::Device, Scope::Coordinator, USER],
            &[&[Scope::Device][..], &[USER; MAX_ISSUER_COUNT + 1]].concat(),
        ] {
            assert!(verify_chain(&build_chain(scopes)).is_err(), "{scopes:?}");
        }
    }

    #[test]
    fn signature_covers_the_scope() {
        let mut chain = build_chain(&[Scope::Device, LINK, APPLICANT]);
        chain[1].scope = Scope::Link { expires_at_seconds: 8 };
        assert!(verify_chain(&chain).is_err());
        let mut chain = build_chain(&[Scope::Device, USER]);
        chain[0].scope = Scope::Coordinator;
        assert!(verify_chain(&chain).is_err());
    }

    #[test]
    fn longest_chain_is_valid_and_fits_the_buffer() {
        let chain = build_chain(&[&[Scope::Device][..], &[USER; MAX_ISSUER_COUNT]].concat());
        assert!(verify_chain(&chain).is_ok());
        assert!(crate::codec::encode(&chain).len() < MAX_PROOF_LENGTH);
    }
}
