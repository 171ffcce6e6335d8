//! Both ends of a QUIC connection, with a relay between them.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use dimora_transport::TrafficClass::{self, Vote};
use dimora_transport::{
    LinkSender, QuicIdentity, QuicListeners, QuicReceiver, QuicSender, TransportError,
};
use dimora_types::SecretKey;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::relay::Relay;

/// It only ends a test that hangs.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Link {
    pub sender: QuicSender,
    pub receiver: QuicReceiver,
    pub receiver_address: SocketAddr,
    pub listeners: QuicListeners,
    pub relay: Arc<Relay>,
    /// By class.
    pub unsent: [VecDeque<Vec<u8>>; 3],
    pub votes: Vec<Vec<u8>>,
    pub batches: Vec<Vec<u8>>,
    pub reads_batches: bool,
}

pub fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub fn create_identity(seed: u8) -> QuicIdentity {
    QuicIdentity::new(Arc::new(create_key(seed)))
}

impl Link {
    /// The receiver expects the key of seed 1, and the sender that of seed 2.
    pub async fn create(sender_seed: u8, receiver_seed: u8) -> Self {
        let receiver_address = UdpSocket::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let (identity, listeners) = (
            create_identity(receiver_seed),
            QuicListeners::new(Handle::current()),
        );
        let [sender_key, receiver_key] = [1, 2].map(|seed| create_key(seed).public_key());
        let receiver =
            QuicReceiver::listen(&identity, &listeners, receiver_address, sender_key).unwrap();
        let (relay, ticket) = (Relay::start(receiver_address).await, receiver.get_ticket());
        let sender = QuicSender::connect(
            &create_identity(sender_seed),
            relay.address,
            receiver_key,
            ticket,
        );
        Self {
            sender: sender.unwrap(),
            receiver,
            receiver_address,
            listeners,
            relay,
            unsent: Default::default(),
            votes: Vec::new(),
            batches: Vec::new(),
            reads_batches: true,
        }
    }

    pub fn queue_messages(&mut self, class: TrafficClass, messages: &[Vec<u8>]) {
        self.unsent[class as usize].extend(messages.iter().cloned());
    }

    pub async fn run_until(
        &mut self,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<(), TransportError> {
        let run = poll_fn(|context| {
            self.sender.transmit(context)?;
            for (class, unsent) in TrafficClass::ALL.into_iter().zip(&mut self.unsent) {
                if (unsent.pop_front_if(|it| self.sender.try_queue_message(class, it))).is_some() {
                    context.waker().wake_by_ref();
                }
            }
            // The sender reports a connection that the receiver has closed.
            let _ = self.receiver.receive(context);
            while let Some(vote) = self.receiver.read_vote()? {
                self.votes.push(vote);
            }
            while self.reads_batches
                && let Some(batch) = self.receiver.read_bulk()?
            {
                self.batches.push(batch);
            }
            self.receiver.transmit(context);
            if is_done(self) {
                Poll::Ready(Ok(()))
            } else {
                Poll::Pending
            }
        });
        timeout(TEST_TIMEOUT, run).await.unwrap()
    }

    pub async fn deliver_vote(&mut self, vote: &[u8]) {
        self.queue_messages(Vote, &[vote.to_vec()]);
        let result = self.run_until(|link| link.votes.iter().any(|it| it == vote));
        result.await.unwrap();
    }
}
