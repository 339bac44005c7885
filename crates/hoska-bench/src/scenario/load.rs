//! Reads, overrides and validates a scenario.

use std::fmt::Debug;
use std::ops::RangeBounds;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use hoska_device::model::MAX_TEXT_LENGTH;
use toml::{Table, Value};

use super::{Action, ClientMode, Scenario, TimelineEntry};
use crate::text::MIN_TEXT_LENGTH;

const MAX_DURATION_S: f64 = 86_400.0;
const MAX_SEND_COUNT: f64 = 1e9;

/// Changes to a scenario from the command line.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Overrides {
    /// Replace a field, as in `traffic.messages_per_second=200` or `timeline.0.at_s=5`
    #[arg(long = "set", value_name = "FIELD=VALUE")]
    pub assignments: Vec<String>,
    /// Multiply the numbers of users and groups and all rates, keeping the load per device
    #[arg(long)]
    pub scale: Option<f64>,
}

impl Scenario {
    /// Reads a scenario file.
    pub fn load(path: &Path, overrides: &Overrides) -> Result<Self> {
        let load = || Self::parse(&std::fs::read_to_string(path)?, overrides);
        load().with_context(|| format!("cannot use the scenario {}", path.display()))
    }

    /// Parses the text of a scenario file.
    pub fn parse(text: &str, overrides: &Overrides) -> Result<Self> {
        // Only an error from the original text has a line number.
        toml::from_str::<Self>(text)?;
        let mut root = Value::Table(text.parse()?);
        for assignment in &overrides.assignments {
            assign_field(&mut root, assignment).with_context(|| format!("--set {assignment}"))?;
        }
        let mut scenario: Self = root.try_into()?;
        if let Some(scale) = overrides.scale {
            check_range("--scale", scale, 1e-6..=1e3)?;
            scenario.scale(scale);
        }
        scenario.timeline.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        scenario.validate()?;
        Ok(scenario)
    }

    fn scale(&mut self, factor: f64) {
        let scale_count = |count: &mut u32| *count = (f64::from(*count) * factor).ceil() as u32;
        scale_count(&mut self.population.users);
        self.groups.iter_mut().for_each(|class| scale_count(&mut class.count));
        self.history.iter_mut().for_each(|history| scale_count(&mut history.messages));
        self.traffic.messages_per_second *= factor;
        self.traffic.hot_group.iter_mut().for_each(|hot| hot.share = (hot.share / factor).min(0.1));
        self.churn.member_changes_per_second *= factor;
        self.churn.device_changes_per_second *= factor;
    }

    fn validate(&self) -> Result<()> {
        check_range("duration_s", self.duration_s, 0.1..=MAX_DURATION_S)?;
        check_range("drain_s", self.drain_s, 0.0..=MAX_DURATION_S)?;
        check_range("window_s", self.window_s, self.duration_s / 1e4..=MAX_DURATION_S)?;
        check_range("relays.count", self.relays.count, 2..=1000)?;
        check_range("relays.cores", self.relays.cores.unwrap_or(1), 1..=1024)?;
        self.validate_population()?;
        self.validate_traffic()?;
        self.validate_links()?;
        if let Some(history) = &self.history {
            check_range("history.absent_share", history.absent_share, 0.0..=1.0)?;
            check_range("history.return_at_s", history.return_at_s, 0.0..=self.duration_s)?;
        }
        for (index, entry) in self.timeline.iter().enumerate() {
            self.validate_entry(entry).with_context(|| format!("timeline.{index} is invalid"))?;
        }
        if self.clients != ClientMode::Devices {
            let churn = self.churn.member_changes_per_second + self.churn.device_changes_per_second;
            ensure!(churn == 0.0, "churn needs clients = \"devices\"");
            ensure!(self.history.is_none(), "history needs clients = \"devices\"");
            ensure!(self.links.is_empty(), "links need clients = \"devices\"");
        }
        if let Some(count) = self.traffic.in_flight_per_sender {
            check_range("traffic.in_flight_per_sender", count, 1..=10_000)?;
            let is_light = self.clients != ClientMode::Devices;
            ensure!(is_light, "traffic.in_flight_per_sender needs light clients");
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
            let [least, most] = class.members;
            check_range(&field("count"), class.count, 1..=1_000_000)?;
            check_range(&field("members.0"), least, 2..=most)?;
            check_range(&field("members.1"), most, 2..=population.users)?;
            check_range(&field("admins"), class.admins, 1..least)?;
        }
        Ok(())
    }

    fn validate_traffic(&self) -> Result<()> {
        let traffic = &self.traffic;
        let rates = 0.0..=MAX_SEND_COUNT / self.duration_s;
        check_range("traffic.messages_per_second", traffic.messages_per_second, rates.clone())?;
        let [least, most] = traffic.text_bytes.map(|length| length as usize);
        check_range("traffic.text_bytes.0", least, MIN_TEXT_LENGTH..=most)?;
        check_range("traffic.text_bytes.1", most, MIN_TEXT_LENGTH..=MAX_TEXT_LENGTH)?;
        check_range("traffic.group_skew", traffic.group_skew, 0.0..=10.0)?;
        check_range("traffic.sender_skew", traffic.sender_skew, 0.0..=10.0)?;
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
        ensure!(
            self.clients == ClientMode::Devices || action.supports_light_clients(),
            "action needs clients = \"devices\""
        );
        check_range("at_s", entry.at_s, 0.0..=self.duration_s)?;
        match entry.duration_s {
            Some(value) => check_range("duration_s", value, 0.0..=self.duration_s - entry.at_s)?,
            None => ensure!(!action.needs_duration(), "action needs duration_s"),
        }
        check_range("relay", action.get_relay().unwrap_or(0), 0..self.relays.count)?;
        check_range("share", action.get_device_share().unwrap_or(0.0), 0.0..=1.0)?;
        match action {
            Action::OmitEvents { probability, .. } => {
                check_range("probability", probability, 0.0..=1.0)
            }
            Action::Partition { region } | Action::ChangeMembers { region: Some(region), .. } => {
                check_range("region", region, 0..self.population.regions)
            }
            Action::MultiplyRate { factor } => check_range("factor", factor, 0.0..=1e3),
            _ => Ok(()),
        }
    }
}

fn check_range<T: PartialOrd + Debug>(
    field: &str,
    value: T,
    range: impl RangeBounds<T> + Debug,
) -> Result<()> {
    ensure!(range.contains(&value), "{field} is {value:?}; expected a value in {range:?}");
    Ok(())
}

fn check_weights(field: &str, weights: &[f64]) -> Result<()> {
    weights.iter().try_for_each(|&weight| check_range(field, weight, 0.0..=1e9))?;
    ensure!(weights.iter().sum::<f64>() > 0.0, "{field} needs at least one positive value");
    Ok(())
}

/// Applies `path=value`. A value that is not TOML is a string.
fn assign_field(root: &mut Value, assignment: &str) -> Result<()> {
    let (path, text) = assignment.split_once('=').context("expected FIELD=VALUE")?;
    let mut target = root;
    for key in path.split('.') {
        target = match target {
            Value::Table(table) => table.entry(key).or_insert(Table::new().into()),
            Value::Array(array) => (key.parse().ok())
                .and_then(|index: usize| array.get_mut(index))
                .with_context(|| format!("{key} is not an index of the list"))?,
            _ => bail!("the parent of {key} is not a table or a list"),
        };
    }
    *target = text.parse().unwrap_or_else(|_| text.into());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SCENARIO, parse_scenario};

    fn get_error(assignment: &str) -> String {
        format!("{:#}", parse_scenario(&[assignment]).unwrap_err())
    }

    #[test]
    fn every_committed_scenario_is_valid() {
        for entry in std::fs::read_dir("../../scenarios").unwrap() {
            Scenario::load(&entry.unwrap().path(), &Overrides::default()).unwrap();
        }
    }

    #[test]
    fn errors_name_the_field() {
        for (assignment, expected) in [
            ("traffic.messages_per_secnd=1", "messages_per_secnd"),
            ("traffic.group_skew=nan", "traffic.group_skew is NaN"),
            ("groups.0.members=[3, 9999]", "groups.0.members.1 is 9999"),
            ("population.users=many", "population.users"),
            ("timeline=[{at_s=1, action='pause_relay', relay=7}]", "relay is 7"),
            ("timeline=[{at_s=1, action='pause_relay', relay=0, sharing=1}]", "sharing"),
            ("timeline=[{at_s=1, action='stall_devices', share=1}]", "needs duration_s"),
            ("groups.5.count=1", "5 is not an index"),
        ] {
            let error = get_error(assignment);
            assert!(error.contains(expected), "{assignment}: {error}");
        }
    }

    #[test]
    fn syntax_error_names_the_line() {
        let text = SCENARIO.replace("seed = 1", "seed = -1");
        let error = Scenario::parse(&text, &Overrides::default()).unwrap_err().to_string();
        assert!(error.contains("line 2") && error.contains("seed"), "{error}");
    }
}
