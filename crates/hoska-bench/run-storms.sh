#!/bin/bash
# Runs storm scenarios side by side, each on cores of its own, and prints one line for each. To compare two builds,
# call it alternately with each one's hoska-bench on PATH. Needs root, iproute2, jq, and 32 cores for all scenarios.
set -euo pipefail

if (($# < 1)); then
    echo "usage: $0 OUTPUT_DIRECTORY [SCENARIO_NAME]..." >&2
    exit 2
fi
output_directory=$1
shift
script_directory=$(dirname "$0")
shaped=$script_directory/run-with-uplinks.sh
packet_limited="env PACKET_OVERHEAD=6000 MTU=9000 $shaped"
# The number of cores, and the command that takes the scenario file.
declare -A commands=(
    [backlog-storm]="6 $packet_limited 4 50mbit 500ms"
    [join-storm]="6 $shaped 8 5mbit 300ms"
    [reconnect-storm]="5 $shaped 3 10mbit 500ms"
    [failover-storm]="7 $packet_limited 8 50mbit 500ms"
    [reconnect-with-hung-relays]="1 hoska-bench run"
    [t4-reconnect]="6 hoska-bench run"
    [overload]="1 hoska-bench run"
)
(($# > 0)) || set -- "${!commands[@]}"

mkdir -p "$output_directory"
first_core=0
for name; do
    read -ra command <<<"${commands[$name]}"
    taskset -c "$first_core-$((first_core + command[0] - 1))" "${command[@]:1}" "$script_directory/../../scenarios/$name.toml" \
        --output "$output_directory/$name" >"$output_directory/$name.log" 2>&1 &
    first_core=$((first_core + command[0]))
done
wait

for name; do
    log=$output_directory/$name.log
    join_time=$(sed -n 's/.*joined their groups after //p' "$log" | tail -n 1)
    uplink_megabytes=$(awk '/^Uplink/ { sum += $4 } END { printf "%.0f", sum / 1e6 }' "$log")
    jq -r --arg name "$name" --arg join_time "$join_time" --arg uplink_megabytes "$uplink_megabytes" '
        def format: if type == "number" then . * 10 | round / 10 else . end;
        def format_quantiles: [.p50, .p99, .max | format] | join("/");
        [
            "\($name): join \($join_time)",
            "live \(.latency_ms | format_quantiles) ms of \(.latency_ms.count)",
            (.catch_ups[] | "\(.link) catch-up \(.duration_s | format_quantiles) s"
                + " (\(.slow_count)/\(.duration_s.count) slow, newest \(.newest_message_delay_s.p99 | format))"),
            "\(.devices.overhead_bytes_per_message | round) B",
            "\(.devices.cpu_microseconds_per_delivery | round) us",
            "\(.refused_count) refused",
            (select($uplink_megabytes != "0") | "uplinks \($uplink_megabytes) MB"),
            (.violations | to_entries[] | "\(.value.count) \(.key)")
        ] | join(", ")' "$output_directory/$name/report.json" || tail -n 2 "$log"
done
