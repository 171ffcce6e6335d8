//! Receipts for blocks whose f+1 replies arrive seconds after their execution.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_consensus::{Core, CoreWrapper, Effect, Now, Replica};

use crate::fixture::{Cluster, get_bank_key};

const CERTIFICATE_DELAY: Duration = Duration::from_secs(4);

/// Holds each block certificate for `CERTIFICATE_DELAY`, with the uptime of its release.
struct DelayedCertificates(Replica, VecDeque<(Duration, Effect)>);

impl CoreWrapper for DelayedCertificates {
    fn inner(&self) -> &dyn Core {
        &self.0
    }

    fn inner_mut(&mut self) -> &mut dyn Core {
        &mut self.0
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        while let Some(effect) = self.0.poll_effect(now) {
            match effect {
                Effect::Certified(_) => self.1.push_back((now.uptime + CERTIFICATE_DELAY, effect)),
                _ => return Some(effect),
            }
        }
        let (_, effect) = self.1.pop_front_if(|it| it.0 <= now.uptime)?;
        Some(effect)
    }
}

#[tokio::test]
async fn bank_gets_a_receipt_although_every_certificate_is_seconds_late() {
    let cluster = Cluster::start_with(|_, _, hooks| {
        hooks.wrap_core = Box::new(|replica| Box::new(DelayedCertificates(replica, [].into())));
    })
    .await;
    let mut bank = cluster.connect(1, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
}
