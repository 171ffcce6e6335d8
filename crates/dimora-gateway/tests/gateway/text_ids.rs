//! An id that a program has visibly altered would pay its transfer again, so it is refused.

use dimora_gateway::import::{derive_text_id, parse_text_id};

use crate::support::*;

#[test]
fn altered_id_is_refused() {
    let invisible = [
        "\u{61c}INV-1",
        "INV-2\u{fe0f}",
        "INV\u{34f}-3",
        "INV-4\u{206c}",
        "INV\u{2009}5",
    ];
    let numbers = [
        "4.711",
        "4'712",
        "4 713",
        "5,811.00",
        "5811.000",
        "09,661",
        "9,661.00 kr",
        "966100%",
    ];
    let dates = ["01-Feb", "Jan-27", "01. Feb", "Jan 27"];
    let encodings = [
        "Op?ata-811",
        "OpÅ‚ata-811",
        "AÃ‘O-811",
        "MĂĽller-1",
        "M√º-1",
        "РЎС‡РµС‚-1",
    ];
    let escapes = ["PAY-4411\"", "b'INV 1'", "M&uuml;-1", "INV-1_x000D_"];
    let placeholders = ["NA", "(null)", "#NV", "#N/D", "[object Object]"];
    let uuids = [&UETR[..35], &format!("({UETR})")];
    let ids = [
        &invisible[..],
        &numbers,
        &dates,
        &encodings,
        &escapes,
        &placeholders,
        &uuids,
    ]
    .concat();
    let accepted: Vec<_> = ids.iter().filter(|id| parse_text_id(id).is_ok()).collect();
    assert!(accepted.is_empty(), "{accepted:?}");
}

#[test]
fn value_of_an_unset_field_is_no_id() {
    let uuids = [
        "00000000-0000-0000-0000-000000000000",
        "{00000000-0000-0000-0000-000000000000}",
        "urn:uuid:00000000-0000-0000-0000-000000000000",
        "URN:UUID:00000000-0000-0000-0000-000000000000",
        "00000000000000000000000000000000",
        "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF",
    ];
    let texts = [
        "<nil>",
        "Not provided",
        "NOT_PROVIDED",
        "N.A.",
        ".",
        "***",
        "False",
        "NOTPROVIDED",
        "Null",
        "NONE",
        "-",
        "{}",
        "[]",
        "\\N",
        "${id}",
        "{{ id }}",
        "000000000000000000000000",
    ];
    for id in uuids.iter().chain(&texts) {
        assert_refused(
            format!("payee,id,amount,currency\nb,{id},1.00,EUR\n"),
            "a missing value",
        );
    }
    for uuid in uuids {
        let transaction = build_transaction(&format!("<UETR>{uuid}</UETR>"), "1", "");
        assert_refused(build_pacs008("", &transaction), "a missing value");
    }
    let build_message =
        |ids| build_pacs008("", &build_transaction(ids, "1", "")).replace(">M1<", ">NOTPROVIDED<");
    assert_refused(
        build_message("<EndToEndId>null</EndToEndId>"),
        "a missing value",
    );
    assert_eq!(
        import_file(build_message("<EndToEndId>E1</EndToEndId>")).len(),
        1
    );
}

#[test]
fn ordinary_id_keeps_its_derivation() {
    for id in [
        "0",
        "00000000000000000000",
        "nil-1",
        "4711",
        "0042",
        "2027.15",
        "1.2.3",
        "12e3",
        "+4912",
        "R100",
        "EUR 17",
        "INV[1]",
        "Nº 7",
        "2027-001(2)",
        "123//456",
        "A&B-1",
        "O'Brien-1",
        "JAN-27",
        "Inv 27",
        "2027-01-05",
        "7/01/2027",
        "06.01.2027",
        "20270109-1030-0001-01",
        "SPÓŁKA-1",
        "VÝŠE-1",
        "Ні-1",
        "Счет-1",
        "П№123",
        "請求A1",
        "Größe-1",
        "dGVzdA==",
    ] {
        assert_eq!(
            parse_text_id(id).map_err(|it| it.to_string()),
            Ok(derive_text_id(id))
        );
    }
}

#[test]
fn altered_identifier_derives_no_id() {
    for text in ["MÃ¼ller-7", "Mu\u{308}ller-7", "E\u{200b}7"] {
        let build = |uetr: &str| {
            let ids = format!("<EndToEndId>{text}</EndToEndId>{uetr}");
            build_pacs008("", &build_transaction(&ids, "1", ""))
        };
        assert_refused(build(""), "PmtId/EndToEndId");
        assert_eq!(import_file(build(&format!("<UETR>{UETR}</UETR>"))).len(), 1);
    }
}
