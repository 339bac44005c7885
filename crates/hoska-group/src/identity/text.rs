//! Contacts and link requests, which travel as pasted text or QR codes.

use std::fmt;
use std::str::FromStr;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use hoska_wire::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::pasted::find_single_payload;
use super::{DeviceKeys, LinkToken, UserId, UserLog};
use crate::crypto::derive_prefix;

pub(super) const CONTACT_PREFIX: &str = "hoska-contact-";
const LINK_REQUEST_PREFIX: &str = "hoska-link-";
/// That of recovery keys, and of link requests that name no user.
pub(super) const KEY_FORMAT_VERSION: u8 = 1;
/// Version 2 has more kinds of log entries than version 1, and is otherwise the same. A contact has
/// the lowest version that fits, so that an upgrade changes no printed one.
const CONTACT_FORMAT_VERSION: u8 = 2;
/// That of link requests that name a user.
const NAMED_REQUEST_FORMAT_VERSION: u8 = 2;
pub(super) const CHECKSUM_LENGTH: usize = 4;
pub(super) const CHECKSUM_CONTEXT: &str = "hoska v1 text checksum";

/// What an admin needs to add a user to a group. `Display` and `FromStr` use URL-safe text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The display name. It is a label that the user's keys do not authenticate.
    pub name: String,
    /// The user's devices.
    pub log: UserLog,
}

/// What a device needs to link a new sibling. `Display` and `FromStr` use URL-safe text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkRequest {
    /// The new device's public keys.
    pub keys: DeviceKeys,
    /// The link notice echoes this, so that nobody else can link the waiting device.
    pub token: LinkToken,
    /// The only user that may link the device, if the device knows it.
    pub user: Option<UserId>,
}

/// Text that is not a contact, link request or recovery key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseTextError {
    /// The text is of another kind.
    #[error("text has nothing that starts with `{0}`")]
    Prefix(&'static str),
    /// The text has Base64 that belongs to no token of the expected kind.
    #[error("text has a long code that does not start with `{0}`; correct or delete it")]
    StrayToken(&'static str),
    /// The text has several different contacts or link requests.
    #[error("text has more than one {0}; expected one")]
    Ambiguous(&'static str),
    /// The encoding or the checksum is wrong.
    #[error("{0} is truncated or mistyped")]
    Corrupt(&'static str),
    /// Another release wrote the text.
    #[error("{0} has format version {1}, which this release of Hoska does not support")]
    UnsupportedVersion(&'static str, u8),
    /// The contact's user log has a critical entry of a later release.
    #[error("contact needs a later release of Hoska")]
    UnsupportedEntry,
    /// The contact's user log is not authentic.
    #[error("contact has an invalid signature")]
    InvalidSignature,
    /// The recovery key has the wrong length or alphabet.
    #[error("invalid recovery key: expected 74 hexadecimal digits")]
    RecoveryKeyLength,
}

impl fmt::Display for Contact {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let version = if self.log.fits_first_format() { 1 } else { CONTACT_FORMAT_VERSION };
        formatter.write_str(&encode_text(CONTACT_PREFIX, version, self))
    }
}

impl FromStr for Contact {
    type Err = ParseTextError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let contact: Self = decode_text(CONTACT_PREFIX, "contact", CONTACT_FORMAT_VERSION, text)?;
        contact.log.verify().map_err(|_| ParseTextError::InvalidSignature)?;
        if contact.log.is_unsupported() {
            Err(ParseTextError::UnsupportedEntry)
        } else {
            Ok(contact)
        }
    }
}

impl fmt::Display for LinkRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { keys, token, user } = self;
        formatter.write_str(&match user {
            None => encode_text(LINK_REQUEST_PREFIX, KEY_FORMAT_VERSION, &(keys, token)),
            Some(user) => {
                encode_text(LINK_REQUEST_PREFIX, NAMED_REQUEST_FORMAT_VERSION, &(keys, token, user))
            }
        })
    }
}

impl FromStr for LinkRequest {
    type Err = ParseTextError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const KIND: &str = "link request";
        let payload = find_single_payload(LINK_REQUEST_PREFIX, KIND, text)?;
        if payload.first() == Some(&KEY_FORMAT_VERSION) {
            let (keys, token) = decode_payload(KIND, KEY_FORMAT_VERSION, &payload)?;
            return Ok(Self { keys, token, user: None });
        }
        let (keys, token, user) = decode_payload(KIND, NAMED_REQUEST_FORMAT_VERSION, &payload)?;
        Ok(Self { keys, token, user: Some(user) })
    }
}

pub(super) fn encode_text(prefix: &str, version: u8, value: &impl Serialize) -> String {
    format!("{prefix}{}", URL_SAFE_NO_PAD.encode(encode_payload(version, value)))
}

pub(super) fn decode_text<T: DeserializeOwned>(
    prefix: &'static str,
    kind: &'static str,
    max_version: u8,
    text: &str,
) -> Result<T, ParseTextError> {
    decode_payload(kind, max_version, &find_single_payload(prefix, kind, text)?)
}

/// Returns the format version, `value` and a checksum, which every text form contains.
pub(super) fn encode_payload(version: u8, value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let encoding = Zeroizing::new(codec::encode(&(version, value)));
    Zeroizing::new([&encoding[..], &compute_checksum(&encoding)].concat())
}

pub(super) fn decode_payload<T: DeserializeOwned>(
    kind: &'static str,
    max_version: u8,
    bytes: &[u8],
) -> Result<T, ParseTextError> {
    let (&version, encoding) = bytes
        .split_last_chunk()
        .filter(|(encoding, checksum)| **checksum == compute_checksum(encoding))
        .and_then(|(encoding, _)| encoding.split_first())
        .ok_or(ParseTextError::Corrupt(kind))?;
    if !(1..=max_version).contains(&version) {
        return Err(ParseTextError::UnsupportedVersion(kind, version));
    }
    codec::decode(encoding).map_err(|_| ParseTextError::Corrupt(kind))
}

fn compute_checksum(encoding: &[u8]) -> [u8; CHECKSUM_LENGTH] {
    derive_prefix(CHECKSUM_CONTEXT, &[encoding])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RecoveryKey;

    #[test]
    fn text_of_a_later_version_is_refused_as_such() {
        let bytes = [&[3][..], &compute_checksum(&[3])].concat();
        let payload = URL_SAFE_NO_PAD.encode(&bytes);
        for (kind, error) in [
            ("contact", format!("{CONTACT_PREFIX}{payload}").parse::<Contact>().err()),
            (
                "link request",
                format!("{LINK_REQUEST_PREFIX}{payload}").parse::<LinkRequest>().err(),
            ),
            ("recovery key", hex::encode(&bytes).parse::<RecoveryKey>().err()),
        ] {
            assert_eq!(error, Some(ParseTextError::UnsupportedVersion(kind, 3)));
        }
    }
}
