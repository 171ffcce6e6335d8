//! What the holder of a rolled-back receipt should do.
//!
//! The new era decides each id anew. A bank may have paid a rejected transfer under another id, so only
//! one that had settled is safe to send again.

use dimora_types::{
    BlockCertificateError, Decision, Height, Operation, Outcome, ReceiptError, ReceiptFile,
    ReceiptFileError, TransferId, TransferResult, TransferStatus, decode,
};
use serde::Serialize;

#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct RolledBackReceipt {
    cause: ReceiptFileError,
    outcome: Outcome,
    pub items: Vec<ItemAdvice>,
}

#[derive(Debug, Serialize)]
pub struct ItemAdvice {
    id: TransferId,
    former_status: &'static str,
    former_reason: Option<&'static str>,
    action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Action {
    /// A block up to the base has decided it.
    None,
    Resend,
    /// It was pending, and the receipt does not show how that ended.
    ResendUnlessEnded,
    DoNotResend,
}

impl Action {
    /// `decision` is set for a payee's answer to a pending transfer.
    fn select(result: &TransferResult, decision: Option<&Decision>, base_height: Height) -> Self {
        let is_refusal = decision.is_some_and(|it| *it != Decision::Accept);
        match result.status {
            TransferStatus::Settled if result.is_duplicate && result.height <= base_height => {
                Self::None
            }
            TransferStatus::Settled if !is_refusal => Self::Resend,
            TransferStatus::Rejected(_) if is_refusal => Self::Resend,
            TransferStatus::Pending => Self::ResendUnlessEnded,
            _ => Self::DoNotResend,
        }
    }

    fn describe(self) -> &'static str {
        match self {
            Self::None => "that stays true",
            Self::Resend => "send this request's item again under the same id",
            Self::ResendUnlessEnded => {
                "send it again under the same id, unless it then expired or its payee refused it"
            }
            Self::DoNotResend => {
                "do not resend it, since it could now settle beside a payment that has replaced it"
            }
        }
    }
}

impl RolledBackReceipt {
    /// Returns `cause` with advice if it says that `file` is genuine and rolled back, and otherwise unchanged.
    pub fn convert_error(cause: ReceiptFileError, file: &ReceiptFile) -> anyhow::Error {
        let (
            ReceiptFileError::Receipt(ReceiptError::Certificate(
                BlockCertificateError::RolledBack { base_height, .. },
            )),
            Ok(outcome),
        ) = (&cause, decode::<Outcome>(&file.outcome))
        else {
            return cause.into();
        };
        let requested: Vec<_> = match file.request.decode_operation() {
            Operation::Resolve(resolutions) => (resolutions.iter())
                .map(|it| (it.key.id, Some(it.decision)))
                .collect(),
            _ => file.transfers.iter().map(|it| (it.id, None)).collect(),
        };
        let results = match &outcome {
            Outcome::Transfers(results) => results.as_slice(),
            _ => &[],
        };
        let items = (requested.iter().zip(results)).map(|((id, decision), result)| ItemAdvice {
            id: *id,
            former_status: result.status.as_str(),
            former_reason: result.status.reason(),
            action: Action::select(result, decision.as_ref(), *base_height),
        });
        let items = items.collect();
        Self {
            cause,
            outcome,
            items,
        }
        .into()
    }

    /// Returns the text that follows the error's message.
    pub fn format_advice(&self) -> String {
        if let Outcome::Admin(_) = self.outcome {
            return "; the era may have repeated the command, so sign it anew only if `dimora ledger \
                    commands` does not list it as executed"
                .to_owned();
        }
        let format_item = |item: &ItemAdvice| {
            let reason = (item.former_reason.map(|it| format!(" ({it})"))).unwrap_or_default();
            let (id, status, advice) = (item.id, item.former_status, item.action.describe());
            format!("\n{id} was {status}{reason}: {advice}")
        };
        self.items.iter().map(format_item).collect()
    }
}
