use dimora_gateway::import::ImportOptions;

use crate::support::*;

#[test]
fn other_encoding_is_refused_with_the_option_that_reads_it() {
    let csv = "id,payee,amount,currency,reference\nRÉF-1,bank-2,1.50,EUR,März 5 €\n";
    let reference = "<RmtInf><Ustrd>März 5 €</Ustrd></RmtInf>";
    let xml = build_pacs008("", &build_transaction("", "1", reference));
    for text in [csv, &xml] {
        let encode_utf16 = |to_bytes: fn(u16) -> [u8; 2]| -> Vec<u8> {
            text.encode_utf16().flat_map(to_bytes).collect()
        };
        for (label, input) in [
            (
                "windows-1252",
                encoding_rs::WINDOWS_1252.encode(text).0.into(),
            ),
            ("utf-16le", encode_utf16(u16::to_le_bytes)),
            ("utf-16be", encode_utf16(u16::to_be_bytes)),
        ] {
            assert_refused(&input, label);
            let options = ImportOptions {
                encoding: label.parse().ok(),
                ..ImportOptions::default()
            };
            assert_eq!(
                list_payments(&import_with_options(&input, &options).unwrap()),
                list_payments(&import_file(text)),
                "{label}"
            );
        }
    }
}

#[test]
fn xml_is_read_in_its_declared_encoding() {
    let reference = "<RmtInf><Ustrd>März</Ustrd></RmtInf>";
    let xml = build_pacs008("", &build_transaction("<TxId>Ü1</TxId>", "1", reference));
    let declare = |label| format!("<?xml version='1.0' encoding='{label}'?>{xml}");
    let latin1 = declare("ISO-8859-1");
    let latin1 = encoding_rs::WINDOWS_1252.encode(&latin1).0;
    assert_eq!(import_file(latin1), import_file(&xml));
    assert_eq!(import_file(declare("UTF-16")), import_file(&xml));
    assert_refused(declare("EBCDIC"), "\"EBCDIC\" is not an encoding");
}

#[test]
fn later_declaration_must_name_the_same_encoding() {
    let build = |label, number| {
        let transaction = build_transaction(&format!("<TxId>T{number}</TxId>"), "1", "");
        format!(
            "<?xml version='1.0' encoding='{label}'?>\n{}\n",
            build_pacs008("", &transaction)
        )
    };
    for (first, second) in [("ISO-8859-1", "UTF-8"), ("UTF-8", "ISO-8859-1")] {
        assert_refused(build(first, 1) + &build(second, 2), "another encoding");
    }
    let input = format!("\u{feff}{}\u{feff}{}", build("UTF-8", 1), build("utf-8", 2));
    assert_eq!(import_file(input).len(), 2);
}

#[test]
fn utf8_is_never_read_in_another_encoding() {
    let csv = "id,payee,amount,currency,reference\nRÉF-1,bank-2,1.50,EUR,März\n";
    let xml = build_pacs008("", &build_transaction("<TxId>Ü1</TxId>", "1", ""));
    for label in ["windows-1252", "iso-8859-2", "shift_jis"] {
        let options = ImportOptions {
            encoding: label.parse().ok(),
            ..ImportOptions::default()
        };
        let error = import_with_options(csv, &options).unwrap_err();
        assert!(error.to_string().contains("the text is UTF-8"), "{error}");
        let marked = format!("\u{feff}{csv}");
        let error = import_with_options(&marked, &options).unwrap_err();
        assert!(
            error.to_string().contains("row 2: the text is UTF-8"),
            "{error}"
        );
        let marked = marked.replace('É', "E");
        assert_eq!(
            import_with_options(&marked, &options).unwrap(),
            import_file(&marked)
        );

        let declared = format!("<?xml version='1.0' encoding='{label}'?>{xml}");
        assert_refused(&declared, "or they are paid again");
        assert_refused(format!("\u{feff}{declared}"), "or they are paid again");
    }
}
