//! A cluster with predictable keys, and a block builder, for the tests of this and other crates.
//! Anyone can derive these keys, so they must never protect real money.

use std::sync::Arc;

use dimora_types::{
    AdminAction, Amount, BankId, BankSpec, Batch, Block, ClusterFile, ClusterSpec, Currency, Cut,
    InstanceId, Money, NodeId, NodeSpec, Operation, OperatorSet, Proposal, ReplicaStatus, Role,
    RuleVersion, SecretKey, Signed, SignedCommand, SignedRequest, Submitter, Timestamp, Tip,
    TransferKey, View, WatchdogStatus, hash_value,
};

pub use crate::id_log::preload::IdPreload;
use crate::ledger::Ledger;

/// Each bank's opening balance: 1000000.00 EUR.
pub const TEST_BALANCE: Money = Money {
    amount: Amount(100_000_000),
    currency: Currency::EUR,
};

/// Has 3 operators, of which a command needs 2, and banks named `bank-1` and up.
#[derive(Clone, Debug)]
pub struct TestCluster {
    pub file: ClusterFile,
    /// The view of the blocks that it builds.
    pub view: View,
    /// The rule version of the blocks that it builds.
    pub rule_version: RuleVersion,
}

/// Returns the genesis key of a member of every [`TestCluster`].
pub fn derive_test_key(owner: Submitter) -> SecretKey {
    SecretKey::from_seed(hash_value("dimora/test-key/1", &owner).0)
}

/// Returns the status of a voting node of 4 that has no block.
pub fn build_test_status(node: NodeId, ledger_time: Timestamp) -> ReplicaStatus {
    ReplicaStatus {
        node,
        role: Role::Voting,
        view: View(0),
        master_primary: NodeId(0),
        block_height: 0,
        agreed_height: 0,
        are_keys_confirmed: true,
        ledger_time,
        voting_node_count: 4,
        quorum: 3,
        recovering_lanes: Vec::new(),
        certification_baseline_ms: 0,
        certification_delay_ms: 0,
        instances: Vec::new(),
        nodes: Vec::new(),
        watchdog: WatchdogStatus::default(),
        is_measuring: true,
        problems: Vec::new(),
    }
}

impl TestCluster {
    /// Panics unless `node_count` is 3f+1.
    pub fn new(node_count: u8, bank_count: u32) -> Self {
        Self::from_spec(Self::build_spec(node_count, bank_count))
    }

    /// Panics if `spec` is invalid.
    pub fn from_spec(spec: ClusterSpec) -> Self {
        Self {
            file: ClusterFile::new(spec).expect("the test cluster must be valid"),
            view: View(0),
            rule_version: RuleVersion::CURRENT,
        }
    }

    pub fn build_spec(node_count: u8, bank_count: u32) -> ClusterSpec {
        let derive_public_key = |owner| derive_test_key(owner).public_key();
        let nodes = (0..node_count).map(|index| NodeSpec {
            public_key: derive_public_key(Submitter::Node(NodeId(index))),
            address: "127.0.0.1:0".to_owned(),
            region: format!("region-{}", index % 4),
        });
        let banks = (1..=bank_count).map(|id| {
            let name = format!("bank-{id}")
                .parse()
                .expect("the name is a valid label");
            BankSpec::new(
                name,
                derive_public_key(Submitter::Bank(BankId(id))),
                vec![TEST_BALANCE],
            )
        });
        let keys = (0..3)
            .map(Submitter::Operator)
            .map(derive_public_key)
            .collect();
        ClusterSpec::new(
            "test",
            nodes.collect(),
            banks.collect(),
            OperatorSet { threshold: 2, keys },
        )
    }

    /// Signs with the submitter's genesis key, and with a nonce only where the rules need one.
    /// Panics if `operation` exceeds a limit.
    pub fn sign_request(&self, submitter: Submitter, operation: &Operation) -> Arc<SignedRequest> {
        let (era_id, key) = (self.file.era_id(), derive_test_key(submitter));
        let request = match operation {
            Operation::Admin(_) if self.rule_version >= RuleVersion::V3 => {
                SignedRequest::sign_with_nonce(era_id, submitter, &key, [0; 8], operation)
            }
            _ => SignedRequest::sign(era_id, submitter, &key, operation),
        };
        Arc::new(request.expect("the test operation must be valid"))
    }

    /// Signs as the client library does: with the nonce of one call, and asking for replays.
    pub fn sign_call(&self, bank: BankId, nonce: u64, operation: &Operation) -> Arc<SignedRequest> {
        let (era_id, submitter) = (self.file.era_id(), Submitter::Bank(bank));
        let key = derive_test_key(submitter);
        let request =
            SignedRequest::sign_with_nonce(era_id, submitter, &key, nonce.to_le_bytes(), operation);
        Arc::new(request.expect("the test operation must be valid"))
    }

    /// Returns the request of a command that operators 0 and 1 have signed.
    pub fn sign_command(&self, sequence: u64, action: AdminAction) -> Arc<SignedRequest> {
        let mut command = SignedCommand::new(sequence, action);
        for index in 0..2 {
            command.add_signature(
                self.file.era_id(),
                &derive_test_key(Submitter::Operator(index)),
            );
        }
        self.sign_request(Submitter::Operator(0), &Operation::Admin(command))
    }

    /// Returns the block after `parent`, or the first block. It has one batch, on lane 0.
    pub fn build_block(
        &self,
        parent: Option<&Block>,
        time: Timestamp,
        requests: Vec<Arc<SignedRequest>>,
    ) -> Block {
        let (committee, era_id) = (self.file.committee(), self.file.era_id());
        let genesis_cut = || Cut::genesis(committee.node_count());
        let mut cut = parent.map_or_else(genesis_cut, |block| block.proposal.cut.clone());
        let lane = NodeId(0);
        let batch = Batch::new(lane, cut.0[0], time, requests);
        let batch = Signed::sign(batch, lane, &derive_test_key(Submitter::Node(lane)), era_id);
        cut.0[0] = batch.tip();
        let (instance, view) = (InstanceId::MASTER, self.view.into());
        let parent = parent.map_or(Tip::GENESIS, |block| block.proposal.tip());
        let primary = committee.get_primary(instance, view);
        let key = derive_test_key(Submitter::Node(primary));
        let proposal = Signed::sign(
            Proposal {
                rule_version: self.rule_version,
                instance,
                view,
                parent,
                cut,
                time: (self.rule_version > RuleVersion::V1).then_some(time),
            },
            primary,
            &key,
            era_id,
        );
        Block {
            proposal: Arc::new(proposal),
            batches: vec![Arc::new(batch)],
        }
    }
}

/// Returns the corrected reservation time and expiry of the pending transfer under `key`.
pub fn get_reservation_times(ledger: &Ledger, key: &TransferKey) -> Option<(Timestamp, Timestamp)> {
    let set = &ledger.books.pending;
    let pending = set.get(key)?;
    Some((
        set.compute_reservation_time(&pending),
        set.compute_expiry(&pending),
    ))
}
