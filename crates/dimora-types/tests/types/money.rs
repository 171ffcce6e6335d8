use dimora_types::*;

#[test]
fn decimal_text_converts_to_minor_units_and_back() {
    let cases = [
        ("12.50 EUR", 1250, "12.50 EUR"),
        ("12.5 eur", 1250, "12.50 EUR"),
        ("012 EUR", 1200, "12.00 EUR"),
        ("0.01 USD", 1, "0.01 USD"),
        ("1250 JPY", 1250, "1250 JPY"),
        ("1.005 KWD", 1005, "1.005 KWD"),
        ("0.0001 CLF", 1, "0.0001 CLF"),
        ("1 ZWG", 100, "1.00 ZWG"),
        (
            "9999999999999999.99 EUR",
            Amount::MAX.0,
            "9999999999999999.99 EUR",
        ),
    ];
    for (text, minor_units, canonical) in cases {
        let money: Money = text.parse().unwrap();
        assert_eq!(
            (money.amount.0, money.to_string().as_str()),
            (minor_units, canonical)
        );
    }
    assert_eq!(Balance(-5).format(Currency::EUR), "-0.05");
    assert_eq!(
        Balance(i64::MIN).format(Currency::JPY),
        "-9223372036854775808"
    );
}

#[test]
fn ambiguous_or_excessive_amounts_are_refused_with_their_cause() {
    for text in [
        "", ".", "1.", ".5", "-1", "+1", "1,50", "1,000.00", "1 000", "1e3", "1.2.3", " 1", "١",
    ] {
        assert_eq!(
            Amount::parse(text, Currency::EUR),
            Err(MoneyError::Malformed(text.to_owned()))
        );
    }
    let cases = [
        ("1.000 EUR", "amount 1.000 has too many decimals: EUR has 2"),
        ("1.0 JPY", "amount 1.0 has too many decimals: JPY has 0"),
        (
            "10000000000000000 EUR",
            "is too large: the maximum is 9999999999999999.99 EUR",
        ),
        ("184467440737095516.17 EUR", "is too large"),
        ("1 EURO", "\"EURO\" is not an ISO 4217 currency code"),
        ("1 ABC", "\"ABC\" is not an ISO 4217 currency code"),
        ("1", "is not an amount and a currency"),
    ];
    for (text, expected) in cases {
        let message = text.parse::<Money>().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert_eq!(
        Amount::parse_positive("0.00", Currency::EUR),
        Err(MoneyError::Zero)
    );
}

#[test]
fn letter_case_is_ignored_unless_it_denotes_a_minor_unit() {
    for code in ["EUR", "eur", "Eur"] {
        assert_eq!(code.parse(), Ok(Currency::EUR));
    }
    for code in ["GBp", "USd", "EUr", "ZAr"] {
        let errors = [
            code.parse::<Currency>().unwrap_err().to_string(),
            (format!("1250 {code}").parse::<Money>().unwrap_err()).to_string(),
            (toml::Value::from(code).try_into::<Currency>().unwrap_err()).to_string(),
        ];
        assert!(
            errors.iter().all(|it| it.contains("minor unit")),
            "{errors:?}"
        );
    }
}
