//! Replaces `lan.rs` in a browser, which can neither listen nor open a TCP connection.

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Context;

use hoska_core::DeviceCore;
use hoska_wire::signature::SigningKey;

use super::sockets::Sockets;
use super::{Connector, LanOptions, StartError};
use crate::executor::Instant;

pub(super) struct Lan {
    pub listen_address: Option<SocketAddr>,
    pub sockets: Sockets,
    pub accept_retry_time: Option<Instant>,
}

impl Lan {
    pub fn start(
        _: &LanOptions,
        _: Arc<dyn Connector>,
        _: SigningKey,
    ) -> Result<Option<Self>, StartError> {
        Ok(None)
    }

    pub fn read_input(&mut self, _: &mut Context<'_>, _: &mut DeviceCore) -> bool {
        false
    }
}
