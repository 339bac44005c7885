//! The [age](https://c2sp.org/age) file that wraps a store's key with its secret.

use std::io::{self, Read, Write};

use age::{DecryptError, Decryptor, Encryptor, scrypt};
use hoska_base::Error;
use hoska_store::{DataDirectory, key_file};
use zeroize::Zeroizing;

use crate::engine::backup::encryption::{PassphraseForms, build_passphrase_recipient};
use crate::environment::StoreSecret;

/// Whoever has the files can try passphrases without a limit.
const MIN_PASSPHRASE_LENGTH: usize = 10;

/// Returns the contents of the key file.
pub(super) fn wrap_key(secret: &StoreSecret, key: &[u8; 32]) -> Result<Vec<u8>, Error> {
    let recipient = match secret {
        StoreSecret::Passphrase(text) if text.trim().chars().count() < MIN_PASSPHRASE_LENGTH => {
            let reason = format!("expected at least {MIN_PASSPHRASE_LENGTH} characters");
            return Err(Error::from_argument("passphrase", reason));
        }
        StoreSecret::Passphrase(text) => build_passphrase_recipient(text)?,
        StoreSecret::Key(_) => {
            let mut recipient = scrypt::Recipient::new(convert_to_text(secret).as_str().into());
            // A random key needs no stretching.
            recipient.set_work_factor(1);
            recipient
        }
    };
    let write_file = || {
        let recipients = std::iter::once(&recipient as &dyn age::Recipient);
        let encryptor = Encryptor::with_recipients(recipients).map_err(io::Error::other)?;
        let mut writer = encryptor.wrap_output(Vec::new())?;
        writer.write_all(key)?;
        writer.finish()
    };
    write_file().map_err(Error::from_corruption)
}

pub(super) fn unwrap_key(
    secret: &StoreSecret,
    directory: &DataDirectory,
    wrapped: &[u8],
) -> Result<Zeroizing<[u8; 32]>, Error> {
    let (identity, mut key) =
        (PassphraseForms::new(&convert_to_text(secret)), Zeroizing::new([0; 32]));
    let result = Decryptor::new_buffered(wrapped)
        .and_then(|decryptor| decryptor.decrypt(std::iter::once(&identity as &dyn age::Identity)))
        .and_then(|mut reader| Ok(reader.read_exact(&mut *key)?));
    match result {
        Ok(()) => Ok(key),
        Err(DecryptError::DecryptionFailed | DecryptError::NoMatchingKeys) => {
            let parameter =
                if matches!(secret, StoreSecret::Key(_)) { "key" } else { "passphrase" };
            Err(Error::from_argument(parameter, "it does not unlock the device store"))
        }
        Err(error) => {
            let path = directory.path().join(key_file::FILE_NAME);
            Err(Error::Corrupt(format!("{} is damaged: {error}", path.display())))
        }
    }
}

fn convert_to_text(secret: &StoreSecret) -> Zeroizing<String> {
    match secret {
        StoreSecret::Passphrase(text) => text.clone(),
        StoreSecret::Key(key) => {
            Zeroizing::new(blake3::Hash::from_bytes(**key).to_hex().to_string())
        }
    }
}
