//! Compares the rows with a count or a sum that a field above the header states, which detects missing rows.

use std::collections::BTreeMap;

use dimora_types::{Amount, Currency};

use super::amount::parse_amount;
use super::columns::is_listed;
use crate::import::error::{ImportError, Location, Problem};
use crate::import::number::DecimalSeparator;

/// The labels are in lowercase and without accents or separators.
const COUNT_LABELS: &str = "numberofpayments numberoftransactions numberoftransfers \
    paymentcount transactioncount nboftxs anzahlzahlungen count records recordcount rows";
const SUM_LABELS: &str = "controltotal controlsum ctrlsum totalamount total sum \
    kontrollsumme gesamtbetrag summe";

#[derive(Default)]
pub struct ControlTotals {
    stated_counts: Vec<u64>,
    stated_sums: Vec<String>,
    transfer_count: u64,
    /// `None` after an overflow.
    sums: BTreeMap<Currency, Option<Amount>>,
}

impl ControlTotals {
    /// Returns false if `label` is neither a count nor a sum. A `value` that may be only the first
    /// part of a number is not compared.
    pub fn add_field(&mut self, label: &str, value: &str, is_whole: bool) -> bool {
        let value = is_whole.then_some(value);
        if is_listed(COUNT_LABELS, label) {
            (self.stated_counts).extend(value.and_then(|value| value.parse::<u64>().ok()));
        } else if is_listed(SUM_LABELS, label) {
            self.stated_sums.extend(value.map(str::to_owned));
        } else {
            return false;
        }
        true
    }

    pub fn add_transfer(&mut self, amount: Amount, currency: Currency) {
        self.transfer_count += 1;
        if !self.stated_sums.is_empty() {
            (self.sums.entry(currency))
                .and_modify(|sum| *sum = sum.and_then(|it| it.0.checked_add(amount.0).map(Amount)))
                .or_insert(Some(amount));
        }
    }

    /// A sum is compared only if all rows have one currency and it is an amount in that currency.
    pub fn check_totals(
        &self,
        delimiter: u8,
        separator: Option<DecimalSeparator>,
    ) -> Result<(), ImportError> {
        let refuse =
            |stated, actual| Err(Problem::StatedTotal { stated, actual }.at(Location::File));
        for &count in &self.stated_counts {
            if count != self.transfer_count {
                let actual = self.transfer_count.to_string();
                return refuse(count.to_string(), actual);
            }
        }
        let [(&currency, &Some(sum))] = self.sums.iter().collect::<Vec<_>>()[..] else {
            return Ok(());
        };
        for text in &self.stated_sums {
            if parse_amount(text, currency, delimiter, separator).is_ok_and(|it| it != sum) {
                return refuse(text.clone(), sum.format(currency).to_string());
            }
        }
        Ok(())
    }
}
