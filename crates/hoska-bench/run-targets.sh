#!/bin/bash
# Runs one set of the benchmarks behind docs/performance.md with the hoska-bench on PATH, and prints one line for each.
# Needs an idle machine with 32 cores and jq. The set `links` needs root and iproute2, and `relay` needs nats-server.
set -uo pipefail

if (($# != 3)); then
    echo "usage: $0 failover|peak|device|relay|links|bytes SEED OUTPUT_DIRECTORY" >&2
    exit 2
fi
set_name=$1 seed=$2 output_directory=$3
script_directory=$(dirname "$0")
mkdir -p "$output_directory"
ulimit -n "$(ulimit -Hn)"

# Runs the scenario $1 with the settings $3..., and prints its line with the figures $2.
run_scenario() {
    local name=$1 figures settings=("${@:3}")
    read -ra figures <<<"$2"
    local label="$name${3:+ ${settings[*]##*=}}"
    local report=$output_directory/${label// /-}
    hoska-bench run "$script_directory/../../scenarios/$name.toml" --output "$report" \
        --set "seed=$seed" "${settings[@]/#/--set=}" >"$report.log" 2>&1
    echo "$label: $(jq -rf "$script_directory/summarize-report.jq" "$report/report.json" --args "${figures[@]}" ||
        tail -n 1 "$report.log")"
}

case $set_name in
failover)
    run_scenario silent-relay "windows machine device"
    # Together these use a twentieth of the machine.
    run_scenario two-relays-down-sparse "windows connections" &
    run_scenario zone-down-sparse "windows connections" &
    ;;
peak)
    run_scenario zone-down-peak "windows connections machine device"
    run_scenario t12-relay-budget "windows machine relay" traffic.messages_per_second=1000
    run_scenario t13-reconnect "windows catch-up"
    ;;
device)
    hoska-bench unblock
    hoska-bench unblock --orphans 2000000
    hoska-bench catch-up --cores 4,1
    hoska-bench start-up
    ;;
relay)
    for clients in light nats; do
        run_scenario t5-saturated relay "clients=$clients"
        run_scenario t5-reference-rate relay "clients=$clients" duration_s=10
    done
    # The first run finds the capacity, and the second offers about four times as much.
    for factor in 13 44; do
        run_scenario t9-overload goodput "timeline.0.factor=$factor" duration_s=20 window_s=2.5 drain_s=4
    done
    ;;
links)
    for name in lossy-download lossy-upload lossy-2g-upload; do run_scenario "t11-$name" backlog & done
    for name in lossy-live nat-drop nat-timeout address-change short-uptime large-text text-mix; do
        run_scenario "t11-$name" reference &
    done
    run_scenario t11-captive-portal catch-up &
    for name in slow-link-live-lag slow-link-drafts; do run_scenario "$name" "" & done
    for low_power in false true; do run_scenario t10-idle traffic "low_power=$low_power" duration_s=360 & done
    ;;
bytes)
    for name in t8-bytes t8-churn t8-delayed-keys t8-delayed-keys-churn partition-churn; do
        run_scenario "$name" bytes &
    done
    ;;
*)
    echo "unknown set $set_name" >&2
    exit 2
    ;;
esac
wait
