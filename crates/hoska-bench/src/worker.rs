//! Child processes. The benchmark executes itself for each device, relay and measurement, with a
//! socket to the parent as standard input.

use std::fs::File;
use std::os::fd::{AsFd, OwnedFd, RawFd};
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result};
use clap::ValueEnum;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use serde::Serialize;
use tokio::net::UnixStream;
use tokio::process::{Child, Command};

use crate::channel::{read_message, write_message};
use crate::{device, micro, packets, relay, system};

/// What a child process does.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Role {
    Device,
    Relay,
    Measurement,
}

/// The arguments of the hidden `worker` command.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct WorkerOptions {
    pub role: Role,
    /// See [`system::pin_to_cores`].
    #[arg(long)]
    pub core_count: Option<usize>,
    #[arg(long, default_value_t = 0)]
    pub core_set: usize,
    /// See [`packets::join_parent_namespace`].
    #[arg(long)]
    pub namespace: Option<RawFd>,
}

/// A running child process, which is killed when this is dropped.
pub struct Process {
    child: Child,
    pid: u32,
}

impl From<Role> for WorkerOptions {
    fn from(role: Role) -> Self {
        Self { role, core_count: None, core_set: 0, namespace: None }
    }
}

impl WorkerOptions {
    /// Starts a child with its output appended to `log_file`, and sends it `plan`.
    pub async fn spawn(
        self,
        plan: &impl Serialize,
        log_file: &Path,
    ) -> Result<(Process, UnixStream)> {
        let (parent_end, child_end) = std::os::unix::net::UnixStream::pair()?;
        // Unlike the path of the executable, this stays valid if it is rebuilt during the run.
        let mut command = Command::new("/proc/self/exe");
        let role = self.role.to_possible_value().context("role has no name")?;
        command.arg0("hoska-bench").args(["worker", role.get_name()]);
        if let Some(core_count) = self.core_count {
            command.arg(format!("--core-count={core_count}"));
            command.arg(format!("--core-set={}", self.core_set));
        }
        command.args(self.namespace.map(|descriptor| format!("--namespace={descriptor}")));
        // A backtrace would push the error's message out of `read_log_tail`.
        command.env("RUST_LIB_BACKTRACE", "0");
        command.stdin(Stdio::from(OwnedFd::from(child_end)));
        let process = Process::spawn(command, log_file)?;
        let mut channel = to_async_stream(parent_end)?;
        write_message(&mut channel, plan).await?;
        Ok((process, channel))
    }

    /// Runs the child's side.
    pub fn run(self) -> Result<()> {
        // A stopped child would not notice that its channel has closed.
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if let Some(core_count) = self.core_count {
            system::pin_to_cores(core_count, self.core_set)?;
        }
        self.namespace.map(packets::join_parent_namespace).transpose()?;
        let socket = std::io::stdin().as_fd().try_clone_to_owned()?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let mut channel = to_async_stream(socket.into())?;
            match self.role {
                Role::Device => device::run(read_message(&mut channel).await?, channel).await,
                Role::Relay => relay::run(read_message(&mut channel).await?, channel).await,
                Role::Measurement => micro::run(read_message(&mut channel).await?, channel).await,
            }
        })
    }
}

impl Process {
    /// Starts `command` with its output appended to `log_file`.
    pub fn spawn(mut command: Command, log_file: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_file)?;
        command.stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        let program = command.as_std().get_program().display().to_string();
        let child = command.spawn().with_context(|| format!("cannot start {program}"))?;
        Ok(Self { pid: child.id().context("child has no process ID")?, child })
    }

    pub fn get_pid(&self) -> u32 {
        self.pid
    }

    pub fn has_exited(&mut self) -> Result<bool> {
        Ok(self.child.try_wait()?.is_some())
    }

    pub async fn wait(&mut self) -> Result<()> {
        Ok(self.child.wait().await.map(drop)?)
    }

    /// Stops or continues the process, unless it has exited.
    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        let Some(pid) = self.child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) else {
            return Ok(());
        };
        Ok(kill_process(pid, if is_paused { Signal::STOP } else { Signal::CONT })?)
    }

    /// Sends SIGKILL and waits until the process has released its files.
    pub async fn kill(&mut self) -> Result<()> {
        Ok(self.child.kill().await?)
    }
}

/// Returns the last lines of a child's log, which explain why it exited.
pub fn read_log_tail(log_file: &Path) -> String {
    let log = std::fs::read_to_string(log_file).unwrap_or_default();
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}

fn to_async_stream(stream: std::os::unix::net::UnixStream) -> Result<UnixStream> {
    stream.set_nonblocking(true)?;
    Ok(UnixStream::from_std(stream)?)
}
