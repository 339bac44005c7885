//! Reduces a failing scenario to the steps that its failure needs.

use super::{Scenario, Setup};
use crate::{Verbosity, run_scenario};

/// Removing a step changes every later random draw, so each candidate runs with this many seeds.
const SEED_COUNT: u64 = 4;

/// Returns a scenario with fewer steps that violates the same promise, or `scenario` itself.
pub fn shrink_scenario(scenario: Scenario) -> Scenario {
    // One seed removes most steps at a fraction of the cost.
    remove_steps(remove_steps(scenario, 1), SEED_COUNT)
}

fn remove_steps(mut scenario: Scenario, seed_count: u64) -> Scenario {
    let find_violation = |scenario: &Scenario| {
        run_scenario(scenario, Verbosity::Silent).err().map(|violation| violation.promise)
    };
    let Some(promise) = find_violation(&scenario) else { return scenario };
    let mut run_length = scenario.steps.len().div_ceil(4);
    loop {
        let step_count = scenario.steps.len();
        for start in (0..step_count).step_by(run_length.max(1)).rev() {
            let mut steps = scenario.steps.clone();
            steps.drain(start..steps.len().min(start + run_length));
            let mut candidates = (0..seed_count).map(|offset| Scenario {
                setup: Setup { seed: scenario.setup.seed.wrapping_add(offset), ..scenario.setup },
                steps: steps.clone(),
            });
            if let Some(found) =
                candidates.find(|candidate| find_violation(candidate) == Some(promise))
            {
                scenario = found;
            }
        }
        if run_length <= 1 && scenario.steps.len() == step_count {
            return scenario;
        }
        run_length = run_length.div_ceil(2);
    }
}
