//! Daemons whose standard error is a pipe that nobody reads.

use std::io::{self, PipeReader, PipeWriter, Write};
use std::process::{Child, Command};

use hoska::client::Client;
use hoska::endpoint::Endpoint;
use rustix::io::ioctl_fionbio;

use crate::support::{DeviceExt, Fixture, ONLINE, get_binary, wait_until};

/// Is killed when it is dropped.
struct Daemon {
    child: Child,
    _reader: PipeReader,
}

impl Daemon {
    fn start(command: &mut Command) -> Self {
        let (_reader, writer) = create_full_pipe();
        Self { child: command.stderr(writer).spawn().unwrap(), _reader }
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn create_full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    ioctl_fionbio(&writer, false).unwrap();
    (reader, writer)
}

#[test]
fn relays_and_a_device_whose_logs_are_blocked_deliver_a_message() {
    let mut fixture = Fixture::start(3);
    let [ana, mut ben] = ["ana", "ben"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = ana.create_group_with("Water", &[&ben]);
    ben.process.stop().unwrap();
    fixture.kill_relays(&[0, 1, 2]);
    let _relays =
        Vec::from_iter(
            fixture.cluster.relays.iter().map(|relay| {
                Daemon::start(Command::new(&relay.command[0]).args(&relay.command[1..]))
            }),
        );
    let is_ready = |index| fixture.cluster.get_relay_status(index).is_ok_and(|it| it.is_ready);
    wait_until("the relays are ready", || (0..3).all(is_ready));
    let mut command = Command::new(get_binary());
    let _device = Daemon::start(command.args(["device", "--data-dir"]).arg(&ben.data_directory));
    let find_endpoint = || Endpoint::find(&ben.data_directory).unwrap();
    wait_until("the device has started", || find_endpoint().is_some());

    ana.send_text(group_id, "rising");
    Client::new(find_endpoint().unwrap()).wait_for_text(group_id, "rising");
}

#[test]
fn daemon_that_fails_exits_although_its_log_is_blocked() {
    let arguments = ["relay", "--config", "/nonexistent/relay.toml"];
    let mut relay = Daemon::start(Command::new(get_binary()).args(arguments));
    wait_until("the relay has exited", || relay.child.try_wait().unwrap().is_some());
    assert!(!relay.child.wait().unwrap().success());
}
