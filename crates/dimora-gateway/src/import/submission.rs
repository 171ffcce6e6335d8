//! Sends a checked payment file, a bounded window at a time.
//!
//! It keeps no state between runs: the ids are a function of the file, so the ledger answers a
//! second run with the outcomes of the first and executes only what is new.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_client::{Client, ClientError, read_wall_clock};
use dimora_types::{BankId, Label, Timestamp, Transfer, TransferId, TransferResult};
use tokio::task::JoinHandle;

use super::customers::{build_customer_record, compare_customers};
use super::dates::{choose_creation_time, get_id_time};
use super::error::{ImportError, Problem};
use super::id_variants::find_paid_variant;
use super::instruction::Instruction;
use super::options::ImportOptions;
use super::payee_variants::find_ambiguous_payee;
use super::payment_file::{FileFormat, PaymentFile};
use crate::account::read_suspension;
use crate::banks::BankResolver;
use crate::redating::{AmendableTransfer, MAX_RETAINED_LEAD, send_transfers_with_redating};
use crate::report::{StatusCounts, TransferReport};

/// This many fit in a request, even with the longest references and their customer records.
const REQUEST_TRANSFER_COUNT: usize = 1000;
const MAX_PENDING_REQUEST_COUNT: usize = 8;
/// About the size of a transfer without its reference.
const TRANSFER_BYTES: usize = 48;

#[derive(Debug, thiserror::Error)]
pub enum SubmissionError {
    #[error(transparent)]
    File(#[from] ImportError),
    #[error("the lookup of bank {:?} failed", alias.as_str())]
    Lookup { alias: Label, source: ClientError },
}

struct PendingRequest {
    instructions: Vec<Instruction>,
    byte_count: usize,
    /// The bytes of the requests that were unanswered when it was sent, itself included.
    concurrent_bytes: usize,
    /// The task returns the reports, and the time that they took.
    task: JoinHandle<(Vec<TransferReport>, Duration)>,
}

pub struct Submission {
    client: Client,
    instructions: Box<dyn Iterator<Item = io::Result<Instruction>> + Send>,
    payees: HashMap<Label, BankId>,
    options: ImportOptions,
    default_time: Timestamp,
    id_window: Duration,
    pending_requests: VecDeque<PendingRequest>,
    /// Another request is sent while `pending_requests` have no more bytes than this.
    window_bytes: usize,
    /// Once it is set, the rest of the file is reported as not sent, with this message.
    stop_message: Option<Arc<str>>,
    counts: StatusCounts,
}

impl Submission {
    /// Resolves every payee, and pays nothing yet. `default_time` is the creation time of a
    /// transfer for which neither the file nor its options have a date.
    pub async fn prepare(
        banks: &BankResolver,
        file: PaymentFile,
        default_time: Timestamp,
    ) -> Result<Self, SubmissionError> {
        Self::prepare_until(banks, file, default_time, std::future::pending()).await
    }

    /// Like [`Self::prepare`]. If `cancellation` returns a cause before the lookups of the ids have
    /// ended, the whole file is reported as not sent.
    pub async fn prepare_until(
        banks: &BankResolver,
        mut file: PaymentFile,
        default_time: Timestamp,
        cancellation: impl Future<Output = &'static str>,
    ) -> Result<Self, SubmissionError> {
        let (format, id_window) = (file.format(), banks.client().cluster().id_window());
        if let Some((dates, position)) = file.latest_dates
            && dates.choose_time(id_window) > read_wall_clock().saturating_add(MAX_RETAINED_LEAD)
            && file.options.created_at.is_none()
            && !file.options.allow_old_file
        {
            return Err(Problem::CoarseDate.at(format.get_location(position)).into());
        }
        let payees = file.agents.resolve_payees(banks, format).await?;
        let (client, positions) = (banks.client(), file.agents.payee_positions());
        let find_problem = async {
            if format == FileFormat::Csv
                && let Some(problem) = find_ambiguous_payee(client, positions, &payees).await?
            {
                return Ok(Some(problem));
            }
            find_paid_variant(client, &file.samples, &payees).await
        };
        let stop_cause = tokio::select! {
            biased;
            result = find_problem => match result {
                Ok(Some((position, problem))) => {
                    return Err(problem.at(format.get_location(position)).into());
                }
                Ok(None) => None,
                Err(error) => Some(format!("the lookup of its ids failed: {error}")),
            },
            cause = cancellation => Some(cause.to_owned()),
        };
        let mut submission = Self {
            client: banks.client().clone(),
            options: file.options.clone(),
            instructions: Box::new(file.into_instructions().map_err(ImportError::from)?),
            payees,
            default_time,
            id_window,
            pending_requests: VecDeque::new(),
            window_bytes: 0,
            stop_message: None,
            counts: StatusCounts::default(),
        };
        if let Some(cause) = stop_cause {
            submission.stop_sending(&cause);
        }
        Ok(submission)
    }

    /// The totals of the reports returned so far.
    pub fn counts(&self) -> &StatusCounts {
        &self.counts
    }

    /// The requests that were sent still get their reports.
    pub fn stop_sending(&mut self, cause: &str) {
        (self.stop_message).get_or_insert_with(|| format!("not sent, because {cause}").into());
    }

    /// Sends more of the file and returns the next reports, in file order, or `None` at its end.
    pub async fn send_next_requests(
        &mut self,
    ) -> io::Result<Option<Vec<(Instruction, TransferReport)>>> {
        while self.stop_message.is_none()
            && self.pending_requests.len() < MAX_PENDING_REQUEST_COUNT
            && count_bytes(self.pending_requests.iter()) <= self.window_bytes
            && let Some(instructions) = self.read_instructions()?
        {
            self.send_request(instructions);
        }
        let (instructions, reports) = if let Some(request) = self.pending_requests.pop_front() {
            let (reports, latency) = request.task.await?;
            self.window_bytes =
                compute_window_bytes(request.concurrent_bytes, latency, self.client.timeout());
            if reports.iter().any(|report| report.failure.is_some()) {
                self.stop_sending("an earlier request got no receipt");
            }
            (request.instructions, reports)
        } else if let Some(instructions) = self.read_instructions()? {
            let message = self.stop_message.clone().unwrap_or_default();
            let report = |item: &Instruction| {
                TransferReport::from_failure(item.id, "not_sent", message.clone())
            };
            let reports = instructions.iter().map(report).collect();
            (instructions, reports)
        } else {
            return Ok(None);
        };
        reports
            .iter()
            .for_each(|report| self.counts.add_report(report));
        Ok(Some(instructions.into_iter().zip(reports).collect()))
    }

    fn read_instructions(&mut self) -> io::Result<Option<Vec<Instruction>>> {
        let instructions = self.instructions.by_ref().take(REQUEST_TRANSFER_COUNT);
        let instructions = instructions.collect::<io::Result<Vec<_>>>()?;
        Ok((!instructions.is_empty()).then_some(instructions))
    }

    /// It depends on no clock, so that a repeat after the id window pays nothing.
    fn get_creation_time(&self, instruction: &Instruction) -> Timestamp {
        if self.options.allow_old_file {
            return self.options.created_at.unwrap_or(self.default_time);
        }
        let file_time = (instruction.dates).map(|it| it.choose_time(self.id_window));
        let stated_time = file_time.into_iter().chain(self.options.created_at).min();
        choose_creation_time(
            instruction.id,
            instruction.id_form,
            stated_time,
            self.default_time,
        )
    }

    fn send_request(&mut self, instructions: Vec<Instruction>) {
        let build_transfer = |item: &Instruction| Transfer {
            reference: item.reference.clone(),
            ..Transfer::new(
                item.id,
                self.payees[&item.payee],
                item.amount,
                item.currency,
                self.get_creation_time(item),
            )
        };
        let mut transfers: Vec<_> = instructions.iter().map(build_transfer).collect();
        // A record follows its transfer, so that the record limit never admits the record alone.
        let digests: Vec<_> = instructions.iter().map(|it| it.customer_digest).collect();
        let records = (transfers.iter().zip(&digests))
            .filter_map(|(transfer, digest)| Some(build_customer_record(transfer, (*digest)?)));
        transfers.extend(records.collect::<Vec<_>>());
        // A date of the file has begun, whereas an option or an id can be in the future.
        let is_stated = |(transfer, item): &(&Transfer, &Instruction)| {
            let id_time = get_id_time(item.id, item.id_form, transfer.created_at);
            [self.options.created_at, id_time].contains(&Some(transfer.created_at))
        };
        let stated_times: HashSet<_> = (transfers.iter().zip(&instructions).filter(is_stated))
            .map(|(transfer, _)| transfer.created_at)
            .collect();
        let ids: Vec<_> = instructions.iter().map(|item| item.id).collect();
        let sizes = (transfers.iter()).map(|it| TRANSFER_BYTES + it.reference.as_str().len());
        let byte_count = sizes.sum();
        let client = self.client.clone();
        let aliases: Vec<_> = instructions.iter().map(|it| it.payee.clone()).collect();
        let send = async move {
            // Past the record limit, a time in the future would block the bank until then.
            let now = read_wall_clock();
            if transfers.iter().any(|it| it.created_at > now)
                && let Some(report) = check_suspension(&client).await
            {
                let reports = ids.into_iter().map(|id| TransferReport {
                    id,
                    ..report.clone()
                });
                return reports.collect();
            }
            let items =
                (transfers.into_iter().zip(aliases.iter().cycle())).map(|(transfer, alias)| {
                    let mut item = AmendableTransfer::new(transfer, alias.as_str());
                    item.is_due = !stated_times.contains(&item.transfer.created_at);
                    item
                });
            let results = (send_transfers_with_redating(&client, items.collect()).await).results;
            build_reports(&ids, &digests, &results)
        };
        let unanswered_requests =
            (self.pending_requests.iter()).filter(|it| !it.task.is_finished());
        let concurrent_bytes = count_bytes(unanswered_requests) + byte_count;
        let sent_at = Instant::now();
        let task = tokio::spawn(async move { (send.await, sent_at.elapsed()) });
        self.pending_requests.push_back(PendingRequest {
            instructions,
            byte_count,
            concurrent_bytes,
            task,
        });
    }
}

fn count_bytes<'a>(requests: impl Iterator<Item = &'a PendingRequest>) -> usize {
    requests.map(|request| request.byte_count).sum()
}

/// A request's timeout includes its wait behind the others on the bank's link. So this returns how
/// many bytes fit in a third of `timeout`, if `concurrent_bytes` took `latency`, and at most twice
/// as many. The rest of the timeout is for the request that exceeds the window, and for resends.
fn compute_window_bytes(concurrent_bytes: usize, latency: Duration, timeout: Duration) -> usize {
    (concurrent_bytes as f64 * (timeout / 3).div_duration_f64(latency).min(2.0)) as usize
}

/// Returns the report for transfers that are not sent, unless the bank is known not to be suspended.
async fn check_suspension(client: &Client) -> Option<TransferReport> {
    match read_suspension(client).await {
        Ok(answer) => answer.value.then(|| {
            let message = "not sent, because the bank is suspended".into();
            TransferReport::from_failure(TransferId::default(), "not_sent", message)
        }),
        Err(error) => Some(TransferReport::from_error(TransferId::default(), &error)),
    }
}

/// `results` has those of the transfers `ids`, and then one for each customer digest.
fn build_reports(
    ids: &[TransferId],
    digests: &[Option<u32>],
    results: &[Result<TransferResult, Arc<ClientError>>],
) -> Vec<TransferReport> {
    let mut record_results = results[ids.len()..].iter();
    let mut reports = Vec::with_capacity(ids.len());
    for ((id, digest), result) in ids.iter().zip(digests).zip(results) {
        reports.push(match (result, digest.and_then(|_| record_results.next())) {
            (Ok(result), Some(Ok(record_result))) => {
                TransferReport::from_result(*id, &compare_customers(*result, record_result))
            }
            // Beside a result, a record fails only if it had no outcome, and so no other customers.
            _ => TransferReport::from_call_result(*id, result),
        });
    }
    reports
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_fills_a_fast_link_and_never_exceeds_the_timeout_on_a_slow_one() {
        let timeout = Duration::from_secs(10);
        for (bytes_per_ms, expected_counts) in [(125, [8, 1]), (250, [8, 2]), (100_000, [8, 8])] {
            let mut window_bytes = 0;
            // The longest references follow short ones.
            for (request_bytes, expected) in [54_000, 608_000].into_iter().zip(expected_counts) {
                let mut count = 0;
                for _ in 0..10 {
                    count = MAX_PENDING_REQUEST_COUNT.min(window_bytes / request_bytes + 1);
                    let byte_count = count * request_bytes;
                    let latency = Duration::from_millis((byte_count / bytes_per_ms) as u64);
                    assert!(
                        latency < timeout,
                        "{count} requests of {request_bytes} bytes"
                    );
                    window_bytes = compute_window_bytes(byte_count, latency, timeout);
                }
                assert_eq!(count, expected, "{bytes_per_ms} bytes/ms");
            }
        }
    }
}
