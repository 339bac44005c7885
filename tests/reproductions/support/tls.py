"""The TLS records and encodings of the scripts that speak a wire protocol."""

from __future__ import annotations

import hashlib
import hmac

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

PUBLIC_KEY_PREFIX = bytes.fromhex("302a300506032b6570032100")
MAX_RECORD_LENGTH = 16_384
HANDSHAKE, APPLICATION_DATA, FINISHED = 22, 23, 20


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def prefix_length(size: int, content: bytes) -> bytes:
    return len(content).to_bytes(size, "big") + content


def expand_label(secret: bytes, label: bytes, context: bytes = b"", length: int = 32) -> bytes:
    info = (
        length.to_bytes(2, "big") + prefix_length(1, b"tls13 " + label) + prefix_length(1, context)
    )
    return hmac.digest(secret, info + b"\1", "sha256")[:length]


def extract_secret(previous: bytes, material: bytes) -> bytes:
    return hmac.digest(
        expand_label(previous, b"derived", hashlib.sha256().digest()), material, "sha256"
    )


class RecordCipher:
    def __init__(self, secret: bytes) -> None:
        self.secret, self.sequence = secret, -1
        self.cipher = AESGCM(expand_label(secret, b"key", length=16))
        self.initial_vector = int.from_bytes(expand_label(secret, b"iv", length=12), "big")

    def allocate_nonce(self) -> bytes:
        self.sequence += 1
        return (self.initial_vector ^ self.sequence).to_bytes(12, "big")

    def encrypt_record(self, content_type: int, content: bytes) -> bytes:
        header = b"\x17\3\3" + (len(content) + 17).to_bytes(2, "big")
        return header + self.cipher.encrypt(
            self.allocate_nonce(), content + bytes([content_type]), header
        )
