"""Checks that the `verify` commands accept genuine files and refuse altered ones."""

import asyncio
import copy
import json
import random
import re
from collections.abc import AsyncIterator, Iterator
from typing import Any

from .history import History, Json, Violation, parse_amount
from .product import Product

MAX_RECEIPT_COUNT = 100
MAX_VIEW_COUNT = 40


def list_leaves(value: Any) -> list[tuple[Any, Any]]:
    """Returns the container and the key of every number and hexadecimal string in `value`."""
    leaves = []
    for key, child in value.items() if isinstance(value, dict) else enumerate(value):
        if isinstance(child, dict | list):
            leaves += list_leaves(child)
        elif re.fullmatch("[0-9a-f.]+", str(child)):
            leaves.append((value, key))
    return leaves


def alter_leaf(document: Json, generator: random.Random) -> tuple[Json, str]:
    """Returns a copy with one changed digit, and a description of the change."""
    altered = copy.deepcopy(document)
    container, key = generator.choice(list_leaves(altered))
    old = container[key]
    if isinstance(old, str):
        index = generator.randrange(len(old))
        container[key] = old[:index] + "12"[old[index] == "1"] + old[index + 1 :]
    else:
        container[key] = old + 1
    return altered, f"{key}: {old} to {container[key]}"


async def check_document(
    product: Product, kind: str, document: Json, generator: random.Random
) -> AsyncIterator[Violation]:
    path = product.directory / f"audit-{kind}.json"
    path.write_text(json.dumps(document))
    exit_code, output = await product.run_command("verify", kind, path)
    if exit_code != 0:
        yield Violation(f"invalid_{kind}", str(output))
    for _ in range(3):
        altered, change = alter_leaf(document, generator)
        path.write_text(json.dumps(altered))
        exit_code, _ = await product.run_command("verify", kind, path)
        if exit_code not in (1, 2):
            yield Violation(f"altered_{kind}_accepted", f"exit {exit_code}, {change}")
    path.unlink()


async def check_documents(
    product: Product, history: History, receipts: list[Json], seed: int
) -> list[Violation]:
    """Checks a sample of `receipts`, and the evidence of the latest replacements."""
    generator, violations = random.Random(seed), []
    receipts = generator.sample(receipts, min(len(receipts), MAX_RECEIPT_COUNT))
    documents = [("receipt", receipt) for receipt in receipts]
    reported = {
        (call.transfer.id, call.transfer.amount, call.status, call.reason)
        for call in history.calls
    }
    for row in (row for receipt in receipts for row in receipt["transfers"]):
        amount = parse_amount(row["amount"])
        if (row["id"], amount, row["status"], row["reason"]) not in reported:
            violations.append(Violation("receipt_differs", str(row)))
    _, status = await product.run_command("status")
    views = range(status["view"])[-MAX_VIEW_COUNT:]
    for view in views:
        exit_code, evidence = await product.run_command("watchdog", "export", view)
        if exit_code == 0:
            documents.append(("evidence", evidence))
        else:
            violations.append(Violation("missing_evidence", f"{view}: {evidence}"))
    for kind, document in documents:
        async for violation in check_document(product, kind, document, generator):
            violations.append(violation)
    print(f"verified {len(receipts)} receipts and the evidence of {len(views)} views")
    return violations


def compare_ledgers(reports: dict[str, Json], saved_height: int) -> Iterator[Violation]:
    """Each ledger is valid, holds every saved block and agrees with the others."""
    hashes: dict[tuple[int, str], str] = {}
    for path, report in reports.items():
        if (
            not report["is_valid"]
            or report["last_height"] + report["uncertified_block_count"] < saved_height
        ):
            yield Violation("invalid_ledger", f"{path}: {report}")
            continue
        # A log that does not start at block 1 is not executed, so it has no state hash.
        is_executed = report["first_height"] == 1
        for name in ("chain_hash", "state_hash") if is_executed else ("chain_hash",):
            expected = hashes.setdefault((report["last_height"], name), report[name])
            if report[name] != expected:
                yield Violation("diverged_ledgers", f"{path}: {report}")


async def check_ledgers(product: Product, history: History) -> list[Violation]:
    """The nodes must be stopped."""
    paths = sorted(product.directory.glob("node-*/data"))
    commands = (product.run_command("verify", "ledger", path) for path in paths)
    results = zip(paths, await asyncio.gather(*commands), strict=True)
    reports = {
        str(path): {"is_valid": False, "error": output} if exit_code else output
        for path, (exit_code, output) in results
    }
    heights = {report.get("last_height", 0) for report in reports.values()}
    print(f"verified {len(paths)} ledgers, which end at heights {sorted(heights)}")
    return list(compare_ledgers(reports, max(read.height for read in history.reads)))
