"""A minimal client of the device protocol: TLS 1.3 with raw Ed25519 keys. Requires
`cryptography`.
"""

from __future__ import annotations

import hashlib
import hmac
import json
import os
import socket
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from support.tls import (
    APPLICATION_DATA,
    FINISHED,
    HANDSHAKE,
    MAX_RECORD_LENGTH,
    PUBLIC_KEY_PREFIX,
    RecordCipher,
    expand_label,
    extract_secret,
    prefix_length,
)

PROTOCOL_VERSION = 8


class DeviceConnection:
    """Connects with the credential of `network_path` and sends `Hello`. It does not verify the
    relay.
    """

    def __init__(self, address: str, network_path: str) -> None:
        credential = json.loads(Path(network_path).read_text())["credential"]
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=20)
        self.input, self.plaintext = self.socket.makefile("rb"), b""
        self._run_handshake(Ed25519PrivateKey.from_private_bytes(bytes.fromhex(credential["key"])))
        self.send_frame(
            bytes([0, PROTOCOL_VERSION]) + bytes.fromhex(credential["signature"]) + b"\1"
        )
        if self.read_frame() != b"\0":
            raise ConnectionError("the first frame is not Welcome")

    def _run_handshake(self, signing_key: Ed25519PrivateKey) -> None:
        ephemeral_key = X25519PrivateKey.generate()
        extensions = {
            10: b"\0\2\0\x1d",
            13: b"\0\2\x08\x07",
            16: prefix_length(2, prefix_length(1, b"hoska-device")),
            19: b"\1\2",
            20: b"\1\2",
            43: b"\2\3\4",
            51: prefix_length(
                2, b"\0\x1d" + prefix_length(2, ephemeral_key.public_key().public_bytes_raw())
            ),
        }
        encoded = b"".join(
            kind.to_bytes(2, "big") + prefix_length(2, value) for kind, value in extensions.items()
        )
        transcript = b"\1" + prefix_length(
            3, b"\3\3" + os.urandom(32) + b"\0\0\2\x13\1\1\0" + prefix_length(2, encoded)
        )
        self.socket.sendall(b"\x16\3\1" + prefix_length(2, transcript))
        _, server_hello = self._read_record()
        transcript += server_hello
        server_key = server_hello.partition(b"\0\x33\0\x24\0\x1d\0\x20")[2][:32]
        shared_secret = ephemeral_key.exchange(X25519PublicKey.from_public_bytes(server_key))
        secret = extract_secret(hmac.digest(bytes(32), bytes(32), "sha256"), shared_secret)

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
        self.writer, self.reader = derive_ciphers(extract_secret(secret, bytes(32)), b"ap")
        flight_start = len(transcript)
        public_key = PUBLIC_KEY_PREFIX + signing_key.public_key().public_bytes_raw()
        transcript += b"\x0b" + prefix_length(
            3, b"\0" + prefix_length(3, prefix_length(3, public_key) + b"\0\0")
        )
        signature = signing_key.sign(
            b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + hash_transcript()
        )
        transcript += b"\x0f" + prefix_length(3, b"\x08\x07" + prefix_length(2, signature))
        finished = hmac.digest(
            expand_label(handshake_writer.secret, b"finished"), hash_transcript(), "sha256"
        )
        transcript += bytes([FINISHED]) + prefix_length(3, finished)
        self.socket.sendall(handshake_writer.encrypt_record(HANDSHAKE, transcript[flight_start:]))

    def _read_record(self) -> tuple[bytes, bytes]:
        header = self.input.read(5)
        if len(header) < 5:
            raise ConnectionError("the relay has closed the connection")
        return header, self.input.read(int.from_bytes(header[3:], "big"))

    def _read_plaintext(self) -> bytes:
        header, content = self._read_record()
        if header[0] != APPLICATION_DATA:
            return b""
        return self.reader.cipher.decrypt(self.reader.allocate_nonce(), content, header).rstrip(
            b"\0"
        )[:-1]

    def send_bytes(self, content: bytes) -> None:
        offsets = range(0, len(content), MAX_RECORD_LENGTH)
        chunks = (content[offset : offset + MAX_RECORD_LENGTH] for offset in offsets)
        self.socket.sendall(
            b"".join(self.writer.encrypt_record(APPLICATION_DATA, chunk) for chunk in chunks)
        )

    def send_frame(self, payload: bytes) -> None:
        self.send_bytes(prefix_length(3, payload))

    def read_frame(self) -> bytes:
        while len(self.plaintext) < (end := 3 + int.from_bytes(self.plaintext[:3], "big")):
            self.plaintext += self._read_plaintext()
        payload, self.plaintext = self.plaintext[3:end], self.plaintext[end:]
        return payload
