//! The client handle, and the submission of signed requests.

use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use dimora_dispatch::{ClientStatistics, Dispatcher, LARGE_REQUEST_BYTES};
use dimora_types::{
    BankId, ClusterFile, Digest, Height, Operation, Outcome, Receipt, ReceiptFile, SecretKey,
    SignedRequest, Submitter, Timestamp, convert_to_ms,
};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::config::ClientConfig;
use crate::context::ClusterContext;
use crate::error::ClientError;
use crate::session::{ReceiptCallback, Session};
use crate::signer::{Identity, Signer};

/// One party's connection to a cluster. Clones share it.
///
/// It connects on first use and closes idle connections. When the last clone is dropped, pending
/// requests fail with [`ClientError::Closed`].
#[derive(Clone)]
pub struct Client {
    owner: Arc<SessionOwner>,
    /// For how long a future submits its request again after [`ClientError::Overloaded`].
    overload_retry_duration: Duration,
}

/// Every submission changes the reference counts, so they must not share a cache line with the fields.
#[repr(align(128))]
struct SessionOwner {
    session: Arc<Session>,
    timer: AbortHandle,
}

impl Drop for SessionOwner {
    fn drop(&mut self) {
        self.timer.abort();
        self.session
            .update(|dispatcher, _| dispatcher.handle_shutdown());
    }
}

/// Receives the result of one submission. If it is dropped before that, it tells the dispatcher.
struct ReceiptReceiver {
    receiver: oneshot::Receiver<Result<Receipt, ClientError>>,
    /// Present for a large request, which can wait in the upload queue for longer than the timeout.
    upload: Option<(Weak<Session>, Digest)>,
}

impl ReceiptReceiver {
    async fn receive_result(mut self) -> Result<Receipt, ClientError> {
        let result = (&mut self.receiver).await;
        result.unwrap_or(Err(ClientError::Closed))
    }
}

impl Drop for ReceiptReceiver {
    fn drop(&mut self) {
        if let Some((session, digest)) = &self.upload
            && let Err(oneshot::error::TryRecvError::Empty) = self.receiver.try_recv()
            && let Some(session) = session.upgrade()
        {
            session.update(|dispatcher, _| dispatcher.handle_abandoned_call(digest));
        }
    }
}

/// An answer of the ledger, with the receipt that proves it.
#[derive(Clone, Debug)]
pub struct Verified<T> {
    pub value: T,
    pub request: Arc<SignedRequest>,
    pub receipt: Receipt,
    cluster_id: Digest,
}

impl<T> Verified<T> {
    pub fn height(&self) -> Height {
        self.receipt.height()
    }

    pub(crate) fn map_value<U>(self, convert: impl FnOnce(T) -> U) -> Verified<U> {
        Verified {
            value: convert(self.value),
            request: self.request,
            receipt: self.receipt,
            cluster_id: self.cluster_id,
        }
    }

    /// Returns the form to archive. It serializes to JSON, and verifies offline.
    pub fn to_receipt_file(&self) -> ReceiptFile {
        ReceiptFile::new(self.cluster_id, self.request.clone(), &self.receipt)
    }
}

/// Returns the wall clock, for a transfer's `created_at`.
pub fn read_wall_clock() -> Timestamp {
    Timestamp(convert_to_ms(
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
    ))
}

impl Client {
    /// Returns a client for the bank, operator or node that owns `signer`'s key.
    ///
    /// # Errors
    /// [`ClientError::UnknownKey`] if the cluster file does not list the key and
    /// [`ClientConfig::submitter`] is `None`.
    ///
    /// # Panics
    /// Outside a Tokio runtime. The methods may be called from any thread.
    pub fn new(
        context: Arc<ClusterContext>,
        signer: impl Signer,
        config: ClientConfig,
    ) -> Result<Self, ClientError> {
        let key = signer.public_key();
        let submitter = config
            .submitter
            .or_else(|| context.cluster().claimed_directory().identify(&key));
        let submitter = submitter.ok_or(ClientError::UnknownKey(key))?;
        Ok(Self::start(
            context,
            Arc::new(signer),
            Some(submitter),
            config,
        ))
    }

    /// Returns a client without a key, which can read status and evidence.
    pub fn new_observer(context: Arc<ClusterContext>, config: ClientConfig) -> Self {
        Self::start(context, Arc::new(SecretKey::generate()), None, config)
    }

    /// Returns a client that authenticates with `signer` and submits nothing. The nodes decide what it may read.
    pub fn new_auditor(
        context: Arc<ClusterContext>,
        signer: impl Signer,
        config: ClientConfig,
    ) -> Self {
        Self::start(context, Arc::new(signer), None, config)
    }

    fn start(
        context: Arc<ClusterContext>,
        signer: Arc<dyn Signer>,
        submitter: Option<Submitter>,
        config: ClientConfig,
    ) -> Self {
        let public_key = signer.public_key();
        let identity = Identity {
            context: context.clone(),
            signer,
            public_key,
            submitter,
        };
        let session = Arc::new(Session::new(context, identity, config));
        let timer = tokio::spawn(session.clone().run_timer()).abort_handle();
        Self::from_owner(Arc::new(SessionOwner { session, timer }))
    }

    fn from_owner(owner: Arc<SessionOwner>) -> Self {
        Self {
            owner,
            overload_retry_duration: Duration::ZERO,
        }
    }

    /// Returns a clone whose futures do not end with [`ClientError::Overloaded`] before the timeout, but
    /// submit their request again. It suits a file, whose parts nobody else would retry.
    pub fn with_overload_retries(&self, retries_overloads: bool) -> Self {
        self.with_overload_retries_for(self.timeout() * u32::from(retries_overloads))
    }

    /// Like [`Self::with_overload_retries`], for `duration` instead of the timeout.
    pub fn with_overload_retries_for(&self, duration: Duration) -> Self {
        Self {
            overload_retry_duration: duration,
            ..self.clone()
        }
    }

    pub(crate) fn session(&self) -> &Arc<Session> {
        &self.owner.session
    }

    pub fn timeout(&self) -> Duration {
        self.session().timeout
    }

    pub(crate) fn resend_delay(&self) -> Duration {
        self.session().resend_delay
    }

    /// The cluster file with the updates that the nodes have supplied so far.
    pub fn cluster(&self) -> Arc<ClusterFile> {
        self.session().context.cluster()
    }

    /// Returns the id of the current era, which changes when the client learns of a resumption.
    pub fn get_era_id(&self) -> Digest {
        self.session().context.get_era_id()
    }

    /// Completes once [`Self::get_era_id`] differs from `era_id`. It sends nothing.
    pub async fn wait_for_new_era(&self, era_id: Digest) {
        let context = &self.session().context;
        context.wait_for_cluster(|it| *it.era_id() != era_id).await
    }

    /// `None` for an observer.
    pub fn submitter(&self) -> Option<Submitter> {
        self.session().identity.submitter
    }

    pub fn bank(&self) -> Result<BankId, ClientError> {
        self.submitter()
            .and_then(Submitter::as_bank)
            .ok_or(ClientError::NotABank)
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        self.session()
            .inspect(|dispatcher, _| dispatcher.get_statistics())
    }

    /// Starts to connect to the entry node, so that the first request does not wait for it.
    pub fn connect(&self) {
        self.session().update(Dispatcher::handle_connect_request);
    }

    /// Signs `operation` with a fresh nonce. If a resend executes the request twice, its receipt can
    /// have duplicates with `is_replay`, which this request has decided itself.
    pub fn sign(&self, operation: &Operation) -> Result<Arc<SignedRequest>, ClientError> {
        self.session().identity.sign(operation)
    }

    /// Sends `request`, which this client's key must have signed. It calls `callback` exactly once,
    /// with the verified receipt or an error. The callback runs on one of the client's tasks, or
    /// inside a call of this client, so it must not block.
    ///
    /// If the ledger has been resumed since `request` was signed, the client signs it again for the new era.
    /// The receipt is also that of the original. A request with customer details fails instead, since
    /// the new era may have other keys under the same numbers; [`crate::DetailsKeyring`] seals it again.
    pub fn submit_with_callback(
        &self,
        request: Arc<SignedRequest>,
        callback: impl FnOnce(Result<Receipt, ClientError>) + Send + 'static,
    ) {
        let (owner, copy) = (Arc::downgrade(&self.owner), request.clone());
        let callback = move |result| match result {
            Err(ClientError::Overloaded { .. } | ClientError::TooManyPending { .. }) | Ok(_) => {
                callback(result)
            }
            // The nodes send a new era before they refuse a signature of the previous one.
            Err(error) => match owner.upgrade().map(Self::from_owner) {
                Some(client) => client.submit_in_current_era(&copy, error, Box::new(callback)),
                None => callback(Err(error)),
            },
        };
        if self.session().context.first_update.initialized() {
            return self.session().submit_request(request, Box::new(callback));
        }
        // The receipt comes first, so that an outage costs one timeout, and the nodes are asked
        // for updates while they run.
        let (owner, copy) = (Arc::downgrade(&self.owner), request.clone());
        let confirm = move |result| match (result, owner.upgrade().map(Self::from_owner)) {
            (Ok(receipt), Some(client)) => client.confirm_receipt(copy, receipt, callback),
            (Ok(_), None) => callback(Err(ClientError::Closed)),
            (Err(error), _) => callback(Err(error)),
        };
        self.session().submit_request(request, Box::new(confirm));
    }

    /// Passes `error` to `callback` unless `request` is signed for an earlier era.
    fn submit_in_current_era(
        &self,
        request: &SignedRequest,
        error: ClientError,
        callback: ReceiptCallback,
    ) {
        match self.session().identity.sign_for_current_era(request) {
            Ok(Some(request)) => self.submit_with_callback(request, callback),
            Ok(None) => callback(Err(error)),
            // The first signature may have executed, so the signer's error must not say that nothing was sent.
            Err(signer_error) => {
                tracing::warn!(%signer_error, "cannot sign a request for the new era");
                callback(Err(error));
            }
        }
    }

    /// Sends `request` now, and returns the future of its verified receipt. Dropping the future
    /// does not withdraw the request, but a large one that still waits for the uplink after the
    /// timeout is then not sent.
    pub fn submit(
        &self,
        request: Arc<SignedRequest>,
    ) -> impl Future<Output = Result<Receipt, ClientError>> + Send + use<> {
        let retry = (!self.overload_retry_duration.is_zero()).then(|| {
            let duration = self.overload_retry_duration;
            (
                Instant::now(),
                duration,
                Arc::downgrade(&self.owner),
                request.clone(),
            )
        });
        let first_attempt = self.submit_once(request);
        async move {
            let mut result = first_attempt.await;
            while let Err(ClientError::Overloaded { retry_after }) = result
                && let Some((started_at, duration, owner, request)) = &retry
                && started_at.elapsed() + retry_after < *duration
            {
                tokio::time::sleep(retry_after).await;
                let client = Self::from_owner(owner.upgrade().ok_or(ClientError::Closed)?);
                let attempt = client.submit_once(request.clone());
                drop(client);
                result = attempt.await;
            }
            result
        }
    }

    fn submit_once(
        &self,
        request: Arc<SignedRequest>,
    ) -> impl Future<Output = Result<Receipt, ClientError>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        let upload = (request.encoded_len() > LARGE_REQUEST_BYTES)
            .then(|| (Arc::downgrade(self.session()), request.digest()));
        self.submit_with_callback(request, move |result| drop(sender.send(result)));
        ReceiptReceiver { receiver, upload }.receive_result()
    }

    /// `extract` returns `None` if the outcome does not fit the request.
    pub(crate) async fn submit_and_extract<T>(
        &self,
        request: Arc<SignedRequest>,
        extract: impl FnOnce(&Outcome) -> Option<T>,
    ) -> Result<Verified<T>, ClientError> {
        let receipt = self.submit(request.clone()).await?;
        if let Outcome::Failed(failure) = receipt.outcome() {
            return Err(ClientError::Failed(*failure));
        }
        let value = extract(receipt.outcome()).ok_or(ClientError::InvalidAnswer(
            "the outcome does not fit the request",
        ))?;
        Ok(Verified {
            value,
            request,
            receipt,
            cluster_id: *self.session().context.initial_cluster.cluster_id(),
        })
    }
}
