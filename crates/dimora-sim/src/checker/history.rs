//! The one true ledger: at each height, the first block that any correct node committed, with the
//! result of executing it on a reference ledger that never crashes.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::{Ledger, MemoryStore};
use dimora_types::{
    AdminAction, Block, BlockCertificate, BlockHeader, ClusterFile, Cut, Digest, Evidence, Height,
    MerkleTree, NodeId, Operation, Outcome, Receipt, Revocation, Signature, SignedProposal,
    SignedRequest, Timestamp, Tip, View, get_next_epoch_origin, hash_outcome,
};

use super::balances::BalanceModel;
use super::members::append_update;
use super::repeats::RepeatModel;
use crate::violation::{CheckResult, Property, require};

/// How far ledger time may be ahead of the fastest clock of any correct node.
const MAX_LEDGER_TIME_LEAD: Duration = Duration::from_secs(1);

/// Returns the digests that identify `block`. They do not cover its batches' signatures, which may
/// differ between nodes.
fn list_tips(block: &Block) -> Vec<Tip> {
    let batch_tips = block.batches.iter().map(|batch| batch.tip());
    batch_tips.chain([block.proposal.tip()]).collect()
}

struct Entry {
    block: Arc<Block>,
    header: BlockHeader,
    outcomes: Vec<Outcome>,
    /// True once a bank has verified a certificate for `header`.
    is_certified: bool,
}

pub struct History {
    /// With an update for each change of a node's keys.
    cluster: ClusterFile,
    /// The block and the view of the last replacement of a node's key.
    last_key_change: Option<Revocation>,
    entries: Vec<Entry>,
    ledger: Ledger,
    store: MemoryStore,
    balances: BalanceModel,
    repeats: RepeatModel,
    /// Each signature is verified once per simulation, not once per node.
    valid_signatures: HashSet<(Digest, Signature)>,
}

impl History {
    pub(crate) fn new(cluster: &ClusterFile) -> Self {
        Self {
            cluster: cluster.clone(),
            last_key_change: None,
            entries: Vec::new(),
            ledger: Ledger::new(cluster),
            store: MemoryStore::default(),
            balances: BalanceModel::new(cluster),
            repeats: RepeatModel::default(),
            valid_signatures: HashSet::new(),
        }
    }

    pub fn height(&self) -> Height {
        self.entries.len() as Height
    }

    /// The cluster file with the nodes' current keys.
    pub fn cluster(&self) -> &ClusterFile {
        &self.cluster
    }

    pub fn last_key_change(&self) -> Option<Revocation> {
        self.last_key_change
    }

    pub(crate) fn is_committed(&self, proposal: &SignedProposal) -> bool {
        (self.get_entry(proposal.height()))
            .is_some_and(|it| it.header.chain_hash == proposal.digest())
    }

    /// Checks the state on which correct node `node` starts.
    pub(crate) fn check_state(&self, node: NodeId, ledger: &Ledger) -> CheckResult {
        let height = ledger.height();
        let expected = self.get_entry(height).map(|entry| entry.header.state_hash);
        require!(
            Agreement,
            height == 0 || expected == Some(ledger.state_hash()),
            "node {node} starts on a false state at block {height}"
        );
        Ok(())
    }

    /// Checks what correct node `node` has read from its log.
    pub(crate) fn check_served_block(
        &self,
        node: NodeId,
        block: &Block,
        certificate: Option<&BlockCertificate>,
    ) -> CheckResult {
        let (height, mut batches) = (block.height(), block.batches.iter());
        let is_true = self
            .get_entry(height)
            .is_some_and(|it| list_tips(&it.block) == list_tips(block));
        require!(
            Agreement,
            is_true && batches.all(|batch| batch.signer() == batch.lane()),
            "node {node} serves an altered block {height}"
        );
        certificate.map_or(Ok(()), |it| self.check_header(node, &it.header))
    }

    pub fn blocks(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.entries.iter().map(|entry| &entry.block)
    }

    pub fn outcomes(&self) -> impl Iterator<Item = &Outcome> {
        self.entries.iter().flat_map(|entry| &entry.outcomes)
    }

    /// The evidence that the ledger has recorded, by the view that it ended.
    pub fn evidence(&self) -> &BTreeMap<View, Evidence> {
        &self.store.evidence
    }

    /// The reference ledger, and its account entries.
    pub fn reference(&self) -> (&Ledger, &MemoryStore) {
        (&self.ledger, &self.store)
    }

    /// Notes a request that the simulation itself has signed.
    pub(crate) fn trust_signature(&mut self, request: &SignedRequest) {
        self.valid_signatures
            .insert((request.digest(), request.signature()));
    }

    pub(crate) fn verify_signature(&mut self, request: &SignedRequest) -> bool {
        let key = (request.digest(), request.signature());
        self.valid_signatures.contains(&key)
            || (request.verify_signature(self.cluster.era_id())
                && self.valid_signatures.insert(key))
    }

    fn get_entry(&self, height: Height) -> Option<&Entry> {
        self.entries.get(height.checked_sub(1)? as usize)
    }

    /// Checks a block that a correct node has committed. `latest_clock` is the highest reading
    /// that the wall clock of any correct node has had.
    pub(crate) fn check_block(
        &mut self,
        block: &Arc<Block>,
        latest_clock: Timestamp,
        true_time: Timestamp,
    ) -> CheckResult {
        let height = block.height();
        if let Some(entry) = self.get_entry(height) {
            let (expected, actual) = (list_tips(&entry.block), list_tips(block));
            require!(
                Agreement,
                expected == actual,
                "block {height} is {actual:?} and {expected:?}"
            );
            return Ok(());
        }
        self.check_chains(block)?;
        for request in block.requests() {
            let is_valid = self.verify_signature(request);
            require!(
                BlockValidity,
                is_valid,
                "{request:?} in block {height} is not signed"
            );
        }
        let header = self.execute_block(block, true_time)?;
        require!(
            BlockValidity,
            header.time <= latest_clock.saturating_add(MAX_LEDGER_TIME_LEAD),
            "block {height} has time {}, and the fastest correct clock shows {latest_clock}",
            header.time
        );
        Ok(())
    }

    /// Checks that `block` follows the last one, and that its batches lead from cut to cut.
    fn check_chains(&self, block: &Block) -> CheckResult {
        let (height, last) = (
            block.height(),
            self.entries.last().map(|entry| &entry.block.proposal),
        );
        let last_tip = last.map_or(Tip::GENESIS, |proposal| proposal.tip());
        require!(
            Agreement,
            block.proposal.parent == last_tip,
            "block {height} skips {last_tip:?}"
        );
        let genesis_cut = Cut::genesis(self.cluster.committee().node_count());
        let mut cut = last.map_or(genesis_cut, |proposal| proposal.cut.clone());
        for batch in &block.batches {
            let (lane, tip) = (batch.lane(), &mut cut.0[batch.lane().index()]);
            let is_next = batch.parent() == *tip && batch.signer() == lane;
            require!(
                BlockValidity,
                is_next,
                "block {height} breaks lane {lane} after {tip:?}"
            );
            *tip = batch.tip();
        }
        for (tip, proposed) in cut.0.iter_mut().zip(&block.proposal.cut.0) {
            if get_next_epoch_origin(tip.height) == Some(*proposed) {
                *tip = *proposed;
            }
        }
        require!(
            BlockValidity,
            cut == block.proposal.cut,
            "block {height} lacks batches of its cut"
        );
        Ok(())
    }

    fn record_key_command(&mut self, request: &SignedRequest, block: &Block) {
        let Operation::Admin(command) = request.decode_operation() else {
            return;
        };
        // A repeated command is answered with its first outcome.
        if command.sequence <= self.cluster.chain().last_sequence() {
            return;
        }
        match command.action {
            AdminAction::SetNodeKey { .. } => {
                self.last_key_change = Some(Revocation {
                    last_height: block.height(),
                    last_view: block.proposal.view.master,
                })
            }
            AdminAction::RevokeNodeKey { .. } => {}
            _ => return,
        }
        self.cluster = append_update(&self.cluster, &command, block.height());
    }

    fn execute_block(
        &mut self,
        block: &Arc<Block>,
        true_time: Timestamp,
    ) -> CheckResult<BlockHeader> {
        let height = block.height();
        let outcomes = self
            .ledger
            .execute_block(&mut self.store, block)
            .map_err(|error| {
                (
                    Property::BlockValidity,
                    format!("block {height} does not execute: {error}"),
                )
            })?;
        self.ledger
            .check_invariants()
            .map_err(|error| (Property::ExactlyOnce, error.to_string()))?;
        let requests = block.batches.iter().flat_map(|batch| {
            batch
                .requests()
                .iter()
                .map(|request| (batch.lane(), request))
        });
        let mut leaves = Vec::new();
        for ((lane, request), outcome) in requests.zip(&outcomes) {
            // An id stays protected for its window of true time, whatever the nodes' clocks show.
            self.balances
                .apply_outcome(request, outcome, self.ledger.time().min(true_time))?;
            self.repeats.apply_outcome(request, outcome)?;
            if matches!(outcome, Outcome::Admin(Ok(_))) {
                self.record_key_command(request, block);
            }
            leaves.push(hash_outcome(&request.digest(), lane, outcome));
        }
        let header = BlockHeader {
            height,
            time: self.ledger.time(),
            chain_hash: block.proposal.digest(),
            state_hash: self.ledger.state_hash(),
            outcome_root: MerkleTree::build(leaves).root(),
        };
        self.entries.push(Entry {
            block: block.clone(),
            header,
            outcomes,
            is_certified: false,
        });
        Ok(header)
    }

    /// Checks a result that correct node `node` has computed or has accepted as certified.
    pub(crate) fn check_header(&self, node: NodeId, header: &BlockHeader) -> CheckResult {
        let expected = self.get_entry(header.height).map(|entry| &entry.header);
        require!(
            Agreement,
            expected == Some(header),
            "node {node} has {header:?}, not {expected:?}"
        );
        Ok(())
    }

    /// Verifies `receipt` as a bank does. The banks share a cache of verified headers.
    pub(crate) fn verify_receipt(&mut self, receipt: &Receipt) -> bool {
        let header = &receipt.certificate.header;
        let entry = self
            .entries
            .get_mut((header.height as usize).wrapping_sub(1));
        match entry.filter(|entry| entry.header == *header) {
            Some(entry) if entry.is_certified => receipt.proof.verify(header).is_ok(),
            Some(entry) => {
                entry.is_certified = receipt.verify(self.cluster.committee()).is_ok();
                entry.is_certified
            }
            None => receipt.verify(self.cluster.committee()).is_ok(),
        }
    }

    /// Checks a receipt that a bank has verified, and returns the view of its block.
    pub(crate) fn check_receipt(&self, receipt: &Receipt) -> CheckResult<View> {
        let entry = self.get_entry(receipt.height()).filter(|entry| {
            entry.header == receipt.certificate.header
                && entry.outcomes.get(receipt.index() as usize) == Some(receipt.outcome())
        });
        let view = entry.map(|entry| entry.block.proposal.view.master);
        view.ok_or_else(|| {
            (
                Property::Receipt,
                format!("a bank accepted the false {receipt:?}"),
            )
        })
    }
}
