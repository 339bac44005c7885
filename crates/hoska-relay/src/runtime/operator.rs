//! What a relay does for its operator: status requests and directory files.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use hoska_net::tls;
use hoska_net::websocket::TunnelStream;
use hoska_wire::SignedDirectory;
use hoska_wire::signature::{PublicKey, Signature};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::time::{interval, sleep, timeout};
use tokio_rustls::server::TlsStream;

use super::connect::Connector;
use super::event_loop::Command;
use super::{PRESUMED_MARKER_FILE, SAVED_DIRECTORY_FILE, get_newest_path};
use crate::admin::{AdminRequest, AdminResponse};
use crate::context::Confirmation;
use crate::files::{self, FileError};
use crate::message::RouterInput;
use crate::topology::Topology;
use crate::transport::{read_frame, write_frame};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Any credential may make requests, and each can buffer a frame in both directions.
const MAX_REQUESTS_PER_CREDENTIAL: usize = 16;

/// Each request in progress holds one reference of its credential's entry.
#[derive(Default)]
pub(super) struct OperatorRequests(Mutex<HashMap<PublicKey, Arc<()>>>);

impl OperatorRequests {
    fn acquire_permit(&self, credential: PublicKey) -> Option<Arc<()>> {
        let mut permits = self.0.lock();
        permits.retain(|_, permit| Arc::strong_count(permit) > 1);
        let permit = permits.entry(credential).or_default();
        (Arc::strong_count(permit) <= MAX_REQUESTS_PER_CREDENTIAL).then(|| permit.clone())
    }
}

impl Connector {
    pub async fn serve_operator(
        self,
        mut stream: TlsStream<TunnelStream>,
        requests: &OperatorRequests,
    ) -> io::Result<()> {
        let mut credential_signature = Signature([0; 64]);
        stream.read_exact(&mut credential_signature.0).await?;
        let topology = self.mailboxes.topology.borrow().clone();
        let client_key = tls::get_peer_key(stream.get_ref().1);
        let credential = client_key.filter(|key| {
            topology.authorize(&Default::default(), key, &credential_signature).is_some()
        });
        let Some(_permit) = credential.and_then(|key| requests.acquire_permit(key)) else {
            let refusal =
                credential.map_or(AdminResponse::Unauthorized, |_| AdminResponse::Overloaded);
            write_frame(&mut stream, &refusal).await?;
            // Closing with unread input would reset the connection before the response is read.
            return tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop);
        };
        let response = match read_frame(&mut stream).await? {
            AdminRequest::Status => AdminResponse::Status(self.watchdog.get_status(&self.context)),
            AdminRequest::Publish(directory) => {
                let is_operator = credential.as_ref() == Some(topology.operator_key());
                self.adopt_directory(directory, is_operator).await
            }
            AdminRequest::Directory => AdminResponse::Directory(topology.signed().clone()),
        };
        write_frame(&mut stream, &response).await
    }

    /// Completes once the relay uses and has saved `directory`, which it may already have from another relay.
    async fn adopt_directory(
        &self,
        directory: SignedDirectory,
        is_operator: bool,
    ) -> AdminResponse {
        let current = self.mailboxes.topology.borrow().clone();
        let mut version = current.directory().version;
        if directory != *current.signed() {
            match current.try_update(directory.clone()) {
                Some(newer) => version = newer.directory().version,
                None => return AdminResponse::DirectoryConflict { version },
            }
            self.submit_directory(directory);
        }
        if is_operator {
            self.mailboxes.router.send(Command::Input(RouterInput::OperatorConfirmation));
        }
        // An unconfirmed directory is not saved, and the relay then admits no device after a restart.
        let is_save_due = is_operator || self.context.is_directory_confirmed();
        while self.context.get_status().directory_version < version
            || (is_save_due && self.context.saved_directory.lock().0 < version)
        {
            sleep(STATUS_POLL_INTERVAL).await;
        }
        if is_save_due && !self.context.saved_directory.lock().1 {
            return AdminResponse::DirectoryNotSaved;
        }
        AdminResponse::Status(self.watchdog.get_status(&self.context))
    }

    /// Submits the contents of `path` whenever they change.
    pub async fn reload_directory(self, path: PathBuf) {
        let (mut ticks, mut previous) = (interval(RELOAD_INTERVAL), None);
        loop {
            ticks.tick().await;
            let path = path.clone();
            let read =
                tokio::task::spawn_blocking(move || files::read_json::<SignedDirectory>(&path));
            let Ok(result) = read.await else { return };
            let result = result.map_err(|error| error.to_string());
            if previous.replace(result.clone()).as_ref() != Some(&result) {
                match result {
                    Ok(directory) => self.submit_directory(directory),
                    Err(error) => tracing::warn!(%error, "cannot reload the directory"),
                }
            }
        }
    }

    /// Saves each newer directory, so that a restart does not forget revocations or relays.
    pub async fn save_directories(self, data_dir: PathBuf, directory_file: PathBuf) {
        let mut topologies = self.mailboxes.topology.subscribe();
        let (mut saved_state, mut has_failed) = (None, false);
        loop {
            let confirmation = self.context.get_confirmation();
            let topology = topologies.borrow_and_update().clone();
            let version = topology.directory().version;
            let state = Some((version, confirmation));
            // A saved directory counts as confirmed at the next start.
            if state != saved_state && confirmation > Confirmation::Missing {
                let (data_dir, directory_file) = (data_dir.clone(), directory_file.clone());
                let write = tokio::task::spawn_blocking(move || {
                    let result = save_directory(&topology, confirmation, &data_dir);
                    (result, copy_directory(&topology, &directory_file))
                });
                let Ok((result, is_copied)) = write.await else { return };
                *self.context.saved_directory.lock() = (version, result.is_ok() || is_copied);
                match result {
                    Ok(()) => (saved_state, has_failed) = (state, false),
                    Err(error) if !std::mem::replace(&mut has_failed, true) => {
                        tracing::warn!(%error, "cannot save the directory; retrying every second");
                    }
                    _ => {}
                }
            }
            if let Ok(Err(_)) = timeout(RELOAD_INTERVAL, topologies.changed()).await {
                return;
            }
        }
    }

    fn submit_directory(&self, directory: SignedDirectory) {
        self.mailboxes.router.send(Command::Input(RouterInput::Directory(directory)));
    }
}

fn save_directory(
    topology: &Topology,
    confirmation: Confirmation,
    data_dir: &Path,
) -> Result<(), FileError> {
    let marker = data_dir.join(PRESUMED_MARKER_FILE);
    if confirmation == Confirmation::Presumed && !marker.exists() {
        files::write_atomically(&marker, &[])?;
    }
    files::write_json(&data_dir.join(SAVED_DIRECTORY_FILE), topology.signed())?;
    if confirmation > Confirmation::Presumed && marker.exists() {
        std::fs::remove_file(&marker).map_err(FileError::io(&marker))?;
    }
    Ok(())
}

/// Returns true if a start would find the directory outside `data_dir`.
fn copy_directory(topology: &Topology, directory_file: &Path) -> bool {
    let configured = files::read_json::<SignedDirectory>(directory_file);
    configured.is_ok_and(|configured| configured == *topology.signed())
        || files::write_json(&get_newest_path(directory_file), topology.signed())
            .inspect_err(|error| {
                tracing::warn!(%error, "cannot copy the directory; update directory_file before emptying data_dir");
            })
            .is_ok()
}
