//! Who is in the coalition, and which part each correct node has in its moves.

use std::sync::Arc;

use dimora_consensus::Config;
use dimora_types::{BankId, Committee, Height, NodeId, SecretKey, View};
use serde::{Deserialize, Serialize};

use super::strategy::{Receivers, Strategy, Tactic, Term};
use crate::adversary::behavior::{Context, Identity};

/// All that a member needs. Members share no memory, so each holds every key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoalitionSpec {
    pub strategy: Strategy,
    /// Each member with the text of its secret key.
    members: Vec<(NodeId, String)>,
    /// The colluding bank, with the text of its secret key.
    bank: (BankId, String),
    pub(super) proposal_window: Height,
    pub(super) lane_window: Height,
    pub(super) lane_budget_bytes: usize,
}

impl CoalitionSpec {
    pub fn new(
        strategy: Strategy,
        members: impl IntoIterator<Item = (NodeId, SecretKey)>,
        (bank, bank_key): (BankId, SecretKey),
        config: &Config,
    ) -> Self {
        let members = members.into_iter();
        Self {
            strategy,
            members: members.map(|(node, key)| (node, key.to_text())).collect(),
            bank: (bank, bank_key.to_text()),
            proposal_window: config.proposal_window,
            lane_window: config.lane_window,
            lane_budget_bytes: config.lane_budget_bytes,
        }
    }
}

fn parse_key(text: &str) -> SecretKey {
    SecretKey::from_text(text).expect("`CoalitionSpec::new` wrote the text of a key")
}

pub struct Roster {
    pub spec: CoalitionSpec,
    pub committee: Arc<Committee>,
    pub members: Vec<Identity>,
    pub bank: (BankId, SecretKey),
    /// In the order in which they become the master's primary, from `first_view` on.
    pub correct_nodes: Vec<NodeId>,
    first_view: View,
}

impl Roster {
    pub fn new(spec: CoalitionSpec, context: &Context) -> Self {
        let committee = context.identity.committee.clone();
        let build_identity = |(node, text): &(NodeId, String)| Identity {
            node: *node,
            key: parse_key(text),
            committee: committee.clone(),
        };
        let members: Vec<_> = spec.members.iter().map(build_identity).collect();
        let correct_nodes = (0..committee.node_count() as u64)
            .map(|offset| committee.get_master_primary(View(context.view.0 + offset)))
            .filter(|node| members.iter().all(|member| member.node != *node))
            .collect();
        Self {
            bank: (spec.bank.0, parse_key(&spec.bank.1)),
            spec,
            committee,
            members,
            correct_nodes,
            first_view: context.view,
        }
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.members.iter().any(|member| member.node == node)
    }

    pub fn is_led_by_member(&self, view: View) -> bool {
        self.is_member(self.committee.get_master_primary(view))
    }

    /// Returns the number of views before `view` that members have led since the attack began, up to
    /// `max_count`. A mutated message can name any view.
    fn count_earlier_terms(&self, view: View, max_count: usize) -> usize {
        let views = (self.first_view.0..view.0).map(View);
        let terms = views.filter(|view| self.is_led_by_member(*view));
        terms.take(max_count).count()
    }

    /// Returns the number of correct nodes that form a quorum with the members.
    pub fn count_required_voters(&self) -> usize {
        let quorum = self.committee.quorum();
        quorum.saturating_sub(self.members.len())
    }

    pub fn get_victim(&self) -> Option<NodeId> {
        self.correct_nodes.first().copied()
    }

    pub fn get_preparers(&self) -> &[NodeId] {
        &self.correct_nodes[self.correct_nodes.len() - self.count_required_voters()..]
    }

    pub fn is_receiver(&self, node: NodeId, receivers: Receivers) -> bool {
        self.is_member(node)
            || !self.is_starved(node)
                && match receivers {
                    Receivers::All => true,
                    Receivers::Victim => self.get_victim() == Some(node),
                    Receivers::Preparers => self.get_preparers().contains(&node),
                }
    }

    pub fn has_tactic(&self, tactic: Tactic) -> bool {
        self.spec.strategy.tactics.contains(&tactic)
    }

    pub fn is_starved(&self, node: NodeId) -> bool {
        self.spec.strategy.tactics.iter().any(|tactic| {
            matches!(tactic, Tactic::Starve { node_count }
                if self.correct_nodes.iter().take(*node_count).any(|it| *it == node))
        })
    }

    /// Returns the plan for `view`, if a member leads it and the strategy has any.
    pub fn get_term(&self, view: View) -> Option<&Term> {
        let terms = &self.spec.strategy.terms;
        let last_index = (terms.len().checked_sub(1)).filter(|_| self.is_led_by_member(view))?;
        terms.get(self.count_earlier_terms(view, last_index))
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::Digest;

    use super::*;

    #[test]
    fn last_term_applies_to_the_greatest_view() {
        let keys = [0, 1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let nodes = keys.each_ref().map(|key| (key.public_key(), "region"));
        let committee = Arc::new(Committee::new(Digest::default(), &nodes).unwrap());
        let (view, [key, bank_key, ..]) = (View(u64::MAX), keys);
        let strategy = Strategy {
            tactics: Vec::new(),
            terms: vec![Term::default(); 2],
        };
        let bank = (BankId(1), bank_key);
        let member = Identity {
            node: committee.get_master_primary(view),
            key,
            committee: committee.clone(),
        };
        let roster = Roster {
            spec: CoalitionSpec::new(strategy, [], bank.clone(), &Config::default()),
            committee,
            members: vec![member],
            bank,
            correct_nodes: Vec::new(),
            first_view: View(0),
        };
        let last_term = &roster.spec.strategy.terms[1];
        assert!(std::ptr::eq(roster.get_term(view).unwrap(), last_term));
    }
}
