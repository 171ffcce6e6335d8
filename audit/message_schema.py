"""Generates ISO 20022 messages from an XSD file, each with one chosen element."""

import copy
import datetime
import itertools
import uuid
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

XSD = "{http://www.w3.org/2001/XMLSchema}"
# A message of the check has one transaction.
SINGLE_NAMES = {"CdtTrfTxInf", "TxInf", "TxInfAndSts", "Undrlyg", "CxlDtls"}
# Each key is a part of the name of a type that has a pattern.
PATTERN_VALUES = {
    "BIC": "OTHRDEFF",
    "IBAN": "DE89370400440532013000",
    "LEI": "529900T8BM49AURSDO55",
    "Currency": "EUR",
    "Country": "DE",
    "Phone": "+49-123",
    "NumericText": "1",
}


class Schema:
    def __init__(self, path: Path) -> None:
        definitions = ElementTree.parse(path).getroot()
        self.types = {it.get("name", ""): it for it in definitions}
        self.serial_numbers = itertools.count(1)

    def list_children(self, type_name: str) -> list[Element]:
        return list(self.types[type_name].iter(f"{XSD}element"))

    def list_leaf_paths(self, type_name: str = "Document") -> Iterator[list[str]]:
        for child in self.list_children(type_name):
            name, child_type = child.attrib["name"], child.attrib["type"]
            if self.list_children(child_type):
                yield from ([name, *it] for it in self.list_leaf_paths(child_type))
            else:
                yield [name]

    def generate_value(self, type_name: str) -> str:
        definition = self.types[type_name]
        now = datetime.datetime.now(datetime.UTC)
        if (code := definition.find(f".//{XSD}enumeration")) is not None:
            return code.attrib["value"]
        if type_name.startswith("UUID"):
            return str(uuid.uuid4())
        if type_name.startswith("Exact") and "Alpha" in type_name:
            return "AB12"
        if type_name.startswith("Exact2Num"):
            return "12"
        for part, value in PATTERN_VALUES.items():
            if part in type_name and not type_name.endswith("Amount"):
                return value
        if (limit := definition.find(f".//{XSD}maxLength")) is not None:
            return f"V{next(self.serial_numbers):07}"[-int(limit.attrib["value"]) :]
        base = next((it.get("base") for it in definition.iter() if it.get("base")), "")
        return {
            "xs:date": f"{now:%Y-%m-%d}",
            "xs:dateTime": f"{now:%Y-%m-%dT%H:%M:%SZ}",
            "xs:time": "10:00:00",
            "xs:boolean": "false",
        }.get(base or "", "1")

    def add_path(self, parent: Element, type_name: str, path: list[str]) -> None:
        """Adds the element at `path` below `parent`, and all that the schema then requires.

        An element on `path` that may repeat is added twice.
        """
        children = self.list_children(type_name)
        if not children:
            parent.text = parent.text or self.generate_value(type_name)
            if self.types[type_name].find(f".//{XSD}attribute") is not None:
                parent.attrib.setdefault("Ccy", "EUR")
            return
        is_choice = self.types[type_name].find(f".//{XSD}choice") is not None
        if is_choice and path:
            parent[:] = parent.findall(path[0])
        for child in children:
            name = child.attrib["name"]
            is_on_path = path[:1] == [name]
            if is_on_path:
                is_repeated = child.get("maxOccurs", "1") != "1"
                count = 2 if is_repeated and name not in SINGLE_NAMES else 1
            elif is_choice:
                count = int(not path and len(parent) == 0)
            else:
                count = int(child.get("minOccurs") != "0")
            missing_count = count - len(parent.findall(name))
            parent.extend([Element(name) for _ in range(missing_count)])
            for item in parent.findall(name):
                self.add_path(
                    item, child.attrib["type"], path[1:] if is_on_path else []
                )
        if len(parent) == 0:
            # An empty element has nothing to deliver.
            return self.add_path(parent, type_name, [children[0].attrib["name"]])
        names = [child.attrib["name"] for child in children]
        parent[:] = sorted(parent, key=lambda it: names.index(it.tag))

    def build_message(self, base: Element, path: list[str]) -> Element:
        document = copy.deepcopy(base)
        self.add_path(document, "Document", path)
        return document
