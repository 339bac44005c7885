//! Times HTTP routes, from the request to the last byte of the response.

use std::io::{self, BufRead, BufReader};

use hoska::client::Client;
use hoska_device::model::*;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::{Request, header};

use crate::Result;
use crate::fixture::{Fixture, build_group, build_message, seal_drafts, start_user};
use crate::timer::{RUN_COUNT, Timer};

struct Routes<'a> {
    timer: &'a Timer,
    fixture: &'a Fixture,
    agent: Agent,
}

impl<'a> Routes<'a> {
    fn new(timer: &'a Timer, fixture: &'a Fixture) -> Self {
        Self { timer, fixture, agent: Agent::config_builder().proxy(None).build().new_agent() }
    }

    /// `route` is a method and a path, in which `{group_id}` stands for the large group.
    fn send_request(&self, route: &str, body: &[u8]) -> Result {
        let route = route.replace("{group_id}", &self.fixture.group_id.to_string());
        let (method, path) = route.split_once(' ').ok_or("route has no method")?;
        let endpoint = self.fixture.device.endpoint();
        let request = Request::builder()
            .method(method)
            .uri(format!("{}{path}", endpoint.url))
            .header(header::AUTHORIZATION, format!("Bearer {}", endpoint.token));
        let response = self.agent.run(request.body(body)?)?;
        io::copy(&mut response.into_body().into_reader(), &mut io::sink())?;
        Ok(())
    }

    fn time(&self, route: &str, body: impl AsRef<[u8]>) -> Result {
        self.timer.time(route, |_| self.send_request(route, body.as_ref()))
    }

    /// Sends another body in each run.
    fn time_bodies(&self, route: &str, build_body: impl Fn(usize) -> Value) -> Result {
        self.timer
            .time(route, |index| self.send_request(route, build_body(index).to_string().as_bytes()))
    }

    /// Replaces `parameter` in the path with another value in each run.
    fn time_paths(
        &self,
        route: &str,
        parameter: &str,
        get_value: impl Fn(usize) -> String,
    ) -> Result {
        self.timer.time(route, |index| {
            self.send_request(&route.replace(parameter, &get_value(index)), &[])
        })
    }
}

pub fn time_reads(timer: &Timer, fixture: &Fixture) -> Result {
    let (routes, device) = (Routes::new(timer, fixture), &fixture.device);
    let middle_sequence = device.get_status()?.sequence / 2;
    for route in [
        "GET /v1/me",
        "GET /v1/connectivity",
        "GET /v1/devices",
        "GET /v1/groups",
        "GET /v1/groups/{group_id}",
        "GET /v1/groups/{group_id}/messages?order=descending&limit=50",
        "GET /v1/groups/{group_id}/messages?limit=1000",
        &format!("GET /v1/feed?limit=500&after={middle_sequence}"),
        "GET /v1/status",
        "GET /v1/held",
        "GET /v1/held/expired",
        "GET /v1/client-key",
        "GET /v1/openapi.json",
    ] {
        routes.time(route, [])?;
    }
    let event_id = get_newest_message(device, fixture.group_id)?;
    for route in ["GET /v1/groups/{group_id}/messages/{event_id}", "GET /v1/events/{event_id}"] {
        routes.time_paths(route, "{event_id}", |_| event_id.to_string())?;
    }
    timer.time("GET /v1/feed (first entry of a stream)", |_| {
        Ok(device.follow_feed(middle_sequence)?.next().transpose()?)
    })?;

    let members = device.get_group(fixture.group_id)?.members;
    let contacts: Vec<_> = members.into_iter().map(|member| member.contact).collect();
    routes.time("POST /v1/rosters/parse", contacts.join("\n"))?;
    routes.time("POST /v1/contacts/parse", json!({ "text": contacts.join("\n") }).to_string())?;
    routes.time("POST /v1/locations/parse", r#"{"text": "N 23.81 E 90.41"}"#)?;
    let search = json!({ "query": "elo", "names": vec!["Élodie Ba"; contacts.len()] });
    routes.time("POST /v1/names/match", search.to_string())?;
    routes.time("POST /v1/qr-codes/encode", json!({ "text": contacts[0] }).to_string())?;
    routes.time("POST /v1/qr-codes/decode?width=640&height=480", vec![0; 640 * 480])
}

pub fn time_writes(timer: &Timer, fixture: &Fixture) -> Result {
    let routes = Routes::new(timer, fixture);
    time_membership(&routes, fixture)?;
    time_operations(&routes, fixture)?;

    let device = &fixture.device;
    routes.time("GET /v1/pending-exclusions", [])?;
    let fields = CompositionFields { text: "text".into(), ..CompositionFields::default() };
    device.set_composition(fixture.group_id, &fields)?;
    routes.time_bodies(
        "POST /v1/groups/{group_id}/composition/copy",
        |index| json!({ "composition_id": format!("copy-{index}") }),
    )?;
    routes.time("GET /v1/groups/{group_id}/compositions", [])?;
    routes.time("POST /v1/groups/{group_id}/files?name=1-MiB", vec![0; 1 << 20])?;
    seal_drafts(device)?;
    let empty_export = json!({ "after": device.get_status()?.sequence }).to_string();
    timer.time("POST /v1/export (only the held events)", |_| {
        routes.send_request("POST /v1/export", empty_export.as_bytes())
    })?;
    let event_id = get_newest_message(device, fixture.group_id)?;
    let route = "GET /v1/groups/{group_id}/messages/{event_id}/attachment";
    routes.time_paths(route, "{event_id}", |_| event_id.to_string())?;
    let lines = BufReader::new(device.export_events(0)?.reader).lines();
    let lines = lines.take(100).collect::<io::Result<Vec<_>>>()?.join("\n");
    timer.time("POST /v1/import (100 duplicates)", |_| {
        routes.send_request("POST /v1/import", lines.as_bytes())
    })?;

    let [key, secret, scalar] = [87, 22, 43].map(|length| "A".repeat(length));
    let subscription = json!({ "endpoint": "https://push.invalid/", "p256dh": key, "auth": secret, "signing_key": scalar });
    routes.time("PUT /v1/push-subscription", subscription.to_string())?;
    routes.time("PUT /v1/power-mode", json!({ "is_low_power": false }).to_string())?;
    routes.time("POST /v1/groups/{group_id}/read", [])?;
    routes.time("POST /v1/groups/{group_id}/messages", json!(build_message()).to_string())?;
    let batch = json!({ "messages": vec![build_message(); MAX_PAGE_LENGTH] });
    routes.time("POST /v1/groups/{group_id}/messages/batch", batch.to_string())?;
    routes.time("GET /v1/groups/{group_id}/operations", [])?;
    timer.time("GET /v1/status (50000 drafts)", |_| routes.send_request("GET /v1/status", &[]))
}

fn get_newest_message(device: &Client, group_id: GroupId) -> Result<EventId> {
    Ok(device.list_messages(group_id, None, Order::Descending, 1)?.messages[0].event_id)
}

fn time_membership(routes: &Routes<'_>, fixture: &Fixture) -> Result {
    let (user_ids, contacts): (Vec<_>, Vec<_>) =
        fixture.create_users(2 * RUN_COUNT)?.into_iter().unzip();
    routes.time("POST /v1/groups", json!(build_group("New", &contacts)).to_string())?;
    routes.time_bodies(
        "POST /v1/groups/{group_id}/members",
        |index| json!({ "contacts": [contacts[index], contacts[RUN_COUNT + index]] }),
    )?;
    for (route, offset) in [
        ("DELETE /v1/groups/{group_id}/members/{user_id}", 0),
        ("DELETE /v1/users/{user_id}/memberships", RUN_COUNT),
    ] {
        routes.time_paths(route, "{user_id}", |index| user_ids[offset + index].to_string())?;
    }
    let siblings = fixture.create_unlinked_devices()?;
    routes.time_bodies("POST /v1/devices", |index| json!({ "link_request": siblings[index].1 }))?;
    let get_device_id = |index: usize| siblings[index].0.to_string();
    routes.time_paths("DELETE /v1/devices/{device_id}", "{device_id}", get_device_id)
}

fn time_operations(routes: &Routes<'_>, fixture: &Fixture) -> Result {
    // Only a failed operation can be deleted, and a draft fails when its sender is removed.
    let (device, admin) =
        (&fixture.device, start_user(&fixture.cluster, &fixture.get_path("admin"))?);
    let Identity { user_id, contact, .. } = device.get_identity()?;
    let group_id = admin.create_group(&build_group("Former", contact.as_slice()))?;
    device.import_events(admin.export_events(0)?.reader)?;
    let operation_ids = device.send_batch(group_id, vec![build_message(); RUN_COUNT])?;
    admin.remove_member(group_id, user_id.ok_or(hoska_device::Error::NotLinked)?, None)?;
    device.import_events(admin.export_events(0)?.reader)?;
    seal_drafts(device)?;
    for route in ["GET /v1/operations/{operation_id}", "DELETE /v1/operations/{operation_id}"] {
        routes.time_paths(route, "{operation_id}", |index| operation_ids[index].to_string())?;
    }
    Ok(())
}
