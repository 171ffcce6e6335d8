//! Waits for the answer about one transfer, prints it and saves its receipt.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use dimora_client::{Client, ClientError, OutcomeWatch, Verified};
use dimora_gateway::report::{
    INVALID_TRANSACTION, describe_missing_payment, describe_status, is_invalid_transaction,
};
use dimora_gateway::two_phase::OutcomeWait;
use dimora_types::{
    BankId, Currency, Height, Money, Operation, Query, ReasonCode, ReceiptFile, TransferId,
    TransferKey, TransferRecord, TransferResult, TransferStatus, UnknownReason,
};
use serde::Serialize;

use super::CommonOptions;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::output::{Output, format_bank, print_diagnostic};
use crate::signals::wait_for_interruption;

type Lookup = Verified<Option<TransferRecord>>;

/// One request about one transfer, from its preparation to its report.
pub(super) struct Call {
    pub client: Client,
    pub bank: BankId,
    receipt_file: Option<OutputFile>,
    report: Report,
}

#[derive(Default, Serialize)]
struct Report {
    id: TransferId,
    status: &'static str,
    reason: Option<&'static str>,
    /// The ISO 20022 code with which the payee has rejected the transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    iso_reason: Option<ReasonCode>,
    /// The sum of the transfer's settled returns.
    #[serde(skip_serializing_if = "Option::is_none")]
    returned_amount: Option<String>,
    /// The reason in words.
    message: Option<String>,
    /// The block in which the transfer reached `status`.
    height: Option<Height>,
    is_duplicate: bool,
    /// In a conflict, the status of the first transfer under the id, and why it was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_status: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_reason: Option<&'static str>,
    #[serde(flatten)]
    details: Option<Details>,
}

#[derive(Serialize)]
struct Details {
    payer: String,
    payee: String,
    amount: String,
    currency: Currency,
}

impl Call {
    pub async fn prepare(options: &CommonOptions, id: TransferId) -> Result<Self> {
        let (client, bank) = options.client.create_bank_client().await?;
        let receipt_file = options
            .receipt
            .as_deref()
            .map(|path| OutputFile::create_private_successor(path, |text| is_receipt(text, id)))
            .transpose()?;
        Ok(Self {
            client,
            bank,
            receipt_file,
            report: Report {
                id,
                ..Report::default()
            },
        })
    }

    pub fn describe(&mut self, payer: BankId, payee: BankId, Money { amount, currency }: Money) {
        let [payer, payee] = [payer, payee].map(|bank| format_bank(&self.client.cluster(), bank));
        let amount = amount.format(currency);
        self.report.details = Some(Details {
            payer,
            payee,
            amount,
            currency,
        });
    }

    pub fn set_payee_reason(&mut self, reason: Option<ReasonCode>) {
        self.report.iso_reason = reason;
    }

    /// Must precede the request that finds `key` pending.
    pub fn start_wait(&self, key: TransferKey, timeout: Option<Duration>) -> Option<OutcomeWait> {
        Some(OutcomeWait::new(
            &OutcomeWatch::new(self.client.clone()),
            key,
            timeout?,
        ))
    }

    /// If `result` is pending and the payee decides during `wait`, returns a read that proves it.
    pub async fn wait_for_decision(
        &self,
        key: TransferKey,
        result: TransferResult,
        wait: Option<OutcomeWait>,
    ) -> Option<Lookup> {
        let wait = wait.filter(|_| result.status == TransferStatus::Pending)?;
        let read_decision = async {
            match wait.wait_for_outcome(result.height).await {
                Some(_) => self.client.get_transfer(key).await.map(Some),
                None => Ok(None),
            }
        };
        self.wait_for(read_decision).await.ok()?
    }

    /// Like [`Self::finish`], for a read of the transfer `key`.
    pub fn finish_lookup(
        mut self,
        key: TransferKey,
        answer: Result<Lookup, ClientError>,
        output: Output,
    ) -> CommandResult {
        let not_found = TransferStatus::Unknown(UnknownReason::NotFound);
        let mut result =
            TransferResult::new(not_found, answer.as_ref().map_or(0, Verified::height));
        if let Some(record) = answer.as_ref().ok().and_then(|answer| answer.value) {
            let (amount, currency) = (record.details.amount, record.details.currency);
            if is_invalid_transaction(&record) {
                self.report.reason = Some(INVALID_TRANSACTION.reason);
                self.report.message = Some(INVALID_TRANSACTION.message.into());
            } else {
                self.describe(key.payer, record.details.payee, Money { amount, currency });
            }
            self.report.iso_reason = record.extension.payee_reason;
            self.report.returned_amount = record.extension.returned.map(|it| it.format(currency));
            result = TransferResult::new(record.status, record.height);
        } else if key.payer == self.bank {
            self.report.message = Some(describe_missing_payment("--from"));
        }
        self.finish(answer, |_| result, output)
    }

    /// A signal ends the wait like a timeout, so that the id is still printed.
    pub async fn wait_for<T>(
        &self,
        answer: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        tokio::select! {
            biased;
            Ok(()) = wait_for_interruption() => Err(ClientError::Closed),
            answer = answer => answer,
        }
    }

    pub fn finish<T>(
        self,
        answer: Result<Verified<T>, ClientError>,
        get_result: impl FnOnce(&T) -> TransferResult,
        output: Output,
    ) -> CommandResult {
        let Self {
            mut report,
            receipt_file,
            ..
        } = self;
        let verified = match answer {
            Ok(verified) => verified,
            Err(error) => {
                (report.status, report.reason) = ("unknown", Some(error.reason()));
                report.message = output.is_json.then(|| error.to_string());
                let printed = output.print(&report, &report);
                print_diagnostic(format_args!("error: {error}"));
                printed.map_err(|error| ExitStatus::Unknown.into_error(error))?;
                return Ok(if error.is_outcome_unknown() {
                    ExitStatus::Unknown
                } else {
                    ExitStatus::BadInput
                });
            }
        };
        let TransferResult {
            status,
            height,
            is_duplicate,
            ..
        } = get_result(&verified.value);
        (report.status, report.reason) = (status.as_str(), report.reason.or(status.reason()));
        (report.height, report.is_duplicate) = (Some(height), is_duplicate);
        let description = describe_status(status).map(|(_, message)| message);
        report.message = report.message.or(description);
        report.first_status = status.first_status().map(TransferStatus::as_str);
        report.first_reason = status.first_status().and_then(TransferStatus::reason);
        let receipt = serde_json::to_string_pretty(&verified.to_receipt_file())? + "\n";
        let saved = receipt_file
            .map(|file| file.commit(receipt.as_bytes()))
            .transpose();
        // The request was sent, so a local failure must not look like bad input.
        saved
            .and(output.print(&report, &report))
            .map_err(|error| ExitStatus::Unknown.into_error(format!("{error:#}")))?;
        Ok(status.into())
    }
}

/// Returns true if `text` is a receipt about the transfer `id`.
fn is_receipt(text: &str, id: TransferId) -> bool {
    let operation =
        serde_json::from_str::<ReceiptFile>(text).map(|it| it.request.decode_operation());
    match operation {
        Ok(Operation::Transfers(transfers)) => transfers.iter().any(|it| it.id == id),
        Ok(Operation::Resolve(resolutions)) => resolutions.iter().any(|it| it.key.id == id),
        Ok(Operation::Query {
            query: Query::Transfer(key),
            ..
        }) => key.id == id,
        _ => false,
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.status, self.id)?;
        if let Some(Details {
            payer,
            payee,
            amount,
            currency,
        }) = &self.details
        {
            write!(formatter, ": {amount} {currency} from {payer} to {payee}")?;
        }
        if let Some(height) = self.height {
            write!(formatter, " (block {height})")?;
        }
        if let Some(reason) = self.reason {
            write!(formatter, "\nreason: {reason}")?;
        }
        if let Some(message) = &self.message {
            write!(formatter, ": {message}")?;
        }
        if let Some(code) = self.iso_reason {
            write!(formatter, " ({code})")?;
        }
        if let Some(amount) = &self.returned_amount {
            write!(formatter, "\nreturned: {amount}")?;
        }
        if self.is_duplicate {
            write!(
                formatter,
                "\nAn earlier request decided this, and this one had no effect."
            )?;
        }
        Ok(())
    }
}
