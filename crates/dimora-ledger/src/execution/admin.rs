//! The actions of administration commands. All actions of a command are planned on copies before
//! any takes effect, so a command that fails has no effect.

use std::collections::BTreeSet;
use std::sync::Arc;

use dimora_types::{
    AdminAction, AdminError, AliasIndex, Directory, NodeId, PublicKey, Revocation, SignedCommand,
};

use super::Execution;
use super::funding::AccountPlan;
use crate::store::LedgerStore;

struct CommandPlan<'a> {
    /// The first change replaces the pointer, which is how a node notices new members.
    directory: Arc<Directory>,
    new_keys: BTreeSet<PublicKey>,
    accounts: AccountPlan<'a>,
}

impl<S: LedgerStore> Execution<'_, S> {
    pub(super) fn apply_action(&mut self, command: &SignedCommand) -> Result<(), AdminError> {
        let plan = self.plan_command(&command.action)?;
        let previous_directory = self.ledger.directory().clone();
        self.ledger.registry.get_mut().directory = plan.directory;
        if self.ledger.has_version_2_rules() {
            self.ledger.guards.get_mut().used_keys.extend(plan.new_keys);
        }
        for action in command.action.list_actions() {
            self.finish_action(action, &previous_directory);
        }
        self.post_account_plan(plan.accounts, command.sequence);
        Ok(())
    }

    fn plan_command<'a>(&mut self, action: &'a AdminAction) -> Result<CommandPlan<'a>, AdminError> {
        let mut plan = CommandPlan {
            directory: self.ledger.directory().clone(),
            new_keys: BTreeSet::new(),
            accounts: AccountPlan::new(self.ledger, self.is_starting_era),
        };
        let AdminAction::Batch(batch) = action else {
            self.plan_action(action, &mut plan)?;
            return Ok(plan);
        };
        batch.check_structure()?;
        for (number, action) in (1..).zip(action.list_actions()) {
            if let Err(cause) = self.plan_action(action, &mut plan).map_err(Box::new) {
                // The cache has the aliases of banks that are now not registered.
                self.ledger.aliases = AliasIndex::default();
                return Err(AdminError::BatchAction { number, cause });
            }
        }
        Ok(plan)
    }

    fn plan_action<'a>(
        &mut self,
        action: &'a AdminAction,
        plan: &mut CommandPlan<'a>,
    ) -> Result<(), AdminError> {
        if let Some(change) = action.as_account_change() {
            return plan
                .accounts
                .add_change(change, self.ledger, &plan.directory);
        }
        match action {
            AdminAction::SetNodeBar { node, is_barred } => self.check_bar(*node, *is_barred),
            AdminAction::SetCutOff(cut_off) if cut_off.is_valid() => Ok(()),
            AdminAction::SetCutOff(_) => Err(AdminError::InvalidCutOff),
            AdminAction::RevokeNodeKey { node, revocation } if !self.is_starting_era => {
                self.check_revocation(*node, revocation)?;
                self.plan_member_change(action, plan)
            }
            _ => self.plan_member_change(action, plan),
        }
    }

    fn plan_member_change(
        &mut self,
        action: &AdminAction,
        plan: &mut CommandPlan<'_>,
    ) -> Result<(), AdminError> {
        // These checks need the members before the action, and their errors rank last.
        let version_2_result = match self.ledger.has_version_2_rules() {
            true => self.check_member_change(action, plan),
            false => Ok(()),
        };
        Arc::make_mut(&mut plan.directory).apply_action(action)?;
        plan.new_keys.extend(action.list_keys());
        version_2_result
    }

    fn check_member_change(
        &mut self,
        action: &AdminAction,
        plan: &CommandPlan<'_>,
    ) -> Result<(), AdminError> {
        plan.directory
            .check_action(action, &mut self.ledger.aliases)?;
        // A former key would make the requests and commands that it signed valid again.
        let is_former = |key: &&PublicKey| {
            (self.ledger.guards.used_keys.contains(*key) || plan.new_keys.contains(*key))
                && plan.directory.identify(key).is_none()
        };
        let former_key = action.list_keys().iter().find(is_former);
        former_key.map_or(Ok(()), |key| Err(AdminError::KeyInUse(*key)))
    }

    /// Applies the effects that are neither in the directory nor in an account.
    fn finish_action(&mut self, action: &AdminAction, previous_directory: &Directory) {
        let ledger = &mut *self.ledger;
        match action {
            AdminAction::RegisterBank(_) => {
                ledger.books.add_bank();
            }
            AdminAction::SetNodeKey { node, .. } => {
                let position = (ledger.height, self.view);
                ledger
                    .registry
                    .get_mut()
                    .key_changes
                    .insert(*node, position);
            }
            AdminAction::RevokeNodeKey { node, .. } => {
                ledger.registry.get_mut().key_changes.remove(node);
            }
            AdminAction::ResumeBank { bank } | AdminAction::SetBankKey { bank, .. }
                if ledger.books.get_quota(*bank).is_some() =>
            {
                let quota = ledger.books.get_quota_mut(*bank);
                quota.restricted_record_count = 0;
                // No request under a former key can execute again, but one under a key that stays can.
                if let AdminAction::SetBankKey { public_key, .. } = action
                    && previous_directory.identify(public_key).is_none()
                {
                    quota.unrecorded_times = None;
                }
            }
            AdminAction::StartEra(_) => ledger.registry.get_mut().key_changes.clear(),
            AdminAction::SetNodeBar {
                node,
                is_barred: true,
            } => {
                ledger.barred_nodes.get_mut().insert(*node);
            }
            AdminAction::SetNodeBar {
                node,
                is_barred: false,
            } => {
                ledger.barred_nodes.get_mut().remove(node);
            }
            AdminAction::SetCutOff(cut_off) => {
                let time = ledger.time();
                ledger.calendar.get_mut().set_cut_off(*cut_off, time);
            }
            _ => {}
        }
    }

    /// With at most f nodes barred, f+1 correct nodes can still lead. A batch cannot hold this action.
    fn check_bar(&self, node: NodeId, is_barred: bool) -> Result<(), AdminError> {
        let committee = self.ledger.cluster.committee();
        if node.index() >= committee.node_count() {
            return Err(AdminError::UnknownNode(node));
        }
        let others = self.ledger.barred_nodes.iter().filter(|it| **it != node);
        if is_barred && others.count() >= committee.max_faulty() {
            let max_count = committee.max_faulty() as u8;
            return Err(AdminError::TooManyBarredNodes { max_count });
        }
        Ok(())
    }

    /// The bounds must cover all that the key has signed, and nothing that is still to be decided.
    /// So a view must have ended since the key changed, which also renews the view's certificates.
    fn check_revocation(&self, node: NodeId, revocation: &Revocation) -> Result<(), AdminError> {
        let change = self.ledger.registry.key_changes.get(&node);
        let &(key_height, key_view) = change.ok_or(AdminError::NoRetiringKey(node))?;
        let (height, view) = (self.ledger.height, self.view);
        if !(key_height..height).contains(&revocation.last_height) {
            return Err(AdminError::InvalidLastHeight { key_height, height });
        }
        if !(key_view..view).contains(&revocation.last_view) {
            return Err(AdminError::InvalidLastView { key_view, view });
        }
        Ok(())
    }
}
