//! What a relay reports to Prometheus. `docs/operations.md` says which values need attention.

use hoska_wire::RelayId;
use hoska_wire::frame::{ComparisonPurpose, Refusal};
use hoska_wire::query::Query;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::admin::RelayStatus;
use crate::message::DeviceQuery;

/// Defines [`Metrics`], using each field's comment as its help text.
macro_rules! define_metrics {
    ($(#[doc = $help:literal] $name:ident: $kind:ty = $initial:expr,)+) => {
        pub(crate) struct Metrics {
            $(#[doc = $help] pub $name: $kind,)+
        }

        impl Default for Metrics {
            fn default() -> Self {
                Self { $($name: $initial,)+ }
            }
        }

        impl Metrics {
            pub fn build_registry(&self) -> Registry {
                let mut registry = Registry::with_prefix("hoska_relay");
                $(registry.register(
                    stringify!($name),
                    $help.trim().trim_end_matches('.'),
                    self.$name.clone(),
                );)+
                registry
            }
        }
    };
}

define_metrics! {
    /// The time from a publish at this edge to its second receipt.
    acknowledgment_seconds: Histogram = build_latency_histogram(),
    /// The time that the last event waited for each shard of device connections.
    fan_out_lag_seconds: Histogram = build_latency_histogram(),
    /// Requests of devices that were refused, by reason.
    refusals: Family<[(&'static str, &'static str); 1], Counter> = build_refusal_counters(),
    /// 1 while requests are slow and a thread or the uplink is saturated.
    overloaded: Gauge = Gauge::default(),
    /// Events queued for devices.
    deliveries: Counter = Counter::default(),
    /// Copies of events that were pushed to the edges of other relays.
    pushed_events: Counter = Counter::default(),
    /// Messages that were requested from another replica because their pusher was late.
    late_messages: Counter = Counter::default(),
    /// Writes to device connections.
    device_writes: Counter = Counter::default(),
    /// The limit on unacknowledged live traffic while it congests the uplink, and otherwise 0.
    live_window_bytes: Gauge = Gauge::default(),
    /// The limit on unacknowledged backlog while the uplink is congested, and otherwise 0.
    backlog_window_bytes: Gauge = Gauge::default(),
    /// The longest wait of live traffic for its window, in each period in which it is paced.
    live_wait_seconds: Histogram = build_latency_histogram(),
    /// The longest wait of backlog for its window, in each period that has some.
    backlog_wait_seconds: Histogram = build_latency_histogram(),
    /// Everything but backlog that was written to devices and relays.
    live_sent_bytes: Counter = Counter::default(),
    /// Pages, long answers and anti-entropy that were written to devices and relays.
    backlog_sent_bytes: Counter = Counter::default(),
    /// Subscriptions whose events were dropped because their connection or shard was too slow.
    resyncs: Counter = Counter::default(),
    /// Checkpoints sent to subscriptions because a replica differs from the live stream.
    checkpoints: Counter = Counter::default(),
    /// Queries of devices. A `draft` is a comparison for a draft without a lease.
    queries: Family<[(&'static str, &'static str); 1], Counter> = Family::default(),
    /// Events that members have uploaded because a replica lacked them.
    uploaded_repairs: Counter = Counter::default(),
    /// Requests of other relays for digests, IDs or events.
    served_pulls: Counter = Counter::default(),
    /// Connections of relays that were refused because they have another protocol version.
    incompatible_links: Counter = Counter::default(),
    /// Times that another relay fell silent or lost its link.
    suspicions: Counter = Counter::default(),
    /// Standby connections that began to deliver in place of a suspected edge.
    takeovers: Counter = Counter::default(),
    /// TLS handshakes begun for incoming connections.
    handshakes: Counter = Counter::default(),
    /// Device connections that were established inside a WebSocket.
    websocket_handshakes: Counter = Counter::default(),
    /// The Web Push subscriptions that the relay holds.
    push_subscriptions: Gauge = Gauge::default(),
    /// Web Pushes that a push service has accepted.
    web_pushes: Counter = Counter::default(),
    /// Web Pushes that have failed. Each is repeated after a minute.
    failed_web_pushes: Counter = Counter::default(),
    /// Connections that were closed because too many handshakes were in progress.
    shed_connections: Counter = Counter::default(),
    /// Group commits, each with one fsync.
    commits: Counter = Counter::default(),
    /// Events copied from other relays by anti-entropy or as dependencies.
    repaired_events: Counter = Counter::default(),
    /// Events that were deleted at the end of the retention period.
    expired_events: Counter = Counter::default(),
    /// How long a due sweep has waited for the replicas of a partition to confirm the retention period.
    retention_delay_seconds: Gauge = Gauge::default(),
    /// Stored events, and parts of the log, that are corrupt or unreadable and not replaced yet.
    damaged_events: Gauge = Gauge::default(),
    /// Stored events.
    stored_events: Gauge = Gauge::default(),
    /// The length of the event log.
    stored_bytes: Gauge = Gauge::default(),
    /// 1 while the relay refuses new events for lack of space.
    full: Gauge = Gauge::default(),
    /// 1 while the relay has caught up, has no damaged event and can reach enough relays to save events.
    ready: Gauge = Gauge::default(),
    /// 1 while the directory lists the relay as draining.
    draining: Gauge = Gauge::default(),
    /// Its partitions in which the relay may lack events, or does not count toward quorums.
    catching_up_partitions: Gauge = Gauge::default(),
    /// Partitions with events that some replica has not confirmed.
    under_replicated_partitions: Gauge = Gauge::default(),
    /// Other relays with a working link.
    connected_relays: Gauge = Gauge::default(),
    /// Device connections, standby connections included.
    device_connections: Gauge = Gauge::default(),
    /// The version of the directory in use.
    directory_version: Gauge = Gauge::default(),
}

fn build_latency_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_5, 2.0, 14))
}

/// Starts each series at 0, so that an alert on its increase sees the first refusal.
fn build_refusal_counters() -> Family<[(&'static str, &'static str); 1], Counter> {
    let counters = Family::<_, Counter>::default();
    for reason in
        ["missing_dependencies", "overloaded", "full", "unavailable", "unauthorized", "invalid"]
    {
        drop(counters.get_or_create(&[("reason", reason)]));
    }
    counters
}

impl Metrics {
    pub fn count_query(&self, query: &DeviceQuery) {
        let kind = match (&query.query, query.purpose) {
            (Query::Compare(_), ComparisonPurpose::CatchUp) => "comparison",
            (Query::Compare(_), ComparisonPurpose::Draft) => "draft",
            (Query::Compare(_), ComparisonPurpose::Repetition) => "repetition",
            (Query::Read { .. } | Query::Fetch { .. }, _) => "page",
            (Query::List { .. } | Query::ListExpired { .. } | Query::ListTombstones(_), _) => {
                "list"
            }
        };
        self.queries.get_or_create(&[("kind", kind)]).inc();
    }

    pub fn count_refusal(&self, refusal: &Refusal) {
        let reason = match refusal {
            Refusal::MissingDependencies(_) => "missing_dependencies",
            Refusal::Overloaded { .. } => "overloaded",
            Refusal::Full { .. } | Refusal::AlreadyStored(_) => "full",
            Refusal::Unavailable { .. } => "unavailable",
            Refusal::Unauthorized => "unauthorized",
            Refusal::Invalid(_) => "invalid",
        };
        let count = self.refusals.get_or_create(&[("reason", reason)]).inc() + 1;
        // Logging each would add to an overload.
        if count.is_power_of_two() {
            tracing::warn!(count, %refusal, "refused a request");
        }
    }

    pub fn get_status(&self, id: RelayId, awaited_relays: Vec<RelayId>) -> RelayStatus {
        let read = |gauge: &Gauge| gauge.get() as u64;
        RelayStatus {
            id,
            directory_version: read(&self.directory_version),
            is_ready: read(&self.ready) == 1,
            is_draining: read(&self.draining) == 1,
            is_full: read(&self.full) == 1,
            connected_relay_count: read(&self.connected_relays),
            device_connection_count: read(&self.device_connections),
            event_count: read(&self.stored_events),
            stored_bytes: read(&self.stored_bytes),
            catching_up_partition_count: read(&self.catching_up_partitions),
            under_replicated_partition_count: read(&self.under_replicated_partitions),
            awaited_relays,
        }
    }
}
