//! Rosters as spreadsheets save them.

use std::fs;

use hoska::roster::parse_roster;
use hoska_device::model::EventKind;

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
        format!("Name\tContact\rA\t{a}\rZ\t{b}\rName\tContact\rB\t{c}\rA again\t{a}\r"),
    ];
    let mut files = texts.clone().map(String::into_bytes).to_vec();
    files.push(format!("\u{feff}{}", texts[0]).encode_utf16().flat_map(u16::to_le_bytes).collect());
    files.push(encoding_rs::WINDOWS_1252.encode(&texts[0]).0.into_owned());
    for (index, file) in files.iter().enumerate() {
        assert_eq!(parse_roster(file).unwrap(), contacts, "variant {index}");
    }
}

#[test]
fn no_person_is_skipped_or_added_by_a_guess() {
    let [a, b, _] = &create_contacts(&Fixture::start(2));
    let cases = [
        (format!("Name,Contact\nAmina,\nZoë,{b}"), "line 2, column 2"),
        (format!("Name,Contact\r\nAmina,{a}\r\n\r\nZoë,n/a\r\n"), "line 4, column 2"),
        (format!("Name,Contact\nAmina,{}\nZoë,{b}", &a[..60]), "truncated"),
        (format!("Amina,n/a\nZoë,{b}"), "line 1, column 2"),
        (format!("Contact,Next of kin\n{a},{b}"), "columns 1 and 2"),
        ("Name,Phone\nAmina,555".to_owned(), "no cell is a valid contact"),
    ];
    for (text, cause) in cases {
        let message = parse_roster(text.as_bytes()).unwrap_err().to_string();
        assert!(message.contains(cause), "{message:?} lacks {cause:?}");
    }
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
    run_command(&admin.data_directory, &arguments).expect_failure(2, "line 3");
    fs::write(&path, format!("Contact\n{a}\n{b}\n{c}\n")).unwrap();
    assert_eq!(run_json(&admin.data_directory, &arguments)["members"].as_array().unwrap().len(), 4);
    assert_eq!(list_applied(&admin.read_checked_feed(), EventKind::Membership).len(), 1);
}
