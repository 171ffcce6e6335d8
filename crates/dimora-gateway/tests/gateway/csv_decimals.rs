//! Digit groups are never read as decimals, whatever the currency's decimal count.

use dimora_gateway::import::{ImportOptions, read_table};

use crate::support::*;

/// Returns the amounts in minor units. `separator` is empty, or a value of `--decimal-separator`.
fn import_amounts(input: &str, separator: &str) -> Result<Vec<u64>, String> {
    let options = ImportOptions {
        decimal_separator: separator.parse().ok(),
        ..ImportOptions::default()
    };
    let instructions = import_with_options(input, &options).map_err(|error| error.to_string())?;
    Ok(instructions.iter().map(|it| it.amount.0).collect())
}

#[test]
fn last_digit_group_is_not_read_as_surplus_decimals() {
    let build_file = |cells| format!("id;payee;amount;currency\nA;b;{cells}\n");
    for cells in [
        "100,0000;JPY",
        "1,2500;CNY",
        "$1250.000;CLP",
        "1'250.000;CLP",
        "2'300,500;MXN",
    ] {
        assert_refused(build_file(cells), "ambiguous");
        let table = format!("amount;currency\n{cells}\n");
        let rows = read_table(
            table.as_bytes(),
            &["amount", "currency"],
            &ImportOptions::default(),
        );
        assert!(rows.unwrap_err().to_string().contains("ambiguous"));
    }
    for (cells, separator, expected) in [
        ("1500.00;JPY", "", 1500),
        ("1.250.000;CLP", "", 1_250_000),
        ("1,250,000;JPY", "", 1_250_000),
        ("12.5000;EUR", "", 1250),
        ("1250,125;KWD", "", 1_250_125),
        ("12,5000;EUR", "comma", 1250),
    ] {
        assert_eq!(
            import_amounts(&build_file(cells), separator),
            Ok(vec![expected])
        );
    }
}

#[test]
fn decimal_point_is_not_assumed_in_a_file_with_a_decimal_comma() {
    let build_file =
        |first, second| format!("id,payee,amount,currency\nA,b,{first}\nB,b,{second}\n");
    for other in ["\"2.500,750\",KWD", "\"12,50\",EUR"] {
        assert_refused(
            build_file("1.250,KWD", other),
            "row 2: \"1.250\" is ambiguous",
        );
        assert_refused(
            build_file(other, "1.250,KWD"),
            "row 3: \"1.250\" is ambiguous",
        );
        assert_eq!(
            import_amounts(&build_file("1.250,KWD", other), "comma").unwrap()[0],
            1_250_000
        );
    }
    let input = build_file("1.250,KWD", "\"2,500.750\",KWD");
    assert_eq!(import_amounts(&input, ""), Ok(vec![1250, 2_500_750]));
}

#[test]
fn truncated_amount_is_refused_in_any_currency() {
    for (rows, separator) in [
        ("A;b;KWD;1,250,000.125", "point"),
        ("A;b;KWD;1.250,505", "comma"),
        ("A;b;EUR;7.00\nB;b;KWD;1212.345", ""),
        ("A;b;JPY;700\nB;b;EUR;12500.25", ""),
    ] {
        let input = format!("id;payee;currency;amount\n{rows}");
        assert!(import_amounts(&input, separator).is_ok(), "{input}");
        for length in input.rfind(';').unwrap()..input.len() {
            let prefix = &input[..length];
            assert!(import_amounts(prefix, separator).is_err(), "{prefix}");
        }
    }
}
