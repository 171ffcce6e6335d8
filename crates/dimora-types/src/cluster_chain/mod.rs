//! The members of a cluster after a sequence of updates.
//!
//! Nodes whose blocks are pruned can prove a list without commands that cancel each other, such as
//! a suspension and its end. So an update may follow an earlier one than the last, but only if the
//! commands in between are reversible. The same node keys then sign both lists (T2).

mod eras;

use std::sync::Arc;

use crate::admin::{AdminAction, SignedCommand};
use crate::admin_error::AdminError;
use crate::cluster::ClusterFileError;
use crate::cluster_update::{ClusterUpdate, UpdateError};
use crate::directory::Directory;
use crate::era::Era;
use crate::hash::{Digest, hash_value};
use crate::keys::PublicKey;

#[derive(Clone, Debug)]
pub struct UpdateChain {
    pub(crate) eras: Vec<Arc<Era>>,
    /// The current one of `eras`. It is the last, except while a record replaces another.
    era_index: usize,
    /// The state before the last update, if that has started an era.
    before_era: Option<Box<Self>>,
    directory: Arc<Directory>,
    last_sequence: u64,
    last_digest: Digest,
    /// `None` unless the last update is reversible.
    reversible_suffix: Option<ReversibleSuffix>,
}

/// The updates since the last one that no later command can cancel.
#[derive(Clone, Debug)]
struct ReversibleSuffix {
    /// The members before the first of `actions`.
    directory: Arc<Directory>,
    /// Each with the digest of the update before it.
    actions: Vec<(Digest, AdminAction)>,
}

impl UpdateChain {
    pub(crate) fn new(first_era: Arc<Era>, genesis_directory: Arc<Directory>) -> Self {
        Self {
            directory: genesis_directory,
            last_sequence: 0,
            last_digest: first_era.id,
            eras: vec![first_era],
            era_index: 0,
            before_era: None,
            reversible_suffix: None,
        }
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// The sequence number of the last update, or 0.
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    /// What the next update's receipt must name as `previous`.
    pub fn last_digest(&self) -> Digest {
        self.last_digest
    }

    /// Covers the cluster id, the last update and all members, for people to compare.
    pub fn compute_digest(&self) -> Digest {
        let content = (self.eras[0].id, self.last_digest, &self.directory);
        hash_value("dimora/members/1", &content)
    }

    /// Checks the operators' signatures, but no receipt. After an error nothing has changed.
    pub fn apply_command(&mut self, command: &SignedCommand) -> Result<(), AdminError> {
        // Commands on accounts are not listed, so the sequence numbers need not be consecutive.
        if command.sequence <= self.last_sequence {
            return Err(AdminError::WrongSequence {
                actual: command.sequence,
                expected: self.last_sequence.saturating_add(1),
            });
        }
        command.verify(&self.era().id, self.directory.operators())?;
        let previous_directory = is_reversible(&command.action).then(|| self.directory.clone());
        let action = (command.action).renumber_new_banks(self.directory.next_bank_id());
        Arc::make_mut(&mut self.directory).apply_action(&action)?;
        self.before_era = None;
        let suffix = self.reversible_suffix.take();
        self.reversible_suffix = previous_directory.map(|directory| {
            let actions = Vec::new();
            let mut suffix = suffix.unwrap_or(ReversibleSuffix { directory, actions });
            (suffix.actions).push((self.last_digest, command.action.clone()));
            suffix
        });
        (self.last_sequence, self.last_digest) = (command.sequence, command.compute_digest());
        Ok(())
    }

    /// Checks the receipt too, in which signatures under `ignored_keys` do not count.
    pub(crate) fn apply_update(
        &mut self,
        update: &ClusterUpdate,
        ignored_keys: &[PublicKey],
    ) -> Result<(), ClusterFileError> {
        if let Some(era) = Era::from_command(&update.command) {
            let started = self.start_era(&era, update);
            *self = started.map_err(|cause| build_update_error(update, cause))?;
            return Ok(());
        }
        let previous = (update.receipt.as_ref().map(|receipt| receipt.previous))
            .filter(|digest| self.count_actions_until(digest).is_some())
            .unwrap_or(self.last_digest);
        // A rewind changes no node key, so the receipt is checked before that work (T4).
        update
            .verify_receipt(&self.era().id, &previous, &self.directory, ignored_keys)
            .map_err(|cause| build_update_error(update, cause))?;
        let result = match self.rewind_to(&previous) {
            Some(mut branch) => (branch.apply_command(&update.command)).map(|()| *self = branch),
            None => self.apply_command(&update.command),
        };
        result.map_err(|cause| build_update_error(update, cause.into()))
    }

    /// Returns how many actions of the reversible suffix lead to the update with `digest`.
    fn count_actions_until(&self, digest: &Digest) -> Option<usize> {
        let actions = &self.reversible_suffix.as_ref()?.actions;
        actions.iter().position(|(previous, _)| previous == digest)
    }

    /// Returns the state after the earlier update with `digest`, if all later ones are reversible.
    /// `last_sequence` stays, so the chain still only advances.
    fn rewind_to(&self, digest: &Digest) -> Option<Self> {
        let ReversibleSuffix { directory, actions } = self.reversible_suffix.as_ref()?;
        let count = self.count_actions_until(digest)?;
        let suffix = ReversibleSuffix {
            directory: directory.clone(),
            actions: actions[..count].to_vec(),
        };
        let mut directory = directory.clone();
        for (_, action) in &suffix.actions {
            let directory = Arc::make_mut(&mut directory);
            (action.try_for_each_action(|action| directory.apply_action(action)))
                .expect("`apply_command` has applied the same actions to the same members");
        }
        Some(Self {
            directory,
            last_digest: *digest,
            reversible_suffix: Some(suffix),
            ..self.clone()
        })
    }

    /// Applies an update of a file's tail, whose receipts are missing or follow a missing one.
    pub(crate) fn apply_unproven(
        &mut self,
        update: &ClusterUpdate,
    ) -> Result<(), ClusterFileError> {
        if update.command.action.as_era_record().is_some() {
            // Its receipt depends on no earlier one.
            return self.apply_update(update, &[]);
        }
        self.apply_command(&update.command)
            .map_err(|cause| build_update_error(update, cause.into()))
    }
}

/// A registration and a change of the node table leave a trace in the members for good. A change of
/// the operators is final too, or else removed ones could sign a command that follows an earlier update.
fn is_reversible(action: &AdminAction) -> bool {
    use AdminAction::{AddBankKey, ResumeBank, SetBankKey, SuspendBank};
    let mut actions = action.list_actions();
    actions.all(|it| {
        matches!(
            it,
            SuspendBank { .. } | ResumeBank { .. } | SetBankKey { .. } | AddBankKey { .. }
        )
    })
}

pub(crate) fn build_update_error(update: &ClusterUpdate, cause: UpdateError) -> ClusterFileError {
    let sequence = update.command.sequence;
    ClusterFileError::Update { sequence, cause }
}
