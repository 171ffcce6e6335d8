"""Pays one transfer straight to the nodes and verifies its receipt, as docs/wire-format.md says.

python3 examples/wire_client.py cluster.toml bank-1.key --payer 1 --payee 2 "12.50 EUR" UUID

It needs Python 3.11 and the package `cryptography`. The exit code is 0 if the transfer has
settled, 1 if it is rejected, 2 for invalid input, 3 if it is unknown and 4 for a conflict.
"""

import argparse
import copy
import hashlib
import io
import itertools
import json
import os
import re
import socket
import ssl
import sys
import time
import tomllib
import uuid
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from struct import pack
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ed25519

NODE_TIMEOUT_S = 3
MAX_FRAME_BYTES = 2 << 20
BATCH, START_ERA = 11, 16
# The actions of a fixed length that an update can hold, by number.
ACTION_BYTES = {1: 4, 2: 4, 3: 36, 8: 33, 9: 17, 14: 4, 18: 36}
REVERSIBLE_ACTIONS = {1, 2, 3, 14, 18}
STATUSES = ["settled", "pending", "rejected", "unknown", "conflict"]
EXIT_CODES = {"settled": 0, "rejected": 1, "conflict": 4}
CURRENCIES_BY_DECIMAL_COUNT = {
    0: "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF",
    3: "BHD IQD JOD KWD LYD OMR TND",
    4: "CLF UYW",
}


def check_condition(condition: bool, cause: str) -> None:
    if not condition:
        raise ValueError(cause)


def compute_hash(tag: str, *parts: bytes) -> bytes:
    return hashlib.sha256(bytes([len(tag)]) + tag.encode() + b"".join(parts)).digest()


def encode_varint(value: int) -> bytes:
    if value < 128:
        return bytes([value])
    return bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_bytes(value: bytes) -> bytes:
    return pack("<I", len(value)) + value


def encode_list(items: list[Any], encode_item: Callable[[Any], bytes]) -> bytes:
    return pack("<I", len(items)) + b"".join(map(encode_item, items))


def parse_money(text: str) -> tuple[int, bytes]:
    match = re.fullmatch(r"([0-9]+)(?:\.([0-9]+))? ([A-Z]{3})", text)
    if not match:
        raise ValueError(f"{text!r} is not an amount such as '12.50 EUR'")
    whole, fraction, currency = match.groups("")
    table = CURRENCIES_BY_DECIMAL_COUNT.items()
    decimal_count = next((count for count, codes in table if currency in codes), 2)
    check_condition(len(fraction) <= decimal_count, f"{text!r} has too many decimals")
    return int(whole + fraction.ljust(decimal_count, "0")), currency.encode()


def encode_node(node: dict[str, Any]) -> bytes:
    return bytes.fromhex(node["public_key"]) + encode_bytes(node["region"].encode())


def encode_bank(bank: dict[str, Any]) -> bytes:
    data = encode_bytes(bank["name"].encode())
    for name in ("bic", "member_id"):
        data += b"\1" + encode_bytes(bank[name].encode()) if name in bank else b"\0"
    data += bytes.fromhex(bank["public_key"])
    for name in ("balances", "credit_limits"):
        amounts = [parse_money(text) for text in bank.get(name, [])]
        data += encode_list(amounts, lambda money: pack("<Q3s", *money))
    return data


class Reader(io.BytesIO):
    def read_bytes(self, length: int) -> bytes:
        data = self.read(length)
        check_condition(len(data) == length, "a message is truncated")
        return data

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length), "little")

    def read_string(self) -> str:
        return self.read_bytes(self.read_integer(4)).decode()

    def read_list(self, item_length: int) -> list[bytes]:
        return [self.read_bytes(item_length) for _ in range(self.read_integer(4))]

    def get_bytes_since(self, offset: int) -> bytes:
        return self.getvalue()[offset : self.tell()]


class Era(NamedTuple):
    number: int
    previous_id: bytes
    previous_update: bytes
    base_height: int
    node_keys: list[bytes]
    commands: list[bytes]


class Cluster:
    """The members at genesis, and every update that has been verified since."""

    def __init__(self, path: Path) -> None:
        spec = tomllib.loads(path.read_text("utf-8-sig"))
        nodes, operators = spec["node"], spec["operators"]
        self.id = compute_hash(
            f"dimora/cluster/{spec['format_version']}",
            pack("<I", spec["format_version"]),
            encode_bytes(spec["name"].encode()),
            pack("<QB", spec["id_window_s"], operators["threshold"]),
            encode_list(operators["keys"], bytes.fromhex),
            encode_list(nodes, encode_node),
            encode_list(spec.get("bank", []), encode_bank),
            bytes.fromhex(spec.get("nonce", "")),
        )
        self.threshold: int = operators["threshold"]
        self.operator_keys = [bytes.fromhex(key) for key in operators["keys"]]
        self.addresses: list[str] = [node["address"] for node in nodes]
        self.node_keys = dict(
            enumerate(bytes.fromhex(it["public_key"]) for it in nodes)
        )
        self.retiring_keys: list[tuple[int, bytes]] = []
        self.weak_quorum = len(nodes) // 3 + 1
        self.quorum = 2 * self.weak_quorum - 1
        self.revoked_height = self.sequence = 0
        self.era_id, self.era = self.id, 0
        # The last update, and those before it that only reversible ones have followed.
        self.last_digests = [self.id]
        self.before_era: Cluster | None = None

    def verify_signature(self, key: bytes, digest: bytes, signature: bytes) -> bool:
        message = compute_hash("dimora/signature/1", self.era_id, digest)
        try:
            ed25519.Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
        except InvalidSignature:
            return False
        return True

    def verify_replies(
        self, reader: Reader, digest: bytes, former_keys: list[tuple[int, bytes]]
    ) -> list[int]:
        """Reads a list of node signatures, and returns the f+1 or more valid signers."""
        signatures = {reply[0]: reply[1:] for reply in reader.read_list(65)}
        signers = {
            node
            for node, key in [*self.node_keys.items(), *former_keys]
            if self.verify_signature(key, digest, signatures.get(node, b""))
        }
        check_condition(len(signers) >= self.weak_quorum, "too few nodes have signed")
        return sorted(signers)

    def verify_operators(self, signatures: list[bytes], digest: bytes) -> None:
        by_key = {item[:32]: item[32:] for item in signatures}
        signer_count = sum(
            self.verify_signature(key, digest, by_key.get(key, b""))
            for key in self.operator_keys
        )
        check_condition(signer_count >= self.threshold, "too few operators have signed")

    def apply_update(self, reader: Reader) -> None:
        """After an error the state is undefined, so the caller works on a copy."""
        offset, sequence = reader.tell(), reader.read_integer(8)
        action = read_action(reader)
        digest = compute_hash("dimora/admin/1", reader.get_bytes_since(offset))
        signatures = reader.read_list(96)
        check_condition(reader.read_integer(1) == 1, "an update has no receipt")
        previous, height = reader.read_bytes(32), reader.read_bytes(8)
        check_condition(sequence > self.sequence, f"update {sequence} is out of order")
        if action[0] == START_ERA:
            known_keys = dict(self.node_keys)
            self.start_era(read_era(Reader(action[1:])), digest, previous, signatures)
            signers = self.verify_replies(
                reader, compute_hash("dimora/era-start/1"), []
            )
            check_condition(len(signers) >= self.quorum, "the era has not started")
            # Otherwise operators that have since been removed could start an era alone.
            known_count = sum(self.node_keys[it] == known_keys[it] for it in signers)
            check_condition(known_count >= self.weak_quorum, "the era has unknown keys")
        else:
            self.rewind_updates(previous)
            check_condition(previous == self.last_digests[-1], "an update is missing")
            self.verify_operators(signatures, digest)
            update_digest = compute_hash("dimora/update/1", previous, digest, height)
            self.verify_replies(reader, update_digest, [])
            self.apply_action(Reader(action))
            self.before_era = None
        if not is_reversible(action):
            self.last_digests.clear()
        self.last_digests.append(digest)
        self.sequence = sequence

    def rewind_updates(self, digest: bytes) -> None:
        if digest in self.last_digests:
            del self.last_digests[self.last_digests.index(digest) + 1 :]

    def start_era(
        self, era: Era, digest: bytes, previous: bytes, signatures: list[bytes]
    ) -> None:
        check_condition(era.number > self.era, f"era {era.number} is out of order")
        check_condition(era.previous_update == previous, "the era names another update")
        if self.before_era and era.previous_id == self.before_era.era_id:
            # The record replaces the last one, whose operators must have signed too.
            self.era_id = era.previous_id
            self.verify_operators(signatures, digest)
            vars(self).update(vars(self.before_era))
        self.rewind_updates(previous)
        check_condition(era.previous_id == self.era_id, "an era is missing")
        self.verify_operators(signatures, digest)
        self.before_era = None
        self.before_era = copy.deepcopy(self)
        digests = [previous, *map(compute_command_digest, era.commands)]
        check_condition(self.last_digests[-1] in digests, "the era omits an update")
        for command in era.commands[digests.index(self.last_digests[-1]) :]:
            self.apply_action(Reader(command[8:]))
        self.node_keys, self.retiring_keys = dict(enumerate(era.node_keys)), []
        self.era_id, self.era, self.revoked_height = digest, era.number, era.base_height

    def apply_action(self, action: Reader) -> None:
        kind, node = action.read_integer(1), action.read_integer(1)
        if kind == 7:
            self.threshold, self.operator_keys = node, action.read_list(32)
        elif kind == 8:
            self.retiring_keys.append((node, self.node_keys[node]))
            self.node_keys[node] = action.read_bytes(32)
        elif kind == 9:
            self.retiring_keys = [it for it in self.retiring_keys if it[0] != node]
            self.revoked_height = max(self.revoked_height, action.read_integer(8))
        elif kind == 10:
            self.addresses[node] = action.read_string()

    def verify_receipt(self, reader: Reader, request_digest: bytes) -> dict[str, Any]:
        header = reader.read_bytes(112)
        digest = compute_hash("dimora/reply/1", header)
        signers = self.verify_replies(reader, digest, self.retiring_keys)
        height = int.from_bytes(header[:8], "little")
        check_condition(height > self.revoked_height, f"block {height} is too old")
        reader.read_integer(4)  # The connection has one request, so there is one proof.
        offset = reader.tell()
        check_condition(reader.read_bytes(32) == request_digest, "wrong request_digest")
        reader.read_integer(1)  # lane
        is_one_transfer = reader.read_bytes(5) == pack("<BI", 0, 1)
        check_condition(is_one_transfer, "the ledger has ignored the request")
        status = STATUSES[reader.read_integer(1)]
        first = STATUSES[reader.read_integer(1)] if status == "conflict" else status
        result = {
            "status": status,
            "code": reader.read_integer(1)
            if first in ("rejected", "unknown")
            else None,
            "height": reader.read_integer(8),
            "is_duplicate": reader.read_integer(1) == 1,
            "signers": signers,
        }
        root = compute_hash("dimora/outcome/1", reader.get_bytes_since(offset))
        index = reader.read_integer(4)
        for sibling in reader.read_list(32):
            pair = sibling + root if index % 2 else root + sibling
            root, index = compute_hash("dimora/merkle/1", pair), index // 2
        check_condition(index == 0 and root == header[80:], "wrong outcome_root")
        return result


def read_era(reader: Reader) -> Era:
    number, previous_id = reader.read_integer(4), reader.read_bytes(32)
    previous_update = reader.read_bytes(32)
    base_height = reader.read_integer(8) + len(reader.read_list(32)) - 1
    reader.read_list(40)  # The base's cut.
    reader.read_bytes(61)  # From state_hash to first_view.
    node_keys, command_count = reader.read_list(32), reader.read_integer(4)
    commands = [reader.read_bytes(reader.read_integer(4)) for _ in range(command_count)]
    return Era(number, previous_id, previous_update, base_height, node_keys, commands)


def read_action(reader: Reader) -> bytes:
    """Returns the encoding of an update's action."""
    offset, kind = reader.tell(), reader.read_integer(1)
    if kind == 0:
        reader.read_integer(4)
        reader.read_string()
        for _ in ("bic", "member_id"):
            if reader.read_integer(1):
                reader.read_string()
        reader.read_bytes(33)
    elif kind in (7, 10):
        reader.read_integer(1)
        reader.read_list(32 if kind == 7 else 1)
    elif kind == BATCH:
        read_actions(reader)
        reader.read_bytes(33)
    elif kind == START_ERA:
        read_era(reader)
    else:
        reader.read_bytes(ACTION_BYTES[kind])
    return reader.get_bytes_since(offset)


def read_actions(reader: Reader) -> list[bytes]:
    return [read_action(reader) for _ in range(reader.read_integer(4))]


def is_reversible(action: bytes) -> bool:
    actions = read_actions(Reader(action[1:])) if action[0] == BATCH else [action]
    return all(it[0] in REVERSIBLE_ACTIONS for it in actions)


def compute_command_digest(command: bytes) -> bytes:
    """The digest of a batch covers only the hash of its actions on accounts."""
    reader = Reader(command)
    if reader.read_bytes(9)[8] == BATCH:
        read_actions(reader)
        members, accounts = reader.get_bytes_since(0), reader.read()
        if accounts[0] == 0:
            command = (
                members + b"\1" + compute_hash("dimora/account-actions/1", accounts)
            )
    return compute_hash("dimora/admin/1", command)


def create_tls_context(key: ed25519.Ed25519PrivateKey) -> ssl.SSLContext:
    name, now = x509.Name.from_rfc4514_string("CN=bank"), datetime.now(UTC)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # There is no certificate authority: submit_request compares the key with the pinned one.
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    pem, pkcs8 = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    # `ssl` loads a key only from a path. This file is in memory and has no name.
    with open(os.memfd_create("key"), "wb", buffering=0) as file:
        file.write(key.private_bytes(pem, pkcs8, serialization.NoEncryption()))
        file.write(builder.sign(key, None).public_bytes(pem))
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return context


def receive_frame(stream: ssl.SSLSocket, deadline: float) -> Reader:
    def receive_bytes(length: int) -> bytes:
        check_condition(length <= MAX_FRAME_BYTES, f"a frame has {length} bytes")
        data = b""
        while len(data) < length:
            remaining_s = deadline - time.monotonic()
            check_condition(remaining_s > 0, f"no receipt within {NODE_TIMEOUT_S} s")
            stream.settimeout(remaining_s)
            chunk = stream.recv(length - len(data))
            check_condition(chunk != b"", "the node has closed the connection")
            data += chunk
        return data

    return Reader(receive_bytes(int.from_bytes(receive_bytes(4), "little")))


def submit_request(
    cluster: Cluster, node: int, key: ed25519.Ed25519PrivateKey, body: bytes
) -> dict[str, Any]:
    deadline = time.monotonic() + NODE_TIMEOUT_S
    host, port = cluster.addresses[node].rsplit(":", 1)
    tcp = socket.create_connection((host.strip("[]"), int(port)), NODE_TIMEOUT_S)
    with tcp, create_tls_context(key).wrap_socket(tcp) as stream:
        stream.sendall(encode_bytes(pack("<HH32sB", 2, 2, cluster.id, 2)))
        hello = receive_frame(stream, deadline).read()
        check_condition(hello == pack("<BH", 1, 2), f"handshake refusal {hello[1]}")

        # Updates verify themselves, so they are fetched before the node's key is checked.
        while True:
            stream.sendall(encode_bytes(pack("<BQBQ?", 1, 0, 4, cluster.sequence, 0)))
            answer = receive_frame(stream, deadline)
            is_answer = answer.read_bytes(11) == pack("<BQBB", 2, 0, 1, 4)
            check_condition(is_answer, "the query for updates is refused")
            if not (update_count := answer.read_integer(4)):
                break
            for _ in range(update_count):
                updated = copy.deepcopy(cluster)
                updated.apply_update(answer)
                vars(cluster).update(vars(updated))
        certificate = x509.load_der_x509_certificate(stream.getpeercert(True) or b"")
        pinned_key = ed25519.Ed25519PublicKey.from_public_bytes(cluster.node_keys[node])
        check_condition(certificate.public_key() == pinned_key, "its key is not pinned")

        digest = compute_hash("dimora/request/1", body)
        # The request has a nonce, so the first byte of the signed hash is zero.
        message = b"\0" + compute_hash("dimora/signature/1", cluster.era_id, digest)[1:]
        request = encode_varint(len(body)) + body + key.sign(message)
        stream.sendall(encode_bytes(b"\0" + request + b"\0"))
        while True:
            frame = receive_frame(stream, deadline)
            kind = frame.read_integer(1)
            if kind == 0:
                return cluster.verify_receipt(frame, digest)
            check_condition(kind != 1, f"refusal {frame.getvalue()[33:34].hex()}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("key", type=Path)
    parser.add_argument("money")
    parser.add_argument("id", type=uuid.UUID)
    parser.add_argument("--payer", type=int, required=True)
    parser.add_argument("--payee", type=int, required=True)
    parser.add_argument("--timeout-s", type=float, default=60)
    arguments = parser.parse_args()
    try:
        cluster = Cluster(arguments.cluster)
        seed = arguments.key.read_text("utf-8-sig").removeprefix("dimora-secret-key-1:")
        key = ed25519.Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed))
        amount, currency = parse_money(arguments.money)
        transfer = arguments.id.bytes + b"\0" + encode_varint(arguments.payee)
        transfer += encode_varint(amount) + currency
        transfer += encode_varint(time.time_ns() // 1_000_000) + b"\0"
        body = key.public_key().public_bytes_raw() + encode_varint(4 * arguments.payer)
        body += b"\5" + os.urandom(8) + b"\0\1" + transfer
    except (OSError, ValueError, LookupError) as error:
        parser.error(f"{type(error).__name__}: {error}")

    result: dict[str, Any] = {"status": "unknown"}
    nodes = itertools.cycle(range(len(cluster.addresses)))
    deadline = time.monotonic() + arguments.timeout_s
    while result["status"] == "unknown" and time.monotonic() < deadline:
        node = next(nodes)
        try:
            result = submit_request(cluster, node, key, body)
        # Whatever a hostile node sends, the outcome is unknown and the next node is asked.
        except Exception as error:  # noqa: BLE001
            print(f"node {node}: {error!r}", file=sys.stderr)
            time.sleep(0.1)
    print(json.dumps(result))
    return EXIT_CODES.get(result["status"], 3)


if __name__ == "__main__":
    sys.exit(main())
