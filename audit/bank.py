"""A bank's operations through its gateway or the CLI. Every attempt is added to the history."""

import asyncio
import itertools
import time
from datetime import UTC, datetime
from typing import NamedTuple

from .gateway import Gateway
from .history import (
    UNKNOWN_OUTCOMES,
    Call,
    History,
    Json,
    Observation,
    Read,
    Transfer,
    format_amount,
    parse_amount,
)
from .iso_messages import format_message, parse_status_report
from .product import RETRY_DELAY_S

CREATION_OFFSETS_MS = itertools.cycle(range(1000))
UNSENT_HTTP_STATUSES = (429, 503)
EXIT_CODES = {"settled": 0, "rejected": 1, "unknown": 3, "conflict": 4}


class Receipt(NamedTuple):
    bank: str
    end_s: float
    content: Json


def encode_transfer(transfer: Transfer, is_linked: bool) -> Json:
    body: Json = {
        "id": transfer.id,
        "payee": transfer.payee,
        "amount": format_amount(transfer.amount),
        "currency": "EUR",
        "reference": transfer.reference,
        "is_two_phase": transfer.is_two_phase,
        "is_linked": is_linked,
    }
    if transfer.debtor:
        body["details"] = {"Dbtr": {"Nm": transfer.debtor}}
    if transfer.remittance_line_count:
        body["details"]["RmtInf"] = {
            "Ustrd": ["r" * 140] * transfer.remittance_line_count
        }
    if transfer.return_of:
        body["return_of"] = {"id": transfer.return_of}
    if transfer.expires_at_ms:
        expiry = datetime.fromtimestamp(transfer.expires_at_ms // 1000, UTC)
        body["expires_at"] = expiry.isoformat()
    if transfer.created_at_s:
        # Identical bytes would be one request, whose receipt does not show a duplicate.
        offset_s = next(CREATION_OFFSETS_MS) / 1000
        creation = datetime.fromtimestamp(transfer.created_at_s + offset_s, UTC)
        body["created_at"] = creation.isoformat()
    return body


class Bank:
    def __init__(self, gateway: Gateway, history: History) -> None:
        self.name = gateway.bank
        self.gateway = gateway
        self.history = history
        self.receipts: list[Receipt] = []

    def record_call(
        self,
        transfer: Transfer,
        kind: str,
        start_s: float,
        response: Json,
        created_at_s: int = 0,
    ) -> Call:
        """`response["end_s"]` is the time of a response that is recorded late."""
        created_at_s = created_at_s or transfer.created_at_s
        call = Call(
            transfer,
            kind,
            start_s,
            response.get("end_s") or time.monotonic(),
            response.get("status", "unknown"),
            response.get("reason") or response.get("error"),
            response.get("height"),
            response.get("is_duplicate", False),
            time.time() - created_at_s if created_at_s else 0,
            "status" not in response
            and response.get("http_status") in UNSENT_HTTP_STATUSES,
        )
        self.history.calls.append(call)
        return call

    async def submit_transfers(
        self, transfers: list[Transfer], has_receipt: bool = False
    ) -> list[Call]:
        """Sends `transfers` as one request until all have an outcome."""
        next_chains = [transfer.chain_index for transfer in transfers[1:]] + [0]
        bodies = [
            encode_transfer(transfer, 0 != transfer.chain_index == next_chain)
            for transfer, next_chain in zip(transfers, next_chains, strict=True)
        ]
        is_bulk = len(bodies) > 1
        path = "/v1/bulk-transfers" if is_bulk else "/v1/transfers"
        path += "?receipt=true" if has_receipt else ""
        body = {"transfers": bodies} if is_bulk else bodies[0]
        while True:
            start_s = time.monotonic()
            response = await self.gateway.send_request(path, body)
            reports = response.get("transfers", [response] * len(transfers))
            calls = [
                self.record_call(transfer, "submit", start_s, report)
                for transfer, report in zip(transfers, reports, strict=True)
            ]
            if "receipt" in response:
                self.receipts.append(
                    Receipt(self.name, calls[0].end_s, response["receipt"])
                )
            if all(call.has_receipt for call in calls):
                return calls
            await asyncio.sleep(RETRY_DELAY_S)

    async def submit_once(self, transfer: Transfer) -> Call:
        start_s, body = time.monotonic(), encode_transfer(transfer, False)
        response = await self.gateway.send_request("/v1/transfers", body)
        return self.record_call(transfer, "submit", start_s, response)

    async def send_message(self, transfer: Transfer, call_kind: str) -> Call:
        """Sends one ISO 20022 message until it has an outcome, which names the ledger's id."""
        document = format_message(transfer, call_kind)
        attempts: list[tuple[float, Json]] = []
        while True:
            start_s = time.monotonic()
            http_status, body = await self.gateway.send_bytes("/v1/messages", document)
            if http_status not in (0, 200, *UNSENT_HTTP_STATUSES):
                raise RuntimeError(f"HTTP {http_status} for {document!r}: {body!r}")
            report: Json = {"error": f"http_{http_status}", "http_status": http_status}
            if http_status == 200:
                report = parse_status_report(body)
            attempts.append((start_s, report | {"end_s": time.monotonic()}))
            if report.get("status", "unknown") != "unknown":
                break
            if report.get("reason") in UNKNOWN_OUTCOMES:
                break
            await asyncio.sleep(RETRY_DELAY_S)
        transfer = transfer._replace(id=report["id"])
        return [self.record_call(transfer, call_kind, *it) for it in attempts][-1]

    async def submit_with_offset(self, transfer: Transfer, offset_s: int) -> Call:
        """Sends `transfer` until it has a receipt, with `created_at` `offset_s` ahead of the clock."""
        while True:
            start_s, created_at_s = time.monotonic(), int(time.time()) + offset_s
            body = encode_transfer(transfer._replace(created_at_s=created_at_s), False)
            response = await self.gateway.send_request("/v1/transfers", body)
            call = self.record_call(transfer, "submit", start_s, response, created_at_s)
            if call.has_receipt:
                return call
            await asyncio.sleep(RETRY_DELAY_S)

    async def submit_with_cli(self, transfer: Transfer) -> None:
        product = self.gateway.product
        start_s = time.monotonic()
        exit_code, response = await product.run_command(
            *("transfer", "send", "--key", product.get_key_path(self.name)),
            *("--to", transfer.payee, "--amount", format_amount(transfer.amount)),
            *("--id", transfer.id, "--reference", transfer.reference),
        )
        report = response if isinstance(response, dict) else {"error": response}
        call = self.record_call(transfer, "submit", start_s, report)
        if exit_code != EXIT_CODES[call.status]:
            raise RuntimeError(f"`transfer send` exited with {exit_code}: {response}")

    async def resolve_transfer(self, transfer: Transfer, decision: str) -> None:
        if transfer.message_type:
            await self.send_message(transfer, decision)
            return
        body = {"payer": transfer.payer, "id": transfer.id, "decision": decision}
        while True:
            start_s = time.monotonic()
            response = await self.gateway.send_request("/v1/resolutions", body)
            if self.record_call(transfer, decision, start_s, response).has_receipt:
                return
            await asyncio.sleep(RETRY_DELAY_S)

    async def look_up(self, transfer: Transfer) -> None:
        start_s = time.monotonic()
        response = await self.gateway.send_request(f"/v1/transfers/{transfer.id}")
        self.record_call(transfer, "lookup", start_s, response)

    async def look_up_foreign_transfer(self, transfer: Transfer) -> None:
        """Asks for another bank's transfer, as its payee or as a third party."""
        path = f"/v1/transfers/{transfer.id}?payer={transfer.payer}"
        response = await self.gateway.send_request(path)
        if response.get("status", "unknown") != "unknown":
            answer = response["reason"] or response["status"]
        elif response.get("reason") == "not_found":
            answer = f"not_found {response['amount']} {response['payee']}"
        else:
            return
        party = "payee" if transfer.payee == self.name else "third_party"
        self.history.observations.append(Observation(f"{party}_lookup", answer))

    async def read_account(self) -> Read:
        while True:
            start_s = time.monotonic()
            response = await self.gateway.send_request("/v1/accounts")
            if "accounts" in response:
                break
            await asyncio.sleep(RETRY_DELAY_S)
        (account,) = (row for row in response["accounts"] if row["currency"] == "EUR")
        read = Read(
            self.name,
            start_s,
            time.monotonic(),
            response["height"],
            parse_amount(account["balance"]),
            parse_amount(account["reserved"]),
            parse_amount(account["credit_limit"]),
            account["entry_count"],
        )
        self.history.reads.append(read)
        return read
