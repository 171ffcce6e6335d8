"""Checks that the `verify` commands accept genuine files and refuse altered ones."""

import asyncio
import copy
import json
import random
import re
from collections.abc import Iterator
from typing import Any

from .bank import Receipt
from .history import History, Json, Violation, parse_amount
from .product import Product

MAX_RECEIPT_COUNT = 100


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
) -> list[Violation]:
    """`document` must verify, and three altered copies must not."""
    violations = []
    path = product.directory / f"audit-{kind}.json"
    path.write_text(json.dumps(document))
    exit_code, output = await product.run_command("verify", kind, path)
    if exit_code != 0:
        violations.append(Violation(f"invalid_{kind}", str(output)))
    for _ in range(3):
        altered, change = alter_leaf(document, generator)
        path.write_text(json.dumps(altered))
        exit_code, _ = await product.run_command("verify", kind, path)
        if exit_code not in (1, 2):
            violations.append(
                Violation(f"altered_{kind}_accepted", f"exit {exit_code}, {change}")
            )
    path.unlink()
    return violations


async def check_receipt(
    product: Product, history: History, receipt: Receipt, generator: random.Random
) -> list[Violation]:
    """A receipt verifies, after a renewal if it needs a revoked key, unless it was rolled back."""
    path = product.directory / "audit-receipt.json"
    path.write_text(json.dumps(receipt.content))
    _, result = await product.run_command("verify", "receipt", path)
    reason = result.get("reason") if isinstance(result, dict) else None
    height = receipt.content["certificate"]["header"]["height"]
    if history.is_rolled_back(height, receipt.end_s):
        is_refused = reason in ("rolled_back", "revoked_key")
        return [] if is_refused else [Violation("rolled_back_receipt", str(result))]
    if reason == "revoked_key":
        key_path = product.get_key_path(receipt.bank)
        await product.run_checked("receipt", "renew", path, "--key", key_path)
    return await check_document(
        product, "receipt", json.loads(path.read_text()), generator
    )


async def check_receipts(
    product: Product,
    history: History,
    receipts: list[Receipt],
    generator: random.Random,
) -> list[Violation]:
    """Checks a sample of `receipts`."""
    receipts = generator.sample(receipts, min(len(receipts), MAX_RECEIPT_COUNT))
    reported = {
        (call.transfer.id, call.transfer.amount, call.status, call.reason)
        for call in history.calls
    }
    violations = []
    for receipt in receipts:
        violations += await check_receipt(product, history, receipt, generator)
        for row in receipt.content["transfers"]:
            amount = parse_amount(row["amount"])
            if (row["id"], amount, row["status"], row["reason"]) not in reported:
                violations.append(Violation("receipt_differs", str(row)))
    print(f"verified {len(receipts)} receipts")
    return violations


def is_evidence_required(view: int, history: History, skipped_views: set[int]) -> bool:
    """One of `skipped_views` needs evidence only if a fault of its master has ended it."""
    return view not in skipped_views or any(
        fault.is_master_affected and fault.first_view == view < fault.last_view
        for fault in history.faults
    )


async def check_evidence(
    product: Product,
    history: History,
    skipped_views: set[int],
    generator: random.Random,
) -> list[Violation]:
    """Every ended view has valid evidence. One of `skipped_views` may have none."""
    violations, verified_count = [], 0
    view_count = (await product.run_command("status"))[1]["view"]
    for view in range(view_count):
        exit_code, evidence = await product.run_command("watchdog", "export", view)
        if exit_code == 0:
            violations += await check_document(product, "evidence", evidence, generator)
            verified_count += 1
        elif is_evidence_required(view, history, skipped_views):
            violations.append(Violation("missing_evidence", f"{view}: {evidence}"))
    print(f"verified the evidence of {verified_count} of {view_count} views")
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
    return list(
        compare_ledgers(
            reports, max(read.height for read in history.closing_reads.values())
        )
    )
