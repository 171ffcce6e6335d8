"""Runs the load and the banks' followers beside the faults, and then drains them."""

import asyncio
from collections.abc import Callable, Coroutine

from .bank import Bank
from .check_messages import list_expected_messages
from .followers import FeedFollower, StatementFollower
from .history import History, Message
from .iso_messages import parse_message, parse_sequence
from .workload import Workload

DRAIN_TIMEOUT_S = 120
CREDIT_FEED_COUNT = 3
MESSAGE_FEED_COUNT = 2


async def wait_until(is_satisfied: Callable[[], bool]) -> None:
    while not is_satisfied():
        await asyncio.sleep(0.1)


async def follow_messages(bank: Bank, messages: list[Message]) -> None:
    follower = FeedFollower(bank.gateway, bank.history, messages)
    await follower.follow("/v1/messages", parse_message)


def list_followers(
    banks: list[Bank], history: History
) -> list[Coroutine[None, None, None]]:
    followers = []
    for bank in banks:
        entries = history.statements[bank.name] = []
        followers.append(StatementFollower(bank.gateway, history, entries).follow())
    for bank in banks[:CREDIT_FEED_COUNT]:
        sequences = history.feed_sequences[bank.name] = []
        feed = FeedFollower(bank.gateway, history, sequences)
        followers.append(
            feed.follow("/v1/credits", lambda it: parse_sequence(it.cursor))
        )
    for bank in banks[-MESSAGE_FEED_COUNT:]:
        messages = history.messages[bank.name] = []
        followers.append(follow_messages(bank, messages))
    return followers


async def drain_bank(bank: Bank) -> None:
    """Waits for the statement and the feeds to reach a closing read, and reads them again."""
    history, name = bank.history, bank.name
    closing = history.closing_reads[name] = await bank.read_account()
    statement = history.statements[name]
    entry_count = closing.entry_count - history.opening_reads[name].entry_count
    await wait_until(lambda: len(statement) >= entry_count)
    if name in history.feed_sequences:
        credit_count = sum(entry.direction == "credit" for entry in statement)
        await wait_until(lambda: len(history.feed_sequences[name]) >= credit_count)
    entries = history.reread_statements[name] = []
    await StatementFollower(bank.gateway, history, entries).read_to_end()
    if name in history.messages:
        replayed = history.replayed_messages[name] = []
        replay = asyncio.create_task(follow_messages(bank, replayed))
        count = len(list_expected_messages(statement))
        await wait_until(
            lambda: min(len(replayed), len(history.messages[name])) >= count
        )
        replay.cancel()


async def record_load(
    workload: Workload, transfers_per_s: float, faults: Coroutine[None, None, None]
) -> None:
    """Sends load until `faults` returns. Raises `TimeoutError` if the drain does not end."""
    banks, history = list(workload.banks.values()), workload.history
    async with asyncio.timeout(DRAIN_TIMEOUT_S):
        for bank in banks:
            history.opening_reads[bank.name] = await bank.read_account()
    total = sum(read.balance for read in history.opening_reads.values())
    workload.max_amount = total // len(banks) // 5
    async with workload.task_group as group:
        followers = [group.create_task(it) for it in list_followers(banks, history)]
        generator = group.create_task(workload.generate_load(transfers_per_s))
        await faults
        generator.cancel()
        async with asyncio.timeout(DRAIN_TIMEOUT_S):
            await wait_until(lambda: not workload.tasks)
            for bank in banks:
                while (await bank.read_account()).reserved:
                    await asyncio.sleep(0.5)
        async with asyncio.timeout(DRAIN_TIMEOUT_S):
            await asyncio.gather(*map(drain_bank, banks))
        for follower in followers:
            follower.cancel()
