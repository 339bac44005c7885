//! Times operations and prints one row for each.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::Result;

pub const RUN_COUNT: usize = 5;

pub struct Timer {
    names: Mutex<Vec<String>>,
}

impl Timer {
    pub fn start(title: &str) -> Self {
        println!("{title:<76} {:>10} {:>10} {:>10}", "min ms", "median ms", "max ms");
        Self { names: Mutex::default() }
    }

    /// Calls `operation` with each index below [`RUN_COUNT`].
    pub fn time<T>(&self, name: &str, operation: impl FnMut(usize) -> Result<T>) -> Result {
        self.time_runs(name, RUN_COUNT, operation)
    }

    pub fn time_once<T>(&self, name: &str, mut operation: impl FnMut() -> Result<T>) -> Result {
        self.time_runs(name, 1, |_| operation())
    }

    pub fn print_row(&self, name: &str, mut durations: Vec<Duration>) {
        durations.sort();
        let [min, median, max] = [0, durations.len() / 2, durations.len() - 1]
            .map(|index| durations[index].as_secs_f64() * 1e3);
        println!("{name:<76} {min:>10.1} {median:>10.1} {max:>10.1}");
        self.names.lock().expect("no holder of the lock panics").push(name.to_owned());
    }

    /// Returns the names of the printed rows.
    pub fn into_names(self) -> Vec<String> {
        self.names.into_inner().expect("no holder of the lock panics")
    }

    fn time_runs<T>(
        &self,
        name: &str,
        run_count: usize,
        mut operation: impl FnMut(usize) -> Result<T>,
    ) -> Result {
        let mut durations = Vec::new();
        for index in 0..run_count {
            let start = Instant::now();
            operation(index).map_err(|error| format!("{name}: {error}"))?;
            durations.push(start.elapsed());
        }
        self.print_row(name, durations);
        Ok(())
    }
}
