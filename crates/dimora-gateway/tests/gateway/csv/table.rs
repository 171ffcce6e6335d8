use dimora_gateway::import::{TableRow, read_table};

const COLUMNS: &[&str] = &[
    "name",
    "public_key",
    "bic",
    "member_id",
    "balances",
    "credit_limits",
];

fn is_key(cell: &str) -> bool {
    cell.starts_with('k')
}

/// Returns the member id, the balances and the credit limits of each row.
fn read_banks(input: &str) -> anyhow::Result<Vec<String>> {
    let rows = read_table(input.as_bytes(), COLUMNS, is_key)?;
    let format_row = |row: &TableRow| {
        let mut cells = Vec::from_iter(row.parse_identifier("member_id")?.map(|it| it.to_string()));
        for column in ["balances", "credit_limits"] {
            cells.extend(
                row.parse_amounts(column)?
                    .iter()
                    .map(|it| format!("{column} {it}")),
            );
        }
        Ok(cells.join("|"))
    };
    rows.iter().map(format_row).collect()
}

#[test]
fn table_is_read_as_a_spreadsheet_saves_it() {
    let input = "\u{feff}Members\r\n\r\nPublic Key;NAME;bic\r\nk1; \"A; B\" ;\r\n;;\r\n";
    let rows = read_table(input.as_bytes(), COLUMNS, is_key).unwrap();
    let cells = ["name", "public_key", "bic"].map(|column| rows[0].get_cell(column));
    assert_eq!(cells, [Some("A; B"), Some("k1"), None]);
    assert_eq!((rows.len(), rows[0].number), (1, 4));
}

#[test]
fn table_with_a_value_that_would_be_dropped_is_refused() {
    for (input, cause) in [
        ("name,public_key,bics\nA,k,X\n", "\"bics\" is not one of"),
        ("name,public_key\nA,k,X\n", "has no header"),
        ("A,k\nname,public_key\nB,k\n", "is above it"),
        ("name,public_key\nA,\"k\nB,k\n", "does not close"),
    ] {
        let error = read_table(input.as_bytes(), COLUMNS, is_key).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn text_wrapper_of_a_spreadsheet_does_not_become_a_value() {
    let error = read_table(&b"name,public_key\n=\"0042\",k\n"[..], COLUMNS, is_key).unwrap_err();
    assert!(error.to_string().contains("formula"), "{error}");
}

#[test]
fn damaged_row_is_refused() {
    let header = "name,public_key,bic,member_id,balances,credit_limits";
    let other_row = "S,k2,SOUTITMM,102,800.00 EUR,40.00 EUR";
    for (row, cause) in [
        (
            "N,k1,NORTDEFF101,900.00 EUR,5000.00 EUR",
            "the row has 5 cells",
        ),
        ("N,k1,NORTDEFF,101,5000.00 EUR", "the row has 5 cells"),
        ("N,k1,NORTDEFF,900 EUR,5000.00 EUR,", "is an amount"),
        ("N,k1,,EUR 900.50,5000.00 EUR,", "is an amount"),
        ("N,k1,,\"900,50 EUR\",5000.00 EUR,", "is an amount"),
        ("N,k1,,900 EUR;5 USD,5000.00 EUR,", "is an amount"),
        ("N,k1,,101,EUR 1,250.00 EUR", "may have split"),
        ("N,k1,,1.23457E+11,,", "has rounded"),
        ("N,k1,,101,900.00 GBp,", "minor unit"),
        ("N,k1,,101,\"1,250 EUR\",", "ambiguous"),
        ("#N,k1,,101,900.00 EUR,", "starts like a comment"),
        (header, "a second header"),
    ] {
        let error = read_banks(&format!("{header}\n{row}\n{other_row}\n")).expect_err(row);
        assert!(error.to_string().contains(cause), "{error}");
    }
    for (input, cause) in [
        (
            format!("{header}\nN,k1,,101,5000.00 EUR\n"),
            "the row has 5 cells",
        ),
        (format!("N,k1,,,,\n{header}\n{other_row}\n"), "is above it"),
        (format!("In thousands\n{header}\n{other_row}\n"), "a scale"),
        (
            format!("{header}\nN,k1,,,9 EUR,5 USD\n").replace(',', ";"),
            "may continue this list",
        ),
        (
            format!("{header}\nN,k1,,,1.000 KWD,\n").replace(',', ";"),
            "append a zero to the decimals",
        ),
        (
            "name,public_key,balances,member_id\nN,k1,EUR 1,250\n".to_owned(),
            "may have split",
        ),
    ] {
        let error = read_banks(&input).expect_err(&input);
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn row_with_one_reading_is_accepted() {
    let read = |rows| {
        read_banks(&format!(
            "name;public_key;member_id;balances;credit_limits\n{rows}\n"
        ))
        .unwrap()
    };
    assert_eq!(read("N;k1\nS;k2;007;0 EUR;"), ["", "007|balances 0.00 EUR"]);
    assert_eq!(
        read("N;k1;CAD001;0,00 EUR;\nS;k2;;1.2550 KWD;"),
        ["CAD001|balances 0.00 EUR", "balances 1.255 KWD"]
    );
    assert_eq!(read("N;k1;1\nS;k2;2"), ["1", "2"]);
    assert_eq!(
        read("N;k1;;1.250,50 EUR;EUR 40\nS;k2;;\"9 EUR\";5 USD"),
        [
            "balances 1250.50 EUR|credit_limits 40.00 EUR",
            "balances 9.00 EUR|credit_limits 5.00 USD"
        ]
    );
}
