//! Ways in which a primary could look punctual to a correct node, which would then veto its
//! replacement, and one way in which hostile nodes could replace a correct primary.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Recipient;
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Checks, Load, Simulation, SimulationConfig, Trial};
use dimora_types::{
    Complaint, Digest, Evidence, Finding, InstanceId, NodeId, PeerMessage, Proof, Proposal, Rule,
    SignedProposal, Timestamp, Tip, View,
};

use crate::support::*;

/// Dates one proposal so that only `witness` gets it before it is stale, and extends it on time.
struct BackdateProposal {
    witness: NodeId,
    /// The proposal that is sent in place of each of the core's own.
    substitutes: BTreeMap<Digest, Arc<SignedProposal>>,
}

impl Behavior for BackdateProposal {
    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        let proposal = match message {
            PeerMessage::Proposal(proposal) if proposal.instance.is_master() => proposal,
            PeerMessage::Complaint { .. } | PeerMessage::Evidence(_) => return Verdict::Drop,
            _ => return Verdict::Pass,
        };
        if peer != self.witness {
            return Verdict::Drop;
        }
        let mut content = Proposal::clone(proposal);
        match self.substitutes.get(&proposal.parent.digest) {
            Some(parent) => content.parent = parent.tip(),
            None if self.substitutes.is_empty() => {
                content.time = Some(Timestamp(context.now.wall.0 - 4950));
            }
            None => return Verdict::Drop,
        }
        let substitute = context.identity.sign(content);
        self.substitutes
            .insert(proposal.digest(), substitute.clone());
        Verdict::Replace(PeerMessage::Proposal(substitute))
    }
}

#[test]
fn proposal_that_only_one_node_gets_before_it_is_stale_is_no_veto() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.run_for(from_ms(200))?;
    let primary = simulation.get_master_primary();
    simulation.mark_faulty(primary);
    let behavior = BackdateProposal {
        witness: NodeId(3),
        substitutes: BTreeMap::new(),
    };
    add_behavior(&simulation, primary, behavior);
    simulation.start_load(Load::new(50.0));
    simulation.run_for(from_s(2))?;
    let replacements = &simulation.record().replacements;
    let rules: Vec<_> = replacements.iter().map(|it| it.rule).collect();
    assert_eq!(rules, [Some(Rule::Lag)]);
    Ok(())
}

/// Orders nothing from `STALL_START` on, and casts no backup vote.
#[derive(Default)]
struct StallIdleMaster {
    /// The node that first gets an empty proposal, which is stale when the others have fetched it.
    witness: Option<NodeId>,
    last_proposal: Option<Arc<SignedProposal>>,
}

const STALL_START: Duration = from_s(2);

impl Behavior for StallIdleMaster {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::Progress(_) => Verdict::Pass,
            _ if context.now.uptime >= STALL_START => Verdict::Drop,
            PeerMessage::Proposal(proposal) if proposal.instance.is_master() => {
                self.last_proposal = Some(proposal.clone());
                Verdict::Pass
            }
            _ => Verdict::Pass,
        }
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if context.now.uptime >= STALL_START
            && let Some((witness, parent)) = self.witness.take().zip(self.last_proposal.take())
        {
            let proposal = context.identity.sign(Proposal {
                parent: parent.tip(),
                time: Some(Timestamp(context.now.wall.0 - 4950)),
                ..Proposal::clone(&parent)
            });
            context.send_message(Recipient::Node(witness), PeerMessage::Proposal(proposal));
        }
    }
}

#[test]
fn vote_for_a_nearly_stale_proposal_does_not_stop_the_backups() -> TestResult {
    let mut waits = Vec::new();
    for witness in [None, Some(NodeId(3))] {
        let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
        let primary = simulation.get_master_primary();
        simulation.mark_faulty(primary);
        let behavior = StallIdleMaster {
            witness,
            ..StallIdleMaster::default()
        };
        add_behavior(&simulation, primary, behavior);
        simulation.run_for(STALL_START - from_ms(200))?;
        simulation.submit_probe(NodeId(1));
        simulation.run_for(from_ms(1250))?;
        let (request, sent_at) = (simulation.submit_probe(NodeId(1)), simulation.now());
        assert!(simulation.run_until(from_s(5), |s| !s.is_pending(&request))?);
        waits.push(simulation.now() - sent_at);
    }
    assert!(waits[1] < waits[0] + from_ms(100), "{waits:?}");
    Ok(())
}

/// Stands for the loss of this node's commit votes in the master's first view.
struct LoseCommitVotes;

impl Behavior for LoseCommitVotes {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::VoteVector(vote_vector) if context.view == View(0) => {
                let mut content = vote_vector.content().clone();
                content.votes[InstanceId::MASTER.index()].commit = Tip::GENESIS;
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            _ => Verdict::Pass,
        }
    }
}

struct WithholdProposals;

impl Behavior for WithholdProposals {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Proposal(_) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

#[test]
fn successor_has_not_taken_over_although_its_base_covers_the_backlog() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(2, 7));
    simulation.check_progress(from_s(5))?;
    let committee = simulation.committee().clone();
    let [primary, successor] = [0, 1].map(|view| committee.get_master_primary(View(view)));
    for node in committee.nodes() {
        add_behavior(&simulation, node, LoseCommitVotes);
    }
    simulation.mark_faulty(successor);
    add_behavior(&simulation, successor, WithholdProposals);
    let request = simulation.submit_probe(primary);
    simulation.run_for(from_ms(500))?;
    assert!(simulation.is_pending(&request));
    simulation.resign_primary(primary);
    assert!(simulation.run_until(from_ms(1200), |s| !s.is_pending(&request))?);
    assert_eq!(simulation.get_view(), View(2));
    Ok(())
}

struct ServeOneNode(NodeId);

impl Behavior for ServeOneNode {
    fn filter_send(&mut self, peer: NodeId, _: &PeerMessage, context: &mut Context) -> Verdict {
        if peer == self.0 || context.view == View(0) {
            Verdict::Pass
        } else {
            Verdict::Drop
        }
    }
}

#[test]
fn first_proposal_that_a_successor_sends_to_one_node_commits_without_a_fetch() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(4, 4));
    simulation.check_progress(from_s(5))?;
    let committee = simulation.committee().clone();
    let [primary, successor] = [0, 1].map(|view| committee.get_master_primary(View(view)));
    for node in committee.nodes() {
        let filter = DropInputs(|message| matches!(message, PeerMessage::Fetch(_)));
        add_behavior(&simulation, node, filter);
    }
    simulation.mark_faulty(successor);
    add_behavior(&simulation, successor, ServeOneNode(primary));
    simulation.resign_primary(primary);
    simulation.run_for(from_ms(500))?;
    let mut blocks = simulation.history().blocks();
    assert!(blocks.any(|block| block.proposal.view.master == View(1)));
    Ok(())
}

struct SendOnce(Option<PeerMessage>);

impl Behavior for SendOnce {
    fn handle_tick(&mut self, context: &mut Context) {
        if let Some(message) = self.0.take() {
            context.send_message(Recipient::All, message);
        }
    }
}

#[test]
fn stored_complaints_end_no_view_when_they_are_relayed_with_endorsements() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(3, 4))?;
    let complaint = Complaint {
        view: View(0),
        issued_at: simulation.wall_time(),
        finding: Finding {
            rule: Rule::Unreachable,
            measured_ms: 1000,
            transfers_per_s: Vec::new(),
            held_batches: Vec::new(),
            banks: Vec::new(),
        },
    };
    let identities = [1, 2, 3].map(|node| simulation.get_identity(NodeId(node)));
    let complaints = identities.iter().map(|it| it.sign(complaint.clone()));
    let mut evidence = Evidence {
        view: View(0),
        proof: Proof::Complaints(complaints.collect()),
    };
    let endorsement = evidence.build_endorsement();
    evidence.proof = Proof::Endorsed {
        proof: Box::new(evidence.proof),
        endorsements: identities.map(|it| it.sign(endorsement.clone())).into(),
    };
    simulation.mark_faulty(NodeId(3));
    let message = PeerMessage::Evidence(Arc::new(evidence));
    add_behavior(&simulation, NodeId(3), SendOnce(Some(message)));
    simulation.run_for(from_s(1))?;
    assert_eq!(simulation.record().invalid_message_count, 3);
    assert_eq!(simulation.get_view(), View(0));
    Ok(())
}

/// The search found this trial. The primary certifies a request in its own lane, holds it within the
/// cooldown's margin, abandons it with a new epoch, and only then stalls.
#[test]
fn resend_does_not_wait_for_a_batch_that_its_owner_abandons() {
    let trial = serde_json::json!({
        "seed": 3294, "node_count": 4, "member_offsets": [0], "duration_s": 12,
        "is_scaled": false, "starts_in_cooldown": true,
        "strategy": {"tactics": [], "terms": [{"bases": "hidden", "cycle": [], "opening": [
            {"wait": {"duration_ms": 617}}, "hide_tip",
            {"wait": {"duration_ms": 780}}, {"burst": {"window_percent": 1}},
        ]}]},
    });
    let trial: Trial = serde_json::from_value(trial).unwrap();
    let run = trial.run(Checks::Invariants);
    assert!(run.result.is_ok(), "{:?}", run.result);
    let wait = run.get_longest_wait();
    assert!((from_s(3)..from_ms(4200)).contains(&wait), "{wait:?}");
}
