//! Checks the range of each field of a scenario, and the combinations of fields.

use std::fmt::Debug;
use std::ops::RangeBounds;

use anyhow::{Context, Result, ensure};
use hoska_device::model::MAX_TEXT_LENGTH;

use super::{Action, ClientMode, Packets, Scenario, TimelineEntry};
use crate::text::MIN_TEXT_LENGTH;

const MAX_DURATION_S: f64 = 86_400.0;
const MAX_SEND_COUNT: f64 = 1e9;

impl Scenario {
    pub(super) fn validate(&self) -> Result<()> {
        check_range("duration_s", self.duration_s, 0.1..=MAX_DURATION_S)?;
        check_range("drain_s", self.drain_s, 0.0..=MAX_DURATION_S)?;
        check_range("window_s", self.window_s, self.duration_s / 1e4..=MAX_DURATION_S)?;
        check_range("relays.count", self.relays.count, 2..=1000)?;
        check_range("relays.cores", self.relays.cores.unwrap_or(1), 1..=1024)?;
        check_range("relays.uplink_kbit_s", self.relays.uplink_kbit_s.unwrap_or(1.0), 1.0..=1e9)?;
        self.validate_population()?;
        self.validate_traffic()?;
        self.validate_links()?;
        if let Some(history) = &self.history {
            check_range("history.absent_share", history.absent_share, 0.0..=1.0)?;
            check_range("history.return_at_s", history.return_at_s, 0.0..=self.duration_s)?;
            history
                .link
                .map(|link| check_range("history.link", link, 0..self.links.len()))
                .transpose()?;
            ensure!(
                !(history.omit_drafts && history.only_drafts),
                "history.omit_drafts excludes history.only_drafts"
            );
        }
        if let Some(Packets { congestion_control: name }) = &self.packets {
            ensure!(
                !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric()),
                "packets.congestion_control is {name:?}; expected a name such as \"cubic\" or \"bbr\""
            );
            ensure!(self.clients == ClientMode::Devices, "packets needs clients = \"devices\"");
        }
        for (index, entry) in self.timeline.iter().enumerate() {
            self.validate_entry(entry).with_context(|| format!("timeline.{index} is invalid"))?;
        }
        if self.clients != ClientMode::Devices {
            let churn = self.churn.member_changes_per_second + self.churn.device_changes_per_second;
            ensure!(churn == 0.0, "churn needs clients = \"devices\"");
            ensure!(self.history.is_none(), "history needs clients = \"devices\"");
            let is_storeless = self.clients == ClientMode::Storeless;
            ensure!(
                is_storeless || self.links.is_empty(),
                "links need clients = \"devices\" or \"storeless\""
            );
            let is_intermittent = self.links.iter().any(|link| link.intermittent.is_some());
            ensure!(!is_intermittent, "links.intermittent needs clients = \"devices\"");
        }
        if let Some(count) = self.traffic.in_flight_per_sender {
            check_range("traffic.in_flight_per_sender", count, 1..=10_000)?;
            let is_light = matches!(self.clients, ClientMode::Light | ClientMode::Nats);
            ensure!(is_light, "traffic.in_flight_per_sender needs clients = \"light\" or \"nats\"");
        }
        Ok(())
    }

    fn validate_population(&self) -> Result<()> {
        let population = &self.population;
        check_range("population.users", population.users, 2..=10_000_000)?;
        check_weights("population.device_count_weights", &population.device_count_weights)?;
        check_range("population.regions", population.regions, 1..=population.users)?;
        check_range("population.locality", population.locality, 0.0..1.0)?;
        check_range("population.hub_share", population.hub_share, 0.0..=1.0)?;
        check_range("population.join_ramp_s", population.join_ramp_s, 0.0..=1200.0)?;
        let shares: Vec<f64> = self.groups.iter().map(|class| class.traffic_share).collect();
        check_weights("groups.traffic_share", &shares)?;
        for (index, class) in self.groups.iter().enumerate() {
            let field = |name| format!("groups.{index}.{name}");
            let [min, max] = class.members;
            check_range(&field("count"), class.count, 1..=1_000_000)?;
            check_range(&field("members.0"), min, 2..=max)?;
            check_range(&field("members.1"), max, 2..=population.users)?;
            check_range(&field("admins"), class.admins, 1..min)?;
        }
        Ok(())
    }

    fn validate_traffic(&self) -> Result<()> {
        let traffic = &self.traffic;
        let rates = 0.0..=MAX_SEND_COUNT / self.duration_s;
        check_range("traffic.messages_per_second", traffic.messages_per_second, rates.clone())?;
        check_text_lengths("traffic.text_bytes", traffic.text_bytes)?;
        let mut remaining_share = 1.0;
        for (index, class) in traffic.text_mix.iter().enumerate() {
            let field = |name| format!("traffic.text_mix.{index}.{name}");
            check_range(&field("share"), class.share, 0.0..=remaining_share)?;
            check_text_lengths(&field("text_bytes"), class.text_bytes)?;
            remaining_share -= class.share;
        }
        check_range("traffic.group_skew", traffic.group_skew, 0.0..=10.0)?;
        check_range("traffic.sender_skew", traffic.sender_skew, 0.0..=10.0)?;
        check_range("traffic.idle_sender_share", traffic.idle_sender_share, 0.0..=1.0)?;
        check_range("traffic.recent_reply_share", traffic.recent_reply_share, 0.0..=1.0)?;
        let remaining_share = 1.0 - traffic.recent_reply_share;
        check_range("traffic.old_reply_share", traffic.old_reply_share, 0.0..=remaining_share)?;
        if let Some(hot) = &traffic.hot_group {
            check_range("traffic.hot_group.share", hot.share, 0.0..=1.0)?;
            check_range("traffic.hot_group.period_s", hot.period_s, 0.1..=MAX_DURATION_S)?;
        }
        if let Some(bursts) = &traffic.bursts {
            check_range("traffic.bursts.period_s", bursts.period_s, 0.1..=MAX_DURATION_S)?;
            check_range("traffic.bursts.duration_s", bursts.duration_s, 0.0..=bursts.period_s)?;
            check_range("traffic.bursts.factor", bursts.factor, 0.0..=1e3)?;
        }
        let churn = &self.churn;
        check_range("churn.member_changes_per_second", churn.member_changes_per_second, 0.0..=1e4)?;
        check_range("churn.device_changes_per_second", churn.device_changes_per_second, 0.0..=1e4)
    }

    fn validate_links(&self) -> Result<()> {
        if !self.links.is_empty() {
            let shares: Vec<f64> = self.links.iter().map(|link| link.share).collect();
            check_weights("links.share", &shares)?;
        }
        for (index, link) in self.links.iter().enumerate() {
            let field = |name| format!("links.{index}.{name}");
            check_range(&field("round_trip_ms"), link.round_trip_ms, 0.0..=60e3)?;
            check_range(&field("jitter_ms"), link.jitter_ms, 0.0..=60e3)?;
            check_range(&field("down_kbit_s"), link.down_kbit_s, 1.0..=1e8)?;
            check_range(&field("up_kbit_s"), link.up_kbit_s, 1.0..=1e8)?;
            check_range(&field("clock_offset_s"), link.clock_offset_s, 0.0..=1e9)?;
            check_range(&field("loss_percent"), link.loss_percent, 0.0..=100.0)?;
            check_range(&field("queue_ms"), link.queue_ms, 0.0..=600e3)?;
            check_range(
                &field("nat_timeout_s"),
                link.nat_timeout_s.unwrap_or(1.0),
                0.1..=MAX_DURATION_S,
            )?;
            if let Some(uptime) = &link.uptime {
                check_range(&field("uptime.period_s"), uptime.period_s, 1.0..=MAX_DURATION_S)?;
                check_range(&field("uptime.up_s"), uptime.up_s, 0.1..uptime.period_s)?;
            }
            for (name, is_set) in [
                ("loss_percent", link.loss_percent > 0.0),
                ("nat_timeout_s", link.nat_timeout_s.is_some()),
                ("uptime", link.uptime.is_some()),
                ("tcp_reference", link.tcp_reference),
            ] {
                ensure!(!is_set || self.packets.is_some(), "{} needs packets", field(name));
            }
            if let Some(periods) = &link.intermittent {
                let durations = 0.1..=MAX_DURATION_S;
                check_range(&field("intermittent.online_s"), periods.online_s, durations.clone())?;
                check_range(&field("intermittent.offline_s"), periods.offline_s, durations)?;
            }
        }
        Ok(())
    }

    fn validate_entry(&self, entry: &TimelineEntry) -> Result<()> {
        let action = entry.action;
        ensure!(action.supports_clients(self.clients), "action needs clients = \"devices\"");
        check_range("at_s", entry.at_s, 0.0..=self.duration_s)?;
        match entry.duration_s {
            Some(value) => check_range("duration_s", value, 0.0..=self.duration_s - entry.at_s)?,
            None => ensure!(!action.needs_duration(), "action needs duration_s"),
        }
        check_range("relay", action.get_relay().unwrap_or(0), 0..self.relays.count)?;
        check_range("share", action.get_device_share().unwrap_or(0.0), 0.0..=1.0)?;
        action.get_link().map(|link| check_range("link", link, 0..self.links.len())).transpose()?;
        ensure!(!action.breaks_connections() || self.packets.is_some(), "action needs packets");
        match action {
            Action::SendText { text_bytes, .. } => {
                check_range("text_bytes", text_bytes as usize, MIN_TEXT_LENGTH..=MAX_TEXT_LENGTH)
            }
            Action::OmitEvents { probability, .. } | Action::CorruptEvents { probability, .. } => {
                check_range("probability", probability, 0.0..=1.0)
            }
            Action::Partition { region, .. }
            | Action::ChangeMembers { region: Some(region), .. } => {
                check_range("region", region, 0..self.population.regions)
            }
            Action::MultiplyRate { factor } => check_range("factor", factor, 0.0..=1e3),
            _ => Ok(()),
        }
    }
}

pub(super) fn check_range<T: PartialOrd + Debug>(
    field: &str,
    value: T,
    range: impl RangeBounds<T> + Debug,
) -> Result<()> {
    ensure!(range.contains(&value), "{field} is {value:?}; expected a value in {range:?}");
    Ok(())
}

fn check_text_lengths(field: &str, lengths: [u32; 2]) -> Result<()> {
    let [min, max] = lengths.map(|length| length as usize);
    check_range(&format!("{field}.0"), min, MIN_TEXT_LENGTH..=max)?;
    check_range(&format!("{field}.1"), max, MIN_TEXT_LENGTH..=MAX_TEXT_LENGTH)
}

fn check_weights(field: &str, weights: &[f64]) -> Result<()> {
    weights.iter().try_for_each(|&weight| check_range(field, weight, 0.0..=1e9))?;
    ensure!(weights.iter().sum::<f64>() > 0.0, "{field} needs at least one positive value");
    Ok(())
}
