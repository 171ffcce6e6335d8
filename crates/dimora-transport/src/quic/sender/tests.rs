use std::future::poll_fn;
use std::net::UdpSocket;
use std::task::Poll;

use dimora_types::SecretKey;
use tokio::runtime::Handle;

use super::*;
use crate::{QuicListeners, QuicReceiver};

/// Makes the receiver send about 20,000 acknowledgements, past any window. Returns the error of a
/// closed connection.
async fn send_pings(reads_acks: bool) -> Result<(), TransportError> {
    let keys = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
    let [sender_key, receiver_key] = keys.each_ref().map(SecretKey::public_key);
    let [sender_identity, receiver_identity] = keys.map(|key| QuicIdentity::new(Arc::new(key)));
    let address = UdpSocket::bind("127.0.0.1:0")?.local_addr()?;
    let listeners = QuicListeners::new(Handle::current());
    let mut receiver = QuicReceiver::listen(&receiver_identity, &listeners, address, sender_key)?;
    let ticket = receiver.get_ticket();
    let mut sender = QuicSender::connect(&sender_identity, address, receiver_key, ticket)?;
    let mut ping_count = 0;
    while ping_count < 20_000 {
        poll_fn(|context| {
            let now = Instant::now();
            if reads_acks || ping_count < 100 {
                sender.next_read_at = now;
                sender.receive_acks(context, now)?;
            } else {
                sender.driver.socket.receive_batch(context);
            }
            // The receiver acknowledges every eighth packet.
            for _ in 0..if sender.is_established { 8 } else { 1 } {
                sender.driver.signals.allow_probe();
                sender.driver.connection.ping();
                sender.driver.transmit(context, now, None);
            }
            ping_count += u32::from(sender.is_established);
            Poll::Ready(Ok::<_, TransportError>(()))
        })
        .await?;
        tokio::task::yield_now().await;
        poll_fn(|context| {
            let result = receiver.receive(context);
            receiver.transmit(context);
            Poll::Ready(result)
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn receiver_closes_a_connection_whose_sender_acknowledges_nothing() {
    send_pings(true).await.unwrap();
    let error = send_pings(false).await.unwrap_err();
    assert!(
        matches!(error, TransportError::UnacknowledgedPackets { .. }),
        "{error}"
    );
}
