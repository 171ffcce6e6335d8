//! The `MsgId` under which a payee gets a payment. It names payer and id, so the `OrgnlMsgId` of an
//! answer identifies the payment without any state in the gateway.
//!
//! Format: `DM`, the payer's id in decimal, `-`, and the transfer's id in 25 digits of base 36.

use dimora_types::{BankId, TransferId, TransferKey};

const PREFIX: &str = "DM";
const RADIX: u32 = 36;
const DIGIT_COUNT: u32 = 25;

pub fn format_message_id(key: TransferKey) -> String {
    let (number, radix) = (u128::from_be_bytes(key.id.0), u128::from(RADIX));
    let digits = (0..DIGIT_COUNT).rev().map(|exponent| {
        let digit = (number / radix.pow(exponent) % radix) as u32;
        char::from_digit(digit, RADIX).unwrap_or_default()
    });
    let digits = digits.collect::<String>().to_ascii_uppercase();
    format!("{PREFIX}{}-{digits}", key.payer.0)
}

/// Returns `None` for a `MsgId` that a bank has chosen.
pub fn parse_message_id(text: &str) -> Option<TransferKey> {
    let (payer, digits) = text.strip_prefix(PREFIX)?.split_once('-')?;
    let key = TransferKey {
        payer: BankId(payer.parse().ok()?),
        id: TransferId::from(u128::from_str_radix(digits, RADIX).ok()?),
    };
    (format_message_id(key) == text).then_some(key)
}

#[cfg(test)]
mod tests {
    use dimora_types::MAX_BANK_COUNT;

    use super::*;

    #[test]
    fn message_id_fits_35_characters_and_names_its_transfer() {
        for (payer, id) in [(1, 1), (MAX_BANK_COUNT as u32, u128::MAX)] {
            let key = TransferKey {
                payer: BankId(payer),
                id: id.into(),
            };
            let text = format_message_id(key);
            assert!(text.len() <= 35, "{text}");
            assert_eq!(parse_message_id(&text), Some(key));
        }
        assert_eq!(parse_message_id("DM1-42"), None);
    }
}
