//! `hoska enroll`.

use clap::{Args, Subcommand};
use hoska::Error;
use hoska::api::enrollment::{EnrollmentLinkList, EnrollmentRequestList, RequestSelection};
use hoska::client::Client;
use hoska_device::model::{
    DeviceId, EnrollmentLink, EnrollmentRequest, LinkId, LinkKind, NewEnrollmentLink, OwnRequest,
    RequestState,
};
use jiff::tz::TimeZone;
use serde_json::json;

use super::connection::DataDirectory;
use super::lookup::{find_group, find_unique};
use super::message_printer::format_time;
use super::output::{Output, abbreviate_id, format_variant};

#[derive(Subcommand)]
pub enum EnrollCommand {
    /// Print a link with which people, or another device of this user, ask to join
    CreateLink(CreateLinkCommand),
    /// List the links that this device has created
    Links(DataDirectory),
    /// Refuse a link's pending and later requests. Those who were approved stay.
    RevokeLink(ExistingLink),
    /// List the requests to a link
    Requests(ExistingLink),
    /// Give applicants their credentials, and add them to the link's groups
    Approve(Selection),
    /// Tell applicants that they are not admitted
    Decline(Selection),
    /// Ask to join with a link. A new device uses `hoska init --enroll` instead.
    Join {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// The link from a coordinator
        link: String,
    },
    /// Show the state of this device's own request, and how many others wait for it
    Status(DataDirectory),
}

#[derive(Args)]
pub struct CreateLinkCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The groups that an approved person joins
    #[arg(value_name = "GROUP")]
    groups: Vec<String>,
    /// The link's name, which applicants see
    #[arg(long, default_value = "")]
    label: String,
    /// The most approvals [default: 100]
    #[arg(long, value_name = "COUNT")]
    max_uses: Option<u32>,
    /// How long the link takes requests, at most 90 days [default: 168]
    #[arg(long, value_name = "COUNT")]
    hours: Option<u32>,
    /// Admit everybody who has the link, also if it leaks
    #[arg(long)]
    approve_automatically: bool,
    /// The address of the browser app, so that a phone's camera opens the link there
    #[arg(long, value_name = "URL")]
    app_url: Option<String>,
    /// Add one device to this user. The link lasts for ten minutes
    #[arg(long, conflicts_with_all = ["groups", "max_uses", "approve_automatically"])]
    device: bool,
}

#[derive(Args)]
pub struct ExistingLink {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The link's label, its ID or a prefix of its ID
    link: String,
}

#[derive(Args)]
pub struct Selection {
    #[command(flatten)]
    link: ExistingLink,
    /// The name of an applicant, or its verification code
    #[arg(value_name = "APPLICANT", required_unless_present = "all")]
    applicants: Vec<String>,
    /// Select every pending request. An approval omits those that have a warning
    #[arg(long, conflicts_with = "applicants")]
    all: bool,
}

impl EnrollCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        match self {
            Self::CreateLink(command) => command.run(output),
            Self::Links(data_directory) => {
                let links = data_directory.connect()?.list_enrollment_links()?;
                let lines = Vec::from_iter(links.iter().map(format_link));
                output.print(&EnrollmentLinkList { links }, lines)
            }
            Self::RevokeLink(ExistingLink { data_directory, link }) => {
                let connection = data_directory.connect()?;
                let link_id = find_link(&connection, &link)?;
                connection.revoke_enrollment_link(link_id)?;
                output.print(&json!({ "link_id": link_id }), [format!("Revoked {link_id}")])
            }
            Self::Requests(ExistingLink { data_directory, link }) => {
                let connection = data_directory.connect()?;
                let requests =
                    connection.list_enrollment_requests(find_link(&connection, &link)?)?;
                let lines = Vec::from_iter(requests.iter().map(format_request));
                output.print(&EnrollmentRequestList { requests }, lines)
            }
            Self::Approve(selection) => selection.decide(RequestState::Approved, output),
            Self::Decline(selection) => selection.decide(RequestState::Declined, output),
            Self::Join { data_directory, link } => {
                let connection = data_directory.connect()?;
                let request = connection.request_enrollment(link)?;
                connection.note_pending_upload(output);
                output.print(&request, [format_own_request(&request)])
            }
            Self::Status(data_directory) => {
                let status = data_directory.connect()?.get_enrollment_status()?;
                let lines = [
                    format!("Coordinator:  {}", if status.is_coordinator { "yes" } else { "no" }),
                    format!("To approve:   {}", status.pending_count),
                ];
                let own_line = status.own_request.as_ref().map(format_own_request);
                output.print(&status, lines.into_iter().chain(own_line))
            }
        }
    }
}

impl CreateLinkCommand {
    fn run(self, output: Output) -> Result<(), Error> {
        let connection = self.data_directory.connect()?;
        let group_ids = self.groups.iter().map(|query| find_group(&connection, query));
        let link = connection.create_enrollment_link(&NewEnrollmentLink {
            kind: if self.device { LinkKind::Device } else { LinkKind::Person },
            label: self.label,
            group_ids: group_ids.collect::<Result<_, _>>()?,
            max_uses: self.max_uses,
            lifetime_seconds: self.hours.map(|hours| u64::from(hours) * 3600),
            approves_automatically: self.approve_automatically,
            app_url: self.app_url,
        })?;
        output.print_note(format_link(&link));
        output.print_note("Only this device gets the requests, while `hoska device` runs.");
        output.print(&link, [&link.link])
    }
}

impl Selection {
    fn decide(self, decision: RequestState, output: Output) -> Result<(), Error> {
        let connection = self.link.data_directory.connect()?;
        let link_id = find_link(&connection, &self.link.link)?;
        let mut requests = connection.list_enrollment_requests(link_id)?;
        requests.retain(|request| request.state == RequestState::Pending);
        let list_candidates = || Ok(requests.iter().map(|it| (it.device_id, it.name.clone())));
        let named_ids = self.applicants.iter().map(|query| {
            // A name that imitates a code must not capture it, so the digits are looked up as an ID.
            let is_code = requests.iter().any(|it| it.verification_code == *query);
            let query = if is_code { query.replace(' ', "") } else { query.clone() };
            find_unique("pending request", &query, list_candidates)
        });
        let mut device_ids = named_ids.collect::<Result<Vec<DeviceId>, _>>()?;
        let is_approval = decision == RequestState::Approved;
        for request in requests.iter().filter(|_| self.all) {
            match request.warning.is_some() && is_approval {
                true => output.print_note(format_args!("Skipped {}", format_request(request))),
                false => device_ids.push(request.device_id),
            }
        }
        match is_approval {
            true => connection.approve_enrollments(link_id, device_ids.clone())?,
            false => connection.decline_enrollments(link_id, device_ids.clone())?,
        }
        connection.note_pending_upload(output);
        let line = format!("Requests {}: {}", format_variant(&decision), device_ids.len());
        output.print(&RequestSelection { device_ids }, [line])
    }
}

fn find_link(client: &Client, query: &str) -> Result<LinkId, Error> {
    find_unique("enrollment link", query, || {
        Ok(client.list_enrollment_links()?.into_iter().map(|link| (link.link_id, link.label)))
    })
}

fn format_link(link: &EnrollmentLink) -> String {
    let EnrollmentLink { label, approved_count, max_uses, pending_count, .. } = link;
    format!(
        "{}  {:7}  until {}  {approved_count} of {max_uses} used, {pending_count} pending  {label}{}",
        abbreviate_id(link.link_id),
        format_variant(&link.state),
        format_time(&TimeZone::system(), link.expires_at_ms),
        link.error.as_ref().map_or(String::new(), |it| format!("  STOPPED: {it}")),
    )
}

/// The name comes last, because the applicant has chosen it.
fn format_request(request: &EnrollmentRequest) -> String {
    let warning = request.warning.as_ref().map_or(String::new(), |it| format!("(WARNING: {it})  "));
    let state = format_variant(&request.state);
    format!("{}  {state:12}  {warning}{}", request.verification_code, request.name)
}

fn format_own_request(request: &OwnRequest) -> String {
    let OwnRequest { link, state, verification_code } = request;
    format!(
        "Enrollment:   {}. Code {verification_code}, link from {}",
        state.describe(),
        link.issuer_name
    )
}
