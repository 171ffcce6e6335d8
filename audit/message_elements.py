"""Checks that each element of each message is delivered, refused, or the sender's envelope.

It sends one message per element of the official schemas between two gateways, and validates
the delivered messages with xmllint. The schemas are not in the repository.

python3 -m audit.message_elements target/release/dimora XSD_DIRECTORY
"""

import argparse
import asyncio
import collections
import contextlib
import json
import re
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from .gateway import Gateway
from .message_schema import SINGLE_NAMES, Schema
from .product import Product

ORIGINAL_UETR = str(uuid.uuid4())
MAX_ERROR_COUNT = 5
GROUP_NAMES = {"OrgnlGrpInf", "OrgnlGrpInfAndCxl", "OrgnlGrpInfAndSts"}
# The elements that `docs/messages.md` lists as not delivered.
ENVELOPE = re.compile(
    r"(GrpHdr/(?!PmtTpInf/CtgyPurp)|Assgnmt|CtrlData|PmtTpInf/(?!CtgyPurp)|PmtId/ClrSysRef"
    r"|ClrSysRef|OrgnlClrSysRef|OrgnlMsgId|OrgnlMsgNmId|OrgnlCreDtTm|(Orgnl)?(NbOfTxs|CtrlSum)"
    r"|GrpCxl$|GrpCxlSts|Sts/Conf|(Rtrd)?IntrBkSttlm|SttlmPrty|AccptncDtTm|PoolgAdjstmntDt"
    r"|InstgAgt|InstdAgt|Assgnr|Assgne)"
)


def format_agent(name: str, bank_number: int) -> str:
    return (
        f"<{name}><FinInstnId><BICFI>DIMOZZ0{bank_number}</BICFI></FinInstnId></{name}>"
    )


HEADER = (
    "<GrpHdr><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"
    f"{format_agent('InstgAgt', 1)}{format_agent('InstdAgt', 2)}</GrpHdr>"
)
ASSIGNMENT = (
    f"<Assgnmt><Assgnr>{format_agent('Agt', 1)}</Assgnr>"
    f"<Assgne>{format_agent('Agt', 2)}</Assgne></Assgnmt>"
)
ORIGINAL = f"<OrgnlUETR>{ORIGINAL_UETR}</OrgnlUETR>"
ANSWER = f"<TxInfAndSts><CxlStsId/>{ORIGINAL}</TxInfAndSts>"
PAYMENT = f"{HEADER}<CdtTrfTxInf><PmtId><UETR/></PmtId></CdtTrfTxInf>"
# Each message with its root, the element that identifies it, and its least content.
MESSAGES = {
    "pacs.008.001.08": ("FIToFICstmrCdtTrf", "UETR", PAYMENT),
    "pacs.009.001.08": ("FICdtTrf", "UETR", PAYMENT),
    "pacs.004.001.09": (
        "PmtRtr",
        "RtrId",
        f"{HEADER}<TxInf><RtrId/>{ORIGINAL}</TxInf>",
    ),
    "camt.056.001.09": (
        "FIToFIPmtCxlReq",
        "CxlId",
        f"{ASSIGNMENT}<Undrlyg><TxInf><CxlId/>{ORIGINAL}</TxInf></Undrlyg>",
    ),
    "camt.029.001.10": (
        "RsltnOfInvstgtn",
        "CxlStsId",
        f"{ASSIGNMENT}<Sts><Conf>RJCR</Conf></Sts><CxlDtls>{ANSWER}</CxlDtls>",
    ),
}


def call_gateway(gateway: Gateway, path: str, body: bytes | None = None) -> str:
    url = f"http://127.0.0.1:{gateway.port}{path}"
    request = urllib.request.Request(url, body)
    request.add_header("Authorization", f"Bearer {gateway.token}")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return str(opener.open(request).read().decode())
    except urllib.error.HTTPError as error:
        if error.code != 400:
            raise
        return error.read().decode()


def list_xml_values(element: Element, path: str = "") -> Iterator[tuple[str, str]]:
    path += "/" + element.tag.rpartition("}")[2]
    if len(element) == 0:
        yield path, f"{element.text} {element.get('Ccy', '')}".strip()
    for child in element:
        yield from list_xml_values(child, path)


def list_json_values(value: Any, path: str = "") -> Iterator[tuple[str, str]]:
    if isinstance(value, dict):
        for name, child in value.items():
            yield from list_json_values(child, f"{path}/{name}")
    elif isinstance(value, list):
        for child in value:
            yield from list_json_values(child, path)
    else:
        yield path, value


def classify_element(
    path: list[str], sent: Element, delivered: Element | None
) -> tuple[str, str]:
    """Returns what has become of the element at `path`, and its name below the transaction."""
    names = [it for it in path[1:] if it not in SINGLE_NAMES | GROUP_NAMES]
    name = "/".join(names)
    if delivered is None:
        return "refused", name
    full_path = "/".join(["/Document", *path])
    expected = [text for it, text in list_xml_values(sent) if it == full_path]
    suffix = "/" + name.removeprefix("GrpHdr/").removeprefix("PmtTpInf/")
    details = json.loads(delivered.findtext(".//{urn:dimora:details:1}Details", "{}"))
    for outcome, values in [
        ("delivered", list_xml_values(delivered)),
        ("delivered as JSON", list_json_values(details)),
    ]:
        actual = collections.Counter(text for it, text in values if it.endswith(suffix))
        if collections.Counter(expected) <= actual:
            return outcome, name
    return ("envelope" if ENVELOPE.match(name) else "LOST"), name


def read_messages(gateway: Gateway, cursor: str, count: int) -> tuple[list[str], str]:
    stream = call_gateway(gateway, f"/v1/messages?cursor={cursor}&limit={count}")
    cursors = re.findall(r"^id: (.*)", stream, re.MULTILINE)
    return re.findall(r"^data: (<.*)", stream, re.MULTILINE), cursors[-1]


def check_schema(documents: list[str], schema_path: Path) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory) / f"{index}.xml" for index in range(len(documents))]
        for path, document in zip(paths, documents):
            path.write_text(document)
        command = ["xmllint", "--noout", "--schema", str(schema_path), *map(str, paths)]
        result = subprocess.run(command, check=False, capture_output=True, text=True)
    errors = [it for it in result.stderr.splitlines(True) if "error" in it]
    print(*errors[:MAX_ERROR_COUNT], end="")
    return result.returncode == 0


def check_messages(sender: Gateway, receiver: Gateway, schema_directory: Path) -> bool:
    original = {
        "id": ORIGINAL_UETR,
        "payee": "bank-1",
        "amount": "9000",
        "currency": "EUR",
    }
    call_gateway(receiver, "/v1/transfers", json.dumps(original).encode())
    cursor, is_correct = "start", True
    for message_name, (root, id_name, content) in MESSAGES.items():
        schema_path = schema_directory / f"{message_name}.xsd"
        schema = Schema(schema_path)
        base = ElementTree.fromstring(
            f"<Document><{root}>{content}</{root}></Document>"
        )
        base.set("xmlns", f"urn:iso:std:iso:20022:tech:xsd:{message_name}")
        paths = list(schema.list_leaf_paths())
        messages = [schema.build_message(base, path) for path in paths]
        with ThreadPoolExecutor(32) as pool:
            bodies = map(ElementTree.tostring, messages)
            answers = pool.map(
                lambda it: call_gateway(sender, "/v1/messages", it), bodies
            )
            accepted_count = sum(bool(re.search("<TxSts>AC", it)) for it in answers)
        documents, cursor = read_messages(receiver, cursor, accepted_count)
        trees = map(ElementTree.fromstring, documents)
        delivered = {it.findtext(f".//{{*}}{id_name}"): it for it in trees}
        is_correct &= len(delivered) == accepted_count and check_schema(
            documents, schema_path
        )
        outcomes = collections.defaultdict(list)
        for path, sent in zip(paths, messages):
            counterpart = delivered.get(sent.findtext(f".//{id_name}"))
            outcome, name = classify_element(path, sent, counterpart)
            outcomes[outcome].append(name.split("/")[0])
        print(message_name)
        for outcome, names in sorted(outcomes.items()):
            examples = "" if outcome == "delivered" else " ".join(sorted(set(names)))
            print(f"  {len(names)} {outcome} {examples}")
        is_correct &= "LOST" not in outcomes
    return is_correct


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("schema_directory", type=Path)
    parser.add_argument("--base-port", type=int, default=12400)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        product = Product(arguments.binary.resolve(), directory)
        options = ["--dir", directory, "--nodes", 4, "--base-port", arguments.base_port]
        cleanup.callback(
            lambda: asyncio.run(product.run_command("local", "stop", *options[:2]))
        )
        asyncio.run(product.run_checked("local", "start", *options))
        sender, receiver = Gateway(product, "bank-1"), Gateway(product, "bank-2")
        for gateway in (sender, receiver):
            cleanup.callback(gateway.kill)
            asyncio.run(gateway.start())
        is_correct = check_messages(sender, receiver, arguments.schema_directory)
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
