//! A damaged row is never read as another payment.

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
        "id,payee,reference,amount,note\nA,b,Invoices 6,7,8\nB,b,x,9.25,10\n",
        "id,payee,amount,reference\nA,b,7,250\nB,b,8.5,251\nC,b,9,\n",
        "id,payee,amount,reference\nA,b,7.00,x\nB,b,1500,251\nC,b,9,\"252\"\nD,b,9,12 May\n",
        "id,payee,amount,reference\nA,b,\"7\",250.10\n",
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
