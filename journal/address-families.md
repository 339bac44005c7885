# IPv4 and IPv6

## Problem

A relay that was created by host name listened on `0.0.0.0`, and connections tried a host's addresses one after another.

## Options

| Question | Option | Verdict |
|---|---|---|
| Listening | Write `[::]` into new configuration files | Existing relays stay broken, and a host without IPv6 cannot start |
| | Any unspecified address means both families, as in Go | Chosen for the relay's authenticated socket. Metrics and the LAN keep the family that was named, because a private IPv4 host often has a public IPv6 address. |
| Connecting | `hyper-util`'s connector | It races the families, but would put an HTTP client into the device library |
| | RFC 8305 on `FuturesUnordered`, 30 lines | Chosen, for devices, links and operators |

## Results

Two relays and a device in a network namespace, with the host name in `/etc/hosts`. One run each.

| The name resolves to | Before | After |
|---|---|---|
| An IPv6 address | No connection or link in 8 s | Connected after 0.17 s |
| An IPv6 address that drops packets, and an IPv4 address | The same | 0.36 s |
| An IPv6 address, and an IPv4 address that drops packets | The same | 0.15 s |

Only the TCP handshake is raced, so a family that passes it and then drops large packets was not avoided until [a later fix](bugs/silent-address-family.md). A relay that the directory
names by an IPv4 address is unreachable from an IPv6-only network without 464XLAT. Discovery on a LAN still uses IPv4.
