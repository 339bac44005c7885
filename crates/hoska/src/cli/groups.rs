//! `hoska group`.

use std::collections::BTreeSet;

use clap::{ArgGroup, Args, Subcommand, ValueEnum};
use hoska::Error;
use hoska::api::groups::{CreatedGroup, GroupList};
use hoska::arguments::parse_name;
use hoska::client::Client;
use hoska_device::model::*;

use super::alerts::{note_alerts, note_group_alerts, note_group_remarks, wait_for_exclusions};
use super::attention::PreferenceCommand;
use super::blockers::{BlockerCommand, format_blocker};
use super::connection::{Connection, DataDirectory};
use super::direct::note_other_direct_groups;
use super::input::read_recovery_key;
use super::invitees::{Invitees, Report};
use super::lookup::{find_conversation, find_group, find_member, find_unique};
use super::output::{Output, abbreviate_id, format_variant};
use super::record::print_changes;
use super::removals::{create_successor, remove_everywhere};

#[derive(Subcommand)]
pub enum GroupCommand {
    /// Create a group, with this user as its admin, and print its ID
    Create {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// The group's name
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        invitees: Invitees,
        /// Create a conversation with exactly one contact, which never admits another
        #[arg(long)]
        direct: bool,
        /// The group that this one replaces
        #[arg(long, value_name = "GROUP")]
        predecessor: Option<String>,
    },
    /// List groups, the pinned ones first
    List {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// List only those with an urgent mark, and the unmuted ones with an unread message
        #[arg(long)]
        unread: bool,
    },
    #[command(flatten)]
    Preference(PreferenceCommand),
    /// List who has added, removed, promoted or renamed
    Changes(GroupArgument),
    /// Show a group and its members
    Show(GroupArgument),
    /// Add members in one membership event
    #[command(group(ArgGroup::new("source").args(["contacts", "roster"]).required(true).multiple(true)))]
    Add {
        #[command(flatten)]
        group: GroupArgument,
        #[command(flatten)]
        invitees: Invitees,
        /// Let them add and remove members
        #[arg(long)]
        admin: bool,
    },
    /// Remove a member or a dropped user, or cancel a queued addition
    Remove {
        #[command(flatten)]
        group: GroupArgument,
        /// The member's name, user ID or a prefix of the ID
        member: String,
    },
    /// Cancel a queued or failed addition, without removing a member
    CancelAddition {
        #[command(flatten)]
        group: GroupArgument,
        /// The user's name, user ID or a prefix of the ID
        user: String,
    },
    /// Replace a group that cannot go on with a new one that has its name and members
    CreateSuccessor {
        #[command(flatten)]
        group: GroupArgument,
        /// Leave this member out. May be repeated
        #[arg(long, value_name = "MEMBER")]
        without: Vec<String>,
    },
    /// Remove a user from every group in which this user may; exit with 4 if it stays in any
    RemoveEverywhere {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// The user's name, user ID or a prefix of the ID
        user: String,
    },
    /// Give dropped users their roles back, and the messages that they have missed
    ///
    /// Check in `hoska group show` who added them: a stolen device's accomplice is dropped too.
    Readmit {
        #[command(flatten)]
        group: GroupArgument,
        /// Their names, user IDs or prefixes of the IDs
        #[arg(value_name = "USER", required_unless_present = "all")]
        users: Vec<String>,
        /// Readmit all of the group's dropped users
        #[arg(long, conflicts_with = "users")]
        all: bool,
    },
    /// Promote a member, or demote a junior admin or this user
    SetRole {
        #[command(flatten)]
        group: GroupArgument,
        /// The member's name, user ID or a prefix of the ID
        member: String,
        /// The new role
        #[arg(value_enum, ignore_case = true)]
        role: RoleArgument,
    },
    #[command(flatten)]
    Blocker(BlockerCommand),
    /// Rename a group
    Rename {
        #[command(flatten)]
        group: GroupArgument,
        /// The new name
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Close a group permanently: its messages stay readable, and nobody can send or be added
    Close(GroupArgument),
    /// Leave a group. Its last admin must pass --successor or --close.
    Leave {
        #[command(flatten)]
        group: GroupArgument,
        /// Make this member an admin first
        #[arg(long, value_name = "MEMBER")]
        successor: Option<String>,
        /// Close the group first
        #[arg(long, conflicts_with = "successor")]
        close: bool,
        /// Read the recovery key from standard input. No stale or stolen device can then undo the
        /// leave of the group's creator.
        #[arg(long)]
        recovery_key: bool,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum RoleArgument {
    Member,
    Admin,
}

#[derive(Args)]
pub struct GroupArgument {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The group's name, its ID or a prefix of its ID
    group: String,
}

impl GroupCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        match self {
            Self::Create { data_directory, name, invitees, direct, predecessor } => {
                let connection = data_directory.connect()?;
                let predecessor = predecessor.map(|it| find_group(&connection, &it)).transpose()?;
                invitees.check_leading_words(&connection, &name)?;
                let selection = &invitees.select(&connection, None, Role::Member)?;
                let contacts = selection.contacts.clone();
                let group_id =
                    connection.create_group(&NewGroup { name, contacts, direct, predecessor })?;
                selection.print_notes(output);
                connection.note_pending_upload(output);
                output.print(&Report { result: CreatedGroup { group_id }, selection }, [group_id])
            }
            Self::Preference(command) => command.run(output),
            Self::Changes(group) => print_changes(&group, output),
            Self::List { data_directory, unread } => {
                let connection = data_directory.connect()?;
                let mut list = GroupList { groups: connection.list_groups()? };
                list.groups.retain(|group| !unread || group.needs_attention());
                output.print(&list, list.groups.iter().map(format_group))?;
                note_alerts(&connection, output)
            }
            Self::Show(group) => {
                let (connection, group_id) = group.connect()?;
                note_other_direct_groups(&connection, &connection.get_group(group_id)?, output)?;
                print_group(&connection, group_id, output)
            }
            Self::Add { group, invitees, admin } => {
                let (connection, group_id) = group.connect()?;
                invitees.check_leading_words(&connection, &group.group)?;
                let role = if admin { Role::Admin } else { Role::Member };
                let selection = &invitees.select(&connection, Some(group_id), role)?;
                if !selection.contacts.is_empty() {
                    connection.add_members(group_id, selection.contacts.clone(), role)?;
                    connection.note_pending_upload(output);
                }
                selection.print_notes(output);
                let group = connection.get_group(group_id)?;
                note_group_remarks(&group, output);
                output.print(&Report { result: &group, selection }, format_details(&group))
            }
            Self::Remove { group, member } => group.apply_change(output, |client, group_id| {
                client.remove_member(group_id, find_member(client, group_id, &member)?, None)?;
                wait_for_exclusions(client, output)
            }),
            Self::CancelAddition { group, user } => {
                group.apply_change(output, |client, group_id| {
                    client.cancel_addition(group_id, find_member(client, group_id, &user)?, false)
                })
            }
            Self::RemoveEverywhere { data_directory, user } => {
                remove_everywhere(&data_directory.connect()?, &user, output)
            }
            Self::CreateSuccessor { group, without } => {
                let (connection, group_id) = group.connect()?;
                create_successor(&connection, group_id, &without, output)
            }
            Self::Readmit { group, users, all } => {
                group.apply_change(output, |client, group_id| {
                    let dropped_users = client.get_group(group_id)?.dropped_users;
                    let mut user_ids = BTreeSet::new();
                    if all {
                        user_ids.extend(dropped_users.iter().map(|user| user.user_id));
                    }
                    for query in &users {
                        let users =
                            dropped_users.iter().map(|user| (user.user_id, user.name.clone()));
                        // A member may have been added without the messages that it had missed.
                        let user_id = find_unique("dropped user", query, || Ok(users))
                            .or_else(|error| find_member(client, group_id, query).or(Err(error)));
                        user_ids.insert(user_id?);
                    }
                    client.readmit_users(group_id, user_ids.into_iter().collect())
                })
            }
            Self::SetRole { group, member, role } => {
                group.apply_change(output, |client, group_id| {
                    let role = match role {
                        RoleArgument::Member => Role::Member,
                        RoleArgument::Admin => Role::Admin,
                    };
                    client.set_role(group_id, find_member(client, group_id, &member)?, role)
                })
            }
            Self::Rename { group, name } => {
                group.apply_change(output, |client, group_id| client.rename_group(group_id, name))
            }
            Self::Blocker(command) => command.run(output),
            Self::Close(group) => group.apply_change(output, Client::close_group),
            Self::Leave { group, successor, close, recovery_key } => {
                let recovery_key = recovery_key.then(|| read_recovery_key(output)).transpose()?;
                let (connection, group_ids) = group.connect_conversation()?;
                let successor =
                    successor.map(|query| find_member(&connection, group_ids[0], &query));
                let options =
                    LeaveOptions { successor: successor.transpose()?, close, recovery_key };
                group_ids.iter().try_for_each(|&id| connection.leave_group(id, &options))?;
                connection.note_pending_upload(output);
                print_group(&connection, group_ids[0], output)
            }
        }
    }
}

impl GroupArgument {
    pub fn connect(&self) -> Result<(Connection, GroupId), Error> {
        let connection = self.data_directory.connect()?;
        let group_id = find_group(&connection, &self.group)?;
        Ok((connection, group_id))
    }

    /// Like [`Self::connect`], but a name selects all groups of a direct conversation. New messages
    /// go to the first.
    pub fn connect_conversation(&self) -> Result<(Connection, Vec<GroupId>), Error> {
        let connection = self.data_directory.connect()?;
        let group_ids = find_conversation(&connection, &self.group)?;
        Ok((connection, group_ids))
    }

    /// Calls `change`, and prints the group's new state.
    pub fn apply_change(
        &self,
        output: Output,
        change: impl FnOnce(&Client, GroupId) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (connection, group_ids) = self.connect_conversation()?;
        let [group_id] = group_ids[..] else {
            let ids = Vec::from_iter(group_ids.iter().map(GroupId::to_string)).join(", ");
            let message =
                format!("\"{}\" has several groups; use one of the IDs {ids}", self.group);
            return Err(Error::invalid_argument(message));
        };
        change(&connection, group_id)?;
        connection.note_pending_upload(output);
        print_group(&connection, group_id, output)
    }
}

fn print_group(connection: &Connection, group_id: GroupId, output: Output) -> Result<(), Error> {
    let group = connection.get_group(group_id)?;
    note_group_remarks(&group, output);
    output.print(&group, format_details(&group))?;
    note_group_alerts(connection, &group.summary, output)
}

fn format_details(group: &GroupDetails) -> impl Iterator<Item = String> {
    let members = group.members.iter().map(|member| {
        let (id, role) = (abbreviate_id(member.user_id), format_variant(&member.role));
        let note = if group.blocked_by.contains(&member.user_id) { "BLOCKS SENDING  " } else { "" };
        format!("  {id}  {role:6}  {note}{}", member.name)
    });
    let dropped_users = group.dropped_users.iter().map(format_dropped_user);
    let queued_changes = group.queued_changes.iter().map(format_queued_change);
    [format_group(&group.summary)]
        .into_iter()
        .chain(members)
        .chain(dropped_users)
        .chain(queued_changes)
        .chain(group.queued_rename.as_ref().map(format_queued_rename))
        .chain(format_blocker(group))
}

fn format_queued_rename(QueuedRename { name, error }: &QueuedRename) -> String {
    match error {
        Some(error) => format!("  FAILED to rename the group ({error}): {name}"),
        None => format!("  will rename the group at the next sync or export: {name}"),
    }
}

/// A name is last or quoted, because its user chooses it.
fn format_dropped_user(user: &DroppedUser) -> String {
    format!(
        "  {}  DROPPED {}, added by user {} {:?} on device {}: {}",
        abbreviate_id(user.user_id),
        format_variant(&user.role),
        abbreviate_id(user.added_by_user_id),
        user.added_by_name,
        abbreviate_id(user.added_by_device_id),
        user.name
    )
}

fn format_queued_change(change: &QueuedChange) -> String {
    let action = match change.role {
        Some(role) => format!("add as {}", format_variant(&role)),
        None if change.is_removal => "remove".to_owned(),
        None => "leave".to_owned(),
    };
    let state = match &change.error {
        Some(error) => format!("FAILED to {action} ({error})"),
        None => format!("will {action} at the next sync or export"),
    };
    format!("  {}  {state}: {}", abbreviate_id(change.user_id), change.name)
}

pub fn format_group(group: &GroupSummary) -> String {
    let kind = match group {
        GroupSummary { membership: Membership::Dropped, .. } => "DROPPED",
        GroupSummary { is_member: false, .. } => "former",
        GroupSummary { direct: true, .. } => "direct",
        _ => "group",
    };
    let outbox = group.outbox;
    let remarks = [
        (!group.is_member).then(|| group.membership.describe().to_owned()),
        group.is_pinned.then(|| "pinned".to_owned()),
        group.is_muted.then(|| "muted".to_owned()),
        group.is_closed.then(|| "closed".to_owned()),
        group.needs_upgrade.then(|| "NEEDS UPGRADE".to_owned()),
        (group.dropped_count > 0).then(|| format!("{} DROPPED", group.dropped_count)),
        (outbox.failed_count > 0).then(|| format!("{} FAILED", outbox.failed_count)),
        (outbox.queued_count > 0).then(|| format!("{} queued", outbox.queued_count)),
        (outbox.sealed_count > 0).then(|| format!("{} not saved yet", outbox.sealed_count)),
        (group.unread_count > 0).then(|| format!("{} unread", group.unread_count)),
        (group.urgent_count > 0).then(|| format!("{} URGENT", group.urgent_count)),
    ];
    let remarks = String::from_iter(remarks.iter().flatten().map(|remark| format!("  [{remark}]")));
    format!("{}  {kind:6}  {}{remarks}", abbreviate_id(group.group_id), group.name)
}
