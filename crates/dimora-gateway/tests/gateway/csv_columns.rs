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
fn title_that_states_another_unit_is_refused() {
    let import = |title| {
        let input = format!("{title}\nid,payee,amount\nA,bank-2,7.00\n");
        import_with_options(input, &build_euro_options()).map_err(|error| error.to_string())
    };
    for title in [
        "Currency: USD",
        "Amounts in thousands",
        "Zahlungen (TEUR)",
        "Value date: 2999-01-01",
        "Execute on 30 June 2999.",
        "Amounts in US dollars",
        "Amounts in $",
        "Amounts in minor units",
        "Beträge in Cent",
        "Currency: TRY",
        "Amounts in kEUR",
        "Budget (€m)",
        "DRAFT - do not pay!",
        "Incoming payments",
    ] {
        assert!(import(title).unwrap_err().starts_with("row 1: the title"));
    }
    for title in ["Payments in EUR, January", "All payments in euros (€)"] {
        import(title).unwrap();
    }
    let input = "Currency: USD\nid,payee,amount,currency\nA,bank-2,7.00,\n";
    import_with_options(input, &build_euro_options()).unwrap_err();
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
fn title_is_compared_with_the_row_currency_and_may_state_a_period() {
    let build = |title| format!("{title}\nid,payee,amount,currency\nA,b,7.00,EUR\n");
    for title in [
        "All amounts in USD",
        "Currency USD",
        "Currency: GBP (base EUR)",
        "Period 2099-01-01 to 2099-01-31",
        "Moved from 2020-01-01 to 2099-01-31",
    ] {
        assert_refused(build(title), "a title is not obeyed");
    }
    for title in [
        "Payments in USD and EUR",
        "CITY MALL LTD",
        "Period: 2020-01-01 to 2099-01-31",
    ] {
        assert_eq!(import_file(build(title)).len(), 1);
    }
}

fn build_titled_file(title: &str) -> String {
    format!("\"{title}\"\nid,payee,amount,currency\nA,b,7.00,EUR\n")
}

#[test]
fn title_with_a_date_that_is_future_in_every_order_is_refused() {
    let import = |title: &str| import_in_euros(&build_titled_file(title));
    let year = jiff::Zoned::now().in_tz("UTC").unwrap().year();
    let fill_year = |title: &str, year: i16| {
        (title.replace("YYYY", &year.to_string())).replace("YY", &format!("{:02}", year % 100))
    };
    for title in [
        "Execution date: 03/04/YYYY",
        "Value date 2/15/YY",
        "Value date 15-Feb-YY",
        "Value date 15 Feb YY",
        "Value date 15.02.YY",
        "Value date 15-02-YY",
        "Payment run\n15.02.YYYY",
        "Execution date:\u{a0}YYYY-02-15",
        "Execution date\tYYYY-02-15",
        "Execution date=YYYY-02-15",
        "Execution date 15  February YYYY",
    ] {
        let error = import(&fill_year(title, year + 1)).expect_err(title);
        assert!(error.contains("a title is not obeyed"), "{title}: {error}");
        import(&fill_year(title, year - 1)).expect(title);
    }
    for title in [
        "Period 01/02/20 - 12/31/YY",
        "Period 01/02/2020 to 03/04/YYYY",
        "Sort code 20-11-68",
        "Version 1.2.67",
    ] {
        import(&fill_year(title, year + 1)).expect(title);
    }
}

#[test]
fn title_with_numbers_that_resemble_a_short_date_is_accepted() {
    let year = (jiff::Zoned::now().in_tz("UTC").unwrap().year() + 1) % 100;
    let import = |title: &str| {
        let title = title.replace("YY", &year.to_string());
        import_in_euros(&format!("{title}\nid,payee,amount\nA,b,7.00\n"))
    };
    for title in [
        "Payment run 8 Jun (YY payments)",
        "Batch 12 Jun YY, 2020",
        "Sort code 20-06-YY",
        "Sort code,11-06-YY",
    ] {
        import(title).expect(title);
    }
    for title in [
        "Value date,15 Jun YY",
        "Execution,15-06-YY",
        "Payment run 15.06.YY",
        "Payment run 15-Jun-YY",
    ] {
        let error = import(title).expect_err(title);
        assert!(error.contains("a title is not obeyed"), "{title}: {error}");
    }
}

#[test]
#[should_panic(expected = "the future date is not compared")]
fn short_future_date_without_a_label_is_refused() {
    let year = (jiff::Zoned::now().in_tz("UTC").unwrap().year() + 1) % 100;
    let file = build_titled_file(&format!("Payment run 15 Jun {year}"));
    import_in_euros(&file).expect_err("the future date is not compared");
}

#[test]
#[should_panic(expected = "a title is not obeyed")]
fn title_with_a_version_that_resembles_a_future_date_is_accepted() {
    let year = (jiff::Zoned::now().in_tz("UTC").unwrap().year() + 1) % 100;
    let file = format!("Export version 4.2.{year}\nid,payee,amount\nA,b,7.00\n");
    import_in_euros(&file).unwrap();
}

#[test]
#[should_panic(expected = "a title is not obeyed")]
fn title_with_an_initial_that_resembles_a_scale_is_accepted() {
    import_in_euros("Prepared by M (EUR)\nid,payee,amount\nA,b,7.00\n").unwrap();
}

#[test]
fn identifier_beside_the_currency_of_a_total_is_not_compared() {
    let build_file = |title: &str| format!("{title}\nid,payee,amount,currency\nA,b,7.00,EUR\n");
    for title in [
        "Total for account 12345678 (EUR): AMOUNT.00",
        "Total payments 20270108 (EUR),AMOUNT.00",
        "Total for batch 4711 EUR AMOUNT.00",
        "Grand total AMOUNT.00 EUR (limit 50000 EUR)",
        "Grand total AMOUNT EUR",
    ] {
        assert_eq!(
            import_file(build_file(&title.replace("AMOUNT", "7"))).len(),
            1
        );
        assert_refused(build_file(&title.replace("AMOUNT", "8")), "a total of 8");
    }
    for title in ["Total for batch 4711 (EUR): 7", "Total batch 4711 EUR 7"] {
        assert_eq!(import_file(build_file(title)).len(), 1, "{title}");
    }
    assert_refused(build_file("Grand total EUR 8,50"), "a total of 8");
}

#[test]
fn title_with_a_scale_beside_its_currency_is_refused() {
    for title in [
        "Amounts in EUR k",
        "Amounts in EUR m.",
        "Amounts in M EUR for May",
        "Payroll (€ k) for May",
        "Payroll EUR (M)",
        "Amounts in €bn",
    ] {
        assert_refused(build_titled_file(title), "a title is not obeyed");
    }
    for title in ["Payroll EUR M. Smith", "EUR M&A fees", "H & M EUR account"] {
        assert_eq!(import_file(build_titled_file(title)).len(), 1, "{title}");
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
#[should_panic(expected = "a row was paid against its note")]
fn row_is_refused_for_any_note_that_withholds_it() {
    let result = import_in_euros(&build_file("Note", "already paid by cheque"));
    assert!(result.is_err(), "a row was paid against its note");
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
