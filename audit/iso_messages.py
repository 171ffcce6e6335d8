"""Writes the ISO 20022 messages of `docs/messages.md`, and reads the gateway's."""

import hashlib
import re
import uuid
from datetime import UTC, datetime
from xml.etree import ElementTree

from .cluster import get_bic
from .gateway import Event
from .history import Json, Message, Transfer, format_amount, parse_amount

INSTANT_TIMEOUT_S = 10
STATUSES = {
    "ACSC": "settled",
    "ACTC": "settled",
    "ACSP": "pending",
    "RJCT": "rejected",
    "PDNG": "unknown",
}
DOCUMENT_TYPES = {
    "pacs.002": ("001.10", "FIToFIPmtStsRpt"),
    "pacs.004": ("001.09", "PmtRtr"),
    "pacs.008": ("001.08", "FIToFICstmrCdtTrf"),
    "pacs.028": ("001.03", "FIToFIPmtStsReq"),
    "camt.029": ("001.09", "RsltnOfInvstgtn"),
    "camt.056": ("001.09", "FIToFIPmtCxlReq"),
}


def format_element(path: str, *content: str) -> str:
    """Nests `content` in the elements of `path`, which slashes separate."""
    text = "".join(content)
    for name in reversed(path.split("/")):
        text = f"<{name}>{text}</{name}>"
    return text


def format_agent(path: str, bank: str) -> str:
    return format_element(f"{path}/FinInstnId/BICFI", get_bic(bank))


def format_document(message_type: str, transfer: Transfer, *content: str) -> bytes:
    """The header has `transfer`'s creation time, so every attempt has the same bytes."""
    version, root = DOCUMENT_TYPES[message_type]
    creation = datetime.fromtimestamp(transfer.created_at_s, UTC).isoformat()
    message_id = uuid.UUID(transfer.id).hex
    if message_type.startswith("camt"):
        header = format_element(
            "Assgnmt",
            format_element("Id", message_id),
            format_agent("Assgnr/Agt", transfer.payer),
            format_agent("Assgne/Agt", transfer.payee),
            format_element("CreDtTm", creation),
        )
    else:
        fields = (
            format_element("MsgId", message_id),
            format_element("CreDtTm", creation),
        )
        header = format_element("GrpHdr", *fields)
    namespace = f"urn:iso:std:iso:20022:tech:xsd:{message_type}.{version}"
    body = format_element(root, header, *content)
    return f"<Document xmlns='{namespace}'>{body}</Document>".encode()


def format_payment(transfer: Transfer) -> str:
    return format_element(
        "CdtTrfTxInf",
        f"<PmtId><EndToEndId>E2E</EndToEndId><UETR>{transfer.id}</UETR></PmtId>",
        format_element("PmtTpInf/LclInstrm/Cd", "INST") * transfer.is_two_phase,
        f"<IntrBkSttlmAmt Ccy='EUR'>{format_amount(transfer.amount)}</IntrBkSttlmAmt>",
        format_element("Dbtr/Nm", transfer.debtor),
        format_agent("CdtrAgt", transfer.payee),
        format_element("Cdtr/Nm", "Harbour Estates"),
        format_element("RmtInf/Ustrd", transfer.reference),
    )


def format_submission(transfer: Transfer) -> bytes:
    """Except in a pacs.008, the gateway derives the ledger's id from `transfer.id`."""
    own_id = uuid.UUID(transfer.id).hex
    original = format_element("OrgnlUETR", transfer.return_of)
    match transfer.message_type:
        case "pacs.008":
            content = format_payment(transfer)
        case "pacs.004":
            amount = format_amount(transfer.amount)
            content = format_element(
                "TxInf",
                format_element("RtrId", own_id),
                original,
                f"<RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt>",
                format_agent("InstdAgt", transfer.payee),
                format_element("RtrRsnInf/Rsn/Cd", "FOCR"),
            )
        case "camt.056":
            reason = format_element("CxlRsnInf/Rsn/Cd", "DUPL")
            identifier = format_element("CxlId", own_id)
            content = format_element("Undrlyg/TxInf", identifier, original, reason)
        case _:
            content = format_element("Sts/Conf", "RJCR") + format_element(
                "CxlDtls/TxInfAndSts",
                format_element("CxlStsId", own_id),
                original,
                format_element("TxCxlSts", "RJCR"),
                format_element("CxlStsRsnInf/Rsn/Cd", "CUST"),
            )
    return format_document(transfer.message_type, transfer, content)


def format_message(transfer: Transfer, call_kind: str) -> bytes:
    if call_kind == "submit":
        return format_submission(transfer)
    original = format_element("OrgnlUETR", transfer.id)
    if call_kind == "lookup":
        return format_document("pacs.028", transfer, format_element("TxInf", original))
    decision = format_element("TxSts", "ACCP" if call_kind == "accept" else "RJCT")
    if call_kind == "reject":
        decision += format_element("StsRsnInf/Rsn/Cd", "AC04")
    payer = format_agent("InstdAgt", transfer.payer)
    content = format_element("TxInfAndSts", original, decision, payer)
    return format_document("pacs.002", transfer, content)


def parse_status_report(document: bytes) -> Json:
    """Converts a pacs.002 with one transaction to the fields of a JSON response."""
    (transaction,) = ElementTree.fromstring(document).findall(".//{*}TxInfAndSts")
    reasons = [
        element.findtext("{*}AddtlInf")
        for element in transaction.findall("{*}StsRsnInf")
    ]
    reason = next((it for it in reasons if it != "duplicate"), None)
    status = STATUSES[transaction.findtext("{*}TxSts", "")]
    return {
        "id": str(uuid.UUID(transaction.findtext("{*}ClrSysRef"))),
        "status": "conflict" if reason == "id_conflict" else status,
        "reason": reason,
        "is_duplicate": "duplicate" in reasons,
    }


def parse_sequence(cursor: str) -> int:
    return int(re.findall(r"EUR:(\d+)", cursor)[0])


def parse_message(event: Event) -> Message:
    amount = re.search(r'Amt Ccy="EUR">([\d.]+)<', event.data)
    debtor = re.search(r"<Dbtr>(?:<Pty>)?<Nm>([^<]*)<", event.data)
    return Message(
        parse_sequence(event.cursor),
        event.name,
        parse_amount(amount[1]) if amount else None,
        debtor[1] if debtor else "",
        hashlib.sha256(event.data.encode()).hexdigest()[:16],
    )
