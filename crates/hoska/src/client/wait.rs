//! Polls a device until it reaches a state.

use std::time::Duration;

use hoska_device::model::{GroupId, Operation, OperationId, OperationState, Status};

use super::Client;
use crate::poll::wait_until;
use crate::{Error, ErrorCode};

impl Client {
    /// Waits until two relays store a send. After a timeout, the device keeps trying.
    pub fn wait_until_saved(
        &self,
        operation_id: OperationId,
        timeout: Duration,
    ) -> Result<Operation, Error> {
        let description = format!("operation {operation_id} is saved; it stays in the outbox");
        let mut refusal = None;
        let result = wait_until(description, timeout, || {
            let operation = self.get_operation(operation_id)?;
            if operation.state == OperationState::Failed {
                let cause = operation.error.unwrap_or_default();
                let message = format!("operation {operation_id} failed: {cause}");
                return Err(Error::new(ErrorCode::NotPermitted, message));
            }
            refusal.clone_from(&operation.error);
            Ok((operation.state == OperationState::Saved).then_some(operation))
        });
        result.map_err(|error| match refusal.or_else(|| self.find_connection_error()) {
            Some(cause) if error.code == ErrorCode::Unavailable => {
                Error::new(error.code, format_args!("{error}. Last error: {cause}"))
            }
            _ => error,
        })
    }

    fn find_connection_error(&self) -> Option<String> {
        self.get_connectivity().ok().filter(|connectivity| connectivity.edge.is_none())?.last_error
    }

    /// Waits until the status satisfies `condition`, which `description` states.
    pub fn wait_for_status(
        &self,
        description: &str,
        timeout: Duration,
        mut condition: impl FnMut(&Status) -> bool,
    ) -> Result<Status, Error> {
        wait_until(description, timeout, || Ok(Some(self.get_status()?).filter(&mut condition)))
    }

    /// Waits until the device lists the group with the given `is_member`.
    pub fn wait_for_membership(
        &self,
        group_id: GroupId,
        is_member: bool,
        timeout: Duration,
    ) -> Result<(), Error> {
        wait_until(format_args!("group {group_id} has is_member {is_member}"), timeout, || {
            let mut groups = self.list_groups()?.into_iter();
            Ok(groups.find(|it| it.group_id == group_id && it.is_member == is_member).map(drop))
        })
    }
}
