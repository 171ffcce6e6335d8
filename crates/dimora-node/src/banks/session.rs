//! One client connection: it reads messages, admits or refuses them, and writes the responses.
//!
//! Every message is authorized against the ledger's current keys, so a replaced key loses its
//! rights on connections that are already open.

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_service::{Barrier, ConnectionId, Origin, TokenBucket};
use dimora_transport::{Connection, FrameWriter, Incoming, TransportError};
use dimora_types::{
    ClientMessage, MAX_CLIENT_MESSAGE_BYTES, NodeMessage, PublicKey, Refusal, decode,
};
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::BankService;
use super::buffers::{BufferAccount, ChargedReader};
use super::member::Member;
use super::outbox::Outbox;
use super::queries::QuerySession;
use super::turn::Turn;
use crate::updates::KnownUpdates;

/// A client that takes longer to accept one write is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// An earlier client takes every refusal in a pong for the loss of its pending requests.
const CONGESTED_PONG_VERSION: u16 = 3;

/// One write takes no further message beyond this size.
const TARGET_WRITE_BYTES: usize = 64 << 10;

/// A client with a stale file gets the same updates from every node at once. On a slow link, larger
/// messages would all be incomplete when it gives up on the nodes as silent.
const MAX_MESSAGE_UPDATE_COUNT: usize = 16;

/// A message is charged as at least this size, so that the byte rate also bounds their number.
const MIN_CHARGED_BYTES: usize = 512;

/// The further charge for a request that is refused as overloaded, so that a bank that ignores the refusals
/// is read at about 8,000 requests per second on a small machine.
const OVERLOAD_REFUSAL_BYTES: usize = 8 << 10;

/// An answer is charged for its bytes beyond this, which a status does not reach.
const MAX_FREE_ANSWER_BYTES: usize = 8 << 10;

/// A connection without traffic in either direction is closed, since its client may be gone.
/// Each draws its timeout from this range, so that standby connections do not all reopen together.
const IDLE_TIMEOUT: Range<Duration> = Duration::from_secs(600)..Duration::from_secs(1200);

/// An unregistered key needs only to be told so, which an ordinary request's size allows.
const MAX_ANONYMOUS_FRAME_BYTES: usize = 64 << 10;

/// The small messages that each connection of an unregistered key may send outside the limits that
/// all of them share, so that one key's flood does not silence `dimora status`.
const ANONYMOUS_MESSAGES_PER_S: f64 = 10.0;
const ANONYMOUS_BURST_COUNT: f64 = 64.0;

/// Unregistered keys share one rate, and each new connection is read before it waits for that rate.
/// Their debt stops growing here, or else reconnecting would delay all of them without a limit.
const MAX_ANONYMOUS_DEBT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum SessionError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("the client has not read its responses for {WRITE_TIMEOUT:?}")]
    SlowReader,
    #[error("the connection has been idle for {0:.0?}")]
    Idle(Duration),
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
    member: Arc<Member>,
    key: PublicKey,
    connection: ConnectionId,
    queries: QuerySession,
    writer: FrameWriter,
    buffers: BufferAccount,
    turn: Turn,
    /// For the refusals that have not been charged yet.
    refusal_bytes: usize,
    /// The wire version of the connection.
    version: u16,
    /// Only for an unregistered key.
    own_allowance: Option<TokenBucket>,
    updates: watch::Receiver<KnownUpdates>,
    /// The last update that the client has, if it follows them.
    update_sequence: Option<u64>,
}

/// Serves the connection until it fails. Its traffic is charged to `member`.
pub async fn run(
    service: &BankService,
    member: Arc<Member>,
    incoming: Incoming,
    buffers: BufferAccount,
) -> Result<Infallible, SessionError> {
    let key = incoming.key;
    let is_registered = service.context.is_registered(&key);
    let max_frame_bytes = if is_registered {
        MAX_CLIENT_MESSAGE_BYTES
    } else {
        MAX_ANONYMOUS_FRAME_BYTES
    };
    let Connection {
        reader,
        writer,
        version,
        ..
    } = incoming.admit(max_frame_bytes).await?;
    let mut reader = ChargedReader::new(reader, buffers.clone());
    let outbox = Outbox::new(service.outbox_limit.clone(), version);
    let connection = service.create_connection_id();
    let _registration = service
        .shards
        .register_connection(connection, outbox.clone());
    let queries = QuerySession::new(
        service.queries.clone(),
        key,
        version,
        outbox.clone(),
        buffers.clone(),
    );
    let mut session = Session {
        service,
        member,
        key,
        connection,
        queries,
        writer,
        buffers,
        version,
        turn: Turn::new(&service.shards.limits),
        refusal_bytes: 0,
        own_allowance: (!is_registered).then(|| {
            TokenBucket::new(
                ANONYMOUS_MESSAGES_PER_S,
                ANONYMOUS_BURST_COUNT,
                Instant::now(),
            )
        }),
        updates: service.context.updates.subscribe(),
        update_sequence: None,
    };
    let signal_updates = signal_updates(session.updates.clone(), outbox.clone());
    let _update_task = AbortOnDropHandle::new(tokio::spawn(signal_updates));
    // A new connection inherits the member's debt, so reconnecting does not reset the limit.
    let mut resume_at = session.charge_bytes(0);
    let idle_timeout = rand::random_range(IDLE_TIMEOUT);
    let mut idle_timer = pin!(sleep(idle_timeout));
    loop {
        let mut byte_count = 0;
        tokio::select! {
            // Nothing is read while responses wait, which is what bounds the outbox.
            biased;
            () = outbox.wait_for_work() => {}
            first_message = session.turn.monitor_read(read_message(&mut reader, resume_at)) => {
                byte_count = session.handle_messages(first_message, &mut reader).await?;
                let refusal_bytes = std::mem::take(&mut session.refusal_bytes);
                resume_at = session.charge_bytes(byte_count + refusal_bytes);
            }
            () = &mut idle_timer => return Err(SessionError::Idle(idle_timeout)),
        }
        session.write_responses(&outbox).await?;
        idle_timer
            .as_mut()
            .reset(tokio::time::Instant::now() + idle_timeout);
        session.turn.charge_bytes(byte_count).await;
    }
}

/// Wakes the session after each update. As a part of the session's task, this would touch the list of all
/// sessions' waiters at every wake-up.
async fn signal_updates(mut updates: watch::Receiver<KnownUpdates>, outbox: Outbox) {
    while updates.changed().await.is_ok() {
        outbox.wake_session();
    }
}

/// A message and the bytes that it is charged as.
type ReadResult = Result<(ClientMessage, usize), TransportError>;

/// Waits until `resume_at`, if it is set, and reads one message. Cancellation loses no data.
async fn read_message(reader: &mut ChargedReader, resume_at: Option<Instant>) -> ReadResult {
    if let Some(resume_at) = resume_at {
        sleep_until(resume_at.into()).await;
    }
    let frame = reader.read_frame().await?;
    Ok((decode(frame)?, frame.len().max(MIN_CHARGED_BYTES)))
}

impl Session<'_> {
    /// Handles one turn's messages, and returns the bytes to charge for them.
    async fn handle_messages(
        &mut self,
        first_message: ReadResult,
        reader: &mut ChargedReader,
    ) -> Result<usize, SessionError> {
        if self.apply_registration(reader)
            && matches!(first_message, Err(TransportError::FrameTooLarge { .. }))
        {
            return Ok(0);
        }
        let (mut result, mut turn_bytes) = (first_message, 0);
        loop {
            let (message, byte_count) = match result {
                Ok(message) => message,
                Err(error) => return Err(self.report_error(error.into()).await),
            };
            let is_follow = matches!(message, ClientMessage::FollowUpdates { .. });
            let answer_bytes = self.handle_message(message);
            self.pace_answer(answer_bytes).await;
            turn_bytes += byte_count;
            if is_follow {
                self.send_updates().await?;
            }
            let is_write_due = self.writer.queued_bytes() >= TARGET_WRITE_BYTES;
            if turn_bytes >= self.turn.get_turn_bytes()
                || is_write_due
                || !reader.has_buffered_frame()
            {
                return Ok(turn_bytes);
            }
            result = read_message(reader, None).await;
        }
    }

    /// Gives the connection its member's rate and frame limit, and returns true, if its key has been
    /// registered since the last call. Its other limits can only close it, and the next one has the member's.
    fn apply_registration(&mut self, reader: &mut ChargedReader) -> bool {
        if self.own_allowance.is_none() || !self.service.context.is_registered(&self.key) {
            return false;
        }
        (self.member, self.own_allowance) = (self.service.get_member(&self.key), None);
        reader.set_max_frame_bytes(MAX_CLIENT_MESSAGE_BYTES);
        true
    }

    /// Returns when reading may resume. The member's debt delays a connection only once that has
    /// used up its own allowance.
    fn charge_bytes(&mut self, byte_count: usize) -> Option<Instant> {
        let resume_at = self.charge_member(byte_count);
        let is_allowed = self.charge_own_allowance(byte_count);
        resume_at.filter(|_| !is_allowed)
    }

    /// Returns when the member's debt is paid. That of unregistered keys stops at `MAX_ANONYMOUS_DEBT`.
    fn charge_member(&self, byte_count: usize) -> Option<Instant> {
        let mut traffic = self.member.traffic.lock();
        let now = Instant::now();
        let is_debt_full = self.own_allowance.is_some()
            && traffic.charge_bytes(0, now) > Some(now + MAX_ANONYMOUS_DEBT);
        traffic.charge_bytes(if is_debt_full { 0 } else { byte_count }, now)
    }

    /// Returns true if the connection's key is unregistered, and its allowance covers `byte_count`.
    fn charge_own_allowance(&mut self, byte_count: usize) -> bool {
        let message_count = byte_count.div_ceil(MIN_CHARGED_BYTES) as f64;
        let allowance = self.own_allowance.as_mut();
        allowance.is_some_and(|it| it.charge(message_count, Instant::now()).is_zero())
    }

    /// Charges a queued answer before it is written, so that reconnecting gains nothing.
    async fn pace_answer(&mut self, byte_count: usize) {
        if byte_count <= MAX_FREE_ANSWER_BYTES {
            return;
        }
        let byte_count = byte_count - MAX_FREE_ANSWER_BYTES;
        if self.charge_own_allowance(byte_count) {
            self.charge_member(byte_count);
            return;
        }
        let _lease = self.buffers.charge(self.writer.queued_bytes());
        // Each answer is charged in full. Those to unregistered keys wait for each other first, so
        // their debt exceeds `MAX_ANONYMOUS_DEBT` by one answer at most.
        let _turn = match self.own_allowance {
            Some(_) => Some(self.service.anonymous_answer_turn.lock().await),
            None => None,
        };
        let resume_at = (self.member.traffic.lock()).charge_bytes(byte_count, Instant::now());
        if let Some(resume_at) = resume_at {
            sleep_until(resume_at.into()).await;
        }
    }

    /// Receipts are paid for by their requests, whereas an answer can be far larger than its query.
    async fn queue_paced_response(&mut self, response: NodeMessage) {
        let is_answer = matches!(response, NodeMessage::Answer { .. });
        let queued_bytes = self.writer.queued_bytes();
        self.queue_response(response);
        if is_answer {
            self.pace_answer(self.writer.queued_bytes() - queued_bytes)
                .await;
        }
    }

    fn has_own_allowance(&self) -> bool {
        let allowance = self.own_allowance.as_ref();
        allowance.is_some_and(|it| it.used_tokens() < ANONYMOUS_BURST_COUNT)
    }

    /// Returns the size of an immediate answer.
    fn handle_message(&mut self, message: ClientMessage) -> usize {
        let context = &self.service.context;
        let response = match message {
            ClientMessage::Submit { request, is_resend } => {
                let request_digest = request.digest();
                let origin = Origin {
                    connection: self.connection,
                    key: self.key,
                    update_sequence: self.update_sequence,
                    is_behind: self.turn.is_behind(),
                };
                let Err(refusal) = self
                    .service
                    .shards
                    .admit_request(&origin, request, is_resend)
                else {
                    return 0;
                };
                context.metrics.refusals.record(&refusal);
                NodeMessage::Refusal {
                    request_digest,
                    refusal: refusal.convert_to_version(self.version),
                }
            }
            ClientMessage::Query { id, query } => {
                let member = self.service.get_member(&self.key);
                let charge = match self.has_own_allowance() {
                    true => Ok(()),
                    false => member.traffic.lock().charge_query(Instant::now()),
                };
                match charge.and_then(|()| {
                    self.queries
                        .start_query(id, query, member, self.update_sequence)
                }) {
                    Ok(None) => return 0,
                    Ok(Some(answer)) => NodeMessage::Answer {
                        id,
                        result: Ok(answer),
                    },
                    Err(refusal) => {
                        context.metrics.refusals.record_query(&refusal);
                        NodeMessage::Answer {
                            id,
                            result: Err(refusal),
                        }
                    }
                }
            }
            ClientMessage::FollowUpdates { after_sequence } => {
                self.update_sequence.get_or_insert(after_sequence);
                return 0;
            }
            ClientMessage::Barrier { offset } => {
                self.turn.record_barrier();
                let submitter = context.directory.read().identify(&self.key);
                let connection = self.connection;
                (self.service.shards).queue_barrier(submitter, Barrier { connection, offset });
                return 0;
            }
            ClientMessage::Ping => {
                let congestion = self.service.shards.limits.check_receipt_delay();
                let congestion = congestion.filter(|_| self.version >= CONGESTED_PONG_VERSION);
                NodeMessage::Pong {
                    refusal: context.check_availability().err().or(congestion),
                }
            }
        };
        let queued_bytes = self.writer.queued_bytes();
        self.queue_response(response);
        self.writer.queued_bytes() - queued_bytes
    }

    /// Writes the new updates, the queued responses, and as many messages of `outbox` as fit the write.
    async fn write_responses(&mut self, outbox: &Outbox) -> Result<(), SessionError> {
        if self.updates.has_changed().unwrap_or(false) {
            self.send_updates().await?;
        }
        let mut has_taken_message = false;
        while self.writer.queued_bytes() < TARGET_WRITE_BYTES
            && let Some(response) = outbox.pop()
        {
            has_taken_message = true;
            self.queue_paced_response(response).await;
        }
        self.flush().await?;
        if has_taken_message && outbox.is_empty() {
            self.buffers.release_answers();
        }
        Ok(())
    }

    /// Writes the updates that the client lacks.
    async fn send_updates(&mut self) -> Result<(), SessionError> {
        while let Some(sequence) = self.update_sequence {
            let page = self.updates.borrow_and_update().read_page(sequence, false);
            let Some(last) = page.last() else { break };
            self.update_sequence = Some(last.command.sequence);
            for updates in page.chunks(MAX_MESSAGE_UPDATE_COUNT) {
                self.queue_response(NodeMessage::Updates(updates.to_vec()));
            }
            self.pace_answer(self.writer.queued_bytes()).await;
            self.flush().await?;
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
        if matches!(&response, NodeMessage::Refusal { refusal, .. } if matches!(refusal, Refusal::Overloaded | Refusal::RateLimited))
        {
            self.refusal_bytes += OVERLOAD_REFUSAL_BYTES;
        }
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
            let _lease = self.buffers.charge(queued_bytes);
            let flush = timeout(WRITE_TIMEOUT, self.writer.flush());
            flush.await.map_err(|_| SessionError::SlowReader)??;
        }
        Ok(())
    }
}
