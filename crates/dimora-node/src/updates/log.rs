//! The cluster file's updates as one node knows them. It performs no I/O.
//!
//! The ledger keeps only the digest of each command. The commands themselves come from the node's
//! blocks, its cluster file, its peers and repeated submissions, and each must match its digest.
//! The node signs a list of them only if that list turns the last proven members into the ledger's,
//! so a list that lacks a change is never signed, even where the blocks are pruned.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{
    AdminAction, ClusterFile, ClusterUpdate, Directory, ExecutedCommand, NodeId, PublicKey,
    ReplySignature, SecretKey, SignedCommand, UpdateReceipt,
};

/// What the ledger has executed since the previous report.
pub struct LedgerReport {
    pub directory: Arc<Directory>,
    pub executed: Vec<ExecutedCommand>,
    /// Submitted commands, by sequence number. They supply those whose first block is pruned.
    pub submitted: BTreeMap<u64, SignedCommand>,
}

pub struct UpdateLog {
    node: NodeId,
    key: SecretKey,
    cluster: ClusterFile,
    /// The ledger's members after the last of `executed`.
    directory: Arc<Directory>,
    /// By sequence number, as are the next two. None has a command before the last proven update.
    executed: BTreeMap<u64, ExecutedCommand>,
    /// One block can hold a command several times, with different signatures.
    logged: BTreeMap<u64, Vec<SignedCommand>>,
    submitted: BTreeMap<u64, SignedCommand>,
    /// The updates after those of `cluster`, with the signatures that have been collected.
    pending: Vec<ClusterUpdate>,
    /// Set if a command that changed the members is unknown.
    has_gap: bool,
    /// The last update of `cluster` that has been compared with the ledger's commands.
    compared_sequence: u64,
    /// The first update of `cluster` whose number the ledger has used for another command.
    conflicting_sequence: Option<u64>,
}

impl UpdateLog {
    pub fn new(node: NodeId, key: SecretKey, cluster: ClusterFile) -> Self {
        Self {
            node,
            key,
            directory: cluster.directory().clone(),
            cluster,
            executed: BTreeMap::new(),
            logged: BTreeMap::new(),
            submitted: BTreeMap::new(),
            pending: Vec::new(),
            has_gap: false,
            compared_sequence: 0,
            conflicting_sequence: None,
        }
    }

    pub fn cluster(&self) -> &ClusterFile {
        &self.cluster
    }

    pub fn pending(&self) -> &[ClusterUpdate] {
        &self.pending
    }

    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    pub fn get_conflicting_sequence(&self) -> Option<u64> {
        self.conflicting_sequence
    }

    /// `logged` holds the commands of the blocks that `report.executed` names.
    pub fn record_report(&mut self, report: LedgerReport, logged: Vec<SignedCommand>) {
        self.directory = report.directory;
        (self.executed).extend(report.executed.into_iter().map(|it| (it.sequence, it)));
        self.submitted.extend(report.submitted);
        for command in logged {
            // A block also holds whatever else a lane has ordered, under any sequence number.
            if self.is_awaited(&command) {
                (self.logged.entry(command.sequence).or_default()).push(command);
            }
        }
        self.rebuild_pending(&[]);
    }

    /// Returns true if the ledger has executed `command` after the last proven update.
    pub fn is_awaited(&self, command: &SignedCommand) -> bool {
        let executed = self.executed.get(&command.sequence);
        command.action.changes_directory()
            && executed.is_some_and(|executed| executed.digest == command.compute_digest())
    }

    /// Adopts the leading `updates` that continue the cluster file with valid receipts.
    pub fn adopt_proven(&mut self, updates: &[ClusterUpdate]) {
        let (updates, required) = (self.cluster.skip_known_updates(updates), self.weak_quorum());
        let count = updates
            .iter()
            .take_while(|it| count_replies(it) >= required)
            .count();
        if count > 0
            && let Ok(cluster) = self.cluster.extend(&updates[..count])
        {
            self.cluster = cluster;
            self.rebuild_pending(&[]);
        }
    }

    /// Takes the commands and the signatures that this node lacks from a peer's updates.
    pub fn merge_pending(&mut self, updates: &[ClusterUpdate]) {
        let is_missing = |update: &ClusterUpdate| {
            self.is_awaited(&update.command)
                && find_update(&self.pending, update.command.sequence).is_none()
        };
        if updates.iter().any(is_missing) {
            self.rebuild_pending(updates);
        }
        self.collect_replies(updates);
        self.adopt_proven(&self.pending.clone());
    }

    fn weak_quorum(&self) -> usize {
        self.cluster.committee().weak_quorum()
    }

    /// Compares each proven update with the ledger once, when that has executed it or a later command.
    fn compare_updates(&mut self) {
        let executed_sequence = self.executed.keys().next_back().copied().unwrap_or(0);
        let commands = self.cluster.updates().iter().map(|update| &update.command);
        for command in commands.filter(|it| it.sequence <= executed_sequence) {
            if command.sequence > self.compared_sequence {
                self.compared_sequence = command.sequence;
                let record = command.action.as_era_record();
                let is_superseded =
                    record.is_some_and(|it| self.cluster.committee().is_superseded(it));
                if !self.is_awaited(command) && !is_superseded {
                    self.conflicting_sequence.get_or_insert(command.sequence);
                }
            }
        }
    }

    /// Leaves `pending` as it is if the known commands do not lead to the ledger's members.
    fn rebuild_pending(&mut self, offered: &[ClusterUpdate]) {
        let last_sequence = self.cluster.chain().last_sequence();
        self.compare_updates();
        self.executed
            .retain(|sequence, _| *sequence > last_sequence);
        self.logged.retain(|sequence, _| *sequence > last_sequence);
        self.submitted
            .retain(|sequence, _| *sequence > last_sequence);
        self.pending
            .retain(|it| it.command.sequence > last_sequence);
        let updates = self.list_updates(offered);
        self.has_gap = updates.is_none();
        if let Some(updates) = updates {
            let previous = std::mem::replace(&mut self.pending, updates);
            self.collect_replies(&previous);
        }
    }

    /// Returns the ledger's updates after the proven ones, without signatures of nodes.
    fn list_updates(&self, offered: &[ClusterUpdate]) -> Option<Vec<ClusterUpdate>> {
        let mut chain = self.cluster.chain().clone();
        let mut updates = Vec::new();
        for (sequence, executed) in &self.executed {
            let listed = [&self.pending, self.cluster.unproven_updates(), offered];
            let listed = listed
                .into_iter()
                .filter_map(|it| find_update(it, *sequence));
            let mut candidates = (self.logged.get(sequence).into_iter().flatten())
                .chain(self.submitted.get(sequence))
                .chain(listed.map(|update| &update.command))
                .filter(|command| self.is_awaited(command));
            let receipt = UpdateReceipt {
                previous: chain.last_digest(),
                height: executed.height,
                replies: Vec::new(),
            };
            if let Some(command) = candidates.find(|command| chain.apply_command(command).is_ok()) {
                updates.push(ClusterUpdate {
                    command: command.clone(),
                    receipt: Some(receipt),
                });
            }
        }
        // Without a later command the ledger is at the last proven update, or still behind it.
        let is_complete =
            self.executed.is_empty() || has_same_members(chain.directory(), &self.directory);
        is_complete.then_some(updates)
    }

    /// Adds to each pending update this node's signature, and the valid ones from `sources`.
    fn collect_replies(&mut self, sources: &[ClusterUpdate]) {
        let entries = self.cluster.directory().nodes().entries();
        let mut keys: Vec<PublicKey> = entries.iter().map(|entry| entry.key).collect();
        for ClusterUpdate { command, receipt } in &mut self.pending {
            let Some(receipt) = receipt else { continue };
            let message = receipt.compute_signing_digest(self.cluster.era_id(), command);
            let has_signed =
                |replies: &[ReplySignature], node| replies.iter().any(|it| it.node == node);
            if keys[self.node.index()] == self.key.public_key()
                && !has_signed(&receipt.replies, self.node)
            {
                let (node, signature) = (self.node, self.key.sign(&message));
                receipt.replies.push(ReplySignature { node, signature });
            }
            let source = find_update(sources, command.sequence).and_then(|it| it.receipt.as_ref());
            for reply in source.iter().flat_map(|source| &source.replies) {
                if has_signed(&receipt.replies, reply.node) {
                    continue;
                }
                // A correct peer sends no invalid signature, so one ends the work on its list.
                match keys.get(reply.node.index()) {
                    Some(key) if key.verify(&message, &reply.signature) => {
                        receipt.replies.push(*reply)
                    }
                    _ => break,
                }
            }
            if let AdminAction::SetNodeKey { node, public_key } = command.action {
                keys[node.index()] = public_key;
            }
        }
    }
}

/// `updates` ascend by sequence number, or else the search may miss.
fn find_update(updates: &[ClusterUpdate], sequence: u64) -> Option<&ClusterUpdate> {
    let index = updates.binary_search_by_key(&sequence, |update| update.command.sequence);
    index.ok().map(|index| &updates[index])
}

fn count_replies(update: &ClusterUpdate) -> usize {
    update.receipt.as_ref().map_or(0, |it| it.replies.len())
}

fn has_same_members(left: &Directory, right: &Directory) -> bool {
    (left.nodes(), left.operators(), left.banks())
        == (right.nodes(), right.operators(), right.banks())
}

#[cfg(test)]
impl UpdateLog {
    pub fn count_logged_commands(&self) -> usize {
        self.logged.values().map(Vec::len).sum()
    }
}
