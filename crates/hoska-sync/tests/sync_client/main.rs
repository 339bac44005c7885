//! Runs the sync client against real relay logic on a virtual clock. Every duration is virtual, so
//! the assertions on time do not depend on the machine.
#![allow(clippy::unwrap_used)]

mod catch_up;
mod failover;
mod faulty_relays;
mod full_store;
mod history;
mod idle;
mod leases;
mod listeners;
mod long_events;
mod orphans;
mod overload;
mod publishing;
mod quorums;
mod rebalance;
mod reconnect;
mod returning_zone;
mod sealing;
mod slow_downlink;
mod store;
mod subscription_limit;
mod takeover;
mod world;
