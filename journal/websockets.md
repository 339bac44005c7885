# WebSockets

Browsers have no TCP, and many guest networks pass only port 443. The pinned-key TLS therefore also runs inside a WebSocket.

## The relay

Every listening socket accepts everything: a first byte `G` is a plain upgrade, and a `ClientHello` without one of Hoska's ALPN names gets the certificate.
So a reverse proxy and a local cluster need no configuration. After the handshake the socket goes to a shard like any other, with the framing as a layer without I/O.
A bridge task for each connection was not built: it would double the system calls of a delivery, and hide the socket's `TCP_INFO` from the pacer.
tungstenite parses the HTTP and the frame headers. Its own reader keeps a buffer for each connection and collects whole messages, so a streaming decoder replaces it.

`cargo run --release -p hoska-relay --example fan_out -- --devices 3000 --rate 400 --seconds 6 --max-coalescing-delay-ms 0`, with `--websocket` or `--certificate`.
That is 76,000 deliveries/s without coalescing, which is the worst case. The three transports ran alternately, three times each, on 32 shared cores with a load of 85 to 100.

| Transport | Shard's CPU per delivery, µs | Deliveries per CPU-second of the relays | Handshake, µs | Memory per connection, KiB | p99, ms |
|---|---|---|---|---|---|
| Direct | 16.4, 15.6, 16.3 | 41,300, 43,900, 41,700 | 647, 601, 596 | 10.0 | 21.0, 22.3, 18.5 |
| `ws`, as behind a proxy | 16.3, 16.4, 15.9 | 41,700, 42,100, 42,500 | 703, 616, 695 | 10.2 | 20.7, 19.7, 21.6 |
| `wss`, with a P-256 certificate | 18.5, 18.2, 17.3 | 38,600, 39,100, 41,500 | 1,177, 958, 1,030 | 17.8 | 23.1, 24.7, 20.1 |

The proxy's own cost is not included. A write grows by 2 to 4 bytes, and by 22 more with `wss`.

## The device

One attempt cannot tell a failed relay from a firewall. Falling back after every refusal would make a failover wait for the dead relay's port 443,
so `routes.rs` remembers which relays were dialed since the last direct handshake. With fewer than three, a first refusal is final, as it was before.
If three relays accept connections and answer none, as when a zone freezes, the next attempt starts with the WebSocket and takes two more round trips.

The outer certificate is not verified. The inner TLS authenticates the relay, and verification would make a wrong clock or an inspecting proxy fatal.

The URLs are a trailing field of the signed directory, in format 3. They are outside the hash of the settings, because changing those makes replicas requalify for quorums.
A first version omitted an empty `[websocket]` from the configuration with `skip_serializing_if`, which broke the load generator's binary encoding of it.
