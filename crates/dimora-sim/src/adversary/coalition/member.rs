//! One member: what it keeps from its core and from its peers, and when it takes over the master.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Recipient;
use dimora_types::{InstanceView, NodeId, PeerMessage, SignedProposal};

use super::forgery::build_new_views;
use super::hidden_tip::HiddenTip;
use super::lane_filler::LaneFiller;
use super::observer::Observer;
use super::primary::Primary;
use super::proposer::{Proposer, Scope};
use super::roster::{CoalitionSpec, Roster};
use super::statements::StatementSigner;
use super::strategy::Tactic;
use crate::adversary::accuse::Accuse;
use crate::adversary::{Behavior, Context, Verdict};

/// How long a new primary waits for the remaining view changes, which follow their senders' last votes.
const VIEW_CHANGE_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Member {
    pub roster: Roster,
    pub observer: Observer,
    /// The last term that this member has taken over from its core.
    pub primary: Option<Primary>,
    pub lane_filler: Option<LaneFiller>,
    signer: StatementSigner,
    accuser: Option<Accuse>,
    /// The highest master proposal that the core has sent since the last tick.
    core_proposal: Option<Arc<SignedProposal>>,
    /// The newest view for which there are enough view changes, and since when.
    ready_view: Option<(InstanceView, Duration)>,
}

/// Returns true for the messages that spread the master's chain or end its view.
fn is_master_message(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::Proposal(proposal) => proposal.instance.is_master(),
        PeerMessage::NewView(new_view) => new_view.instance.is_master(),
        PeerMessage::PrepareCertificate(certificate)
        | PeerMessage::CommitCertificate(certificate) => certificate.proposal.instance.is_master(),
        PeerMessage::Evidence(_) => true,
        _ => false,
    }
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
            signer: StatementSigner::default(),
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

    /// Returns true if the core may have `message`.
    pub fn receive_message(
        &mut self,
        from: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> bool {
        self.observer.record_message(from, message, &self.roster);
        if let Some(accuser) = &mut self.accuser {
            accuser.record_message(from, message);
        }
        let is_own = |signer| signer == context.identity.node;
        let is_leading = self.get_current_primary(context).is_some();
        match message {
            PeerMessage::Statement(statement) => {
                if let Some(hidden_tip) =
                    self.primary.as_mut().and_then(|it| it.hidden_tip.as_mut())
                {
                    hidden_tip.record_statement(statement, &self.roster);
                }
                true
            }
            PeerMessage::ViewChange { view_change, .. }
                if view_change.instance.is_master()
                    && self.roster.get_term(view_change.view.master).is_some() =>
            {
                self.start_view(context);
                false
            }
            // The core would take these for its own, and continue or denounce them.
            PeerMessage::Proposal(proposal) if is_leading && proposal.instance.is_master() => {
                !is_own(proposal.signer())
            }
            PeerMessage::NewView(new_view) if is_leading && new_view.instance.is_master() => {
                !is_own(new_view.signer())
            }
            _ => true,
        }
    }

    pub fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &Context,
    ) -> Verdict {
        let node = context.identity.node;
        if self.is_spoiled_by(message, context) {
            return Verdict::Drop;
        }
        self.record_core_message(message, node);
        if self.roster.is_starved(peer) && !matches!(message, PeerMessage::Progress(_)) {
            return Verdict::Drop;
        }
        match message {
            PeerMessage::Statement(_) => match self.build_statement(peer, context) {
                Some(content) => {
                    let statement = self.signer.sign_statement(peer, content, context);
                    Verdict::Replace(PeerMessage::Statement(statement))
                }
                None => Verdict::Drop,
            },
            PeerMessage::Progress(_) | PeerMessage::ViewChange { .. }
                if !self.roster.is_member(peer) =>
            {
                let receiver = self.observer.announcements.get(&peer).map(Arc::as_ref);
                let mut message = message.clone();
                for tactic in &self.roster.spec.strategy.tactics {
                    if let Tactic::Lie(lie) = tactic {
                        lie.alter_message(&mut message, receiver, context);
                    }
                }
                Verdict::Replace(message)
            }
            _ => Verdict::Pass,
        }
    }

    /// Returns true if the core's `message` would reveal or contradict what the coalition signs.
    fn is_spoiled_by(&self, message: &PeerMessage, context: &Context) -> bool {
        let (node, view) = (context.identity.node, context.view);
        let is_core_leading = self.roster.committee.get_master_primary(view) == node
            && self.get_current_primary(context).is_none();
        let is_lane_fork = |filler: &LaneFiller| matches!(message, PeerMessage::Batch(batch) if batch.lane() == node && filler.is_forked_by(batch));
        self.reveals_hidden_votes(message)
            || (is_master_message(message)
                && !is_core_leading
                && self.roster.get_term(view).is_some())
            || self
                .get_hidden_tip()
                .is_some_and(|it| it.is_spoiled_by(message))
            || self.lane_filler.as_ref().is_some_and(is_lane_fork)
    }

    /// The core's certificates may hold the votes that its statements omit.
    fn reveals_hidden_votes(&self, message: &PeerMessage) -> bool {
        let (PeerMessage::PrepareCertificate(certificate)
        | PeerMessage::CommitCertificate(certificate)) = message
        else {
            return false;
        };
        self.roster
            .has_tactic(if certificate.proposal.instance.is_master() {
                Tactic::HideMasterVotes
            } else {
                Tactic::HideBackupVotes
            })
    }

    fn record_core_message(&mut self, message: &PeerMessage, node: NodeId) {
        self.observer.record_message(node, message, &self.roster);
        match message {
            PeerMessage::Statement(statement) if statement.signer() == node => {
                let own_ack = statement.acks.get(node.index()).copied();
                (self.observer).record_own_lane_tip(own_ack.unwrap_or_default().stored);
            }
            PeerMessage::Batch(batch) if batch.lane() == node => {
                self.observer.record_own_lane_tip(batch.tip());
            }
            PeerMessage::Proposal(proposal)
                if proposal.instance.is_master() && proposal.signer() == node =>
            {
                let candidates = self
                    .core_proposal
                    .take()
                    .into_iter()
                    .chain([proposal.clone()]);
                self.core_proposal = candidates.max_by_key(|it| (it.view, it.height()));
            }
            _ => {}
        }
    }

    /// Sends the new-view messages of a view that this member leads, once it has the view changes.
    fn start_view(&mut self, context: &mut Context) {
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

    /// Runs the steps that are due, and sends the statements that they change.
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
                && let Some(content) = self.build_statement(peer, context)
                && !self.signer.is_sent(peer, &content)
            {
                let statement = self.signer.sign_statement(peer, content, context);
                context.send_message(Recipient::Node(peer), PeerMessage::Statement(statement));
            }
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        // A primary takes over once it knows how far each correct node has committed.
        let is_informed = self.observer.announcements.len()
            >= self
                .roster
                .correct_nodes
                .len()
                .min(self.roster.committee.quorum() - 1);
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
                .statements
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
