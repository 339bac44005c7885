//! The recovery key that a device stores from its reset until a lookup.

use hoska_group::RecoveryKey;

use super::*;

/// Lists the files of `peer` that contain `recovery_key`, or the secret that opens backups.
fn list_files_with_secret(peer: &Peer, recovery_key: &str) -> Vec<String> {
    let key: RecoveryKey = recovery_key.parse().unwrap();
    let secrets = [key.to_text().into_bytes(), key.to_agreement_secret().to_vec()];
    let mut names = Vec::new();
    for entry in peer.directory.path().read_dir().unwrap().map(Result::unwrap) {
        let bytes = std::fs::read(entry.path()).unwrap();
        if secrets.iter().any(|secret| bytes.windows(secret.len()).any(|it| it == secret)) {
            names.push(entry.file_name().into_string().unwrap());
        }
    }
    names
}

#[test]
fn no_file_has_the_recovery_key_after_the_lookup_of_a_reset() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    create_group(relay, &mut bob, &mut [&mut phone]);
    phone.reset_devices(&recovery_key, &[]).unwrap();
    assert!(!list_files_with_secret(&phone, &recovery_key).is_empty());
    relay.connect(&mut [&mut phone, &mut bob]);
    assert_eq!(list_files_with_secret(&phone, &recovery_key), NO_TEXTS);
}

#[test]
fn no_file_has_the_recovery_secret_after_the_first_sync_of_a_recovered_device() {
    let (_, recovery_key) = Peer::create_recoverable_user("alice");
    let mut recovered = Peer::recover("alice", &recovery_key);
    assert!(!list_files_with_secret(&recovered, &recovery_key).is_empty());
    Relay::default().connect(&mut [&mut recovered]);
    assert_eq!(list_files_with_secret(&recovered, &recovery_key), NO_TEXTS);
}
