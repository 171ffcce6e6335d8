#!/usr/bin/env python3
"""Pays one transfer through a Dimora gateway, then prints the bank's balances.

python3 examples/pay.py --token-file bank-1.token INV-1001 bank-2 12.50
"""

import argparse
import http.client
import json
import sys
import time
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

RETRYABLE_HTTP_STATUSES = (429, 503, 504)
MAX_ATTEMPT_COUNT = 10
RETRY_DELAY_S = 1
# Longer than the gateway's own timeout, so that its answer arrives first.
REQUEST_TIMEOUT_S = 30
EXIT_CODES = {"settled": 0, "rejected": 1, "invalid": 2, "unknown": 3, "conflict": 4}


@dataclass(frozen=True)
class Gateway:
    url: str
    token: str

    def send_request(self, path: str, body: object = None) -> dict[str, Any]:
        """Repeats the request until it is answered. The transfer id makes that safe."""
        request = urllib.request.Request(
            self.url + path,
            data=None if body is None else json.dumps(body).encode(),
            headers={"Content-Type": "application/json"},
        )
        request.add_unredirected_header("Authorization", f"Bearer {self.token}")
        # The default opener would send the token to the proxy in `http_proxy`.
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            try:
                try:
                    response = opener.open(request, None, REQUEST_TIMEOUT_S)
                except urllib.error.HTTPError as error_response:
                    response = error_response
                with response:
                    answer: dict[str, Any] = json.load(response)
                if response.status not in RETRYABLE_HTTP_STATUSES:
                    # An error says nothing about an earlier attempt, which may have settled.
                    return {"status": "unknown", **answer} if attempt_index else answer
                cause = answer["message"]
            # A proxy's error page is not JSON, and raises ValueError.
            except (OSError, ValueError, http.client.HTTPException) as error:
                cause = str(error)
            print(f"retrying: {cause}", file=sys.stderr)
            time.sleep(RETRY_DELAY_S)
        return {"status": "unknown", "message": "no answer; run the same command again"}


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
    except OSError as error:
        # An uncaught exception exits with 1, which means rejected.
        parser.error(str(error))

    fields = ("id", "payee", "amount", "currency")
    transfer = {field: getattr(arguments, field) for field in fields}
    answer = gateway.send_request("/v1/transfers", transfer)
    status = answer.get("status", "invalid")
    print(f"{arguments.id}: {status}", answer["message"] or "")

    if status == "settled":
        for account in gateway.send_request("/v1/accounts").get("accounts", []):
            print(f"balance: {account['balance']} {account['currency']}")
    return EXIT_CODES.get(status, EXIT_CODES["unknown"])


if __name__ == "__main__":
    sys.exit(main())
