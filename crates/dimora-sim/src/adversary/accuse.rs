//! Complains about every correct master without pause. It also keeps each node's last complaint,
//! of any view, and replays it with a fresh date, singly and assembled into evidence.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Input, Recipient};
use dimora_types::{
    BankId, Complaint, Evidence, Finding, NodeId, PeerMessage, Proof, Rule, Signed,
};

use super::behavior::{Behavior, Context};

const INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Accuse {
    peer_uptimes_ms: BTreeMap<NodeId, u64>,
    complaints: BTreeMap<NodeId, Arc<Signed<Complaint>>>,
    next_round_at: Duration,
}

fn sign_false_complaint(context: &Context) -> Arc<Signed<Complaint>> {
    let finding = Finding {
        rule: Rule::RequestAge,
        measured_ms: 60_000,
        transfers_per_s: Vec::new(),
        held_batches: Vec::new(),
        banks: vec![BankId(1)],
    };
    context.identity.sign(Complaint {
        view: context.view,
        issued_at: context.now.wall,
        finding,
    })
}

impl Accuse {
    pub fn record_message(&mut self, from: NodeId, message: &PeerMessage) {
        match message {
            PeerMessage::Progress(progress) => {
                self.peer_uptimes_ms.insert(from, progress.uptime_ms);
            }
            PeerMessage::Complaint { complaint, .. } if complaint.signer() == from => {
                self.complaints.insert(from, complaint.clone());
            }
            _ => {}
        }
    }
}

impl Behavior for Accuse {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message { from, message } = &input {
            self.record_message(*from, message);
        }
        Some(input)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let primary = context.identity.committee.get_master_primary(context.view);
        if context.now.uptime < self.next_round_at || context.is_hostile(primary) {
            return;
        }
        self.next_round_at = context.now.uptime + INTERVAL;
        self.complaints
            .insert(context.identity.node, sign_false_complaint(context));
        for (&peer, &receiver_uptime_ms) in &self.peer_uptimes_ms {
            for complaint in self.complaints.values().cloned() {
                let message = PeerMessage::Complaint {
                    complaint,
                    receiver_uptime_ms,
                };
                context.send_message(Recipient::Node(peer), message);
            }
        }
        let proof = Proof::Complaints(self.complaints.values().cloned().collect());
        let evidence = Arc::new(Evidence {
            view: context.view,
            proof,
        });
        context.send_message(Recipient::All, PeerMessage::Evidence(evidence));
    }
}
