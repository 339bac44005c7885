//! Generates the open-loop sequence of sends.

use rand::RngExt;
use rand::rngs::StdRng;

use super::{
    ChangeIndex, DeviceIndex, GroupIndex, HISTORY_TIME, Reply, Schedule, Send, SendIndex, Weights,
    derive_rng, draw_arrivals, iter_zipf_weights,
};
use crate::clock::{Micros, SECOND, to_micros, to_seconds};
use crate::scenario::{Action, Scenario, Traffic};

/// The rate is constant within a step of this length.
const RATE_STEP: Micros = SECOND / 10;
/// A new member or device starts sending this long after the change that admits it.
const JOIN_DELAY: Micros = 10 * SECOND;
/// A device is idle if it has sent nothing for this long.
const IDLE_TIME: Micros = 30 * SECOND;

/// Follows which devices are idle, through sends in the order of their times.
struct IdleDevices {
    /// By the index of the device.
    last_send_times: Vec<Micros>,
    idle_send_count: u64,
    send_count: u64,
}

impl IdleDevices {
    fn new(device_count: usize) -> Self {
        Self {
            last_send_times: vec![HISTORY_TIME; device_count],
            idle_send_count: 0,
            send_count: 0,
        }
    }

    fn is_idle(&self, device: DeviceIndex, time: Micros) -> bool {
        time - self.last_send_times[device as usize] >= IDLE_TIME
    }

    fn record_send(&mut self, device: DeviceIndex, time: Micros) {
        self.idle_send_count += u64::from(self.is_idle(device, time));
        self.send_count += u64::from(time >= 0);
        self.last_send_times[device as usize] = time;
    }

    fn get_idle_share(&self) -> f64 {
        self.idle_send_count as f64 / self.send_count.max(1) as f64
    }
}

impl Schedule {
    pub(super) fn generate_sends(&mut self) {
        let (scenario, traffic) = (&self.scenario, &self.scenario.traffic);
        let rng = &mut derive_rng(scenario.seed, "sends", 0);
        let groups = Weights::new(self.groups.iter().map(|group| group.traffic_share));
        let max_member_count = self.groups.iter().map(|group| group.members.len()).max();
        let senders =
            Weights::new(iter_zipf_weights(max_member_count.unwrap_or(0), traffic.sender_skew));
        // Whether the senders of the history must be absent or present.
        let history_absence = (scenario.history.as_ref()).and_then(|history| {
            (history.only_drafts || history.omit_drafts).then_some(history.only_drafts)
        });
        let (mut sends, mut idle) = (Vec::new(), IdleDevices::new(self.devices.len()));
        for time in draw_send_times(scenario, rng) {
            let group = match &traffic.hot_group {
                Some(hot) if rng.random_bool(hot.share) => {
                    let period = (to_seconds(time) / hot.period_s) as u64;
                    groups.draw(&mut derive_rng(scenario.seed, "hot group", period))
                }
                _ => groups.draw(rng),
            } as GroupIndex;
            let members = &self.get_group(group).members;
            // The creator's first device can always send, so this ends.
            let device = loop {
                let user = members[senders.draw_below(rng, members.len())];
                let device = rng.random_range(self.get_user(user).devices.clone());
                let is_omitted = time == HISTORY_TIME
                    && history_absence.is_some_and(|is_absent| {
                        self.is_absent(device) != is_absent
                            && members.iter().any(|&user| {
                                let device = self.get_user(user).devices.start;
                                self.is_absent(device) == is_absent
                                    && self.can_send(device, group, time)
                            })
                    });
                if !is_omitted && self.can_send(device, group, time) {
                    break device;
                }
            };
            let needs_idle_sender = idle.get_idle_share() < traffic.idle_sender_share
                && time >= 0
                && !idle.is_idle(device, time);
            let idle_device =
                needs_idle_sender.then(|| self.draw_idle_device(rng, &idle, group, time));
            let device = idle_device.flatten().unwrap_or(device);
            idle.record_send(device, time);
            let text_length = draw_text_length(traffic, rng);
            let reply = match rng.random::<f64>() - traffic.recent_reply_share {
                ..0.0 => Some(Reply::Recent),
                point if point < traffic.old_reply_share => Some(Reply::Old),
                _ => None,
            };
            sends.push(Send { time, device, group, text_length, reply });
        }
        sends.extend(self.iter_timeline_sends());
        sends.sort_by_key(|send| send.time);
        for (index, send) in sends.iter().enumerate() {
            self.groups[send.group as usize].sends.push(index as SendIndex);
        }
        self.sends = sends;
    }

    /// Returns the share of the run's messages whose senders are idle.
    pub fn compute_idle_share(&self) -> f64 {
        let mut idle = IdleDevices::new(self.devices.len());
        self.sends.iter().for_each(|send| idle.record_send(send.device, send.time));
        idle.get_idle_share()
    }

    fn draw_idle_device(
        &self,
        rng: &mut StdRng,
        idle: &IdleDevices,
        group: GroupIndex,
        time: Micros,
    ) -> Option<DeviceIndex> {
        let members = &self.get_group(group).members;
        let (earlier, later) = members.split_at(rng.random_range(0..members.len()));
        let mut devices =
            later.iter().chain(earlier).flat_map(|&user| self.get_user(user).devices.clone());
        devices.find(|&device| idle.is_idle(device, time) && self.can_send(device, group, time))
    }

    fn iter_timeline_sends(&self) -> impl Iterator<Item = Send> {
        self.scenario.timeline.iter().flat_map(move |entry| {
            (0..self.devices.len() as DeviceIndex).filter_map(move |device| {
                let Action::SendText { link, text_bytes } = entry.action else { return None };
                let (time, group) =
                    (entry.get_interval().start, self.list_memberships(device).first()?.group);
                (self.get_device(device).link_class == link && self.can_send(device, group, time))
                    .then_some(Send { time, device, group, text_length: text_bytes, reply: None })
            })
        })
    }

    /// Returns whether `device` has an outage while the history is sent.
    pub fn is_absent(&self, device: DeviceIndex) -> bool {
        self.get_device(device).outages.iter().any(|it| it.interval.contains(&HISTORY_TIME))
    }

    fn can_send(&self, index: DeviceIndex, group: GroupIndex, time: Micros) -> bool {
        let device = self.get_device(index);
        let Some(membership) = self.find_membership(device.user, group) else { return false };
        let has_settled = |change: ChangeIndex| {
            let change = self.get_change(change);
            let actor = self.get_device(change.actor);
            // An outage can delay the invitation by any length of time.
            let is_delayed = !actor.outages.is_empty()
                || (device.link.is_none() && !device.outages.is_empty())
                || self.iter_separations([actor.user, device.user]).next().is_some();
            !is_delayed && change.time + JOIN_DELAY <= time
        };
        let is_later = |change: ChangeIndex| time < self.get_change(change).time;
        [membership.grant, device.link].into_iter().flatten().all(has_settled)
            && [membership.removal, device.revocation].into_iter().flatten().all(is_later)
    }
}

fn draw_text_length(traffic: &Traffic, rng: &mut StdRng) -> u32 {
    // Without a mix nothing is drawn here, so that a seed keeps its schedule.
    let mut point = if traffic.text_mix.is_empty() { 0.0 } else { rng.random::<f64>() };
    let class = traffic.text_mix.iter().find(|class| {
        point -= class.share;
        point < 0.0
    });
    let [min, max] = class.map_or(traffic.text_bytes, |class| class.text_bytes);
    rng.random_range(min..=max)
}

fn draw_send_times(scenario: &Scenario, rng: &mut StdRng) -> Vec<Micros> {
    let history_length = scenario.history.as_ref().map_or(0, |history| history.messages);
    let mut times = vec![HISTORY_TIME; history_length as usize];
    for start in (0..to_micros(scenario.duration_s)).step_by(RATE_STEP as usize) {
        let offsets = draw_arrivals(rng, compute_rate(scenario, start), to_seconds(RATE_STEP));
        times.extend(offsets.into_iter().map(|offset| start + offset));
    }
    times
}

fn compute_rate(scenario: &Scenario, time: Micros) -> f64 {
    let mut rate = scenario.traffic.messages_per_second;
    if let Some(bursts) = &scenario.traffic.bursts
        && to_seconds(time) % bursts.period_s >= bursts.period_s - bursts.duration_s
    {
        rate *= bursts.factor;
    }
    for entry in scenario.timeline.iter().filter(|entry| entry.get_interval().contains(&time)) {
        if let Action::MultiplyRate { factor } = entry.action {
            rate *= factor;
        }
    }
    rate
}
