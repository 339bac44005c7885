//! Network namespaces without names, which disappear with the last process that holds them.

use std::fs::File;
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::fd::{AsRawFd, RawFd};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use tokio::runtime::Handle;
use tokio_tun::Tun;

pub const MTU: usize = 1500;
const INTERFACE: &str = "tun0";

/// A network namespace whose only route leads to a TUN device.
pub struct Namespace(File);

impl Namespace {
    pub fn create() -> Result<Self> {
        run_on_new_thread(|| unshare_network().and_then(|()| Self::open_current()))
    }

    pub fn open_current() -> Result<Self> {
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    /// Returns the argument of [`join_parent_namespace`].
    pub fn get_descriptor(&self) -> RawFd {
        self.0.as_raw_fd()
    }

    /// Runs `function` inside the namespace. The sockets that it creates stay there.
    pub fn run_inside<T: Send>(&self, function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let runtime = Handle::current();
        run_on_new_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            let _guard = runtime.enter();
            function()
        })
    }

    pub fn create_interface(&self) -> Result<Tun> {
        self.run_inside(|| {
            let queues = Tun::builder().name(INTERFACE).build();
            queues
                .context("cannot create a TUN device")?
                .pop()
                .context("the TUN device has no queue")
        })
    }

    /// Replaces the interface's address. Sockets that are bound to the old one get no error.
    pub fn set_address(&self, address: Ipv4Addr, congestion_control: &str) -> Result<()> {
        // The long queue keeps a busy machine from adding loss.
        let commands = format!(
            "link set {INTERFACE} up mtu {MTU} txqueuelen 10000
            address flush dev {INTERFACE}
            address add {address}/32 dev {INTERFACE}
            route replace default dev {INTERFACE} congctl {congestion_control}"
        );
        self.run_inside(|| run_ip_commands(&commands))
    }
}

/// Moves this thread, and those that it starts, into a new namespace that has only loopback.
pub fn unshare_network() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context(
        "cannot create a network namespace; a scenario with `packets` needs root, \
         or `unshare --map-root-user hoska-bench ...`",
    )?;
    run_ip_commands("link set lo up")
}

/// Moves this thread into the namespace that the parent process holds as `descriptor`.
pub fn join_parent_namespace(descriptor: RawFd) -> Result<()> {
    let path = format!("/proc/{}/fd/{descriptor}", std::os::unix::process::parent_id());
    Ok(setns(File::open(path)?, CloneFlags::CLONE_NEWNET)?)
}

fn run_on_new_thread<T: Send>(function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let result = std::thread::scope(|scope| scope.spawn(function).join());
    result.map_err(|_| anyhow!("the namespace's thread panicked"))?
}

fn run_ip_commands(commands: &str) -> Result<()> {
    let mut command = Command::new("ip");
    command.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().context("cannot run `ip`, which is part of iproute2")?;
    writeln!(child.stdin.take().context("`ip` has no standard input")?, "{commands}")?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "`ip` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
