"""Generates a Python client from docs/openapi.json, and uses it against two gateways.

DIMORA_BIN names the directory of the binaries.
"""

import importlib
import io
import json
import os
import subprocess
import sys
import tempfile
import unittest
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
DIMORA = Path(os.environ.get("DIMORA_BIN", ROOT / "target/debug"), "dimora").resolve()
PACKAGE = "dimora_gateway_client"
MESSAGE = """<FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>{now}</CreDtTm></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId></PmtId>
<IntrBkSttlmAmt Ccy="EUR">2.00</IntrBkSttlmAmt>
<CdtrAgt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Müller</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf>"""


def import_generated(name: str) -> Any:
    return importlib.import_module(f"{PACKAGE}.{name}")


def wrap_body(text: str) -> Any:
    return import_generated("types").File(payload=io.BytesIO(text.encode()))


class GeneratedClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        tools = Path(sys.executable).parent
        generate = [str(tools / "openapi-python-client"), "generate", "--meta=none"]
        generate += [f"--path={ROOT}/docs/openapi.json", f"--output-path={PACKAGE}"]
        subprocess.run(generate, cwd=self.directory, check=True, capture_output=True)
        sys.path.append(str(self.directory))
        self.addCleanup(self.run_dimora, "local stop --dir=.")
        self.run_dimora("local start --dir=. --nodes=4 --banks=2 --base-port=17400")

    def run_dimora(self, arguments: str) -> None:
        subprocess.check_output([DIMORA, *arguments.split()], cwd=self.directory)

    def start_client(self, bank: int) -> Any:
        command = [str(DIMORA), "gateway", "--json", "--listen=127.0.0.1:0"]
        command += ["--cluster=cluster.toml", f"--key=banks/bank-{bank}.key"]
        process = subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE)
        self.enterContext(process)
        self.addCleanup(process.terminate)
        assert process.stdout is not None
        announcement = json.loads(process.stdout.readline())
        client = import_generated("client").AuthenticatedClient(
            base_url=announcement["url"],
            token=(self.directory / announcement["token_file"]).read_text().strip(),
            httpx_args={"trust_env": False},
        )
        return self.enterContext(client)

    def test_client_pays_sends_a_message_and_reads_the_feeds(self) -> None:
        payer, payee = self.start_client(1), self.start_client(2)

        def call(operation: str, client: Any, **arguments: Any) -> Any:
            module = import_generated(f"api.default.{operation}")
            response = module.sync_detailed(client=client, **arguments)
            self.assertEqual(response.status_code, 200, response.content)
            return response

        transfer = import_generated("models").TransferBody(
            id="T1", payee="bank-2", amount="1.00", currency="EUR"
        )
        self.assertEqual(
            call("send_transfer", payer, body=transfer).parsed.status, "settled"
        )
        message = MESSAGE.format(now=datetime.now(UTC).isoformat())
        answer = call("send_message", payer, body=wrap_body(message))
        self.assertIn(b"<TxSts>ACSC</TxSts>", answer.content)
        rows = "id,payee,amount,currency\nT3,bank-2,3.00,EUR\n"
        self.assertIn(
            "settled", call("import_file", payer, body=wrap_body(rows)).parsed
        )

        self.assertEqual(
            call("watch_credits", payee, limit=3).parsed.count("event: credit"), 3
        )
        self.assertIn("<Nm>Müller</Nm>", call("watch_messages", payee, limit=2).parsed)
        accounts = call("get_accounts", payee).parsed.accounts
        self.assertEqual(accounts[0].balance, "1000006.00")


if __name__ == "__main__":
    unittest.main()
