# One line for a report.json. Times are p50/p99/max, in milliseconds unless they end in "s".
def format: if type != "number" then . elif . < 20 then . * 10 | round / 10 else round end;
def join_figures: map(format | tostring) | join("/");
def format_quantiles: [.p50, .p99, .max] | join_figures;
[
    (.latency_ms | select(.count > 0) | format_quantiles),
    (select(.steady_latency_ms.count > 0 and .steady_latency_ms.count < .latency_ms.count)
        | "steady \(.steady_latency_ms.p99 | format)"),
    ($ARGS.positional[] as $figure
        | if $figure == "windows" then "windows \([.windows[].latency_ms.p99] | join_figures)"
        elif $figure == "connections" then "connections \([.windows[].connections_per_device] | max * 100 | round / 100)"
        elif $figure == "machine" then "busy \(.nodes[0].cpu_utilization * 100 | round)% fsync \(.nodes[0].fsync_p99_ms | format)"
        elif $figure == "device" then "\(.devices.cpu_microseconds_per_delivery | format) us PSS \(.devices.pss_mib | format_quantiles)"
        elif $figure == "relay" then "\(.deliveries_per_second | format)/s \(.deliveries_per_relay_cpu_second | format)/CPU-s"
        elif $figure == "goodput" then "saved \([.windows[].saved_per_second] | join_figures) RSS \([.relays[].peak_rss_bytes] | max / 1048576 | format)"
        elif $figure == "bytes" then .devices | "\(.overhead_bytes_per_message | format) B keys \(.key_event_count)/\(.required_key_event_count | format)"
        elif $figure == "backlog" then .links.backlogs[] | "\(.mean_s | format) s TCP \(.plain_tcp_mean_s | format) s"
        elif $figure == "reference" then "TCP max \([.links.latencies[] | select(.from == "plain TCP" or .to == "plain TCP") | .latency_ms.max] | max | format)"
        elif $figure == "catch-up" then .catch_ups[] | "catch-up \(.duration_s | format_quantiles) s"
        elif $figure == "traffic" then .links.traffic[] | "\((.down_bytes_per_hour + .up_bytes_per_hour) / 1000 | format) KB/h"
        else error("unknown figure \($figure)") end),
    (.sealed_unsynced_count | select(. > 0) | "\(.) unsynced"),
    (.refused_count | select(. > 0) | "\(.) refused"),
    (.violations | to_entries[] | "VOID: \(.value.count) \(.key)")
] | join(", ")
