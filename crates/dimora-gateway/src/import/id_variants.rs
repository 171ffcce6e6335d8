//! Finds a CSV file that was paid under other spellings of its ids before rule version 4, or by an
//! earlier program.
//!
//! Those payments have no [guards](crate::guards). So this runs only while the id window can hold
//! one of them, and can be deleted once no ledger is upgraded from an earlier version any more.
//!
//! A spreadsheet drops the leading or trailing zeros of a whole column, or reformats it as dates, and
//! an encoding applies to a whole file. The ledger is asked for each other spelling of the ids. Each
//! costs an ordered read, so in a large file a sample of the rows stands for all.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::time::{Duration, Instant};

use dimora_client::{Client, ClientError, read_wall_clock};
use dimora_types::{
    BankId, Label, Outcome, Query, TransferId, TransferKey, TransferRecord, TransferStatus,
};
use encoding_rs::Encoding;
use futures::StreamExt as _;
use futures::stream::FuturesOrdered;
use jiff::civil::Date;

use super::date_text::convert_to_date;
use super::error::Problem;
use super::instruction::{Instruction, derive_text_id};
use super::text_id::split_date_parts;

/// In a file with up to this many ids that have other spellings, each is looked up.
const MAX_UNIFORM_ROW_COUNT: usize = 250;
const MIN_CONCURRENT_READ_COUNT: usize = 16;
const MAX_CONCURRENT_READ_COUNT: usize = 512;
/// How long reads may wait behind each other. Overdue ones are copied, which overloads a slow uplink.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// The digits of a 64-bit number.
const MAX_PADDED_LENGTH: usize = 20;
/// How many zeros a decimal id may have lost before and after its digits.
const MAX_LEADING_ZERO_COUNT: usize = 3;
const MAX_TRAILING_ZERO_COUNT: usize = 5;
const LEGACY_ENCODING_LABELS: &str = "windows-874 windows-1250 windows-1251 windows-1252 \
    windows-1253 windows-1254 windows-1255 windows-1256 windows-1257 windows-1258 iso-8859-2 \
    iso-8859-3 iso-8859-4 iso-8859-5 iso-8859-7 iso-8859-13 iso-8859-15 iso-8859-16 ibm866 koi8-r \
    koi8-u macintosh shift_jis euc-jp euc-kr gbk big5";

/// The rows that stand for their file. An import sends in file order, so it prefers early ones.
#[derive(Default)]
pub(super) struct SampleRows {
    /// Each is shorter than all before it, since those may have had no zeros to lose.
    numeric_rows: Vec<Instruction>,
    /// Likewise, each has fewer decimals.
    decimal_rows: Vec<Instruction>,
    /// One of these was sent first if the file was in the order of its ids before it was sorted.
    lowest_numeric: Option<(u128, Instruction)>,
    highest_numeric: Option<(u128, Instruction)>,
    /// A spreadsheet can change a local date and leave an ISO date as it is.
    first_iso_date: Option<Instruction>,
    first_local_date: Option<Instruction>,
    first_non_ascii: Option<Instruction>,
    /// The rows with the lowest ids. Those are hashes, so the choice is uniform over the file.
    uniform_rows: BTreeMap<TransferId, Instruction>,
    /// Whether `uniform_rows` lacks a row whose id has other spellings.
    is_partial: bool,
}

/// A row, and the other spellings of its id.
pub(super) struct Sample {
    row: Instruction,
    variants: BTreeSet<String>,
    /// Whether it also stands for rows that are not looked up.
    is_representative: bool,
}

impl SampleRows {
    /// `encoding` is the stated encoding of the file.
    pub fn add_row(&mut self, row: &Instruction, encoding: Option<&'static Encoding>) {
        let text = &row.original.instruction_id;
        let has_low_id = !self.is_partial
            || (self.uniform_rows.last_key_value()).is_some_and(|(id, _)| row.id < *id);
        if has_low_id && !list_variants(text, encoding).is_empty() {
            self.uniform_rows.insert(row.id, row.clone());
            if self.uniform_rows.len() > MAX_UNIFORM_ROW_COUNT {
                self.uniform_rows.pop_last();
                self.is_partial = true;
            }
        }
        let first_date = match text.find('-') {
            Some(4) => &mut self.first_iso_date,
            _ => &mut self.first_local_date,
        };
        if is_numeric(text) {
            push_if_shorter(&mut self.numeric_rows, row, |id| Some(id.len()));
            let value = text.parse().unwrap_or_default();
            if self.lowest_numeric.as_ref().is_none_or(|it| value < it.0) {
                self.lowest_numeric = Some((value, row.clone()));
            }
            if self.highest_numeric.as_ref().is_none_or(|it| value > it.0) {
                self.highest_numeric = Some((value, row.clone()));
            }
        } else if count_decimals(text).is_some() {
            push_if_shorter(&mut self.decimal_rows, row, count_decimals);
        } else if first_date.is_none() && !list_date_origins(text).is_empty() {
            *first_date = Some(row.clone());
        } else if !text.is_ascii() {
            self.first_non_ascii.get_or_insert_with(|| row.clone());
        }
    }

    /// `file_ids` are those of all rows. None counts as a variant, since its own row has paid it.
    /// `encoding` is the stated encoding of the file.
    pub fn into_samples(
        self,
        encoding: Option<&'static Encoding>,
        file_ids: impl Iterator<Item = io::Result<TransferId>>,
    ) -> io::Result<Vec<Sample>> {
        let rows = self.numeric_rows.into_iter().chain(self.decimal_rows);
        let others = [
            self.lowest_numeric.map(|(_, row)| row),
            self.highest_numeric.map(|(_, row)| row),
            self.first_iso_date,
            self.first_local_date,
            self.first_non_ascii,
        ];
        let rows = rows.chain(others.into_iter().flatten());
        let rows = rows.chain(self.uniform_rows.into_values());
        let rows_by_position: BTreeMap<_, _> = rows.map(|row| (row.position, row)).collect();
        let mut samples: Vec<_> = (rows_by_position.into_values())
            .map(|row| Sample {
                variants: list_variants(&row.original.instruction_id, encoding),
                row,
                is_representative: self.is_partial,
            })
            .collect();
        let variants = samples.iter().flat_map(|sample| &sample.variants);
        let mut is_in_file: HashMap<_, _> =
            variants.map(|text| (derive_text_id(text), false)).collect();
        for id in file_ids {
            is_in_file.entry(id?).and_modify(|it| *it = true);
        }
        for sample in &mut samples {
            sample
                .variants
                .retain(|text| !is_in_file[&derive_text_id(text)]);
        }
        Ok(samples)
    }
}

fn push_if_shorter(
    rows: &mut Vec<Instruction>,
    row: &Instruction,
    measure_id: fn(&str) -> Option<usize>,
) {
    let measure_row = |row: &Instruction| measure_id(&row.original.instruction_id);
    if rows
        .last()
        .is_none_or(|last| measure_row(row) < measure_row(last))
    {
        rows.push(row.clone());
    }
}

fn is_numeric(text: &str) -> bool {
    text.len() <= MAX_PADDED_LENGTH && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns `None` unless `text` is a number with a decimal point or comma.
fn count_decimals(text: &str) -> Option<usize> {
    let (whole, decimals) = text.split_once(['.', ','])?;
    let is_decimal = [whole, decimals]
        .iter()
        .all(|part| !part.is_empty() && is_numeric(part));
    is_decimal.then_some(decimals.len())
}

/// Returns the texts that a spreadsheet may have saved as the date `text`. It makes `1/5/27` of
/// `2027-01-05`, and `03-févr` of `3-2`.
fn list_date_origins(text: &str) -> Vec<String> {
    let mut parts = split_date_parts(text);
    let time_index = parts.iter().position(|part| part.contains(':'));
    let time = parts.split_off(time_index.unwrap_or(parts.len())).join(" ");
    let is_word =
        |part: &str| part.contains(char::is_lowercase) && part.chars().all(char::is_alphabetic);
    let parse_day = |part: &str| part.parse::<i8>().ok().filter(|day| (1..=31).contains(day));
    // The name of a month may be in any language.
    let list_months = |part: &str| match is_word(part) {
        true => (1..=12).collect(),
        false => Vec::from_iter(part.parse::<i8>()),
    };
    let parse_year = |part: &str| match part.len() {
        2 | 4 => part
            .parse::<i16>()
            .ok()
            .map(|year| if year < 100 { 2000 + year } else { year }),
        _ => None,
    };
    // A spreadsheet adds the year of its clock to `1/27` and `JAN-1`.
    let is_current = |year: i16| year.abs_diff(convert_to_date(read_wall_clock()).year()) <= 1;
    let mut origins = Vec::new();
    match parts[..] {
        [day, month]
            if is_word(month)
                && let Some(day) = parse_day(day) =>
        {
            origins.extend((1..=12).flat_map(|it| [format!("{day}-{it}"), format!("{it}-{day}")]));
        }
        [first, second, third] => {
            for (year, month, day) in [
                (third, second, first),
                (third, first, second),
                (first, second, third),
            ] {
                let (Some(year), Some(day)) = (parse_year(year), parse_day(day)) else {
                    continue;
                };
                for date in list_months(month)
                    .into_iter()
                    .flat_map(|it| Date::new(year, it, day))
                {
                    origins.extend(
                        ["%Y-%m-%d", "%Y-%-m-%-d", "%Y/%m/%d"]
                            .map(|it| date.strftime(it).to_string()),
                    );
                    let name = date.strftime("%B").to_string();
                    let is_named_month = !is_word(month) || name.starts_with(month);
                    if is_named_month && time.is_empty() && is_current(year) {
                        origins.extend(list_month_name_origins(&name, day));
                    }
                }
            }
            // A spreadsheet adds the century to `27-01-05`.
            if !origins.is_empty() && first.len() == 4 {
                let short_year = first.strip_prefix("20");
                origins.extend(short_year.map(|year| format!("{year}-{second}-{third}")));
            }
            // Day and month keep their order, since `1/02/2027` and `2/01/2027` can be two invoices.
            if !origins.is_empty()
                && let (Some(first), Some(second), Some(year)) =
                    (parse_day(first), parse_day(second), parse_year(third))
            {
                for (separator, width) in ['/', '.', '-']
                    .into_iter()
                    .flat_map(|it| [(it, 1), (it, 2)])
                {
                    let prefix = format!("{first:0width$}{separator}{second:0width$}");
                    origins.extend(
                        [year, year % 100].map(|year| format!("{prefix}{separator}{year:02}")),
                    );
                    origins.extend(is_current(year).then_some(prefix));
                }
            }
        }
        _ => {}
    }
    if !time.is_empty() {
        origins.extend(
            origins
                .clone()
                .into_iter()
                .map(|date| format!("{date} {time}")),
        );
    }
    origins
}

/// Returns ids such as `JAN-1` for `day` and the English `month_name`. `Jan-1` is no valid id.
fn list_month_name_origins(month_name: &str, day: i8) -> impl Iterator<Item = String> {
    let names = [
        month_name[..3].to_uppercase(),
        month_name[..3].to_lowercase(),
        month_name.to_uppercase(),
        month_name.to_owned(),
    ];
    names.into_iter().flat_map(move |name| {
        [
            format!("{name}-{day}"),
            format!("{name}-{day:02}"),
            format!("{name} {day}"),
            format!("{day}-{name}"),
        ]
    })
}

/// Returns `text` with each other number of zeros or a plus sign, as it was before it became a date
/// or a time, or with its bytes in each other encoding.
fn list_variants(text: &str, encoding: Option<&'static Encoding>) -> BTreeSet<String> {
    let mut variants = BTreeSet::from_iter(list_date_origins(text));
    // A spreadsheet adds the seconds to `10:30`.
    let without_seconds = text.strip_suffix(":00").filter(|it| it.contains(':'));
    variants.extend(without_seconds.map(str::to_owned));
    if is_numeric(text) {
        variants.insert(format!("+{text}"));
        let digits = text.trim_start_matches('0');
        variants.extend((1..=MAX_PADDED_LENGTH).map(|width| format!("{digits:0>width$}")));
    } else if count_decimals(text).is_some() {
        // A number format can also have added zeros.
        let shortest = text.trim_end_matches('0');
        let numbers = [text, shortest].map(|it| [it.replace(',', "."), it.replace('.', ",")]);
        for prefix in (0..=MAX_LEADING_ZERO_COUNT).map(|count| "0".repeat(count)) {
            for number in numbers.iter().flatten() {
                let suffixes = (0..=MAX_TRAILING_ZERO_COUNT).map(|count| "0".repeat(count));
                variants.extend(suffixes.map(|suffix| format!("{prefix}{number}{suffix}")));
            }
        }
    } else if let Some(encoding) = encoding.filter(|_| !text.is_ascii()) {
        let (bytes, _, _) = encoding.encode(text);
        variants.extend(
            LEGACY_ENCODING_LABELS
                .split_whitespace()
                .filter_map(|label| {
                    let other = Encoding::for_label(label.as_bytes())?;
                    Some(other.decode_without_bom_handling(&bytes).0.into_owned())
                }),
        );
    }
    variants.remove(text);
    variants
}

/// Returns the position of the first row that was submitted under another spelling of its id, and
/// the problem that names that spelling. It skips a row whose own id has an outcome.
pub(super) async fn find_paid_variant(
    client: &Client,
    samples: &[Sample],
    payees: &HashMap<Label, BankId>,
) -> Result<Option<(u64, Problem)>, ClientError> {
    let mut checks = Vec::new();
    for sample in samples {
        let payee = payees[&sample.row.payee];
        checks.extend((sample.variants.iter()).map(|it| check_variant(client, sample, payee, it)));
    }
    if checks.is_empty() || !has_unguarded_ids(client).await? {
        return Ok(None);
    }
    let mut checks = checks.into_iter();
    let (mut pending_checks, mut window) = (FuturesOrdered::new(), ReadWindow::new());
    loop {
        let free_count = window.read_count.saturating_sub(pending_checks.len());
        for check in checks.by_ref().take(free_count) {
            let sent_at = Instant::now();
            pending_checks.push_back(async move { (check.await, sent_at.elapsed()) });
        }
        match pending_checks.next().await {
            Some((Ok(None), latency)) => window.record_latency(latency),
            Some((result, _)) => return result,
            None => return Ok(None),
        }
    }
}

async fn has_unguarded_ids(client: &Client) -> Result<bool, ClientError> {
    let answer = client.read(Query::HasUnguardedIds, |outcome| match outcome {
        Outcome::HasUnguardedIds(has_ids) => Some(*has_ids),
        _ => None,
    });
    Ok(answer.await?.value)
}

/// The number of concurrent reads. It follows their latency, because the uplink's rate is unknown
/// and other imports may share it.
struct ReadWindow {
    read_count: usize,
    min_latency: Duration,
}

impl ReadWindow {
    fn new() -> Self {
        Self {
            read_count: MIN_CONCURRENT_READ_COUNT,
            min_latency: Duration::MAX,
        }
    }

    fn record_latency(&mut self, latency: Duration) {
        self.min_latency = self.min_latency.min(latency);
        self.read_count = match latency - self.min_latency <= MAX_QUEUE_DELAY {
            true => MAX_CONCURRENT_READ_COUNT.min(self.read_count + 1),
            false => MIN_CONCURRENT_READ_COUNT.max(self.read_count - 1),
        };
    }
}

async fn check_variant(
    client: &Client,
    sample: &Sample,
    payee: BankId,
    variant: &str,
) -> Result<Option<(u64, Problem)>, ClientError> {
    let row = &sample.row;
    let Some(record) = read_record(client, derive_text_id(variant)).await? else {
        return Ok(None);
    };
    let has_payee = record.details.payee == payee;
    let has_amount = (record.details.amount, record.details.currency) == (row.amount, row.currency);
    let problem = match record.status {
        status if status.is_success() && has_payee && has_amount => Problem::PaidVariant,
        // Other rows of its file may have been paid. Its payee or its amount may since be corrected.
        TransferStatus::Rejected(_) if sample.is_representative && (has_payee || has_amount) => {
            Problem::RejectedVariant
        }
        _ => return Ok(None),
    };
    let own_record = read_record(client, row.id).await?;
    let has_outcome = own_record.is_some_and(|record| record.status.as_outcome().is_some());
    Ok((!has_outcome).then(|| (row.position, problem(variant.to_owned()))))
}

async fn read_record(
    client: &Client,
    id: TransferId,
) -> Result<Option<TransferRecord>, ClientError> {
    let payer = client.bank()?;
    Ok(client.get_transfer(TransferKey { payer, id }).await?.value)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns the largest window and latency of 5,000 reads at a round trip of 300 ms, if the
    /// uplink takes `upload_time` for each.
    fn simulate_reads(upload_time: Duration) -> (usize, Duration) {
        let (mut window, mut pending_reads) = (ReadWindow::new(), VecDeque::new());
        let [mut now, mut uplink_free_at, mut max_latency] = [Duration::ZERO; 3];
        let mut max_count = 0;
        for _ in 0..5000 {
            while pending_reads.len() < window.read_count {
                uplink_free_at = uplink_free_at.max(now) + upload_time;
                pending_reads.push_back((now, uplink_free_at + Duration::from_millis(300)));
            }
            let (sent_at, answered_at) = pending_reads.pop_front().unwrap();
            now = answered_at;
            window.record_latency(answered_at - sent_at);
            max_latency = max_latency.max(answered_at - sent_at);
            max_count = max_count.max(window.read_count);
        }
        (max_count, max_latency)
    }

    #[test]
    fn read_window_fills_a_fast_uplink_and_keeps_the_queue_of_a_slow_one_short() {
        let (read_count, _) = simulate_reads(Duration::from_micros(10));
        assert_eq!(read_count, MAX_CONCURRENT_READ_COUNT);
        // A quarter of 256 kbit/s takes 20 ms for a read.
        for upload_ms in [1, 5, 20] {
            let (_, latency) = simulate_reads(Duration::from_millis(upload_ms));
            assert!(
                latency < Duration::from_secs(1),
                "{upload_ms} ms: {latency:?}"
            );
        }
    }
}
