//! Rosters as spreadsheets save them. `rosters/generate` writes the fixtures.

use std::fs;
use std::path::{Path, PathBuf};

use hoska_device::model::{EventKind, InviteeStatus, NewGroup, Role};
use hoska_device::text::{MAX_ROSTER_SIZE, parse_roster};

use crate::cli::create_store;
use crate::support::command::{format_path, run_command, run_json};
use crate::support::device::list_applied;
use crate::support::{DeviceExt, Fixture, OFFLINE};

fn create_contacts(fixture: &Fixture) -> [String; 3] {
    ["Amina", "Zoë", "Bao"].map(|name| {
        let (_, identity) = create_store(fixture, name, &["--name", name]);
        identity["contact"].as_str().unwrap().to_owned()
    })
}

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/process/rosters").join(name)
}

#[track_caller]
fn expect_error(file: impl AsRef<[u8]>, cause: &str) {
    let message = parse_roster(file.as_ref()).unwrap_err().to_string();
    assert!(message.contains(cause), "{message:?} lacks {cause:?}");
}

#[test]
fn spreadsheet_variants_give_the_same_contacts() {
    let contacts = create_contacts(&Fixture::start(2));
    let [a, b, c] = &contacts;
    let texts = [
        format!("Name,Contact\nAmina,{a}\nZoë,{b}\nBao,{c}\n"),
        format!("{a}\n{b}\n{c}"),
        format!("\u{feff}CONTACT;Name\r\n{a};Diallo, Amina\r\n;\r\n {b} ;Zoë\r\n\r\n{c}\r\n"),
        format!(
            "sep=;\nContacts of the north;;\n\nName;Hoska contact;Note\nA;{a};\"x\ny\"\nZ;\"{b}\"\nB;{c}"
        ),
        format!("Name\tContact\rA\t{a}\rZ\t{b}\rName\tContact\rB\t{c}\r"),
        format!("Contacts\n\nContact\n{a}\n\u{200b}\u{a0}\n{b}\n{c}"),
        format!("Time,Full name,What is your Hoska contact?\n1,A,{a}\n2,Z,{b}\n3,B,{c}"),
        format!("নাম|যোগাযোগ\nA|{a}\nZ|{b}\nB|{c}"),
    ];
    let mut files = texts.clone().map(String::into_bytes).to_vec();
    files.push(format!("\u{feff}{}", texts[0]).encode_utf16().flat_map(u16::to_le_bytes).collect());
    files.push(encoding_rs::WINDOWS_1252.encode(&texts[0]).0.into_owned());
    for (index, file) in files.iter().enumerate() {
        assert_eq!(parse_roster(file).unwrap().to_texts(), contacts, "variant {index}");
    }
}

#[test]
fn files_of_spreadsheet_programs_list_each_person_with_the_row() {
    let fixture = Fixture::start(2);
    let admin = fixture.start_user("admin", OFFLINE);
    for name in [
        "gnumeric-crlf.csv",
        "libreoffice-comma-utf8.csv",
        "libreoffice-semicolon-windows1252.csv",
        "libreoffice-tab-utf16.csv",
    ] {
        let list = admin.parse_roster(None, &fs::read(get_fixture_path(name)).unwrap()).unwrap();
        let people = list.people.iter().map(|it| (it.row.unwrap(), it.name.as_str(), it.status));
        let expected = [
            (4, "Amina Diallo", InviteeStatus::New),
            (6, "Élodie Ba", InviteeStatus::New),
            (7, "রিনা", InviteeStatus::New),
            (8, "Amina Diallo", InviteeStatus::Duplicate),
        ];
        assert_eq!(Vec::from_iter(people), expected, "{name}");
        assert_eq!(list.people[3].label.as_deref(), Some("Bao"), "{name}");
        assert_eq!(Vec::from_iter(list.skipped_rows.iter().map(|it| it.row)), [1, 3], "{name}");
        assert_eq!(list.contacts.len(), 3, "{name}");
    }
    expect_error(fs::read(get_fixture_path("libreoffice.xlsx")).unwrap(), "save the sheet as CSV");
}

#[test]
fn no_person_is_skipped_or_added_by_a_guess() {
    let [a, b, _] = &create_contacts(&Fixture::start(2));
    let cases = [
        (format!("Name,Contact\nAmina,\nZoë,{b}"), "row 2 (Amina) has no contact in column B"),
        (format!("Name,Contact\r\n\"A\r\nD\",{a}\r\n\r\nZoë,n/a\r\n"), "row 4 (Zoë) has \"n/a\""),
        (format!("\n\nName,Contact\nAmina,{}\nZoë,{b}", &a[..60]), "row 4 (Amina) is invalid"),
        (format!("Amina,no contact yet\nZoë,{b}"), "row 1 (Amina) has \"no contact yet\""),
        (format!("no contact\n{b}"), "row 1 has \"no contact\""),
        (format!("Ali,\nBo,?\nCy,will send contact\nZoë,{b}"), "column B; row 2 (Bo) has \"?\""),
        (format!("Name,Contact\nAli,\nBo,Contact\nZoë,{b}"), "column B; row 3 (Bo) has"),
        (format!("Role,First name,Last name,Contact\nCook,Bo,Li,\n,Z,,{b}"), "row 2 (Bo Li)"),
        (format!("Ali,{}\nName,Contact\nZoë,{b}", &a[..150]), "row 1 (Ali) is invalid"),
        (format!("Contact,Next of kin\n{a},{b}"), "row 2 has a contact in column B"),
        (format!("Name,Contact\nBoth,{a} {b}\nZoë,{b}"), "more than one contact"),
        (format!("Contact\n{a} {}", &b[1..]), "row 2 is invalid in column A"),
        (format!("Contact,Kin\n{a},{}", &b[1..]), "is invalid in column B"),
        (format!("Contact\n{a}\n{}", "unknown\n".repeat(25)), "and 15 more"),
        ("Name,Phone\nAmina,555".to_owned(), "no cell is a valid contact"),
        ("a\n".repeat(MAX_ROSTER_SIZE / 2), "more than 10000 rows"),
        (",".repeat(MAX_ROSTER_SIZE), "more than 16384 columns"),
    ];
    cases.iter().for_each(|(text, cause)| expect_error(text, cause));
}

#[test]
fn roster_is_added_in_one_membership_event_or_not_at_all() {
    let fixture = Fixture::start(2);
    let [a, b, c] = create_contacts(&fixture);
    let admin = fixture.start_user("admin", OFFLINE);
    admin.create_group_with("Shelter", &[]);
    let path = fixture.get_path("roster.csv");
    let arguments = ["group", "add", "Shelter", "--roster", format_path(&path)];

    fs::write(&path, format!("Contact\n{a}\nunknown\n")).unwrap();
    run_command(&admin.data_directory, &arguments).expect_failure(2, "row 3");
    fs::write(&path, format!("Contact\n{a}\n{b}\n{c}\n")).unwrap();
    for expected_status in ["new", "unchanged"] {
        let result = run_json(&admin.data_directory, &arguments);
        assert_eq!(result["members"].as_array().unwrap().len(), 4);
        assert_eq!(result["people"][2]["status"], expected_status);
        assert_eq!(list_applied(&admin.read_checked_feed(), EventKind::Membership).len(), 1);
    }
    let result = run_json(&admin.data_directory, &[&arguments[..], &["--admin"]].concat());
    assert!(result["members"].as_array().unwrap().iter().all(|it| it["role"] == "admin"));
}

#[test]
fn old_roster_readmits_a_removed_person_only_on_request() {
    let fixture = Fixture::start(2);
    let [a, b, c] = create_contacts(&fixture);
    let admin = fixture.start_user("admin", OFFLINE);
    let group_id = admin.create_group_with("Shelter", &[]);
    admin.add_members(group_id, vec![a.clone(), b.clone()], Role::Member).unwrap();
    let direct = NewGroup { contacts: vec![b.clone()], direct: true, ..NewGroup::default() };
    admin.create_group(&direct).unwrap();
    let path = fixture.get_path("roster.csv");
    fs::write(&path, format!("Name,Contact\nAmina,{a}\nZoë,{b}\nBao,{c}\nChen,{c}")).unwrap();
    let run = |arguments: &[&str]| {
        let arguments = [&["group"], arguments, &["--roster", format_path(&path)]].concat();
        let outcome = run_command(&admin.data_directory, &arguments);
        assert_eq!(outcome.exit_code, Some(0), "{outcome:?}");
        outcome
    };
    // She stays in the direct conversation.
    run_command(&admin.data_directory, &["group", "remove-everywhere", "zoe"])
        .expect_failure(4, "still in");

    let outcome = run(&["add", "Shelter"]);
    let rows = Vec::from_iter(outcome.stderr.lines());
    for (index, expected, name) in [
        (1, "unchanged", "Amina"),
        (2, "previously removed", "Zoë"),
        (3, "added", "Bao"),
        (4, "duplicate", "Bao, listed as Chen"),
    ] {
        assert!(rows[index].contains(expected) && rows[index].ends_with(name), "{rows:#?}");
    }
    assert!(outcome.stdout.contains("Bao") && !outcome.stdout.contains("Zoë"));
    let new_group_id = run(&["create", "Clinic"]).stdout.trim().parse().unwrap();
    assert_eq!(admin.get_group(new_group_id).unwrap().members.len(), 3);

    assert!(run(&["add", "Shelter", "--readmit", "zoe"]).stdout.contains("Zoë"));
    assert!(run(&["add", "Clinic"]).stdout.contains("Zoë"));
}

#[test]
fn newer_contact_of_a_member_updates_its_devices() {
    let fixture = Fixture::start(2);
    let [admin, bob] = ["admin", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let (group_id, old_contact) = (admin.create_group_with("Shelter", &[&bob]), bob.get_contact());
    let (_, laptop) = create_store(&fixture, "laptop", &["--link"]);
    bob.link_device(laptop["link_request"].as_str().unwrap().to_owned()).unwrap();
    let roster = format!("{old_contact}\n{}", bob.get_contact());
    let list = admin.parse_roster(Some(group_id), roster.as_bytes()).unwrap();
    assert_eq!(list.people[0].status, InviteeStatus::Updated);
    assert!(list.contacts.contains(&bob.get_contact()));
}
