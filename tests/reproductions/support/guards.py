"""Code that the scripts in this directory share. Requires Linux, Python 3.11 and `cryptography`."""

from __future__ import annotations

import hashlib
import hmac
import json
import os
import socket
import subprocess
import threading
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from support.client import Cluster, Device, Environment, HttpError, Relay, require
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

DEVICE_PROTOCOL, RELAY_PROTOCOL, LAN_PROTOCOL = b"hoska-device", b"hoska-relay/9", b"hoska-lan/4"
# `Refusal::Overloaded` and `Refusal::Unavailable`, each with `retry_after_ms` 5,000.
OVERLOADED, UNAVAILABLE = b"\1\x88\x27", b"\3\x88\x27"


def run_command(environment: Environment, *arguments: object) -> subprocess.CompletedProcess[bytes]:
    command = [environment.binary, *map(str, arguments)]
    result = subprocess.run(command, cwd=environment.root, capture_output=True, timeout=60)
    require(
        result.returncode == 0,
        f"{command[1:3]} exited with code {result.returncode}: {result.stderr[-300:]!r}",
    )
    return result


def allocate_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def start_device(device: Device, *options: str) -> Device:
    command = [
        device.environment.binary,
        "device",
        "--data-dir",
        str(device.data_directory),
        *options,
    ]
    device.process, api = device.environment.start_server(
        command, device.data_directory / "api.json"
    )
    device.url, device.token = api["url"], api["token"]
    return device


def load_credential(network_path: str | Path) -> tuple[Ed25519PrivateKey, bytes]:
    """Return the TLS key of a network file's credential, and the operator's signature of it."""
    credential = json.loads(Path(network_path).read_text())["credential"]
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(credential["key"])), bytes.fromhex(
        credential["signature"]
    )


class TlsClient:
    """A TLS 1.3 client with a raw Ed25519 key, for a loopback `port`. It does not verify the
    server.
    """

    def __init__(self, port: int, protocol: bytes, key: Ed25519PrivateKey) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=20)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.plaintext = bytearray(), bytearray()
        self._run_handshake(protocol, key)

    def _run_handshake(self, protocol: bytes, key: Ed25519PrivateKey) -> None:
        ephemeral_key = X25519PrivateKey.generate()
        key_share = b"\0\x1d" + prefix_length(2, ephemeral_key.public_key().public_bytes_raw())
        extensions = {
            10: b"\0\2\0\x1d",
            13: b"\0\2\x08\x07",
            16: prefix_length(2, prefix_length(1, protocol)),
        }
        extensions |= {19: b"\1\2", 20: b"\1\2", 43: b"\2\3\4", 51: prefix_length(2, key_share)}
        encoded = b"".join(
            kind.to_bytes(2, "big") + prefix_length(2, value) for kind, value in extensions.items()
        )
        transcript = b"\1" + prefix_length(
            3, b"\3\3" + os.urandom(32) + b"\0\0\2\x13\1\1\0" + prefix_length(2, encoded)
        )
        self.socket.sendall(b"\x16\3\1" + prefix_length(2, transcript))
        _, server_hello = self._read_record()
        transcript += server_hello
        server_key = X25519PublicKey.from_public_bytes(
            server_hello.partition(b"\0\x33\0\x24\0\x1d\0\x20")[2][:32]
        )
        secret = extract_secret(
            hmac.digest(bytes(32), bytes(32), "sha256"), ephemeral_key.exchange(server_key)
        )

        def hash_transcript() -> bytes:
            return hashlib.sha256(transcript).digest()

        def derive_ciphers(secret: bytes, phase: bytes) -> list[RecordCipher]:
            labels = (side + phase + b" traffic" for side in (b"c ", b"s "))
            return [
                RecordCipher(expand_label(secret, label, hash_transcript())) for label in labels
            ]

        handshake_writer, self.reader = derive_ciphers(secret, b"hs")
        while transcript[-36:-32] != bytes([FINISHED, 0, 0, 32]):
            transcript += self._read_plaintext()
        master_secret = extract_secret(secret, bytes(32))
        self.writer, self.reader = derive_ciphers(master_secret, b"ap")
        self.exporter_secret = expand_label(master_secret, b"exp master", hash_transcript())
        flight_start = len(transcript)
        public_key = PUBLIC_KEY_PREFIX + key.public_key().public_bytes_raw()
        transcript += b"\x0b" + prefix_length(
            3, b"\0" + prefix_length(3, prefix_length(3, public_key) + b"\0\0")
        )
        signature = key.sign(b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + hash_transcript())
        transcript += b"\x0f" + prefix_length(3, b"\x08\x07" + prefix_length(2, signature))
        finished = hmac.digest(
            expand_label(handshake_writer.secret, b"finished"), hash_transcript(), "sha256"
        )
        transcript += bytes([FINISHED]) + prefix_length(3, finished)
        self.socket.sendall(handshake_writer.encrypt_record(HANDSHAKE, transcript[flight_start:]))

    def _read_record(self) -> tuple[bytes, bytes]:
        while len(self.input) < (end := 5 + int.from_bytes(self.input[3:5], "big")):
            if not (content := self.socket.recv(1 << 16)):
                raise ConnectionError("the server has closed the connection")
            self.input += content
        record = bytes(self.input[:end])
        del self.input[:end]
        return record[:5], record[5:]

    def _read_plaintext(self) -> bytes:
        header, content = self._read_record()
        if header[0] != APPLICATION_DATA:
            return b""
        plaintext = self.reader.cipher.decrypt(
            self.reader.allocate_nonce(), content, header
        ).rstrip(b"\0")
        if plaintext[-1] not in (HANDSHAKE, APPLICATION_DATA):
            raise ConnectionError(f"the server has sent the alert {plaintext[:-1].hex()}")
        return plaintext[:-1]

    def send_bytes(self, content: bytes) -> None:
        chunks = (
            content[offset : offset + MAX_RECORD_LENGTH]
            for offset in range(0, len(content), MAX_RECORD_LENGTH)
        )
        self.socket.sendall(
            b"".join(self.writer.encrypt_record(APPLICATION_DATA, chunk) for chunk in chunks)
        )

    def send_frames(self, payloads: list[bytes]) -> None:
        self.send_bytes(b"".join(prefix_length(3, payload) for payload in payloads))

    def read_frame(self) -> bytes:
        while len(self.plaintext) < (end := 3 + int.from_bytes(self.plaintext[:3], "big")):
            self.plaintext += self._read_plaintext()
        payload = bytes(self.plaintext[3:end])
        del self.plaintext[:end]
        return payload


class FaultyRelay:
    """Replaces `relay` on its links to the other relays, and refuses queries with `refusal`.

    For `hidden_topics`, it answers each comparison with `Equal` instead. It accepts no connection
    and stores nothing, so all devices use the honest relays.
    """

    DIRECTORY, STATE, HEARTBEAT, QUERY, ANSWER = 0, 1, 2, 8, 11
    PROBE, PROBE_RESPONSE = 27, 28
    COMPARE = 0

    def __init__(
        self, cluster: Cluster, relay: Relay, refusal: bytes, hidden_topics: Collection[str] = ()
    ) -> None:
        relay.process.kill()
        self.refusal, self.hidden_topics, self.refusal_count = refusal, hidden_topics, 0
        seed = (relay.data_directory.parent / "relay.key").read_text().strip().partition(":")[2]
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed))
        for entry in json.loads(Path(cluster.network).read_text())["directory"]["directory"][
            "relays"
        ]:
            if entry["id"] != relay.id:
                link = TlsClient(int(entry["address"].rpartition(":")[2]), RELAY_PROTOCOL, key)
                # It is available, not full, complete in every partition and degraded in none.
                state = bytes([self.STATE, 1, 0]) + encode_varint(2**64 - 1) * 16 + bytes(16)
                link.send_frames([link.read_frame(), state])
                threading.Thread(target=self._serve_link, args=(link,), daemon=True).start()

    def _serve_link(self, link: TlsClient) -> None:
        with suppress(OSError):
            while frame := link.read_frame():
                if frame[0] == self.QUERY:
                    response = self.answer_query(frame)
                elif frame[0] == self.PROBE:
                    response = bytes([self.PROBE_RESPONSE]) + frame[1:]
                else:
                    response = bytes([self.HEARTBEAT])
                link.send_frames([response])

    def answer_query(self, frame: bytes) -> bytes:
        _, offset = decode_varint(frame, 1)
        prefix, topic, query = (
            bytes([self.ANSWER]) + frame[1:offset],
            frame[offset : offset + 32],
            frame[offset + 36 :],
        )
        if topic.hex() in self.hidden_topics and query[0] == self.COMPARE:
            range_count, _ = decode_varint(query, 1)
            # Ok { coverage: (version 1, every replica, Complete), retention_watermark: 0,
            # answer: Compare([Equal; range_count]) }
            return (
                prefix
                + bytes([0, 1, 0b111111, 2, 0, self.COMPARE])
                + encode_varint(range_count)
                + bytes(range_count)
            )
        self.refusal_count += 1
        return prefix + b"\1" + self.refusal


def get_texts(device: Device, group_id: str) -> list[str]:
    try:
        return [message["text"] for message in device.get_messages(group_id)]
    except HttpError as error:
        require(error.status == 404, str(error))
        return []
