//! One client connection: it reads messages, admits or refuses them, and writes the responses.
//!
//! Every message is authorized against the ledger's current keys, so a replaced key loses its
//! rights on connections that are already open.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_transport::{Connection, FrameWriter, Incoming, TransportError};
use dimora_types::{
    ClientMessage, MAX_CLIENT_MESSAGE_BYTES, NodeMessage, PublicKey, Refusal, SignedRequest,
};
use tokio::time::{sleep, timeout};

use super::outbox::Outbox;
use super::pending::Registration;
use super::queries::QuerySession;
use super::{BankService, Submission};

/// A client that takes longer to accept one write is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// One write takes no further message beyond this size.
const TARGET_WRITE_BYTES: usize = 64 << 10;

/// The messages that a session handles before the thread's other sessions get a turn.
const MAX_TURN_MESSAGE_COUNT: usize = 64;

/// A connection without traffic in either direction is closed, since its client may be gone.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// An unregistered key needs only to be told so, which an ordinary request's size allows.
const MAX_ANONYMOUS_FRAME_BYTES: usize = 64 << 10;

/// The pause per message without effect, which bounds the CPU that one connection can waste.
const REFUSAL_DELAY: Duration = Duration::from_micros(10);

#[derive(Debug, thiserror::Error)]
pub enum SessionError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("the client has not read its responses for {WRITE_TIMEOUT:?}")]
    SlowReader,
    #[error("the connection has been idle for {IDLE_TIMEOUT:?}")]
    Idle,
}

impl SessionError {
    /// Returns true if the client has misbehaved, as opposed to having disconnected.
    pub fn is_notable(&self) -> bool {
        use TransportError::{FrameTooLarge, Malformed};
        matches!(
            self,
            Self::SlowReader | Self::Transport(FrameTooLarge { .. } | Malformed(_))
        )
    }
}

struct Session<'a> {
    service: &'a BankService,
    key: PublicKey,
    outbox: Outbox,
    queries: QuerySession,
    writer: FrameWriter,
    /// The messages of the current turn that were answered at once.
    immediate_response_count: u32,
}

pub async fn run(service: &BankService, incoming: Incoming) -> Result<Infallible, SessionError> {
    let key = incoming.key;
    let is_registered = service.context.directory.read().identify(&key).is_some();
    let max_frame_bytes = if is_registered {
        MAX_CLIENT_MESSAGE_BYTES
    } else {
        MAX_ANONYMOUS_FRAME_BYTES
    };
    let Connection {
        mut reader, writer, ..
    } = incoming.admit(max_frame_bytes).await?;
    let (outbox, mut responses) = Outbox::create(service.outbox_limit.clone());
    let queries = QuerySession::new(service.queries.clone(), key, outbox.clone());
    let mut session = Session {
        service,
        key,
        outbox,
        queries,
        writer,
        immediate_response_count: 0,
    };
    let idle_timer = sleep(IDLE_TIMEOUT);
    tokio::pin!(idle_timer);
    loop {
        tokio::select! {
            Some(response) = responses.recv() => session.queue_response(response),
            message = reader.read_message() => {
                session.handle_message(message).await?;
                for _ in 1..MAX_TURN_MESSAGE_COUNT {
                    if !reader.has_buffered_frame() {
                        break;
                    }
                    session.handle_message(reader.read_message().await).await?;
                }
            }
            () = &mut idle_timer => return Err(SessionError::Idle),
        }
        while session.writer.queued_bytes() < TARGET_WRITE_BYTES
            && let Ok(response) = responses.try_recv()
        {
            session.queue_response(response);
        }
        session.flush().await?;
        idle_timer
            .as_mut()
            .reset(tokio::time::Instant::now() + IDLE_TIMEOUT);
        session.end_turn().await;
    }
}

impl Session<'_> {
    async fn handle_message(
        &mut self,
        message: Result<ClientMessage, TransportError>,
    ) -> Result<(), SessionError> {
        let context = &self.service.context;
        let response = match message {
            Ok(ClientMessage::Submit { request, is_resend }) => {
                let request_digest = request.digest();
                let Err(refusal) = self.admit_request(request, is_resend) else {
                    return Ok(());
                };
                context.metrics.refusals.record(&refusal);
                NodeMessage::Refusal {
                    request_digest,
                    refusal,
                }
            }
            Ok(ClientMessage::Query { id, query }) => {
                let charge = self
                    .service
                    .get_member(&self.key)
                    .charge_query(Instant::now());
                match charge.and_then(|()| self.queries.start_query(id, query)) {
                    Ok(()) => return Ok(()),
                    Err(refusal) => {
                        context.metrics.refusals.record(&refusal);
                        NodeMessage::Answer {
                            id,
                            result: Err(refusal),
                        }
                    }
                }
            }
            Ok(ClientMessage::Ping) => NodeMessage::Pong {
                refusal: context.check_availability().err(),
            },
            Err(error) => return Err(self.report_error(error.into()).await),
        };
        self.immediate_response_count += 1;
        self.queue_response(response);
        Ok(())
    }

    fn admit_request(&self, request: Arc<SignedRequest>, is_resend: bool) -> Result<(), Refusal> {
        let (service, now) = (self.service, Instant::now());
        let directory = &service.context.directory;
        if directory
            .read()
            .authenticate(request.submitter(), &request.public_key())
            .is_err()
        {
            return Err(Refusal::UnknownKey);
        }
        // Otherwise anyone could use up a bank's limits, or replay its read and see the outcome.
        if request.public_key() != self.key {
            return Err(Refusal::NotAuthorized);
        }
        service.context.check_availability()?;
        let member = service.get_member(&self.key);
        member.charge_request(&request, now)?;
        if service
            .pending
            .lock()
            .register(&request, &self.outbox, now)?
            == Registration::New
        {
            let is_suspect = member.is_suspect(now);
            service.verifier.push_submission(Submission {
                request,
                is_resend,
                member,
                is_suspect,
            });
        }
        Ok(())
    }

    /// Tells the client what was wrong with its frame, if anything was.
    async fn report_error(&mut self, error: SessionError) -> SessionError {
        if error.is_notable() {
            self.queue_response(NodeMessage::ProtocolError {
                cause: error.to_string(),
            });
            // The connection closes whether or not the client receives the cause.
            let _ = self.flush().await;
        }
        error
    }

    fn queue_response(&mut self, response: NodeMessage) {
        if let Some(response) = (self.service.response_filter)(response) {
            self.writer.queue_message(&response);
        }
    }

    async fn flush(&mut self) -> Result<(), SessionError> {
        let queued_bytes = self.writer.queued_bytes();
        if queued_bytes > 0 {
            self.service
                .context
                .metrics
                .client_sent_bytes
                .inc_by(queued_bytes as u64);
            let flush = timeout(WRITE_TIMEOUT, self.writer.flush());
            flush.await.map_err(|_| SessionError::SlowReader)??;
        }
        Ok(())
    }

    /// Lets the other sessions run. The pause is at least one timer tick, so it is taken only once
    /// a turn's worth of messages has been answered at once.
    async fn end_turn(&mut self) {
        if self.immediate_response_count as usize >= MAX_TURN_MESSAGE_COUNT {
            sleep(REFUSAL_DELAY * std::mem::take(&mut self.immediate_response_count)).await;
        } else {
            tokio::task::coop::consume_budget().await;
        }
    }
}
