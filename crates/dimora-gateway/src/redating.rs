//! Sends a transfer a second time if its first answer depends on when it was sent.
//!
//! Every attempt is first sent with the creation time that its input determines. A receipt with
//! `record_limit` or `created_in_future` proves that the id has no outcome, and that this time is
//! not before the id window. The transfer is then sent again, dated by ledger time. Its record
//! outlasts the id window of the first time: after `record_limit` because it is dated later, and
//! after `created_in_future` because the ledger has retained the id for that time. The ledger also
//! answers `record_limit` to the later new transfers of that request, so the resend keeps their order.
//!
//! A branch's BIC names its head office until the branch registers, so a conflict with an earlier
//! transfer may be a true repeat. It is sent again to the head office, which pays nothing because
//! its id has an outcome. So is a CSV row without its digest, if the earlier transfer has none.

use std::sync::Arc;
use std::time::Duration;

use dimora_client::{Client, ClientError, DetailsKeyring, NoteCipher, Payment, Verified};
use dimora_types::{
    BankId, ClusterFile, ConflictReason, FirstStatus, PayerNote, Timestamp, Transfer,
    TransferResult, TransferStatus, UnknownReason, compute_ciphertext_length,
    count_fitting_lengths, is_bic, measure_encoded_len,
};

use crate::account::read_suspension;
use crate::identity::is_registered_since;
use crate::time::MAX_CLOCK_LEAD;

const RECORD_LIMIT: TransferStatus = TransferStatus::Unknown(UnknownReason::RecordLimit);

/// The ledger retains the id of any number of transfers that are dated this far ahead.
pub const MAX_RETAINED_LEAD: Duration = Duration::from_hours(24);

/// The hash, the two key numbers and the length that precede a ciphertext.
const MAX_DETAILS_HEADER_BYTES: usize = 32 + 5 + 5 + 2;

/// A transfer, and what a second request may change in it.
#[derive(Clone)]
pub struct AmendableTransfer {
    pub transfer: Transfer,
    /// The plaintext of its customer details. Each request seals them anew.
    pub details: Option<Arc<[u8]>>,
    /// The plaintext of its note.
    pub(crate) note: Option<PayerNote>,
    /// True if its creation time is only an upper bound, and no order to wait.
    pub is_due: bool,
    /// True if it may repeat a transfer that has no digest, since its own has only a day.
    pub is_digest_optional: bool,
    /// True if a BIC names the payee.
    has_bic: bool,
    /// See [`crate::banks::BankResolver::find_head_office`].
    head_office: Option<BankId>,
}

impl AmendableTransfer {
    /// `payee_alias` is the input that named the payee of `transfer`, and `head_office` is that payee's.
    pub fn new(transfer: Transfer, payee_alias: &str, head_office: Option<BankId>) -> Self {
        Self {
            transfer,
            details: None,
            note: None,
            is_due: false,
            is_digest_optional: false,
            has_bic: is_bic(&payee_alias.to_ascii_uppercase()),
            head_office,
        }
    }

    /// Returns an upper bound of its length in a request.
    pub(crate) fn measure_sealed_length(&self) -> usize {
        let reference_length = self.transfer.reference.as_bytes().len();
        let details_length = (self.details.as_ref()).map_or(0, |details| {
            MAX_DETAILS_HEADER_BYTES + compute_ciphertext_length(details.len() + reference_length)
        });
        let note_length = self.note.as_ref().map_or(0, measure_encoded_len);
        measure_encoded_len(&self.transfer) + details_length + note_length
    }

    fn build_payment(&self, amendment: Option<Transfer>, cipher: Option<&NoteCipher>) -> Payment {
        let mut transfer = amendment.unwrap_or_else(|| self.transfer.clone());
        if let Some((cipher, note)) = cipher.zip(self.note) {
            transfer.note = Some(cipher.apply_keystream(transfer.id, note).into());
        }
        Payment {
            transfer,
            details: self.details.clone(),
        }
    }

    /// Returns what to send after the transfer got `result`, if anything.
    fn build_amendment(
        &self,
        result: &TransferResult,
        times: RedatingTimes,
        cluster: &ClusterFile,
    ) -> Option<Transfer> {
        let first_time = self.transfer.created_at;
        let created_at = match result.status {
            TransferStatus::Conflict(first_status) if self.has_bic => {
                let payee = self.head_office?;
                // The height is then that of the decision, which may follow the registration.
                let is_decided = self.transfer.is_two_phase && first_status != FirstStatus::Pending;
                let may_be_repeat =
                    is_decided || is_registered_since(cluster, self.transfer.payee, result.height);
                return may_be_repeat.then(|| Transfer {
                    payee,
                    ..self.transfer.clone()
                });
            }
            TransferStatus::CheckConflict(ConflictReason::CustomersUnknown, _)
                if self.is_digest_optional =>
            {
                let mut transfer = self.transfer.clone();
                transfer.repeat_checks.customer_digest = None;
                return Some(transfer);
            }
            RECORD_LIMIT => times.after_record_limit.filter(|time| first_time < *time),
            TransferStatus::Unknown(UnknownReason::CreatedInFuture) => Some(times.ledger_time)
                .filter(|time| self.is_due && first_time <= time.saturating_add(MAX_RETAINED_LEAD)),
            _ => None,
        }?;
        Some(Transfer {
            created_at,
            ..self.transfer.clone()
        })
    }
}

#[derive(Clone, Copy)]
struct RedatingTimes {
    /// The time of the first receipt.
    ledger_time: Timestamp,
    /// The latest creation time that executes now, since a fast clock can have closed earlier ones.
    /// It is `None` if the bank may be suspended, because a request would then close that time too.
    after_record_limit: Option<Timestamp>,
}

impl RedatingTimes {
    /// `results` are those of a receipt at `ledger_time`.
    async fn read(client: &Client, results: &[TransferResult], ledger_time: Timestamp) -> Self {
        let mut after_record_limit = None;
        if results.iter().any(|result| result.status == RECORD_LIMIT)
            && let Ok(suspension) = read_suspension(client).await
            && !suspension.value
        {
            after_record_limit = Some(suspension.receipt.time().saturating_add(MAX_CLOCK_LEAD));
        }
        Self {
            ledger_time,
            after_record_limit,
        }
    }
}

/// Sends one transfer, and once more if its answer calls for an amendment. The answer has one result.
pub async fn send_transfer_with_redating(
    keyring: &DetailsKeyring,
    item: AmendableTransfer,
) -> Result<Verified<Vec<TransferResult>>, ClientError> {
    let client = keyring.client();
    let cipher = item.note.and_then(|_| keyring.set_up_note_cipher());
    let answer = keyring
        .send_payments(vec![item.build_payment(None, cipher.as_ref())])
        .await?;
    let times = RedatingTimes::read(client, &answer.value, answer.receipt.time()).await;
    match item.build_amendment(&answer.value[0], times, &client.cluster()) {
        None => Ok(answer),
        amendment => {
            keyring
                .send_payments(vec![item.build_payment(amendment, cipher.as_ref())])
                .await
        }
    }
}

/// Returns how many of the first `items` fit in one request.
pub(crate) fn count_fitting_items<'a>(items: impl Iterator<Item = &'a AmendableTransfer>) -> usize {
    count_fitting_lengths(items.map(AmendableTransfer::measure_sealed_length))
}

pub(crate) struct CallResults {
    /// One for each transfer. An error is that of the last request that could have decided it.
    pub results: Vec<Result<TransferResult, Arc<ClientError>>>,
    /// The last answer that has arrived.
    pub answer: Option<Verified<Vec<TransferResult>>>,
}

/// Sends `items` as one request, and all of them once more if one needs an amendment, so that one
/// receipt has every status. If that second request fails, the others keep their first results.
pub(crate) async fn send_transfers_with_redating(
    keyring: &DetailsKeyring,
    items: Vec<AmendableTransfer>,
) -> CallResults {
    let client = keyring.client();
    let first_note = items.iter().find_map(|item| item.note);
    let cipher = first_note.and_then(|_| keyring.set_up_note_cipher());
    let payments = (items.iter()).map(|item| item.build_payment(None, cipher.as_ref()));
    let first_answer = match keyring.send_payments(payments.collect()).await {
        Ok(answer) => answer,
        Err(error) => {
            return CallResults {
                results: vec![Err(Arc::new(error)); items.len()],
                answer: None,
            };
        }
    };
    let times = RedatingTimes::read(client, &first_answer.value, first_answer.receipt.time()).await;
    let cluster = client.cluster();
    let amendments: Vec<_> = (items.iter().zip(&first_answer.value))
        .map(|(item, result)| item.build_amendment(result, times, &cluster))
        .collect();
    let mut results: Vec<_> = first_answer.value.iter().copied().map(Ok).collect();
    if amendments.iter().all(Option::is_none) {
        return CallResults {
            results,
            answer: Some(first_answer),
        };
    }
    let payments = (items.iter().zip(&amendments))
        .map(|(item, amendment)| item.build_payment(amendment.clone(), cipher.as_ref()));
    let answer = match keyring.send_payments(payments.collect()).await {
        Ok(answer) => {
            let pairs = first_answer.value.iter().zip(&answer.value);
            results = pairs.map(|pair| Ok(merge_results(pair))).collect();
            answer
        }
        Err(error) => {
            let error = Arc::new(error);
            for (result, amendment) in results.iter_mut().zip(amendments) {
                if amendment.is_some() {
                    *result = Err(error.clone());
                }
            }
            first_answer
        }
    };
    CallResults {
        results,
        answer: Some(answer),
    }
}

/// What the first request decided is no duplicate of the call.
fn merge_results((first, second): (&TransferResult, &TransferResult)) -> TransferResult {
    let is_decided = !matches!(first.status, TransferStatus::Unknown(_)) && !first.is_duplicate;
    TransferResult {
        is_duplicate: second.is_duplicate && !is_decided,
        ..*second
    }
}
