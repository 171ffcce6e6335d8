"""The load: Poisson arrivals from banks of unequal size, with amounts that exhaust balances."""

import asyncio
import itertools
import random
import time
import uuid
from collections.abc import Callable, Coroutine
from functools import partial

from .bank import Bank
from .history import Call, History, Transfer
from .iso_messages import INSTANT_TIMEOUT_S

MAX_TASK_COUNT = 3000
"""Arrivals beyond this many unfinished operations are skipped, as during a long outage."""
REQUEST_SIZES = (1, 1, 1, 1, 1, 1, 2, 5, 12, 55)
MEAN_REQUEST_SIZE = sum(REQUEST_SIZES) / len(REQUEST_SIZES)
MESSAGE_RATIO = 0.25
"""Payments through `/v1/messages` per JSON request."""
LARGE_REQUESTS_PER_S = 350
DEBTOR_PREFIX = "Confidential Debtor"
DECISIONS: list[list[str]] = [["accept"]] * 4 + [["reject"], ["accept", "reject"], []]
POSTDATING_OFFSETS_S = tuple(days * 24 * 60 * 60 for days in (2, 9, 400, 40_000))


def create_time_ordered_id() -> str:
    """Returns a version 7 UUID."""
    digits = uuid.uuid4().hex
    return str(uuid.UUID(f"{int(time.time() * 1000):012x}7{digits[13:]}"))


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
        self.resends: list[
            tuple[float, Callable[[], Coroutine[None, None, object]]]
        ] = []
        """When each request was answered, and how to send it again."""
        self.task_group = asyncio.TaskGroup()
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

    def create_debtor(self) -> str:
        return f"{DEBTOR_PREFIX} {self.random.getrandbits(32)}"

    async def submit_request(
        self, transfers: list[Transfer], has_receipt: bool = False
    ) -> Call:
        """Returns the answer for the first of `transfers`."""
        first, payer = transfers[0], self.banks[transfers[0].payer]
        if first.message_type:
            call = await payer.send_message(first, "submit")
        else:
            call = (await payer.submit_transfers(transfers, has_receipt))[0]
        self.resends.append((call.end_s, partial(self.submit_request, transfers)))
        return call

    def resend_requests(self, since_s: float) -> None:
        """Sends again what was answered after `since_s`, as banks do after a rollback."""
        for answered_s, resend in self.resends:
            if answered_s > since_s:
                self.spawn_task(resend())

    def create_request(self) -> list[Transfer]:
        payer, size = self.choose_bank(), self.random.choice(REQUEST_SIZES)
        is_chain = 1 < size <= 5 and self.random.random() < 0.6
        chain_index = next(self.chain_indices) if is_chain else 0
        transfers = [self.create_transfer(payer, chain_index) for _ in range(size)]
        if self.random.random() < 0.5:
            transfers = [it._replace(id=create_time_ordered_id()) for it in transfers]
        if self.random.random() < 0.1:
            transfers = [it._replace(debtor=self.create_debtor()) for it in transfers]
        if self.random.random() < 0.1:
            # Small, so that reservations do not tie up all the money.
            transfers[0] = transfers[0]._replace(
                is_two_phase=True,
                amount=1 + transfers[0].amount // 20,
                expires_at_ms=(int(time.time()) + self.random.randint(1, 8)) * 1000,
            )
        return transfers

    def spawn_competitor(self, transfers: list[Transfer]) -> None:
        """Sometimes races `transfers` with a copy, a conflicting transfer or a lookup."""
        first, draw = transfers[0], self.random.random()
        if draw < 0.05:
            self.spawn_task(self.submit_request(transfers))
        elif draw < 0.08 and not first.chain_index:
            self.spawn_task(
                self.submit_request([first._replace(amount=first.amount + 1)])
            )
        elif draw < 0.09 and not first.chain_index:
            self.spawn_task(self.submit_request([first._replace(reference="altered")]))
        elif draw < 0.10 and not first.chain_index and first.debtor:
            altered = first._replace(debtor=self.create_debtor())
            self.spawn_task(self.submit_request([altered]))
        elif draw < 0.13:
            self.spawn_task(self.banks[first.payer].look_up(first))

    async def run_payment(self, transfers: list[Transfer]) -> None:
        first = transfers[0]
        payer, payee = self.banks[first.payer], self.banks[first.payee]
        self.spawn_competitor(transfers)
        call = await self.submit_request(transfers, self.random.random() < 0.005)
        self.answered_requests.append(transfers)
        if call.status == "pending":
            for decision in self.random.choice(DECISIONS):
                self.spawn_task(payee.resolve_transfer(first, decision))
        # A return also races the decision, and names rejected originals.
        if self.random.random() < (0.2 if first.message_type else 0.05):
            self.spawn_task(self.run_returns(first))
        draw = self.random.random()
        if draw < 0.2:
            await payee.read_account()
        elif draw < 0.25:
            await payer.look_up(first)
        elif draw < 0.28 and first.message_type:
            await payer.send_message(first, "lookup")
        elif draw < 0.33 and (reader := self.choose_bank()) != first.payer:
            await self.banks[reader].look_up_foreign_transfer(first)

    def create_message_payment(self) -> Transfer:
        transfer = self.create_transfer(self.choose_bank())._replace(
            message_type="pacs.008",
            debtor=self.create_debtor(),
            created_at_s=int(time.time()) - 2,
        )
        if self.random.random() < 0.5:
            return transfer
        return transfer._replace(
            is_two_phase=True,
            amount=1 + transfer.amount // 50,
            expires_at_ms=(transfer.created_at_s + INSTANT_TIMEOUT_S) * 1000,
        )

    def create_follow_up(
        self, original: Transfer, message_type: str, amount: int
    ) -> Transfer:
        """Returns a recall by `original`'s payer, or an answer or a return by its payee."""
        parties = [original.payer, original.payee]
        payer, payee = parties if message_type == "camt.056" else reversed(parties)
        return Transfer(payer, str(uuid.uuid4()), payee, amount, "")._replace(
            created_at_s=int(time.time()) - 2,
            return_of=original.id,
            message_type=message_type,
        )

    async def run_returns(self, original: Transfer) -> None:
        """Sends three concurrent partial returns, which together can exceed `original`."""
        if original.message_type and self.random.random() < 0.5:
            for message_type in ("camt.056", "camt.029"):
                notice = self.create_follow_up(original, message_type, 0)
                await self.submit_request([notice])
        for _ in range(3):
            amount = 1 + self.random.randrange(original.amount) * 2 // 3
            message_type = "pacs.004" if original.message_type else ""
            transfer = self.create_follow_up(original, message_type, amount)
            for _ in range(self.random.choice((1, 1, 2))):
                self.spawn_task(self.submit_request([transfer]))

    async def run_abandonable_payment(self) -> None:
        """Abandons a transfer if the gateway answers that it has sent nothing."""
        transfer = self.create_transfer(self.choose_bank())
        if not (await self.banks[transfer.payer].submit_once(transfer)).is_unsent:
            await self.submit_request([transfer])

    async def repeat_request(self) -> None:
        """Sends an earlier request again, regrouped unless it is a chain."""
        transfers = self.random.choice(self.answered_requests)
        if not transfers[0].chain_index:
            size = self.random.randint(1, len(transfers))
            transfers = self.random.sample(transfers, size)
        await self.submit_request(transfers)

    async def run_postdated_payment(self) -> None:
        """Sends one id with a far-future and a current `created_at`, in either order."""
        transfer = self.create_transfer(self.choose_bank())
        offsets_s = [self.random.choice(POSTDATING_OFFSETS_S), 0]
        self.random.shuffle(offsets_s)
        payer = self.banks[transfer.payer]
        if offsets_s[0]:
            await payer.submit_with_offset(transfer, offsets_s[0])
        else:
            await payer.submit_transfers([transfer])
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
        await self.submit_request([transfer])

    def spawn_task(self, operation: Coroutine[None, None, object]) -> None:
        task = self.task_group.create_task(operation)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def generate_large_payments(self, payer: str, duration_s: float) -> None:
        """Sends about 4 MiB/s in requests of under 16 KiB, which need two entry nodes or three."""
        start_s, request_count = time.monotonic(), 0
        while (elapsed_s := time.monotonic() - start_s) < duration_s:
            while request_count < elapsed_s * LARGE_REQUESTS_PER_S:
                request_count += 1
                transfers = [
                    self.create_transfer(payer)._replace(
                        debtor=self.create_debtor(), remittance_line_count=25
                    )
                    for _ in range(3)
                ]
                if len(self.tasks) < MAX_TASK_COUNT:
                    self.spawn_task(self.submit_request(transfers))
            await asyncio.sleep(0.005)

    def spawn_arrival(self) -> None:
        self.spawn_task(self.run_payment(self.create_request()))
        if self.random.random() < MESSAGE_RATIO:
            self.spawn_task(self.run_payment([self.create_message_payment()]))
        if self.answered_requests and self.random.random() < 0.1:
            self.spawn_task(self.repeat_request())
        if self.random.random() < 0.02:
            self.spawn_task(self.run_abandonable_payment())
        if self.random.random() < self.postdated_ratio:
            self.spawn_task(self.run_postdated_payment())

    async def generate_load(self, transfers_per_s: float) -> None:
        """Runs until cancelled. The caller has entered `task_group`."""
        next_arrival_s = next_cli_s = time.monotonic()
        while True:
            await asyncio.sleep(0.005)
            now_s = time.monotonic()
            while next_arrival_s < now_s:
                rate = transfers_per_s / MEAN_REQUEST_SIZE
                next_arrival_s += self.random.expovariate(rate)
                if len(self.tasks) < MAX_TASK_COUNT:
                    self.spawn_arrival()
            if next_cli_s < now_s:
                next_cli_s = now_s + 1
                self.spawn_task(self.run_cli_payment())
