//! Compares the rows with a count or a sum that a title states, which detects missing rows.

use std::collections::BTreeMap;

use dimora_types::{Amount, Currency};

use super::amount::parse_amount;
use super::columns::{is_listed, split_words};
use super::rows::Row;
use crate::import::error::{ImportError, Location, Problem};
use crate::import::number::DecimalSeparator;

/// The labels are in lowercase and without accents or separators.
const COUNT_LABELS: &str = "numberofpayments numberoftransactions numberoftransfers \
    paymentcount transactioncount nboftxs anzahlzahlungen";
const SUM_LABELS: &str = "controltotal controlsum ctrlsum totalamount kontrollsumme gesamtbetrag";

#[derive(Default)]
pub struct ControlTotals {
    /// The row number and the value of each title.
    stated_counts: Vec<(u64, u64)>,
    stated_sums: Vec<(u64, String)>,
    transfer_count: u64,
    /// `None` after an overflow.
    sums: BTreeMap<Currency, Option<Amount>>,
}

impl ControlTotals {
    pub fn add_title(&mut self, row: &Row<'_>) {
        let parts = row.iter_cells().flat_map(|cell| cell.split([':', '=']));
        let parts: Vec<_> = parts.map(str::trim).filter(|it| !it.is_empty()).collect();
        // With more parts, the delimiter may have split the value, as in `1,250.50`.
        let [label, value] = parts[..] else { return };
        let label = split_words(label).concat();
        if is_listed(COUNT_LABELS, &label) {
            (self.stated_counts).extend(value.parse().ok().map(|count| (row.number, count)));
        } else if is_listed(SUM_LABELS, &label) {
            self.stated_sums.push((row.number, value.to_owned()));
        }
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
        let refuse = |row_number, stated, actual| {
            Err(Problem::TitleTotal { stated, actual }.at(Location::Row(row_number)))
        };
        for &(row_number, count) in &self.stated_counts {
            if count != self.transfer_count {
                let actual = self.transfer_count.to_string();
                return refuse(row_number, count.to_string(), actual);
            }
        }
        let [(&currency, &Some(sum))] = self.sums.iter().collect::<Vec<_>>()[..] else {
            return Ok(());
        };
        for (row_number, text) in &self.stated_sums {
            if parse_amount(text, currency, delimiter, separator).is_ok_and(|it| it != sum) {
                return refuse(*row_number, text.clone(), sum.format(currency).to_string());
            }
        }
        Ok(())
    }
}
