use dimora_gateway::import::{DecimalSeparator, ImportOptions, derive_text_id};
use dimora_types::Currency;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::support::*;

const HEADER: &str = "id,payee,amount,currency,reference\n";
const CLEAN_FILE: &str = "id,payee,amount,currency,reference\n\
    INV-1,bank-2,1250.50,EUR,\"Café, rent\"\n\
    3f2b8c1e-5d4a-4e6f-9a7b-0c1d2e3f4a5b,bank-3,700,JPY,\n";

fn list_expected_payments() -> [String; 2] {
    [
        format!("{}|bank-2|1250.50 EUR|Café, rent", derive_text_id("INV-1")),
        format!("{UETR}|bank-3|700 JPY|"),
    ]
}

#[test]
fn text_id_derivation_is_stable() {
    assert_eq!(
        derive_text_id("INV-1").to_string(),
        "c374bbb3-bfbd-59f0-8690-944e924335a5"
    );
    assert_eq!(derive_text_id(&UETR.to_uppercase()).to_string(), UETR);
    assert_eq!(derive_text_id("e\u{301}"), derive_text_id("é"));
}

#[test]
fn spreadsheet_forms_equal_the_clean_file() {
    let utf16 = format!("\u{feff}{CLEAN_FILE}")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let forms: [Vec<u8>; _] = [
        CLEAN_FILE.into(),
        utf16,
        format!("\u{feff}{}", CLEAN_FILE.replace('\n', "\r\n")).into(),
        CLEAN_FILE.replace('\n', "\r").into(),
        CLEAN_FILE.trim_end().into(),
        CLEAN_FILE.replace("é, ", "e\u{301},\r\n").into(),
        format!("Payments, January\n\n{CLEAN_FILE},,,,\n  \n").into(),
        format!(
            "sep=;\nReference ;Note;CURRENCY;Amount;Payee;ID;\n\
             Café, rent;x;eur;1.250,50 €;bank-2;INV-1;\n;;JPY;700,00;bank-3;{UETR};\n"
        )
        .into(),
        format!(
            "id, payee, amount, currency, reference\n\
             INV-1, bank-2, \"1,250.50\", EUR, \"Café, rent\"\n{UETR}, bank-3, 700, JPY\n"
        )
        .into(),
    ];
    for form in forms {
        let text = String::from_utf8_lossy(&form);
        assert_eq!(
            list_payments(&import_file(&form)),
            list_expected_payments(),
            "{text}"
        );
    }
}

#[test]
fn options_resolve_what_the_file_leaves_open() {
    let input = b"id;payee;amount;reference\nINV-1;bank-2;1.250;Caf\xe9\n";
    let options = ImportOptions {
        encoding: "windows-1252".parse().ok(),
        decimal_separator: Some(DecimalSeparator::Comma),
        currency: Some(Currency::EUR),
        ..ImportOptions::default()
    };
    let payments = list_payments(&import_with_options(input, &options).unwrap());
    assert_eq!(
        payments,
        [format!(
            "{}|bank-2|1250.00 EUR|Café",
            derive_text_id("INV-1")
        )]
    );
}

#[test]
fn explicit_utf8_does_not_replace_invalid_bytes() {
    let options = ImportOptions {
        encoding: "utf-8".parse().ok(),
        ..ImportOptions::default()
    };
    let error = import_with_options([HEADER.as_bytes(), b"\xe9,b,1,EUR,"].concat(), &options);
    assert!(
        error
            .unwrap_err()
            .to_string()
            .starts_with("row 2: the text is not UTF-8")
    );
}

#[test]
fn three_decimals_are_ambiguous_except_in_the_canonical_form() {
    assert_eq!(
        import_file(format!("{HEADER}a,b,1.250,KWD,"))[0].amount.0,
        1250
    );
    assert_refused(format!("{HEADER}a,b,\"1,250\",KWD,"), "ambiguous");
    assert_refused("id;payee;amount;currency\na;b;1.250;KWD", "ambiguous");
}

#[test]
fn invalid_row_is_refused_with_its_number_and_cause() {
    let cases = [
        (",b,1,EUR,", "id: the value is missing"),
        (
            "1.23457E+15,b,1,EUR,",
            "id: \"1.23457E+15\" is a number that a spreadsheet has rounded",
        ),
        ("x,,5,,", "payee: the value is missing"),
        ("Total,,5,,", "it is a totals row"),
        (",Total,5", "it is a totals row"),
        ("```", "the row with \"```\" is no transfer"),
        (",,(EUR),ISO,", "the row with \"(EUR)\" is no transfer"),
        (HEADER, "it is a second header"),
        ("\u{feff}ID,Payee,Amount\n", "it is a second header"),
        ("x,b,1,,", "currency: the value is missing"),
        ("x,b,1,EUX,", "currency: \"EUX\" is not"),
        (
            "x,b,0.125,EUR,",
            "amount: amount 0.125 has too many decimals",
        ),
        ("x,b,1.5,JPY,", "amount: amount 1.5 has too many decimals"),
        ("x,b,1.000,EUR,", "amount: \"1.000\" is ambiguous"),
        ("x,b,0.00,EUR,", "amount: the amount is zero"),
        ("x,b,-1,EUR,", "amount: \"-1\" is not a positive"),
        ("x,b,$1,EUR,", "amount: \"$\" is not a symbol"),
        (
            "x,b,99999999999999999999,EUR,",
            "amount: amount 99999999999999999999 is too large",
        ),
        (
            "x,b,1,EUR,a\0",
            "reference: the reference contains the control character",
        ),
        ("x,b,12,50,EUR,rent", "\"rent\" in column 6 has no header"),
        (
            "x,b,1,EUR,\"rent\ny,b,2,EUR,\n",
            "the quote that opens column 5 does not close",
        ),
        (
            "x,b,1,EUR,\"rent\ny,b,2,EUR,5\"\n",
            "column 5 extends over what looks like another row",
        ),
        ("first,b,1,EUR,", "id"),
    ];
    for (row, cause) in cases {
        let input = format!("{HEADER}first,b,1,EUR,\"two\nlines\"\r\n\r\n{row}");
        assert_refused(input, &format!("row 4: {cause}"));
    }
}

#[test]
fn invalid_file_is_refused() {
    assert_refused("", "no transfers");
    assert_refused(HEADER, "no transfers");
    assert_refused(HEADER.trim_end(), "no transfers");
    for input in [CLEAN_FILE, "id,payee,amount,currency\nA,b,7.00,EUR\n"] {
        assert_refused(input.replace('\n', ""), "lost its line ends");
    }
    assert_refused("a,b,1,EUR\n", "no header row");
    assert_refused(
        "payee,amount,currency\nb,1,EUR\n",
        "row 1: the header has no `id` column",
    );
    assert_refused("id,payee,amount\na,b,1\n", "set --currency");
    assert_refused("id,payee,amount,Amount\n", "two `amount` columns");
    assert_refused(
        format!("a,b,1,EUR,\n{HEADER}c,b,1,EUR,"),
        "row 1: the row looks like a transfer",
    );
    assert_refused(
        format!("{HEADER}a,b,1,EUR,\na,b,1,EUR,"),
        "already used by row 2",
    );
    assert_refused(
        [HEADER.as_bytes(), b"a,b,1,EUR,\xe9"].concat(),
        "row 2: the text is not UTF-8",
    );
    assert_refused(
        format!("{HEADER}a,b,1,EUR,{}", "x".repeat(70_000)),
        "row 2: the row exceeds",
    );
    assert_refused(
        format!("{HEADER}{}", ",".repeat(70_000)),
        "row 2: the row exceeds",
    );
    assert_refused(b"PK\x03\x04", "save the sheet as CSV");
    assert_refused(b"\xd0\xcf\x11\xe0", "save the sheet as CSV");
}

#[test]
fn duplicate_is_found_in_a_file_that_needs_several_passes() {
    let rows: String = (0..400_001)
        .map(|index| format!("{index},b,1,EUR\n"))
        .collect();
    assert_refused(
        format!("{HEADER}{rows}7,b,1,EUR\n"),
        "already used by row 9",
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(2000) })]

    #[test]
    fn mutated_file_never_panics_or_gains_transfers(
        mutations in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
        is_xml: bool,
    ) {
        let transactions = build_transaction("", "1", "") + &build_transaction("", "2", "");
        let xml = build_pacs008("<CtrlSum>3</CtrlSum>", &transactions);
        let mut input = if is_xml { xml.into_bytes() } else { CLEAN_FILE.into() };
        for (index, byte) in mutations {
            *index.get_mut(&mut input) = byte;
        }
        if let Ok(instructions) = import_with_options(input, &ImportOptions::default()) {
            prop_assert!((1..=2).contains(&instructions.len()));
        }
    }
}
