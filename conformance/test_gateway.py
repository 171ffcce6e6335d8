"""Checks a TLS gateway's JSON against its OpenAPI document, and its XML against ISO 20022 schemas.

ISO20022_DIRECTORY must hold the schemas, such as xsd/camt.053.001.08.xsd.
"""

import json
import os
import re
import ssl
import subprocess
import tempfile
import unittest
from datetime import UTC, datetime
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

import jsonschema  # type: ignore[import-untyped]
import xmlschema

ROOT = Path(__file__).resolve().parents[1]
BINARY = ROOT / "target/debug/dimora"
ISO_DIRECTORY = Path(os.environ.get("ISO20022_DIRECTORY", ROOT / "../shared/iso20022"))
STATEMENT = "/v1/accounts/{currency}/statement"


def build_element(types: dict[str, list[str]], name: str) -> Any:
    """Returns a value of the type with every child that has a sample value, or None."""
    kind, *arguments = types[name]
    if kind == "pattern":
        samples = ["IT", "DIMOZZ01", "IT60X0542811101000000123456", arguments[0][:4]]
        return next((it for it in samples if re.fullmatch(arguments[0], it)), None)
    if kind not in ("sequence", "choice"):
        return {
            "text": "<&é",
            "date": "2027-01-07",
            "decimal": "1",
            "amount": "1.5 EUR",
        }[kind]
    element: dict[str, Any] = {}
    for child_name, type_name, *_ in (it.split(":") for it in arguments):
        value = build_element(types, type_name.split("|")[0])
        if value and not (kind == "choice" and element):
            element[child_name] = value
    return element


class GatewayTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(self.run_program, BINARY, "local stop --dir .")
        self.run_program(BINARY, "local start --dir . --nodes 4")
        self.run_program(
            "openssl",
            "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem "
            "-subj /CN=gateway -addext subjectAltName=IP:127.0.0.1",
        )
        arguments = (
            "gateway --json --listen 127.0.0.1:0 --cluster cluster.toml "
            "--key banks/bank-1.key --tls-cert cert.pem --tls-key key.pem"
        )
        process = subprocess.Popen(
            [BINARY, *arguments.split()], cwd=self.directory, stdout=subprocess.PIPE
        )
        self.addCleanup(self.enterContext(process).terminate)
        assert process.stdout
        address = json.loads(process.stdout.readline())["url"].removeprefix("https://")
        context = ssl.create_default_context(cafile=self.directory / "cert.pem")
        self.connection = HTTPSConnection(address, context=context)
        self.addCleanup(self.connection.close)
        self.token = (self.directory / "banks/bank-1.token").read_text().strip()
        self.connection.request("GET", "/openapi.json")
        self.document = json.load(self.connection.getresponse())

    def run_program(self, program: Path | str, arguments: str) -> None:
        subprocess.run(
            [program, *arguments.split()],
            cwd=self.directory,
            check=True,
            capture_output=True,
        )

    def call_api(self, target: str, status: int, body: object = None) -> str:
        method = "get" if body is None else "post"
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        headers = {"Authorization": f"Bearer {self.token}"}
        self.connection.request(
            method.upper(), target.format(currency="EUR", id="A"), text, headers
        )
        response = self.connection.getresponse()
        answer = response.read().decode()
        self.assertEqual(response.status, status, answer)
        responses = self.document["paths"][target.split("?")[0]][method]["responses"]
        content_type = response.headers.get_content_type()
        schema = responses[str(status)]["content"][content_type]["schema"]
        if content_type == "application/json":
            jsonschema.validate(
                json.loads(answer), schema | {"components": self.document["components"]}
            )
        return answer

    def send_payment(self, status: int, **fields: object) -> None:
        body = {"id": "A", "payee": "bank-2", "amount": "1", "currency": "EUR"}
        self.call_api("/v1/transfers", status, body | fields)

    def test_json_matches_the_openapi_document(self) -> None:
        self.send_payment(202, is_instant=True, details={"Cdtr": {"Nm": "Ann"}})
        self.send_payment(409)
        self.send_payment(400, amount="x")
        self.send_payment(422, id="B", return_of={"id": "C"})
        self.call_api(
            "/v1/resolutions", 409, {"payer": "bank-2", "id": "A", "decision": "accept"}
        )
        for target in (
            "/v1/transfers/{id}",
            "/v1/accounts",
            STATEMENT,
            "/health",
            "/ready",
            "/metrics",
        ):
            self.call_api(target, 200)

    @unittest.skipUnless(ISO_DIRECTORY.is_dir(), "ISO20022_DIRECTORY does not exist")
    def test_xml_matches_the_schemas(self) -> None:
        table = (ROOT / "crates/dimora-gateway/src/details/schema.txt").read_text()
        types = {name: rest for name, *rest in map(str.split, table.splitlines())}
        self.send_payment(
            200,
            details={
                "Cdtr": build_element(types, "PartyIdentification135"),
                "Dbtr": build_element(
                    types, "BranchAndFinancialInstitutionIdentification6"
                ),
            },
        )
        # The other elements fit 4 KiB only with short parties.
        for name in (
            "PartyIdentification135",
            "FinancialInstitutionIdentification18",
            "BranchData3",
        ):
            types[name] = ["sequence", "Nm:Max140Text"]
        for name, value in build_element(types, "Details").items():
            if name == "UndrlygCstmrCdtTrf":
                del value["RmtInf"], value["Tax"]
            self.send_payment(200, id=name, details={name: value})
        documents = []
        for name in ("pacs008", "pacs008", "instant", "pacs004"):
            text = (ROOT / f"examples/{name}.xml").read_text()
            text = re.sub("2027-01-07T[^<]*", datetime.now(UTC).isoformat(), text)
            if name == "pacs004":
                (self.directory / "return.xml").write_text(text)
            else:
                documents.append(self.call_api("/v1/files", 200, text))
                documents.append(
                    self.call_api("/v1/files", 200, text.replace("Rossi", "Other"))
                )
        self.run_program(
            BINARY,
            "transfer import return.xml --report report.xml --cluster cluster.toml --key banks/bank-2.key",
        )
        documents.append((self.directory / "report.xml").read_text())
        for query in ("", "&page_size=1", "&to=2001-01-01"):
            documents.append(self.call_api(f"{STATEMENT}?format=camt053{query}", 200))
        for document in documents:
            name = re.findall('xsd:([^"]*)', document)[0]
            xmlschema.validate(
                document, xmlschema.XMLSchema(ISO_DIRECTORY / f"xsd/{name}.xsd")
            )
