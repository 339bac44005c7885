//! The sync client.
#![allow(unused_variables, missing_docs)]
use super::*;
use crate::replica::Replica;
pub struct Client;
impl Client {
    pub fn new(replica: &impl Replica, seed: u64) -> Self {
        Self
    }
    pub fn set_offline(&mut self, is_offline: bool) {}
    pub fn handle_connected(&mut self, connection: ConnectionId, now: Time) {}
    pub fn handle_bytes(&mut self, connection: ConnectionId, bytes: &[u8], now: Time) {}
    pub fn handle_closed(&mut self, connection: ConnectionId, reason: &str, now: Time) {}
    pub fn handle_suspension(&mut self, replica: &mut impl Replica, now: Time) {}
    pub fn step(&mut self, replica: &mut impl Replica, transport: &mut impl Transport, now: Time) {}
    pub fn get_deadline(&self) -> Option<Time> {
        None
    }
    pub fn get_connectivity(&self) -> Connectivity {
        Connectivity::default()
    }
}
