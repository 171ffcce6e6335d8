//! A title that states a scale, another currency or a later date refuses its file.

use dimora_gateway::import::ImportOptions;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::support::*;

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
    let year = get_current_year();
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
    let year = (get_current_year() + 1) % 100;
    let import = |title: &str| {
        let title = title.replace("YY", &year.to_string());
        let rows: String = (0..year).map(|it| format!("R{it},b,7.00\n")).collect();
        import_in_euros(&format!("{title}\nid,payee,amount\n{rows}"))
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
        "Payment run 15 Jun 'YY",
        "Execution,15-06-YY",
        "Payment run 15.06.YY",
        "Payment run 15-Jun-YY",
    ] {
        let error = import(title).expect_err(title);
        assert!(error.contains("a title is not obeyed"), "{title}: {error}");
    }
}

#[test]
fn title_with_a_scale_beside_its_currency_is_refused() {
    for title in [
        "Amounts in EUR k",
        "Amounts in EUR m.",
        "Amounts in M EUR for May",
        "Payroll (€ k) for May",
        "Payroll EUR (M)",
        "Payroll M (EUR)",
        "Amounts in €bn",
    ] {
        assert_refused(build_titled_file(title), "a title is not obeyed");
    }
    for title in ["Payroll EUR M. Smith", "EUR M&A fees", "H & M EUR account"] {
        assert_eq!(import_file(build_titled_file(title)).len(), 1, "{title}");
    }
}

#[test]
fn title_with_an_initial_that_resembles_a_scale_is_accepted() {
    import_in_euros("Prepared by M (EUR)\nid,payee,amount\nA,b,7.00\n").unwrap();
}

#[test]
fn short_future_date_without_a_label_is_refused() {
    let year = (get_current_year() + 1) % 100;
    let file = build_titled_file(&format!("Payment run 15 Jun {year}"));
    assert_refused(file, "has a future date");
}

fn get_current_year() -> i16 {
    jiff::Zoned::now().in_tz("UTC").unwrap().year()
}

#[test]
fn future_date_is_recognised_by_its_form_in_any_language() {
    let build =
        |title: &str, year: i16| build_titled_file(&title.replace("YYYY", &year.to_string()));
    for title in [
        "Pay on 15th February YYYY",
        "15th of February, YYYY",
        "February 15th, YYYY",
        "Run 15FEBYYYY",
        "Run YYYY-Feb-15",
        "3 runs 15 Feb YYYY",
        "Ausführung am 15. März YYYY",
        "Exécution le 1er août YYYY",
        "15 de enero de YYYY",
        "15 февраля YYYY г.",
        "YYYY年2月15日",
    ] {
        assert_refused(build(title, get_current_year() + 1), "has a future date");
        assert_eq!(import_file(build(title, get_current_year() - 1)).len(), 1);
    }
    for title in [
        "Budget YYYY",
        "Postbus 12 Leiden 2300",
        "Plan for February YYYY",
        "2020-01-08 batch YYYY",
        "Zeitraum 1. Januar 2020 bis 31. Januar YYYY",
        "Période du 1 janvier 2020 au 31 janvier YYYY",
    ] {
        import_in_euros(&build(title, get_current_year() + 1)).expect(title);
    }
}

/// `4.2.28` is also a German date.
#[test]
fn title_with_a_version_that_resembles_a_future_date_needs_its_label_ignored() {
    let year = (get_current_year() + 1) % 100;
    let import = |column: &str| {
        let input = format!("Export version 4.2.{year}\nid,payee,amount,{column}\nA,b,7.00,\n");
        let mut options = build_euro_options();
        assert_refused(
            input.replace("amount", "amount,currency"),
            "--ignore-column",
        );
        options.ignored_columns.push("export version".to_owned());
        import_with_options(input, &options)
    };
    import("note").unwrap();
    import("Export version").expect_err("the option may mean only the column");
}

#[test]
fn unit_that_is_no_currency_is_recognised_by_its_position() {
    let build = |title| format!("\"{title}\"\nid,payee,amount,currency\nA,b,12.50,INR\n");
    for title in [
        "Amounts in lakhs",
        "All amounts in crore",
        "Amounts in INR lakh",
        "Amounts in lakh INR",
        "Amounts in INR (lakhs)",
        "Amount (Rs.) in Lakh",
        "Payroll (₹ in crore)",
        "Figures in Billions",
        "Currency: GBX",
        "Values in lakhs of rupees",
        "Montants en milliards",
        "Amounts in paise unless stated otherwise",
    ] {
        assert_refused(build(title), "may state a scale");
    }
    for title in [
        "Amounts in INR",
        "Amounts in ₹",
        "Amounts in Indian rupees (INR)",
        "Amounts in INR for May",
        "Amounts in INR (net)",
        "Amounts in local currency",
        "Payments in January",
        "Payments in progress",
        "Payments in INR (suppliers)",
        "Total amount in January: 12.50",
    ] {
        import_with_options(build(title), &ImportOptions::default()).expect(title);
    }
}

/// The contract of docs/files.md: fields instruct, text does not, and stated control totals bind.
#[test]
fn fields_instruct_text_does_not_and_stated_totals_bind() {
    let import = |title: &str, note: &str| {
        import_in_euros(&format!("{title}\nid,payee,amount,note\nA,b,7.00,{note}\n"))
    };
    let expected = import("", "").unwrap();
    for (title, note) in [
        ("For approval only", ""),
        ("Number of payments: 1\nControl total: 7.00", ""),
        ("", "pay 70.00 instead"),
    ] {
        assert_eq!(import(title, note).unwrap(), expected, "{title}{note}");
    }
    for title in [
        "Number of payments: 2",
        "Control total: 70",
        "Totaal: 70.00",
        "Aantal: 2",
    ] {
        let error = import(title, "").unwrap_err();
        assert!(error.contains("the total of the rows is"), "{error}");
    }
}

/// The note may also mean that the customer has paid the bank, which now passes the money on.
#[test]
#[should_panic(expected = "the row is paid against its note")]
fn row_with_a_withholding_note_is_not_paid() {
    let result = import_in_euros("id,payee,amount,note\nA,b,7.00,already paid by cheque\n");
    assert!(result.is_err(), "the row is paid against its note");
}

/// The parts of generated titles, separated by `|`.
const TITLE_PARTS: &str = "Total|Total amount|Number of payments|in|Amounts|Currency|EUR|€|kr.|lakhs|\
    Feb|März|年|period|7|15|000|2027|7.00|1,250|99999999999999999999999999999999999999999| | |,|,|:|-|(|)|.|\u{a0}";

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(3000) })]

    #[test]
    fn any_title_refuses_its_file_or_changes_no_payment(
        parts in prop::collection::vec(prop::sample::select(Vec::from_iter(TITLE_PARTS.split('|'))), 1..10),
    ) {
        let table = "id,payee,amount\nA,b,7.00\n";
        if let Ok(actual) = import_in_euros(&format!("{}\n{table}", parts.concat())) {
            prop_assert_eq!(actual, import_in_euros(table).unwrap());
        }
    }
}
