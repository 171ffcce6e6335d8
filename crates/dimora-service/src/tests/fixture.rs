//! A shard with its environment, and a real ledger that executes blocks for it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_ledger::testing::{TestCluster, build_test_status, derive_test_key};
use dimora_storage::{ExecutedBlock, Store, StoreOptions};
use dimora_types::{
    Amount, BankId, Block, BlockCertificate, Currency, Digest, Directory, GroupCommit, Height,
    NodeId, NodeMessage, NodeStatus, Operation, PublicKey, Refusal, ReplicaStatus, Role,
    SignedRequest, Submitter, Timestamp, Transfer, TransferId,
};
use tempfile::TempDir;

use crate::{
    BankLimits, BlockMatcher, CertifiedBlock, ConnectionId, Effect, Environment, KeyChecks, Limit,
    Origin, QueueDelays, ServiceLimits, ServiceShard, ShardId,
};

pub const BANK_COUNT: u32 = 200;
pub const LEDGER_TIME: Timestamp = Timestamp(1_800_000_000_000);

/// What an effect means for one request.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    Verify(Digest),
    VerifyAlone(Digest),
    Receipt(ConnectionId, Digest, Height),
    Refusal(ConnectionId, Digest, Refusal),
}

pub struct FakeKeyChecks {
    pub current_directory: Result<Arc<Directory>, Refusal>,
    pub key_change: Result<(), Refusal>,
}

impl KeyChecks for FakeKeyChecks {
    fn get_current_directory(&self, _: Option<u64>) -> Result<Arc<Directory>, Refusal> {
        self.current_directory.clone()
    }

    fn check_key_change(&self, _: &SignedRequest) -> Result<(), Refusal> {
        self.key_change.clone()
    }
}

pub struct Fixture {
    pub cluster: TestCluster,
    pub directory: Directory,
    pub status: ReplicaStatus,
    pub key_checks: FakeKeyChecks,
    pub limits: ServiceLimits,
    pub shard: ServiceShard,
    pub matcher: BlockMatcher,
    pub now: Instant,
    /// The estimate for the old ids of each request.
    pub read_time_us: f64,
    next_id: u128,
    store: Store,
    parent: Option<Arc<Block>>,
    _data_directory: TempDir,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_limits(BankLimits::default(), 1 << 20)
    }

    pub fn with_limits(bank_limits: BankLimits, max_pending_bytes: usize) -> Self {
        let cluster = TestCluster::new(4, BANK_COUNT);
        let create_limit = |_, capacity| Limit::new(capacity);
        let queue_delays = QueueDelays::new(create_limit);
        let limits = ServiceLimits::new(
            bank_limits,
            max_pending_bytes,
            std::num::NonZeroUsize::MIN,
            queue_delays,
            create_limit,
        );
        let directory = Directory::clone(cluster.file.directory());
        let data_directory = tempfile::tempdir().unwrap();
        let store = Store::open_directory(
            data_directory.path(),
            &cluster.file,
            StoreOptions::default(),
        );
        let now = Instant::now();
        Self {
            key_checks: FakeKeyChecks {
                current_directory: Ok(Arc::new(directory.clone())),
                key_change: Ok(()),
            },
            directory,
            status: create_voting_status(),
            shard: ServiceShard::new(ShardId::SINGLE, &limits, now),
            matcher: BlockMatcher::new(&limits),
            limits,
            now,
            read_time_us: 0.0,
            next_id: 1,
            store: store.unwrap(),
            parent: None,
            cluster,
            _data_directory: data_directory,
        }
    }

    pub fn create_transfers(&mut self, transfer_count: usize) -> Operation {
        let create_transfer = |_| {
            self.next_id += 1;
            let id = TransferId(self.next_id.to_le_bytes());
            Transfer::new(
                id,
                BankId(BANK_COUNT),
                Amount(1),
                Currency::EUR,
                LEDGER_TIME,
            )
        };
        Operation::Transfers((0..transfer_count).map(create_transfer).collect())
    }

    pub fn sign_transfers(&mut self, payer: u32, transfer_count: usize) -> Arc<SignedRequest> {
        let operation = self.create_transfers(transfer_count);
        (self.cluster).sign_request(Submitter::Bank(BankId(payer)), &operation)
    }

    pub fn submit_from(
        &mut self,
        origin: Origin,
        request: &Arc<SignedRequest>,
        is_resend: bool,
    ) -> Result<(), Refusal> {
        let env = Environment {
            estimate_read_time_us: &|_| self.read_time_us,
            directory: &self.directory,
            status: &self.status,
            key_checks: &self.key_checks,
        };
        (self.shard).handle_request(&env, &origin, request.clone(), is_resend, self.now)
    }

    pub fn submit_request(&mut self, request: &Arc<SignedRequest>) -> Result<(), Refusal> {
        self.submit_from(create_origin(request), request, false)
    }

    pub fn resend_request(&mut self, request: &Arc<SignedRequest>) -> Result<(), Refusal> {
        self.submit_from(create_origin(request), request, true)
    }

    pub fn try_admit(&mut self, payer: u32, transfer_count: usize) -> bool {
        let request = self.sign_transfers(payer, transfer_count);
        self.submit_request(&request).is_ok()
    }

    /// Offers `request_count` single transfers, and returns how many are admitted.
    pub fn count_admitted(&mut self, payer: u32, request_count: usize) -> usize {
        (0..request_count)
            .filter(|_| self.try_admit(payer, 1))
            .count()
    }

    /// Advances the clock, and calls the shard at each of its deadlines.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = end.min(self.shard.poll_deadline());
            self.shard.handle_tick(self.now);
        }
    }

    /// Executes the next block, and returns the certificate that it may get.
    pub fn execute_block(&mut self, requests: &[&Arc<SignedRequest>]) -> Arc<BlockCertificate> {
        let executed = self.run_executor(requests);
        let certificate = create_certificate(&executed);
        self.matcher.handle_execution(executed, self.now);
        self.dispatch_blocks();
        certificate
    }

    /// Executes the next block without passing it to the matcher.
    pub fn create_certified_block(
        &mut self,
        requests: &[&Arc<SignedRequest>],
    ) -> Arc<CertifiedBlock> {
        let executed = self.run_executor(requests);
        let certificate = create_certificate(&executed);
        Arc::new(CertifiedBlock {
            executed,
            certificate,
        })
    }

    pub fn certify_block(&mut self, certificate: Arc<BlockCertificate>) {
        self.matcher.handle_certificate(certificate);
        self.dispatch_blocks();
    }

    pub fn settle_block(&mut self, requests: &[&Arc<SignedRequest>]) {
        let certificate = self.execute_block(requests);
        self.certify_block(certificate);
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        let effects = std::iter::from_fn(|| self.shard.poll_effect());
        effects.flat_map(convert_effect).collect()
    }

    fn run_executor(&mut self, requests: &[&Arc<SignedRequest>]) -> ExecutedBlock {
        let requests = requests.iter().copied().cloned().collect();
        let block = (self.cluster).build_block(self.parent.as_deref(), LEDGER_TIME, requests);
        let block = self.parent.insert(Arc::new(block));
        let group = GroupCommit {
            batches: block.batches.clone(),
            blocks: vec![block.clone()],
            ..GroupCommit::default()
        };
        self.store.writer.commit(&group).unwrap();
        self.store.executor.execute(block).unwrap()
    }

    fn dispatch_blocks(&mut self) {
        while let Some(block) = self.matcher.poll_block() {
            self.shard.handle_block(&block, self.now);
        }
    }
}

/// Each bank's first connection has the bank's id.
pub fn get_connection(request: &SignedRequest) -> ConnectionId {
    ConnectionId(
        request
            .submitter()
            .as_bank()
            .map_or(0, |bank| bank.0.into()),
    )
}

pub fn create_origin(request: &SignedRequest) -> Origin {
    Origin {
        connection: get_connection(request),
        key: request.public_key(),
        update_sequence: None,
        is_behind: false,
    }
}

pub fn expect_receipt(request: &SignedRequest, height: Height) -> Event {
    Event::Receipt(get_connection(request), request.digest(), height)
}

pub fn expect_refusal(request: &SignedRequest, refusal: Refusal) -> Event {
    Event::Refusal(get_connection(request), request.digest(), refusal)
}

pub fn get_bank_key(bank: u32) -> PublicKey {
    derive_test_key(Submitter::Bank(BankId(bank))).public_key()
}

fn create_certificate(block: &ExecutedBlock) -> Arc<BlockCertificate> {
    Arc::new(BlockCertificate {
        header: block.header,
        replies: Vec::new(),
    })
}

fn convert_effect(effect: Effect) -> Vec<Event> {
    match effect {
        Effect::Admit(it) if it.is_suspect => vec![Event::VerifyAlone(it.request.digest())],
        Effect::Admit(it) => vec![Event::Verify(it.request.digest())],
        Effect::SendReceipts(connection, receipts) => {
            let convert_message = |message| {
                let NodeMessage::Receipts {
                    certificate,
                    proofs,
                } = message
                else {
                    panic!("{message:?} carries no receipts");
                };
                let height = certificate.header.height;
                (proofs.into_iter())
                    .map(move |it| Event::Receipt(connection, it.request_digest, height))
            };
            receipts
                .build_messages(crate::SHORT_PATH_VERSION)
                .flat_map(convert_message)
                .collect()
        }
        Effect::SendRefusal {
            connection,
            request_digest,
            refusal,
        } => vec![Event::Refusal(connection, request_digest, refusal)],
        Effect::RecordReceiptTimes(_) | Effect::RecordPendingTime(_) => Vec::new(),
    }
}

/// The node's lane is the busiest, and its batches are certified at once.
fn create_voting_status() -> ReplicaStatus {
    let node = NodeStatus {
        role: Some(Role::Voting),
        block_height: 0,
        lane_bytes: 1,
        invalid_message_count: 0,
        service: None,
    };
    ReplicaStatus {
        nodes: vec![node; 4],
        ..build_test_status(NodeId(0), LEDGER_TIME)
    }
}
