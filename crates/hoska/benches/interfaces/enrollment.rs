//! Times the routes and commands for enrollment links and off-boarding.

use hoska::process::DeviceProcess;
use hoska_device::model::*;

use crate::Result;
use crate::fixture::{Fixture, build_group};
use crate::timer::{RUN_COUNT, Timer};

pub fn time_enrollment(timer: &Timer, fixture: &Fixture) -> Result {
    let device = &fixture.device;
    let group_ids = vec![device.create_group(&build_group("Enrolled", &[]))?];
    let settings = NewEnrollmentLink { group_ids, ..NewEnrollmentLink::default() };
    let time_command = |command: &str, get_arguments: &dyn Fn(usize) -> String| {
        timer.time(&format!("hoska enroll {command}"), |index| {
            fixture.run_command(format!("enroll {command} {}", get_arguments(index)).trim_end())
        })
    };
    timer.time("POST /v1/enrollment/links", |_| Ok(device.create_enrollment_link(&settings)?))?;
    time_command("create-link", &|_| "Enrolled".into())?;
    let links = device.list_enrollment_links()?;
    let (link_id, link) = (links[0].link_id, &links[0].link);
    timer.time("POST /v1/enrollment/preview", |_| {
        Ok(device.preview_enrollment_link(link.clone())?)
    })?;

    let mut applicants: Vec<DeviceProcess> = Vec::new();
    for index in 0..4 * RUN_COUNT {
        let directory = fixture.get_path(&format!("applicant-{index}"));
        let applicant = crate::fixture::start_user(&fixture.cluster, &directory)?;
        applicant.request_enrollment(link.clone())?;
        device.import_events(applicant.export_events(0)?.reader)?;
        applicants.push(applicant);
    }
    timer.time("POST /v1/enrollment/request", |index| {
        Ok(applicants[index].request_enrollment(links[1].link.clone())?)
    })?;
    timer.time("GET /v1/enrollment", |_| Ok(device.get_enrollment_status()?))?;
    timer.time("GET /v1/enrollment/links", |_| Ok(device.list_enrollment_links()?))?;
    let path = "/v1/enrollment/links/{link_id}";
    timer
        .time(&format!("GET {path}/requests"), |_| Ok(device.list_enrollment_requests(link_id)?))?;
    time_command("status", &|_| String::new())?;
    time_command("links", &|_| String::new())?;
    time_command("requests", &|_| link_id.to_string())?;

    let requests = device.list_enrollment_requests(link_id)?;
    let get_id = |round: usize, index: usize| requests[round * RUN_COUNT + index].device_id;
    timer.time(&format!("POST {path}/approve"), |index| {
        Ok(device.approve_enrollments(link_id, vec![get_id(0, index)])?)
    })?;
    timer.time(&format!("POST {path}/decline"), |index| {
        Ok(device.decline_enrollments(link_id, vec![get_id(1, index)])?)
    })?;
    time_command("approve", &|index| format!("{link_id} {}", get_id(2, index)))?;
    time_command("decline", &|index| format!("{link_id} {}", get_id(3, index)))?;
    timer.time(&format!("DELETE {path}"), |index| {
        Ok(device.revoke_enrollment_link(links[index].link_id)?)
    })?;
    time_command("revoke-link", &|index| links[RUN_COUNT + index].link_id.to_string())?;
    let create_link = |_| Ok(applicants[0].create_enrollment_link(&NewEnrollmentLink::default())?);
    let other_links = (0..RUN_COUNT).map(create_link).collect::<Result<Vec<_>>>()?;
    time_command("join", &|index| other_links[index].link.clone())
}

pub fn time_offboarding(timer: &Timer, fixture: &Fixture) -> Result {
    let directory = fixture.get_path("offboarded");
    let leaver = crate::fixture::start_user(&fixture.cluster, &directory)?.get_identity()?;
    let admin_directory = fixture.get_path("offboarding-admin");
    let mut admin = crate::fixture::start_user(&fixture.cluster, &admin_directory)?;
    admin.restart(false)?;
    admin.create_group(&build_group("Offboarded", leaver.contact.as_slice()))?;
    let arguments = format!("{} --data-dir network", leaver.user_id.ok_or("no user")?);
    timer.time_once("hoska network offboard", || {
        fixture.run_command(&format!("network offboard {arguments}"))
    })?;
    fixture.run_command("network publish --data-dir network")?;
    let read_status = || fixture.run_command(&format!("network offboard-status {arguments}"));
    hoska::poll::wait_until("the removal is reported", std::time::Duration::from_secs(60), || {
        Ok(read_status().ok())
    })?;
    timer.time("hoska network offboard-status", |_| read_status())?;
    timer.time("GET /v1/offboardings", |_| Ok(admin.list_offboardings()?))
}
