//! The signed, versioned list of a network's relays.

use std::collections::BTreeSet;
use std::fmt;

use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::codec;
use crate::frame::RelayPrefix;
use crate::signature::{InvalidSignature, PublicKey, Signature, SigningKey};

/// Format 2 adds `history`, and format 3 `websocket_urls`. A directory has the lowest format that fits.
const FIELDS: [&str; 5] = ["format_version", "directory", "signature", "history", "websocket_urls"];
const SETTINGS_CONTEXT: &str = "hoska v2 directory settings";
const DIRECTORY_CONTEXT: &str = "hoska v1 relay directory";

/// The `retention_seconds` of a network that no longer limits retention. Unlike `None`, it tells
/// devices that messages may have expired.
pub const UNLIMITED_RETENTION_SECONDS: u32 = u32::MAX;

/// A relay is identified by the key with which it authenticates connections and signs receipts.
pub type RelayId = PublicKey;

/// One relay of a [`Directory`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayEntry {
    /// The relay's key.
    pub id: RelayId,
    /// `host:port`, for devices and other relays.
    pub address: String,
    /// The failure domain. A topic's primary replicas are in different zones where possible.
    pub zone: String,
    /// A draining relay is primary replica to nothing and hands over what it stores.
    pub is_draining: bool,
    /// For browsers, and for devices that cannot reach `address`. [`SignedDirectory`] encodes it.
    #[serde(skip)]
    pub websocket_url: Option<String>,
}

/// The relays of a network, the credentials that they refuse, and how long they keep messages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// Devices adopt the highest version. Relays also require [`Self::descends_from`].
    pub version: u64,
    /// The relays, in no significant order.
    pub relays: Vec<RelayEntry>,
    /// The public keys of revoked credentials.
    pub revoked_credentials: Vec<PublicKey>,
    /// How long relays keep messages and attachments. With `None` they have never deleted any.
    pub retention_seconds: Option<u32>,
    /// The earlier relays and retention periods, oldest first. [`SignedDirectory`] encodes them.
    #[serde(skip)]
    pub history: Vec<PastSettings>,
}

/// The relays and retention period that a later directory has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastSettings {
    /// The last version that had them.
    pub version: u64,
    /// Detects an operator's mistake and not a forgery, so it is short enough for any JSON parser.
    pub hash: u32,
}

/// Identifies the relays and retention period of a directory. Revocations do not change it, and a
/// return to earlier settings has a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SettingsId {
    history_length: u32,
    hash: u32,
}

/// A [`Directory`] that has not been verified yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedDirectory {
    pub(crate) directory: Directory,
    pub(crate) signature: Signature,
}

impl Directory {
    /// Signs the directory with the operator's key.
    pub fn sign(self, operator_key: &SigningKey) -> SignedDirectory {
        let signature = operator_key.sign(DIRECTORY_CONTEXT, &[&self.encode_signed_fields()]);
        SignedDirectory { directory: self, signature }
    }

    /// Returns the next version of this directory, with the changes that `next` has.
    pub fn build_successor(&self, mut next: Self) -> Self {
        if self.retention_seconds.is_some() {
            next.retention_seconds.get_or_insert(UNLIMITED_RETENTION_SECONDS);
        }
        let mut history = self.history.clone();
        if self.version > 0 && !self.has_settings_of(&next) {
            history.push(PastSettings { version: self.version, hash: self.hash_settings() });
        }
        Self { version: self.version + 1, history, ..next }
    }

    /// Returns true if this directory is newer than `previous` and undoes none of its changes, which
    /// one from an outdated copy of the operator's files would.
    pub fn descends_from(&self, previous: &Self) -> bool {
        self.check_descent(previous, false)
    }

    /// Like [`Self::descends_from`], but assumes that `previous`, if it has no history, may have missed
    /// changes of a release before format 2, which left no record.
    pub fn may_descend_from(&self, previous: &Self) -> bool {
        self.check_descent(previous, previous.history.is_empty())
    }

    fn check_descent(&self, previous: &Self, may_precede_history: bool) -> bool {
        let has_settings = match self.history.strip_prefix(&previous.history[..]) {
            None => false,
            Some([]) => self.has_settings_of(previous) || may_precede_history,
            Some([next, ..]) => {
                next.hash == previous.hash_settings()
                    || (may_precede_history && previous.version < next.version)
            }
        };
        let revoked_credentials = BTreeSet::from_iter(&self.revoked_credentials);
        self.version > previous.version
            && has_settings
            && previous.revoked_credentials.iter().all(|key| revoked_credentials.contains(key))
    }

    /// Returns the ID of the relays and the retention period.
    pub fn get_settings_id(&self) -> SettingsId {
        SettingsId { history_length: self.history.len() as u32, hash: self.hash_settings() }
    }

    fn has_settings_of(&self, other: &Self) -> bool {
        self.encode_settings() == other.encode_settings()
    }

    /// Omits the URLs, which do not affect where events are stored.
    fn encode_settings(&self) -> Vec<u8> {
        codec::encode(&(&self.relays, self.retention_seconds))
    }

    fn hash_settings(&self) -> u32 {
        let hash = blake3::derive_key(SETTINGS_CONTEXT, &self.encode_settings());
        u32::from_be_bytes(std::array::from_fn(|index| hash[index]))
    }

    fn encode_signed_fields(&self) -> Vec<u8> {
        let mut encoding = codec::encode(self);
        if self.get_format_version() >= 2 {
            codec::encode_into(&self.history, &mut encoding);
        }
        if self.get_format_version() >= 3 {
            codec::encode_into(&self.list_websocket_urls(), &mut encoding);
        }
        encoding
    }

    fn get_format_version(&self) -> u32 {
        match self.relays.iter().any(|relay| relay.websocket_url.is_some()) {
            true => 3,
            false => 1 + u32::from(!self.history.is_empty()),
        }
    }

    fn list_websocket_urls(&self) -> Vec<&Option<String>> {
        self.relays.iter().map(|relay| &relay.websocket_url).collect()
    }

    fn set_websocket_urls(&mut self, urls: Vec<Option<String>>) {
        self.relays.iter_mut().zip(urls).for_each(|(relay, url)| relay.websocket_url = url);
    }

    /// Returns true if one of `ids` is among the revocations.
    pub fn revokes_any(&self, ids: &[PublicKey]) -> bool {
        ids.iter().any(|id| self.revoked_credentials.contains(id))
    }

    /// Returns the entry of a relay.
    pub fn find_relay(&self, id: &RelayId) -> Option<&RelayEntry> {
        self.relays.iter().find(|relay| relay.id == *id)
    }

    /// Returns the ID of the relay that `prefix` abbreviates.
    pub fn resolve_prefix(&self, prefix: &RelayPrefix) -> Option<RelayId> {
        self.relays.iter().map(|relay| relay.id).find(|id| id.0.starts_with(prefix))
    }
}

impl SignedDirectory {
    /// Iterates over the off-boarded users that the directory claims. Only [`Self::verify`] authenticates them.
    pub fn iter_user_tags(&self) -> impl Iterator<Item = PublicKey> {
        let revocations = self.directory.revoked_credentials.iter().copied();
        revocations.filter(|id| id.0.starts_with(crate::credential::USER_TAG_PREFIX))
    }

    /// Returns the version that the directory claims. Only [`Self::verify`] authenticates it.
    pub fn get_version(&self) -> u64 {
        self.directory.version
    }

    /// Returns the directory if `operator_key` signed it.
    pub fn verify(&self, operator_key: &PublicKey) -> Result<&Directory, InvalidSignature> {
        let encoding = self.directory.encode_signed_fields();
        operator_key.verify(DIRECTORY_CONTEXT, &[&encoding], &self.signature)?;
        Ok(&self.directory)
    }
}

impl Serialize for SignedDirectory {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let version = self.directory.get_format_version();
        let mut fields = serializer.serialize_struct("SignedDirectory", 2 + version as usize)?;
        fields.serialize_field(FIELDS[0], &version)?;
        fields.serialize_field(FIELDS[1], &self.directory)?;
        fields.serialize_field(FIELDS[2], &self.signature)?;
        if version >= 2 {
            fields.serialize_field(FIELDS[3], &self.directory.history)?;
        }
        if version >= 3 {
            fields.serialize_field(FIELDS[4], &self.directory.list_websocket_urls())?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for SignedDirectory {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("SignedDirectory", &FIELDS, SignedDirectoryVisitor)
    }
}

/// A derived implementation cannot make a field of the binary encoding depend on the format version.
struct SignedDirectoryVisitor;

impl<'de> de::Visitor<'de> for SignedDirectoryVisitor {
    type Value = SignedDirectory;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a signed directory")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let to_error = |index: usize| de::Error::missing_field(FIELDS[index]);
        let FormatVersion(version) = fields.next_element()?.ok_or_else(|| to_error(0))?;
        let mut directory: Directory = fields.next_element()?.ok_or_else(|| to_error(1))?;
        let signature = fields.next_element()?.ok_or_else(|| to_error(2))?;
        if version >= 2 {
            directory.history = fields.next_element()?.ok_or_else(|| to_error(3))?;
        }
        if version >= 3 {
            directory.set_websocket_urls(fields.next_element()?.ok_or_else(|| to_error(4))?);
        }
        Ok(SignedDirectory { directory, signature })
    }

    fn visit_map<A: de::MapAccess<'de>>(self, fields: A) -> Result<Self::Value, A::Error> {
        #[derive(Deserialize)]
        struct Fields {
            #[serde(rename = "format_version")]
            _format_version: FormatVersion,
            directory: Directory,
            signature: Signature,
            #[serde(default)]
            history: Vec<PastSettings>,
            #[serde(default)]
            websocket_urls: Vec<Option<String>>,
        }
        let Fields { mut directory, signature, history, websocket_urls, .. } =
            Fields::deserialize(de::value::MapAccessDeserializer::new(fields))?;
        directory.set_websocket_urls(websocket_urls);
        Ok(SignedDirectory { directory: Directory { history, ..directory }, signature })
    }
}

struct FormatVersion(u32);

impl<'de> Deserialize<'de> for FormatVersion {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match u32::deserialize(deserializer)? {
            version @ (1..=3) => Ok(Self(version)),
            version => Err(de::Error::custom(format_args!(
                "directory has format_version {version}; expected 1 to 3"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set_retention(directory: &Directory, retention_seconds: Option<u32>) -> Directory {
        directory.build_successor(Directory { retention_seconds, ..directory.clone() })
    }

    fn revoke(directory: &Directory, index: u8) -> Directory {
        let mut next = directory.clone();
        next.revoked_credentials.push(PublicKey([index; 32]));
        directory.build_successor(next)
    }

    #[test]
    fn directory_descends_from_every_earlier_version_and_from_no_other_branch() {
        let mut line = vec![Directory { version: 1, ..Directory::default() }];
        // The retention period returns to its first value.
        for change in [Ok(Some(30)), Err(1), Ok(None), Err(2), Ok(Some(30))] {
            let last = &line[line.len() - 1];
            line.push(
                change.map_or_else(|key| revoke(last, key), |days| set_retention(last, days)),
            );
        }
        for (index, copy) in line.iter().enumerate() {
            assert!(line[..index].iter().all(|earlier| copy.descends_from(earlier)));
            let revoked = (10..20).fold(copy.clone(), |directory, key| revoke(&directory, key));
            for branch in [set_retention(&revoked, Some(90)), revoked] {
                assert!(line[index + 1..].iter().all(|later| !branch.descends_from(later)));
            }
        }
    }

    #[test]
    fn relay_that_has_missed_changes_of_an_earlier_release_can_catch_up() {
        let first = Directory { version: 1, ..Directory::default() };
        let second = Directory { version: 2, retention_seconds: Some(30), ..first.clone() };
        assert!(second.may_descend_from(&first) && !second.descends_from(&first));
        assert!(set_retention(&second, Some(60)).may_descend_from(&first));
    }

    fn build_directory(websocket_url: Option<&str>) -> Directory {
        let entry = RelayEntry {
            id: PublicKey([1; 32]),
            address: "a:1".to_owned(),
            zone: String::new(),
            is_draining: false,
            websocket_url: websocket_url.map(str::to_owned),
        };
        Directory { version: 1, relays: vec![entry], ..Directory::default() }
    }

    #[test]
    fn url_is_signed_and_is_no_change_of_the_settings() {
        let (key, first) = (SigningKey::from_seed(&[1; 32]), build_directory(None));
        let second = first.build_successor(build_directory(Some("wss://a")));
        assert!(second.descends_from(&first));
        assert_eq!(second.get_settings_id(), first.get_settings_id());
        let mut signed = second.sign(&key);
        assert!(signed.verify(&key.public_key()).is_ok());
        for url in [Some("wss://b".to_owned()), None] {
            signed.directory.relays[0].websocket_url = url;
            assert!(signed.verify(&key.public_key()).is_err());
        }
    }

    #[test]
    fn every_format_survives_both_encodings() {
        let (first, with_url) = (build_directory(None), build_directory(Some("wss://a")));
        let successors = [&first, &with_url].map(|it| set_retention(it, Some(30)));
        for directory in successors.into_iter().chain([first, with_url]) {
            let pair = (directory.sign(&SigningKey::from_seed(&[1; 32])), 7_u8);
            assert_eq!(codec::decode(&codec::encode(&pair)).ok(), Some(pair.clone()));
            assert_eq!(
                serde_json::from_slice(&serde_json::to_vec(&pair).unwrap()).ok(),
                Some(pair)
            );
        }
    }

    #[test]
    fn signature_covers_the_history() {
        let key = SigningKey::from_seed(&[1; 32]);
        let first = Directory { version: 1, ..Directory::default() };
        let mut signed = set_retention(&first, Some(30)).sign(&key);
        assert!(signed.verify(&key.public_key()).is_ok());
        signed.directory.history.clear();
        assert!(signed.verify(&key.public_key()).is_err());
    }
}
