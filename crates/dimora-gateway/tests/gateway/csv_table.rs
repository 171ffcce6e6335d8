use dimora_gateway::import::{TableRow, read_table};

const COLUMNS: &[&str] = &["name", "public_key", "bic"];

#[test]
fn table_is_read_as_a_spreadsheet_saves_it() {
    let input = "\u{feff}Members\r\n\r\nPublic Key;NAME;bic\r\nk1; \"A; B\" ;\r\n;;\r\n";
    let rows = read_table(input.as_bytes(), COLUMNS, &Default::default()).unwrap();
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
        let error = read_table(input.as_bytes(), COLUMNS, &Default::default()).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn text_wrapper_of_a_spreadsheet_does_not_become_a_value() {
    let error = read_table(
        &b"name,public_key\n=\"0042\",k\n"[..],
        COLUMNS,
        &Default::default(),
    )
    .unwrap_err();
    assert!(error.to_string().contains("formula"), "{error}");
}

#[test]
fn table_with_amounts_is_checked_like_a_payment_file() {
    const HEADER: &str = "action,bank,currency,amount,reference\n";
    let read_amounts = |input: &str| {
        let columns = &["action", "bank", "currency", "amount", "reference"];
        let rows = read_table(input.as_bytes(), columns, &Default::default());
        let list_amounts = |rows: Vec<TableRow>| -> Vec<_> {
            (rows.iter().map(|row| row.money.map(|it| it.amount.0))).collect()
        };
        rows.map(list_amounts).map_err(|error| error.to_string())
    };
    for (title, rows, cause) in [
        ("", "fund,b,EUR,4,310.75\n", "delimiter"),
        ("", "fund,b,EUR,500,000\n", "delimiter"),
        ("", "fund,a,EUR,12500.00\nfund,b,EUR,125", "truncated"),
        ("", "suspend-bank,bank-1", "truncated"),
        ("Amounts in thousands\n", "fund,b,EUR,125\n", "title"),
        ("Currency: USD\n", "fund,b,EUR,125\n", "states the currency"),
        ("Control total: 250.00\n", "fund,b,EUR,125\n", "total"),
        ("fund,bank-1,EUR,5\n", "fund,b,EUR,125\n", "row 1"),
    ] {
        let error = read_amounts(&[title, HEADER, rows].concat()).unwrap_err();
        assert!(error.contains(cause), "{title}{rows}: {error}");
    }
    let input = format!("Fundings\n{HEADER}resume-bank,b,,,\nfund,b,EUR,125.00");
    assert_eq!(read_amounts(&input), Ok(vec![None, Some(12_500)]));
}
