//! Sums the transactions of one message, and compares them with the totals of its group header.

use dimora_types::{Amount, Currency, Money};

use super::fields::{Field, Fields};
use crate::import::error::{ImportError, Location, Problem, name_field};
use crate::import::number::{convert_to_sum_units, format_sum, normalize_xml_number};

const SUM_PATHS: [&str; 3] = ["CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"];

#[derive(Default)]
pub struct ControlTotals {
    pub transaction_count: u64,
    /// See [`convert_to_sum_units`].
    sum: u128,
    currencies: Vec<Currency>,
    /// An amount was invalid or absent, so there is no sum to compare.
    has_invalid_amount: bool,
}

impl ControlTotals {
    /// Counts a transaction, and returns its amount at `path`.
    pub fn add_amount(&mut self, transaction: &Fields, path: &str) -> Result<Money, Problem> {
        self.transaction_count += 1;
        let field = transaction.get_field(path).ok_or(Problem::Missing);
        let money = name_field(path, field.and_then(parse_amount));
        let money = money.inspect_err(|_| self.has_invalid_amount = true)?;
        self.sum += convert_to_sum_units(money.amount, money.currency);
        if !self.currencies.contains(&money.currency) {
            self.currencies.push(money.currency);
        }
        Ok(money)
    }

    pub fn check_block(&self, block: &Fields, message_id: &str) -> Result<(), ImportError> {
        let (count, sum) = (self.transaction_count.to_string(), format_sum(self.sum));
        let sums = SUM_PATHS.iter().filter(|_| !self.has_invalid_amount);
        let mut totals = std::iter::once(("NbOfTxs", &count)).chain(sums.map(|path| (*path, &sum)));
        let result = totals.try_for_each(|(path, actual)| match block.get_field(path) {
            Some(declared) => name_field(path, self.check_total(declared, actual)),
            None => Ok(()),
        });
        result.map_err(|problem| problem.at(Location::Message(message_id.into())))
    }

    fn check_total(&self, declared: &Field, actual: &str) -> Result<(), Problem> {
        let actual = parse_number(actual)?;
        if parse_number(&declared.text)? != actual {
            return Err(Problem::ControlTotal {
                declared: declared.text.clone(),
                actual,
            });
        }
        if let Some(code) = &declared.currency
            && let Some(other) = (self.currencies.iter()).find(|it| it.as_str() != code.trim())
        {
            let (declared, actual) = (format!("currency {code:?}"), other.to_string());
            return Err(Problem::ControlTotal { declared, actual });
        }
        Ok(())
    }
}

fn parse_number(text: &str) -> Result<String, Problem> {
    normalize_xml_number(text).map_err(|cause| Problem::Number {
        text: text.to_owned(),
        cause,
    })
}

pub fn parse_amount(field: &Field) -> Result<Money, Problem> {
    let code = name_field("Ccy", field.currency.as_ref().ok_or(Problem::Missing))?;
    let currency = code.trim().parse()?;
    let amount = Amount::parse_positive(&parse_number(&field.text)?, currency)?;
    Ok(Money { amount, currency })
}
