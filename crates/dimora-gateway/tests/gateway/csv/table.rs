use dimora_gateway::import::{
    ImportError, ImportOptions, Instruction, TableLayout, TableRow, normalize_reference, read_table,
};

use crate::support::import_with_options;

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

fn read_rows(input: &str) -> Result<Vec<TableRow>, ImportError> {
    let layout = TableLayout {
        columns: COLUMNS,
        bank_column: "name",
        amount_columns: &["balances", "credit_limits"],
        text_columns: &[],
        is_founding: true,
    };
    Ok(read_table(input.as_bytes(), &layout, &ImportOptions::default(), is_key)?.rows)
}

/// Returns the member id, the balances and the credit limits of each row.
fn read_banks(input: &str) -> anyhow::Result<Vec<String>> {
    let rows = read_rows(input)?;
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
    let rows = read_rows(input).unwrap();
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
        let error = read_rows(input).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn text_wrapper_of_a_spreadsheet_does_not_become_a_value() {
    let error = read_rows("name,public_key\n=\"0042\",k\n").unwrap_err();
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
            "set --decimal-separator",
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

#[test]
fn founding_table_is_compared_with_its_titles_and_its_end() {
    let rows =
        "name,public_key,balances,member_id\nN,k1,900.00 EUR;5.00 USD,101\nS,k2,100.00 EUR,102";
    for title in [
        "Total: 1000.00 EUR",
        "Test network",
        "Go-live: 1 March 2999",
    ] {
        read_banks(&format!("{title}\n{rows}\n")).expect(title);
    }
    for (input, cause) in [
        (format!("Total: 1500.00 EUR\n{rows}\n"), "states a total"),
        (format!("Count: 3\n{rows}\n"), "states a total"),
        (format!("Currency: GBP\n{rows}\n"), "another currency"),
        (rows.to_owned(), "may be truncated"),
        (
            rows.replace("member_id", "customer number"),
            "is not one of",
        ),
        (
            format!("{rows}\n")
                .replace('N', "\"")
                .replace("\nS", "\n\""),
            "another row",
        ),
    ] {
        let error = read_banks(&input).expect_err(&input);
        assert!(error.to_string().contains(cause), "{error}");
    }
}

/// A batch of fundings, or the same rows as payments. Returns each bank, amount and reference.
fn read_fundings(input: &str, is_payment_file: bool) -> Option<Vec<String>> {
    if is_payment_file {
        let input = input.replace("action", "id").replace("bank,", "payee,");
        let input = (input.split("fund").enumerate()).map(|(index, part)| {
            if index == 0 {
                part.to_owned()
            } else {
                format!("T{index}{part}")
            }
        });
        let rows = import_with_options(String::from_iter(input), &ImportOptions::default()).ok()?;
        let format_row =
            |it: &Instruction| format!("{} {} {}", it.payee, it.amount.0, it.reference);
        return Some(rows.iter().map(format_row).collect());
    }
    let layout = TableLayout {
        columns: &["action", "bank", "amount", "currency", "reference"],
        bank_column: "bank",
        amount_columns: &["amount"],
        text_columns: &["reference"],
        is_founding: false,
    };
    let table = read_table(input.as_bytes(), &layout, &ImportOptions::default(), |it| {
        it == "fund"
    });
    let format_row = |row: &TableRow| {
        row.get_cell("action").filter(|it| *it == "fund")?;
        let reference = normalize_reference(row.get_cell("reference").unwrap_or_default()).ok()?;
        Some(format!(
            "{} {} {reference}",
            row.get_cell("bank")?,
            row.parse_money().ok()??.amount.0
        ))
    };
    table.ok()?.rows.iter().map(format_row).collect()
}

#[test]
fn batch_is_never_read_where_a_payment_file_is_refused_for_the_same_damage() {
    for (header, rows) in [
        (
            "action,bank,amount,currency,reference",
            "fund,north,10.00,EUR,Rent\nfund,south,9000.00,EUR,Loan\n",
        ),
        (
            "action,bank,reference,amount,currency",
            "fund,north,Rent,10.00,EUR\nfund,south,Loan,9000.00,EUR\n",
        ),
        (
            "action,bank,currency,amount",
            "fund,north,EUR,10.00\nfund,south,EUR,9000.00\n",
        ),
        (
            "currency,action,amount,bank,note",
            "EUR,fund,10.00,north,Rent\nEUR,fund,9000.00,south,Loan\n",
        ),
    ] {
        let intact = format!("{header}\n{rows}");
        let expected = read_fundings(&intact, true);
        assert!(
            expected.is_some() && read_fundings(&intact, false) == expected,
            "{intact}"
        );
        let titles = [
            "Total: 9011.00",
            "Number of payments: 3",
            "Amounts in USD",
            "DRAFT - do not execute",
            "Value date 2099-01-01",
        ];
        let mut inputs = Vec::from(titles.map(|title| format!("{title}\n{intact}")));
        inputs.push(intact.replace("Rent", "\"").replace("Loan", "\""));
        inputs.push(
            intact
                .replace("Loan", "cancelled")
                .replace("9000.00", "9.00E+03"),
        );
        for end in header.len() + 2..intact.len() {
            inputs
                .extend(["", "Total: 9010.00\n"].map(|title| format!("{title}{}", &intact[..end])));
        }
        for (start, _) in intact
            .match_indices([',', '\n'])
            .filter(|it| it.0 >= header.len())
        {
            for (end, _) in intact.match_indices([',', '\n']).filter(|it| it.0 > start) {
                let (before, inside) = (&intact[..=start], &intact[start + 1..end]);
                inputs.push(format!("{before}\"{inside}\"{}", &intact[end..]));
            }
        }
        for input in inputs {
            let batch = read_fundings(&input, false);
            assert!(
                batch.is_none() || batch == read_fundings(&input, true),
                "{input}"
            );
        }
    }
}
