#!/usr/bin/env python3
"""Pays one transfer through a Dimora gateway, then prints the bank's balances.

python3 examples/pay.py --token-file bank-1.token INV-1001 bank-2 12.50
"""

import argparse
import contextlib
import http.client
import json
import os
import sys
import time
import traceback
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# The gateway's final answers: the values of `status` that each HTTP status can have. With None it
# has sent nothing. Any other answer may be a proxy's, which says nothing about the transfer.
FINAL_STATUSES: "dict[int, tuple[str | None, ...]]" = {
    200: ("settled",),
    400: (None,),
    401: (None,),
    403: (None, "unknown"),
    409: ("conflict", "unknown"),
    413: (None,),
    422: ("rejected",),
}
MAX_ATTEMPT_COUNT = 10
RETRY_DELAY_S = 1
# Longer than the gateway's own timeout, so that its answer arrives first.
REQUEST_TIMEOUT_S = 30
EXIT_CODES = {"settled": 0, "rejected": 1, "invalid": 2, "unknown": 3, "conflict": 4}


@dataclass(frozen=True)
class Gateway:
    url: str
    token: str

    def send_request(self, path: str, body: object = None) -> tuple[int, Any]:
        """Returns the HTTP status and the JSON body."""
        request = urllib.request.Request(
            self.url + path,
            data=None if body is None else json.dumps(body).encode(),
            headers={"Content-Type": "application/json"},
        )
        request.add_unredirected_header("Authorization", f"Bearer {self.token}")
        # The default opener would send the token to the proxy in `http_proxy`.
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            response = opener.open(request, None, REQUEST_TIMEOUT_S)
        except urllib.error.HTTPError as error_response:
            response = error_response
        with response:
            return response.status, json.load(response)

    def send_transfer(self, transfer: dict[str, str]) -> tuple[str, str]:
        """Repeats the request until it is answered, which the id makes safe.

        Returns the status and a message.
        """
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            try:
                http_status, answer = self.send_request("/v1/transfers", transfer)
                if is_final_answer(http_status, answer):
                    # An error says nothing about an earlier attempt, which may have settled.
                    default_status = "unknown" if attempt_index else "invalid"
                    status = answer.get("status") or default_status
                    return status, answer["message"] or ""
                cause = f"HTTP {http_status}: {answer}"
            # A proxy's error page need not be JSON, and then raises ValueError.
            except (OSError, ValueError, http.client.HTTPException) as error:
                cause = str(error)
            print(f"retrying: {cause}", file=sys.stderr)
            time.sleep(RETRY_DELAY_S)
        return "unknown", "no answer; run the same command again"


def is_final_answer(http_status: int, answer: Any) -> bool:
    return (
        isinstance(answer, dict)
        and "message" in answer
        and ("status" in answer or "error" in answer)
        and answer.get("status") in FINAL_STATUSES.get(http_status, ())
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:8420")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--currency", default="EUR")
    parser.add_argument("id", help="your own key for this payment, stored beforehand")
    parser.add_argument("payee", help="name, BIC or clearing member id")
    parser.add_argument("amount", help="a decimal string such as 12.50")
    arguments = parser.parse_args()
    try:
        gateway = Gateway(arguments.url, arguments.token_file.read_text().strip())
    except (OSError, ValueError) as error:
        # An uncaught exception exits with 1, which means rejected.
        parser.error(str(error))

    fields = ("id", "payee", "amount", "currency")
    transfer = {field: getattr(arguments, field) for field in fields}
    status = "unknown"
    try:
        status, message = gateway.send_transfer(transfer)
        print(f"{arguments.id}: {status}", message, flush=True)
        if status == "settled":
            for account in gateway.send_request("/v1/accounts")[1]["accounts"]:
                print(
                    f"balance: {account['balance']} {account['currency']}", flush=True
                )
    # No local failure changes what has happened to the transfer, so none changes the exit code.
    except BaseException:  # noqa: BLE001
        with contextlib.suppress(OSError):
            traceback.print_exc()
    return EXIT_CODES[status]


if __name__ == "__main__":
    # `sys.exit` would flush the output again, and replace the exit code if that fails.
    os._exit(main())
