//! `hoska group`.

use clap::{ArgGroup, Args, Subcommand};
use hoska::api::groups::{AffectedGroups, CreatedGroup, GroupList};
use hoska::arguments::parse_name;
use hoska::{Error, ErrorCode};
use hoska_device::model::{GroupDetails, GroupId, GroupSummary, NewGroup, Role};

use super::connection::{Connection, DataDirectory};
use super::input::read_recovery_key;
use super::invitees::{Invitees, Report};
use super::lookup::{find_group, find_member, find_user};
use super::output::{Output, abbreviate_id, format_variant};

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
    /// List groups
    List(DataDirectory),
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
    /// Remove a member
    Remove {
        #[command(flatten)]
        group: GroupArgument,
        /// The member's name, user ID or a prefix of the ID
        member: String,
    },
    /// Remove a user from every group in which this user may
    RemoveEverywhere {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// The user's name, user ID or a prefix of the ID
        user: String,
    },
    /// Leave a group
    Leave {
        #[command(flatten)]
        group: GroupArgument,
        /// Read the recovery key from standard input, as the group's creator must
        #[arg(long)]
        recovery_key: bool,
    },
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
                let selection = &invitees.select(&connection, None, Role::Member)?;
                let contacts = selection.contacts.clone();
                let group_id =
                    connection.create_group(&NewGroup { name, contacts, direct, predecessor })?;
                selection.print_notes(output);
                connection.note_pending_upload(output);
                output.print(&Report { result: CreatedGroup { group_id }, selection }, [group_id])
            }
            Self::List(data_directory) => {
                let list = GroupList { groups: data_directory.connect()?.list_groups()? };
                output.print(&list, list.groups.iter().map(format_group))
            }
            Self::Show(group) => {
                let (connection, group_id) = group.connect()?;
                print_group(&connection, group_id, output)
            }
            Self::Add { group, invitees, admin } => {
                let (connection, group_id) = group.connect()?;
                let role = if admin { Role::Admin } else { Role::Member };
                let selection = &invitees.select(&connection, Some(group_id), role)?;
                if !selection.contacts.is_empty() {
                    connection.add_members(group_id, selection.contacts.clone(), role)?;
                    connection.note_pending_upload(output);
                }
                selection.print_notes(output);
                let group = connection.get_group(group_id)?;
                note_missed_messages(&group, output);
                output.print(&Report { result: &group, selection }, format_details(&group))
            }
            Self::Remove { group, member } => {
                let (connection, group_id) = group.connect()?;
                let user_id = find_member(&connection, group_id, &member)?;
                connection.remove_member(group_id, user_id, None)?;
                connection.note_pending_upload(output);
                print_group(&connection, group_id, output)
            }
            Self::RemoveEverywhere { data_directory, user } => {
                let connection = data_directory.connect()?;
                let user_id = find_user(&connection, &user)?;
                let groups = AffectedGroups { group_ids: connection.remove_user(user_id)? };
                connection.note_pending_upload(output);
                output.print(&groups, [format!("Removed from {} groups", groups.group_ids.len())])
            }
            Self::Leave { group, recovery_key } => {
                let recovery_key = recovery_key.then(|| read_recovery_key(output)).transpose()?;
                let (connection, group_id) = group.connect()?;
                let user_id = connection.get_identity()?.user_id;
                let user_id = user_id.ok_or(hoska_device::Error::NotLinked)?;
                let needs_hint = recovery_key.is_none();
                connection.remove_member(group_id, user_id, recovery_key).inspect_err(|error| {
                    if needs_hint && error.code == ErrorCode::NotPermitted {
                        output.print_note("A group's creator leaves with --recovery-key.");
                    }
                })?;
                connection.note_pending_upload(output);
                print_group(&connection, group_id, output)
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
}

fn print_group(connection: &Connection, group_id: GroupId, output: Output) -> Result<(), Error> {
    let group = connection.get_group(group_id)?;
    note_missed_messages(&group, output);
    output.print(&group, format_details(&group))
}

fn format_details(group: &GroupDetails) -> impl Iterator<Item = String> {
    let members = group.members.iter().map(|member| {
        let (id, role) = (abbreviate_id(member.user_id), format_variant(&member.role));
        format!("  {id}  {role:6}  {}", member.name)
    });
    [format_group(&group.summary)].into_iter().chain(members)
}

pub fn note_missed_messages(group: &GroupDetails, output: Output) {
    if group.missed_count > 0 {
        output.print_note(format!(
            "{} of this group's messages expired at the relays before this device had them. \
             Import another member's export to get them.",
            group.missed_count
        ));
    }
}

fn format_group(group: &GroupSummary) -> String {
    let kind = match group {
        GroupSummary { is_member: false, .. } => "former",
        GroupSummary { direct: true, .. } => "direct",
        _ => "group",
    };
    let remarks = [
        (!group.is_member).then(|| group.membership.describe().to_owned()),
        (group.unread_count > 0).then(|| format!("{} unread", group.unread_count)),
        (group.urgent_count > 0).then(|| format!("{} URGENT", group.urgent_count)),
    ];
    let remarks = String::from_iter(remarks.iter().flatten().map(|remark| format!("  [{remark}]")));
    format!("{}  {kind:6}  {}{remarks}", abbreviate_id(group.group_id), group.name)
}
