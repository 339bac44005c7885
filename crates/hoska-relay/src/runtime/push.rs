//! Runs the [`Registry`] with files and HTTPS, on the threads of the handshakes, which yield to
//! deliveries.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::http::StatusCode;
use hoska_wire::frame::{Refusal, RelayFrame};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::connect::Connector;
use super::event_loop::Command;
use crate::config::PushConfig;
use crate::files::{self, FileError};
use crate::message::{Client, ShardInput};
use crate::push::{
    PushInput, PushKeys, PushSender, Registration, RegistrationId, Registry, Urgency,
};
use crate::refusal::{OVERLOADED, UNAVAILABLE};

const DIRECTORY_NAME: &str = "push";
/// The queue is polled, so that a shard never has to wake this task.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const QUEUE_LENGTH: usize = 1 << 16;
/// Bounds the syncs that compete with those of the event log.
const SAVES_PER_TICK: usize = 5;
const MAX_QUEUED_SAVES: usize = 1024;
/// Their descriptors are among those that are reserved for the store and the links.
const MAX_REQUEST_COUNT: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const SECONDS_PER_DAY: u64 = 24 * 3600;

struct Notifier {
    relay: Connector,
    config: PushConfig,
    directory: PathBuf,
    sender: Arc<PushSender>,
    registry: Registry,
    /// The files to write or remove, each with the device that waits for it.
    saves: VecDeque<(RegistrationId, Option<Client>)>,
    requests: JoinSet<(RegistrationId, Urgency, io::Result<StatusCode>)>,
}

impl Connector {
    /// Starts to accept registrations, and returns the task that serves them.
    pub fn start_push(
        self,
        config: PushConfig,
        data_dir: &Path,
    ) -> impl Future<Output = ()> + use<> {
        let (queue, inputs) = mpsc::channel(QUEUE_LENGTH);
        _ = self.context.push_queue.set(queue);
        let directory = data_dir.join(DIRECTORY_NAME);
        async move {
            let arguments = (config.contact.clone(), directory.clone());
            let load = move || (PushSender::new(arguments.0), read_registrations(&arguments.1));
            let Ok((sender, registrations)) = spawn_blocking(load).await else { return };
            let (sender, (registry, saves, requests)) = (sender.into(), Default::default());
            let notifier =
                Notifier { relay: self, config, directory, sender, registry, saves, requests };
            notifier.run(registrations, inputs).await;
        }
    }
}

fn read_registrations(directory: &Path) -> Vec<Registration> {
    let paths = directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let read_registration = |path: PathBuf| {
        let registration: Registration = files::read_json(&path)?;
        files::check_version(&path, registration.format_version, Registration::FORMAT_VERSION)?;
        Ok::<_, FileError>(registration)
    };
    let results =
        paths.filter(|path| path.extension() == Some("json".as_ref())).map(read_registration);
    // A parser's error could quote a key. The app registers again when it is next opened.
    results
        .filter_map(|it| {
            it.inspect_err(|_| tracing::warn!("ignoring an invalid file in {DIRECTORY_NAME}/")).ok()
        })
        .collect()
}

fn get_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Notifier {
    async fn run(mut self, saved: Vec<Registration>, mut inputs: mpsc::Receiver<PushInput>) {
        for registration in saved {
            let id = registration.get_id();
            match self.register(registration) {
                Ok(_) => self.registry.record_save(id),
                Err(_) => self.remove_registration(id),
            }
        }
        let mut previous_day = 0;
        loop {
            let day = get_unix_seconds() / SECONDS_PER_DAY;
            if std::mem::replace(&mut previous_day, day) != day {
                self.registry
                    .list_expired(day)
                    .into_iter()
                    .for_each(|id| self.remove_registration(id));
            }
            for input in std::iter::from_fn(|| inputs.try_recv().ok()).take(QUEUE_LENGTH) {
                match input {
                    PushInput::Event(topic, urgency) => self.registry.record_event(topic, urgency),
                    PushInput::Register(client, registration, _permit) => {
                        self.handle_registration(client, Registration { day, ..*registration });
                    }
                }
            }
            self.update_watched_topics();
            self.finish_requests();
            self.start_requests();
            self.save_files().await;
            self.relay.context.metrics.push_subscriptions.set(self.registry.len() as i64);
            sleep(TICK_INTERVAL).await;
        }
    }

    fn handle_registration(&mut self, client: Client, registration: Registration) {
        let id = registration.get_id();
        if self.saves.len() >= MAX_QUEUED_SAVES && self.registry.get(id) != Some(&registration) {
            return self.respond(client, Err(OVERLOADED));
        }
        match self.register(registration) {
            Ok(false) if self.saves.len() >= MAX_QUEUED_SAVES => {
                self.respond(client, Err(OVERLOADED))
            }
            Ok(false) => self.saves.push_back((id, Some(client))),
            result => self.respond(client, result.map(drop)),
        }
    }

    fn register(&mut self, registration: Registration) -> Result<bool, Refusal> {
        let previous = self.registry.get(registration.get_id());
        if previous.is_none_or(|previous| previous.subscription != registration.subscription) {
            let keys = PushKeys::parse(&registration.subscription)
                .ok_or_else(|| Refusal::Invalid("the push subscription is malformed".into()))?;
            if !self.config.services.iter().any(|service| service.has_endpoint(&keys.endpoint)) {
                return Err(Refusal::Invalid("the relay does not permit this push service".into()));
            }
        }
        self.registry.register(registration)
    }

    fn remove_registration(&mut self, id: RegistrationId) {
        self.registry.remove(id);
        self.saves.push_back((id, None));
    }

    fn respond(&self, client: Client, result: Result<(), Refusal>) {
        let input = ShardInput::Response(client.connection, RelayFrame::PushRegistered(result));
        self.relay.mailboxes.shards[client.shard].send(Command::Input(input));
    }

    fn update_watched_topics(&mut self) {
        let (shards, mut changes) = (&self.relay.mailboxes.shards, BTreeMap::<_, Vec<_>>::new());
        for (topic, is_watched) in self.registry.take_changed_topics() {
            let index = usize::from(topic.0[0]) % shards.len();
            changes.entry((index, is_watched)).or_default().push(topic);
        }
        for ((index, is_watched), topics) in changes {
            shards[index].send(Command::Input(ShardInput::WatchTopics { topics, is_watched }));
        }
    }

    fn start_requests(&mut self) {
        let topology = self.relay.mailboxes.topology.borrow().clone();
        let now = self.relay.mailboxes.started_at.elapsed();
        for (id, urgency) in
            self.registry.take_due_pushes(MAX_REQUEST_COUNT - self.requests.len(), now)
        {
            let registration =
                self.registry.get(id).filter(|it| !topology.is_revoked(&it.revocation_ids));
            let Some(keys) = registration.and_then(|it| PushKeys::parse(&it.subscription)) else {
                self.remove_registration(id);
                continue;
            };
            let sender = self.sender.clone();
            self.requests.spawn(async move {
                let request = sender.send_push(keys, urgency, get_unix_seconds());
                let result = timeout(REQUEST_TIMEOUT, request).await;
                (id, urgency, result.unwrap_or_else(|elapsed| Err(elapsed.into())))
            });
        }
    }

    fn finish_requests(&mut self) {
        while let Some(Ok((id, urgency, result))) = self.requests.try_join_next() {
            let metrics = &self.relay.context.metrics;
            match result {
                Ok(status) if status.is_success() => _ = metrics.web_pushes.inc(),
                Ok(StatusCode::NOT_FOUND | StatusCode::GONE) => self.remove_registration(id),
                result => {
                    let count = metrics.failed_web_pushes.inc() + 1;
                    if count.is_power_of_two() {
                        tracing::warn!(count, ?result, "a Web Push has failed");
                    }
                    self.registry.retry_push(
                        id,
                        urgency,
                        self.relay.mailboxes.started_at.elapsed(),
                    );
                }
            }
        }
    }

    async fn save_files(&mut self) {
        for _ in 0..SAVES_PER_TICK {
            let Some((id, client)) = self.saves.pop_front() else { return };
            let path = self.directory.join(hex::encode(id.0)).with_extension("json");
            let registration = self.registry.get(id).cloned();
            let is_registered = registration.is_some();
            let save = spawn_blocking(move || match registration {
                Some(registration) => files::write_json(&path, &registration).is_ok(),
                // A file that remains is removed again after the next start.
                None => fs::remove_file(path).is_ok(),
            });
            let is_saved = save.await.unwrap_or(false) && is_registered;
            if is_saved {
                self.registry.record_save(id);
            }
            if let Some(client) = client {
                self.respond(client, is_saved.then_some(()).ok_or(UNAVAILABLE));
            }
        }
    }
}
