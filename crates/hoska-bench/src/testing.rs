//! A small scenario for unit tests.

use crate::scenario::{Overrides, Scenario};

pub const SCENARIO: &str = r#"name = "test"
seed = 1
duration_s = 60
relays.count = 3
population = { users = 20, device_count_weights = [1, 1], regions = 2 }
groups = [{ count = 2, members = [5, 8], traffic_share = 1 }]
traffic = { messages_per_second = 10, text_bytes = [100, 200] }
"#;

/// Parses [`SCENARIO`] with `--set` assignments.
pub fn parse_scenario(assignments: &[&str]) -> anyhow::Result<Scenario> {
    let assignments = assignments.iter().map(ToString::to_string).collect();
    Scenario::parse(SCENARIO, &Overrides { assignments, scale: None })
}
