//! The operator's list of issued credentials. It has no secrets, and relays never see it.

use std::fs;

use hoska_wire::Network;
use hoska_wire::signature::PublicKey;
use serde::{Deserialize, Serialize};

use super::Operator;
use crate::files::{self, FileError, Versioned};

/// Has one file for each credential, so that issuing one takes constant time and needs no lock.
const CREDENTIALS_DIRECTORY: &str = "credentials";
const FORMAT_VERSION: u32 = 1;

/// A credential, and the name under which it was issued.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CredentialRecord {
    /// Several credentials may have the same.
    pub name: String,
    /// The credential's public key.
    pub id: PublicKey,
}

#[derive(Serialize, Deserialize)]
struct CredentialFile {
    format_version: u32,
    #[serde(flatten)]
    record: CredentialRecord,
}

impl Operator {
    /// Lists the recorded credentials by name, and that of the operator's network file.
    pub fn list_credentials(&self) -> Result<Vec<CredentialRecord>, FileError> {
        let id = self.credential.key.public_key();
        let mut records = vec![CredentialRecord { name: "network".to_owned(), id }];
        let directory = self.root.join(CREDENTIALS_DIRECTORY);
        if !directory.exists() {
            return Ok(records);
        }
        for entry in fs::read_dir(&directory).map_err(FileError::io(&directory))? {
            let path = entry.map_err(FileError::io(&directory))?.path();
            // Operators also keep the network files that they have issued here.
            if path.extension().is_some_and(|extension| extension == "json")
                && Network::from_json(files::read_text(&path)?.as_bytes()).is_err()
            {
                let Versioned { format_version } = files::read_json(&path)?;
                files::check_version(&path, format_version, FORMAT_VERSION)?;
                records.push(files::read_json::<CredentialFile>(&path)?.record);
            }
        }
        records.sort();
        Ok(records)
    }

    /// Adds a credential to that list.
    pub fn record_credential(&self, record: CredentialRecord) -> Result<(), FileError> {
        let path = self.root.join(CREDENTIALS_DIRECTORY).join(format!("{}.json", record.id));
        files::write_json(&path, &CredentialFile { format_version: FORMAT_VERSION, record })
    }
}
