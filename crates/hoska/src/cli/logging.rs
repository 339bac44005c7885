//! The log on standard error. See `journal/blocking-output.md`.
//!
//! A write blocks while the reader of a pipe is stopped, a terminal is paused or a disk hangs. A daemon
//! therefore writes standard error only on one thread, and drops lines while that thread is behind.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

const MAX_QUEUED_LINE_COUNT: usize = 4096;
/// How long an exiting daemon waits for its last lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<LineQueue> = OnceLock::new();

/// Standard error, through the queue if the process is a daemon. Each write must be whole lines.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        match QUEUE.get() {
            Some(queue) => queue.push_line(lines),
            None => io::stderr().write_all(lines)?,
        }
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start_logging(level: LevelFilter, is_daemon: bool) -> io::Result<()> {
    if is_daemon {
        let queue = LineQueue::start(io::stderr())?;
        QUEUE.get_or_init(|| queue);
        // The default hook would block, and the daemon stops only once the thread has unwound.
        std::panic::set_hook(Box::new(|panic| {
            let (thread, backtrace) =
                (std::thread::current(), std::backtrace::Backtrace::capture());
            let name = thread.name().unwrap_or_default();
            let line = format!("thread '{name}' {panic}\nbacktrace: {backtrace}\n");
            let _ = LogWriter.write_all(line.as_bytes());
            flush_log();
        }));
    }
    // Below `warn`, libraries report routine work, and some dump the token and message bodies.
    let library_level = level.min(LevelFilter::WARN);
    let filter = Targets::new().with_default(library_level).with_target("hoska", level);
    // On a machine with many cores, this module warns at each start that its cache is small.
    let filter = filter.with_target("lsm_tree::tree", level.min(LevelFilter::ERROR));
    let format = tracing_subscriber::fmt::layer()
        .with_writer(|| LogWriter)
        .with_ansi(io::stderr().is_terminal());
    tracing_subscriber::registry().with(format).with(filter).init();
    Ok(())
}

/// Waits until the queued lines are written, for at most [`FLUSH_TIMEOUT`].
pub fn flush_log() {
    if let Some(queue) = QUEUE.get() {
        queue.flush_lines();
    }
}

enum Entry {
    Line(Vec<u8>),
    /// Dropped once the earlier entries are written.
    Flush(mpsc::Sender<()>),
}

struct LineQueue {
    entries: SyncSender<Entry>,
    /// The lines that were dropped and are not reported yet.
    dropped_count: Arc<AtomicU64>,
}

impl LineQueue {
    fn start(output: impl Write + Send + 'static) -> io::Result<Self> {
        let (entries, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let queue = Self { entries, dropped_count: Arc::default() };
        let dropped_count = queue.dropped_count.clone();
        let builder = std::thread::Builder::new().name("log".into());
        builder.spawn(move || write_entries(receiver, &dropped_count, output))?;
        Ok(queue)
    }

    fn push_line(&self, line: &[u8]) {
        if self.entries.try_send(Entry::Line(line.to_vec())).is_err() {
            self.dropped_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn flush_lines(&self) {
        let (sender, receiver) = mpsc::channel();
        if self.entries.try_send(Entry::Flush(sender)).is_ok() {
            let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

/// A line whose write fails, as on a full disk, counts as dropped.
fn write_entries(entries: Receiver<Entry>, dropped_count: &AtomicU64, mut output: impl Write) {
    for entry in entries {
        let count = dropped_count.load(Ordering::Relaxed);
        if count > 0 {
            let line = format!("dropped {count} log lines while standard error was not writable\n");
            if output.write_all(line.as_bytes()).is_ok() {
                dropped_count.fetch_sub(count, Ordering::Relaxed);
            }
        }
        match entry {
            Entry::Line(line) if output.write_all(&line).is_err() => {
                dropped_count.fetch_add(1, Ordering::Relaxed);
            }
            Entry::Line(_) => {}
            Entry::Flush(sender) => drop(sender),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_for_a_blocked_pipe_is_written_or_counted() {
        const LINE_COUNT: usize = 4 * MAX_QUEUED_LINE_COUNT;
        let (reader, writer) = io::pipe().unwrap();
        let queue = LineQueue::start(writer).unwrap();
        let line = "x".repeat(999) + "\n";
        (0..LINE_COUNT).for_each(|_| queue.push_line(line.as_bytes()));
        drop(queue);
        let output = io::read_to_string(reader).unwrap();
        let count_lines = |line: &str| match line.strip_prefix("dropped ") {
            Some(report) => report.split(' ').next().unwrap().parse().unwrap(),
            None => 1,
        };
        assert!(output.lines().count() < LINE_COUNT / 2);
        assert_eq!(output.lines().map(count_lines).sum::<usize>(), LINE_COUNT);
    }
}
