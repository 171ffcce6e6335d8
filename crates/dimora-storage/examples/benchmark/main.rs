//! Measures one node's storage: execution cost, restart time, disk space and commit latency.
//!
//! Payers and payees follow Zipf 1.2 over 2,400 banks, and references have 32 bytes. Requests are
//! not signed, because storage does not check their signatures.

mod usage;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use dimora_ledger::testing::{IdPreload, TestCluster};
use dimora_storage::testing::preload_ids;
use dimora_storage::{
    Disk, FileDisk, HistoryPage, Maintenance, ProgressReporter, Reader, RequestOutcome, Retention,
    Store, StoreOptions,
};
use dimora_types::*;

use crate::usage::{Usage, evict_files, print_disk_usage, print_latency, take_peak_memory_mib};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK_COUNT: u32 = 2400;
/// Random ids are below this, so that they never take the path of time-ordered ids.
const FIRST_ORDERED_ID: u128 = 1 << 127;
const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);
const NODE_COUNT: u8 = 13;
/// About the size of one vote vector and one proposal.
const JOURNAL_RECORD_BYTES: usize = 1600;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 10_000_000)]
    transfer_count: u64,
    #[arg(long, default_value_t = 100)]
    transfers_per_request: u64,
    #[arg(long, default_value_t = 50)]
    requests_per_block: u64,
    /// Stores each block this many blocks before it executes, as on a node whose executor lags.
    #[arg(long, default_value_t = 0)]
    queued_block_count: usize,
    #[arg(long)]
    time_ordered_ids: bool,
    /// Executes blocks without logging them, to fit many ids on a small disk.
    #[arg(long)]
    skip_log: bool,
    /// Starts with this many ids in the window. Every block then replays one, which must not pay.
    #[arg(long, default_value_t = 0)]
    preloaded_id_count: u64,
    /// Preloads the shorter records of rule version 1, to fit more ids. The index is the same.
    #[arg(long)]
    short_records: bool,
    /// Evicts the data directory from the page cache every second and before each restart, and
    /// fails if the process needs more than this.
    #[arg(long)]
    memory_cap_mib: Option<u64>,
    /// Without it, blocks arrive as fast as they execute, and merges lag behind.
    #[arg(long)]
    transfers_per_s: Option<u64>,
    /// Does all work on the calling thread, the two syncs of a group commit too.
    #[arg(long)]
    single_thread: bool,
    #[arg(long, default_value_t = 96)]
    id_filter_mib: u64,
    /// In ledger time, which advances 20 ms per block.
    #[arg(long, default_value_t = 7 * 24 * 3600)]
    id_window_s: u64,
    /// Prunes the log to this many sealed segments.
    #[arg(long)]
    local_segment_count: Option<usize>,
    /// The number of intervals to report. The store is opened again after each.
    #[arg(long, default_value_t = 1)]
    interval_count: u64,
    /// The parent of the temporary data directory.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
}

struct Workload<'a> {
    arguments: &'a Arguments,
    cluster: TestCluster,
    cumulative_weights: Vec<f64>,
    preload: IdPreload,
    next_id: u128,
    last_block: Option<Arc<Block>>,
}

impl Workload<'_> {
    fn draw_bank(&self) -> BankId {
        let point = rand::random::<f64>() * self.cumulative_weights[BANK_COUNT as usize - 1];
        BankId(
            self.cumulative_weights
                .partition_point(|weight| *weight < point) as u32
                + 1,
        )
    }

    fn build_request(&mut self, time: Timestamp) -> Result<Arc<SignedRequest>> {
        let (payer, reference) = (self.draw_bank(), "r".repeat(32).parse::<Reference>()?);
        let mut transfers = Vec::new();
        while transfers.len() < self.arguments.transfers_per_request as usize {
            let id = if self.arguments.time_ordered_ids {
                self.next_id + 1 + transfers.len() as u128
            } else {
                rand::random::<u128>() >> 1
            };
            let (payee, amount) = (self.draw_bank(), Amount(rand::random_range(1..100_000)));
            let transfer = Transfer::new(id.into(), payee, amount, Currency::EUR, time);
            transfers.extend((payee != payer).then_some(Transfer {
                reference: reference.clone(),
                ..transfer
            }));
        }
        self.next_id += transfers.len() as u128;
        self.wrap_transfers(payer, transfers)
    }

    /// Returns a request with a preloaded transfer that has not expired.
    fn build_replay(&self) -> Result<Option<Arc<SignedRequest>>> {
        let (payer, preload) = (self.draw_bank(), &self.preload);
        let index = preload.select_index(payer, rand::random());
        let index = index.filter(|index| preload.get_expiry(*index) > self.get_time());
        let wrap = |index| self.wrap_transfers(payer, vec![preload.build_transfer(index)]);
        index.map(wrap).transpose()
    }

    fn get_time(&self) -> Timestamp {
        let height = self
            .last_block
            .as_ref()
            .map_or(Height(0), |block| block.height());
        Timestamp(START_TIME.0 + 20 * height.0)
    }

    fn append_block(&mut self, requests: Vec<Arc<SignedRequest>>) -> Arc<Block> {
        let block = self
            .cluster
            .build_block(self.last_block.as_deref(), self.get_time(), requests);
        self.last_block.insert(Arc::new(block)).clone()
    }

    fn wrap_transfers(
        &self,
        payer: BankId,
        transfers: Vec<Transfer>,
    ) -> Result<Arc<SignedRequest>> {
        let key = self
            .cluster
            .file
            .directory()
            .get_bank(payer)
            .context("unknown bank")?
            .public_key;
        let request = UnsignedRequest::new(
            Submitter::Bank(payer),
            key,
            &Operation::Transfers(transfers),
        )?;
        Ok(Arc::new(request.with_signature(Signature([0; 64]))))
    }

    fn build_block(&mut self) -> Result<Arc<Block>> {
        let time = self.get_time();
        let requests = (0..self.arguments.requests_per_block).map(|_| self.build_request(time));
        let mut requests = requests.collect::<Result<Vec<_>>>()?;
        requests.extend(self.build_replay()?);
        Ok(self.append_block(requests))
    }
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let mut spec = TestCluster::build_spec(NODE_COUNT, BANK_COUNT);
    spec.banks
        .iter_mut()
        .for_each(|bank| bank.balances[0].amount = Amount(10u64.pow(14)));
    spec.id_window_s = arguments.id_window_s;
    let weights = (1..=BANK_COUNT).scan(0.0, |sum, rank| {
        *sum += f64::from(rank).powf(-1.2);
        Some(*sum)
    });
    let (cluster, cumulative_weights) = (TestCluster::from_spec(spec), weights.collect());
    let mut preload = IdPreload::new(&cluster.file, arguments.preloaded_id_count, START_TIME);
    preload.has_version_1_records = arguments.short_records;
    let mut workload = Workload {
        preload,
        arguments,
        cluster,
        cumulative_weights,
        next_id: FIRST_ORDERED_ID,
        last_block: None,
    };
    let start = Instant::now();
    let report_progress = move |task, percent| {
        if percent == 100 {
            println!("{:.1?}: {task} is done", start.elapsed());
        }
    };
    let options = StoreOptions {
        progress: ProgressReporter(Arc::new(report_progress)),
        uses_threads: !arguments.single_thread,
        id_filter_bytes: arguments.id_filter_mib << 20,
        ..StoreOptions::default()
    };
    let cluster = workload.cluster.file.clone();
    let disk: Arc<dyn Disk> = Arc::new(FileDisk::open(directory.path())?);
    if arguments.preloaded_id_count > 0 {
        preload_ids(&disk, &cluster, &preload, &options)?;
        println!("{:.1?}: preloaded", start.elapsed());
        check_peak_memory(arguments)?;
    }
    let mut store = Store::open(disk.clone(), &cluster, options.clone())?;
    for _ in 0..arguments.interval_count {
        let transfer_count = arguments.transfer_count / arguments.interval_count;
        let new_count = (workload.next_id - FIRST_ORDERED_ID) as u64 + transfer_count;
        let total_count = arguments.preloaded_id_count + new_count;
        println!("up to {total_count} transfers:");
        run_interval(&mut store, &mut workload, transfer_count, directory.path())?;
        check_peak_memory(arguments)?;
        if arguments.skip_log {
            store.executor.write_checkpoint()?;
        }
        drop(store);
        if arguments.memory_cap_mib.is_some() {
            evict_files(directory.path())?;
        }
        let (start, usage) = (Instant::now(), Usage::read()?);
        store = Store::open(disk.clone(), &cluster, options.clone())?;
        let read_mib = Usage::read()?.subtract(&usage).read_bytes >> 20;
        println!("  restart {:.0?}, reading {read_mib} MiB", start.elapsed());
        print_disk_usage(directory.path(), total_count)?;
    }
    Ok(())
}

fn check_peak_memory(arguments: &Arguments) -> Result<()> {
    let (peak_mib, cap_mib) = (take_peak_memory_mib()?, arguments.memory_cap_mib);
    println!("  peak memory {peak_mib} MiB");
    ensure!(
        cap_mib.is_none_or(|cap| peak_mib <= cap),
        "the peak memory exceeds --memory-cap-mib"
    );
    Ok(())
}

fn run_interval(
    store: &mut Store,
    workload: &mut Workload<'_>,
    transfer_count: u64,
    directory: &Path,
) -> Result<()> {
    let arguments = workload.arguments;
    let (mut commit_times, mut execution_times) = (Vec::new(), Vec::new());
    let retention = arguments
        .local_segment_count
        .map(|local_segment_count| Retention::Prune {
            local_segment_count,
        });
    let mut maintenance = Maintenance::new(store.reader.clone(), retention.unwrap_or_default())?;
    let (interval_start, first_usage) = (Instant::now(), Usage::read()?);
    let (mut eviction_time, mut replay_count) = (interval_start, 0);
    let block_size = arguments.transfers_per_request * arguments.requests_per_block;
    let mut queue = VecDeque::new();
    for done_count in (0..transfer_count).step_by(block_size as usize) {
        if let Some(rate) = arguments.transfers_per_s {
            let due_time = Duration::from_secs_f64(done_count as f64 / rate as f64);
            std::thread::sleep(due_time.saturating_sub(interval_start.elapsed()));
        }
        if arguments.memory_cap_mib.is_some() && eviction_time.elapsed() >= EVICTION_INTERVAL {
            evict_files(directory)?;
            eviction_time = Instant::now();
        }
        let block = workload.build_block()?;
        if !arguments.skip_log {
            let (blocks, journal_records) =
                (vec![block.clone()], vec![vec![0; JOURNAL_RECORD_BYTES]]);
            let replaces_journal = block.height().0 % 1024 == 0;
            let group = GroupCommit {
                batches: block.batches.clone(),
                blocks,
                journal_records,
                replaces_journal,
                ..GroupCommit::default()
            };
            let start = Instant::now();
            store.writer.commit(&group)?;
            commit_times.push(start.elapsed());
            maintenance.process_sealed_segments()?;
        }
        queue.push_back(block);
        let is_last = done_count + block_size >= transfer_count;
        while (is_last || queue.len() > arguments.queued_block_count)
            && let Some(block) = queue.pop_front()
        {
            let start = Instant::now();
            if let Some(next) = queue.front() {
                store.executor.announce_block(next);
            }
            let executed = store.executor.execute(&block)?;
            execution_times.push(start.elapsed());
            replay_count += check_outcomes(&executed.outcomes, arguments.requests_per_block)?;
        }
    }
    let rate = transfer_count as f64 / interval_start.elapsed().as_secs_f64();
    println!("  {rate:.0} transfers/s, and {replay_count} replays that paid nothing");
    let execution_time: Duration = execution_times.iter().sum();
    let execution_ns = execution_time.as_nanos() / u128::from(transfer_count);
    println!("  per transfer: execution {execution_ns} ns");
    Usage::read()?
        .subtract(&first_usage)
        .print_per_transfer(transfer_count);
    print_latency("block execution", execution_times);
    print_latency("group commit", commit_times);
    if !arguments.skip_log && arguments.local_segment_count.is_none() {
        for bank in [1, 100, BANK_COUNT].map(BankId) {
            let accounts = store.executor.ledger().get_accounts(bank);
            measure_history(&store.reader, bank, accounts[0].entry_count)?;
        }
    }
    Ok(())
}

/// Returns the number of replays, which follow the first `new_request_count` requests.
fn check_outcomes(outcomes: &[RequestOutcome], new_request_count: u64) -> Result<u64> {
    for (index, RequestOutcome { outcome, .. }) in (0..).zip(outcomes) {
        let is_replay = index >= new_request_count;
        let is_expected =
            |it: &TransferResult| it.is_duplicate == is_replay && it.status.is_success();
        let is_right = matches!(outcome, Outcome::Transfers(all) if all.iter().all(is_expected));
        ensure!(is_right, "unexpected outcome {outcome:?}");
    }
    Ok(outcomes.len() as u64 - new_request_count)
}

fn measure_history(reader: &Reader, bank: BankId, stored_count: u64) -> Result<()> {
    let entry_count = stored_count.min(100);
    let mut times = Vec::new();
    for _ in 0..20 {
        let first_sequence = rand::random_range(0..=stored_count - entry_count) + 1;
        let range = HistoryRange {
            bank,
            currency: Currency::EUR,
            first_sequence,
            entry_count: entry_count as u32,
        };
        let start = Instant::now();
        ensure!(matches!(
            reader.read_history(&range)?,
            HistoryPage::Entries(_)
        ));
        times.push(start.elapsed());
    }
    print_latency(
        &format!("page of {entry_count} entries of bank {bank}"),
        times,
    );
    Ok(())
}
