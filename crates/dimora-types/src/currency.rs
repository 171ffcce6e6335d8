//! ISO 4217 currencies.
//!
//! The encoding accepts any three capital letters, so a new currency needs no format change and
//! replicated state never depends on the tables below. Text input must name a listed currency.

use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::text::implement_text_serde;
use crate::varint::build_decode_error;

/// The currency codes, grouped by the number of decimals of their minor unit. The table is pinned
/// here because a changed exponent would rescale every stored amount.
const CODES_BY_DECIMAL_COUNT: [(u32, &str); 4] = [
    (
        0,
        "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF",
    ),
    (3, "BHD IQD JOD KWD LYD OMR TND"),
    (4, "CLF UYW"),
    (
        2,
        "EUR USD AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BMD BND BOB BOV BRL BSD \
         BTN BWP BYN BZD CAD CDF CHE CHF CHW CNY COP COU CRC CUP CVE CZK DKK DOP DZD EGP ERN ETB \
         FJD FKP GBP GEL GHS GIP GMD GTQ GYD HKD HNL HTG HUF IDR ILS INR IRR JMD KES KGS KHR KPW \
         KYD KZT LAK LBP LKR LRD LSL MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN MXV MYR MZN \
         NAD NGN NIO NOK NPR NZD PAB PEN PGK PHP PKR PLN QAR RON RSD RUB SAR SBD SCR SDG SEK SGD \
         SHP SLE SOS SRD SSP STN SVC SYP SZL THB TJS TMT TOP TRY TTD TWD TZS UAH USN UYU UZS VED \
         VES WST XCD XCG YER ZAR ZMW ZWG",
    ),
];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Currency([u8; 3]);
implement_text_serde!(Currency);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} {cause}", cause = describe_unknown_code(.0))]
pub struct UnknownCurrency(pub String);

fn describe_unknown_code(text: &str) -> &'static str {
    if Currency::is_minor_unit_code(text) {
        "denotes a minor unit, as GBp denotes pence; write the amount in major units, and the ISO \
         4217 code in capitals"
    } else {
        "is not an ISO 4217 currency code, such as EUR"
    }
}

impl Currency {
    pub const EUR: Self = Self(*b"EUR");
    pub const USD: Self = Self(*b"USD");
    pub const JPY: Self = Self(*b"JPY");

    #[inline]
    pub(crate) fn from_code(code: [u8; 3]) -> Option<Self> {
        code.iter()
            .all(u8::is_ascii_uppercase)
            .then_some(Self(code))
    }

    /// Returns the currency that `text` mentions, in any letter case. The unit of an amount needs
    /// [`str::parse`] instead, which also refuses the code of a minor unit.
    pub fn find_ignoring_case(text: &str) -> Option<Self> {
        let code = <[u8; 3]>::try_from(text.as_bytes()).ok()?;
        let currency = Self(code.map(|letter| letter.to_ascii_uppercase()));
        currency.find_decimal_count().map(|_| currency)
    }

    /// Returns true for a code such as `GBp` or `USd`. Market data writes the last letter in
    /// lowercase for a price in minor units.
    pub fn is_minor_unit_code(text: &str) -> bool {
        matches!(text.as_bytes(), [_, b'A'..=b'Z', b'a'..=b'z'])
            && Self::find_ignoring_case(text).is_some()
    }

    pub fn to_bytes(self) -> [u8; 3] {
        self.0
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a currency code is ASCII")
    }

    /// The number of decimals of the minor unit: 2 for EUR, 0 for JPY, and 2 for an unlisted code.
    pub fn decimal_count(self) -> u32 {
        self.find_decimal_count().unwrap_or(2)
    }

    fn find_decimal_count(self) -> Option<u32> {
        let is_listed = |codes: &str| codes.as_bytes().chunks(4).any(|code| code[..3] == self.0);
        CODES_BY_DECIMAL_COUNT
            .iter()
            .find(|(_, codes)| is_listed(codes))
            .map(|(count, _)| *count)
    }
}

impl FromStr for Currency {
    type Err = UnknownCurrency;

    fn from_str(text: &str) -> Result<Self, UnknownCurrency> {
        Self::find_ignoring_case(text)
            .filter(|_| !Self::is_minor_unit_code(text))
            .ok_or_else(|| UnknownCurrency(text.to_owned()))
    }
}

impl BorshDeserialize for Currency {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let code = <[u8; 3]>::deserialize_reader(reader)?;
        Self::from_code(code).ok_or_else(|| {
            build_decode_error(format!("currency {code:?} is not 3 capital letters"))
        })
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}
