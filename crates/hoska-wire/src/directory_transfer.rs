//! Transfers a directory as its difference from the receiver's.
//!
//! Revocations are most of a directory, and the operator only appends to them. So the receiver takes
//! those that it has, requests the others page by page, and verifies the signature of the whole.

use serde::{Deserialize, Serialize};

use crate::directory::{Directory, SignedDirectory};
use crate::signature::PublicKey;

/// The revocations that accompany the announcement of a directory, which then rarely needs a request.
const ANNOUNCED_COUNT: usize = 8;
/// The revocations in one response. A live event may wait behind it on a slow link.
const PAGE_COUNT: usize = 128;
/// As many as a frame could carry at once.
const MAX_REVOCATION_COUNT: usize = 65_536;

/// A signed directory with only a range of its revocations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryPage {
    /// Has the revocations from `first_index` on.
    partial: SignedDirectory,
    first_index: u32,
    revocation_count: u32,
}

/// Collects the pages of one sender.
#[derive(Debug, Default)]
pub struct DirectoryAssembler {
    /// `None` between transfers.
    revocations: Option<Vec<PublicKey>>,
    requested_index: Option<u32>,
    /// True once the receiver's own revocations have turned out to differ.
    is_restarted: bool,
}

/// The result of [`DirectoryAssembler::add_page`].
#[derive(Debug, PartialEq, Eq)]
pub enum Assembly {
    /// The directory, whose signature is valid.
    Complete(SignedDirectory),
    /// The receiver must request the page that starts at this index.
    Request(u32),
    /// The next page has been requested already.
    Pending,
    /// The operator has not signed what the sender has supplied.
    Invalid,
}

impl SignedDirectory {
    /// Returns the number of revocations, which is the first index that their replica lacks.
    pub fn count_revocations(&self) -> u32 {
        self.directory.revoked_credentials.len() as u32
    }

    /// Returns the page that announces this directory.
    pub fn build_announcement(&self) -> DirectoryPage {
        self.build_remainder(self.count_revocations().saturating_sub(ANNOUNCED_COUNT as u32))
    }

    /// Returns the response to a request for `first_index`.
    pub fn build_page(&self, first_index: u32) -> DirectoryPage {
        self.build_range(first_index, PAGE_COUNT)
    }

    /// Returns a page with all revocations from `first_index` on.
    pub fn build_remainder(&self, first_index: u32) -> DirectoryPage {
        self.build_range(first_index, usize::MAX)
    }

    fn build_range(&self, first_index: u32, max_count: usize) -> DirectoryPage {
        let Directory { version, relays, revoked_credentials, retention_seconds, history } =
            &self.directory;
        let first_index = first_index.min(self.count_revocations());
        let range = revoked_credentials[first_index as usize..].iter().take(max_count);
        let directory = Directory {
            version: *version,
            relays: relays.clone(),
            revoked_credentials: range.copied().collect(),
            retention_seconds: *retention_seconds,
            history: history.clone(),
        };
        let partial = SignedDirectory { directory, signature: self.signature };
        DirectoryPage { partial, first_index, revocation_count: self.count_revocations() }
    }
}

impl DirectoryPage {
    /// Returns the version that the page claims.
    pub fn get_version(&self) -> u64 {
        self.partial.get_version()
    }

    /// Returns true if the page claims to be of `signed`.
    pub fn is_page_of(&self, signed: &SignedDirectory) -> bool {
        self.partial.signature == signed.signature
    }
}

impl DirectoryAssembler {
    /// Combines `page` with the earlier pages and with the receiver's directory `own`.
    pub fn add_page(
        &mut self,
        page: DirectoryPage,
        own: &SignedDirectory,
        operator_key: &PublicKey,
    ) -> Assembly {
        let DirectoryPage { partial, first_index, revocation_count } = page;
        let SignedDirectory { mut directory, signature } = partial;
        let (start, count) = (first_index as usize, revocation_count as usize);
        let end = start.saturating_add(directory.revoked_credentials.len());
        if count > MAX_REVOCATION_COUNT || end > count {
            *self = Self::default();
            return Assembly::Invalid;
        }
        let revocations =
            self.revocations.get_or_insert_with(|| own.directory.revoked_credentials.clone());
        if start <= revocations.len() {
            let replaced = start..end.min(revocations.len());
            revocations.splice(replaced, directory.revoked_credentials.drain(..));
        }
        if let Some(revocations) = revocations.get(..count) {
            directory.revoked_credentials = revocations.to_vec();
            let signed = SignedDirectory { directory, signature };
            let was_restarted = std::mem::take(self).is_restarted;
            if signed.verify(operator_key).is_ok() {
                return Assembly::Complete(signed);
            } else if was_restarted || start == 0 {
                return Assembly::Invalid;
            }
            (self.revocations, self.is_restarted) = (Some(Vec::new()), true);
        }
        let index = self.revocations.as_ref().map_or(0, Vec::len) as u32;
        match self.requested_index.replace(index) {
            Some(requested_index) if requested_index == index => Assembly::Pending,
            _ => Assembly::Request(index),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::signature::SigningKey;

    fn sign_revocations(indexes: std::ops::Range<u32>, key: &SigningKey) -> SignedDirectory {
        let to_key = |index: u32| PublicKey(*blake3::hash(&index.to_be_bytes()).as_bytes());
        Directory { revoked_credentials: indexes.map(to_key).collect(), ..Directory::default() }
            .sign(key)
    }

    /// Returns the result, and the number of requests that it took.
    fn transfer(
        sent: &SignedDirectory,
        own: &SignedDirectory,
        key: &SigningKey,
    ) -> (Assembly, u32) {
        let (mut assembler, mut page) = (DirectoryAssembler::default(), sent.build_announcement());
        for request_count in 0.. {
            match assembler.add_page(page, own, &key.public_key()) {
                Assembly::Request(index) => page = sent.build_page(index),
                result => return (result, request_count),
            }
        }
        unreachable!()
    }

    #[test]
    fn only_the_revocations_that_the_receiver_lacks_are_requested() {
        let key = SigningKey::from_seed(&[1; 32]);
        let sent = sign_revocations(0..1000, &key);
        for (own, request_count) in [(0..992, 0), (0..2000, 0), (0..900, 1), (0..0, 8), (1..999, 8)]
        {
            let result = transfer(&sent, &sign_revocations(own, &key), &key);
            assert_eq!(result, (Assembly::Complete(sent.clone()), request_count));
        }
    }

    #[test]
    fn directory_of_another_operator_is_invalid() {
        let [key, other_key] = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let (sent, own) = (sign_revocations(0..300, &other_key), sign_revocations(0..299, &key));
        assert_eq!(transfer(&sent, &own, &key).0, Assembly::Invalid);
    }
}
