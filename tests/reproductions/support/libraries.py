"""Code that the scripts in this directory share. Requires Linux, Python 3.11 and `cryptography`."""

from __future__ import annotations

import hashlib
import hmac
import json
import os
import re
import socket
import subprocess
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from support.client import (
    Cluster,
    ContractError,
    Device,
    Environment,
    HttpError,
    Relay,
    require,
    wait_until,
)
from support.common import decode_varint
from support.tls import (
    APPLICATION_DATA,
    FINISHED,
    HANDSHAKE,
    MAX_RECORD_LENGTH,
    PUBLIC_KEY_PREFIX,
    RecordCipher,
    encode_varint,
    expand_label,
    extract_secret,
    prefix_length,
)

MEMORY_LIMIT_PREFIX = ["prlimit", f"--data={2 << 30}"]

KEY_SHARE_PREFIX = b"\0\x1d\0\x20"
DEVICE_PROTOCOL = b"hoska-device"
# Variant indexes of `RelayFrame` and `Answer`.
DELIVER, ANSWER = 2, 6
READ_ANSWER, FETCH_ANSWER = 1, 3
# Offsets in an envelope.
SEAL_OFFSET, DEPENDENCY_COUNT_OFFSET = 34, 167
KEY_SEAL, NONCE_LENGTH = 1, 24


def encode_extensions(extensions: dict[int, bytes]) -> bytes:
    return prefix_length(
        2,
        b"".join(kind.to_bytes(2, "big") + prefix_length(2, it) for kind, it in extensions.items()),
    )


class TlsConnection:
    """One side of TLS 1.3 with raw Ed25519 keys. It does not verify the other side."""

    def __init__(self, stream: socket.socket) -> None:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket, self.input, self.plaintext = stream, stream.makefile("rb"), bytearray()
        self.ephemeral_key, self.transcript, self.lock = (
            X25519PrivateKey.generate(),
            b"",
            threading.Lock(),
        )
        self.key_share = KEY_SHARE_PREFIX + self.ephemeral_key.public_key().public_bytes_raw()

    def connect(self, key: Ed25519PrivateKey) -> None:
        extensions = {
            10: b"\0\2\0\x1d",
            13: b"\0\2\x08\x07",
            16: prefix_length(2, prefix_length(1, DEVICE_PROTOCOL)),
        }
        extensions |= {
            19: b"\1\2",
            20: b"\1\2",
            43: b"\2\3\4",
            51: prefix_length(2, self.key_share),
        }
        body = b"\3\3" + os.urandom(32) + b"\0\0\2\x13\1\1\0" + encode_extensions(extensions)
        self.socket.sendall(b"\x16\3\1" + prefix_length(2, self._append_message(1, body)))
        _, server_hello = self.read_record()
        self.transcript += server_hello
        secret = self._compute_secret(server_hello)
        handshake_writer, self.reader = self._derive_ciphers(secret, b"hs")
        self._read_until_finished()
        self.writer, self.reader = self._derive_ciphers(extract_secret(secret, bytes(32)), b"ap")
        flight = self._authenticate(key, b"client", handshake_writer)
        self.socket.sendall(handshake_writer.encrypt_record(HANDSHAKE, flight))

    def accept(self, client_hello: bytes, key: Ed25519PrivateKey) -> None:
        self.transcript, session_id = client_hello, client_hello[38 : 39 + client_hello[38]]
        body = (
            b"\3\3"
            + os.urandom(32)
            + session_id
            + b"\x13\1\0"
            + encode_extensions({43: b"\3\4", 51: self.key_share})
        )
        output = b"\x16\3\3" + prefix_length(2, self._append_message(2, body))
        secret = self._compute_secret(client_hello)
        self.reader, handshake_writer = self._derive_ciphers(secret, b"hs")
        extensions = {16: prefix_length(2, prefix_length(1, DEVICE_PROTOCOL)), 19: b"\2", 20: b"\2"}
        flight = self._append_message(8, encode_extensions(extensions))
        flight += self._append_message(13, b"\0" + encode_extensions({13: b"\0\2\x08\x07"}))
        flight += self._authenticate(key, b"server", handshake_writer)
        application_reader, self.writer = self._derive_ciphers(
            extract_secret(secret, bytes(32)), b"ap"
        )
        self.socket.sendall(output + handshake_writer.encrypt_record(HANDSHAKE, flight))
        self.transcript = b""
        self._read_until_finished()
        self.reader = application_reader

    def _append_message(self, kind: int, body: bytes) -> bytes:
        message = bytes([kind]) + prefix_length(3, body)
        self.transcript += message
        return message

    def _hash_transcript(self) -> bytes:
        return hashlib.sha256(self.transcript).digest()

    def _compute_secret(self, hello: bytes) -> bytes:
        peer_key = X25519PublicKey.from_public_bytes(
            hello.partition(b"\0\x24" + KEY_SHARE_PREFIX)[2][:32]
        )
        return extract_secret(
            hmac.digest(bytes(32), bytes(32), "sha256"), self.ephemeral_key.exchange(peer_key)
        )

    def _derive_ciphers(self, secret: bytes, phase: bytes) -> list[RecordCipher]:
        labels = (side + phase + b" traffic" for side in (b"c ", b"s "))
        return [
            RecordCipher(expand_label(secret, label, self._hash_transcript())) for label in labels
        ]

    def _authenticate(self, key: Ed25519PrivateKey, side: bytes, writer: RecordCipher) -> bytes:
        public_key = PUBLIC_KEY_PREFIX + key.public_key().public_bytes_raw()
        flight = self._append_message(
            11, b"\0" + prefix_length(3, prefix_length(3, public_key) + b"\0\0")
        )
        signature = key.sign(
            b" " * 64 + b"TLS 1.3, " + side + b" CertificateVerify\0" + self._hash_transcript()
        )
        flight += self._append_message(15, b"\x08\x07" + prefix_length(2, signature))
        finished = hmac.digest(
            expand_label(writer.secret, b"finished"), self._hash_transcript(), "sha256"
        )
        return flight + self._append_message(FINISHED, finished)

    def _read_until_finished(self) -> None:
        while self.transcript[-36:-32] != bytes([FINISHED, 0, 0, 32]):
            self.transcript += self._read_plaintext()

    def read_record(self) -> tuple[bytes, bytes]:
        header = self.input.read(5)
        content = self.input.read(length := int.from_bytes(header[3:], "big"))
        if len(header) < 5 or len(content) < length:
            raise ConnectionError("the connection is closed")
        return header, content

    def _read_plaintext(self) -> bytes:
        header, content = self.read_record()
        if header[0] != APPLICATION_DATA:
            return b""
        return self.reader.cipher.decrypt(self.reader.allocate_nonce(), content, header).rstrip(
            b"\0"
        )[:-1]

    def send_frames(self, payloads: list[bytes]) -> None:
        content = b"".join(prefix_length(3, payload) for payload in payloads)
        chunks = (
            content[offset : offset + MAX_RECORD_LENGTH]
            for offset in range(0, len(content), MAX_RECORD_LENGTH)
        )
        with self.lock:
            self.socket.sendall(
                b"".join(self.writer.encrypt_record(APPLICATION_DATA, chunk) for chunk in chunks)
            )

    def read_frame(self) -> bytes:
        while len(self.plaintext) < (end := 3 + int.from_bytes(self.plaintext[:3], "big")):
            self.plaintext += self._read_plaintext()
        payload = bytes(self.plaintext[3:end])
        del self.plaintext[:end]
        return payload


class ProxySession:
    """The connection of one device through a `RelayProxy`."""

    def __init__(self, device_side: TlsConnection) -> None:
        self.device_side, self.is_open = device_side, True
        self.previous_deliveries: dict[int, bytes] = {}
        self.handles: dict[bytes, int] = {}

    def rewrite_envelopes(self, frame: bytes, rewrite: Callable[[bytes], bytes]) -> bytes:
        """Apply `rewrite` to each envelope of a `Deliver` or `Answer` frame, and remove the front
        coding.
        """
        if frame[0] == DELIVER:
            handle, offset = decode_varint(frame, 1)
            envelope, _ = expand_envelope(frame, offset, self.previous_deliveries.get(handle, b""))
            self.previous_deliveries[handle] = envelope
            return frame[:offset] + encode_envelope(rewrite(envelope))
        if frame[0] != ANSWER:
            return frame
        _, offset = decode_varint(frame, 1)
        _, offset = decode_varint(frame, offset + 2 + 32 * frame[offset])
        if frame[offset] not in (READ_ANSWER, FETCH_ANSWER):
            return frame
        count, offset = decode_varint(frame, offset + 1)
        parts, envelope = [frame[:offset]], b""
        for _ in range(count):
            envelope, offset = expand_envelope(frame, offset, envelope)
            parts.append(encode_envelope(rewrite(envelope)))
        return b"".join(parts) + frame[offset:]

    def record_subscriptions(self, frame: bytes) -> None:
        if frame[0] == 1:
            count, offset = decode_varint(frame, 2)
            for _ in range(count):
                handle, offset = decode_varint(frame, offset)
                self.handles[frame[offset : offset + 32]], offset = handle, offset + 36

    def deliver_envelopes(self, topic: bytes, envelopes: list[bytes]) -> None:
        prefix = bytes([DELIVER]) + encode_varint(self.handles[topic])
        self.device_side.send_frames([prefix + encode_envelope(envelope) for envelope in envelopes])


def expand_envelope(frame: bytes, offset: int, previous: bytes) -> tuple[bytes, int]:
    length, start = decode_varint(frame, offset + 1)
    return previous[: frame[offset]] + frame[start : start + length], start + length


def encode_envelope(envelope: bytes) -> bytes:
    return b"\0" + encode_varint(len(envelope)) + envelope


class RelayProxy:
    """Makes one relay faulty: it has that relay's key, and rewrites the frames to devices.

    Links between relays pass through unchanged.
    """

    def __init__(
        self, listener: socket.socket, relay_port: int, relay_seed: str, credential_seed: str
    ) -> None:
        self.listener, self.relay_port = listener, relay_port
        self.relay_key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(relay_seed))
        self.credential_key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(credential_seed))
        self.sessions: list[ProxySession] = []
        self.rewrite_envelope: Callable[[bytes], bytes] = lambda envelope: envelope
        self.rewrite_frame: Callable[[ProxySession, bytes], list[bytes]] = lambda _, frame: [frame]
        start_thread(self._accept_connections)

    def _accept_connections(self) -> None:
        while True:
            start_thread(self._serve_connection, self.listener.accept()[0])

    def _serve_connection(self, stream: socket.socket) -> None:
        device_side = TlsConnection(stream)
        header, client_hello = device_side.read_record()
        relay_side = TlsConnection(socket.create_connection(("127.0.0.1", self.relay_port)))
        session = ProxySession(device_side)

        def run_pump(forward: Callable[[], object]) -> None:
            try:
                while True:
                    forward()
            finally:
                session.is_open = False
                for side in (device_side, relay_side):
                    with suppress(OSError):
                        side.socket.shutdown(socket.SHUT_RDWR)

        def forward_request() -> None:
            session.record_subscriptions(frame := device_side.read_frame())
            relay_side.send_frames([frame])

        def forward_response() -> None:
            frame = session.rewrite_envelopes(relay_side.read_frame(), self.rewrite_envelope)
            device_side.send_frames(self.rewrite_frame(session, frame))

        if DEVICE_PROTOCOL not in client_hello:
            relay_side.socket.sendall(header + client_hello)
            start_thread(
                run_pump, lambda: relay_side.socket.sendall(b"".join(device_side.read_record()))
            )
            return run_pump(lambda: stream.sendall(b"".join(relay_side.read_record())))
        relay_side.connect(self.credential_key)
        device_side.accept(client_hello, self.relay_key)
        self.sessions.append(session)
        start_thread(run_pump, forward_request)
        run_pump(forward_response)

    def list_open_sessions(self) -> list[ProxySession]:
        return [session for session in self.sessions if session.is_open]


def start_thread(function: Callable[..., object], *arguments: object) -> None:
    def run_function() -> None:
        with suppress(OSError):
            function(*arguments)

    threading.Thread(target=run_function, daemon=True).start()


def start_proxied_cluster(
    environment: Environment, relay_count: int = 3
) -> tuple[Cluster, RelayProxy]:
    """Start relays on loopback. The first one is behind the returned proxy."""
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(relay_count + 1)]
    proxy_port, *ports = (listener.getsockname()[1] for listener in listeners)
    addresses = [
        f"127.0.0.1:{proxy_port},listen=127.0.0.1:{ports[0]}",
        *(f"127.0.0.1:{port}" for port in ports[1:]),
    ]
    directory = environment.allocate_path("network")
    command = [environment.binary, "network", "create", "--data-dir", str(directory), *addresses]
    subprocess.run(command, check=True, capture_output=True)
    network = json.loads((directory / "network.json").read_text())
    entries = {
        entry["address"]: entry["id"] for entry in network["directory"]["directory"]["relays"]
    }
    relays = []
    for address, listener in zip(addresses, listeners[1:], strict=False):
        listener.close()
        relay_id = entries[address.partition(",")[0]]
        relay_directory = directory / "relays" / relay_id[:12]
        command = [
            *MEMORY_LIMIT_PREFIX,
            environment.binary,
            "relay",
            "--config",
            str(relay_directory / "relay.toml"),
        ]
        process = environment.start_process(command, environment.root / "relays.log")
        relays.append(Relay(environment, relay_id, relay_directory / "data", command, process))
    relay_seed = re.search(
        "[0-9a-f]{64}", (relays[0].data_directory.parent / "relay.key").read_text()
    )[0]
    proxy = RelayProxy(listeners[0], ports[0], relay_seed, network["credential"]["key"])
    command = [environment.binary, "cluster", "status", "--data-dir", str(directory)]
    wait_until(
        lambda: subprocess.run(command, capture_output=True).returncode == 0,
        "all relays are ready",
        30,
        0.2,
    )
    return Cluster(environment, relays[0].process, str(directory / "network.json"), relays), proxy


def get_edge(device: Device) -> str | None:
    return device.request_json("GET", "/v1/connectivity")["edge"]


def start_device(cluster: Cluster, name: str, has_proxied_edge: bool) -> Device:
    """Create devices until the edge of one is the first relay, or is another relay."""
    for _ in range(40):
        device = cluster.create_device(name).start(command_prefix=MEMORY_LIMIT_PREFIX)
        wait_until(
            lambda: device.request_json("GET", "/v1/connectivity")["standby"],
            f"{name} has a standby",
            20,
        )
        if (get_edge(device) == cluster.relays[0].id) == has_proxied_edge:
            return device
        device.process.kill()
    raise ContractError(f"none of 40 devices has has_proxied_edge={has_proxied_edge}")


def get_texts(device: Device, group_id: str) -> list[str]:
    try:
        return [message.get("text") for message in device.get_messages(group_id)]
    except HttpError as error:
        require(error.status == 404, str(error))
        return []


def measure_directory(directory: Path) -> int:
    """Return the bytes of all files under `directory`."""
    size = 0
    for path in directory.rglob("*"):
        with suppress(OSError):
            size += path.stat().st_blocks * 512
    return size


def forge_key_event(topic: bytes) -> bytes:
    """Return a key event of random bytes in epoch 1000, whose only dependency is the group's create
    event.
    """
    header = b"\1" + topic + b"\0\1" + (1000).to_bytes(4, "big") + os.urandom(128) + b"\0\1" + topic
    return header + os.urandom(24) + prefix_length(4, os.urandom(100))


def send_saved(device: Device, group_id: str, text: str) -> str:
    return device.wait_until_saved(device.send_message(group_id, text))["event_id"]


def strip_wraps(envelope: bytes) -> bytes:
    if envelope[SEAL_OFFSET] != KEY_SEAL:
        return envelope
    dependency_count = int.from_bytes(
        envelope[DEPENDENCY_COUNT_OFFSET : DEPENDENCY_COUNT_OFFSET + 2], "big"
    )
    offset = DEPENDENCY_COUNT_OFFSET + 2 + 32 * dependency_count + NONCE_LENGTH
    return envelope[: offset + 4 + int.from_bytes(envelope[offset : offset + 4], "big")]
