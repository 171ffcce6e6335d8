//! One member: its state, and when it takes the master over from its core.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Recipient;
use dimora_types::{InstanceView, PeerMessage, SignedProposal};

use super::forgery::build_new_views;
use super::hidden_tip::HiddenTip;
use super::lane_filler::LaneFiller;
use super::observer::Observer;
use super::primary::Primary;
use super::proposer::{Proposer, Scope};
use super::roster::{CoalitionSpec, Roster};
use super::strategy::Tactic;
use super::vote_vectors::VoteVectorSigner;
use crate::adversary::accuse::Accuse;
use crate::adversary::behavior::{Behavior, Context};

/// How long a new primary waits for the remaining view changes, which follow their senders' last votes.
const VIEW_CHANGE_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Member {
    pub roster: Roster,
    pub observer: Observer,
    /// The last term that this member has taken over from its core.
    pub primary: Option<Primary>,
    pub lane_filler: Option<LaneFiller>,
    pub signer: VoteVectorSigner,
    pub accuser: Option<Accuse>,
    /// The highest master proposal that the core has sent since the last tick.
    pub core_proposal: Option<Arc<SignedProposal>>,
    /// The newest view for which there are enough view changes, and since when.
    ready_view: Option<(InstanceView, Duration)>,
}

impl Member {
    pub fn new(spec: CoalitionSpec, context: &Context) -> Self {
        let roster = Roster::new(spec, context);
        Self {
            accuser: roster.has_tactic(Tactic::Accuse).then(Accuse::default),
            roster,
            observer: Observer::default(),
            primary: None,
            lane_filler: None,
            signer: VoteVectorSigner::default(),
            core_proposal: None,
            ready_view: None,
        }
    }

    pub fn get_current_primary(&self, context: &Context) -> Option<&Primary> {
        (self.primary.as_ref()).filter(|primary| primary.proposer.view().master >= context.view)
    }

    pub fn get_hidden_tip(&self) -> Option<&HiddenTip> {
        self.primary.as_ref()?.hidden_tip.as_ref()
    }

    /// Sends the new-view messages of a view that this member leads, once it has the view changes.
    pub fn start_view(&mut self, context: &mut Context) {
        let (roster, uptime) = (&self.roster, context.now.uptime);
        let received = self.observer.view_changes.values();
        let started_view = self.primary.as_ref().map(|it| it.proposer.view());
        let newest_view = received.clone().map(|it| it.view_change.view).max();
        let Some(view) = newest_view.filter(|view| Some(*view) > started_view) else {
            return;
        };
        let received: Vec<_> = received.filter(|it| it.view_change.view == view).collect();
        let has_quorum = received.len() >= roster.count_required_voters();
        let Some(term) = roster.get_term(view.master).filter(|_| has_quorum) else {
            return;
        };
        self.ready_view
            .take_if(|(ready_view, _)| *ready_view != view);
        let (_, ready_at) = *self.ready_view.get_or_insert((view, uptime));
        if received.len() < roster.correct_nodes.len() && uptime < ready_at + VIEW_CHANGE_TIMEOUT {
            return;
        }
        let new_views = build_new_views(view, &received, &self.observer, roster);
        let observer = &mut self.observer;
        let scope = &mut Scope {
            roster,
            observer,
            context,
        };
        let proposer = Proposer::start_view(new_views, term.bases, scope);
        match &mut self.primary {
            Some(primary) if primary.proposer.view().master == view.master => {
                primary.enter_rotation(proposer, uptime);
            }
            _ => self.primary = Some(Primary::new(term.clone(), proposer, uptime)),
        }
        self.advance_term(context);
    }

    /// Runs the steps that are due, and sends the vote vectors that they change.
    fn advance_term(&mut self, context: &mut Context) {
        if self.get_current_primary(context).is_some()
            && let Some(primary) = &mut self.primary
        {
            let (roster, observer) = (&self.roster, &mut self.observer);
            primary.run_steps(&mut Scope {
                roster,
                observer,
                context,
            });
        }
        for peer in context.identity.peers() {
            if !self.roster.is_starved(peer)
                && let Some(content) = self.build_vote_vector(peer, context)
                && !self.signer.is_sent(peer, &content)
            {
                let vote_vector = self.signer.sign_vote_vector(peer, content, context);
                context.send_message(Recipient::Node(peer), PeerMessage::VoteVector(vote_vector));
            }
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        // A primary takes over once it knows how far 2f correct nodes have committed.
        let is_informed =
            self.observer.announcements.len() >= 2 * self.roster.committee.max_faulty();
        if let Some(last) = self.core_proposal.take_if(|_| is_informed)
            && last.view.master == context.view
            && self.get_current_primary(context).is_none()
            && let Some(term) = self.roster.get_term(context.view)
        {
            let proposer = Proposer::continue_chain(&last, context);
            self.primary = Some(Primary::new(term.clone(), proposer, context.now.uptime));
        }
        self.start_view(context);
        if self.roster.has_tactic(Tactic::FillLane)
            && self
                .observer
                .vote_vectors
                .contains_key(&context.identity.node)
        {
            let build_filler = || LaneFiller::new(self.observer.own_lane_tip);
            let filler = self.lane_filler.get_or_insert_with(build_filler);
            filler.send_batch(&self.observer, &self.roster, context);
        }
        self.advance_term(context);
        if let Some(accuser) = &mut self.accuser {
            accuser.handle_tick(context);
        }
        self.observer.prune_proposals();
    }
}
