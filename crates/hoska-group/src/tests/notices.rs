//! Inbox events.

use super::Device;
use crate::*;

fn deliver(
    sender: &mut Device,
    recipient: &DeviceSecrets,
    notice: &Notice,
) -> Result<ReceivedNotice, Rejection> {
    let envelope = seal_notice(&sender.secrets, &recipient.public_keys(), notice, &mut sender.rng);
    open_notice(&envelope.unwrap(), recipient)
}

#[test]
fn invitation_opens_only_for_its_recipient_and_names_an_admitting_key() {
    let [alice, bob] = ["alice", "bob"].map(Device::new);
    let (local, contacts) = (alice.local().with_deferral(true), [bob.to_contact()]);
    let authored =
        create_group(local, "alice", GroupInfo::default(), &contacts, &mut alice.rng.clone())
            .unwrap();
    let notice = Notice::Invitation { group: authored.group, key_id: authored.secrets[0].0 };
    let expected = ReceivedNotice { sender: alice.secrets.public_keys(), notice };
    assert_eq!(open_notice(&authored.invitations[0], &bob.secrets), Ok(expected));
    assert!(open_notice(&authored.invitations[0], &alice.secrets).is_err());
}

#[test]
fn link_notice_must_echo_the_token_and_link_the_recipient() {
    let mut laptop = Device::new("alice");
    let (stale_contact, phone) = (laptop.to_contact(), laptop.link_sibling());
    let (contact, token) = (laptop.to_contact(), phone.secrets.to_link_request().token);
    let mut link = |token, contact: &Contact| {
        let notice = Notice::Link { token, contact: contact.clone() };
        deliver(&mut laptop, &phone.secrets, &notice).err()
    };
    assert_eq!(link(token, &contact), None);
    assert_eq!(link(LinkToken([0; 16]), &contact), Some(Rejection::UnsolicitedLink));
    assert_eq!(link(token, &stale_contact), Some(Rejection::UnsolicitedLink));
}

#[test]
fn log_notice_with_a_forged_entry_is_rejected() {
    let mut laptop = Device::new("alice");
    let phone = laptop.link_sibling();
    let mut bytes = hoska_wire::codec::encode(&laptop.log);
    *bytes.last_mut().unwrap() ^= 1;
    let notice = Notice::UserLog(hoska_wire::codec::decode(&bytes).unwrap());
    assert_eq!(deliver(&mut laptop, &phone.secrets, &notice), Err(Rejection::InvalidSignature));
}

#[test]
fn revocation_inbox_of_any_contact_opens_only_the_users_own_log() {
    let [mut laptop, bob] = ["alice", "bob"].map(Device::new);
    let (inbox, phone) = (RevocationInbox::new(&laptop.log), laptop.link_sibling());
    laptop
        .log
        .revoke_with_cutoffs(LogSigner::Device(&laptop.secrets), phone.secrets.id(), vec![])
        .unwrap();
    let recipient = RevocationInbox::new(&laptop.log).public_keys();
    let [own, foreign] = [laptop.log.clone(), bob.log.clone()].map(|log| {
        seal_notice(&laptop.secrets, &recipient, &Notice::UserLog(log), &mut laptop.rng).unwrap()
    });
    assert_eq!((own.topic(), inbox.open_log(&own)), (inbox.topic(), Some(laptop.log)));
    assert_eq!(inbox.open_log(&foreign), None);
    assert_eq!(RevocationInbox::new(&bob.log).open_log(&own), None);
}
