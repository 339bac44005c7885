//! The people that `hoska group create` and `hoska group add` take.

use std::collections::BTreeSet;
use std::path::PathBuf;

use clap::Args;
use hoska::Error;
use hoska::client::Client;
use hoska_device::model::{GroupId, Invitee, InviteeList, InviteeStatus, Role, SkippedRow, UserId};
use hoska_device::text::{MAX_ROSTER_SIZE, fold_case, fold_name, is_name_match, parse_contacts};
use serde::Serialize;

use super::input::read_file;
use super::lookup::find_unique;
use super::output::{Output, abbreviate_id};

const PREVIOUSLY_REMOVED: &str = "previously removed";
/// A longer argument is a part of a contact, or a whole message.
const MAX_WORD_LENGTH: usize = 60;
const GREETING_PUNCTUATION: [char; 7] = [',', ':', '.', '!', '?', '،', '>'];

#[derive(Args)]
pub struct Invitees {
    /// The contacts that `hoska me` prints on the members' devices
    #[arg(value_name = "CONTACT")]
    contacts: Vec<String>,
    /// A CSV file with a column of contacts
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// Also add this person of the roster, who left or was removed; a name or a prefix of the ID
    #[arg(long, value_name = "PERSON", requires = "roster")]
    readmit: Vec<String>,
}

/// The contacts to add, and what became of each row of the roster.
#[derive(Default, Serialize)]
pub struct Selection {
    #[serde(skip)]
    pub contacts: Vec<String>,
    #[serde(skip)]
    role: Role,
    people: Vec<Invitee>,
    skipped_rows: Vec<SkippedRow>,
    readmitted: BTreeSet<UserId>,
}

/// The JSON output of a command that adds people.
#[derive(Serialize)]
pub struct Report<'a, T> {
    #[serde(flatten)]
    pub result: T,
    #[serde(flatten)]
    pub selection: &'a Selection,
}

impl Invitees {
    /// Fails if words before the first contact may continue the group's `name`, which then lacks its
    /// quotation marks. A pasted greeting has punctuation.
    pub fn check_leading_words(&self, client: &Client, name: &str) -> Result<(), Error> {
        let is_word = |argument: &&String| {
            argument.len() <= MAX_WORD_LENGTH && !fold_case(argument).contains("hoska")
        };
        let words = Vec::from_iter(self.contacts.iter().take_while(is_word));
        if words.is_empty() || words.len() == self.contacts.len() {
            return Ok(());
        }
        let is_greeting = words
            .iter()
            .any(|word| word.contains(char::is_whitespace) || word.ends_with(GREETING_PUNCTUATION));
        let groups = client.list_groups()?;
        let mut longer_name = name.to_owned();
        let is_group_name = words.iter().any(|word| {
            longer_name = format!("{longer_name} {word}");
            groups.iter().any(|group| is_name_match(&longer_name, &group.name))
        });
        if is_greeting && !is_group_name {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "\"{}\" is no contact; put a name of several words inside quotation marks",
            words[0]
        )))
    }

    /// A contact among the arguments is a request to add that person, even one who was removed.
    pub fn select(
        self,
        client: &Client,
        group_id: Option<GroupId>,
        role: Role,
    ) -> Result<Selection, Error> {
        // The shell splits a pasted greeting, or a wrapped contact, into several arguments.
        let mut explicit_contacts = parse_contacts(&self.contacts.join(" "))?.to_texts();
        if explicit_contacts.is_empty() && !self.contacts.is_empty() {
            return Err(Error::invalid_argument("CONTACT is blank"));
        }
        let Some(path) = &self.roster else {
            return Ok(Selection { contacts: explicit_contacts, ..Selection::default() });
        };
        let InviteeList { mut contacts, people, skipped_rows } = client
            .parse_roster(group_id, &read_file(path, MAX_ROSTER_SIZE)?)
            .map_err(|error| error.add_context(path.display()))?;
        let list_people = |status| people.iter().filter(move |person| person.status == status);
        let mut readmitted = BTreeSet::new();
        for query in &self.readmit {
            let names = list_people(InviteeStatus::Removed).flat_map(|person| {
                person.label.iter().chain([&person.name]).map(|name| (person.user_id, name.clone()))
            });
            readmitted.insert(find_unique("removed person on the roster", query, || Ok(names))?);
        }
        let mut users = readmitted.clone();
        if role == Role::Admin {
            users.extend(list_people(InviteeStatus::Unchanged).map(|person| person.user_id));
        }
        let requested = people.iter().filter(|person| users.contains(&person.user_id));
        contacts.extend(requested.map(|person| person.contact.clone()));
        let explicit = list_people(InviteeStatus::Removed);
        let explicit = explicit.filter(|person| explicit_contacts.contains(&person.contact));
        readmitted.extend(explicit.map(|person| person.user_id));
        contacts.append(&mut explicit_contacts);
        Ok(Selection { contacts, role, people, skipped_rows, readmitted })
    }
}

impl Selection {
    /// Prints one line for each row of the roster, to standard error.
    pub fn print_notes(&self, output: Output) {
        let skipped = self.skipped_rows.iter().map(|it| (Some(it.row), "header", it.text.clone()));
        let people = self.people.iter().map(|it| (it.row, self.describe(it), format_person(it)));
        let mut rows = Vec::from_iter(skipped.chain(people));
        rows.sort_by_key(|(row, ..)| *row);
        for (row, outcome, text) in &rows {
            output.print_note(format_args!("Row {:<4} {outcome:18}  {text}", row.unwrap_or(0)));
        }
        if rows.iter().any(|(_, outcome, _)| *outcome == PREVIOUSLY_REMOVED) {
            output.print_note(
                "Previously removed people were not added. `group add --readmit PERSON` adds one.",
            );
        }
    }

    fn describe(&self, person: &Invitee) -> &'static str {
        match person.status {
            InviteeStatus::New => "added",
            InviteeStatus::Unchanged if self.role == Role::Admin => "admin",
            InviteeStatus::Unchanged => "unchanged",
            InviteeStatus::Updated => "devices updated",
            InviteeStatus::Duplicate => "duplicate",
            InviteeStatus::Removed if self.readmitted.contains(&person.user_id) => "readmitted",
            InviteeStatus::Removed => PREVIOUSLY_REMOVED,
        }
    }
}

/// Shows both names if they differ, which reveals a contact that was pasted into the wrong row.
fn format_person(person: &Invitee) -> String {
    let label = person.label.as_ref().filter(|label| fold_name(label) != fold_name(&person.name));
    let label = label.map(|label| format!(", listed as {label}")).unwrap_or_default();
    format!("{}  {}{label}", abbreviate_id(person.user_id), person.name)
}
