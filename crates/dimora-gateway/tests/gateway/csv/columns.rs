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
        "Customer reference",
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
fn note_that_says_not_to_pay_its_row_is_refused_unless_its_column_is_ignored() {
    let build = |note| format!("id,payee,amount,currency,Category\nA,b,7.00,EUR,{note}\n");
    let options = dimora_gateway::import::ImportOptions {
        ignored_columns: vec!["category".to_owned()],
        ..Default::default()
    };
    for note in ["Incoming", "CANCELLED", "Do not pay!"] {
        assert_refused(build(note), "may not be meant to be paid");
        assert_eq!(import_with_options(build(note), &options).unwrap().len(), 1);
    }
    assert_eq!(import_file(build("replaces the cancelled order")).len(), 1);
}

#[test]
fn description_of_a_code_that_can_change_the_payment_is_refused() {
    for name in ["Currency Description", "amount text", "StatusText"] {
        let input = format!("id,payee,amount,currency,{name}\nA,b,7.00,EUR,x\n");
        assert_refused(input, "is not known");
    }
}

#[test]
fn state_in_a_note_or_a_title_is_refused() {
    let build =
        |title, note| format!("{title}\nid,payee,amount,currency,note\nA,b,7.00,EUR,{note}\n");
    for note in ["PAID", "Annulé", "*hold*", "DO NOT PAY - duplicate"] {
        assert_refused(build("", note), "may not be meant to be paid");
    }
    for title in [
        "Status: Rejected",
        "TEST FILE",
        "In EUR 000",
        "Currency: GBP",
        "Amounts in 1000 EUR",
        "Value date: May 15 2099",
    ] {
        assert_refused(build(title, ""), "a title is not obeyed");
    }
    assert_eq!(
        import_file(build("Sent to: Treasury 2000", "paid late")).len(),
        1
    );
}

#[test]
fn column_name_distinguishes_a_status_from_an_address_or_a_category() {
    let build = |name, cell| format!("id,payee,amount,currency,{name}\nA,b,7.00,EUR,{cell}\n");
    assert_refused(build("Payment State", "Open"), "is not known");
    assert_refused(build("Invoice State", "Disputed"), "is not known");
    assert_refused(build("Notes", "Training"), "may not be meant to be paid");
    assert_refused(
        build("Notes", "Don’t pay this"),
        "may not be meant to be paid",
    );
    for (name, cell) in [("Billing State", "Ohio"), ("Category", "Training")] {
        assert_eq!(import_file(build(name, cell)).len(), 1);
    }
}

#[test]
fn reference_column_is_read_under_its_other_names() {
    for name in [
        "Payment Reference",
        "Référence",
        "Ref.",
        "Reference No",
        "Payment reference number",
        "Remittance Information",
        "Verwendungszweck",
    ] {
        assert_eq!(
            import_file(build_file(name, "RF18"))[0].reference.as_str(),
            "RF18",
            "{name}"
        );
        let input = build_file(&format!("{name};reference"), "RF18;Rent");
        assert_eq!(import_file(input)[0].reference.as_str(), "Rent", "{name}");
    }
    for names in ["Ref;Payment Reference", "Reference No;Ref"] {
        let input = build_file(names, "77;Rent");
        assert_eq!(import_file(input)[0].reference.as_str(), "Rent");
    }
}

#[test]
fn amount_column_may_name_its_currency() {
    assert_refused("id,payee,Amount All\nA,b,7.00\n", "no `amount` column");
    for name in [
        "Amount (USD)",
        "amount_usd",
        "Amount in USD",
        "AMOUNT [USD]",
    ] {
        let input = format!("id,payee,{name}\nA,b,7.00\n");
        assert!(
            import_in_euros(&input).unwrap()[0].contains("|7.00 USD|"),
            "{name}"
        );
        assert_refused(
            format!("id,payee,{name},currency\nA,b,7.00,EUR\n"),
            "\"USD\" is not",
        );
    }
}

#[test]
fn ignored_currency_column_cannot_change_the_currency() {
    let options = ImportOptions {
        ignored_columns: vec!["valuta".to_owned()],
        ..build_euro_options()
    };
    let import = |cell| {
        import_with_options(
            format!("id;payee;amount;Valuta\nA;b;7,00;{cell}\n"),
            &options,
        )
    };
    assert!(
        import("USD")
            .unwrap_err()
            .to_string()
            .contains("not the row's currency")
    );
    import("25.03.2021").unwrap();
}

#[test]
fn clause_or_value_that_contradicts_its_row_is_refused() {
    for note in [
        "ON HOLD - awaiting approval",
        "amount is in USD",
        "Rent (cancelled)",
    ] {
        assert_refused(build_file("Note", note), "may not be meant to be paid");
    }
    for note in [
        "Rent - January",
        "USD 10 converted, paid in EUR",
        "Course: training",
    ] {
        assert_eq!(import_file(build_file("Note", note)).len(), 1, "{note}");
    }
    assert_refused(
        format!("Currency\nUSD\n{}", build_file("Note", "")),
        "a title is not obeyed",
    );
}

#[test]
fn ordinary_text_around_the_rows_refuses_nothing() {
    let rows = "id,payee,amount,currency\nA,b,7.00,EUR\n";
    for input in [
        format!("Miles & Sons Ltd\n{rows}"),
        format!("Sorted by payee, amount, currency\n{rows}"),
        format!("{rows}\u{1a}"),
        build_file("reference", "Corrected payee, amount, currency"),
    ] {
        assert_eq!(import_file(&input).len(), 1, "{input}");
    }
    for title in ["Importes en miles", "Miles de euros", "(miles EUR)"] {
        assert_refused(format!("{title}\n{rows}"), "a title is not obeyed");
    }
    assert_refused(
        format!("payee,amount\nb,5.00\n{rows}"),
        "row 1: the header has no `id` column",
    );
}

#[test]
fn marks_and_line_breaks_hide_no_listed_phrase() {
    for title in [
        "Payments [in thousands]",
        "Status 'DRAFT'",
        "«TEST»",
        "Amounts ['000]",
        "Due [2999-01-01]",
    ] {
        assert_refused(
            format!("{title}\n{}", build_file("Note", "")),
            "a title is not obeyed",
        );
    }
    assert_refused(
        build_file("Note", "\"Disputed, so do not\npay\""),
        "may not be meant to be paid",
    );
}

#[test]
fn code_of_a_minor_unit_is_not_read_as_its_currency() {
    for template in [
        "id,payee,amount,currency\nA,b,1250,CODE\n".to_owned(),
        "id,payee,amount,currency\nA,b,1250 CODE,GBP\n".to_owned(),
        "id,payee,amount,currency\nA,b,CODE1250,GBP\n".to_owned(),
        "id,payee,Amount (CODE)\nA,b,1250\n".to_owned(),
        "id,payee,amount,currency,note\nA,b,1250,GBP,price in CODE\n".to_owned(),
        "Currency: CODE\nid,payee,amount,currency\nA,b,1250,GBP\n".to_owned(),
        "Dividends (CODE)\nid,payee,amount,currency\nA,b,1250,GBP\n".to_owned(),
        build_pacs008("", &build_transaction("", "1250", "")).replace("EUR", "CODE"),
    ] {
        let import =
            |code| import_with_options(template.replace("CODE", code), &ImportOptions::default());
        for code in ["GBP", "gbp", "Gbp"] {
            assert!(
                list_payments(&import(code).unwrap())[0].contains("|1250.00 GBP|"),
                "{template}"
            );
        }
        import("GBp").expect_err(&template);
    }
}

#[test]
fn dash_stands_for_the_decimals_of_a_whole_amount() {
    let build = |amount, currency| format!("id;payee;currency;amount\nA;b;{currency};{amount}\n");
    for (amount, currency) in [
        ("1250.-", "CHF"),
        ("Fr. 1'250.–", "CHF"),
        ("1,250.--", "CHF"),
        ("1.250,-", "EUR"),
        ("1.250,- €", "EUR"),
        ("1 250:-", "SEK"),
        ("Rs.1250", "INR"),
        ("Rs 1250/-", "INR"),
    ] {
        assert_eq!(
            import_file(build(amount, currency))[0].amount.0,
            125_000,
            "{amount}"
        );
    }
    assert_eq!(import_file(build("1250.-", "CHF").trim_end()).len(), 1);
    for amount in ["1250-", "1250.00-", "12.50.-", "-1250.-", "–1250", ".-"] {
        assert_refused(build(amount, "CHF"), "is not a positive decimal");
    }
    assert_refused(build("1.250:-", "SEK"), "ambiguous");
}

#[test]
fn iso_date_may_have_a_time_of_the_twelve_hour_clock() {
    let import = |cell| import_file(build_file("date", cell))[0].dates;
    assert_eq!(import("2021-01-09 11:10 PM"), import("2021-01-09T23:10"));
}
