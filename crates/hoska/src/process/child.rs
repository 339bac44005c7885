//! One child process with a log file.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::poll::wait_until;
use crate::{Error, ErrorCode};

const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// A child process that is killed when its handle is dropped.
pub struct ChildProcess {
    child: Child,
    log_file: PathBuf,
}

impl ChildProcess {
    /// Starts `command`, and appends its standard output and standard error to `log_file`.
    pub fn spawn(command: &mut Command, log_file: &Path) -> Result<Self, Error> {
        let log = File::options().create(true).append(true).open(log_file);
        let log = log.map_err(Error::for_path(log_file))?;
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        let child = child.map_err(Error::for_path(command.get_program().as_ref()))?;
        Ok(Self { child, log_file: log_file.to_owned() })
    }

    /// Returns the process ID.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns the exit status, or `None` while the process runs.
    pub fn poll_exit(&mut self) -> Result<Option<ExitStatus>, Error> {
        Ok(self.child.try_wait()?)
    }

    /// Returns an error with the last line of the log if the process has exited.
    pub fn check_running(&mut self) -> Result<(), Error> {
        let Some(status) = self.poll_exit()? else { return Ok(()) };
        let log = fs::read_to_string(&self.log_file).map_err(Error::for_path(&self.log_file))?;
        let (pid, last_line) = (self.pid(), log.lines().last().unwrap_or_default());
        let message = format!("process {pid} ended with {status}; its last output: {last_line}");
        Err(Error::new(ErrorCode::Unavailable, message))
    }

    /// Sends `signal` unless the process has exited, when its ID may belong to another process.
    pub fn send_signal(&mut self, signal: Signal) -> Result<(), Error> {
        if self.poll_exit()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal).map_err(std::io::Error::from)?;
        }
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&mut self) -> Result<ExitStatus, Error> {
        self.child.kill()?;
        Ok(self.child.wait()?)
    }

    /// Sends SIGTERM, and SIGCONT in case the process is paused.
    pub fn request_stop(&mut self) -> Result<(), Error> {
        self.send_signal(Signal::TERM)?;
        self.send_signal(Signal::CONT)
    }

    /// Requests a stop and waits for the exit. Kills the process if that takes five seconds.
    pub fn stop(&mut self) -> Result<ExitStatus, Error> {
        self.request_stop()?;
        wait_until("the process exits", STOP_TIMEOUT, || self.poll_exit()).or_else(|_| self.kill())
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        if let Err(error) = self.kill() {
            tracing::warn!(pid = self.pid(), %error, "cannot kill a child process");
        }
    }
}
