//! Checks and records what correct nodes report.

use dimora_consensus::Event;
use dimora_types::{NodeId, Role, View};

use super::Simulation;
use crate::record::Replacement;
use crate::violation::{CheckResult, require};

impl Simulation {
    pub(super) fn record_event(&mut self, node: NodeId, event: Event) -> CheckResult {
        self.print_trace(format_args!("node {node}: {event:?}"));
        match event {
            Event::InvalidMessage { peer, cause } => {
                // A signature under a key that the node does not know yet looks invalid to it. The core
                // reports that at its next poll, which may follow the new keys.
                let process = self.hosts[node.index()].process.as_ref();
                let is_expected = self.hosts[peer.index()].is_faulty
                    || process.is_some_and(|it| it.senders_under_old_keys.contains(&peer));
                require!(
                    CorrectMessages,
                    is_expected,
                    "node {node} blames correct node {peer}: {cause}"
                );
                self.record.invalid_message_count += 1;
                return Ok(());
            }
            Event::RoleChanged(Role::Voting | Role::CatchingUp) => {
                let host = &mut self.hosts[node.index()];
                if let Some(loss) = host.unnoticed_loss.take() {
                    loss.check_invisible(node)?;
                    host.signed_messages = Default::default();
                    host.signed_messages.may_fork_lane = true;
                }
            }
            Event::DiskOutdated { .. } => {
                self.hosts[node.index()].unnoticed_loss = None;
                let has_lost_data = self.hosts[node.index()].has_lost_data;
                require!(
                    Durability,
                    has_lost_data,
                    "node {node} has an intact disk, but {event:?}"
                );
            }
            Event::Complained { view, .. } => self.view_endings.record_complaint(view),
            Event::ReplacementVoted {
                view,
                rule: Some(rule),
            } => {
                self.replacement_rules.entry(view).or_insert(rule);
                self.view_endings.record_vote(view, rule);
            }
            Event::ViewEntered {
                instance,
                view,
                primary,
            } if instance.is_master() && view.master > self.get_view() => {
                self.record.replacements.push(Replacement {
                    at: self.now,
                    view: view.master,
                    old_primary: self.get_master_primary(),
                    new_primary: primary,
                    rule: self
                        .replacement_rules
                        .get(&View(view.master.0 - 1))
                        .copied(),
                });
            }
            _ => {}
        }
        self.record.events.push((self.now, node, event));
        Ok(())
    }
}
