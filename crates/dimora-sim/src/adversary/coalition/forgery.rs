//! Certificates and new-view messages that rest on votes which the members have shown to nobody.

use std::sync::Arc;

use dimora_types::{
    Ack, Height, InstanceId, InstanceView, NewView, ProposalCertificate, Signed, SignedProposal,
    SignedVoteVector, ViewChange, VoteVector, Votes, get_rank,
};

use super::observer::{Observer, ReceivedViewChange, get_master_votes};
use super::roster::Roster;

/// Returns one vote vector of each member, empty apart from what `edit` sets.
pub fn sign_hidden_vote_vectors(
    roster: &Roster,
    edit: impl FnOnce(&mut VoteVector),
) -> Vec<Arc<SignedVoteVector>> {
    let mut vote_vector = VoteVector {
        sequence: 1,
        acks: vec![Ack::default(); roster.committee.node_count()],
        votes: vec![Votes::default(); roster.committee.instance_count()],
    };
    edit(&mut vote_vector);
    let members = roster.members.iter();
    members.map(|it| it.sign(vote_vector.clone())).collect()
}

fn build_prepare_certificate(
    proposal: &Arc<SignedProposal>,
    observer: &Observer,
    roster: &Roster,
) -> Option<Arc<ProposalCertificate>> {
    let is_supporter = |vote_vector: &&Arc<SignedVoteVector>| {
        let votes = get_master_votes(vote_vector);
        let mut ancestors = observer.list_ancestors(votes.prepare);
        votes.view == proposal.view && ancestors.any(|it| it.tip() == proposal.tip())
    };
    let voter_count = roster.count_required_voters();
    let supporters = observer.prepare_vote_vectors.values().filter(is_supporter);
    let mut vote_vectors: Vec<_> = supporters.take(voter_count).cloned().collect();
    if vote_vectors.len() < voter_count {
        return None;
    }
    let votes = vote_vectors.iter().map(|it| get_master_votes(it).prepare);
    let mut links: Vec<_> = observer
        .list_ancestors(votes.max_by_key(|tip| tip.height)?)
        .take_while(|descendant| descendant.height() > proposal.height())
        .map(|descendant| descendant.compute_link())
        .collect();
    links.reverse();
    vote_vectors.extend(sign_hidden_vote_vectors(roster, |vote_vector| {
        vote_vector.votes[InstanceId::MASTER.index()] = Votes {
            view: proposal.view,
            voted_view: proposal.view,
            prepare: proposal.tip(),
            ..Votes::default()
        };
    }));
    Some(Arc::new(ProposalCertificate {
        proposal: proposal.clone(),
        vote_vectors,
        links,
    }))
}

/// Returns the highest prepare certificate that the members can complete.
fn build_hidden_lock(observer: &Observer, roster: &Roster) -> Option<Arc<ProposalCertificate>> {
    let mut candidates: Vec<_> = (observer.prepare_vote_vectors.values())
        .filter_map(|it| observer.list_ancestors(get_master_votes(it).prepare).next())
        .collect();
    candidates.sort_by_key(|proposal| (proposal.view, proposal.height()));
    let mut candidates = candidates.into_iter().rev();
    candidates.find_map(|proposal| build_prepare_certificate(proposal, observer, roster))
}

/// Two valid new-view messages for one view. They are equal if there is no hidden lock.
pub struct NewViews {
    pub public: NewView,
    pub hidden: NewView,
    /// The heights that the first cut must cover.
    pub required_heights: Vec<Height>,
}

/// Uses as few of `received` as a quorum needs, and an empty view change of each member.
pub fn build_new_views(
    view: InstanceView,
    received: &[&ReceivedViewChange],
    observer: &Observer,
    roster: &Roster,
) -> NewViews {
    let (instance, lane_count) = (InstanceId::MASTER, roster.committee.node_count());
    let received = &received[..roster.count_required_voters()];
    let empty_view_change = ViewChange {
        instance,
        view,
        lock_rank: Default::default(),
        certified_heights: vec![0; lane_count],
    };
    let view_changes: Vec<Arc<Signed<ViewChange>>> = (roster.members.iter())
        .map(|member| member.sign(empty_view_change.clone()))
        .chain(received.iter().map(|it| it.view_change.clone()))
        .collect();
    let get_required_height = |lane: usize| {
        let claims = view_changes.iter();
        let heights = claims.filter_map(|it| it.certified_heights.get(lane).copied());
        heights.max().unwrap_or(0)
    };
    let required_heights = (0..lane_count).map(get_required_height).collect();
    let public_locks = received.iter().filter_map(|it| it.lock.clone());
    let public_lock = public_locks.max_by_key(|lock| get_rank(Some(lock)));
    let hidden_lock = build_hidden_lock(observer, roster)
        .filter(|lock| lock.proposal.view < view)
        .filter(|lock| get_rank(Some(lock)) > get_rank(public_lock.as_ref()));
    let build_new_view = |base| NewView {
        instance,
        view,
        view_changes: view_changes.clone(),
        base,
    };
    NewViews {
        hidden: build_new_view(hidden_lock.or(public_lock.clone())),
        public: build_new_view(public_lock),
        required_heights,
    }
}
