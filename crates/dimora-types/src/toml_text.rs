//! Parses TOML with errors that never quote the input, which may be a key or a token that was
//! passed by mistake.

use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct TomlError {
    line: usize,
    message: String,
}

pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, TomlError> {
    toml::from_str(text).map_err(|mut error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_end_count = text.bytes().take(offset).filter(|it| *it == b'\n').count();
        // Without its input, the error prints the message and the path of the key.
        error.set_input(None);
        TomlError {
            line: line_end_count + 1,
            message: error.to_string().trim_end().replace('\n', " "),
        }
    })
}
