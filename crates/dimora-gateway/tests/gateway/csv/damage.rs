//! A damaged row is never read as another payment.

use dimora_gateway::import::derive_text_id;

use crate::support::*;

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
        "id,payee,reference,amount,note\nA,b,Invoices 6,7,8\nB,b,x,9.25,10\n",
        "id,payee,amount,reference\nA,b,7,250\nB,b,8.5,251\nC,b,9,\n",
        "id,payee,amount,reference\nA,b,100,101\nB,b,200,102\nC,b,9,4711\n",
        "id,payee,amount,reference\nB,b,1234,567\n",
        "id,payee,amount,reference\nB,b,4,310.75 Euro\n",
        "id,payee,amount,reference\nB,b,2,5 Mio\n",
        "id,payee,amount,reference\nB,b,\"12\",500.00\n",
    ] {
        let error = import_in_euros(input).unwrap_err();
        assert!(error.contains("delimiter"), "{input}: {error}");
    }
    for input in [
        "id,payee,amount,reference\nA,b,7,2501\n",
        "id,amount,payee\nA,7,25\n",
        "id,payee,amount,invoice,currency\nA,b,7,25,EUR\n",
        "id,payee,amount,reference\nA,b,7,123 Main Street\n",
        "id,payee,amount,reference\nA,b,7.00,x\nB,b,1500,2510\nC,b,9,\"252\"\nD,b,9,12 May\n",
        "id,payee,amount,reference\nA,b,\"7\",\"250.10\"\n",
        "id,payee,amount,reference\nA,b,7.00,Rent,\nB,b,8.00,,\n",
    ] {
        assert!(import_in_euros(input).unwrap()[0].contains("|7.00 EUR|"));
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
        "id,payee,amount\nA,b,100\nB,b,12500\n",
        "id,payee,amount\nA,b,1.5\nB,b,12.55\n",
        "id;payee;amount\nA;b;7\nB;b;1.250,00\n",
        "id,payee,currency,amount\nA,b,JPY,100\nB,b,EUR,12500\n",
        "id,payee,currency,amount\nA,b,EUR,1.25\nB,b,KWD,12.345\n",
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
fn last_amount_that_may_be_cut_needs_a_line_end() {
    for input in [
        "id,payee,amount\nA,b,125\nB,b,12500",
        "id,payee,amount\nA,b,125.0\nB,b,12.5",
    ] {
        let error = import_in_euros(input).unwrap_err();
        assert!(error.contains("line end"), "{input}: {error}");
        assert_eq!(import_in_euros(&format!("{input}\n")).unwrap().len(), 2);
    }
}

#[test]
fn complete_last_row_needs_no_line_end() {
    for input in [
        "id,payee,amount\nA,b,125.00",
        "id;payee;amount\nA;b;125,00\nB;b;7,50",
        "id,payee,amount\nA,b,\"125\"",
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
        "#REF!",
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
        ("INV–1", "typographic dash"),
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
fn stray_quotes_do_not_merge_rows_or_cells() {
    for input in [
        "id,payee,amount,currency,reference\nA,b,10.00,EUR,\"\nB,c,9000.00,EUR,\"\n",
        "id\tpayee\treference\tamount\nA\tb\t\"\t10.00\nB\tc\t\"\t9000.00\n",
        "id,payee,reference,amount\nA,b,\"Spring sale,10.00\nB,c,Monitor 27\",9000.00\n",
        "id,payee,reference,amount,currency\nA,b,\"Smith, J,10.00,EUR\nB,c,Monitor 27\",9000.00,EUR\n",
        "id,payee,reference,amount,currency,note\nA,b,\"Smith, J,10.00,EUR\nB,c,Monitor 27\",9000.00,EUR\n",
        "id,payee,reference,amount,date,note\nA,b,\"Smith, J,10.00,2021-01-09\nB,c,27\",9000.00,2021-01-09\n",
        "id,payee,reference,amount,note\nA,b,\"Smith, J,10.00\nB,c,Monitor 27\",9000.00,office\n",
        "id,payee,reference,amount\nA,b,\"Rent, May, hall,10.00\nB,c,Rent, June\",9000.00\n",
        "id,payee,reference,amount,note\nA,b,\"Rent, May,10.00,a, b\nB,c,Rent, June\",9000.00,c\n",
        "id,payee,reference,note,amount,invoice\nA,b,\",\",10.00,4711\n",
        "id,payee,amount\nPAY-1\",\"b\",\"50.00\"\n",
    ] {
        let error = import_in_euros(input).unwrap_err();
        assert!(error.contains("quote"), "{input}: {error}");
    }
    let input =
        "id,payee,reference,amount\nA,b,Hotel \"Star\" Ltd,7.00\nB,b,\"Orders\n71, 72, 75\",8.00\n";
    assert_eq!(import_in_euros(input).unwrap().len(), 2);
}

#[test]
fn short_row_is_refused_if_a_missing_cell_could_change_its_payment() {
    for input in [
        "id,payee,currency,reference,amount,invoice no\nA,b,EUR,Rent,99.95,4710\nB,c,EUR,12.55,4711\n",
        "id,payee,currency,reference,amount,note\nA,b,EUR,Rent,100.50\n",
        "id,payee,currency,reference,amount,note\nB,c,EUR,Fee for 1,250.00,25.00\n",
        "id,payee,currency,reference,amount,note\nA,b,EUR,Inv,4711,12.5\n",
        "id,payee,currency,reference,amount,note\nA,b,JPY,Inv,4711,1250\n",
        "id,payee,currency,reference,amount,note\nA,b,EUR,Inv,4711,1250 EUR\n",
        "id,payee,amount,reference\nA,b,200,Rent\nB,b,1004711\n",
    ] {
        let error = import_in_euros(input).unwrap_err();
        assert!(error.contains("delimiter"), "{input}: {error}");
    }
    for input in [
        "id,payee,amount,reference\nA,b,7.00,Rent\nB,b,8.50\n",
        "id,payee,amount,reference\nA,b,7\nB,b,8\n",
        "id,note,payee,amount,currency,reference\nA,x,b,7,EUR,Rent\nB,,b,8,EUR\n",
    ] {
        assert_eq!(import_in_euros(input).unwrap().len(), 2, "{input}");
    }
}

#[test]
fn amount_with_two_readings_is_refused() {
    let build =
        |amount, currency| format!("id,payee,amount,currency\nA,b,\"{amount}\",{currency}\n");
    for (amount, currency) in [
        ("INR.500", "INR"),
        ("EUR,75", "EUR"),
        ("€.500", "EUR"),
        ("1'250,000", "MXN"),
        ("$1250.000", "CLP"),
        ("100,0000", "JPY"),
    ] {
        assert_refused(build(amount, currency), "ambiguous");
    }
    assert_refused(build("1.25E+02", "EUR"), "may have lost digits");
    assert_eq!(
        import_file(build("1.25E+02", "EUR") + "B,b,1.2505E+03,EUR\n").len(),
        2
    );
    assert_refused(build("1.250", "KWD") + "B,b,\"12,50\",EUR\n", "ambiguous");
    for (amount, currency, expected) in [
        ("$.50", "USD", 50),
        ("1250,0000", "EUR", 125_000),
        ("kr.50", "DKK", 5000),
        ("1.2505E+03", "EUR", 125_050),
    ] {
        assert_eq!(import_file(build(amount, currency))[0].amount.0, expected);
    }
}

#[test]
fn row_that_may_mean_another_payment_is_refused() {
    let cases = [
        ("note", "A,b,050,EUR,", "padded with zeros"),
        ("note", "Total EUR,b,3.00,EUR,", "totals row"),
        (
            "value date",
            "A,b,1.00,EUR,2021-01-09T15:00[America/New_York]",
            "not a date",
        ),
        ("Payment Reference", "A,b,1.00,EUR,do not pay", "do not pay"),
    ];
    let import =
        |column, row| import_in_euros(&format!("id,payee,amount,currency,{column}\n{row}\n"));
    let accepted: Vec<_> = (cases.iter())
        .filter(|(column, row, cause)| !import(*column, *row).is_err_and(|it| it.contains(cause)))
        .collect();
    assert!(accepted.is_empty(), "{accepted:?}");
    import(
        "value date",
        "A,b,0.50,EUR,2021-01-09T15:00-05:00[America/New_York]",
    )
    .unwrap();
    import("reference", "EUR,b,1.00,EUR,do not pay").unwrap();
}

#[test]
fn ordinary_row_is_not_taken_for_damage() {
    for input in [
        "id,payee,amount,currency\n7/01/2027,bank-2,100.00,EUR\n",
        "id,payee,currency,reference,amount,note\nC1,bank-2,EUR,Rent,500,PO 4711\n",
        "id,payee,currency,reference,amount,memo\nC2,bank-2,EUR,Rent,500,Jan 2027\n",
        "id,payee,amount,currency\nEUR-TOTAL,bank-2,100.00,EUR\n",
    ] {
        assert_eq!(import_file(input).len(), 1, "{input}");
    }
}

#[test]
fn transfer_in_or_above_the_header_is_refused() {
    let header = "id,payee,amount,currency,reference";
    for start in [
        "id,payee,amount,currency,\"note\nA,b,500.00,EUR,\"rent\"".to_owned(),
        "id,payee,amount,currency,\"note\nA,b,500.00,EUR,27\"".to_owned(),
        format!("\"May\nA,b,500.00,EUR,27\"\n{header}"),
        format!("A,b,\"1,250\",EUR,rent\n{header}"),
        format!("A,,500.00,EUR,rent\n{header}"),
        format!("A,b,-500.00,,rent\n{header}"),
        format!("A,b,500.00,EUR,{}\n{header}", "x".repeat(141)),
    ] {
        assert_refused(format!("{start}\nZ,c,7.00,EUR,\n"), "row 1: ");
    }
}

#[test]
fn two_line_cell_may_precede_a_text_and_a_number() {
    let import =
        |row: &str| import_in_euros(&format!("id,payee,amount,address,city,postcode\n{row}\n"));
    let payments = import("A1,b,10.00,\"Main St 1\nFloor 2\",Berlin,10115");
    assert_eq!(payments.unwrap().len(), 1);
    for row in [
        "A1,b,10.00,\"Main St 1\nB1,c\",9000.00,10115",
        "A1,b,10.00,\"Main St 1\nB1\",c,9000.00,,",
        "A1,b,10.00,\"Main St 1,,\nB1\",c,9000.00",
        "A1,b,10.00,\"Main St 1\nB1,c,9000.00,27\",Berlin,10115",
    ] {
        assert!(import(row).unwrap_err().contains("quote"), "{row}");
    }
}

#[test]
fn stray_quotes_around_a_short_row_with_a_member_id_are_refused() {
    for input in [
        "id,payee,amount,reference,note\nA1,2,10.00,\"Smith\nB1,3,9000.00,27\"\n",
        "id,payee,amount,reference,note\nA1,2,10.00,Rent,\"Smith\nB1,3,9000,27\"\n",
        "id,payee,amount,reference,note\nA1,b,10.00,\"Smith\nB1,3,9000.00,27\"\n",
        "id,payee,amount,reference,note,currency\nA1,b,10.00,\"Smith\nB1,c,9000.00,27\"\n",
        "id,payee,amount,currency,reference,note,tags\nA1,b,10.00,,,\"PO 7\nB1,c\",9000.00\n",
    ] {
        let error = import_in_euros(input).unwrap_err();
        assert!(error.contains("quote"), "{input}: {error}");
    }
    let input = "id,payee,amount,reference\nA1,2,10.00,\"Orders\n71, 72, 75\"\n";
    assert_eq!(import_in_euros(input).unwrap().len(), 1);
}

#[test]
fn lost_quotes_do_not_merge_a_row_whose_own_cell_has_two_lines() {
    let import = |rows| import_in_euros(&format!("id,payee,reference,amount\n{rows}\n"));
    for rows in [
        "A,b,\"Smith,10.00\nB,c,Rent\nMay\",9000.00",
        "A,b,\"Rent\nMay,10.00\nB,c,Smith\",9000.00",
        "A,b,\"Rent\r\nMay,10.00\r\nB,c,Rent\r\nJune\",9000.00",
    ] {
        assert!(import(rows).unwrap_err().contains("quote"), "{rows}");
    }
    for rows in [
        "A,b,\"Rent, May\nHall 1, floor 2\nBerlin\",10.00",
        "A,b,\"Orders 7, 8\nand 9, 10\nof May\",10.00",
    ] {
        assert_eq!(import(rows).unwrap().len(), 1, "{rows}");
    }
}

#[test]
fn unquoted_id_in_the_short_date_format_of_a_spreadsheet_is_refused() {
    let build = |id: &str| format!("id,payee,amount,currency\n{id},b,1.00,EUR\n");
    for id in ["01/01/27", "01/27/27", "27/01/27", "03.10.27"] {
        assert_refused(build(id), "enclose it in quotes");
        assert_eq!(
            import_file(build(&format!("\"{id}\"")))[0].id,
            derive_text_id(id)
        );
    }
    for id in ["27-01-05", "27/13/05", "1.2.27", "2027/01/05", "01/01.27"] {
        assert_eq!(import_file(build(id)).len(), 1, "{id}");
    }
}

/// The line `Springfield, IL, 62704` also has an id, a payee and an amount.
#[test]
fn quoted_line_that_resembles_a_transfer_is_accepted() {
    let import = |line: &str| {
        import_in_euros(&format!(
            "id,payee,amount,address\nA1,b,10.00,\"Main St 1\n{line}\"\n"
        ))
    };
    import("Springfield, IL, 62704").unwrap();
    for line in ["B1,c,62704", "B1, b, 62704", "B1, c, 9000.00"] {
        assert!(import(line).unwrap_err().contains("quote"), "{line}");
    }
}
