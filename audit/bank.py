"""A bank's operations through its gateway or the CLI. Every attempt is added to the history."""

import asyncio
import contextlib
import itertools
import time
from datetime import UTC, datetime

from .history import (
    Call,
    Entry,
    History,
    Json,
    Read,
    Transfer,
    format_amount,
    parse_amount,
    parse_entry,
)
from .product import CONNECTION_ERRORS, Gateway

RETRY_DELAY_S = 0.5
PAGE_ENTRY_COUNT = 1000
FEED_RECONNECT_INTERVAL_S = 7
CREATION_OFFSETS_MS = itertools.cycle(range(1000))


def encode_transfer(transfer: Transfer, is_linked: bool) -> Json:
    body = {
        "id": transfer.id,
        "payee": transfer.payee,
        "amount": format_amount(transfer.amount),
        "currency": "EUR",
        "reference": transfer.reference,
        "is_two_phase": transfer.is_two_phase,
        "is_linked": is_linked,
    }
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
        self.receipts: list[Json] = []

    def record_call(
        self,
        transfer: Transfer,
        kind: str,
        start_s: float,
        response: Json,
        created_at_s: int = 0,
    ) -> Call:
        created_at_s = created_at_s or transfer.created_at_s
        call = Call(
            transfer,
            kind,
            start_s,
            time.monotonic(),
            response.get("status", "unknown"),
            response.get("reason") or response.get("error"),
            response.get("height"),
            response.get("is_duplicate", False),
            time.time() - created_at_s if created_at_s else 0,
        )
        self.history.calls.append(call)
        return call

    async def submit_transfers(
        self, transfers: list[Transfer], has_receipt: bool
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
                self.receipts.append(response["receipt"])
            if all(call.has_receipt for call in calls):
                return calls
            await asyncio.sleep(RETRY_DELAY_S)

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
        exit_codes = {"settled": 0, "rejected": 1, "unknown": 3, "conflict": 3}
        if exit_code != exit_codes[call.status]:
            raise RuntimeError(f"`transfer send` exited with {exit_code}: {response}")

    async def resolve_transfer(self, transfer: Transfer, decision: str) -> None:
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

    async def follow_statement(self) -> None:
        """Extends the statement page by page until cancelled, so pages are read during faults."""
        entries = self.history.statements.setdefault(self.name, [])
        after = self.history.opening_reads[self.name].entry_count
        while True:
            page = await self.read_page(entries[-1].sequence if entries else after)
            entries.extend(page)
            if len(page) < PAGE_ENTRY_COUNT:
                await asyncio.sleep(1)

    async def read_page(self, after: int) -> list[Entry]:
        path = f"/v1/accounts/EUR/statement?limit={PAGE_ENTRY_COUNT}&after={after}"
        while "entries" not in (page := await self.gateway.send_request(path)):
            await asyncio.sleep(RETRY_DELAY_S)
        return [parse_entry(row) for row in page["entries"]]

    async def reread_statement(self) -> None:
        """Reads the whole statement again, now from the disks that have been through the faults."""
        entries = self.history.reread_statements[self.name] = []
        after = self.history.opening_reads[self.name].entry_count
        while page := await self.read_page(entries[-1].sequence if entries else after):
            entries.extend(page)

    async def follow_feed(self) -> None:
        """Reads the credit feed until cancelled, and resumes from its cursor periodically."""
        sequences = self.history.feed_sequences.setdefault(self.name, [])
        first_cursor = self.history.opening_reads[self.name].entry_count
        while True:
            with contextlib.suppress(*CONNECTION_ERRORS):
                async with asyncio.timeout(FEED_RECONNECT_INTERVAL_S):
                    cursor = sequences[-1] if sequences else first_cursor
                    async for sequence in self.gateway.stream_credits(cursor):
                        sequences.append(sequence)
            await asyncio.sleep(0.1)
