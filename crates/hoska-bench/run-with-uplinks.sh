#!/bin/bash
# Runs a scenario with each relay in a network namespace, behind a router that limits what the relay
# sends and drops what exceeds its queue. Needs root, iproute2, and hoska-bench on PATH.
# PACKET_OVERHEAD counts each packet as that many bytes longer, which makes packets the bottleneck.
# MTU defaults to 1500. Their sum must be below 16,000.
set -euo pipefail

if (($# < 4)); then
    echo "usage: $0 RELAY_COUNT RATE QUEUE_TIME SCENARIO [OPTION]..., as in 3 10mbit 500ms" >&2
    exit 2
fi
relay_count=$1 rate=$2 queue_time=$3
shift 3
prefix=hoska-$$
namespaces=()

clean_up() {
    jobs -pr | xargs -r kill || true
    for name in "${namespaces[@]}"; do ip netns delete "$name"; done
}
trap clean_up EXIT

add_namespace() {
    ip netns add "$1"
    namespaces+=("$1")
    ip -n "$1" link set lo up
    ip netns exec "$1" sysctl -q net.ipv4.ip_forward=1
}

# Arguments: inner namespace, outer namespace, interface name, first three bytes of the subnet.
connect_namespaces() {
    ip -n "$1" link add uplink gso_max_segs 1 type veth peer name "$3" netns "$2"
    ip -n "$1" address add "$4.2/24" dev uplink
    ip -n "$2" address add "$4.1/24" dev "$3"
    ip -n "$1" link set uplink up mtu "${MTU:-1500}"
    ip -n "$2" link set "$3" up mtu "${MTU:-1500}"
    ip -n "$1" route add default via "$4.1"
}

add_namespace "$prefix-devices"
node_options=(--node-count $((relay_count + 1)) --relay-node-count "$relay_count" --coordinator 10.1.1.1)
for index in $(seq "$relay_count"); do
    router=$prefix-router$index relay=$prefix-relay$index
    add_namespace "$router"
    add_namespace "$relay"
    connect_namespaces "$router" "$prefix-devices" "router$index" "10.1.$index"
    connect_namespaces "$relay" "$router" relay "10.2.$index"
    ip -n "$prefix-devices" route add "10.2.$index.0/24" via "10.1.$index.2"
    tc -n "$router" qdisc add dev uplink root ${PACKET_OVERHEAD:+stab overhead "$PACKET_OVERHEAD"} \
        tbf rate "$rate" burst 16kb latency "$queue_time"
    ip netns exec "$relay" hoska-bench run "$@" "${node_options[@]}" \
        --node-index "$index" --host "10.2.$index.2" 2>/dev/null &
done

status=0
ip netns exec "$prefix-devices" hoska-bench run "$@" "${node_options[@]}" --host 10.1.1.1 || status=$?
for index in $(seq "$relay_count"); do
    echo "Uplink $index:$(tc -n "$prefix-router$index" -s qdisc show dev uplink | grep Sent)"
done
exit "$status"
