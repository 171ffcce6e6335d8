//! Value types that reject out-of-range input while the file is parsed.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::Deserialize;

const MAX_QUANTITY: f64 = 1e9;

/// A number from 0 to 10^9, so that every conversion to a `Duration` succeeds.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Deserialize)]
#[serde(try_from = "f64")]
pub struct Quantity(pub f64);

impl TryFrom<f64> for Quantity {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        if (0.0..=MAX_QUANTITY).contains(&value) {
            Ok(Self(value))
        } else {
            Err(format!(
                "{value} is out of range, expected a number from 0 to {MAX_QUANTITY}"
            ))
        }
    }
}

impl Quantity {
    pub fn as_seconds(self) -> Duration {
        Duration::from_secs_f64(self.0)
    }

    pub fn as_milliseconds(self) -> Duration {
        Duration::from_secs_f64(self.0 / 1000.0)
    }
}

/// A number from 0 to 100.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub struct Percent(pub f64);

impl TryFrom<f64> for Percent {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        if (0.0..=100.0).contains(&value) {
            Ok(Self(value))
        } else {
            Err(format!("{value} is not a percentage, expected 0 to 100"))
        }
    }
}

impl Percent {
    pub fn as_ratio(self) -> f64 {
        self.0 / 100.0
    }
}

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "expected a non-negative number or a pair [from, to]"
)]
enum ValueOrPair<T> {
    Value(T),
    Pair([T; 2]),
}

impl<T: Copy> ValueOrPair<T> {
    fn into_pair(self) -> [T; 2] {
        match self {
            Self::Value(value) => [value, value],
            Self::Pair(pair) => pair,
        }
    }
}

/// A rate per second: a constant, or a linear ramp `[from, to]`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(from = "ValueOrPair<Quantity>")]
pub struct Rate {
    pub from: f64,
    pub to: f64,
}

impl From<ValueOrPair<Quantity>> for Rate {
    fn from(value: ValueOrPair<Quantity>) -> Self {
        let [from, to] = value.into_pair();
        Self {
            from: from.0,
            to: to.0,
        }
    }
}

impl Rate {
    pub fn scale(self, factor: f64) -> Self {
        Self {
            from: self.from * factor,
            to: self.to * factor,
        }
    }

    pub fn peak(self) -> f64 {
        self.from.max(self.to)
    }
}

/// An inclusive range of positive integers, such as bank ranks or request sizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "ValueOrPair<u32>")]
pub struct Interval {
    pub first: u32,
    pub last: u32,
}

impl TryFrom<ValueOrPair<u32>> for Interval {
    type Error = String;

    fn try_from(value: ValueOrPair<u32>) -> Result<Self, String> {
        match value.into_pair() {
            [first, last] if 1 <= first && first <= last => Ok(Self { first, last }),
            pair => Err(format!(
                "{pair:?} is not a range, expected 1 <= first <= last"
            )),
        }
    }
}

impl Interval {
    pub fn to_range(self) -> RangeInclusive<u32> {
        self.first..=self.last
    }

    pub fn contains(self, value: u32) -> bool {
        self.to_range().contains(&value)
    }

    pub fn mean(self) -> f64 {
        (f64::from(self.first) + f64::from(self.last)) / 2.0
    }
}
