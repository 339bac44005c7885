//! Reads a scenario and applies the overrides of the command line.

use std::path::Path;

use anyhow::{Context, Result, bail};
use toml::{Table, Value};

use super::Scenario;
use super::validation::check_range;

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
            ("traffic.text_mix=[{share=0.1, text_bytes=[24, 70000]}]", "text_mix.0.text_bytes.1"),
            ("timeline=[{at_s=1, action='change_addresses', link=0}]", "link is 0"),
            ("packets.congestion_control='a b'", "packets.congestion_control"),
            (
                "links=[{name='', share=1, round_trip_ms=1, down_kbit_s=1, up_kbit_s=1, loss_percent=1}]",
                "links.0.loss_percent needs packets",
            ),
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
