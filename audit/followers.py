"""Reads a bank's statement and feeds during the faults, and reverses them after a rollback."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from typing import Generic, TypeVar

from .gateway import CONNECTION_ERRORS, Event, Gateway
from .history import Entry, History, parse_entry
from .product import RETRY_DELAY_S

PAGE_ENTRY_COUNT = 1000
FEED_RECONNECT_INTERVAL_S = 7
REVERSAL_STEP_COUNT = 50
"""How many cursors a feed discards after a refusal."""
CONTROL_EVENTS = ("", "ready", "cursor", "unavailable", "failure")
Row = TypeVar("Row")


class Follower(Generic[Row]):
    """Appends to `rows`, and stores each cursor with the number of rows that precede it."""

    def __init__(self, gateway: Gateway, history: History, rows: list[Row]) -> None:
        self.gateway = gateway
        self.history = history
        self.rows = rows
        entry_count = history.opening_reads[gateway.bank].entry_count
        self.cursors = [(f"EUR:{entry_count}", 0)]

    def reverse_rows(self, cursor_count: int) -> None:
        self.history.cursor_refusal_times.append(time.monotonic())
        del self.cursors[max(1, len(self.cursors) - cursor_count) :]
        del self.rows[self.cursors[-1][1] :]


class StatementFollower(Follower[Entry]):
    async def read_page(self) -> int:
        """Returns the number of new entries."""
        while True:
            query = f"limit={PAGE_ENTRY_COUNT}&cursor={self.cursors[-1][0]}"
            path = f"/v1/accounts/EUR/statement?{query}"
            page = await self.gateway.send_request(path)
            if "entries" in page:
                self.rows.extend(map(parse_entry, page["entries"]))
                self.cursors.append((page["cursor"], len(self.rows)))
                return len(page["entries"])
            if page["error"] == "rolled_back":
                self.reverse_rows(1)
            else:
                await asyncio.sleep(RETRY_DELAY_S)

    async def read_to_end(self) -> None:
        while await self.read_page() == PAGE_ENTRY_COUNT:
            pass

    async def follow(self) -> None:
        while True:
            await self.read_to_end()
            await asyncio.sleep(1)


class FeedFollower(Follower[Row]):
    async def read_events(self, path: str) -> AsyncIterator[Event]:
        """Yields the entries of one connection. The caller appends a row for each."""
        query = f"cursor={self.cursors[-1][0]}"
        async for event in self.gateway.stream_events(f"{path}?{query}"):
            if event.name == "failure" and "rolled_back" in event.data:
                self.reverse_rows(REVERSAL_STEP_COUNT)
            elif event.name not in CONTROL_EVENTS:
                yield event
            if event.cursor:
                self.cursors.append((event.cursor, len(self.rows)))

    async def follow(self, path: str, parse_event: Callable[[Event], Row]) -> None:
        """Runs until cancelled, and resumes from its cursor periodically."""
        while True:
            with contextlib.suppress(*CONNECTION_ERRORS):
                async with asyncio.timeout(FEED_RECONNECT_INTERVAL_S):
                    async for event in self.read_events(path):
                        self.rows.append(parse_event(event))
            await asyncio.sleep(0.1)
