//! The limits of one instance. No test checks a signature, so certificates hold no vote vectors.

use std::time::Duration;

use dimora_types::{Ack, Digest, Proposal, RuleVersion, SecretKey, Signable, Timestamp, View};

use super::*;
use crate::lanes::Lane;

const WINDOW: Height = 512;

fn sign<T: Signable>(content: T) -> Arc<Signed<T>> {
    let key = SecretKey::from_seed([0; 32]);
    Arc::new(Signed::sign(content, NodeId(0), &key, &Digest::default()))
}

fn create_master() -> Instance {
    let keys = [0, 1, 2, 3].map(|seed| (SecretKey::from_seed([seed; 32]).public_key(), "region"));
    let committee = Arc::new(Committee::new(Digest::default(), &keys).unwrap());
    Instance::new(
        InstanceId::MASTER,
        committee,
        Votes::default(),
        &Config::default(),
    )
}

/// Returns `count` empty proposals above `parent`, in ascending order.
fn build_chain(view: u64, mut parent: Tip, count: Height) -> Vec<Arc<SignedProposal>> {
    let proposals = (0..count).map(|_| {
        let proposal = sign(Proposal {
            rule_version: RuleVersion::CURRENT,
            instance: InstanceId::MASTER,
            view: View(view).into(),
            parent,
            cut: Cut::genesis(4),
            time: Some(Timestamp::default()),
        });
        parent = proposal.tip();
        proposal
    });
    proposals.collect()
}

fn build_certificate(proposal: &Arc<SignedProposal>) -> Arc<ProposalCertificate> {
    Arc::new(ProposalCertificate {
        proposal: proposal.clone(),
        vote_vectors: Vec::new(),
        links: Vec::new(),
    })
}

fn create_lanes(master: &Instance) -> Vec<Lane> {
    let create_lane = |id| Lane::new(id, 4, Tip::GENESIS, Ack::default(), &Config::default());
    master.committee.nodes().map(create_lane).collect()
}

/// Offers `proposals` at each tick of `span_ms`, and returns the accepted height.
fn offer_proposals(
    master: &mut Instance,
    proposals: &[Arc<SignedProposal>],
    span_ms: std::ops::RangeInclusive<u64>,
) -> Height {
    for proposal in proposals {
        master.insert_proposal(proposal.clone());
    }
    let lanes = create_lanes(master);
    for uptime_ms in span_ms.step_by(25) {
        master.accept_proposals(&lanes, |_, _| true, Duration::from_millis(uptime_ms));
    }
    master.cast_votes();
    master.accepted_height()
}

fn start_view(
    master: &mut Instance,
    view: u64,
    base: Option<&Arc<SignedProposal>>,
    uptime_ms: u64,
) {
    master.enter_view(View(view).into(), Duration::from_millis(uptime_ms));
    master.adopt_new_view(sign(NewView {
        instance: InstanceId::MASTER,
        view: View(view).into(),
        view_changes: Vec::new(),
        base: base.map(build_certificate),
    }));
}

#[test]
fn flood_is_accepted_as_one_burst_and_then_at_150_heights_per_second() {
    let mut master = create_master();
    let chain = build_chain(0, Tip::GENESIS, WINDOW);
    assert_eq!(offer_proposals(&mut master, &chain, 9000..=9000), 256);
    assert!((405..=407).contains(&offer_proposals(&mut master, &[], 9000..=10_000)));
}

#[test]
fn new_view_has_no_burst() {
    let mut master = create_master();
    let chain = build_chain(1, Tip::GENESIS, WINDOW);
    start_view(&mut master, 1, None, 9000);
    assert!((15..=16).contains(&offer_proposals(&mut master, &chain, 9000..=9100)));
}

#[test]
fn certified_heights_pass_at_once_and_empty_the_bucket_without_debt() {
    let mut master = create_master();
    let chain = build_chain(0, Tip::GENESIS, 2 * WINDOW);
    master.adopt_certificate(Phase::Commit, build_certificate(&chain[499]));
    assert_eq!(offer_proposals(&mut master, &chain, 9000..=9000), 500);
    assert!((515..=516).contains(&offer_proposals(&mut master, &[], 9000..=9100)));
}

#[test]
fn prepare_certificate_opens_no_window() {
    let mut master = create_master();
    let chain = build_chain(0, Tip::GENESIS, 2 * WINDOW);
    master.adopt_certificate(Phase::Prepare, build_certificate(&chain[499]));
    assert_eq!(offer_proposals(&mut master, &chain, 0..=20_000), WINDOW);
    assert!(master.get_proposal_parent().is_none());
}

#[test]
fn view_on_an_uncommitted_window_adds_one_height_until_that_is_committed() {
    let mut master = create_master();
    let first_chain = build_chain(0, Tip::GENESIS, WINDOW);
    start_view(&mut master, 1, first_chain.last(), 0);
    let chain = build_chain(1, first_chain.last().unwrap().tip(), 100);
    assert_eq!(offer_proposals(&mut master, &chain, 0..=5000), WINDOW + 1);
    master.adopt_certificate(Phase::Commit, build_certificate(&chain[0]));
    assert_eq!(offer_proposals(&mut master, &[], 5000..=5000), WINDOW + 100);
}

#[test]
fn proposal_that_the_node_has_voted_for_stays_until_it_is_logged() {
    let mut master = create_master();
    let chain = build_chain(0, Tip::GENESIS, 9 * WINDOW);
    offer_proposals(&mut master, &chain[..10], 9000..=9000);
    master.insert_proposal(chain[10].clone());
    master.adopt_certificate(Phase::Commit, build_certificate(chain.last().unwrap()));
    master.prune_proposals(8 * WINDOW, 6);
    let kept = chain[..20]
        .iter()
        .filter_map(|it| master.proposals.find(it.tip()));
    let heights: Vec<_> = kept.map(|proposal| proposal.height()).collect();
    assert_eq!(heights, [6, 7, 8, 9, 10]);
}

#[test]
fn views_without_a_commit_add_one_proposal_each_once_four_windows_are_stored() {
    let mut master = create_master();
    let mut run_view = |view: u64| {
        start_view(&mut master, view, None, view * 10_000);
        let chain = build_chain(view, Tip::GENESIS, WINDOW);
        offer_proposals(&mut master, &chain, view * 10_000..=view * 10_000 + 5000);
        (master.proposals.get_journaled().count() as Height, chain)
    };
    let counts: Vec<_> = (1..=6).map(|view| run_view(view).0).collect();
    assert_eq!(counts, [512, 1024, 1536, 2048, 2049, 2050]);
    let (_, chain) = run_view(7);
    master.adopt_certificate(Phase::Commit, build_certificate(&chain[0]));
    assert_eq!(offer_proposals(&mut master, &[], 75_000..=79_000), WINDOW);
    // Of the earlier views only the proposals at the committed height stay, until that is logged.
    assert_eq!(master.proposals.get_journaled().count(), 512 + 6);
}

/// Returns the proposals of `view_count` views, each of which has a window of them and no commit.
fn build_backlog(view_count: u64) -> Vec<Arc<SignedProposal>> {
    let chains = (0..view_count).map(|view| build_chain(view, Tip::GENESIS, WINDOW));
    chains.flatten().collect()
}

#[test]
fn restart_opens_no_window_once_four_are_stored() {
    for (view_count, expected_height) in [(3, WINDOW), (4, 1)] {
        let mut master = create_master();
        start_view(&mut master, 9, None, 0);
        master.restore_proposals(build_backlog(view_count), 0);
        let chain = build_chain(9, Tip::GENESIS, WINDOW);
        assert_eq!(
            offer_proposals(&mut master, &chain, 0..=5000),
            expected_height
        );
    }
}

/// Known issue: each of those proposals may be the ancestor of a hidden lock.
#[test]
#[should_panic(expected = "each view without a commit adds a proposal")]
fn views_without_a_commit_stay_within_five_windows_of_proposals() {
    let mut master = create_master();
    master.restore_proposals(build_backlog(5), 0);
    start_view(&mut master, 5, None, 0);
    offer_proposals(&mut master, &build_chain(5, Tip::GENESIS, 1), 0..=100);
    assert!(
        master.proposals.get_journaled().count() as Height <= 5 * WINDOW,
        "each view without a commit adds a proposal"
    );
}

#[test]
fn restart_keeps_no_proposal_below_the_log_and_the_lock() {
    for (logged_height, first_height) in [(50, 50), (200, 100)] {
        let mut master = create_master();
        let chain = build_chain(0, Tip::GENESIS, 110);
        master.adopt_certificate(Phase::Prepare, build_certificate(&chain[99]));
        master.restore_proposals(chain, logged_height);
        let heights = master.proposals.get_journaled().map(|it| it.height());
        assert!(
            heights.eq(first_height..=110),
            "logged_height {logged_height}"
        );
    }
}

/// Starts a view that must cover height `required_height` of lane 0, and offers one proposal for each of
/// `heights` in that lane. Heights up to 100 are certified. Returns the height accepted with one token.
fn offer_opening(required_height: Height, heights: &[Height]) -> Height {
    let mut master = create_master();
    let view = View(1).into();
    master.enter_view(view, Duration::ZERO);
    let view_change = master.build_view_change(vec![required_height, 0, 0, 0]);
    master.adopt_new_view(sign(NewView {
        instance: InstanceId::MASTER,
        view,
        view_changes: vec![sign(view_change)],
        base: None,
    }));
    let build_tip = |height| Tip {
        height,
        digest: Digest::default(),
    };
    let mut lanes = create_lanes(&master);
    (1..=100).for_each(|height| lanes[0].mark_committed(build_tip(height)));
    let mut parent = Tip::GENESIS;
    for height in heights {
        let mut proposal = Proposal::clone(&build_chain(1, parent, 1)[0]);
        proposal.cut.0[0] = build_tip(*height);
        let proposal = sign(proposal);
        parent = proposal.tip();
        master.insert_proposal(proposal);
    }
    master.accept_proposals(&lanes, |_, _| true, Duration::from_millis(1));
    master.accepted_height()
}

#[test]
fn opening_is_accepted_whole_or_not_at_all() {
    let heights: Vec<_> = (1..=20).collect();
    assert_eq!(offer_opening(1, &heights), 1);
    assert_eq!(offer_opening(16, &heights), 16);
    assert_eq!(offer_opening(17, &heights), 0, "too long");
    assert_eq!(offer_opening(16, &heights[..15]), 0, "incomplete");
    assert_eq!(offer_opening(16, &[1, 101]), 0, "uncertified");
    assert_eq!(offer_opening(16, &[2, 1, 16]), 0, "moves backwards");
}
