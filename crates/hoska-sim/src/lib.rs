//! A seeded, deterministic simulator over the production engine, sync client and relay core.
//!
//! | Module | Job |
//! |---|---|
//! | `scenario` | Steps as data; drawing and shrinking them |
//! | `world` | Machines, disks and a network on a virtual clock |
//! | `simulation` | Performs steps in the world and records what devices report |
//! | `model` | Decrypts every event and evaluates the rules, without the product's code |
//! | `check` | One checker per promise, which compares the records with the model |
//!
//! `docs/testing.md` says what is and is not modelled.

mod check;
mod model;
mod run;
pub mod scenario;
mod simulation;
mod tally;
mod trace;
mod world;

pub use check::{LateDeliveries, LateDelivery, Promise, Violation};
pub use run::{run_scenario, run_seed};
pub use simulation::{Simulation, Summary};
pub use tally::Tally;
pub use trace::Verbosity;
