//! The HTTP API's access control, errors and streams.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::{fs, thread};

use hoska::api::MAX_BODY_SIZE;
use hoska::client::Client;
use hoska::endpoint::{ENDPOINT_FILE, Endpoint};
use hoska::{ErrorBody, ErrorCode};
use hoska_device::model::*;
use hoska_device::{Engine, Environment};
use serde_json::Value;
use ureq::http::{Request, Response};
use ureq::{Agent, Body};

use crate::support::command::run_command;
use crate::support::device::build_message;
use crate::support::{DeviceExt, Fixture, OFFLINE};

/// Sends `request_line`, a method and a path. `headers` override the valid `Authorization`.
fn send_request(
    device: &Client,
    request_line: &str,
    headers: &[(&'static str, &str)],
    body: &str,
) -> Response<Body> {
    let (Endpoint { url, token, .. }, (method, path)) =
        (device.endpoint(), request_line.split_once(' ').unwrap());
    let builder = Request::builder().method(method).uri(format!("{url}{path}"));
    let mut request =
        builder.header("authorization", format!("Bearer {token}")).body(body).unwrap();
    for &(name, value) in headers {
        request.headers_mut().insert(name, value.parse().unwrap());
    }
    let config = Agent::config_builder().proxy(None).http_status_as_error(false).build();
    config.new_agent().run(request).unwrap()
}

#[track_caller]
fn expect_error(mut response: Response<Body>, status: u16, code: ErrorCode, cause: &str) {
    let text = response.body_mut().read_to_string().unwrap();
    let ErrorBody { error } = serde_json::from_str(&text).expect(&text);
    assert_eq!((response.status().as_u16(), error.code), (status, code), "{text}");
    assert!(error.message.contains(cause), "{text} lacks {cause:?}");
}

fn read_json(mut response: Response<Body>) -> Value {
    serde_json::from_reader(response.body_mut().as_reader()).unwrap()
}

/// Lists the method and path template of every operation in an OpenAPI document.
fn list_routes(document: &Value) -> BTreeSet<String> {
    let paths = document["paths"].as_object().unwrap().iter();
    paths
        .flat_map(|(path, item)| {
            let methods = item.as_object().unwrap().keys();
            methods.map(move |method| format!("{} {path}", method.to_uppercase()))
        })
        .collect()
}

#[test]
fn every_route_requires_the_token_and_a_local_origin() {
    let fixture = Fixture::start(2);
    let device = fixture.start_user("alice", OFFLINE);
    let document = read_json(send_request(&device, "GET /v1/openapi.json", &[], ""));
    let truncated_token = format!("Bearer {}", &device.endpoint().token[1..]);
    for route in list_routes(&document) {
        let route = route.replace(['{', '}'], "");
        for authorization in ["", "Bearer ", "Basic YTpi", &truncated_token] {
            let response = send_request(&device, &route, &[("authorization", authorization)], "");
            expect_error(response, 401, ErrorCode::Unauthorized, "Bearer");
        }
        let foreign_headers = [
            ("host", "rebound.example"),
            ("host", "127.0.0.1.example"),
            ("origin", "https://page.example"),
            ("origin", "http://127.0.0.1:1"),
            ("origin", "null"),
        ];
        for header in foreign_headers {
            let response = send_request(&device, &route, &[header], "");
            expect_error(response, 403, ErrorCode::ForbiddenOrigin, "must be");
        }
    }
    let own_origin = [("origin", device.endpoint().url.as_str())];
    assert_eq!(send_request(&device, "GET /v1/me", &own_origin, "").status(), 200);
}

#[test]
fn malformed_requests_get_an_error_that_names_the_cause_and_change_nothing() {
    use ErrorCode::*;
    let fixture = Fixture::start(2);
    let device = fixture.start_user("alice", OFFLINE);
    let group_id = device.create_group_with("Shelter", &[]);
    let status = device.wait_for_cascade();

    let (unknown_id, messages) = ("0".repeat(64), format!("/v1/groups/{group_id}/messages"));
    let (send, send_batch) = (format!("POST {messages}"), format!("POST {messages}/batch"));
    let long_text = format!(r#"{{"text":"{}"}}"#, "x".repeat(MAX_TEXT_LENGTH + 1));
    let long_batch =
        format!(r#"{{"messages":[{}]}}"#, [r#"{"text":"x"}"#; MAX_PAGE_LENGTH + 1].join(","));
    let partly_valid_batch = format!(r#"{{"messages":[{{"text":"valid"}},{long_text}]}}"#);
    let cases: &[(&str, &str, u16, ErrorCode, &str)] = &[
        ("GET /v1/nothing", "", 404, NotFound, "/v1/nothing"),
        ("PUT /v1/groups", "", 405, MethodNotAllowed, "PUT"),
        ("GET /v1/groups/%ff", "", 400, InvalidArgument, "group_id"),
        ("GET /v1/groups/abc", "", 400, InvalidArgument, "64 hexadecimal digits"),
        (&format!("GET /v1/groups/{unknown_id}"), "", 404, NotFound, " 000000000000 was"),
        (&format!("GET /v1/events/{unknown_id}"), "", 404, NotFound, " 000000000000 was"),
        ("GET /v1/feed?after=-1", "", 400, InvalidArgument, "after"),
        ("GET /v1/feed?limit=0", "", 400, InvalidArgument, "limit"),
        ("GET /v1/held?limit=10001", "", 400, InvalidArgument, "limit"),
        (&format!("GET {messages}?cursor=x"), "", 400, InvalidArgument, "cursor"),
        (&format!("GET {messages}?order=up"), "", 400, InvalidArgument, "order"),
        (&send, "", 400, InvalidArgument, "text"),
        (&send, r#"{"text":"#, 400, InvalidArgument, "JSON"),
        (&send, r#"{"text":7}"#, 400, InvalidArgument, "text"),
        (&send, r#"{"text":"\ud800"}"#, 400, InvalidArgument, "text"),
        (&send, r#"{"text":"a","parent":"b"}"#, 400, InvalidArgument, "parent"),
        (&send, &"[".repeat(100_000), 400, InvalidArgument, "JSON"),
        (&send, r#"{"text":"a","idempotency_key":""}"#, 400, InvalidArgument, "idempotency_key"),
        (&send, "\u{feff}{}", 400, InvalidArgument, "missing field"),
        (&send, &long_text, 400, InvalidArgument, "text"),
        (&send, &" ".repeat(3 * MAX_BODY_SIZE), 413, BodyTooLarge, "limit"),
        (&send_batch, &long_batch, 400, InvalidArgument, "messages"),
        (&send_batch, &partly_valid_batch, 400, InvalidArgument, "text"),
        ("POST /v1/groups", r#"{"name":"a","contacts":["b"]}"#, 400, InvalidArgument, "contact"),
        ("POST /v1/devices", r#"{"link_request":"a"}"#, 400, InvalidArgument, "link"),
        ("POST /v1/backup", r#"{"directory":"a"}"#, 400, InvalidArgument, "absolute"),
    ];
    for &(request_line, body, status, code, cause) in cases {
        println!("{request_line} {body:.40}");
        expect_error(send_request(&device, request_line, &[], body), status, code, cause);
    }
    for error in
        [device.read_feed(u64::MAX, 1).unwrap_err(), device.export_lines(u64::MAX).unwrap_err()]
    {
        assert!(error.to_string().contains("another copy"), "{error}");
    }
    assert_eq!(device.get_status().unwrap(), status);
}

#[test]
fn event_stream_resumes_without_gaps_and_follows_new_entries() {
    let fixture = Fixture::start(2);
    let device = fixture.start_user("alice", OFFLINE);
    let group_id = device.create_group_with("Shelter", &[]);
    let send_batch = || {
        device.send_batch(group_id, vec![build_message("text"); 700]).unwrap();
        device.seal_drafts();
    };
    send_batch();
    let stream = device.follow_feed(0).unwrap();
    send_batch();
    let feed = device.read_checked_feed();
    assert!(stream.take(feed.len()).map(Result::unwrap).eq(feed.iter().cloned()));

    let last_id = feed[9].sequence.to_string();
    let headers = [("accept", "text/event-stream"), ("last-event-id", &last_id)];
    let response = send_request(&device, "GET /v1/feed?after=0", &headers, "");
    let mut lines = BufReader::new(response.into_body().into_reader()).lines().map(Result::unwrap);
    assert_eq!(
        lines.find(|line| line.starts_with("id:")),
        Some(format!("id: {}", feed[10].sequence))
    );
}

#[test]
fn descending_pages_and_incremental_exports_cover_everything_once() {
    let fixture = Fixture::start(2);
    let device = fixture.start_user("alice", OFFLINE);
    let group_id = device.create_group_with("Shelter", &[]);
    let (mut sequence, mut lines) = (0, Vec::new());
    for _ in 0..3 {
        device.send_batch(group_id, vec![build_message("text"); 300]).unwrap();
        assert_eq!(device.list_unsaved_operations(group_id).unwrap()[0].group_id, group_id);
        let export = device.export_events(sequence).unwrap();
        lines.extend(BufReader::new(export.reader).lines().map(Result::unwrap));
        sequence = export.sequence;
    }
    let mut all_lines = device.export_lines(0).unwrap();
    lines.sort();
    all_lines.sort();
    assert!(lines == all_lines, "incremental exports differ from a whole one");

    let (mut cursor, mut messages) = (Some(String::new()), Vec::new());
    while cursor.is_some() {
        let page =
            device.list_messages(group_id, cursor.as_deref(), Order::Descending, 77).unwrap();
        messages.extend(page.messages);
        cursor = page.next_cursor;
    }
    messages.reverse();
    assert_eq!(messages.len(), 900);
    assert!(messages == device.list_all_messages(group_id).unwrap(), "the orders differ");
}

#[test]
fn second_process_is_refused_and_leaves_the_first_reachable() {
    let fixture = Fixture::start(2);
    let mut device = fixture.start_user("alice", OFFLINE);
    let endpoint_file = device.data_directory.join(ENDPOINT_FILE);
    let contents = fs::read(&endpoint_file).unwrap();
    run_command(&device.data_directory, &["device", "--offline"]).expect_failure(5, "in use");
    assert_eq!(fs::read(&endpoint_file).unwrap(), contents);
    device.get_status().unwrap();

    let _open_stream = device.follow_feed(0).unwrap();
    assert!(device.process.stop().unwrap().success());
    assert!(!endpoint_file.exists());
}

#[test]
fn backup_under_load_is_a_consistent_prefix_and_keeps_the_store_locked() {
    let fixture = Fixture::start(2);
    let device = fixture.start_user("alice", OFFLINE);
    let group_id = device.create_group_with("Shelter", &[]);
    // Each batch is large enough to trigger a checkpoint.
    let send_batch = || {
        device.send_batch(group_id, vec![build_message("x".repeat(50_000)); 100]).unwrap();
        device.seal_drafts();
    };
    (0..8).for_each(|_| send_batch());
    thread::scope(|scope| {
        let backup =
            scope.spawn(|| device.create_backup(&fixture.get_path("backup"), None).unwrap());
        while !backup.is_finished() {
            send_batch();
        }
    });

    let read_key = |_| Ok(fixture.get_recovery_key("alice"));
    Engine::restore_backup(&fixture.get_path("backup"), &fixture.get_path("restored"), read_key)
        .unwrap();
    let restored = fixture.start_device("restored", OFFLINE);
    let (prefix, history) = (restored.get_history(group_id), device.get_history(group_id));
    assert!(prefix.len() >= 800 && history.starts_with(&prefix), "{} messages", prefix.len());
    assert!(device.read_checked_feed().starts_with(&restored.read_checked_feed()));
    let second_engine = Engine::open(&device.data_directory, Environment::default());
    assert!(matches!(second_engine, Err(hoska_device::Error::StoreLocked(_))));
}

#[test]
fn files_with_secrets_are_private() {
    let fixture = Fixture::start(2);
    let device = fixture.start_user("alice", OFFLINE);
    device.create_group_with("Shelter", &[]);
    device.create_backup(&fixture.get_path("backup"), None).unwrap();
    for directory in [&device.data_directory, &fixture.get_path("backup")] {
        for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
            let mode = entry.metadata().unwrap().permissions().mode() & 0o777;
            assert!(mode == 0o600 || entry.file_name() == "device.log", "{entry:?} has {mode:o}");
        }
    }
}

#[test]
fn openapi_document_is_closed_and_the_manual_lists_its_routes() {
    let document = serde_json::to_value(hoska::api::build_openapi_document()).unwrap();
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "schema {name} is missing");
    }
    let manual = include_str!("../../../../docs/api.md");
    for route in list_routes(&document) {
        assert!(manual.contains(&format!("`{route}`")), "docs/api.md lacks {route}");
    }
}

#[test]
fn feed_with_messages_has_each_text_although_large_texts_end_its_pages_early() {
    let fixture = Fixture::start(2);
    let device = fixture.start_user("alice", OFFLINE);
    let group_id = device.create_group_with("Shelter", &[]);
    for index in 0..80 {
        device.send_text(group_id, &format!("{index:02}").repeat(MAX_TEXT_LENGTH / 2));
    }
    device.seal_drafts();
    let entry_count = device.read_whole_feed().unwrap().len();
    let items = device.follow_messages(0).unwrap().take(entry_count);
    let streamed: Vec<_> = items.filter_map(|item| item.unwrap().message).collect();
    assert_eq!(streamed.len(), 80);
    assert!(streamed == device.list_all_messages(group_id).unwrap());
}

#[test]
fn feed_has_the_message_of_a_draft_once_in_either_order_of_its_copies() {
    let fixture = Fixture::start(2);
    let mut original = fixture.start_user("alice", OFFLINE);
    let group_id = original.create_group_with("Shelter", &[]);
    original.process.stop().unwrap();
    let copies = ["first", "second"].map(|name| fixture.start_copy(&original, name));
    let message = NewMessage { idempotency_key: Some("key".into()), ..NewMessage::default() };
    for device in &copies {
        device
            .send_message(group_id, &NewMessage { text: "draft".into(), ..message.clone() })
            .unwrap();
    }
    let exports = copies.each_ref().map(|device| device.export_lines(0).unwrap());
    for (device, lines) in copies.iter().zip(exports.iter().rev()) {
        device.import_lines(lines);
        let entry_count = device.read_whole_feed().unwrap().len();
        let items = device.follow_messages(0).unwrap().take(entry_count).map(Result::unwrap);
        let items = items.filter(|item| item.entry.kind == EventKind::Message);
        let flags = Vec::from_iter(items.map(|it| (it.entry.is_duplicate, it.message.is_some())));
        assert_eq!(flags, [(false, true), (true, false)]);
    }
}
