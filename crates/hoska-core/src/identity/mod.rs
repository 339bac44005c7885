//! The user's devices: linking, revoking, resetting and recovering them.

pub(crate) mod device_labels;
pub(crate) mod devices;
pub(crate) mod dismissals;
pub(crate) mod expected_user;
pub(crate) mod recovery;
pub(crate) mod resets;
pub(crate) mod sibling_notices;
