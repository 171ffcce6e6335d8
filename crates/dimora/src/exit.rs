//! Exit codes. An error exits with [`ExitStatus::BadInput`] unless its type says otherwise.

use dimora_client::ClientError;
use dimora_types::TransferStatus;

pub type CommandResult = anyhow::Result<ExitStatus>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    Success = 0,
    /// The ledger rejected the operation, or a verification failed.
    Rejected = 1,
    BadInput = 2,
    /// The outcome is unknown, or the cluster is unavailable.
    Unknown = 3,
    /// An id belongs to a transfer with other details. Callers retry after `Unknown` and use a new
    /// id after `Rejected`, and neither is right here.
    Conflict = 4,
}

/// An error that chooses its exit status.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct StatusError {
    status: ExitStatus,
    message: String,
}

impl ExitStatus {
    /// Returns an error that exits with this status.
    pub fn into_error(self, message: impl ToString) -> anyhow::Error {
        StatusError {
            status: self,
            message: message.to_string(),
        }
        .into()
    }

    pub fn from_error(error: &anyhow::Error) -> Self {
        let status = error.chain().find_map(|cause| {
            let client_status = cause.downcast_ref::<ClientError>().map(Self::from);
            client_status.or(cause
                .downcast_ref::<StatusError>()
                .map(|error| error.status))
        });
        status.unwrap_or(Self::BadInput)
    }
}

impl From<&ClientError> for ExitStatus {
    fn from(error: &ClientError) -> Self {
        match error {
            ClientError::InvalidAnswer(_) => Self::Rejected,
            _ if error.is_pruned() || error.is_retryable() => Self::Unknown,
            _ => Self::BadInput,
        }
    }
}

impl From<TransferStatus> for ExitStatus {
    fn from(status: TransferStatus) -> Self {
        match status {
            TransferStatus::Settled | TransferStatus::Pending => Self::Success,
            TransferStatus::Rejected(_) => Self::Rejected,
            TransferStatus::Unknown(_) => Self::Unknown,
            TransferStatus::Conflict(_) | TransferStatus::CheckConflict(..) => Self::Conflict,
        }
    }
}
