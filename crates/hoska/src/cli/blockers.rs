//! Explains why a group's messages stay queued, and has the commands that end that.

use clap::{Subcommand, ValueEnum};
use hoska::{Error, ErrorCode};
use hoska_device::model::*;

use super::groups::GroupArgument;
use super::lookup::find_member;
use super::output::{Output, abbreviate_id};

#[derive(Subcommand)]
pub enum BlockerCommand {
    /// Set whether members send while relays cannot confirm the group's members
    SetUnsyncedSealing {
        #[command(flatten)]
        group: GroupArgument,
        /// The new value
        #[arg(value_enum, ignore_case = true)]
        setting: SettingArgument,
    },
    /// Stop waiting for the check of new members; a lost device of theirs may then read new messages
    OverrideLookups(GroupArgument),
    /// Let members send although this device cannot open some keys; a removed person may then read on
    DismissKeys {
        #[command(flatten)]
        group: GroupArgument,
        /// The keys' IDs. Without any, it prints the warning and the command to confirm it
        #[arg(value_name = "KEY")]
        keys: Vec<EventId>,
    },
    /// Give members the messages that they missed while their membership was undecided
    ///
    /// That may include messages from before they were added. `hoska group show` lists these members.
    Restore {
        #[command(flatten)]
        group: GroupArgument,
        /// Restore nothing for this member, and stop listing it on this device. May be repeated
        #[arg(long, value_name = "MEMBER")]
        except: Vec<String>,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum SettingArgument {
    /// Send on a LAN and in exports. Someone whose removal has not arrived can read the message
    Allow,
    /// Keep messages queued until relays confirm the members
    Hold,
}

impl BlockerCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        match self {
            Self::SetUnsyncedSealing { group, setting } => {
                let setting = match setting {
                    SettingArgument::Allow => UnsyncedSealing::Allow,
                    SettingArgument::Hold => UnsyncedSealing::Hold,
                };
                group.apply_change(output, |client, id| client.set_unsynced_sealing(id, setting))
            }
            Self::OverrideLookups(group) => group.apply_change(output, |client, group_id| {
                let blocker = client.get_group(group_id)?.summary.sealing_blocker;
                let blocker = blocker.filter(|it| it.kind == BlockerKind::IncompleteLookup);
                let error = Error::new(ErrorCode::NotFound, "nothing waits for a lookup");
                client.override_lookups(group_id, blocker.ok_or(error)?.user_ids)
            }),
            Self::DismissKeys { group, keys } => group.apply_change(output, |client, group_id| {
                if keys.is_empty() {
                    return Err(describe_dismissal(&client.get_group(group_id)?, output));
                }
                client.dismiss_keys(group_id, keys)
            }),
            Self::Restore { group, except } => group.apply_change(output, |client, group_id| {
                for member in &except {
                    client.dismiss_absence(group_id, find_member(client, group_id, member)?)?;
                }
                let user_count = client.restore_absent_users(group_id)?.len();
                output.print_note(format!("Members who get their missed messages: {user_count}"));
                Ok(())
            }),
        }
    }
}

/// The user confirms the keys by their IDs, so that no key is dismissed that arrives after the warning.
fn describe_dismissal(group: &GroupDetails, output: Output) -> Error {
    if group.unopened_keys.is_empty() {
        return Error::new(ErrorCode::NotFound, "no unopened key blocks this device");
    }
    let keys = Vec::from_iter(group.unopened_keys.iter().map(EventId::to_string)).join(" ");
    output.print_note(format!(
        "WARNING: these keys may hide a removal. If you dismiss them, a removed person may read new \
         messages. Wait for an earlier member to connect if you can. To confirm, run `hoska group \
         dismiss-keys {} {keys}`.",
        abbreviate_id(group.summary.group_id)
    ));
    Error::invalid_argument("nothing was dismissed, because no KEY was given")
}

/// Formats the setting, the blocker with its users and devices, and the commands that end it.
pub fn format_blocker(group: &GroupDetails) -> Vec<String> {
    let mut lines = Vec::from_iter(
        (group.unsynced_sealing == UnsyncedSealing::Hold)
            .then(|| "  sends only while relays confirm the members".to_owned()),
    );
    let Some(blocker) = &group.summary.sealing_blocker else { return lines };
    lines.push(format!("  MESSAGES WAIT: {}", blocker.message));
    let names = (group.members.iter().map(|it| (it.user_id, &it.name)))
        .chain(group.dropped_users.iter().map(|it| (it.user_id, &it.name)))
        .chain(group.queued_changes.iter().map(|it| (it.user_id, &it.name)));
    lines.extend(blocker.user_ids.iter().map(|user_id| {
        let name = names.clone().find(|(id, _)| id == user_id).map_or("", |(_, name)| name);
        format!("    user {} {name}", abbreviate_id(user_id))
    }));
    lines.extend(blocker.device_ids.iter().map(|id| format!("    device {}", abbreviate_id(id))));
    lines.extend(list_exits(group, blocker).map(|exit| format!("    {exit}")));
    lines
}

fn list_exits(group: &GroupDetails, blocker: &SealingBlocker) -> impl Iterator<Item = String> {
    use BlockerKind::*;
    let id = abbreviate_id(group.summary.group_id);
    let user = String::from_iter(blocker.user_ids.first().map(|id| abbreviate_id(id).to_string()));
    let exits = [
        (blocker.kind == IncompleteLookup).then(|| {
            format!(
                "`hoska group override-lookups {id}` continues, although a lost device of that \
                 user may then read new messages"
            )
        }),
        (blocker.kind == RevertedExclusion).then(|| {
            format!(
                "another admin's `hoska group readmit {id} {user}` lets the creator stay and read \
                 the queued messages"
            )
        }),
        (!group.unopened_keys.is_empty()).then(|| {
            format!("an admin's `hoska group dismiss-keys {id}` sends anyway, after a warning")
        }),
        blocker.is_held.then(|| {
            let command = format!("`hoska group set-unsynced-sealing {id} allow`");
            match group.unsynced_sealing {
                UnsyncedSealing::Hold => format!("an admin's {command} sends without relays"),
                UnsyncedSealing::Allow => format!("{command} accepts the switch on this device"),
            }
        }),
        matches!(blocker.kind, RevertedExclusion | UnopenedKey)
            .then(|| format!("`hoska group create-successor {id}` starts a new group")),
    ];
    exits.into_iter().flatten()
}
