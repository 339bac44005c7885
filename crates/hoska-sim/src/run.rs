//! Runs a whole scenario, and reports a panic of the product like any other violation.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::check::exits::check_exits;
use crate::scenario::{Generator, Scenario, Setup, Step};
use crate::{Promise, Simulation, Summary, Verbosity, Violation};

/// Draws and runs the scenario of `seed`. Running the returned scenario gives the same result.
pub fn run_seed(seed: u64, verbosity: Verbosity) -> (Scenario, Result<Summary, Violation>) {
    let mut generator = Generator::new(seed);
    let (setup, mut steps) = (generator.setup.clone(), Vec::new());
    let result = run_steps(&setup, verbosity, |simulation| {
        generator.draw_step(simulation).inspect(|step| steps.push(step.clone()))
    });
    (Scenario { setup, steps }, result)
}

/// Performs the steps of `scenario`, then [`Simulation::finish`], and then the remedy of each blocker.
pub fn run_scenario(scenario: &Scenario, verbosity: Verbosity) -> Result<Summary, Violation> {
    let mut steps = scenario.steps.iter().cloned();
    run_steps(&scenario.setup, verbosity, |_| steps.next())
}

fn run_steps(
    setup: &Setup,
    verbosity: Verbosity,
    mut get_next_step: impl FnMut(&Simulation) -> Option<Step>,
) -> Result<Summary, Violation> {
    let mut simulation = None;
    let run = || {
        let simulation = simulation.insert(Simulation::new(setup, verbosity));
        while let Some(step) = get_next_step(simulation) {
            simulation.perform(step)?;
        }
        let summary = simulation.finish()?;
        check_exits(simulation, summary)
    };
    let result = catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(Promise::Soundness.report(format!("panic: {message}")))
    });
    let late_deliveries = simulation.and_then(|simulation| simulation.find_late_deliveries());
    result.map_err(|violation| Violation {
        late_deliveries: late_deliveries.map(Box::new),
        ..violation
    })
}
