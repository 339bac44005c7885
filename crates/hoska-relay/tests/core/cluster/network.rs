//! Advances the virtual clock, and moves bytes between the ends of each stream.

use std::time::Duration;

use hoska_relay::{Action, Connection, OutputState};

use super::{Cluster, End, Node, RelayIndex, Remote};
use crate::device::Device;

/// The virtual time of one step, which is also the latency of every stream.
const STEP: Duration = Duration::from_millis(10);

impl Cluster {
    /// Runs until `condition` holds, for at most the ten seconds that delivery may take.
    #[track_caller]
    pub fn wait_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        self.wait_for_seconds_until(10, description, condition);
    }

    #[track_caller]
    pub fn wait_for_seconds_until(
        &mut self,
        timeout_seconds: u64,
        description: &str,
        condition: impl Fn(&Self) -> bool,
    ) {
        let deadline = self.now + Duration::from_secs(timeout_seconds);
        while !condition(self) {
            assert!(self.now < deadline, "timeout until {description}");
            self.run_steps(1);
        }
    }

    pub fn run_seconds(&mut self, seconds: u64) {
        self.run_steps(Duration::from_secs(seconds).div_duration_f64(STEP) as usize);
    }

    pub fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.now += STEP;
            self.devices.iter_mut().for_each(Device::compare_stale_topics);
            (0..self.nodes.len()).for_each(|index| self.receive_and_advance(index));
            (0..self.nodes.len()).for_each(|index| self.perform_actions(index));
        }
    }

    fn receive_and_advance(&mut self, index: RelayIndex) {
        let Node { relay: Some(relay), is_paused: false, ends, .. } = &mut self.nodes[index] else {
            return;
        };
        ends.retain(|&connection, end| {
            let bytes = match end.remote {
                Remote::Relay(sender, _) | Remote::Closed(sender)
                    if self.cuts.contains(&(sender, index)) =>
                {
                    return true;
                }
                Remote::Device(device) => std::mem::take(&mut self.devices[device].output),
                Remote::Relay(..) if self.link_capacity.is_some() => {
                    let length = end.incoming.len().min(self.link_capacity.unwrap());
                    end.incoming.drain(..length).collect()
                }
                _ => std::mem::take(&mut end.incoming),
            };
            if !bytes.is_empty() {
                relay.receive(connection, &bytes, self.now);
            }
            let is_closed = matches!(end.remote, Remote::Closed(_));
            if is_closed {
                relay.close(connection, self.now);
            }
            !is_closed
        });
        if relay.advance(self.now).is_err() {
            self.kill_relay(index);
        }
    }

    fn perform_actions(&mut self, index: RelayIndex) {
        while let Node { relay: Some(relay), is_paused: false, writable, .. } =
            &mut self.nodes[index]
        {
            match relay.poll_action(self.now) {
                Some(Action::Write(connection)) => drop(writable.insert(connection)),
                Some(Action::Dial(id)) => self.open_link(index, self.find_relay(&id)),
                None => {
                    let connections = std::mem::take(writable).into_iter();
                    return connections.for_each(|connection| self.write_output(index, connection));
                }
            }
        }
    }

    pub fn open_link(&mut self, dialer: RelayIndex, target: RelayIndex) {
        let is_cut = self.cuts.contains(&(dialer, target)) || self.cuts.contains(&(target, dialer));
        if is_cut || self.nodes[target].relay.is_none() || self.nodes[target].is_paused {
            return;
        }
        let connections = [(dialer, target), (target, dialer)].map(|(index, other)| {
            let id = self.get_id(other);
            (index, self.nodes[index].relay.as_mut().unwrap().open_link(id, self.now))
        });
        for [(index, connection), remote] in [connections, [connections[1], connections[0]]] {
            let end = End { remote: Remote::Relay(remote.0, remote.1), incoming: Vec::new() };
            self.nodes[index].ends.insert(connection, end);
        }
    }

    fn write_output(&mut self, index: RelayIndex, connection: Connection) {
        let free_length = match self.nodes[index].ends.get(&connection).map(|end| end.remote) {
            Some(Remote::Relay(other, remote)) => self.link_capacity.map(|capacity| {
                capacity.saturating_sub(self.nodes[other].ends[&remote].incoming.len())
            }),
            _ => None,
        };
        let node = &mut self.nodes[index];
        let (Some(relay), Some(end)) = (&mut node.relay, node.ends.get(&connection)) else {
            return;
        };
        if matches!(end.remote, Remote::Device(device) if self.devices[device].is_reading_paused)
            || matches!(end.remote, Remote::Relay(other, _) if self.blocked_links.contains(&(index, other)))
        {
            node.writable.insert(connection);
            return;
        }
        let (mut bytes, mut state) = (Vec::new(), OutputState::More);
        while state == OutputState::More {
            if free_length.is_some_and(|length| bytes.len() >= length) {
                node.writable.insert(connection);
                break;
            }
            state = match node.is_backlog_paused {
                true => relay.take_live_output(connection, &mut bytes, self.now),
                false => relay.take_output(connection, &mut bytes, self.now),
            };
        }
        match end.remote {
            Remote::Device(device) => self.devices[device].receive_bytes(&bytes),
            Remote::Relay(other, connection) => {
                self.link_bytes += bytes.len();
                self.nodes[other].ends.get_mut(&connection).unwrap().incoming.extend(bytes);
            }
            Remote::Closed(_) => {}
        }
        if state == OutputState::Closed {
            self.remove_end(index, connection);
        }
    }

    pub(super) fn remove_end(&mut self, index: RelayIndex, connection: Connection) {
        self.nodes[index].writable.remove(&connection);
        if let Some(End { remote: Remote::Relay(other, connection), .. }) =
            self.nodes[index].ends.remove(&connection)
        {
            self.nodes[other].ends.get_mut(&connection).unwrap().remote = Remote::Closed(index);
        }
    }
}
