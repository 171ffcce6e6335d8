//! A damaged row is never read as another payment.

use dimora_gateway::import::{derive_text_id, parse_text_id};

use crate::support::*;

fn import_in_euros(input: &str) -> Result<Vec<String>, String> {
    let instructions = import_with_options(input, &build_euro_options());
    (instructions.map(|it| list_payments(&it))).map_err(|error| error.to_string())
}

#[test]
fn unquoted_delimiter_does_not_change_an_amount_or_an_id() {
    for input in [
        "id,payee,amount,reference\nA,b,1.00,x\nB,b,7,250.10,\n",
        "id,payee,amount,reference\nB,b,7,250.10,\n",
        "id,payee,amount,reference\nB,b,7,250.10\n",
        "id,payee,amount,reference\nB,b,7,25,\n",
        "id,payee,amount,reference,note\nB,b,1,250,000\n",
        "id,payee,reference,amount,note\nB,b,Invoices 7,8,100.00,\n",
        "id,payee,amount,reference\nB,b,7,25\nA,b,1.00,x\n",
        "id,payee,amount,reference\nA,b,1.00,x\nB,b,4711\n",
        "id,payee,amount,reference\nA,b,1.25,x\nB,b,7,250\n",
        "id,payee,amount,reference\nB,b,7,250\nA,b,1\n",
        "id,payee,amount,reference\nB,b,7,5\nA,b,1.00,x\n",
        "id,payee,amount,reference\nB,b,7,000\n",
        "id,payee,amount,reference\nB,b,7,250\n",
        "id,payee,amount,reference\nB,b,12,50\n",
        "id,payee,amount,reference\nA,b,7,2501\nB,b,12,50\n",
        "id,payee,amount,reference\nA,b,7,2501\nB,b,1234,567\n",
        "id,payee,reference,amount,note\nA,b,Invoices 6,7,8\nB,b,x,9.25,10\n",
        "id,payee,amount,reference\nA,b,7,250\nB,b,8.5,251\nC,b,9,\n",
        "id,payee,amount,reference\nB,b,1234,567\n",
        "id,payee,amount,reference\nA,b,7.00,x\nB,b,1234,567\n",
        "id,payee,amount,reference\nA,b,12,50\nB,b,1234,567\n",
        "id,payee,amount,reference\nA,b,12,50\nB,b,7,25\nC,b,9,\n",
        "id,payee,amount,reference\nA,b,1.25,x\nB,b,7,250.-\n",
        "id,payee,reference,amount,note\nB,b,Invoices 7,8,9.25\n",
        "id;payee;reference;amount;note\nA;b;x;1,25;\nB;b;Invoices 7;8;9,25\n",
        "id,payee,amount,reference\nA,b,7,25\nB,b,8,00\n",
        "id,payee,amount,reference\nA,b,€1.25,x\nB,b,€7,250\n",
        "id,payee,amount,reference\nB,b,7,250 EUR\n",
        "id,payee,amount,reference\nA,b,1.25,x\nB,b,7 250,10\n",
        "id,payee,currency,amount,reference\nA,b,JPY,1,x\nB,b,JPY,7,250\n",
        "payee,amount,reference,id,note\nb,1,x,A,\nb,5,Rent, May,B,\n",
    ] {
        let error = import_in_euros(input).unwrap_err();
        assert!(error.contains("delimiter"), "{input}: {error}");
    }
    for input in [
        "id,payee,amount,reference\nA,b,7,2501\n",
        "id,payee,amount,reference\nA,b,7.00,250\nB,b,1234.00,56\nC,b,9,\n",
        "id;payee;amount;reference\nA;b;7;250\n",
        "id,payee,amount,reference\nA,b,7.00,x\nB,b,1500,2510\nC,b,9,\"252\"\nD,b,9,12 May\n",
        "id,payee,amount,reference\nA,b,\"7\",250.10\n",
        "id,payee,amount,reference\nA,b,7.00,Rent,\nB,b,8.00,,\n",
    ] {
        assert!(import_in_euros(input).unwrap()[0].contains("|7.00 EUR|"));
    }
}

#[test]
fn split_amount_is_refused_whatever_follows_its_digits() {
    let import_row = |cells| import_in_euros(&format!("id,payee,amount,reference\nA,b,{cells}\n"));
    for amount in [
        "4,310.75 Euro",
        "1,200.00 (net)",
        "1,200.00-",
        "1,250 euros",
        "12,50 Euro",
        "1,200 EUR.",
        "1,200.--",
        "1,200/-",
        "2,5 Mio",
        "1,5k",
        "1,25E+03",
        "12,5000",
    ] {
        let error = import_row(amount).unwrap_err();
        assert!(error.contains("delimiter"), "{amount}: {error}");
    }
    for cells in ["7,123 Main Street", "7,12 months", "7,101/2027", "7,12-A"] {
        assert!(import_row(cells).unwrap()[0].contains("|7.00 EUR|"));
    }
}

#[test]
fn truncated_or_wrapped_uuid_is_not_a_new_id() {
    let build = |id: &str| format!("id,payee,amount,currency\n{id},b,1,EUR\n");
    let compact = UETR.replace('-', "");
    for id in [&UETR[..35], &format!("({UETR})"), &format!("{{{compact}}}")] {
        assert_refused(build(id), "resembles a UUID");
    }
    for id in ["20270109-1030-0001-01", &format!("{UETR}-2")] {
        assert_eq!(import_file(build(id)).len(), 1);
    }
}

/// Cuts each file at every byte of its last row.
#[test]
fn truncated_file_is_refused_or_pays_the_same() {
    for input in [
        "id,payee,currency,amount\nA,b,EUR,1.00\nB,bank-12,EUR,34500.25\n",
        "id,payee,currency,amount\nA,b,EUR,1.00\nB,bank-12,EUR,\"34,500.25\"\n",
        "id;payee;amount\nA;b;1,00\nB;bank-12;3.450,25\n",
        "id;payee;amount\nA;b;1,5\nC;b;2\nB;bank-12;3.450,25\n",
        "id,payee,currency,amount\nB,bank-12,JPY,34500\n",
        "id,payee,amount\nA,b,1 EUR\nB,b,34500 EUR\n",
        "id,payee,amount\nA,b,1.5\nB,b,34500.5\n",
        "id,payee,amount\nA,b,1\nC,b,1.5\nD,b,1\nB,b,34500\n",
        "id,payee,amount,currency\nB,bank-12,34500.25,USD\n",
        "id,amount,payee\nB,34500.25,bank-12\n",
        "amount,payee,id\n34500.25,bank-12,INV-1001\n",
    ] {
        let expected = import_in_euros(input).unwrap();
        let row_start = input.trim_end().rfind('\n').unwrap() + 1;
        for length in row_start + 1..input.len() {
            if let Ok(actual) = import_in_euros(&input[..length]) {
                assert_eq!(actual, expected, "{}", &input[..length]);
            }
        }
    }
}

#[test]
fn complete_last_row_needs_no_line_end() {
    for input in [
        "id,payee,amount\nA,b,125.00",
        "id;payee;amount\nA;b;125,00",
        "id,payee,amount\nA,b,\"125\"",
        "id,payee,amount\nA,b,125\nB,b,12500",
        "id,payee,amount\nA,b,125.0\nB,b,12.5",
        "id,payee,amount\nA,b,125 EUR",
        "id,payee,amount,currency\nA,b,125,EUR",
        "id,payee,amount,currency,,\nA,b,125,EUR,,",
        "id,payee,amount,currency,reference\nA,b,125,EUR",
    ] {
        assert!(import_in_euros(input).unwrap()[0].contains("|125.00 EUR|"));
    }
}

#[test]
fn id_that_a_spreadsheet_has_altered_is_refused() {
    for id in [
        "=\"0815\"",
        "'0815",
        "815.0",
        "8.15e+20",
        "8.15E20",
        "\"8,150\"",
        "\"#REF!\"",
        "A\u{200b}1",
        "\u{feff}A",
    ] {
        let input = format!("id,payee,amount,currency\n{id},b,1,EUR\n");
        assert_refused(input, "row 2: id: ");
    }
    assert_refused(
        "id,payee,amount,currency,reference\nA,b,1,EUR,=\"07\"\n",
        "formula",
    );
}

#[test]
fn quoted_reference_may_have_lines_with_delimiters() {
    for (header, row) in [("amount,currency", "3.00,EUR"), ("amount", "3.00")] {
        let input = format!("id,payee,{header},reference\nA,b,{row},\"Orders\n71, 72, 75\"\n");
        assert!(import_in_euros(&input).unwrap()[0].ends_with("|3.00 EUR|Orders 71, 72, 75"));
    }
}

#[test]
fn row_that_is_commented_out_is_not_paid() {
    let build = |id| format!("id,payee,amount,currency\n{id},b,1,EUR\n");
    for id in ["#INV-1", "# 17", "//17"] {
        assert_refused(build(id), "row 2: the row starts like a comment");
    }
    for id in ["#17", "\"#INV-1\""] {
        assert_eq!(import_file(build(id)).len(), 1);
    }
}

#[test]
fn text_that_a_program_has_put_in_place_of_an_id_or_amount_is_refused() {
    let build = |id, amount| format!("id,payee,amount,currency\n{id},b,{amount},EUR\n");
    for (id, cause) in [
        ("Total", "totals row"),
        ("b Total", "totals row"),
        ("NULL", "missing value"),
        ("Err:502", "error value"),
        ("MÃ¼ller-1", "wrong encoding"),
        ("INV–1", "ASCII punctuation"),
    ] {
        assert_refused(build(id, "7.00"), cause);
    }
    assert_refused(build("A", "000001250"), "minor units");
    assert_eq!(import_file(build("SÃO-Müller-1", "000012.50")).len(), 1);
}

#[test]
fn signed_amount_with_zero_padding_is_refused() {
    assert_refused(
        "id,payee,amount,currency\nA,b,+000004275,EUR\n",
        "minor units",
    );
}

#[test]
fn localized_subtotal_row_is_refused() {
    let build = |id| format!("id,payee,amount,currency\nA,b,7.00,EUR\n{id},b,7.00,EUR\n");
    for id in ["b Ergebnis", "Grand Total", "Sous-total b", "b Итог"] {
        assert_refused(build(id), "totals row");
    }
    assert_eq!(import_file(build("TOTAL-17")).len(), 2);
}

#[test]
fn control_totals_in_a_title_must_match_the_rows() {
    let build =
        |title| format!("{title}\nid,payee,amount,currency\nA,b,7.00,EUR\nB,b,1200.50,EUR\n");
    for title in ["Number of payments:,3,,", "Control total: 1300.50 EUR"] {
        assert_refused(build(title), "the total of the rows is");
    }
    for title in [
        "Number of payments: 2",
        "Total amount,\"1,207.50\"",
        "Total amount: 1,207.50",
    ] {
        assert_eq!(import_file(build(title)).len(), 2);
    }
}

#[test]
fn stray_quotes_do_not_merge_rows_or_cells() {
    let rows = "id,payee,reference,amount\nA,b,\"Rent,3.00\nB,c,Screen 24\",400.00\n";
    assert!(import_in_euros(rows).unwrap_err().contains("quote"));
    for rows in [
        "id,payee,amount,reference\nA,b,3.00,@\nB,c,4.00,@\n",
        "id,reference,payee,amount\nA,@,b,3.00\nB,@,c,4.00\n",
        "id;payee;note;amount\r\nA;b;@;3,00\r\nB;c;@;4,00\r\n",
        "reference,id,payee,amount\n@,A,b,3.00\n@,B,c,4.00\n",
        "id,payee,amount,reference,currency\nA,b,3.00,@,EUR\nB,c,4.00,@,USD\n",
        "id,payee,reference,amount\nA,b,@,3.00 EUR\nB,c,@,\"1,400.00\"\n",
        "id,payee,note,reference,amount\nA,b,\"Doe, J\",@,3.00\nB,c,Roe,@,4.00\n",
        "id,payee,note,reference,amount,invoice no\nA,b,x,y,2,4710\nB,b,@,@,3,4711\n",
        "id\tpayee\tamount\tnote\treference\tcurrency\nA\tb\t2.00\tx\ty\tUSD\nB\tb\t3.00\t@\t@\tUSD\n",
    ] {
        let error = import_in_euros(&rows.replace('@', "\"")).unwrap_err();
        assert!(error.contains("quote"), "{rows}: {error}");
        for cell in ["x", "\"\nRent\n\"", "\"Invoices\n5501, 5502\""] {
            assert_eq!(import_in_euros(&rows.replace('@', cell)).unwrap().len(), 2);
        }
    }
}

#[test]
fn amount_with_grouping_points_is_not_split() {
    let mut options = build_euro_options();
    options.decimal_separator = "comma".parse().ok();
    let import_cells = |cells| {
        import_with_options(
            format!("id,payee,amount,reference\nA,b,{cells}\n"),
            &options,
        )
    };
    let error = import_cells("1.234,56 Euro").unwrap_err().to_string();
    assert!(error.contains("split"), "{error}");
    assert_eq!(
        import_cells("1.234,56 High Street").unwrap()[0].amount.0,
        123_400
    );
}

#[test]
fn whole_amount_may_precede_a_last_numeric_id_or_payee() {
    for input in ["id,amount,payee\nA,100,25\n", "payee,amount,id\nb,100,25\n"] {
        assert!(import_in_euros(input).unwrap()[0].contains("|100.00 EUR|"));
    }
    for input in [
        "id,amount,payee\nA,100,25,7\n",
        "id,amount,payee,reference\nA,100,25,7\n",
        "payee,amount,id,reference\nb,100,25,A\n",
    ] {
        assert!(import_in_euros(input).is_err(), "{input}");
    }
}

#[test]
fn placeholder_for_a_missing_value_is_no_id() {
    let import_id = |id| import_in_euros(&format!("payee,id,amount\nb,{id},1.00\n"));
    for id in [
        "NA", "<NA>", "(null)", "[NULL]", "#N/A", "#NV", "#N/D", "#Н/Д",
    ] {
        assert!(import_id(id).unwrap_err().contains("value"), "{id}");
    }
    for id in ["NA-1", "#12/3", "#A", "A/B"] {
        assert!(import_id(id).is_ok(), "{id}");
    }
}

#[test]
fn separator_after_a_currency_does_not_start_the_decimals() {
    let build_file = |amount, code| format!("id;payee;amount;currency\nA;b;{amount};{code}\n");
    for (amount, code) in [
        ("EUR.500", "EUR"),
        ("EUR,75", "EUR"),
        ("€.500", "EUR"),
        ("KR.50", "DKK"),
        ("US$.500", "USD"),
    ] {
        assert_refused(build_file(amount, code), "may belong to the currency");
    }
    for (amount, code, expected) in [
        ("EUR500", "EUR", 50_000),
        ("EUR0.50", "EUR", 50),
        (".50 EUR", "EUR", 50),
        ("kr.50", "DKK", 5_000),
        ("$.50", "USD", 50),
    ] {
        assert_eq!(import_file(build_file(amount, code))[0].amount.0, expected);
    }
}

fn build_file_with_id(id: &str) -> String {
    format!("id;payee;amount;currency\n{id};b;1,00;EUR\n")
}

#[test]
fn numeric_id_in_a_number_format_of_any_locale_is_refused() {
    for id in [
        "5,811.00",
        "5.811,00",
        "5.811",
        "5 811",
        "5'811",
        "5’811",
        "5,81,100",
        "5811.000",
        "5.811,00 €",
        "$5811",
        "5.",
        "5,811.00 kr",
        "CHF 5811.00",
        "₹5,811.00",
    ] {
        assert_refused(build_file_with_id(id), "format the column as text");
    }
    for id in [
        "5811",
        "005811",
        "2027.001",
        "5.10",
        "58 11",
        "INV 5.811",
        "9.1.2027",
    ] {
        assert_eq!(import_file(build_file_with_id(id)).len(), 1);
    }
}

#[test]
fn id_that_an_encoding_has_altered_is_refused_in_any_script() {
    for id in [
        "Счёт-1",
        "Opłata-1",
        "AÑO-1",
        "Τιμολόγιο-1",
        "請求-1",
        "Größe-1",
        "AÇÃO-1",
    ] {
        assert_eq!(import_file(build_file_with_id(id)).len(), 1);
        let (misdecoded, _, _) = encoding_rs::WINDOWS_1252.decode(id.as_bytes());
        assert_refused(build_file_with_id(&misdecoded), "wrong encoding");
    }
    for id in ["????-1", "Op?ata-1"] {
        assert_refused(build_file_with_id(id), "ASCII punctuation");
    }
}

#[test]
fn id_outside_the_grammar_is_refused() {
    let ids = "+9661|(9661)|966100%|9661,-|[9661]|٩٦٦١|９６６１|09,661|####|M√º-1|M├╝-1|MГј-1|MĂĽ-1|\
        Mﾃｼ-1|M眉-1|РЎС‡-1|M&uuml;-1|M\\u00fc-1|M%C3%BC-1|A 1_x000D_|\u{61c}A 1|A 1\u{fe0f}|\
        A\u{2009}1|A\u{3000}1|A  1|b'A 1'|«A 1»|`A 1|A 1\"|A 1\\r|A 1…|=A1|\\N";
    for id in ids.split('|') {
        assert!(parse_text_id(id).is_err(), "{id}");
    }
    let ids = "9661|2027/01-7|R100|EUR 17|100R|Mü-1|Mu\u{308}-1|INV-Счёт-1|ใบแจ้งหนี้-1|O'Brien-1|\
        R&D 7 (2)|INV - 1|-x_9Qa-|+ab/9w==|pay:7@bank.example|2027-01-09T08:00:00+01:00";
    for id in ids.split('|') {
        assert_eq!(parse_text_id(id).ok(), Some(derive_text_id(id)), "{id}");
    }
}
