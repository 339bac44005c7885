//! The texts that users and their programs keep outside any store.

use std::path::Path;

use hoska::process::DeviceProcess;
use hoska_device::model::{DeviceId, Role, UserId};
use serde::{Deserialize, Serialize};

use crate::support::command::{format_path, run_json, run_with_input};
use crate::support::{DeviceExt, OFFLINE, get_binary};

/// The output of `hoska init` for a user and for an unlinked device. Their stores are not kept.
#[derive(Serialize, Deserialize)]
pub struct IdentityTexts {
    user: UserTexts,
    unlinked_device: DeviceTexts,
}

#[derive(Serialize, Deserialize)]
struct UserTexts {
    user_id: UserId,
    contact: String,
    recovery_key: String,
}

#[derive(Serialize, Deserialize)]
struct DeviceTexts {
    device_id: DeviceId,
    link_request: String,
}

impl IdentityTexts {
    pub fn create(work_directory: &Path, network_file: &Path) -> Self {
        let run_init = |name, mode| {
            run_json(
                &work_directory.join(name),
                &["init", mode, "--network", format_path(network_file)],
            )
        };
        Self {
            user: serde_json::from_value(run_init("Esi", "--name=Esi")).unwrap(),
            unlinked_device: serde_json::from_value(run_init("unlinked", "--link")).unwrap(),
        }
    }

    /// Checks that each text is accepted, and stands for the same user or device as before.
    pub fn check(&self, work_directory: &Path, network_file: &Path, other_user: &DeviceProcess) {
        let Self { user, unlinked_device } = self;
        let store = work_directory.join("recovered");
        let init = ["init", "--recover", "--name=Esi", "--network", format_path(network_file)];
        run_with_input(&store, &init, &user.recovery_key).expect_success();
        let recovered = DeviceProcess::start(get_binary(), &store, OFFLINE).unwrap();
        assert_eq!(recovered.get_user_id(), user.user_id);
        let device_id = recovered.link_device(unlinked_device.link_request.clone()).unwrap();
        assert_eq!(device_id, unlinked_device.device_id);

        let group_id = other_user.create_group_with("Contacts", &[]);
        other_user.add_members(group_id, vec![user.contact.clone()], Role::Member).unwrap();
        // A migrated store queues the addition until a sync or an export.
        other_user.export_lines(0).unwrap();
        let members = other_user.get_group(group_id).unwrap().members;
        assert!(members.iter().any(|member| member.user_id == user.user_id), "{members:?}");
    }
}
