//! A column that could change a payment is obeyed or refused.

use dimora_gateway::import::{ImportOptions, PaymentFile};

use crate::support::*;

fn build_file(column: &str, cell: &str) -> String {
    format!("id;payee;amount;currency;{column}\nA;bank-2;7,00;EUR;{cell}\n")
}

#[test]
fn currency_column_is_obeyed_under_its_other_names() {
    for name in [
        "CCY",
        "Währung",
        "Devise",
        "currency_code",
        "Moneda",
        "Valuta",
    ] {
        let input = format!("id,payee,amount,{name}\nA,bank-2,7.00,USD\n");
        let instructions = import_with_options(input, &build_euro_options()).unwrap();
        assert_eq!(instructions[0].currency.as_str(), "USD", "{name}");
        assert_refused(build_file(name, "USD"), "two `currency` columns");
    }
}

#[test]
fn ignored_currency_column_does_not_change_the_currency() {
    let options = ImportOptions {
        ignored_columns: vec!["currency".to_owned(), "Valuta".to_owned()],
        ..build_euro_options()
    };
    let import_cells = |names, cells| {
        import_with_options(
            format!("id,payee,amount,{names}\nA,b,7.00,{cells}\n"),
            &options,
        )
    };
    for (name, cell) in [("currency", "USD"), ("currency", "840"), ("Valuta", "$")] {
        let error = import_cells(name, cell).unwrap_err().to_string();
        assert!(error.contains("cannot skip this column"), "{error}");
    }
    for (names, cells) in [
        ("currency", "eur"),
        ("Valuta", "31.01.2021"),
        ("currency,Ccy", "USD,EUR"),
    ] {
        assert_eq!(
            import_cells(names, cells).unwrap()[0].currency.as_str(),
            "EUR"
        );
    }
}

#[test]
fn unknown_column_is_refused_unless_it_is_empty_or_ignored_by_name() {
    let names = [
        "Debit/Credit",
        "S/H",
        "Sens",
        "fee",
        "Betrag",
        "status",
        "expires_at",
        "Amount $",
        "invoice amount",
        "Customer currency",
        "debtor",
        "type",
        "due date",
        "金額",
        "Extra cost",
        "Project cost",
        "Credit note",
        "Note amount",
        "Invoice due date",
        "Payment code",
        "Tag",
        "x",
    ];
    for name in names {
        assert_refused(build_file(name, "1"), &format!("--ignore-column {name:?}"));
        assert_eq!(import_file(build_file(name, "")).len(), 1);
        let options = ImportOptions {
            ignored_columns: vec![name.to_uppercase()],
            ..ImportOptions::default()
        };
        import_with_options(build_file(name, "1"), &options).unwrap();
    }
    assert_refused(
        "id,,payee,amount,currency\nA,USD,b,1,EUR\n",
        "column 2 has no header",
    );
    assert_eq!(
        import_file(",id,payee,amount,currency\n0,A,b,1,EUR\n").len(),
        1
    );
}

#[test]
fn harmless_column_is_ignored_and_listed() {
    let names = [
        "Address",
        "payee address line 2",
        "NOTES",
        "Cost Centre",
        "invoiceNumber",
        "E-Mail",
        "Straße",
        "Libellé",
        "Invoice date",
        "Beneficiary name",
        "Contact person",
        "Ansprechpartner",
        "Shipping address",
        "Notes for accounting",
        "Payment reference",
        "Date of invoice",
        "Invoice date (DD/MM/YYYY)",
        "Fecha de factura",
        "Rechnungs-Nr.",
        "Centre de coût",
        "Approved by",
        "Unnamed: 0",
    ];
    for name in names {
        let input = build_file(name, "12 High Street");
        let file = PaymentFile::read(input.as_bytes(), &ImportOptions::default()).unwrap();
        assert_eq!(file.ignored_columns(), [name]);
    }
}

#[test]
fn two_phase_and_linked_flags_must_be_false() {
    for name in ["is_two_phase", "Two-Phase", "isLinked"] {
        assert_refused(build_file(name, "TRUE"), "settle at once");
        assert_eq!(import_file(build_file(name, "FALSE")).len(), 1);
    }
}

#[test]
fn currency_symbol_must_fit_the_currency() {
    let build = |amount, currency| format!("id;payee;amount;currency\nA;b;{amount};{currency}\n");
    for (amount, currency) in [
        ("1 420,75 kr", "SEK"),
        ("kr. 1.420,75", "DKK"),
        ("1.420,75 kr.", "DKK"),
        ("Fr. 1'420.75", "CHF"),
        ("1420,75 zł", "PLN"),
        ("R$ 1.420,75", "BRL"),
        ("$1,420.75", "CAD"),
        ("1420.75 eur", "EUR"),
    ] {
        let instruction = &import_file(build(amount, currency))[0];
        assert_eq!(instruction.amount.0, 142_075, "{amount}");
    }
    for amount in ["5 kr", "£5", "5 USD", "5k", "5 CR", "5%", "−5"] {
        assert_refused(build(amount, "EUR"), "is not a symbol of the currency");
    }
    for amount in ["(5)", "5-", "-€5", "€-5", "€5 USD"] {
        assert_refused(build(amount, "EUR"), "is not a positive decimal");
    }
    assert_refused(build("US$5", "EUR"), "\"US$\" is not");
}

#[test]
fn description_of_a_code_that_can_change_the_payment_is_refused() {
    for name in ["Currency Description", "amount text", "StatusText"] {
        let input = format!("id,payee,amount,currency,{name}\nA,b,7.00,EUR,x\n");
        assert_refused(input, "is not known");
    }
}

#[test]
fn column_name_distinguishes_a_status_from_an_address() {
    assert_refused(build_file("Payment State", "Open"), "is not known");
    assert_refused(build_file("Invoice State", "Disputed"), "is not known");
    assert_eq!(import_file(build_file("Billing State", "Ohio")).len(), 1);
}

fn build_file_below(row: &str) -> String {
    format!("{row}\nid,payee,amount,currency\nA,bank-2,7.00,EUR\n")
}

#[test]
fn ordinary_notes_and_titles_are_ignored() {
    let expected = list_payments(&import_file(build_file_below("")));
    for note in ["paid late", "replaces the cancelled order"] {
        assert_eq!(
            list_payments(&import_file(build_file("Note", note))),
            expected
        );
    }
    for title in [
        "Miles & Sons Ltd",
        "Miles & Sons, Ltd",
        "Laboratory invoices,,,",
        "Exported 2027-01-08 10:15",
        "Sent to: Treasury 2000",
        "Payments in USD and EUR",
        "CITY MALL LTD",
        "Treasury,Daily payments,,",
        "ACME Ltd: outgoing payments",
        "ACME: Payments",
    ] {
        assert_eq!(
            list_payments(&import_file(build_file_below(title))),
            expected
        );
    }
}

#[test]
fn field_above_the_header_is_obeyed_harmless_or_refused() {
    for (row, cause) in [
        ("Currency: USD", "states the currency USD"),
        ("Währung,usd,,", "states the currency USD"),
        ("Currency, USD", "states the currency USD"),
        ("Report: May,,Currency:,USD", "states the currency USD"),
        ("Currency: kEUR", "Currency: "),
        ("Value date: 2999-01-01", "DT04"),
        ("Date,2999-01-01", "DT04"),
        ("Execution date: next Monday", "is not a date"),
        ("Status: Rejected", "--ignore-column \"Status\""),
        ("Unit,thousands", "--ignore-column \"Unit\""),
        ("# Direction = incoming", "is not known"),
        ("Amounts in: cents", "is not known"),
        ("Currency\nUSD", "Currency: the value is missing"),
        (
            "Payer,Currency\nbank-3,USD",
            "Currency: the value is missing",
        ),
        ("Status: on hold", "a title is not obeyed"),
    ] {
        assert_refused(build_file_below(row), cause);
    }
    for row in [
        "Currency: EUR",
        "Date: March 2024",
        "Value date: 2020-01-31",
        "# Exported: 2027-01-08 10:15\n# Source: Ledger",
        "Payments: January, week 2",
        "Period: 2020-01-01 to 2099-01-31",
        "Prepared by,A. Rossi,,Page,1",
    ] {
        assert_eq!(import_file(build_file_below(row)).len(), 1, "{row}");
    }
    let options = ImportOptions {
        ignored_columns: vec!["unit".to_owned()],
        ..ImportOptions::default()
    };
    import_with_options(build_file_below("Unit: Treasury"), &options).unwrap();
}

#[test]
fn customer_names_do_not_count_towards_the_identifier_limit() {
    let rows = (0..400_001).map(|index| format!("A{index},b,1.00,EUR,Customer {index}\n"));
    let input =
        "id,payee,amount,currency,beneficiary name\n".to_owned() + &rows.collect::<String>();
    let file = PaymentFile::read(input.as_bytes(), &ImportOptions::default()).unwrap();
    assert_eq!(file.transfer_count(), 400_001);
}

#[test]
fn title_that_contradicts_the_rows_is_refused() {
    let import = |title| {
        let input = format!("{title}\nid,payee,amount\nA,bank-2,7.00\n");
        import_with_options(input, &build_euro_options()).map_err(|error| error.to_string())
    };
    for title in [
        "Amounts in thousands",
        "Zahlungen (TEUR)",
        "Execute on 30 June 2999.",
        "Amounts in US dollars",
        "Amounts in $",
        "Amounts in minor units",
        "Beträge in Cent",
        "Amounts in kEUR",
        "Budget (€m)",
        "DRAFT - do not pay!",
        "Incoming payments",
        "TEST FILE",
        "In EUR 000",
        "Amounts in 1000 EUR",
        "Period 2099-01-01 to 2099-01-31",
        "Moved from 2020-01-01 to 2099-01-31",
    ] {
        assert!(
            import(title).unwrap_err().starts_with("row 1: the title"),
            "{title}"
        );
    }
    for title in ["Payments in EUR, January", "All payments in euros (€)"] {
        import(title).unwrap();
    }
    for title in ["All amounts in USD", "Currency USD"] {
        assert_refused(build_file_below(title), "a title is not obeyed");
    }
}

#[test]
fn note_that_says_not_to_pay_its_row_is_refused_unless_its_column_is_ignored() {
    let options = ImportOptions {
        ignored_columns: vec!["note".to_owned()],
        ..ImportOptions::default()
    };
    for note in [
        "Incoming",
        "CANCELLED",
        "PAID",
        "Annulé",
        "*hold*",
        "Training",
        "Don’t pay this",
        "ON HOLD - awaiting approval",
    ] {
        assert_refused(build_file("Note", note), "may not be meant to be paid");
        assert_eq!(
            import_with_options(build_file("Note", note), &options)
                .unwrap()
                .len(),
            1
        );
    }
    assert_eq!(import_file(build_file("Category", "Training")).len(), 1);
}
