//! What `create_backup` and `restore_backup` refuse.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use age_core::primitives::bech32_encode;
use bech32::Hrp;
use hoska_device::sync::store::PeerStore;
use hoska_device::{Device, DeviceOptions, Engine, Environment, Error};
use hoska_group::Contact;

use crate::fixture::*;

fn start_offline(engine: Engine) -> Device {
    Device::start(engine, DeviceOptions { offline: true, ..DeviceOptions::default() }).unwrap()
}

/// Returns the engine and the recovery key.
fn create_user(fixture: &Fixture, name: &str) -> (Engine, String) {
    let (directory, network) =
        (fixture.get_store_directory(name), fixture.operator.issue_credential());
    Engine::create_user(&directory, network, name, Environment::default()).unwrap()
}

/// Encrypts the closed store in `store` to the user of `contact`, as anyone with that contact can.
#[expect(deprecated, reason = "the recovery key has no post-quantum form")]
fn encrypt_store(store: &Path, contact: &str, backup: &Path) {
    let key = contact.parse::<Contact>().unwrap().log.get_recovery_agreement_key().unwrap();
    let recipient: age::x25519::Recipient =
        bech32_encode(Hrp::parse_unchecked("age"), &key).parse().unwrap();
    let archive = age::encrypt(&recipient, &fs::read(store.join("device.db")).unwrap()).unwrap();
    fs::create_dir(backup).unwrap();
    fs::write(backup.join("device.db.age"), archive).unwrap();
}

#[tokio::test]
async fn damaged_store_is_refused_by_backup_and_by_restore() {
    let fixture = Fixture::new();
    let [store, backup, restored] =
        ["ana", "backup", "restored"].map(|name| fixture.get_store_directory(name));
    let (mut engine, recovery_key) = create_user(&fixture, "ana");
    let contact = engine.get_identity().unwrap().contact.unwrap();
    let device = start_offline(engine);
    send_messages(&device, create_group(&device, &[]).await, 200).await;
    let export =
        |engine: &mut Engine| engine.start_export(0).and_then(|mut it| engine.read_export(&mut it));
    let needle = device.call(export).await.unwrap()[100].ciphertext().to_vec();
    device.shutdown().await;
    let bytes = fs::read(store.join("device.db")).unwrap();
    let offset = bytes.windows(needle.len()).position(|window| window == needle).unwrap();
    let file = File::options().write(true).open(store.join("device.db")).unwrap();
    file.write_all_at(&[!needle[0]], offset as u64).unwrap();

    let device = start_offline(Engine::open(&store, Environment::default()).unwrap());
    let result = device.create_backup(backup.clone(), None).await;
    let Err(Error::DamagedEvent(id)) = result else { panic!("the result is {result:?}") };
    let list = |engine: &mut Engine| engine.list_missing_events(&mut Default::default(), 1);
    assert_eq!(device.call(list).await.unwrap()[0].1, id);
    device.shutdown().await;
    encrypt_store(&store, &contact, &backup);
    let result = Engine::restore_backup(&backup, &restored, |_| Ok(recovery_key));
    assert!(matches!(result, Err(Error::DamagedBackup(_))));
}

#[test]
fn store_of_another_user_is_not_restored_with_a_recovery_key() {
    let fixture = Fixture::new();
    let [store, backup, restored] =
        ["mallory", "backup", "restored"].map(|name| fixture.get_store_directory(name));
    let (mut engine, recovery_key) = create_user(&fixture, "ana");
    drop(create_user(&fixture, "mallory"));
    encrypt_store(&store, &engine.get_identity().unwrap().contact.unwrap(), &backup);
    let result = Engine::restore_backup(&backup, &restored, |_| Ok(recovery_key));
    assert!(matches!(result, Err(Error::InvalidArgument { parameter: "recovery_key", .. })));
}

#[tokio::test]
async fn passphrase_does_not_open_a_store_that_has_the_recovery_key() {
    let fixture = Fixture::new();
    let (mut engine, recovery_key) = create_user(&fixture, "ana");
    engine.reset_devices(&recovery_key, &[]).unwrap();
    let (device, backup) = (start_offline(engine), fixture.get_store_directory("backup"));
    let result = device.create_backup(backup.clone(), Some("passphrase".into())).await;
    assert!(matches!(result, Err(Error::NotPermitted(_))));
    device.create_backup(backup, None).await.unwrap();
}

#[test]
fn backup_in_a_later_age_format_is_refused_with_its_version() {
    let fixture = Fixture::new();
    let [backup, restored] = ["backup", "restored"].map(|name| fixture.get_store_directory(name));
    fs::create_dir(&backup).unwrap();
    fs::write(backup.join("device.db.age"), "age-encryption.org/v2\n").unwrap();
    let result = Engine::restore_backup(&backup, &restored, |_| Err(Error::Stopped));
    assert!(result.is_err_and(|error| error.to_string().contains("version 2")));
}

#[test]
fn backup_with_a_long_header_is_refused_before_a_secret_is_read() {
    let fixture = Fixture::new();
    let [backup, restored] = ["backup", "restored"].map(|name| fixture.get_store_directory(name));
    fs::create_dir(&backup).unwrap();
    let mut file = File::create(backup.join("device.db.age")).unwrap();
    let body = format!("{}\n", "A".repeat(64)).repeat(300);
    write!(file, "age-encryption.org/v1\n-> long\n{body}\n--- {}\n", "A".repeat(43)).unwrap();
    file.write_all(&[0; 64]).unwrap();
    let result = Engine::restore_backup(&backup, &restored, |_| Err(Error::Stopped));
    assert!(matches!(result, Err(Error::DamagedBackup(_))));
}

#[tokio::test]
async fn passphrase_in_another_normalization_form_restores_a_backup() {
    let fixture = Fixture::new();
    let [backup, restored] = ["backup", "restored"].map(|name| fixture.get_store_directory(name));
    let device = start_offline(create_user(&fixture, "ana").0);
    device.create_backup(backup.clone(), Some("contrase\u{f1}a".into())).await.unwrap();
    Engine::restore_backup(&backup, &restored, |_| Ok("\u{feff}contrasen\u{303}a".into())).unwrap();
}
