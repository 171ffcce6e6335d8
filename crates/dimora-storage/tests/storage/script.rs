//! A seeded sequence of group commits, with the results that an in-memory ledger gives for it.

use std::sync::Arc;

use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_ledger::{Ledger, MemoryStore};
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

const BANK_COUNT: u32 = 3;
const BLOCK_INTERVAL_MS: u64 = 1000;

pub struct Script {
    pub cluster: TestCluster,
    /// Step `i` commits block `i + 1`.
    pub steps: Vec<Step>,
    pub model: MemoryStore,
    /// Those of [`Self::open_store`].
    pub options: StoreOptions,
}

pub struct Step {
    pub block: Arc<Block>,
    pub outcomes: Vec<Outcome>,
    pub certificate: Arc<BlockCertificate>,
}

pub fn create_options() -> StoreOptions {
    StoreOptions {
        seed: 1,
        uses_threads: false,
        segment_bytes: 4000,
        checkpoint_transfer_count: 8,
        id_memtable_record_count: 12,
        id_filter_bytes: 384,
        ..StoreOptions::default()
    }
}

impl Script {
    pub fn new(block_count: u64) -> Self {
        Self::generate(block_count, 4, 3600)
    }

    /// Blocks 1 to 3, of which the last records evidence, have rule version 1.
    pub fn generate(block_count: u64, transfers_per_request: u64, id_window_s: u64) -> Self {
        Self::generate_with_upgrade(block_count, transfers_per_request, id_window_s, 4)
    }

    /// `upgrade_height` is the first block of rule version 2.
    pub fn generate_with_upgrade(
        block_count: u64,
        transfers_per_request: u64,
        id_window_s: u64,
        upgrade_height: Height,
    ) -> Self {
        let upgrade = (upgrade_height, RuleVersion::V2);
        Self::generate_until_version(
            block_count,
            |_| vec![transfers_per_request; 2],
            id_window_s,
            upgrade,
        )
    }

    /// From block 4 on every transfer is undated. An id leaves the id log after about 20 blocks, so
    /// only the permanent log keeps the later repeats from being paid again.
    pub fn generate_undated(block_count: u64, transfers_per_request: u64) -> Self {
        Self::generate_until_version(
            block_count,
            |_| vec![transfers_per_request; 2],
            2,
            (4, RuleVersion::V4),
        )
    }

    /// `count_transfers` returns the size of the requests at a height.
    pub fn generate_with_sizes(block_count: u64, count_transfers: impl Fn(Height) -> u64) -> Self {
        Self::generate_with_requests(block_count, |height| vec![count_transfers(height); 2])
    }

    /// `list_sizes` returns the transfer count of each request at a height, for at least two requests.
    pub fn generate_with_requests(
        block_count: u64,
        list_sizes: impl Fn(Height) -> Vec<u64>,
    ) -> Self {
        Self::generate_until_version(block_count, list_sizes, 3600, (4, RuleVersion::V2))
    }

    fn generate_until_version(
        block_count: u64,
        list_sizes: impl Fn(Height) -> Vec<u64>,
        id_window_s: u64,
        (upgrade_height, rule_version): (Height, RuleVersion),
    ) -> Self {
        let spec = ClusterSpec {
            id_window_s,
            ..TestCluster::build_spec(4, BANK_COUNT)
        };
        let mut cluster = TestCluster::from_spec(spec);
        let (mut ledger, mut model) = (Ledger::new(&cluster.file), MemoryStore::default());
        let mut generator = RequestGenerator {
            random: Random::new(7),
            sent: Vec::new(),
        };
        let mut steps: Vec<Step> = Vec::new();
        for height in 1..=block_count {
            let time = Timestamp(1_800_000_000_000 + height * BLOCK_INTERVAL_MS);
            cluster.rule_version = if height < upgrade_height {
                RuleVersion::V1
            } else {
                rule_version
            };
            let mut requests: Vec<_> = (list_sizes(height).into_iter())
                .map(|size| generator.generate_request(&cluster, time, size))
                .collect();
            if height == 3 {
                let amount = Money {
                    amount: Amount(5),
                    currency: Currency::EUR,
                };
                requests.push(cluster.sign_command(
                    1,
                    AdminAction::Fund {
                        bank: BankId(1),
                        amount,
                    },
                ));
                requests.push(create_evidence_request(&cluster));
            }
            let block = cluster.build_block(steps.last().map(|step| &*step.block), time, requests);
            let outcomes = ledger.execute_block(&mut model, &block).unwrap();
            let certificate = certify_result(&cluster, &ledger, &block, &outcomes);
            steps.push(Step {
                block: Arc::new(block),
                outcomes,
                certificate,
            });
        }
        Self {
            cluster,
            steps,
            model,
            options: create_options(),
        }
    }

    pub fn last_height(&self) -> Height {
        self.steps.len() as u64
    }

    pub fn get_step(&self, height: Height) -> &Step {
        &self.steps[height as usize - 1]
    }

    /// Returns the cluster file with `actions` as its accepted updates.
    pub fn create_updated_cluster(
        &self,
        actions: impl IntoIterator<Item = AdminAction>,
    ) -> ClusterFile {
        let mut spec = self.cluster.file.spec().clone();
        for (sequence, action) in (1..).zip(actions) {
            let request = self.cluster.sign_command(sequence, action);
            let Operation::Admin(command) = request.decode_operation() else {
                unreachable!()
            };
            spec.updates.push(command.into());
        }
        let unproven = ClusterFile::new(spec).unwrap();
        let digest = unproven.compute_unproven_digest().unwrap();
        unproven.accept_updates(&digest).unwrap()
    }

    pub fn open_store(&self, disk: &SimulatedDisk) -> Result<Store, StorageError> {
        Store::open(
            Arc::new(disk.clone()),
            &self.cluster.file,
            self.options.clone(),
        )
    }

    /// Holds block `height`, the next block's batch, the previous block's certificate and one
    /// journal record, which is the height. Every fifth replaces the journal.
    pub fn build_group(&self, height: Height) -> GroupCommit {
        let batches = self.steps[height as usize - 1..].iter().take(2);
        let previous = height
            .checked_sub(2)
            .map(|index| &self.steps[index as usize]);
        GroupCommit {
            batches: batches
                .flat_map(|step| step.block.batches.clone())
                .collect(),
            blocks: vec![self.get_step(height).block.clone()],
            certificates: previous
                .map(|step| step.certificate.clone())
                .into_iter()
                .collect(),
            journal_records: vec![encode(&height)],
            replaces_journal: height.is_multiple_of(5),
            ..GroupCommit::default()
        }
    }

    pub fn execute_block(&self, store: &mut Store, height: Height) -> Result<(), StorageError> {
        let step = self.get_step(height);
        let executed = store.executor.execute(&step.block)?;
        assert_eq!(executed.header, step.certificate.header);
        let proof = executed.build_proof(1).unwrap();
        assert_eq!(
            (proof.verify(&executed.header), &proof.outcome),
            (Ok(()), &step.outcomes[1])
        );
        Ok(())
    }

    /// Commits and executes the blocks that `store` lacks, up to `last_height`.
    pub fn advance_store(&self, store: &mut Store, last_height: Height) {
        if store.reader.get_awaited_height().is_some() {
            self.repair_store(&store.reader);
            assert!(
                store
                    .executor
                    .execute_log(store.reader.get_last_height())
                    .unwrap()
            );
        }
        for height in store.executor.ledger().height() + 1..=last_height {
            store.writer.commit(&self.build_group(height)).unwrap();
            self.execute_block(store, height).unwrap();
        }
    }

    /// Returns a disk that holds the whole script and was closed cleanly.
    pub fn write_disk(&self) -> SimulatedDisk {
        let disk = SimulatedDisk::default();
        let mut store = self.open_store(&disk).unwrap();
        self.advance_store(&mut store, self.last_height());
        store.writer.close().unwrap();
        disk
    }

    /// Brings `disk` to `height`, with the certificate of that block, and closes it.
    pub fn write_certified_blocks(&self, disk: &SimulatedDisk, height: Height) {
        let mut store = self.open_store(disk).unwrap();
        self.advance_store(&mut store, height);
        let group = GroupCommit {
            certificates: vec![self.get_step(height).certificate.clone()],
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
        store.writer.close().unwrap();
    }

    /// Compares every account's history, in pages that cross chunk boundaries, and the evidence.
    pub fn check_reads(&self, reader: &Reader) {
        for (&(bank, currency), entries) in &self.model.entries {
            for page in entries.chunks(50) {
                let (first_sequence, entry_count) = (page[0].sequence, page.len() as u32);
                let range = HistoryRange {
                    bank,
                    currency,
                    first_sequence,
                    entry_count,
                };
                assert_eq!(
                    reader.read_history(&range).unwrap(),
                    HistoryPage::Entries(page.to_vec())
                );
            }
        }
        let expected: Vec<_> = self.model.evidence.values().cloned().collect();
        assert_eq!(
            (reader.read_evidence(View(0), 4).unwrap(), expected.len()),
            (expected, 1)
        );
    }

    /// Returns running nodes that certify any block of the script.
    pub fn create_certificate_source(
        &self,
    ) -> Arc<dyn Fn(Height) -> Option<BlockCertificate> + Send + Sync> {
        let certificates: Vec<_> = self.steps.iter().map(|it| it.certificate.clone()).collect();
        Arc::new(move |height| Some((**certificates.get(height as usize - 1)?).clone()))
    }

    pub fn verify_disk(&self, disk: &SimulatedDisk) -> Result<LedgerReport, VerifyError> {
        verify_ledger(
            Arc::new(disk.clone()),
            &self.cluster.file,
            VerifyOptions::default(),
            |_, _| {},
        )
    }

    /// Runs one scrub pass and any rebuild of the history, and returns the number of repairs.
    pub fn repair_store(&self, reader: &Reader) -> usize {
        let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
        let mut repair_count = 0;
        loop {
            match maintenance.scrub_next_segment().unwrap() {
                ScrubStep::Intact { .. } => {}
                ScrubStep::AwaitingSeal => panic!("the active segment is damaged"),
                ScrubStep::PassComplete => {
                    while maintenance.rebuild_history().unwrap() {}
                    return repair_count;
                }
                ScrubStep::Damaged(heights) => {
                    let (committee, mut source) =
                        (self.cluster.file.committee(), ScriptSource(self));
                    maintenance
                        .repair_blocks(heights, committee, &mut source)
                        .unwrap();
                    repair_count += 1;
                }
            }
        }
    }
}

/// A peer that holds every block of a script.
pub struct ScriptSource<'a>(pub &'a Script);

impl RepairSource for ScriptSource<'_> {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        let step = self.0.get_step(height);
        Some((step.block.proposal.clone(), Some(step.certificate.clone())))
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        let mut batches = self.0.steps.iter().flat_map(|step| &step.block.batches);
        batches.find(|batch| batch.digest() == *digest).cloned()
    }
}

struct RequestGenerator {
    random: Random,
    sent: Vec<(BankId, Transfer)>,
}

impl RequestGenerator {
    /// Mixes new transfers, resent ones, two-phase transfers and their resolutions, which
    /// overwrite an id record.
    fn generate_request(
        &mut self,
        cluster: &TestCluster,
        time: Timestamp,
        count: u64,
    ) -> Arc<SignedRequest> {
        let payer = BankId(self.random.draw_range(1..=BANK_COUNT.into()) as u32);
        let payee = BankId(payer.0 % BANK_COUNT + 1);
        let earlier = self.sent.iter().filter(|(bank, _)| *bank == payer);
        let earlier: Vec<_> = earlier.map(|(_, transfer)| transfer.clone()).collect();
        let reserved: Vec<_> = earlier
            .iter()
            .filter(|transfer| transfer.is_two_phase)
            .collect();
        if !reserved.is_empty() && self.random.draw_bool(0.15) {
            let key = TransferKey {
                payer,
                id: self.random.choose_value(&reserved).id,
            };
            let resolution = Resolution {
                key,
                decision: Decision::Accept,
                created_at: time,
            };
            return cluster.sign_request(
                Submitter::Bank(payee),
                &Operation::Resolve(vec![resolution]),
            );
        }
        let repeat_checks = RepeatChecks {
            is_undated: cluster.rule_version >= RuleVersion::V4,
            ..RepeatChecks::default()
        };
        let mut transfers = Vec::new();
        for _ in 0..count {
            if !earlier.is_empty() && self.random.draw_bool(0.3) {
                transfers.push(Transfer {
                    created_at: time,
                    repeat_checks,
                    ..self.random.choose_value(&earlier)
                });
                continue;
            }
            let (id, amount) = (
                TransferId(self.random.draw_bytes()),
                self.random.draw_range(1..=999),
            );
            let transfer = Transfer {
                reference: format!("invoice {amount}").parse().unwrap(),
                is_two_phase: self.random.draw_bool(0.1),
                repeat_checks,
                ..Transfer::new(id, payee, Amount(amount), Currency::EUR, time)
            };
            self.sent.push((payer, transfer.clone()));
            transfers.push(transfer);
        }
        cluster.sign_request(Submitter::Bank(payer), &Operation::Transfers(transfers))
    }
}

pub fn sign_as_node<T: Signable>(cluster: &TestCluster, node: NodeId, content: T) -> Signed<T> {
    Signed::sign(
        content,
        node,
        &derive_test_key(Submitter::Node(node)),
        cluster.file.era_id(),
    )
}

/// `ledger` has just executed `block`, with `outcomes`.
pub fn certify_result(
    cluster: &TestCluster,
    ledger: &Ledger,
    block: &Block,
    outcomes: &[Outcome],
) -> Arc<BlockCertificate> {
    let leaves = block.requests().zip(outcomes);
    let leaves =
        leaves.map(|(request, outcome)| hash_outcome(&request.digest(), NodeId(0), outcome));
    let header = BlockHeader {
        height: block.height(),
        time: ledger.time(),
        chain_hash: block.proposal.digest(),
        state_hash: ledger.state_hash(),
        outcome_root: MerkleTree::build(leaves.collect()).root(),
    };
    certify_header(cluster, header)
}

pub fn certify_header(cluster: &TestCluster, header: BlockHeader) -> Arc<BlockCertificate> {
    let sign = |node| ReplySignature {
        node,
        signature: *sign_as_node(cluster, node, header).signature(),
    };
    Arc::new(BlockCertificate {
        header,
        replies: vec![sign(NodeId(0)), sign(NodeId(1))],
    })
}

fn create_evidence_request(cluster: &TestCluster) -> Arc<SignedRequest> {
    let (view, primary) = (
        View(0),
        cluster.file.committee().get_master_primary(View(0)),
    );
    let proof = Proof::Handover(Arc::new(sign_as_node(
        cluster,
        primary,
        Resignation { view },
    )));
    cluster.sign_request(
        Submitter::Node(NodeId(1)),
        &Operation::RecordEvidence(Evidence { view, proof }),
    )
}

pub fn read_file(disk: &dyn Disk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut bytes = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

pub fn read_files(disk: &dyn Disk) -> Vec<(String, Vec<u8>)> {
    let names = list_files(disk, "").into_iter();
    names
        .map(|name| (name.clone(), read_file(disk, &name)))
        .collect()
}

/// Applies `edit` to the only record of the file `name`, and corrects its checksum.
pub fn forge_value(disk: &dyn Disk, name: &str, edit: impl FnOnce(&mut [u8])) {
    let mut bytes = read_file(disk, name);
    edit(&mut bytes[65..]);
    let salt = u64::from_le_bytes(*bytes[44..].first_chunk().unwrap());
    let checksum = crc32fast::hash(&[&(salt ^ 56).to_le_bytes(), &bytes[60..]].concat());
    bytes[56..60].copy_from_slice(&checksum.to_le_bytes());
    disk.open_file(name).unwrap().write_at(0, &bytes).unwrap();
}

/// Applies `edit` to each record of `kind` in the file `name`, and corrects the checksums.
pub fn forge_records(disk: &dyn Disk, name: &str, kind: u8, edit: impl Fn(&mut [u8])) {
    let (mut bytes, mut offset) = (read_file(disk, name), 56);
    let salt = u64::from_le_bytes(*bytes[44..].first_chunk().unwrap());
    while offset < bytes.len() {
        let length = u32::from_le_bytes(*bytes[offset + 4..].first_chunk().unwrap());
        let record = &mut bytes[offset..][..9 + length as usize];
        if record[8] == kind {
            edit(&mut record[9..]);
            let prefix = (salt ^ offset as u64).to_le_bytes();
            let checksum = crc32fast::hash(&[&prefix, &record[4..]].concat());
            record[..4].copy_from_slice(&checksum.to_le_bytes());
        }
        offset += record.len();
    }
    disk.open_file(name).unwrap().write_at(0, &bytes).unwrap();
}

pub fn flip_bit(disk: &dyn Disk, name: &str, offset: usize) {
    let byte = read_file(disk, name)[offset] ^ (1 << (offset % 8));
    let file = disk.open_file(name).unwrap();
    file.write_at(offset as u64, &[byte]).unwrap();
    file.sync().unwrap();
}

/// Returns the names that end with `suffix`, in ascending order.
pub fn list_files(disk: &dyn Disk, suffix: &str) -> Vec<String> {
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.ends_with(suffix));
    names.sort();
    names
}
