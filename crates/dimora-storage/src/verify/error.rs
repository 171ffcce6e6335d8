//! Why a directory or a backup fails its verification or its restore.

use dimora_ledger::InvariantError;
use dimora_types::{
    BankId, BlockCertificateError, ChainError, Currency, Height, TransferKey, View,
};

use crate::error::StorageError;

#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the directory holds no log segment")]
    NoLog,
    #[error("block {height} is invalid: {cause}")]
    Chain { height: Height, cause: ChainError },
    #[error("block {0} holds a request with an invalid signature")]
    ForgedRequest(Height),
    #[error("the request index of block {0} differs from its batches")]
    WrongRequestIndex(Height),
    #[error(transparent)]
    Certificate(#[from] BlockCertificateError),
    #[error("the result of block {0} differs from its certificate")]
    WrongResult(Height),
    #[error("the checkpoint differs from the ledger at block {0}")]
    WrongCheckpoint(Height),
    #[error(
        "no certificate under unrevoked keys covers the checkpoint at block {0}, and no f+1 nodes \
         have supplied one"
    )]
    UncertifiedCheckpoint(Height),
    #[error(
        "no block has a certificate under the cluster file's unrevoked keys; a restore asks the \
         running nodes for one"
    )]
    NoCertificate,
    #[error("the {currency} history of bank {bank} differs from the ledger")]
    WrongHistory { bank: BankId, currency: Currency },
    #[error("the evidence of view {0} differs from the ledger")]
    WrongEvidence(View),
    #[error("after block {height}, {cause}")]
    Invariant {
        height: Height,
        cause: InvariantError,
    },
    #[error("block {height} executes transfer {} of bank {} a second time", key.id, key.payer)]
    DuplicateId { height: Height, key: TransferKey },
}
