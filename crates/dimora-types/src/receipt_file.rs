//! The JSON form of a receipt, which a bank archives or hands to a third party.
//!
//! `request` and `outcome` are the signed and hashed bytes, in hexadecimal. `transfers` repeats
//! them for a reader, and verification derives it again, so no field can be altered unnoticed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::block::{BlockCertificate, BlockCertificateError};
use crate::cluster::ClusterFile;
use crate::currency::Currency;
use crate::encoding::{DecodeError, decode, encode};
use crate::hash::Digest;
use crate::ids::{BankId, Height, NodeId};
use crate::merkle::MerklePath;
use crate::outcome::Outcome;
use crate::receipt::{OutcomeProof, Receipt, ReceiptError};
use crate::reference::Reference;
use crate::request::SignedRequest;
use crate::transfer::TransferId;

pub const RECEIPT_FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReceiptFile {
    pub format_version: u32,
    pub cluster_id: Digest,
    /// Empty unless the request holds transfers and the ledger executed it.
    pub transfers: Vec<TransferSummary>,
    pub request: Arc<SignedRequest>,
    #[serde(with = "hex")]
    pub outcome: Vec<u8>,
    pub lane: NodeId,
    pub path: MerklePath,
    pub certificate: Arc<BlockCertificate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransferSummary {
    pub id: TransferId,
    pub payer: BankId,
    pub payee: BankId,
    /// In major units.
    pub amount: String,
    pub currency: Currency,
    pub reference: Reference,
    pub status: String,
    pub reason: Option<String>,
    /// The block in which the transfer reached `status`, which precedes a resend's own block.
    pub height: Height,
    /// True if an earlier request decided `status`, so that this receipt proves no further payment.
    pub is_duplicate: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum ReceiptFileError {
    #[error("format_version is {0}, and this program reads version {RECEIPT_FORMAT_VERSION}")]
    UnknownVersion(u32),
    #[error("the receipt is for cluster {actual}, and the cluster file has id {expected}")]
    WrongCluster { actual: Digest, expected: Digest },
    #[error("the request's signature is invalid")]
    InvalidRequestSignature,
    #[error("outcome: {0}")]
    Outcome(#[from] DecodeError),
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error("the `transfers` field differs from the signed request and its outcome")]
    AlteredSummary,
}

impl ReceiptFile {
    /// `receipt` must be the receipt of `request`.
    pub fn new(cluster_id: Digest, request: Arc<SignedRequest>, receipt: &Receipt) -> Self {
        Self {
            format_version: RECEIPT_FORMAT_VERSION,
            cluster_id,
            transfers: summarize_transfers(&request, receipt.outcome()),
            request,
            outcome: encode(receipt.outcome()),
            lane: receipt.lane(),
            path: receipt.proof.path.clone(),
            certificate: receipt.certificate.clone(),
        }
    }

    /// Checks every field, and returns the receipt of [`Self::request`].
    pub fn verify(&self, cluster: &ClusterFile) -> Result<Receipt, ReceiptFileError> {
        if self.format_version != RECEIPT_FORMAT_VERSION {
            return Err(ReceiptFileError::UnknownVersion(self.format_version));
        }
        let (actual, expected) = (self.cluster_id, *cluster.cluster_id());
        if actual != expected {
            return Err(ReceiptFileError::WrongCluster { actual, expected });
        }
        let mut eras = cluster.committee().eras().iter();
        if !eras.any(|era| self.request.verify_signature(&era.id)) {
            return Err(ReceiptFileError::InvalidRequestSignature);
        }
        let proof = OutcomeProof {
            request_digest: self.request.digest(),
            lane: self.lane,
            outcome: decode(&self.outcome)?,
            path: self.path.clone(),
        };
        let receipt = Receipt {
            certificate: self.certificate.clone(),
            proof,
        };
        receipt.proof.verify(&self.certificate.header)?;
        if self.transfers != summarize_transfers(&self.request, receipt.outcome()) {
            return Err(ReceiptFileError::AlteredSummary);
        }
        // This comes last, so that an altered file never passes for one that needs only a renewal.
        (self.certificate.verify(cluster.committee())).map_err(ReceiptError::from)?;
        Ok(receipt)
    }
}

impl ReceiptFileError {
    /// Returns true for a genuine receipt of a block that a resumption has removed.
    pub fn is_rolled_back(&self) -> bool {
        use BlockCertificateError::RolledBack;
        matches!(
            self,
            Self::Receipt(ReceiptError::Certificate(RolledBack { .. }))
        )
    }

    /// Returns true if the only fault is a signature under a key that has been revoked.
    pub fn is_revoked_key(&self) -> bool {
        use BlockCertificateError::RevokedKey;
        matches!(
            self,
            Self::Receipt(ReceiptError::Certificate(RevokedKey { .. }))
        )
    }
}

fn summarize_transfers(request: &SignedRequest, outcome: &Outcome) -> Vec<TransferSummary> {
    let (Some(payer), Outcome::Transfers(results)) = (request.submitter().as_bank(), outcome)
    else {
        return Vec::new();
    };
    let summaries = request
        .transfers()
        .zip(results)
        .map(|(transfer, result)| TransferSummary {
            id: transfer.id,
            payer,
            payee: transfer.payee,
            amount: transfer.amount.format(transfer.currency),
            currency: transfer.currency,
            reference: transfer.reference,
            status: result.status.as_str().to_owned(),
            reason: result.status.reason().map(str::to_owned),
            height: result.height,
            is_duplicate: result.is_duplicate,
        });
    summaries.collect()
}
