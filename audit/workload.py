"""The load: Poisson arrivals from banks of unequal size, with amounts that exhaust balances."""

import asyncio
import itertools
import random
import time
import uuid
from collections.abc import Coroutine

from .bank import Bank
from .history import History, Transfer

MAX_TASK_COUNT = 3000
"""Arrivals beyond this many unfinished operations are skipped, as during a long outage."""
DRAIN_TIMEOUT_S = 90
REQUEST_SIZES = (1, 1, 1, 1, 1, 1, 2, 5, 12, 55)
MEAN_REQUEST_SIZE = sum(REQUEST_SIZES) / len(REQUEST_SIZES)
FEED_COUNT = 3
POSTDATING_OFFSETS_S = tuple(days * 24 * 60 * 60 for days in (2, 9, 400, 40_000))


class Workload:
    def __init__(
        self,
        banks: list[Bank],
        history: History,
        seed: int,
        has_fixed_creation_times: bool,
        postdated_ratio: float,
    ) -> None:
        """A run that outlasts the id window needs `has_fixed_creation_times`, or repeats pay again."""
        self.has_fixed_creation_times = has_fixed_creation_times
        self.postdated_ratio = postdated_ratio
        self.postdated_transfers: list[Transfer] = []
        self.banks = {bank.name: bank for bank in banks}
        self.history = history
        self.random = random.Random(seed)
        self.weights = [1 / rank for rank in range(1, len(banks) + 1)]
        self.chain_indices = itertools.count(1)
        self.answered_requests: list[list[Transfer]] = []
        self.tasks: set[asyncio.Task[object]] = set()
        self.max_amount = 1

    def choose_bank(self) -> str:
        return self.random.choices(list(self.banks), self.weights)[0]

    def create_transfer(self, payer: str, chain_index: int = 0) -> Transfer:
        while (payee := self.choose_bank()) == payer:
            pass
        amount = 1 + int(self.max_amount * self.random.random() ** 4)
        reference = f"{self.random.getrandbits(64):016x}"
        transfer = Transfer(payer, str(uuid.uuid4()), payee, amount, reference)
        # In the past, so that no attempt states a later time than the first execution's.
        created_at_s = int(time.time()) - 2 if self.has_fixed_creation_times else 0
        return transfer._replace(chain_index=chain_index, created_at_s=created_at_s)

    def create_request(self) -> list[Transfer]:
        payer, size = self.choose_bank(), self.random.choice(REQUEST_SIZES)
        is_chain = 1 < size <= 5 and self.random.random() < 0.6
        chain_index = next(self.chain_indices) if is_chain else 0
        transfers = [self.create_transfer(payer, chain_index) for _ in range(size)]
        if self.random.random() < 0.1:
            # Small, so that reservations do not tie up all the money.
            transfers[0] = transfers[0]._replace(
                is_two_phase=True,
                amount=1 + transfers[0].amount // 20,
                expires_at_ms=(int(time.time()) + self.random.randint(1, 8)) * 1000,
            )
        return transfers

    async def run_payment(self) -> None:
        transfers = self.create_request()
        first = transfers[0]
        payer, draw = self.banks[first.payer], self.random.random()
        if draw < 0.05:
            self.spawn_task(payer.submit_transfers(transfers, False))
        elif draw < 0.08 and not first.chain_index:
            self.spawn_task(
                payer.submit_transfers([first._replace(amount=first.amount + 1)], False)
            )
        elif draw < 0.09 and not first.chain_index:
            self.spawn_task(
                payer.submit_transfers([first._replace(reference="altered")], False)
            )
        elif draw < 0.12:
            self.spawn_task(payer.look_up(first))
        calls = await payer.submit_transfers(transfers, self.random.random() < 0.002)
        self.answered_requests.append(transfers)
        if calls[0].status == "pending":
            decisions = [["accept"]] * 4 + [["reject"], ["accept", "reject"], []]
            for decision in self.random.choice(decisions):
                self.spawn_task(
                    self.banks[first.payee].resolve_transfer(first, decision)
                )
        draw = self.random.random()
        if draw < 0.2:
            await self.banks[first.payee].read_account()
        elif draw < 0.25:
            await payer.look_up(first)

    async def repeat_request(self) -> None:
        """Sends an earlier request again, regrouped unless it is a chain."""
        transfers = self.random.choice(self.answered_requests)
        if not transfers[0].chain_index:
            size = self.random.randint(1, len(transfers))
            transfers = self.random.sample(transfers, size)
        await self.banks[transfers[0].payer].submit_transfers(transfers, False)

    async def run_postdated_payment(self) -> None:
        """Sends one id with a far-future and a current `created_at`, in either order."""
        transfer = self.create_transfer(self.choose_bank())
        offsets_s = [self.random.choice(POSTDATING_OFFSETS_S), 0]
        self.random.shuffle(offsets_s)
        payer = self.banks[transfer.payer]
        if offsets_s[0]:
            await payer.submit_with_offset(transfer, offsets_s[0])
        else:
            await payer.submit_transfers([transfer], False)
        call = await payer.submit_with_offset(transfer, offsets_s[1])
        # An outage between the two submissions can outlast the id window.
        if call.status != "unknown":
            self.postdated_transfers.append(transfer)
            await self.repeat_postdated_payment()

    async def repeat_postdated_payment(self) -> None:
        """Resends an id with a current `created_at`, which pays again if the id was forgotten."""
        transfer = self.random.choice(self.postdated_transfers)
        await self.banks[transfer.payer].look_up(transfer)
        await self.banks[transfer.payer].submit_with_offset(transfer, 0)

    async def run_cli_payment(self) -> None:
        transfer = self.create_transfer(self.choose_bank())
        await self.banks[transfer.payer].submit_with_cli(transfer)
        await self.banks[transfer.payer].submit_transfers([transfer], False)

    def spawn_task(self, operation: Coroutine[None, None, object]) -> None:
        task = self.task_group.create_task(operation)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def generate_load(self, transfers_per_s: float) -> None:
        next_arrival_s = next_cli_s = time.monotonic()
        while True:
            await asyncio.sleep(0.005)
            now_s = time.monotonic()
            while next_arrival_s < now_s:
                rate = transfers_per_s / MEAN_REQUEST_SIZE
                next_arrival_s += self.random.expovariate(rate)
                if len(self.tasks) < MAX_TASK_COUNT:
                    self.spawn_task(self.run_payment())
                    if self.answered_requests and self.random.random() < 0.1:
                        self.spawn_task(self.repeat_request())
                    ratio = self.postdated_ratio
                    if ratio and self.random.random() < ratio:
                        self.spawn_task(self.run_postdated_payment())
            if next_cli_s < now_s:
                next_cli_s = now_s + 1
                self.spawn_task(self.run_cli_payment())

    async def drain_tasks(self) -> None:
        """Waits for every operation, reservation, statement and feed to finish."""
        history = self.history
        while self.tasks:
            await asyncio.sleep(0.1)
        for bank in self.banks.values():
            while (await bank.read_account()).reserved:
                await asyncio.sleep(0.5)
        for name, bank in self.banks.items():
            closing = history.closing_reads[name] = await bank.read_account()
            entry_count = closing.entry_count - history.opening_reads[name].entry_count
            while len(history.statements[name]) < entry_count:
                await asyncio.sleep(0.1)
        for name, sequences in history.feed_sequences.items():
            statement = history.statements[name]
            credit_count = sum(entry.direction == "credit" for entry in statement)
            while len(sequences) < credit_count:
                await asyncio.sleep(0.1)

    async def run(
        self, transfers_per_s: float, faults: Coroutine[None, None, None]
    ) -> None:
        """Sends load until `faults` returns. Raises `TimeoutError` if the drain does not end."""
        banks, openings = list(self.banks.values()), self.history.opening_reads
        async with asyncio.timeout(DRAIN_TIMEOUT_S):
            for bank in banks:
                openings[bank.name] = await bank.read_account()
        total = sum(read.balance for read in openings.values())
        self.max_amount = total // len(banks) // 5
        async with asyncio.TaskGroup() as self.task_group:
            start_task = self.task_group.create_task
            followers = [start_task(bank.follow_statement()) for bank in banks]
            followers += [start_task(bank.follow_feed()) for bank in banks[:FEED_COUNT]]
            generator = start_task(self.generate_load(transfers_per_s))
            await faults
            generator.cancel()
            await asyncio.wait_for(self.drain_tasks(), DRAIN_TIMEOUT_S)
            for follower in followers:
                follower.cancel()
            rereads = asyncio.gather(*(bank.reread_statement() for bank in banks))
            await asyncio.wait_for(rereads, DRAIN_TIMEOUT_S)
