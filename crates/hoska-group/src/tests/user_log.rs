//! The user log on its own, and the text forms of identities.

use hoska_wire::signature::{InvalidSignature, PublicKey, Signature};
use hoska_wire::{EventId, codec};

use super::{Device, assert_refused, create_members};
use crate::*;

fn revoke(signer: &mut Device, target: &Device) -> Result<(), LogError> {
    signer.log.revoke_with_cutoffs(
        LogSigner::Device(&signer.secrets),
        target.secrets.id(),
        Vec::new(),
    )
}

#[test]
fn link_by_a_revoked_device_is_void_outside_the_past_of_the_revocation() {
    let mut laptop = Device::new("alice");
    let mut phone = laptop.link_sibling();
    let tablet = phone.link_sibling();
    laptop.log.merge(&phone.log).unwrap();
    revoke(&mut laptop, &phone).unwrap();
    let second_accomplice = phone.link_sibling().link_sibling();

    let union = laptop.log.to_union(&second_accomplice.log);
    let live_ids: Vec<_> = union.iter_live_devices().map(|device| device.id).collect();
    assert!(
        live_ids.len() == 2
            && union.is_live(laptop.secrets.id())
            && union.is_live(tablet.secrets.id())
    );
    assert_eq!(union, second_accomplice.log.to_union(&laptop.log));
    assert_eq!(laptop.log.merge(&second_accomplice.log), Ok(false), "void links are not stored");
}

#[test]
fn recovery_key_ends_a_mutual_revocation() {
    let mut laptop = Device::new("alice");
    let mut phone = laptop.link_sibling();
    revoke(&mut laptop, &phone).unwrap();
    revoke(&mut phone, &laptop).unwrap();
    laptop.log.merge(&phone.log).unwrap();
    assert_eq!(laptop.log.iter_live_devices().count(), 0);

    let replacement = Device::new("replacement");
    let signer = LogSigner::Recovery(&laptop.recovery_key);
    laptop.log.link_device(signer, replacement.secrets.public_keys()).unwrap();
    // The phone can name the new device only after entries that include its own revocation.
    assert_eq!(revoke(&mut phone, &replacement), Err(LogError::NotLive(replacement.secrets.id())));
    phone.log.merge(&laptop.log).unwrap();
    assert_eq!(revoke(&mut phone, &replacement), Err(LogError::NotLive(phone.secrets.id())));
}

#[test]
fn revoked_device_cannot_revoke_a_recovered_one_by_linking_its_keys() {
    let mut laptop = Device::new("alice");
    let mut phone = laptop.link_sibling();
    revoke(&mut laptop, &phone).unwrap();
    let replacement = Device::new("replacement");
    let (id, keys) = (replacement.secrets.id(), replacement.secrets.public_keys());
    laptop.log.link_device(LogSigner::Recovery(&laptop.recovery_key), keys).unwrap();

    phone.log.link_device(LogSigner::Device(&phone.secrets), keys).unwrap();
    revoke(&mut phone, &replacement).unwrap();
    for union in [laptop.log.to_union(&phone.log), phone.log.to_union(&laptop.log)] {
        assert!(union.is_live(id));
        assert_eq!(union.iter_revoked_devices().filter(|&revoked| revoked == id).count(), 0);
    }
}

#[test]
fn invalid_entries_are_refused_and_change_nothing() {
    let [mut laptop, stranger] = ["alice", "mallory"].map(Device::new);
    let phone = laptop.link_sibling();
    revoke(&mut laptop, &phone).unwrap();
    let (before, keys) = (laptop.clone(), phone.secrets.public_keys());
    assert_eq!(revoke(&mut laptop, &before), Err(LogError::SelfRevocation));
    let mut link = |signer| laptop.log.link_device(signer, keys).unwrap_err();
    assert_eq!(
        link(LogSigner::Device(&before.secrets)),
        LogError::AlreadyLinked(phone.secrets.id())
    );
    assert_eq!(
        link(LogSigner::Device(&stranger.secrets)),
        LogError::NotLive(stranger.secrets.id())
    );
    assert_eq!(
        link(LogSigner::Recovery(&stranger.recovery_key)),
        LogError::WrongUser(stranger.user())
    );
    assert_eq!(laptop.log.merge(&stranger.log), Err(LogError::WrongUser(stranger.user())));
    assert_eq!(laptop.log, before.log);
}

#[test]
fn contact_with_a_forged_signature_is_refused() {
    let mut bytes = codec::encode(&Device::new("alice").to_contact());
    *bytes.last_mut().unwrap() ^= 1;
    let forged: Contact = codec::decode(&bytes).unwrap();
    assert_eq!(forged.to_string().parse::<Contact>(), Err(ParseTextError::InvalidSignature));
}

#[test]
fn texts_survive_line_wrapping_and_report_truncation() {
    let alice = Device::new("alice");
    let (contact, request) =
        (alice.to_contact().to_string(), alice.secrets.to_link_request().to_string());
    assert_eq!(
        format!(" {}\r\n{}\n", &contact[..76], &contact[76..]).parse(),
        Ok(alice.to_contact())
    );
    assert_eq!(request.parse(), Ok(alice.secrets.to_link_request()));
    assert_eq!(contact[..76].parse::<Contact>(), Err(ParseTextError::Corrupt("contact")));
    assert_eq!(request.parse::<Contact>(), Err(ParseTextError::Prefix("hoska-contact-")));
}

#[test]
fn recovery_key_text_ignores_case_and_separators_and_detects_a_typo() {
    let key = Device::new("alice").recovery_key;
    let text = key.to_text();
    let parse = |text: &str| text.parse::<RecoveryKey>().map(|key| key.user_id());
    assert_eq!(parse(&text.to_uppercase().replace('-', " ")), Ok(key.user_id()));
    assert_eq!(parse(&text.replacen('a', "b", 1)), Err(ParseTextError::Corrupt("recovery key")));
    assert_eq!(parse(&text[1..]), Err(ParseTextError::RecoveryKeyLength));
}

#[test]
fn device_secrets_survive_serialization_and_stay_out_of_debug_output() {
    let alice = Device::new("alice");
    let restored: DeviceSecrets = codec::decode(&codec::encode(&alice.secrets)).unwrap();
    assert_eq!(restored.to_link_request(), alice.secrets.to_link_request());
    assert_eq!(format!("{restored:?}"), format!("DeviceSecrets({:?})", restored.id()));
    assert!(!format!("{:?}", alice.recovery_key).contains(&alice.recovery_key.to_text()[3..11]));
}

#[test]
fn log_holds_a_bounded_number_of_entries() {
    let mut laptop = Device::new("alice");
    let mut concurrent = laptop.back_up();
    concurrent.link_sibling();
    for _ in 0..MAX_LOG_ENTRIES / 2 - 1 {
        let phone = laptop.link_sibling();
        revoke(&mut laptop, &phone).unwrap();
    }
    let phone = laptop.link_sibling();
    let expected = LogError::TooLong(MAX_LOG_ENTRIES + 1);
    assert_eq!(revoke(&mut laptop, &phone), Err(expected));
    assert_eq!(laptop.log.merge(&concurrent.log), Err(expected));
}

#[test]
fn device_with_a_signing_key_of_small_order_is_neither_linked_nor_admitted() {
    let [mut alice] = create_members(["alice"]);
    let mut mallory = Device::new("mallory");
    // The neutral element in both its encodings, and a point of order 4.
    let mut keys = [[0; 32], [0xff; 32], [0; 32]];
    (keys[0][0], keys[1][0], keys[1][31]) = (1, 0xee, 0x7f);
    for signing_key in keys.map(PublicKey) {
        assert_eq!(signing_key.verify("any", &[b"message"], &Signature([0; 64])), Ok(()));
        let keys = DeviceKeys { signing_key, ..mallory.secrets.public_keys() };
        let result = alice.log.link_device(LogSigner::Device(&alice.secrets), keys);
        assert_eq!(result, Err(LogError::WeakKey(keys.derive_id())));

        mallory.log = UserLog::create(&mallory.recovery_key, keys);
        let parsed = mallory.to_contact().to_string().parse::<Contact>();
        assert_eq!(parsed, Err(ParseTextError::InvalidSignature));
        assert_refused(alice.grant(&mallory, Role::Member), InvalidSignature.into());
    }
}

/// Adds a revocation of 320 KB.
fn inflate_log(device: &mut Device) -> Result<(), LogError> {
    let (target, heads) = (device.link_sibling().secrets.id(), vec![EventId([0; 32]); 10_000]);
    let cutoff = GroupCutoff { group: device.group().id(), heads, last_seen: Vec::new() };
    device.log.revoke_with_cutoffs(LogSigner::Device(&device.secrets), target, vec![cutoff])
}

#[test]
fn inflated_logs_of_members_and_former_members_block_no_rotation() {
    let [mut alice, mut others @ ..] =
        create_members(["a", "b", "c", "d", "e", "f", "g", "h", "i"]);
    others[4..].iter().for_each(|other| drop(alice.remove(other).unwrap()));
    others.iter_mut().for_each(|other| inflate_log(other).unwrap());
    let logs = others.each_ref().map(|other| other.log.clone());
    alice
        .commit(|group, local, rng| {
            group.rotate_key(local, KeyOptions { logs: &logs, ..KeyOptions::default() }, rng)
        })
        .unwrap();
    assert!(!logs.iter().any(|log| alice.group().lacks_log_entries(log)));
    assert!(alice.find_send_key().is_some());
    assert!(matches!(inflate_log(&mut others[0]), Err(LogError::TooLarge(_))));
}

#[test]
fn highest_reset_wins_and_equal_ones_intersect_in_any_order() {
    let mut laptop = Device::new("alice");
    let [phone, tablet] = [(); 2].map(|()| laptop.link_sibling());
    let recovered = laptop.recover();
    let reset = |kept: &[&Device], generation| {
        let (mut log, kept) =
            (laptop.log.clone(), kept.iter().map(|device| device.secrets.public_keys()));
        log.reset(&laptop.recovery_key, kept.collect(), generation).unwrap();
        log
    };
    let recover = |generation| {
        UserLog::recover(&laptop.recovery_key, recovered.secrets.public_keys(), generation)
    };
    let first = reset(&[&laptop, &phone], 5);
    let cases: [(UserLog, &[&Device]); 5] = [
        (laptop.log.clone(), &[&laptop, &phone]),
        (reset(&[&tablet], 6), &[&tablet]),
        (reset(&[&laptop, &tablet], 5), &[&laptop]),
        (recover(5), &[&laptop, &phone]),
        (recover(6), &[&laptop, &phone, &recovered]),
    ];
    for (second, expected) in cases {
        let union = first.to_union(&second);
        assert_eq!(union, second.to_union(&first));
        assert_eq!(codec::decode(&codec::encode(&union)), Ok(union.clone()));
        assert_eq!(union.iter_live_devices().count(), expected.len());
        assert!(expected.iter().all(|device| union.is_live(device.secrets.id())));
    }
}

#[test]
fn forged_entry_fails_the_verification_of_many_logs_at_any_index() {
    let log = Device::new("alice").link_sibling().log;
    let mut bytes = codec::encode(&log);
    // The lowest byte of the scalar s, so that the signature remains well-formed.
    *bytes.iter_mut().nth_back(31).unwrap() ^= 1;
    let forged_log: UserLog = codec::decode(&bytes).unwrap();
    // With two entries per log, these fill two batches and start a third.
    let valid_logs = vec![log; 260];
    assert_eq!(UserLog::verify_all(&valid_logs), Ok(()));
    for index in [0, 127, 128, 255, 259] {
        let mut logs = valid_logs.clone();
        logs[index] = forged_log.clone();
        assert!(UserLog::verify_all(&logs).is_err(), "index {index}");
    }
}
