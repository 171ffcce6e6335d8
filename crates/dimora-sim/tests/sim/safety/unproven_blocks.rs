//! Blocks that only a log or f+1 replies attest (T1).

use std::sync::{Arc, Mutex};

use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, Load, Simulation};
use dimora_types::*;

use crate::safety::forged_logs::{SkipLogCheck, append_forged_blocks};
use crate::support::*;

/// Records the messages that a node sends.
#[derive(Clone, Default)]
struct RecordSends(Arc<Mutex<Vec<PeerMessage>>>);

impl RecordSends {
    fn attach(simulation: &Simulation, node: NodeId) -> Self {
        let recorder = Self::default();
        add_behavior(simulation, node, recorder.clone());
        recorder
    }

    fn count_messages(&self, is_selected: impl Fn(&PeerMessage) -> bool) -> usize {
        self.0
            .lock()
            .unwrap()
            .iter()
            .filter(|it| is_selected(it))
            .count()
    }
}

impl Behavior for RecordSends {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        self.0.lock().unwrap().push(message.clone());
        Verdict::Pass
    }
}

fn get_last_proposal(simulation: &Simulation) -> Arc<SignedProposal> {
    simulation
        .history()
        .blocks()
        .last()
        .unwrap()
        .proposal
        .clone()
}

#[test]
fn block_with_replies_alone_is_executed_but_neither_signed_nor_acked() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    let node = NodeId(3);
    let filter = simulation
        .get_adversary(node)
        .start_custom(Box::new(DropInputs(|message| {
            use PeerMessage::*;
            !matches!(
                message,
                Progress(_) | Block { .. } | Batch(_) | EndOfAnswer(_)
            )
        })));
    simulation.run_for(from_s(3))?;
    let (first_height, sends) = (
        get_block_height(&simulation, node),
        RecordSends::attach(&simulation, node),
    );
    let cut = get_last_proposal(&simulation).cut.clone();
    simulation.run_for(from_s(3))?;
    assert!(get_block_height(&simulation, node) > first_height + 20);
    let is_reply = |message: &PeerMessage| matches!(message, PeerMessage::Reply(_));
    assert_eq!(sends.count_messages(is_reply), 0);
    let has_new_ack = |message: &PeerMessage| matches!(message, PeerMessage::VoteVector(it) if it.acks[0].stored.height > cut.0[0].height);
    assert_eq!(sends.count_messages(has_new_ack), 0);

    simulation.get_adversary(node).stop(filter);
    check_bare_quorum(&mut simulation, node, from_s(10))?;
    assert!(sends.count_messages(is_reply) > 0 && sends.count_messages(has_new_ack) > 0);
    Ok(())
}

/// Sends `target` a master proposal whose tip in lane 0 names no batch, and nothing after it.
struct ProposeUncertifiedTip {
    target: NodeId,
    sent: Arc<Mutex<Option<Tip>>>,
}

impl Behavior for ProposeUncertifiedTip {
    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        let PeerMessage::Proposal(proposal) = message else {
            return Verdict::Pass;
        };
        let mut sent = self.sent.lock().unwrap();
        if !proposal.instance.is_master() || peer != self.target || sent.is_some() {
            return if proposal.instance.is_master() {
                Verdict::Drop
            } else {
                Verdict::Pass
            };
        }
        let mut forged = proposal.content().clone();
        forged.cut.0[0].height += 1;
        let forged = context.identity.sign(forged);
        *sent = Some(forged.tip());
        Verdict::Replace(PeerMessage::Proposal(forged))
    }
}

#[test]
fn forged_tail_in_the_log_certifies_no_tip() -> TestResult {
    let config = build_small_config(2, 4);
    let (mut simulation, _) = start_cluster(config.clone())?;
    let (primary, node) = (NodeId(0), NodeId(3));
    append_forged_blocks(&mut simulation, &config, node);
    add_behavior(&simulation, node, SkipLogCheck);
    simulation.start_node(node);
    simulation.run_for(from_s(3))?;
    assert_eq!(simulation.get_status(node).unwrap().role, Role::Voting);

    let (sent, sends) = (
        Arc::<Mutex<_>>::default(),
        RecordSends::attach(&simulation, node),
    );
    simulation.mark_faulty(primary);
    let behavior = ProposeUncertifiedTip {
        target: node,
        sent: sent.clone(),
    };
    add_behavior(&simulation, primary, behavior);
    simulation.run_for(from_s(1))?;
    let tip = sent.lock().unwrap().unwrap();
    let is_prepare = |message: &PeerMessage| matches!(message, PeerMessage::VoteVector(it) if it.votes[0].prepare == tip);
    assert_eq!(sends.count_messages(is_prepare), 0);
    Ok(())
}

/// Removes the certificate from each block that the node receives.
pub struct StripCertificates;

impl Behavior for StripCertificates {
    fn filter_input(&mut self, mut input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message {
            message: PeerMessage::Block { certificate, .. },
            ..
        } = &mut input
        {
            *certificate = None;
        }
        Some(input)
    }
}

#[test]
fn node_crosses_thousands_of_blocks_without_a_certificate() -> TestResult {
    let mut config = build_small_config(4, 4).with_interval(from_ms(10));
    config.consensus.proposal_interval = from_ms(10);
    config.consensus.steady_proposal_interval = from_ms(10);
    let (mut simulation, load) = start_cluster(config)?;
    let node = NodeId(3);
    simulation.stop_load(load);
    simulation.crash_node(node, CrashKind::Kill);
    simulation.start_load(Load::new(150.0));
    assert!(simulation.run_until(from_s(120), |it| it.history().height() > 3000)?);
    add_behavior(&simulation, node, StripCertificates);
    simulation.start_node(node);
    simulation.check_progress(from_s(30))
}
