//! A ledger with four banks, each with 1,000 minor units of EUR, and a clock that tests advance.

use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::testing::TestCluster;
use dimora_ledger::{Ledger, MAX_GRADUAL_RISE, MemoryStore};
use dimora_types::*;

pub const ID_WINDOW: Duration = Duration::from_secs(3600);
pub const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
pub const OPENING_BALANCE: i64 = 1000;
pub const BANK_COUNT: u32 = 4;

pub struct Fixture {
    pub cluster: TestCluster,
    pub ledger: Ledger,
    pub store: MemoryStore,
    /// The ledger time of the next block.
    pub time: Timestamp,
    pub last_block: Option<Block>,
    pub next_sequence: u64,
}

pub fn build_euros(amount: u64) -> Money {
    Money {
        amount: Amount(amount),
        currency: Currency::EUR,
    }
}

pub fn build_key(payer: u32, id: u128) -> TransferKey {
    TransferKey {
        payer: BankId(payer),
        id: id.into(),
    }
}

impl Fixture {
    pub fn new() -> Self {
        let mut spec = TestCluster::build_spec(4, BANK_COUNT);
        spec.id_window_s = ID_WINDOW.as_secs();
        for bank in &mut spec.banks {
            bank.balances = vec![build_euros(OPENING_BALANCE as u64)];
        }
        Self::with_spec(spec)
    }

    pub fn with_spec(spec: ClusterSpec) -> Self {
        let cluster = TestCluster::from_spec(spec);
        let (ledger, store) = (Ledger::new(&cluster.file), MemoryStore::default());
        Self {
            cluster,
            ledger,
            store,
            time: START_TIME,
            last_block: None,
            next_sequence: 1,
        }
    }

    pub fn with_version_1() -> Self {
        let mut fixture = Self::new();
        fixture.cluster.rule_version = RuleVersion::V1;
        fixture
    }

    /// Lets `duration` pass as running time, with an unsigned empty block every 10 s.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.time.saturating_add(duration);
        let mut block = self
            .cluster
            .build_block(self.last_block.as_ref(), self.time, Vec::new());
        block.batches.clear();
        loop {
            self.ledger.execute_block(&mut self.store, &block).unwrap();
            if self.time == end {
                break;
            }
            self.time = end.min(self.time.saturating_add(MAX_GRADUAL_RISE));
            let proposal = Proposal {
                parent: block.proposal.tip(),
                time: Some(self.time),
                ..block.proposal.content().clone()
            };
            block.proposal = Arc::new(Signed::from_parts(NodeId(0), proposal, Signature([0; 64])));
        }
        self.last_block = Some(block);
    }

    /// Continues from the ledger's snapshot, without the records that no longer count.
    pub fn restart(&mut self) {
        let snapshot = self.ledger.encode_snapshot();
        let restored = Ledger::decode_snapshot(&self.cluster.file, &snapshot).unwrap();
        assert_eq!(restored.state_hash(), self.ledger.state_hash());
        self.store.prune_records(restored.id_log());
        self.ledger = restored;
    }

    /// Lets `duration` pass without a block. Under rule version 2, over 10 s is a step.
    pub fn advance_time(&mut self, duration: Duration) {
        self.time = self.time.saturating_add(duration);
    }

    pub fn execute_block(&mut self, requests: Vec<Arc<SignedRequest>>) -> Vec<Outcome> {
        let block = self
            .cluster
            .build_block(self.last_block.as_ref(), self.time, requests);
        let outcomes = self.ledger.execute_block(&mut self.store, &block).unwrap();
        self.ledger.check_invariants().unwrap();
        self.last_block = Some(block);
        outcomes
    }

    pub fn execute_request(&mut self, request: Arc<SignedRequest>) -> Outcome {
        self.execute_block(vec![request]).remove(0)
    }

    pub fn execute_operation(&mut self, bank: u32, operation: Operation) -> Outcome {
        self.execute_request(
            self.cluster
                .sign_request(Submitter::Bank(BankId(bank)), &operation),
        )
    }

    pub fn execute_action(&mut self, action: AdminAction) -> Result<Height, AdminError> {
        let request = self.cluster.sign_command(self.next_sequence, action);
        self.next_sequence += 1;
        match self.execute_request(request) {
            Outcome::Admin(result) => result,
            outcome => panic!("expected an administration outcome, got {outcome:?}"),
        }
    }

    pub fn execute_query(&mut self, bank: u32, query: Query) -> Outcome {
        self.execute_operation(
            bank,
            Operation::Query {
                nonce: [7; 16],
                query,
            },
        )
    }

    /// Executes `operation` as the client library of this release signs it.
    pub fn execute_call(&mut self, bank: u32, operation: Operation) -> Outcome {
        let nonce = self.ledger.height();
        self.execute_request(self.cluster.sign_call(BankId(bank), nonce, &operation))
    }

    pub fn build_transfer(&self, id: u128, payee: u32, amount: u64) -> Transfer {
        Transfer::new(
            id.into(),
            BankId(payee),
            Amount(amount),
            Currency::EUR,
            self.time,
        )
    }

    pub fn build_undated_transfer(&self, id: u128, payee: u32, amount: u64) -> Transfer {
        let mut transfer = self.build_transfer(id, payee, amount);
        transfer.repeat_checks.is_undated = true;
        transfer
    }

    /// Lets every record of the id log expire, and drops them.
    pub fn pass_id_windows(&mut self) {
        self.run_for(ID_WINDOW * 4);
        self.restart();
        assert!(self.store.records.is_empty());
    }

    pub fn build_resolution(&self, key: TransferKey, decision: Decision) -> Operation {
        Operation::Resolve(vec![Resolution {
            key,
            decision,
            created_at: self.time,
        }])
    }

    pub fn send_transfers(&mut self, payer: u32, transfers: &[Transfer]) -> Vec<TransferResult> {
        extract_results(self.execute_operation(payer, Operation::Transfers(transfers.to_vec())))
    }

    pub fn send_transfer(&mut self, payer: u32, transfer: &Transfer) -> TransferResult {
        self.send_transfers(payer, std::slice::from_ref(transfer))[0]
    }

    pub fn count_id_pages(&self) -> usize {
        let generations = self.ledger.id_log().list_generations();
        generations.flat_map(|it| it.pages.clone()).count()
    }

    pub fn get_account(&self, bank: u32) -> AccountState {
        self.ledger.get_accounts(BankId(bank))[0]
    }

    pub fn get_balances(&self) -> [i64; BANK_COUNT as usize] {
        [1, 2, 3, 4].map(|bank| self.get_account(bank).balance.0)
    }

    pub fn get_entries(&self, bank: u32) -> &[AccountEntry] {
        self.store
            .entries
            .get(&(BankId(bank), Currency::EUR))
            .map_or(&[], Vec::as_slice)
    }
}

pub fn extract_results(outcome: Outcome) -> Vec<TransferResult> {
    match outcome {
        Outcome::Transfers(results) => results,
        outcome => panic!("expected transfer results, got {outcome:?}"),
    }
}

pub fn extract_statuses(results: &[TransferResult]) -> Vec<TransferStatus> {
    results.iter().map(|result| result.status).collect()
}
