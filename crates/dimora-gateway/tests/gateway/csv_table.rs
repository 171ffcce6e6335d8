use dimora_gateway::import::read_table;

const COLUMNS: &[&str] = &["name", "public_key", "bic"];

#[test]
fn table_is_read_as_a_spreadsheet_saves_it() {
    let input = "\u{feff}Members\r\n\r\nPublic Key;NAME;bic\r\nk1; \"A; B\" ;\r\n;;\r\n";
    let rows = read_table(input.as_bytes(), COLUMNS).unwrap();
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
        let error = read_table(input.as_bytes(), COLUMNS).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn text_wrapper_of_a_spreadsheet_does_not_become_a_value() {
    let error = read_table(&b"name,public_key\n=\"0042\",k\n"[..], COLUMNS).unwrap_err();
    assert!(error.to_string().contains("formula"), "{error}");
}
