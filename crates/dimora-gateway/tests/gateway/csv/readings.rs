//! A row is paid only if it has one reading.

use crate::support::*;

/// The row is also what the reference `Inv,4711`, an amount of 1250 and an omitted invoice number
/// look like.
#[test]
fn whole_amount_between_text_and_a_number_column_is_refused() {
    let error = import_in_euros("id,payee,reference,amount,invoice no\nA,b,Inv,4711,1250\n");
    let error = error.unwrap_err();
    for reading in [
        "\"Inv,4711\", and then pays \"1250\"",
        "as written it pays \"4711\"",
    ] {
        assert!(error.contains(reading), "{error}");
    }
}

#[test]
fn amount_after_a_text_is_paid_only_if_no_later_cell_can_replace_it() {
    let import = |cells: &str| {
        let mut options = build_euro_options();
        options.ignored_columns.push("tax".to_owned());
        let input = format!("id;payee;reference;amount;note;tax\nA;b;{cells}\n");
        import_with_options(input, &options).map_err(|error| error.to_string())
    };
    for cells in [
        "Rent;1250;4711;",
        "Rent;1250;€4711;",
        "Rent;1250;May;4711",
        "Rent;12,5;47,11;",
        "Rent;12,50;47,11;",
    ] {
        let error = import(cells).expect_err(cells);
        assert!(error.contains("a delimiter inside the text"), "{error}");
    }
    for cells in [
        "Rent;1250,00;4711;",
        "Rent;12,5;4711;",
        "Rent;1250;PO 4711;",
        "\"Rent\";1250;4711;",
        "Rent;\"1250\";4711;",
        "Rent;119,00;;19,00",
    ] {
        import(cells).expect(cells);
    }
}

#[test]
fn id_after_a_text_is_refused_if_it_continues_prose() {
    let import = |row| import_in_euros(&format!("payee,amount,reference,id,note\n{row}\n"));
    let error = import("b,5.00,Rent, May,A").unwrap_err();
    assert!(error.contains("under the id \"A\""), "{error}");
    for row in ["b,5.00,Rent,A,x", "b, 5.00, Rent, A, x"] {
        import(row).expect(row);
    }
}

#[test]
fn short_rows_that_have_lost_their_line_end_are_refused() {
    for input in [
        "id,payee,currency,amount,reference,note,address\n1,b,EUR,102,b,EUR,20\n",
        "id,payee,amount,reference,invoice no\n1,b,10.52,b,20\n",
        "id,payee,amount,reference,invoice no\n1,2,10.52,2,20\n",
        "id;payee;amount;reference;note;address\nA;b;10,00;RentB;b;20,00\n",
        "id,payee,amount,address,city,postcode\nA,b,10.00,\"Main St 1\nB\",b,9000.00\n",
    ] {
        let error = import_in_euros(input).unwrap_err();
        assert!(error.contains("two rows"), "{input}: {error}");
    }
    for input in [
        "id,payee,amount,reference,invoice no\n1,b,102,\"b\",20\n",
        "id,payee,amount,reference,invoice no\n1,b,102,Rent,20\n",
        "id,payee,amount,currency,reference,invoice no\n1,b,102,EUR,b,20\n",
        "id,payee,amount,reference,invoice no,currency\n1,b,102,b,20,EUR\n",
    ] {
        assert!(import_in_euros(input).unwrap()[0].contains("|102.00 EUR|"));
    }
}

#[test]
fn second_payee_in_a_name_column_is_refused_if_another_row_is_short() {
    let import = |rows: [&str; 2]| {
        let header = "id,payee,amount,reference,payee name,invoice no";
        import_in_euros(&format!("{header}\n{}\n", rows.join("\n")))
    };
    let (joined_row, short_row) = ("A,b,10.00,RentB,b,20", "C,b,5.00");
    for (rows, number) in [([joined_row, short_row], 2), ([short_row, joined_row], 3)] {
        let error = import(rows).unwrap_err();
        let expected = format!("row {number}: the row can also be read as two rows");
        assert!(error.contains(&expected), "{error}");
    }
    for rows in [
        [joined_row, "C,b,5.00,,,"],
        ["A,b,10.00,Rent,\"b\",4711", short_row],
    ] {
        assert_eq!(import(rows).unwrap().len(), 2);
    }
}

/// Each row is also two short rows without their line end, and no other row is short.
#[test]
fn joined_rows_whose_second_payee_is_in_a_name_column_are_refused() {
    for input in [
        "id,payee,amount,payee name,invoice no\n1,b,102,b,20\n",
        "id,payee,amount,reference,payee name,note\nA,b,10.00,RentB,b,20.00\n",
        "id;payee;amount;member id;invoice no\n1;2;102;2;20\n",
    ] {
        let error = import_in_euros(input).expect_err(input);
        assert!(error.contains("two rows"), "{error}");
    }
    import_in_euros("id,payee,amount,payee name,invoice no\n1,b,102.25,b,20\n").unwrap();
}

#[test]
fn joined_rows_are_refused_whatever_their_first_column_is() {
    for (header, rows) in [
        ("payee,id,amount", ["2,A,10", "2,B,20"]),
        ("payee,id,amount", ["bank-2,A,10,Rent", "bank-2,B,20"]),
        ("amount,payee,id", ["10,b,INV-A", "20,b,INV-B"]),
        ("currency,id,payee,amount", ["EUR,A,b,10", "EUR,B,b,20"]),
    ] {
        let input = format!("{header},reference,note,address,city\n{}\n", rows.concat());
        let error = import_in_euros(&input).expect_err(&input);
        assert!(error.contains("two rows"), "{error}");
    }
}

/// As two rows, the second would have the id `0`.
#[test]
fn row_whose_numeric_reference_equals_a_member_id_is_accepted() {
    let import = |row| import_in_euros(&format!("id,payee,amount,reference,cost centre\n{row}\n"));
    for row in ["1,2,10.00,2,4100", "1,2,10.52,\"2\",4100"] {
        import(row).expect(row);
    }
    for row in ["1,2,10.52,2,4100", "17.10,2,1017.20,2,4100"] {
        assert!(import(row).expect_err(row).contains("two rows"), "{row}");
    }
}

/// Each damaged row has the bytes of an ordinary one.
fn assert_refused_or_paid_as_intended(header: &str, intact_row: &str, damaged_row: &str) {
    let import = |row| import_in_euros(&format!("{header}\n{row}\n"));
    let expected = import(intact_row).unwrap();
    if let Ok(payments) = import(damaged_row) {
        assert_eq!(payments, expected, "a damaged row is paid as written");
    }
}

#[test]
fn unquoted_number_before_an_omitted_last_cell_is_not_paid_as_the_amount() {
    assert_refused_or_paid_as_intended(
        "id,payee,reference,amount,invoice no",
        "A,b,\"Fee for 1,250.00\",96013,",
        "A,b,Fee for 1,250.00,96013",
    );
}

#[test]
fn quotes_or_a_control_total_decide_between_two_readings() {
    let import = |title: &str, row: &str| {
        import_in_euros(&format!(
            "{title}\nid,payee,reference,amount,invoice no\n{row}\n"
        ))
    };
    let row = "A,b,Fee for 1,250.00,96013";
    import("Total: 250.00", row).unwrap();
    import("", "A,b,\"Fee for 1\",250.00,96013").unwrap();
    import("", "A,b,Fee for 2027,250.00,96013").unwrap();
    for title in ["", "Total: 96013.00", "Number of payments: 1"] {
        import(title, row).expect_err(title);
    }
}
