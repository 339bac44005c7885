//! Runs the command line.

use std::io::{ErrorKind, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;

use super::get_binary;

/// A finished command.
#[derive(Debug)]
pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// Builds a command whose `--data-dir` is `data_directory` unless `arguments` have one.
pub fn build_command(data_directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(get_binary());
    command.args(arguments).env("HOSKA_DATA_DIR", data_directory);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

pub fn run_command(data_directory: &Path, arguments: &[&str]) -> Outcome {
    run_with_input(data_directory, arguments, "")
}

pub fn run_with_input(data_directory: &Path, arguments: &[&str], input: &str) -> Outcome {
    let mut child = build_command(data_directory, arguments).spawn().unwrap();
    // A command that fails early does not read its input.
    let written = child.stdin.take().unwrap().write_all(input.as_bytes());
    assert!(written.err().is_none_or(|error| error.kind() == ErrorKind::BrokenPipe));
    let output = child.wait_with_output().unwrap();
    Outcome {
        exit_code: output.status.code(),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

/// Runs a command with `--json`, expects success, and parses its one line of output.
#[track_caller]
pub fn run_json(data_directory: &Path, arguments: &[&str]) -> Value {
    let stdout = run_command(data_directory, &[arguments, &["--json"]].concat()).expect_success();
    serde_json::from_str(&stdout).unwrap()
}

pub fn format_path(path: &Path) -> &str {
    path.to_str().unwrap()
}

impl Outcome {
    /// Returns the standard output.
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn expect_failure(&self, exit_code: i32, cause: &str) {
        assert!(self.exit_code == Some(exit_code) && self.stderr.contains(cause), "{self:?}");
    }
}
