//! Nodes start on journals that hold a master proposal of an earlier rule version.

use std::sync::Arc;

use dimora_consensus::{Event, JournalRecord};
use dimora_sim::{Simulation, SimulationConfig};
use dimora_storage::Store;
use dimora_types::*;

use crate::support::*;

const EARLIER_VERSIONS: [RuleVersion; 4] = [
    RuleVersion::V1,
    RuleVersion::V2,
    RuleVersion::V3,
    RuleVersion::V4,
];

/// Returns a cluster whose first `voter_count` nodes were killed after preparing the first proposal.
/// The primary is the first of them.
fn start_with_old_proposal(
    config: SimulationConfig,
    rule_version: RuleVersion,
    voter_count: u8,
) -> Simulation {
    let simulation = Simulation::new(config.clone());
    let proposal = simulation.get_identity(NodeId(0)).sign(Proposal {
        rule_version,
        instance: InstanceId::MASTER,
        view: InstanceView::default(),
        parent: Tip::GENESIS,
        cut: Cut::genesis(4),
        time: (rule_version > RuleVersion::V1).then(|| simulation.wall_time()),
    });
    let votes = Votes {
        prepare: proposal.tip(),
        ..Votes::default()
    };
    let vote_vector = VoteVector {
        sequence: 1,
        acks: vec![Ack::default(); 4],
        votes: vec![votes, Votes::default()],
    };
    let sign_vote_vector = |index| {
        simulation
            .get_identity(NodeId(index))
            .sign(vote_vector.clone())
    };
    let vote_vectors: Vec<_> = (0..voter_count).map(sign_vote_vector).collect();
    for own in &vote_vectors {
        let mut records = vec![
            JournalRecord::Proposal(proposal.clone()),
            JournalRecord::VoteVector(own.clone()),
        ];
        if vote_vectors.len() >= simulation.committee().quorum() {
            records.push(JournalRecord::Lock(Arc::new(ProposalCertificate {
                proposal: proposal.clone(),
                vote_vectors: vote_vectors.clone(),
                links: Vec::new(),
            })));
        }
        let writes = GroupCommit {
            journal_records: records.iter().map(encode).collect(),
            ..GroupCommit::default()
        };
        let disk = Arc::new(simulation.get_disk(own.signer()).clone());
        let mut store = Store::open(disk, simulation.cluster(), config.store.clone()).unwrap();
        store.writer.commit(&writes).unwrap();
    }
    simulation
}

fn list_rule_versions(simulation: &Simulation) -> Vec<RuleVersion> {
    let mut versions: Vec<_> = simulation
        .history()
        .blocks()
        .map(|it| it.rule_version())
        .collect();
    versions.dedup();
    versions
}

#[test]
fn primary_that_holds_an_unprepared_proposal_of_an_earlier_version_resigns() -> TestResult {
    for version in EARLIER_VERSIONS {
        let mut simulation = start_with_old_proposal(build_small_config(1, 4), version, 1);
        simulation.check_progress(from_s(3))?;
        assert_eq!(list_rule_versions(&simulation), [RuleVersion::CURRENT]);
        assert_eq!(simulation.get_view(), View(1));
        let mut events = simulation.record().events.iter();
        assert!(!events.any(|(_, _, event)| matches!(event, Event::Complained { .. })));
    }
    Ok(())
}

#[test]
fn lock_of_an_earlier_version_becomes_a_block_in_its_own_view_and_as_a_base() -> TestResult {
    let cases = EARLIER_VERSIONS.map(|version| [(version, false), (version, true)]);
    for (version, is_primary_down) in cases.concat() {
        let mut simulation = start_with_old_proposal(build_small_config(2, 4), version, 3);
        if is_primary_down {
            simulation.crash_node(NodeId(0), dimora_sim::CrashKind::Kill);
            // Without commits of view 0, the lock reaches a block only through the next view.
            let is_commit = |message: &PeerMessage| matches!(message, PeerMessage::VoteVector(it) if it.votes[0].voted_view.master == View(0));
            (1..4)
                .for_each(|index| add_behavior(&simulation, NodeId(index), DropInputs(is_commit)));
        }
        simulation.check_progress(from_s(10))?;
        assert_eq!(
            list_rule_versions(&simulation),
            [version, RuleVersion::CURRENT]
        );
        assert_eq!(simulation.get_view(), View(is_primary_down.into()));
    }
    Ok(())
}
