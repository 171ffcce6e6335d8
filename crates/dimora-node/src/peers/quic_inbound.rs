//! Receives one peer's messages over QUIC, under the same limits as over TCP.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use dimora_transport::{QuicReceiver, TransportError};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::intake::Intake;
use super::keep_alive::{LinkError, SilenceTimer};

/// The handling of packets is charged to the bulk budget, but a small debt stops only the bulk
/// streams, so that votes pass during a catch-up. Flow control then stops a correct sender. Beyond
/// this debt the peer's socket is not read, and overflows.
const MAX_PACKET_DEBT: Duration = Duration::from_millis(500);

type ReadMessage = fn(&mut QuicReceiver) -> Result<Option<Vec<u8>>, TransportError>;

pub async fn receive_over_quic(
    receiver: &Mutex<QuicReceiver>,
    control: &Intake,
    bulk: &Intake,
    silence: &SilenceTimer,
) -> Result<Infallible, LinkError> {
    let mut votes = pin!(deliver_messages(
        receiver,
        QuicReceiver::read_vote,
        control,
        None,
        silence
    ));
    let mut batches = pin!(deliver_messages(
        receiver,
        QuicReceiver::read_bulk,
        bulk,
        Some(control),
        silence
    ));
    loop {
        let run_until_debt = poll_fn(|context| {
            if let Err(error) = bulk.cpu_budget.measure(|| receiver.lock().receive(context)) {
                tracing::warn!(peer = %bulk.peer, %error, "closed a peer's QUIC connection");
            }
            let _ = control
                .cpu_budget
                .measure(|| votes.as_mut().poll(context))?;
            let _ = bulk.cpu_budget.measure(|| {
                let result = batches.as_mut().poll(context);
                receiver.lock().transmit(context);
                result
            })?;
            match bulk
                .cpu_budget
                .charge(Duration::ZERO)
                .checked_sub(MAX_PACKET_DEBT)
            {
                Some(excess) => Poll::Ready(Ok::<_, LinkError>(excess)),
                None => Poll::Pending,
            }
        });
        let excess = run_until_debt.await?;
        bulk.cpu_budget.limit.record_hit();
        sleep(excess).await;
    }
}

/// It registers no waker for new messages, so the caller must poll it after each `receive`.
async fn deliver_messages(
    receiver: &Mutex<QuicReceiver>,
    read_message: ReadMessage,
    intake: &Intake,
    higher_priority: Option<&Intake>,
    silence: &SilenceTimer,
) -> Result<Infallible, LinkError> {
    loop {
        intake.wait_for_budget().await;
        // Otherwise a node that is behind would ack on time and vote seconds late, and since only
        // acks make the owners slow down, it would stay behind.
        while let Some(other) = higher_priority.filter(|it| it.is_window_full()) {
            other.wait_for_window().await;
        }
        let poll_message = |_: &mut std::task::Context<'_>| {
            (read_message(&mut receiver.lock()).transpose()).map_or(Poll::Pending, Poll::Ready)
        };
        let message = poll_fn(poll_message).await?;
        silence.reset();
        intake.deliver_frame(&message).await?;
    }
}
