//! Receipts for blocks whose f+1 replies arrive seconds after their execution.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Admission, Core, Effect, Input, Now, Replica, WindowUsage};
use dimora_types::{ReplicaStatus, SignedRequest};

use crate::fixture::{Cluster, get_bank_key};

const CERTIFICATE_DELAY: Duration = Duration::from_secs(4);

/// Holds each block certificate for `CERTIFICATE_DELAY`, with the uptime of its release.
struct DelayedCertificates(Replica, VecDeque<(Duration, Effect)>);

impl Core for DelayedCertificates {
    fn handle_input(&mut self, input: Input, now: Now) {
        self.0.handle_input(input, now);
    }

    fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Now,
    ) -> Admission {
        self.0.submit_request(request, is_resend, now)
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

    fn get_deadline(&self) -> Duration {
        self.0.get_deadline()
    }

    fn get_window_usage(&self) -> WindowUsage {
        self.0.get_window_usage()
    }

    fn is_awaiting_founding(&self) -> bool {
        self.0.is_awaiting_founding()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.0.get_status(now)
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
