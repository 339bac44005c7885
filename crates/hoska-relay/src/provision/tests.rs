use std::fs;
use std::os::unix::fs::PermissionsExt;

use super::*;
use crate::RelayConfig;

fn create_network(root: &Path) -> (Operator, PathBuf) {
    let specs = ["a.invalid:7400", "b.invalid:7400"].map(RelaySpec::new);
    let operator = Operator::create(root, &specs).unwrap();
    let config_file = operator.list_relays().remove(0).config_file;
    (operator, config_file)
}

#[test]
fn secrets_are_readable_only_by_their_owner() {
    let root = tempfile::tempdir().unwrap();
    let (operator, config_file) = create_network(root.path());
    let key_file = RelayConfig::load(&config_file).unwrap().key_file;
    for path in [root.path().join(OPERATOR_KEY_FILE), operator.get_network_file(), key_file] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn invalid_changes_are_refused_and_sign_nothing() {
    let root = tempfile::tempdir().unwrap();
    let (mut operator, _) = create_network(root.path());
    let relay = operator.directory().relays[0].clone();
    assert!(matches!(Operator::create(root.path(), &[]), Err(ProvisionError::AlreadyExists(_))));
    assert!(matches!(operator.drain_relay(relay.id), Err(ProvisionError::TooFewRelays)));
    let mut add = |address: &str| operator.add_relays(&[RelaySpec::new(address)]);
    assert!(matches!(add(&relay.address), Err(ProvisionError::DuplicateAddress(_))));
    assert!(matches!(add("relay.example"), Err(ProvisionError::InvalidAddress(_))));
    assert_eq!(Operator::open(root.path()).unwrap().directory().version, 1);
}

#[test]
fn configuration_error_names_the_field() {
    let root = tempfile::tempdir().unwrap();
    let (_, path) = create_network(root.path());
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("max_connections", "max_conections")).unwrap();
    let error = RelayConfig::load(&path).unwrap_err();
    assert!(error.to_string().contains("unknown field `max_conections`"), "{error}");
}

#[test]
fn network_file_among_the_records_is_not_listed_as_one() {
    let root = tempfile::tempdir().unwrap();
    let operator = Operator::create(root.path(), &[RelaySpec::new("localhost:7400")]).unwrap();
    let path = root.path().join("credentials/amina.json");
    crate::files::write_json(&path, &operator.issue_credential()).unwrap();
    assert_eq!(operator.list_credentials().unwrap().len(), 1);
}

#[test]
fn relay_at_localhost_listens_only_on_loopback() {
    let key = generate_key().public_key();
    let config = RelaySpec::new("localhost:7400").build_config(key).unwrap();
    assert!(config.listen_address.ip().is_loopback());
}

#[test]
fn outdated_copy_replaces_its_revoked_credential_at_the_next_change() {
    let root = tempfile::tempdir().unwrap();
    let (mut operator, _) = create_network(root.path());
    let outdated_network = operator.get_network();
    let revoked_key = outdated_network.credential.key.public_key();
    operator.revoke_credential(revoked_key).unwrap();
    files::write_json(&operator.get_network_file(), &outdated_network).unwrap();
    operator.set_retention(Some(30)).unwrap();
    let credential = Operator::open(root.path()).unwrap().get_network().credential;
    assert_ne!(credential.key.public_key(), revoked_key);
}
