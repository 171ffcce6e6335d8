//! Passes the updates that other nodes offer from the banks' thread to the update service.

use dimora_types::ClusterUpdate;
use tokio::sync::{Mutex, mpsc, oneshot};

/// Unverified updates, and the channel for the node's last sequence number after them.
type Offer = (Vec<ClusterUpdate>, oneshot::Sender<u64>);

pub struct OfferInbox {
    sender: mpsc::Sender<Offer>,
    receiver: Mutex<mpsc::Receiver<Offer>>,
}

impl Default for OfferInbox {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(1);
        let receiver = receiver.into();
        Self { sender, receiver }
    }
}

impl OfferInbox {
    /// Returns the sequence number of the last proven update, or `None` while the node stops.
    pub async fn offer_updates(&self, updates: Vec<ClusterUpdate>) -> Option<u64> {
        let (sender, receiver) = oneshot::channel();
        self.sender.send((updates, sender)).await.ok()?;
        receiver.await.ok()
    }

    pub(super) async fn take_offer(&self) -> Offer {
        let offer = self.receiver.lock().await.recv().await;
        offer.expect("the sender is a field of the inbox")
    }
}
