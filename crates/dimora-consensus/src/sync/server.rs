//! Answers the peers' fetches, within a byte budget for each peer (T4).

use std::time::Duration;

use dimora_types::{Fetch, FetchId, NodeId, PeerMessage};

use super::answers::{collect_ancestors, collect_batches, collect_instance_state};
use crate::api::{Effect, Recipient};
use crate::budget::Budget;
use crate::environment::{Environment, MessageResult};
use crate::group_commit::GroupCommitter;
use crate::lanes::{build_cut_certificate, build_tip_certificates};
use crate::local_state::LocalState;
use crate::outbox::Outbox;

/// The most blocks in one fetch.
pub const MAX_BLOCK_FETCH_COUNT: u16 = 64;

/// The same for a fetch that selects no batch.
pub const MAX_PROPOSAL_FETCH_COUNT: u16 = 256;

/// The rate and the burst at which one peer's fetches are answered from memory.
const FETCH_BYTES_PER_S: f64 = 16e6;
const FETCH_BURST_BYTES: f64 = 8e6;

/// The least mean time between two ends of answers to one peer, and the burst. A correct peer asks less often.
const END_OF_ANSWER_INTERVAL: Duration = Duration::from_millis(2);
const END_OF_ANSWER_BURST: Duration = Duration::from_millis(200);

/// A byte of a certificate counts this many times against a peer's budget. Unlike a batch, it is
/// assembled for the one answer, and it is encoded and sent by the threads that send the votes.
const CONTROL_BYTE_WEIGHT: usize = 4;

/// While syncs take at most this long, a lane's certificate leaves with the other messages of a group commit.
const MAX_CERTIFICATE_WAIT: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
struct PeerBudgets {
    bytes: Budget,
    ends_of_answers: Budget,
}

#[derive(Debug)]
pub struct FetchServer {
    budgets: Vec<PeerBudgets>,
}

impl FetchServer {
    pub fn new(env: &Environment) -> Self {
        Self {
            budgets: env
                .committee
                .nodes()
                .map(|_| PeerBudgets::default())
                .collect(),
        }
    }

    pub fn has_budget(&self, env: &Environment, peer: NodeId) -> bool {
        let burst = Duration::from_secs_f64(FETCH_BURST_BYTES / FETCH_BYTES_PER_S);
        self.budgets[peer.index()]
            .bytes
            .has_room(burst, env.uptime())
    }

    /// Returns true, and charges the budget, if `peer` may be sent the end of an answer.
    fn grant_end_of_answer(&mut self, env: &Environment, peer: NodeId) -> bool {
        let budget = &mut self.budgets[peer.index()].ends_of_answers;
        budget.try_charge_cost(END_OF_ANSWER_INTERVAL, END_OF_ANSWER_BURST, env.uptime())
    }

    /// Sends as many of `messages` as the peer's budget allows. They may hold this node's newest
    /// votes, so they wait for the group commit. None is queued behind a stalled disk.
    /// A lane's certificate holds only durable acks, and does not wait for a slow disk (L2).
    pub fn serve_messages(
        &mut self,
        env: &Environment,
        peer: NodeId,
        messages: impl IntoIterator<Item = PeerMessage>,
        committer: &GroupCommitter,
        outbox: &mut Outbox,
    ) {
        for message in messages {
            let is_urgent = matches!(message, PeerMessage::CutCertificate(_))
                && committer.get_sync_duration(env) > MAX_CERTIFICATE_WAIT;
            let is_blocked = !is_urgent && committer.is_disk_stalled(env);
            if is_blocked || !self.has_budget(env, peer) {
                return;
            }
            let weight = if message.is_bulk() {
                1
            } else {
                CONTROL_BYTE_WEIGHT
            };
            let byte_count = weight * borsh::object_length(&message).unwrap_or(0);
            let cost = Duration::from_secs_f64(byte_count as f64 / FETCH_BYTES_PER_S);
            self.budgets[peer.index()]
                .bytes
                .charge_cost(cost, env.uptime());
            if is_urgent {
                outbox.send_now(Recipient::Node(peer), message);
            } else {
                outbox.send_after_commit(Recipient::Node(peer), message);
            }
        }
    }

    pub fn handle_fetch(
        &mut self,
        local: LocalState,
        from: NodeId,
        fetch: Fetch,
        committer: &GroupCommitter,
        outbox: &mut Outbox,
    ) -> MessageResult {
        let env = local.env;
        let id = get_fetch_id(&fetch);
        let messages = match fetch {
            _ if !self.has_budget(env, from) => Vec::new(),
            Fetch::Batches {
                lane,
                tip,
                above_height,
                ..
            } => collect_batches(local, lane, tip, above_height)?,
            Fetch::Certified { above_heights } => {
                let certificate = build_cut_certificate(local.lanes, &above_heights);
                vec![PeerMessage::CutCertificate(certificate)]
            }
            Fetch::Tips(tips) => {
                let certificates = build_tip_certificates(local.lanes, &tips).into_iter();
                certificates.map(PeerMessage::CutCertificate).collect()
            }
            Fetch::Instance { instance, progress } => {
                collect_instance_state(local, instance, progress)?
            }
            Fetch::Ancestors {
                tip, above_height, ..
            } => collect_ancestors(local, tip, above_height),
            Fetch::Blocks {
                id,
                first_height,
                count,
                filter,
            } => {
                let max_count = if filter.selects_no_batch(local.lanes.len()) {
                    MAX_PROPOSAL_FETCH_COUNT
                } else {
                    MAX_BLOCK_FETCH_COUNT
                };
                if count > max_count {
                    return Err("fetch for too many blocks");
                }
                let available_count = committer
                    .durable_height()
                    .saturating_sub(first_height.saturating_sub(1));
                let count = u64::from(count).min(available_count) as u16;
                if first_height > 0 && (count > 0 || self.grant_end_of_answer(env, from)) {
                    // The driver reads the blocks, and ends the answer.
                    outbox.push_effect(Effect::ServeBlocks {
                        peer: from,
                        id,
                        first_height,
                        count,
                        filter,
                    });
                    return Ok(());
                }
                Vec::new()
            }
        };
        self.serve_messages(env, from, messages, committer, outbox);
        // A refused fetch is ended too, since the peer asks for nothing more until then.
        if let Some(id) = id
            && !committer.is_disk_stalled(env)
            && self.grant_end_of_answer(env, from)
        {
            outbox.send_after_commit(Recipient::Node(from), PeerMessage::EndOfAnswer(id));
        }
        Ok(())
    }
}

/// Returns the id of a fetch whose answer ends with a marker.
fn get_fetch_id(fetch: &Fetch) -> Option<FetchId> {
    match fetch {
        Fetch::Batches { id, .. } | Fetch::Ancestors { id, .. } | Fetch::Blocks { id, .. } => {
            Some(*id)
        }
        Fetch::Certified { .. } | Fetch::Tips(_) | Fetch::Instance { .. } => None,
    }
}
