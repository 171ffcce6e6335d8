//! Sends a checked payment file, a bounded window at a time.
//!
//! It keeps no state between runs: the ids are a function of the file, so the ledger answers a
//! second run with the outcomes of the first and executes only what is new.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_client::{Client, ClientError, DetailsKeyring, map_in_parallel, read_wall_clock};
use dimora_types::{Label, Timestamp, TransferId, compute_ciphertext_length, measure_encoded_len};
use futures::future::OptionFuture;
use tokio::task::{AbortHandle, JoinHandle, spawn_blocking};

use super::error::{ImportError, Problem};
use super::id_variants::find_paid_variant;
use super::instruction::Instruction;
use super::new_ids::find_refused_id;
use super::payee_variants::find_ambiguous_payee;
use super::payment_file::{FileFormat, PaymentFile};
use super::transfer_builder::TransferBuilder;
use crate::account::read_suspension;
use crate::banks::BankResolver;
use crate::business_days::add_settlement_days;
use crate::redating::{AmendableTransfer, MAX_RETAINED_LEAD};
use crate::report::{StatusCounts, TransferReport, send_and_report};

/// This many fit in a request, even with the longest references and all repeat checks.
const REQUEST_TRANSFER_COUNT: usize = 1000;
/// A request also ends at about the size that those transfers can have, which a slow link still carries.
const REQUEST_DETAILS_BYTES: usize = 500_000;
const MAX_PENDING_REQUEST_COUNT: usize = 8;
/// For how many timeouts a request that the nodes refuse as overloaded is submitted again. Each run starts at the
/// first row, and on a cold id index the nodes admit one request of paid rows in about 35 s.
const OVERLOAD_TIMEOUT_FACTOR: u32 = 60;

#[derive(Debug, thiserror::Error)]
pub enum SubmissionError {
    #[error(transparent)]
    File(#[from] ImportError),
    #[error("the lookup of bank {:?} failed", alias.as_str())]
    Lookup { alias: Label, source: ClientError },
    #[error("a read of the ledger failed")]
    Read(#[source] ClientError),
    #[error("the customer details cannot be encrypted")]
    DetailsSecret(#[source] ClientError),
}

struct PendingRequest {
    instructions: Vec<Instruction>,
    byte_count: usize,
    /// The bytes of the requests that were unanswered when it was sent, itself included.
    concurrent_bytes: usize,
    /// The task returns the reports, and the time that they took.
    task: JoinHandle<(Vec<TransferReport>, Duration)>,
    /// The task of a dropped submission would keep its request in the client's upload queue.
    _abort_guard: AbortGuard,
}

/// A request that has its reports. They get their settlement days while later requests are sent.
struct AnsweredRequest {
    instructions: Vec<Instruction>,
    task: JoinHandle<Vec<TransferReport>>,
    _abort_guard: AbortGuard,
}

struct AbortGuard(AbortHandle);

impl Drop for AbortGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub struct Submission {
    keyring: DetailsKeyring,
    instructions: Box<dyn Iterator<Item = io::Result<Instruction>> + Send>,
    builder: Arc<TransferBuilder>,
    pending_requests: VecDeque<PendingRequest>,
    /// They precede `pending_requests` in the file.
    answered_requests: VecDeque<AnsweredRequest>,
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
        let payees = file
            .agents
            .resolve_payees(&banks.for_call(), format)
            .await?;
        let head_offices = banks.find_head_offices(payees.values().copied().collect());
        let head_offices = head_offices.await.map_err(SubmissionError::Read)?;
        let task = spawn_blocking(move || {
            let builder =
                TransferBuilder::new(&mut file, payees, head_offices, default_time, id_window)?;
            io::Result::Ok((file, builder))
        });
        let (mut file, builder) =
            (task.await.map_err(io::Error::from).flatten()).map_err(ImportError::from)?;
        let client = banks.client();
        let mut spool_error = None;
        let has_details = file.has_details;
        let find_problem = async {
            if has_details {
                let payees: Vec<_> = builder.payees.values().copied().collect();
                let keyring = banks.keyring();
                futures::try_join!(keyring.set_up_key(), keyring.get_keys(&payees))?;
            }
            if format == FileFormat::Csv
                && let Some(problem) =
                    find_ambiguous_payee(client, file.agents.payee_positions(), &builder.payees)
                        .await?
            {
                return Ok(Some(problem));
            }
            let problem = find_paid_variant(client, &file.samples, &builder.payees).await?;
            if problem.is_some() || file.get_new_id_error().is_none() {
                return Ok(problem);
            }
            let options = file.options.clone();
            let mut keep_error = |error| spool_error = Some(error);
            let instructions = file.read_instructions().map_err(&mut keep_error);
            let instructions = instructions.into_iter().flatten();
            let instructions = instructions.map_while(|item| item.map_err(&mut keep_error).ok());
            find_refused_id(client, instructions, &builder, &options).await
        };
        let stop_cause = tokio::select! {
            biased;
            result = find_problem => match result {
                Ok(Some((position, problem))) => {
                    return Err(problem.at(format.get_location(position)).into());
                }
                Ok(None) => None,
                Err(
                    error @ (ClientError::DetailsSecretFile { .. }
                    | ClientError::DetailsKeyMissing { .. }),
                ) => return Err(SubmissionError::DetailsSecret(error)),
                Err(error) if has_details => {
                    Some(format!("the lookup of the details keys failed: {error}"))
                }
                Err(error) => Some(format!("the lookup of its ids failed: {error}")),
            },
            cause = cancellation => Some(cause.to_owned()),
        };
        if let Some(error) = spool_error {
            return Err(ImportError::from(error).into());
        }
        let mut submission = Self {
            keyring: banks
                .keyring()
                .with_overload_retries_for(banks.client().timeout() * OVERLOAD_TIMEOUT_FACTOR),
            instructions: Box::new(file.into_instructions().map_err(ImportError::from)?),
            builder: builder.into(),
            pending_requests: VecDeque::new(),
            answered_requests: VecDeque::new(),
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
        let answer = self.wait_for_reports().await?;
        let (instructions, reports) = if let Some(answer) = answer {
            answer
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

    /// Keeps the window full until the oldest request has its reports. Returns `None` if there is none.
    async fn wait_for_reports(
        &mut self,
    ) -> io::Result<Option<(Vec<Instruction>, Vec<TransferReport>)>> {
        loop {
            while self.stop_message.is_none()
                && self.pending_requests.len() < MAX_PENDING_REQUEST_COUNT
                && count_bytes(self.pending_requests.iter()) <= self.window_bytes
                && let Some(instructions) = self.read_instructions()?
            {
                self.send_request(instructions).await?;
            }
            let has_room = self.answered_requests.len() < MAX_PENDING_REQUEST_COUNT;
            let answered = self.answered_requests.front_mut().map(|it| &mut it.task);
            let pending = self.pending_requests.front_mut().filter(|_| has_room);
            tokio::select! {
                biased;
                Some(reports) = OptionFuture::from(answered) => {
                    let request = self.answered_requests.pop_front();
                    return Ok(request.map(|it| it.instructions).zip(Some(reports?)));
                }
                Some(answer) = OptionFuture::from(pending.map(|it| &mut it.task)) => {
                    let (reports, latency) = answer?;
                    self.handle_answer(reports, latency);
                }
                else => return Ok(None),
            }
        }
    }

    /// `reports` are those of the oldest pending request, which has taken `latency`.
    fn handle_answer(&mut self, mut reports: Vec<TransferReport>, latency: Duration) {
        let request = (self.pending_requests.pop_front()).expect("its task has answered");
        let (client, format) = (self.keyring.client().clone(), self.builder.format);
        self.window_bytes =
            compute_window_bytes(request.concurrent_bytes, latency, client.timeout());
        if reports.iter().any(|report| report.failure.is_some()) {
            self.stop_sending("an earlier request got no receipt");
        }
        let task = tokio::spawn(async move {
            if format == FileFormat::Iso20022 {
                add_settlement_days(&client, reports.iter_mut().collect()).await;
            }
            reports
        });
        self.answered_requests.push_back(AnsweredRequest {
            instructions: request.instructions,
            _abort_guard: AbortGuard(task.abort_handle()),
            task,
        });
    }

    fn read_instructions(&mut self) -> io::Result<Option<Vec<Instruction>>> {
        let mut instructions = Vec::new();
        let mut details_bytes = 0;
        while instructions.len() < REQUEST_TRANSFER_COUNT
            && details_bytes < REQUEST_DETAILS_BYTES
            && let Some(instruction) = self.instructions.next().transpose()?
        {
            details_bytes += measure_sealed_details(&instruction);
            instructions.push(instruction);
        }
        Ok((!instructions.is_empty()).then_some(instructions))
    }

    async fn send_request(&mut self, instructions: Vec<Instruction>) -> io::Result<()> {
        let builder = self.builder.clone();
        let pairs = map_in_parallel(instructions, move |it| (builder.build_transfer(&it), it));
        let pairs = pairs.await.map_err(io::Error::other)?;
        let (items, instructions): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
        let byte_count = items
            .iter()
            .map(|it| measure_encoded_len(&it.transfer))
            .chain(instructions.iter().map(measure_sealed_details))
            .sum();
        let keyring = self.keyring.clone();
        let unanswered_requests =
            (self.pending_requests.iter()).filter(|it| !it.task.is_finished());
        let concurrent_bytes = count_bytes(unanswered_requests) + byte_count;
        let sent_at = Instant::now();
        let task = tokio::spawn(async move {
            let reports = send_unless_suspended(&keyring, items).await;
            (reports, sent_at.elapsed())
        });
        self.pending_requests.push_back(PendingRequest {
            instructions,
            byte_count,
            concurrent_bytes,
            _abort_guard: AbortGuard(task.abort_handle()),
            task,
        });
        Ok(())
    }
}

fn measure_sealed_details(instruction: &Instruction) -> usize {
    let reference_length = instruction.reference.as_bytes().len();
    (instruction.details.as_ref()).map_or(0, |json| {
        compute_ciphertext_length(json.len() + reference_length)
    })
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

async fn send_unless_suspended(
    keyring: &DetailsKeyring,
    items: Vec<AmendableTransfer>,
) -> Vec<TransferReport> {
    // Past the record limit, a time in the future would block the bank until then.
    let now = read_wall_clock();
    if items.iter().any(|item| item.transfer.created_at > now)
        && let Some(report) = check_suspension(keyring.client()).await
    {
        let copy_report = |item: &AmendableTransfer| TransferReport {
            id: item.transfer.id,
            ..report.clone()
        };
        return items.iter().map(copy_report).collect();
    }
    send_and_report(keyring, items).await.0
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

    #[tokio::test]
    async fn dropped_guard_drops_the_future_of_its_task() {
        let task = tokio::spawn(tokio::time::sleep(Duration::from_secs(60)));
        drop(AbortGuard(task.abort_handle()));
        assert!(task.await.unwrap_err().is_cancelled());
    }
}
