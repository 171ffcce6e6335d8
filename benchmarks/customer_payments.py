#!/usr/bin/env python3
"""Compares each interface for customer payments with its plain counterpart, on 4 fresh nodes.

cargo build --release -p dimora -p dimora-gateway --bins --examples
python3 benchmarks/customer_payments.py
"""

import argparse
import contextlib
import datetime
import functools
import http.client
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path

RELEASE_DIRECTORY = Path(__file__).resolve().parent.parent / "target" / "release"
SEND_SAMPLE_COUNT = 21
# Bank 1 pays bank 2 with details, and bank 3 pays bank 4 without.
PAYEES = {"with details": 2, "plain": 4}


def format_party(name: str, index: int) -> str:
    return (
        f"<{name}><Nm>Customer number {index} Holdings</Nm><PstlAdr>"
        f"<StrtNm>Long Street of the Republic</StrtNm><BldgNb>{index % 300}</BldgNb>"
        "<PstCd>60311</PstCd><TwnNm>Frankfurt am Main</TwnNm><Ctry>DE</Ctry></PstlAdr>"
        f"</{name}><{name}Acct><Id><IBAN>DE89370400440{index:09}</IBAN></Id></{name}Acct>"
    )


def write_files(row_count: int) -> None:
    now = datetime.datetime.now(datetime.UTC).isoformat(timespec="seconds")
    with open("payments.xml", "w") as xml, open("payments.csv", "w") as csv:
        xml.write(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'>"
            f"<FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId><CreDtTm>{now}</CreDtTm></GrpHdr>"
        )
        csv.write("id,payee,amount,currency,reference,created_at\n")
        for index in range(row_count):
            amount, reference = f"0.{10 + index % 80}", f"Invoice {index} of January"
            xml.write(
                f"<CdtTrfTxInf><PmtId><InstrId>INSTR-{index:010}</InstrId>"
                f"<EndToEndId>E2E-{index:012}</EndToEndId><UETR>{uuid.uuid4()}</UETR></PmtId>"
                f"<IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>"
                f"{format_party('Dbtr', index)}"
                "<CdtrAgt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></CdtrAgt>"
                f"{format_party('Cdtr', 7 * index)}"
                f"<RmtInf><Ustrd>{reference}</Ustrd></RmtInf></CdtTrfTxInf>\n"
            )
            csv.write(f'{uuid.uuid4()},bank-4,{amount},EUR,"{reference}",{now}\n')
        xml.write("</FIToFICstmrCdtTrf></Document>")


def measure_s(action: Callable[..., object], *arguments: object) -> float:
    start = time.perf_counter()
    action(*arguments)
    return time.perf_counter() - start


class Bank:
    def __init__(
        self, binary: Path, number: int, cleanup: contextlib.ExitStack
    ) -> None:
        self.binary = binary
        self.options = ["--cluster=cluster.toml", f"--key=banks/bank-{number}.key"]
        command = [
            str(binary),
            "gateway",
            "--json",
            "--listen=127.0.0.1:0",
            *self.options,
        ]
        gateway = cleanup.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE)
        )
        cleanup.callback(gateway.terminate)
        assert gateway.stdout is not None
        self.address = json.loads(gateway.stdout.readline())["url"].removeprefix(
            "http://"
        )
        self.token = Path(f"banks/bank-{number}.token").read_text().strip()

    def run_command(self, *arguments: str) -> None:
        command = [str(self.binary), *arguments, *self.options]
        subprocess.run(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, check=True
        )

    def call_gateway(self, path: str, body: str | None = None) -> bytes:
        with contextlib.closing(http.client.HTTPConnection(self.address)) as connection:
            headers = {"Authorization": f"Bearer {self.token}"}
            connection.request("POST" if body else "GET", path, body, headers)
            response = connection.getresponse()
            assert response.status == 200, response.read()
            return response.read()

    def read_feed(self, name: str, entry_count: int) -> None:
        url = f"http://{self.address}/v1/{name}?limit={entry_count}"
        command = ["curl", "-sSf", "--noproxy", "127.0.0.1", "-H", "@-", url]
        header = f"Authorization: Bearer {self.token}".encode()
        subprocess.run(command, input=header, stdout=subprocess.DEVNULL, check=True)

    def read_pages(self) -> None:
        """Does not parse the entries, which would measure Python."""
        path = "/v1/accounts/EUR/statement?limit=1000"
        page = self.call_gateway(path)
        while b'"next_after":null' not in page:
            cursor = re.findall(rb'"cursor":"([^"]+)', page)[0].decode()
            page = self.call_gateway(f"{path}&cursor={cursor}")


def measure_sending(bank: Bank) -> None:
    command_s, gateway_s = [], []
    for _ in range(SEND_SAMPLE_COUNT):
        options = ["--to=bank-6", "--amount=1", f"--id={uuid.uuid4()}"]
        command_s.append(measure_s(bank.run_command, "transfer", "send", *options))
        body = {
            "id": str(uuid.uuid4()),
            "payee": "bank-6",
            "amount": "1",
            "currency": "EUR",
        }
        gateway_s.append(
            measure_s(bank.call_gateway, "/v1/transfers", json.dumps(body))
        )
    command_ms, gateway_ms = (
        1000 * statistics.median(it) for it in (command_s, gateway_s)
    )
    print(f"transfer send: {command_ms:.0f} ms; through a gateway: {gateway_ms:.0f} ms")


def measure_files(banks: dict[int, Bank], row_count: int) -> None:
    write_files(row_count)
    for (label, number), path in zip(PAYEES.items(), ["payments.xml", "payments.csv"]):
        payer, payee = banks[number - 1], banks[number]
        export = functools.partial(payee.run_command, "account", "statement")
        times_s = {
            "import": measure_s(payer.run_command, "transfer", "import", path),
            "camt.053": measure_s(export, "--format=camt053"),
            "CSV": measure_s(export, "--format=csv"),
            "pages": measure_s(payee.read_pages),
            "credits": measure_s(payee.read_feed, "credits", row_count),
            "messages": measure_s(payee.read_feed, "messages", row_count),
        }
        print(
            f"{label}:", ", ".join(f"{name} {it:.2f} s" for name, it in times_s.items())
        )


def measure_messages(banks: dict[int, Bank], duration_s: int) -> None:
    for payment_format in ["json", "pacs008", "instant"]:
        command = [
            str(RELEASE_DIRECTORY / "examples" / "message_load"),
            f"--address={banks[1].address}",
            f"--payee-address={banks[2].address}",
            "--token-directory=banks",
            f"--format={payment_format}",
            f"--duration-s={duration_s}",
        ]
        print(
            f"{payment_format}: {subprocess.check_output(command, text=True)}", end=""
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=RELEASE_DIRECTORY / "dimora")
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument(
        "--duration-s", type=int, default=5, help="0 omits the 256 callers"
    )
    parser.add_argument("--base-port", default="12400")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    with contextlib.ExitStack() as cleanup:
        os.chdir(cleanup.enter_context(tempfile.TemporaryDirectory()))
        cleanup.callback(subprocess.check_output, [binary, "local", "stop", "--dir=."])
        options = ["--dir=.", "--nodes=4", f"--base-port={arguments.base_port}"]
        subprocess.check_output([binary, "local", "start", *options])
        banks = {number: Bank(binary, number, cleanup) for number in range(1, 6)}
        measure_sending(banks[5])
        measure_files(banks, arguments.rows)
        if arguments.duration_s > 0:
            measure_messages(banks, arguments.duration_s)


if __name__ == "__main__":
    main()
