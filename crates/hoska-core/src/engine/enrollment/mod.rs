//! Enrollment links: one device issues them and decides about their requests, and others apply.
//!
//! Requests and answers are notices, and an approval is an ordinary grant or link. `tasks::enrollment`
//! owns the rows. See `journal/enrollment.md`.

mod decisions;
mod links;
mod own_request;

use hoska_base::Error;
use hoska_base::model::{DeviceId, EnrollmentStatus};

pub use self::own_request::preview_link;
use crate::engine::Engine;
use crate::tasks::enrollment::Links;

impl Engine {
    /// Returns what this device can do about enrollment, and the state of its own request.
    pub fn get_enrollment_status(&mut self) -> Result<EnrollmentStatus, Error> {
        Ok(EnrollmentStatus {
            is_coordinator: self.network.credential.coordinator_signature.is_some(),
            is_applicant: self.network.credential.is_applicant(),
            pending_count: self.transact(|it| Links::new(*it.gate).count_all_pending())?,
            own_request: self.describe_own_request()?,
        })
    }

    /// Adopts an approved credential, and decides the requests that need no person.
    pub(crate) fn run_enrollment_work(&mut self) -> Result<(), Error> {
        // After a failure it waits for the next request or start, so it cannot starve the groups' work.
        self.memory.work.set_enrollment_work_flag(false);
        self.update_credential()?;
        for id in self.transact(|it| Links::new(*it.gate).list_ids_with_pending())? {
            self.decide_automatically(id)?;
        }
        Ok(())
    }
}

/// Returns what two people compare to tell the sender of a request from another with the same name.
fn format_verification_code(device: DeviceId) -> String {
    let digits = device.to_string().to_uppercase();
    format!("{} {} {}", &digits[..4], &digits[4..8], &digits[8..12])
}
