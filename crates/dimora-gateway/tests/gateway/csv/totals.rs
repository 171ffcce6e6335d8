//! A count or an amount in a title agrees with the rows, or refuses the file.

use dimora_gateway::import::ImportOptions;

use crate::support::*;

const TABLE: &str = "id,payee,amount,currency\nA,bank-2,100.00,EUR\nB,bank-3,1150.50,EUR\n";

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

#[test]
fn control_total_is_compared_in_any_spelling_or_refused() {
    let rows = |count| (0..count).map(|index| format!("R{index},b,12.50,EUR\n"));
    for (delimiter, title) in [
        (",", "Number of payments,\"1,200\""),
        (",", "Number of payments: 1,200"),
        (";", "Number of payments;1.200"),
        (",", "Number of payments 1200"),
        (",", "# Number of payments: 1200"),
        (",", "Payroll - Total number of payments: 1200"),
        (",", "Total: 1200 payments"),
        (",", "Control total [EUR]: 15000.00"),
        (",", "Total amount,15000.00,2021-01-08"),
        (";", "Gesamtbetrag: 15000,00 Euro"),
        (";", "Number of payments: 1200, Control total: 15000,00"),
        (",", "Control total: 15,000.00"),
        (";", "Control total;15000.00;EUR"),
        (";", "Total amount (EUR);15.000,00"),
        (";", "Total;€15 000"),
        (",", "Control total,EUR,15000.00"),
        (",", "Number of payments,1200,Control total,15000.00"),
    ] {
        let build = |count| {
            let table = "id,payee,amount,currency\n".to_owned() + &rows(count).collect::<String>();
            format!("{title}\n{}", table.replace(',', delimiter))
        };
        assert_eq!(import_file(build(1200)).len(), 1200, "{title}");
        assert_refused(build(700), "the total of the rows is");
    }
    let build = |title| format!("{title}\nid,payee,amount,currency\nA,b,7.00,EUR\nB,b,8,JPY\n");
    for title in [
        "Number of payments: two",
        "Number of payments,Control total\n2,15",
    ] {
        assert_refused(build(title), "is not a number");
    }
    assert_refused(
        build("Control total: 9.00 EUR"),
        "the total of the rows is 7",
    );
    for title in [
        "Control total: 7.00 EUR\nControl total: 8 JPY",
        "Control total: 15",
        "Total amount by supplier",
        "Total: see below",
        "Summe Januar 2027",
        "Payment run,January,2027,",
    ] {
        assert_eq!(import_file(build(title)).len(), 2, "{title}");
    }
}

#[test]
fn every_number_after_a_total_label_is_compared() {
    let build = |title: &str, delimiter| {
        let rows = (0..7).map(|index| format!("R{index},b,200.00,EUR,\n"));
        let table = "id,payee,amount,currency,note\n".to_owned() + &rows.collect::<String>();
        format!("{title}\n{}", table.replace(',', delimiter))
    };
    for (delimiter, title, right, wrong) in [
        (",", "Total,7,{}", "1400.00", "12.00"),
        (";", "Total;7;{}", "1400", "12"),
        (";", "Total;7;{} EUR", "1.400,00", "12,00"),
        (",", "Number of payments,7,{}", "1400.00", "1400.01"),
        (",", "Grand total: {}", "1,400.00", "2,400.00"),
        (";", "Grand total: {} €", "1 400,00", "1 500,00"),
        (",", "Total January 2021,{}", "1400.00", "1600.00"),
        (",", "Total Q1,{}", "1400.00", "1600.00"),
        (",", "BatchTotal,{}", "1400.00", "1600.00"),
        (";", "Grand total;{}", "1400", "1500"),
        (",", "Total rows: {}", "7", "8"),
        (",", "Total rows - {} payments", "7", "8"),
        (";", "Total: 7;EUR {}", "1400", "1300"),
        (",", "Total Q1,{}", "1400", "1300"),
        (",", "Total bank-7: EUR {}", "1400", "1500"),
        (",", "Total 2021 - {}", "1400", "1300"),
        (",", "Totaal: {}", "1,400.00", "1,050.00"),
        (",", "Total rows: {}", "7", "2000"),
        (",", "Total rows: {}", "7", "2021"),
        (",", "Total rows,{}", "7", "2000"),
        (",", "Grand total {} EUR", "1400", "2000"),
        (",", "Grand total €{}", "1400", "1401"),
        (";", "Grand total EUR {}.", "1,400", "2,400"),
        (";", "Total Q1;{} EUR", "1400", "1401"),
        (";", "Total Q1 {} EUR", "1400", "400"),
        (",", "Total: {} EUR.", "1400.00", "7"),
        (",", "Total: {} (7 payments)", "1400.00", "60.00"),
        (",", "Total: {} (7 payments)", "1400", "60"),
        (",", "Total: EUR {} (7 payments)", "1,400.00", "2,400.00"),
        (";", "Total: {} in 7 payments", "1,400.00", "2,400.00"),
        (";", "Sum of all payments {}", "1.400,00", "1.460,00"),
    ] {
        let [right, wrong] = [right, wrong].map(|it| build(&title.replace("{}", it), delimiter));
        assert_eq!(import_file(&right).len(), 7, "{right}");
        assert_refused(wrong, "the total of the rows is");
    }
    for title in [
        "Batch;4711",
        "Total Bank A;400.00\nTotal Bank B;1000.00\nTotal;1400.00",
        "Account: 12345678",
        "Period;01.27",
        "Created;09.01.2021;10:30:15.25",
        "Total Energies;2021",
        "Total payments 2021 EUR",
        "Total batch 4711",
        "Grand total 1 400 EUR",
        "Total;7;Batch;17",
        "Control total;1400.00;20210108",
    ] {
        assert_eq!(import_file(build(title, ";")).len(), 7, "{title}");
    }
    let input = build("Total assets: 50000.00 EUR", ";");
    assert_refused(&input, "--ignore-column");
    let mut options = build_euro_options();
    options.ignored_columns.push("total assets".to_owned());
    assert_eq!(import_with_options(input, &options).unwrap().len(), 7);
}

#[test]
fn totals_row_above_the_header_is_a_title_if_it_has_the_sum_and_no_payee() {
    let build =
        |title: &str| format!("{title}\nid,payee,amount,currency\nA,b,10.00,EUR\nB,b,20.00,EUR\n");
    for title in [
        "Grand total,EUR,{}",
        "Grand total,,{},EUR",
        "Batch total,,{},EUR",
        "Grand total,,{} EUR,EUR",
        "Grand total,,€{},EUR",
        "Total,EUR,{}",
        "Totaal,EUR,{}",
    ] {
        for options in [ImportOptions::default(), build_euro_options()] {
            let import =
                |amount| import_with_options(build(&title.replace("{}", amount)), &options);
            assert_eq!(import("30.00").unwrap().len(), 2, "{title}");
            for amount in ["20.00", "40.00"] {
                assert!(import(amount).is_err(), "{title}: {amount}");
            }
        }
    }
    assert_refused(build("Grand total,USD,30.00"), "USD");
    assert_refused(build("Grand total,,30.00 USD,EUR"), "USD");
    assert_refused(build("Grand total,,30.00 EUR,USD"), "USD");
    for row in ["C,EUR,30.00", "C,,30.00,EUR", "Grand total,b,30.00,EUR"] {
        assert_refused(build(row), "above the header");
    }
}

#[test]
fn total_whose_label_has_a_number_or_a_dash_is_accepted() {
    let import = |title: &str| import_in_euros(&format!("{title}\nid,payee,amount\nA,b,30.00\n"));
    for title in [
        "Total 2026,{}",
        "Total 2026: {} EUR",
        "Total amount 2026,{}",
        "Total amount (1 payment),{}",
        "Total amount - {}",
        "Total amount – EUR {}",
        "Total amount: {}.",
    ] {
        import(&title.replace("{}", "30.00")).expect(title);
        for amount in ["20.00", "40.00"] {
            let error = import(&title.replace("{}", amount)).unwrap_err();
            assert!(error.contains("the total of the rows"), "{title}: {error}");
        }
    }
    for title in [
        "Total 2026",
        "Total,2026,30.00",
        "Total 2,30.00",
        "Total amount (2 payments),30.00",
        "Total amount (1 payment)",
        "Total amount -30.00",
        "Total amount: 30 k",
        "Total amount: - 30.00",
    ] {
        assert!(import(title).is_err(), "{title}");
    }
}

#[test]
fn identifier_beside_the_currency_of_a_total_is_not_compared() {
    let build_file = |title: &str| format!("{title}\nid,payee,amount,currency\nA,b,7.00,EUR\n");
    for title in [
        "Total for account 12345678 (EUR): AMOUNT.00",
        "Total payments 20270108 (EUR),AMOUNT.00",
        "Total for batch 4711 EUR AMOUNT.00",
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
fn total_after_an_unknown_label_is_compared() {
    let build = |title: &str| format!("{title}\nid,payee,amount,currency\nA,b,1400.00,EUR\n");
    for title in [
        "Totaal: {}.00",
        "Totaal,{}.00",
        "\"Łącznie: {},00\"",
        "合計 {} EUR",
        "Totaal,{},EUR",
        "Totaal (EUR): {}",
        "Yhteensä €{}",
        "Totaal {} euro",
        "We pay {}.00 today",
    ] {
        assert_eq!(import_file(build(&title.replace("{}", "1400"))).len(), 1);
        for amount in ["1300", "1500"] {
            let input = build(&title.replace("{}", amount));
            assert_refused(input, "the total of the rows is 1400");
        }
    }
    assert_refused(build("Totaal: 1400.00 USD"), "a total of 1400.00 USD");
}

#[test]
fn whole_number_after_an_unknown_label_is_the_count_or_the_sum() {
    let import = |title: &str, row_count| {
        let rows = (0..row_count).map(|index| format!("R{index},b,100.00\n"));
        import_in_euros(&format!(
            "{title}\nid,payee,amount\n{}",
            rows.collect::<String>()
        ))
    };
    for title in [
        "Aantal: 3",
        "Aantal,3",
        "件数: 3",
        "Number: 3",
        "No. of items = 3",
        "Payments in this batch: 3",
        "Batch: 17, Antal: 3",
        "Totaal: 300",
        "This file has 3 payments",
        "Supplier run - 3 payments",
    ] {
        import(title, 3).expect(title);
        for row_count in [2, 4] {
            let error = import(title, row_count).expect_err(title);
            assert!(error.contains("--ignore-column"), "{title}: {error}");
        }
    }
    for title in [
        "Batch: 2",
        "Payment run,17",
        "Order no.: 4711",
        "Page: 1",
        "BatchID: 17",
        "Week 2 payments",
        "Jan 10 payments",
        "Time: 1430",
        "Terms: 30 days",
        "Financial statements,2019",
        "Kunde: 12345678",
        "Filiale: 007",
        "Filiale: 7\nNumber of payments: 3",
    ] {
        import(title, 3).expect(title);
    }
    let mut options = build_euro_options();
    options.ignored_columns.push("Filiale".to_owned());
    import_with_options(format!("Filiale: 7\n{TABLE}"), &options).unwrap();
}

/// It has the form of `Week 3`.
#[test]
#[should_panic(expected = "the file is paid against its count")]
fn count_without_a_colon_after_an_unknown_label_is_compared() {
    let result = import_in_euros(&format!("Aantal 3\n{TABLE}"));
    assert!(result.is_err(), "the file is paid against its count");
}

#[test]
fn lower_total_after_a_phrase_is_compared() {
    let input = format!("Sum of all payments 5.00\n{TABLE}");
    assert_refused(input, "a total of 5.00");
}

#[test]
fn number_with_three_decimals_is_an_amount_only_in_such_a_currency() {
    let build = |currency| format!("Run 12.500\nid,payee,amount,currency\nA,b,7,{currency}\n");
    assert_refused(build("KWD"), "a total of 12.500");
    assert_eq!(import_file(build("EUR")).len(), 1);
}

#[test]
fn title_with_a_subtotal_or_without_an_amount_is_accepted() {
    for title in [
        "Total bank-2,100.00\nTotal bank-3,1150.50",
        "Sales,1000.00\nRent,250.50\nTotaal,1250.50",
        "Total: EUR 1,250.50 (2 payments)",
        "Total pages: 1",
        "Error count: 0",
        "TotalEnergies SE,542051180",
        "Payments in EUR, 8 January 2021",
        "Payroll 2021 EUR",
        "Week 12,EUR",
        "TOP 10 suppliers",
        "Lauf vom 15.01.",
        "VAT 19.00%",
        "Exporter v2.10",
    ] {
        assert_eq!(import_file(format!("{title}\n{TABLE}")).len(), 2, "{title}");
    }
}

/// Each has the form of `Totaal: 12.00`.
#[test]
fn other_amount_in_a_title_is_refused_unless_its_label_is_ignored() {
    for (title, label) in [
        ("Available balance: 50000.00 EUR", "available balance"),
        ("Exchange rate,1.08", "Exchange rate"),
        ("Format version 1.10", "Format version"),
        ("Fees: 0.00", "Fees: 0.00"),
        ("Grand total 1250.50 EUR (limit 50000 EUR)", "Grand total"),
    ] {
        let input = format!("{title}\n{TABLE}");
        assert_refused(&input, "--ignore-column");
        let options = ImportOptions {
            ignored_columns: vec![label.to_owned()],
            ..ImportOptions::default()
        };
        import_with_options(input, &options).expect(title);
    }
}

#[test]
fn percentage_date_or_time_in_a_title_is_no_amount() {
    let build = |title| format!("\"{title}\"\n{TABLE}");
    for title in [
        "VAT 19,00 %",
        "Payments 20210108 EUR",
        "Exported 08.01.2021 um 14.30 Uhr",
        "Exported 2021-01-08 14.30",
    ] {
        assert_eq!(import_file(build(title)).len(), 2, "{title}");
    }
    for title in [
        "Totaal: 20210108 EUR",
        "Payments 20211308 EUR",
        "Totaal 08.01.2021: 14.30",
        "Totaal 08.01.2021 14.30 EUR",
        "Totaal 08.01.2021 14.70",
    ] {
        assert_refused(build(title), "the total of the rows is");
    }
}
