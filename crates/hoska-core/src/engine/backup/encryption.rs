//! A backup is the store's database file in the [age](https://c2sp.org/age) format.

use std::io::{self, BufRead, Read, Write};
use std::path::Path;

use age::stream::StreamWriter;
use age::{DecryptError, Decryptor, Encryptor, scrypt, x25519};
use age_core::format::{FileKey, Stanza};
use age_core::primitives::bech32_encode;
use bech32::Hrp;
use hoska_group::{UserId, UserLog};
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use zeroize::Zeroizing;

use crate::arguments::{check_length, parse_recovery_key};
use hoska_base::Error;

/// scrypt takes 128 MiB at this cost. age's default depends on the speed of the encrypting machine,
/// so a phone could lack the memory to restore a laptop's backup.
const WORK_FACTOR: u8 = 17;
const MAX_PASSPHRASE_LENGTH: usize = 1024;
/// The header of a backup has about 200 bytes.
const MAX_HEADER_LENGTH: u64 = 16 << 10;
const VERSION_PREFIX: &[u8] = b"age-encryption.org/v";
/// The start of the last line of a header.
const HEADER_END: &[u8] = b"\n--- ";

/// The secret that decrypts a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupSecret {
    /// The user's recovery key.
    RecoveryKey,
    /// The passphrase that was given when the backup was created.
    Passphrase,
}

/// What a backup is encrypted to.
pub struct BackupRecipient(Box<dyn age::Recipient + Send>);

impl BackupRecipient {
    #[expect(deprecated, reason = "the recovery key has no post-quantum form")]
    pub(super) fn from_log(log: &UserLog) -> Result<Self, Error> {
        let key = log.get_recovery_agreement_key().ok_or("the recovery key is invalid");
        let recipient = key.and_then(|key| {
            bech32_encode(Hrp::parse_unchecked("age"), &key).parse::<x25519::Recipient>()
        });
        Ok(Self(Box::new(recipient.map_err(Error::from_corruption)?)))
    }

    pub(super) fn from_passphrase(passphrase: String) -> Result<Self, Error> {
        Ok(Self(Box::new(build_passphrase_recipient(&passphrase)?)))
    }

    /// Returns a writer that encrypts into `output`.
    pub fn wrap_output<W: Write>(&self, output: W) -> io::Result<StreamWriter<W>> {
        let recipients = std::iter::once(&*self.0 as &dyn age::Recipient);
        Encryptor::with_recipients(recipients).map_err(io::Error::other)?.wrap_output(output)
    }
}

pub fn build_passphrase_recipient(passphrase: &str) -> Result<scrypt::Recipient, Error> {
    check_length("passphrase", passphrase.len(), MAX_PASSPHRASE_LENGTH)?;
    // `hoska restore` reads one line.
    if passphrase.trim().is_empty() || passphrase.contains(['\r', '\n']) {
        return Err(Error::from_argument("passphrase", "expected one line that is not blank"));
    }
    let mut recipient = scrypt::Recipient::new(passphrase.trim().into());
    recipient.set_work_factor(WORK_FACTOR);
    Ok(recipient)
}

/// The encodings of one typed passphrase, which differ between keyboards and editors.
pub struct PassphraseForms(Vec<Zeroizing<String>>);

impl PassphraseForms {
    pub fn new(passphrase: &str) -> Self {
        let text = passphrase.trim_start_matches('\u{feff}').trim();
        let mut forms = Vec::new();
        for form in [
            passphrase.trim().to_owned(),
            ComposingNormalizerBorrowed::new_nfc().normalize(text).into_owned(),
            DecomposingNormalizerBorrowed::new_nfd().normalize(text).into_owned(),
        ]
        .map(Zeroizing::new)
        {
            if !forms.contains(&form) {
                forms.push(form);
            }
        }
        Self(forms)
    }
}

impl age::Identity for PassphraseForms {
    fn unwrap_stanza(&self, stanza: &Stanza) -> Option<Result<FileKey, DecryptError>> {
        let mut result = None;
        for form in &self.0 {
            let mut identity = scrypt::Identity::new(form.as_str().into());
            identity.set_max_work_factor(WORK_FACTOR);
            result = identity.unwrap_stanza(stanza);
            if !matches!(result, Some(Err(DecryptError::DecryptionFailed))) {
                break;
            }
        }
        result
    }
}

/// Returns the plaintext of the backup at `path`. Reading it fails at damage or truncation. If a
/// recovery key has opened it, this also returns the user of that key.
pub(super) fn decrypt_backup(
    path: &Path,
    mut input: impl BufRead,
    read_secret: impl FnOnce(BackupSecret) -> Result<String, Error>,
) -> Result<(impl Read, Option<UserId>), Error> {
    // The time in which age parses a header is quadratic in its length.
    let mut head = Vec::new();
    let result = input.by_ref().take(MAX_HEADER_LENGTH).read_to_end(&mut head);
    result.map_err(|source| convert_read_error(path, source))?;
    if let Some([version @ b'2'..=b'9', b'\n', ..]) = head.strip_prefix(VERSION_PREFIX) {
        let (path, version) = (path.display(), char::from(*version));
        let reason = format!("{path} has age format version {version}; this release supports 1");
        return Err(Error::from_argument("backup", reason));
    }
    if !head.windows(HEADER_END.len()).any(|window| window == HEADER_END) {
        return Err(Error::DamagedBackup(path.to_owned()));
    }
    let (input, mut owner) = (io::Cursor::new(head).chain(input), None);
    let decryptor = Decryptor::new_buffered(input).map_err(|error| convert_error(path, error))?;
    let (parameter, identity): (_, Box<dyn age::Identity>) = if decryptor.is_scrypt() {
        let passphrase = Zeroizing::new(read_secret(BackupSecret::Passphrase)?);
        ("passphrase", Box::new(PassphraseForms::new(&passphrase)))
    } else {
        let key = parse_recovery_key(&Zeroizing::new(read_secret(BackupSecret::RecoveryKey)?))?;
        owner = Some(key.user_id());
        let prefix = Hrp::parse_unchecked("AGE-SECRET-KEY-");
        let mut text = Zeroizing::new(bech32_encode(prefix, &*key.to_agreement_secret()));
        text.make_ascii_uppercase();
        let identity = text.parse::<x25519::Identity>();
        ("recovery_key", Box::new(identity.expect("any 32 bytes are an X25519 key")))
    };
    let plaintext = decryptor.decrypt(std::iter::once(&*identity));
    plaintext.map(|plaintext| (plaintext, owner)).map_err(|error| match error {
        DecryptError::NoMatchingKeys | DecryptError::DecryptionFailed => {
            let reason = format!("it does not decrypt {}, or that file is damaged", path.display());
            Error::from_argument(parameter, reason)
        }
        error => convert_error(path, error),
    })
}

fn convert_error(path: &Path, error: DecryptError) -> Error {
    match error {
        DecryptError::Io(source) => convert_read_error(path, source),
        _ => Error::DamagedBackup(path.to_owned()),
    }
}

/// Tells a failed authentication from a failure of the drive.
pub(super) fn convert_read_error(path: &Path, source: io::Error) -> Error {
    match source.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => {
            Error::DamagedBackup(path.to_owned())
        }
        _ => Error::from_io(path, source),
    }
}
