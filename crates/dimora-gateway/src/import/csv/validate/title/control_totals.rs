//! Compares the rows with the counts and sums of the titles, which detects missing and added rows.

use std::collections::{BTreeMap, BTreeSet};

use dimora_types::{Currency, Money};

use super::numbers::{StatedTotal, TotalKind};
use super::total_labels::LabelKind;
use crate::import::error::{ImportError, Location, Problem};
use crate::import::number::{SUM_UNITS_PER_ONE, convert_to_sum_units, format_sum};
use crate::import::units::{is_currency_name, is_currency_unit, is_word_like_unit};

/// Every count and sum is in the units of [`convert_to_sum_units`].
#[derive(Default)]
pub struct ControlTotals {
    /// Each with the number of its row.
    stated_totals: Vec<(u64, StatedTotal)>,
    count: u128,
    sums: BTreeMap<Currency, u128>,
    payee_sums: BTreeMap<(Currency, String), u128>,
}

impl ControlTotals {
    pub fn add_stated_total(&mut self, row_number: u64, total: StatedTotal) {
        self.stated_totals.push((row_number, total));
    }

    pub fn add_row(&mut self, payee: &str, amounts: &[Money]) {
        if self.stated_totals.is_empty() {
            return;
        }
        self.count += SUM_UNITS_PER_ONE;
        for &Money { amount, currency } in amounts {
            let amount = convert_to_sum_units(amount, currency);
            *self.sums.entry(currency).or_default() += amount;
            *self.payee_sums.entry((currency, payee.into())).or_default() += amount;
        }
    }

    /// Returns true if a title must equal a sum that covers the rows so far in `currency`.
    pub fn has_control_sum(&self, currency: Currency) -> bool {
        self.stated_totals.iter().any(|(_, total)| {
            let is_sum = match total.kind {
                TotalKind::Labelled(LabelKind::Sum) => true,
                TotalKind::Labelled(LabelKind::CountOrSum) => {
                    !total.unit.is_empty() || total.text.contains(['.', ','])
                }
                _ => false,
            };
            is_sum && self.list_currencies(total).any(|it| it == currency)
        })
    }

    pub fn check_totals(&self) -> Result<(), ImportError> {
        let payee_sums = self
            .payee_sums
            .iter()
            .map(|((currency, _), sum)| (*currency, *sum));
        let subtotals: BTreeSet<_> = payee_sums.chain(self.sums.clone()).collect();
        // Once a title has stated a sum, the rows are complete, and a lower amount is a part of it.
        let confirmed_sums = self.stated_totals.iter().filter_map(|(_, total)| {
            Some(self.compute_sum(total)).filter(|sum| total.values.contains(sum))
        });
        let confirmed_sum = confirmed_sums.max();
        // Such a total detects a missing row, so no other number needs to be taken for one.
        let has_labelled_total = (self.stated_totals.iter())
            .any(|(_, total)| matches!(total.kind, TotalKind::Labelled(_)));
        for (row_number, total) in &self.stated_totals {
            let is_at_most = |limit| total.values.iter().all(|value| *value <= limit);
            let is_count = total.values.contains(&self.count);
            let is_sum = total.values.contains(&self.compute_sum(total));
            let is_subtotal = || {
                confirmed_sum.is_some_and(is_at_most)
                    || self.list_currencies(total).any(|currency| {
                        (total.values.iter()).any(|value| subtotals.contains(&(currency, *value)))
                    })
            };
            let is_whole = !total.text.contains(['.', ',']);
            let is_consistent = match total.kind {
                TotalKind::Labelled(LabelKind::Count) => is_count,
                TotalKind::Labelled(LabelKind::Sum) => is_sum,
                TotalKind::Labelled(LabelKind::CountOrSum) => {
                    is_sum || (is_count && total.unit.is_empty())
                }
                TotalKind::PhraseValue => {
                    is_sum || is_count || is_at_most(self.count) || is_subtotal()
                }
                TotalKind::PossibleTotal => {
                    is_sum || is_count || is_subtotal() || has_labelled_total
                }
                _ if !self.is_amount(total) => true,
                _ => is_sum || (is_count && is_whole) || is_subtotal(),
            };
            if !is_consistent {
                let stated = format!("{} {}", total.text, total.unit)
                    .trim_end()
                    .to_owned();
                let [count, sum] = [self.count, self.compute_sum(total)].map(format_sum);
                let actual = match total.kind {
                    TotalKind::Labelled(LabelKind::Count) => count,
                    TotalKind::PossibleTotal => format!("{sum} (their count is {count})"),
                    _ => sum,
                };
                return Err(Problem::TitleTotal { stated, actual }.at(Location::Row(*row_number)));
            }
        }
        Ok(())
    }

    /// Returns false for a number such as `1.250` or `Top 10`, unless a row's currency fits it.
    fn is_amount(&self, total: &StatedTotal) -> bool {
        let mut currencies = self.list_currencies(total);
        match total.kind {
            TotalKind::AmountWithDecimals(count) => {
                currencies.any(|currency| currency.decimal_count() as usize == count)
            }
            _ => !is_word_like_unit(&total.unit) || currencies.next().is_some(),
        }
    }

    /// A sum with a currency covers the rows in that currency, and one without covers all rows.
    fn list_currencies(&self, total: &StatedTotal) -> impl Iterator<Item = Currency> {
        self.sums.keys().copied().filter(|currency| {
            total.unit.is_empty()
                || is_currency_unit(&total.unit, *currency)
                || is_currency_name(&total.unit, *currency)
        })
    }

    fn compute_sum(&self, total: &StatedTotal) -> u128 {
        self.list_currencies(total).map(|it| self.sums[&it]).sum()
    }
}
