//! Signing, with a key in memory or in a hardware module.

use std::io;
use std::sync::Arc;

use dimora_transport::HandshakeSigner;
use dimora_types::{
    Digest, Operation, PublicKey, Query, SecretKey, Signature, SignedRequest, Submitter,
    TransferId, UnsignedRequest,
};

use crate::context::ClusterContext;
use crate::error::ClientError;

const NIL_TRANSFER_ID: TransferId = TransferId([0; 16]);

/// An Ed25519 key that signs requests (32-byte digests) and TLS handshakes (130 bytes or more).
///
/// [`Signer::sign`] runs on the calling task. If it takes more than about a millisecond, put many
/// transfers in each request, and wrap the call in [`tokio::task::block_in_place`].
///
/// ```
/// use dimora_client::Signer;
/// use dimora_types::{PublicKey, SecretKey, Signature};
///
/// /// Stands for a PKCS #11 session whose key signs with `CKM_EDDSA`.
/// struct HardwareKey(SecretKey);
///
/// impl Signer for HardwareKey {
///     fn public_key(&self) -> PublicKey {
///         self.0.public_key()
///     }
///
///     fn sign(&self, message: &[u8]) -> std::io::Result<Signature> {
///         Ok(self.0.sign_bytes(message))
///     }
/// }
/// ```
pub trait Signer: Send + Sync + 'static {
    fn public_key(&self) -> PublicKey;

    /// Returns the Ed25519 signature (RFC 8032, no pre-hash, no context) of `message`.
    fn sign(&self, message: &[u8]) -> io::Result<Signature>;
}

impl Signer for SecretKey {
    fn public_key(&self) -> PublicKey {
        SecretKey::public_key(self)
    }

    fn sign(&self, message: &[u8]) -> io::Result<Signature> {
        Ok(self.sign_bytes(message))
    }
}

impl<T: Signer + ?Sized> Signer for Arc<T> {
    fn public_key(&self) -> PublicKey {
        T::public_key(self)
    }

    fn sign(&self, message: &[u8]) -> io::Result<Signature> {
        T::sign(self, message)
    }
}

/// A signer and its role in one cluster.
#[derive(Clone)]
pub(crate) struct Identity {
    pub context: Arc<ClusterContext>,
    pub signer: Arc<dyn Signer>,
    pub public_key: PublicKey,
    /// `None` for an observer, whose key only serves the handshake.
    pub submitter: Option<Submitter>,
}

impl Identity {
    /// Each call has its own nonce, so the receipt of an earlier call cannot answer it.
    pub fn sign(&self, operation: &Operation) -> Result<Arc<SignedRequest>, ClientError> {
        let submitter = self.submitter.ok_or(ClientError::NoSigner)?;
        if let Operation::Transfers(transfers) = operation
            && let Some(index) = transfers.iter().position(|it| it.id == NIL_TRANSFER_ID)
        {
            return Err(ClientError::NilTransferId { index });
        }
        let request =
            UnsignedRequest::with_nonce(submitter, self.public_key, rand::random(), operation)
                .map_err(|error| ClientError::InvalidRequest(Arc::new(error)))?;
        let signature = self.sign_digest(&request.signing_digest(&self.context.get_era_id()))?;
        Ok(Arc::new(request.with_signature(signature)))
    }

    /// Returns the same request for the current era, or `None` unless it is signed for an earlier one.
    /// Sealed details are valid only in the era of their keys, so a request with those gets `None` too.
    pub fn sign_for_current_era(
        &self,
        request: &SignedRequest,
    ) -> Result<Option<Arc<SignedRequest>>, ClientError> {
        let cluster = self.context.cluster();
        let mut earlier_eras = cluster.committee().eras().iter().rev().skip(1);
        if !earlier_eras.any(|era| request.verify_signature(&era.id)) || has_details(request) {
            return Ok(None);
        }
        let signature = self.sign_digest(&request.signing_digest(cluster.era_id()))?;
        let (sender, operation) = request.split_body();
        let request = SignedRequest::from_parts([sender, operation].concat().into(), signature);
        Ok(Some(Arc::new(
            request.expect("the body is that of a valid request"),
        )))
    }

    fn sign_digest(&self, digest: &Digest) -> Result<Signature, ClientError> {
        (self.signer.sign(&digest.0)).map_err(|error| ClientError::Signer(Arc::new(error)))
    }

    /// The fresh nonce keeps an old receipt from answering the query.
    pub fn sign_query(&self, query: Query) -> Result<Arc<SignedRequest>, ClientError> {
        self.sign(&Operation::Query {
            nonce: rand::random(),
            query,
        })
    }
}

fn has_details(request: &SignedRequest) -> bool {
    matches!(request.decode_operation(), Operation::Transfers(transfers)
        if transfers.iter().any(|transfer| transfer.details.is_some()))
}

impl HandshakeSigner for Identity {
    fn public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_handshake(&self, message: &[u8]) -> io::Result<Signature> {
        self.signer.sign(message)
    }
}
