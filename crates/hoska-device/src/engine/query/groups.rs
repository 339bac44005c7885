//! The user, its devices and its groups.

use hoska_group::Contact;
use hoska_wire::Topic;

use crate::Error;
use crate::engine::Engine;
use crate::engine::transaction::Transaction;
use crate::model::{GroupDetails, GroupId, GroupSummary, Identity, LinkedDevice, Member, Role};

impl Engine {
    /// Returns who this device is.
    pub fn get_identity(&mut self) -> Result<Identity, Error> {
        let (secrets, contact) = (&self.memory.secrets, self.memory.contact.as_deref());
        Ok(Identity {
            user_id: contact.map(|contact| contact.log.user_id()),
            device_id: secrets.id(),
            name: contact.map(|contact| contact.name.clone()),
            contact: contact.map(Contact::to_string),
            link_request: contact.is_none().then(|| secrets.to_link_request().to_string()),
        })
    }

    /// Lists the user's devices, revoked ones included.
    pub fn list_devices(&mut self) -> Result<Vec<LinkedDevice>, Error> {
        let devices = self.memory.contact.as_ref().ok_or(Error::NotLinked)?.log.devices().iter();
        Ok(devices
            .map(|device| LinkedDevice { device_id: device.id, is_live: !device.is_revoked })
            .collect())
    }

    /// Lists the groups in which the user is or was a member, by ID.
    pub fn list_groups(&mut self) -> Result<Vec<GroupSummary>, Error> {
        self.transact(|transaction| {
            let standings = transaction.list_standings()?.into_iter();
            standings.map(|(topic, _)| transaction.get_summary(topic)).collect()
        })
    }

    /// Returns a group with its live members.
    pub fn get_group(&mut self, group_id: GroupId) -> Result<GroupDetails, Error> {
        self.transact(|transaction| {
            let group = transaction.get_joined_group(group_id)?;
            let members = group.get_current_view().members.iter().map(|member| Member {
                user_id: member.user,
                name: member.name.to_string(),
                role: match member.role {
                    hoska_group::Role::Member => Role::Member,
                    hoska_group::Role::Admin => Role::Admin,
                },
                contact: Contact { name: member.name.to_string(), log: member.log.clone() }
                    .to_string(),
            });
            Ok(GroupDetails {
                summary: transaction.get_summary(group_id)?,
                predecessor: group.info().predecessor,
                missed_count: transaction.count_missed_messages(group_id)?,
                members: members.collect(),
            })
        })
    }

    /// Sets the group's unread count to zero.
    pub fn mark_read(&mut self, group_id: GroupId) -> Result<(), Error> {
        self.transact(|transaction| {
            let summary = transaction.get_summary(group_id)?;
            if summary.last_sequence > summary.read_sequence {
                transaction.gate.execute(
                    "UPDATE groups SET read_count = read_count + ?, read_sequence = ? WHERE topic = ?",
                    (summary.unread_count, summary.last_sequence, group_id.0),
                )?;
            }
            Ok(())
        })
    }
}

impl Transaction<'_> {
    fn get_summary(&self, topic: Topic) -> Result<GroupSummary, Error> {
        let query = "SELECT name, is_direct, last_epoch IS NULL, sum(incoming_count) - read_count,
                     max(last_sequence), read_sequence FROM groups JOIN buckets USING (topic)
                     WHERE topic = ? GROUP BY topic";
        let summary = self.gate.query_optional(query, [topic.0], |row| {
            Ok(GroupSummary {
                group_id: topic,
                name: row.get(0)?,
                direct: row.get(1)?,
                is_member: row.get(2)?,
                unread_count: row.get(3)?,
                last_sequence: row.get(4)?,
                read_sequence: row.get(5)?,
            })
        })?;
        summary.ok_or_else(|| Error::from_unknown_id("group", topic))
    }
}
