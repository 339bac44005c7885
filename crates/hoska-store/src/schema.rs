//! The store's tables, and the migrations from each earlier format version.

use rusqlite::Connection;

/// The scripts at index `n` turn version `n` into version `n + 1`. A new store runs them all, so
/// it has exactly the schema of a migrated one.
const MIGRATIONS: [&[&str]; 9] = [
    &[hoska_gate::SCHEMA, include_str!("schema/v1.sql")],
    &[
        include_str!("schema/v2/membership.sql"),
        include_str!("schema/v2/reading.sql"),
        include_str!("schema/v2/storage.sql"),
        include_str!("schema/v2/sync.sql"),
        include_str!("schema/v2/transfer.sql"),
    ],
    &[include_str!("schema/v3/membership.sql"), include_str!("schema/v3/sibling_inbox.sql")],
    &[
        include_str!("schema/v4/clients.sql"),
        include_str!("schema/v4/delivery.sql"),
        include_str!("schema/v4/invitations.sql"),
        include_str!("schema/v4/membership.sql"),
        include_str!("schema/v4/retention.sql"),
        include_str!("schema/v4/saving.sql"),
        include_str!("schema/v4/standing.sql"),
        include_str!("schema/v4/storage.sql"),
    ],
    &[
        include_str!("schema/v5/delivery.sql"),
        include_str!("schema/v5/membership.sql"),
        include_str!("schema/v5/retention.sql"),
        include_str!("schema/v5/sealing.sql"),
        include_str!("schema/v5/standing.sql"),
        include_str!("schema/v5/storage.sql"),
    ],
    &[include_str!("schema/v6/standing.sql")],
    &[
        include_str!("schema/v7/compositions.sql"),
        include_str!("schema/v7/identity.sql"),
        include_str!("schema/v7/invitations.sql"),
        include_str!("schema/v7/keys.sql"),
        include_str!("schema/v7/receipts.sql"),
        include_str!("schema/v7/sealing.sql"),
    ],
    &[include_str!("schema/v8/sealing.sql")],
    &[
        include_str!("schema/v9/attention.sql"),
        include_str!("schema/v9/corrections.sql"),
        include_str!("schema/v9/enrollment.sql"),
        include_str!("schema/v9/keys.sql"),
        include_str!("schema/v9/offboarding.sql"),
    ],
];

/// The value of `PRAGMA user_version` in a current store.
pub const FORMAT_VERSION: u32 = MIGRATIONS.len() as u32;

/// Migrates a store from `version`, which is 0 if it is empty. The caller commits `transaction`.
pub fn migrate(transaction: &Connection, version: u32) -> rusqlite::Result<()> {
    for script in MIGRATIONS.iter().skip(version as usize).copied().flatten() {
        transaction.execute_batch(script)?;
    }
    transaction.pragma_update(None, "user_version", FORMAT_VERSION)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_migrated_store_starts_as_one_that_uses_relays() {
        // Since version 4, a store records its contacts with relays.
        for version in 0..4 {
            let store = Connection::open_in_memory().unwrap();
            let scripts = MIGRATIONS.iter().take(version as usize).copied().flatten();
            scripts.for_each(|script| store.execute_batch(script).unwrap());
            if version > 0 {
                store.execute("INSERT INTO profile VALUES (x'', x'', x'')", []).unwrap();
            }
            migrate(&store, version).unwrap();
            let uses_relays = store.prepare("SELECT 1 FROM relay_contacts").unwrap().exists([]);
            assert_eq!(uses_relays.unwrap(), version > 0, "version {version}");
            let publishes_log = store.prepare("SELECT 1 FROM unpublished_log").unwrap().exists([]);
            assert_eq!(publishes_log.unwrap(), version > 0, "version {version}");
        }
    }
}
