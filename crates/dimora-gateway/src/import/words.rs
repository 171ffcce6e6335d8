//! Splits names and free text into words, for the readers of every format.

use unicode_normalization::UnicodeNormalization as _;
use unicode_normalization::char::is_combining_mark;

/// Returns true if the space-separated `list` has `word`.
pub fn is_listed(list: &str, word: &str) -> bool {
    list.split(' ').any(|item| item == word)
}

/// Splits at separators and at a capital after a small letter. Drops case and accents.
pub fn split_words(text: &str) -> Vec<String> {
    let mut spaced = String::new();
    let mut previous = ' ';
    for character in text.nfd().filter(|it| !is_combining_mark(*it)) {
        if previous.is_lowercase() && character.is_uppercase() {
            spaced.push(' ');
        }
        spaced.extend(character.to_lowercase());
        previous = character;
    }
    let words = spaced.split(|it: char| it.is_whitespace() || "_-./():#,°".contains(it));
    let words = words.filter(|word| !word.is_empty());
    words.map(str::to_owned).collect()
}

pub fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
