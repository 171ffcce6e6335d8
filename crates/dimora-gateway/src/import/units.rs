//! The codes, symbols, names and scales that stand beside a number as its unit.

use dimora_types::Currency;

use super::words::is_listed;

/// Each symbol in lowercase, with the currencies that use it.
const CURRENCY_SYMBOLS: [(&str, &str); 41] = [
    ("€", "EUR"),
    ("£", "GBP EGP GIP"),
    ("¥", "JPY CNY"),
    ("￥", "JPY CNY"),
    ("円", "JPY"),
    ("元", "CNY"),
    ("$", "USD CAD AUD NZD SGD HKD MXN ARS CLP COP TWD"),
    ("us$", "USD"),
    ("c$", "CAD"),
    ("ca$", "CAD"),
    ("a$", "AUD"),
    ("au$", "AUD"),
    ("nz$", "NZD"),
    ("s$", "SGD"),
    ("hk$", "HKD"),
    ("mx$", "MXN"),
    ("nt$", "TWD"),
    ("r$", "BRL"),
    ("kr", "SEK NOK DKK ISK"),
    ("fr", "CHF"),
    ("sfr", "CHF"),
    ("zł", "PLN"),
    ("kč", "CZK"),
    ("ft", "HUF"),
    ("lei", "RON"),
    ("лв", "BGN"),
    ("₺", "TRY"),
    ("tl", "TRY"),
    ("₽", "RUB"),
    ("₴", "UAH"),
    ("₹", "INR"),
    ("rs", "INR PKR LKR NPR MUR"),
    ("₩", "KRW"),
    ("₪", "ILS"),
    ("฿", "THB"),
    ("₫", "VND"),
    ("₱", "PHP"),
    ("₦", "NGN"),
    ("r", "ZAR"),
    ("rm", "MYR"),
    ("rp", "IDR"),
];
pub const DASHES: [char; 3] = ['-', '–', '—'];
/// Words by which a title states that the amounts are not in major units.
pub const SCALE_WORDS: &str = "thousand thousands million millions cent cents pence minor 000s \
    x100 x1000 teur keur meur tausend tsd millionen mio milliers centimes millones migliaia \
    milioni";
/// Abbreviations that state a scale only beside a number or a currency.
pub const SCALE_ABBREVIATIONS: &str = "k m mn bn mrd";
/// These are currency codes only in capitals.
pub const WORDS_LIKE_CODES: &str = "all top try cup mad bob sos pen gel ron mop";
/// Names and symbols, with the currencies that use them.
pub const CURRENCY_NAMES: [(&str, &str); 6] = [
    ("€ euro euros", "EUR"),
    ("$ dollar dollars", "USD CAD AUD NZD SGD HKD TWD"),
    ("£ pound pounds sterling", "GBP EGP GIP"),
    ("franc francs franken", "CHF XAF XOF XPF"),
    ("kronor kroner", "SEK NOK DKK"),
    ("¥ yen yuan", "JPY CNY"),
];

/// Returns `text` without the code or symbol of any currency before or after its number.
pub fn strip_currency_unit(text: &str) -> &str {
    let (number, unit) = split_unit(text);
    let is_currency =
        Currency::find_ignoring_case(unit).is_some() || find_symbol_codes(unit).is_some();
    if is_currency { number } else { text }
}

/// Returns true if `unit` is the code or a symbol of `currency`.
pub fn is_currency_unit(unit: &str, currency: Currency) -> bool {
    unit.parse() == Ok(currency)
        || find_symbol_codes(unit).is_some_and(|codes| codes.contains(currency.as_str()))
}

/// Returns the number, and the word or symbol before or after it, which may be empty.
pub fn split_unit(cell: &str) -> (&str, &str) {
    let (number, unit) = split_outer_unit(cell);
    (strip_dash(number), unit)
}

/// A dash after a mark stands for no decimals, as in `1250.-`, `1.250,--`, `1250:-` and `1250/-`.
/// A point or a comma stays, since it shows which of them groups the digits.
fn strip_dash(number: &str) -> &str {
    let start = number.trim_end_matches(DASHES);
    match start.strip_suffix(['.', ',', ':', '/']) {
        Some(digits) if start != number && digits.ends_with(|it: char| it.is_ascii_digit()) => {
            start.trim_end_matches([':', '/'])
        }
        _ => number,
    }
}

fn split_outer_unit(cell: &str) -> (&str, &str) {
    let is_unit = |it: char| {
        !it.is_ascii_digit()
            && !it.is_whitespace()
            && !"+.,()".contains(it)
            && !DASHES.contains(&it)
    };
    if !cell.contains(|it: char| it.is_ascii_digit()) {
        return (cell, "");
    }
    if cell.starts_with(is_unit) {
        let length = cell.find(|it| !is_unit(it)).unwrap_or(cell.len());
        // The point belongs to the symbol in `kr. 50`, and to the number in `$.50`.
        let is_abbreviation = cell[..length].ends_with(char::is_lowercase);
        let length = length + usize::from(is_abbreviation && cell[length..].starts_with('.'));
        return (cell[length..].trim_start(), &cell[..length]);
    }
    let undotted = cell.strip_suffix('.').unwrap_or(cell);
    let number = undotted.trim_end_matches(is_unit);
    if number.len() == undotted.len() {
        return (cell, "");
    }
    (number.trim_end(), &cell[number.len()..])
}

/// Returns true if `word` is a name of `currency`, such as `Euro`.
pub fn is_currency_name(word: &str, currency: Currency) -> bool {
    (CURRENCY_NAMES.iter()).any(|(names, codes)| {
        is_listed(names, &word.to_lowercase()) && is_listed(codes, currency.as_str())
    })
}

/// Returns true if `word` can follow a number as its currency or its scale.
pub fn is_amount_unit(word: &str) -> bool {
    let word = word.to_lowercase();
    is_listed(SCALE_ABBREVIATIONS, &word)
        || is_listed(SCALE_WORDS, &word)
        || (CURRENCY_NAMES.iter()).any(|(names, _)| is_listed(names, &word))
}

/// Returns true if a word of `text` is a code such as `GBp`.
pub fn has_minor_unit_code(text: &str) -> bool {
    (text.split(|it: char| !it.is_alphabetic())).any(Currency::is_minor_unit_code)
}

/// An abbreviation may end in a point, as in `kr.`.
fn find_symbol_codes(unit: &str) -> Option<&'static str> {
    let symbol = unit.to_lowercase();
    let abbreviation = symbol
        .strip_suffix('.')
        .filter(|it| it.len() > 1 && it.chars().all(char::is_alphabetic));
    let symbol = abbreviation.unwrap_or(&symbol);
    let entry = CURRENCY_SYMBOLS.iter().find(|(other, _)| *other == symbol);
    entry.map(|(_, codes)| *codes)
}

/// Returns true if `word` is the code, a symbol or a name of a currency.
pub fn is_currency_word(word: &str) -> bool {
    let lowercase = word.to_lowercase();
    let is_plain_word = is_listed(WORDS_LIKE_CODES, &lowercase) && word != word.to_uppercase();
    (Currency::find_ignoring_case(word).is_some() && !is_plain_word)
        || find_symbol_codes(word).is_some()
        || (CURRENCY_NAMES.iter()).any(|(names, _)| is_listed(names, &lowercase))
}

/// Returns true if `unit` is also an ordinary word or abbreviation, such as `TOP` or `Ft`.
pub fn is_word_like_unit(unit: &str) -> bool {
    is_listed(WORDS_LIKE_CODES, &unit.to_lowercase())
        || (unit.chars().all(char::is_alphabetic) && find_symbol_codes(unit).is_some())
}
