//! Amounts and balances in integer minor units, and their decimal text in major units.
//!
//! Parsing never rounds and never guesses: it accepts digits with at most one decimal point.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::currency::{Currency, UnknownCurrency};
use crate::text::implement_text_serde;

/// A quantity of money in minor units.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct Amount(pub u64);

/// An account's balance in minor units. It is negative while the bank uses its credit limit.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct Balance(pub i64);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MoneyError {
    #[error("amount {0:?} is not a decimal number such as 12.50, without sign or separators")]
    Malformed(String),
    #[error("amount {text} has too many decimals: {currency} has {}", currency.decimal_count())]
    TooManyDecimals { text: String, currency: Currency },
    #[error("amount {text} is too large: the maximum is {} {currency}", Amount::MAX.format(*currency))]
    TooLarge { text: String, currency: Currency },
    #[error("the amount is zero, and must be positive")]
    Zero,
    #[error("{0:?} is not an amount and a currency, such as \"12.50 EUR\"")]
    MissingCurrency(String),
    #[error(transparent)]
    UnknownCurrency(#[from] UnknownCurrency),
}

impl Amount {
    pub const ZERO: Self = Self(0);
    /// The limit on any amount or balance: the 18 digits of an ISO 20022 amount.
    pub const MAX: Self = Self(999_999_999_999_999_999);

    /// Parses major units, such as `12.50`. Zeros beyond the currency's decimals are refused too,
    /// because `1.000` is one thousand in many locales.
    pub fn parse(text: &str, currency: Currency) -> Result<Self, MoneyError> {
        let (major, minor) = text.split_once('.').unwrap_or((text, ""));
        let digits = major.bytes().chain(minor.bytes());
        if major.is_empty() || text.ends_with('.') || !digits.clone().all(|d| d.is_ascii_digit()) {
            return Err(MoneyError::Malformed(text.to_owned()));
        }
        let Some(padding) = (currency.decimal_count() as usize).checked_sub(minor.len()) else {
            return Err(MoneyError::TooManyDecimals {
                text: text.to_owned(),
                currency,
            });
        };
        digits
            .chain(std::iter::repeat_n(b'0', padding))
            .try_fold(0u64, |sum, digit| {
                sum.checked_mul(10)?.checked_add((digit - b'0').into())
            })
            .map(Self)
            .filter(|amount| *amount <= Self::MAX)
            .ok_or_else(|| MoneyError::TooLarge {
                text: text.to_owned(),
                currency,
            })
    }

    /// Parses the amount of a payment, which must not be zero.
    pub fn parse_positive(text: &str, currency: Currency) -> Result<Self, MoneyError> {
        match Self::parse(text, currency)? {
            Self::ZERO => Err(MoneyError::Zero),
            amount => Ok(amount),
        }
    }

    /// Returns major units with all of the currency's decimals, such as `12.50`.
    pub fn format(self, currency: Currency) -> String {
        match currency.decimal_count() {
            0 => self.0.to_string(),
            count => {
                let (scale, width) = (10u64.pow(count), count as usize);
                format!("{}.{:0width$}", self.0 / scale, self.0 % scale)
            }
        }
    }
}

impl Balance {
    pub fn magnitude(self) -> Amount {
        Amount(self.0.unsigned_abs())
    }

    /// Returns the sum, or `None` if its magnitude exceeds [`Amount::MAX`].
    pub fn checked_add(self, change: i128) -> Option<Self> {
        let sum = Self(i64::try_from(i128::from(self.0).checked_add(change)?).ok()?);
        (sum.magnitude() <= Amount::MAX).then_some(sum)
    }

    /// Returns major units, such as `-12.50`.
    pub fn format(self, currency: Currency) -> String {
        format!(
            "{}{}",
            if self.0 < 0 { "-" } else { "" },
            self.magnitude().format(currency)
        )
    }
}

/// An amount with its currency. Its text is `12.50 EUR`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Money {
    pub amount: Amount,
    pub currency: Currency,
}
implement_text_serde!(Money);

impl fmt::Display for Money {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} {}",
            self.amount.format(self.currency),
            self.currency
        )
    }
}

impl FromStr for Money {
    type Err = MoneyError;

    fn from_str(text: &str) -> Result<Self, MoneyError> {
        let (amount, code) = text
            .split_once(' ')
            .ok_or_else(|| MoneyError::MissingCurrency(text.to_owned()))?;
        let currency = code.parse()?;
        Ok(Self {
            amount: Amount::parse(amount, currency)?,
            currency,
        })
    }
}
