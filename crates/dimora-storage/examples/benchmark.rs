//! Measures one node's storage: execution cost, restart time, disk space and commit latency.
//!
//! Payers and payees follow Zipf 1.2 over 2,400 banks, and references have 32 bytes. Requests are
//! not signed, because storage does not check their signatures.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use dimora_ledger::testing::{IdPreload, TestCluster};
use dimora_storage::testing::{link_preloaded_ids, preload_ids};
use dimora_storage::{
    Disk, ExecutedBlock, FileDisk, HistoryPage, Maintenance, Reader, RequestOutcome, Retention,
    Store, StoreOptions,
};
use dimora_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK_COUNT: u32 = 2400;
const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
const NODE_COUNT: u8 = 13;
/// About the size of one vote vector and one proposal.
const JOURNAL_RECORD_BYTES: usize = 1600;

type StageHandle<'scope> = ScopedJoinHandle<'scope, Result<Vec<Duration>>>;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 10_000_000)]
    transfer_count: u64,
    #[arg(long, default_value_t = 100)]
    transfers_per_request: u64,
    #[arg(long, default_value_t = 50)]
    requests_per_block: u64,
    #[arg(long)]
    time_ordered_ids: bool,
    /// Flags each transfer as undated, so that it writes a marker.
    #[arg(long)]
    undated: bool,
    /// Gives each transfer the two guards of a text id.
    #[arg(long)]
    guards: bool,
    /// Reserves each transfer, and has its payee accept it this many blocks later.
    #[arg(long)]
    resolution_delay: Option<usize>,
    /// Executes blocks without logging them, to fit many ids on a small disk.
    #[arg(long)]
    skip_log: bool,
    /// Starts with this many ids of all ages.
    #[arg(long, default_value_t = 0, requires = "preload_directory")]
    preloaded_id_count: u64,
    /// Holds the preloaded ids for any number of runs, on the file system of `--directory`. If it does not
    /// exist, this run only writes it, so that no measured process has the memory of a preload.
    #[arg(long)]
    preload_directory: Option<PathBuf>,
    /// The share of the requests that repeat preloaded ids.
    #[arg(long, default_value_t = 0.0)]
    old_id_ratio: f64,
    /// The time in a time-ordered id is early by up to this much, as with several entry nodes.
    #[arg(long, default_value_t = 300)]
    reordering_ms: u64,
    /// Waits between blocks, so that merges keep up as they would at this rate.
    #[arg(long)]
    transfers_per_s: Option<u64>,
    /// Deletes the id runs before each restart, which then builds the index again.
    #[arg(long)]
    rebuild_index: bool,
    /// Drops the files from the page cache every second while transfers are measured.
    #[arg(long)]
    evict_cache: bool,
    /// Gives the store no threads of its own, so that a group commit makes its two syncs in turn.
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
    last_block: Option<Arc<Block>>,
    /// The reservations of each block that are not resolved yet.
    reservations: VecDeque<Vec<(BankId, TransferKey)>>,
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
        if rand::random_bool(self.arguments.old_id_ratio) {
            let old_transfers = self.select_old_transfers(payer);
            if !old_transfers.is_empty() {
                return self.wrap_operation(payer, &Operation::Transfers(old_transfers));
            }
        }
        let id_time_ms = time.0 - rand::random_range(0..=self.arguments.reordering_ms);
        let mut transfers = Vec::new();
        while transfers.len() < self.arguments.transfers_per_request as usize {
            let id = match self.arguments.time_ordered_ids {
                true => uuid::Builder::from_unix_timestamp_millis(id_time_ms, &rand::random())
                    .into_uuid()
                    .into(),
                false => TransferId::generate(),
            };
            let (payee, amount) = (self.draw_bank(), Amount(rand::random_range(1..100_000)));
            let transfer = Transfer::new(id, payee, amount, Currency::EUR, time);
            transfers.extend((payee != payer).then_some(Transfer {
                reference: reference.clone(),
                is_two_phase: self.arguments.resolution_delay.is_some(),
                repeat_checks: RepeatChecks {
                    is_undated: self.arguments.undated,
                    guards: [GuardMode::AnyOutcome, GuardMode::OnSuccess].map(|mode| {
                        (self.arguments.guards).then(|| Guard::new(&(id, mode as u8), &id, mode))
                    }),
                    extra_guards: [None; 2],
                    customer_digest: None,
                },
                ..transfer
            }));
        }
        self.wrap_operation(payer, &Operation::Transfers(transfers))
    }

    /// Returns preloaded transfers of `payer` that are retained for another hour.
    fn select_old_transfers(&self, payer: BankId) -> Vec<Transfer> {
        let end_time = self.get_time().saturating_add(Duration::from_secs(3600));
        let indexes = (0..self.arguments.transfers_per_request)
            .filter_map(|_| self.preload.select_index(payer, rand::random()))
            .filter(|index| self.preload.get_expiry(*index) > end_time);
        indexes.map(|it| self.preload.build_transfer(it)).collect()
    }

    fn get_time(&self) -> Timestamp {
        let height = self.last_block.as_ref().map_or(0, |block| block.height());
        Timestamp(START_TIME.0 + 20 * height)
    }

    fn append_block(&mut self, requests: Vec<Arc<SignedRequest>>) -> Arc<Block> {
        let block = self
            .cluster
            .build_block(self.last_block.as_deref(), self.get_time(), requests);
        self.last_block.insert(Arc::new(block)).clone()
    }

    fn wrap_operation(&self, payer: BankId, operation: &Operation) -> Result<Arc<SignedRequest>> {
        let key = self
            .cluster
            .file
            .directory()
            .get_bank(payer)
            .context("unknown bank")?
            .public_key;
        let request =
            UnsignedRequest::with_nonce(Submitter::Bank(payer), key, rand::random(), operation)?;
        Ok(Arc::new(request.with_signature(Signature([0; 64]))))
    }

    fn build_block(&mut self) -> Result<Arc<Block>> {
        let time = self.get_time();
        let requests = (0..self.arguments.requests_per_block).map(|_| self.build_request(time));
        let mut requests = requests.collect::<Result<Vec<_>>>()?;
        if let Some(delay) = self.arguments.resolution_delay {
            self.remember_reservations(&requests);
            if self.reservations.len() > delay {
                for (payee, key) in self.reservations.pop_front().unwrap_or_default() {
                    let resolution = Resolution {
                        key,
                        decision: Decision::Accept,
                        created_at: time,
                    };
                    requests
                        .push(self.wrap_operation(payee, &Operation::Resolve(vec![resolution]))?);
                }
            }
        }
        Ok(self.append_block(requests))
    }

    fn remember_reservations(&mut self, requests: &[Arc<SignedRequest>]) {
        let reservations = requests.iter().flat_map(|request| {
            let payer = request.submitter().as_bank().expect("a bank has sent it");
            (request.transfers()).map(move |it| (it.payee, TransferKey { payer, id: it.id }))
        });
        self.reservations.push_back(reservations.collect());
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
    preload.is_time_ordered = arguments.time_ordered_ids;
    let mut workload = Workload {
        arguments,
        cluster,
        cumulative_weights,
        preload,
        last_block: None,
        reservations: VecDeque::new(),
    };
    let options = StoreOptions {
        uses_threads: !arguments.single_thread,
        id_filter_bytes: arguments.id_filter_mib << 20,
        ..StoreOptions::default()
    };
    let cluster = workload.cluster.file.clone();
    if let Some(source) = &arguments.preload_directory {
        if !source.exists() {
            std::fs::create_dir(source)?;
            let (start, disk) = (Instant::now(), Arc::new(FileDisk::open(source)?));
            preload_ids(&(disk as Arc<dyn Disk>), &cluster, &preload, &options)?;
            println!(
                "preloaded in {:.1?}; run this again to measure",
                start.elapsed()
            );
            return Ok(());
        }
        link_preloaded_ids(source, directory.path(), &cluster, options.clone())?;
    }
    if arguments.evict_cache {
        evict_cache(directory.path(), &mpsc::channel().1);
    }
    let start = Instant::now();
    let mut store = Store::open_directory(directory.path(), &cluster, options.clone())?;
    println!(
        "start {:.0?}, with {}",
        start.elapsed(),
        read_status("VmRSS:")?
    );
    for interval in 1..=arguments.interval_count {
        let transfer_count = arguments.transfer_count / arguments.interval_count;
        let total_count = arguments.preloaded_id_count + interval * transfer_count;
        println!("up to {total_count} transfers:");
        std::thread::scope(|scope| {
            let (_stop_sender, stop_receiver) = mpsc::channel::<()>();
            if arguments.evict_cache {
                let path = directory.path();
                scope.spawn(move || evict_cache(path, &stop_receiver));
            }
            run_interval(&mut store, &mut workload, transfer_count)
        })?;
        if arguments.skip_log {
            store.executor.write_checkpoint()?;
        }
        drop(store);
        if arguments.rebuild_index {
            remove_id_runs(directory.path())?;
        }
        let start = Instant::now();
        store = Store::open_directory(directory.path(), &cluster, options.clone())?;
        println!("  restart {:.0?}", start.elapsed());
        print_disk_usage(directory.path(), total_count)?;
    }
    Ok(())
}

/// Runs until the sender of `stop_receiver` is dropped.
fn evict_cache(directory: &Path, stop_receiver: &mpsc::Receiver<()>) {
    let disk = FileDisk::open_read_only(directory).expect("the store has the directory open");
    loop {
        let names = disk.list_files().unwrap_or_default();
        // A merge may have removed a file since the listing.
        let files = names.iter().filter_map(|name| disk.open_file(name).ok());
        files.for_each(|file| file.release_cache());
        if stop_receiver.recv_timeout(Duration::from_secs(1))
            != Err(mpsc::RecvTimeoutError::Timeout)
        {
            return;
        }
    }
}

fn remove_id_runs(directory: &Path) -> Result<()> {
    let disk = FileDisk::open(directory)?;
    let mut names = disk.list_files()?;
    names.retain(|name| name.starts_with("index-"));
    Ok(names.iter().try_for_each(|name| disk.remove_file(name))?)
}

/// Runs `process` for each of `inputs` on a thread of its own, as a node does, so that a profile separates the
/// stages and their data moves between cores. Returns the outputs, and the handle that yields the time for each.
fn spawn_stage<'scope, I: Send + 'scope, O: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    inputs: mpsc::Receiver<I>,
    mut process: impl FnMut(I) -> Result<O> + Send + 'scope,
) -> Result<(mpsc::Receiver<O>, StageHandle<'scope>)> {
    let (sender, outputs) = mpsc::sync_channel(1);
    let run_stage = move || {
        let mut times = Vec::new();
        for input in inputs {
            let start = Instant::now();
            let output = process(input)?;
            times.push(start.elapsed());
            if sender.send(output).is_err() {
                break;
            }
        }
        Ok(times)
    };
    let builder = std::thread::Builder::new().name(name.to_owned());
    Ok((outputs, builder.spawn_scoped(scope, run_stage)?))
}

fn check_outcomes(block: &Block, executed: &ExecutedBlock) -> Result<()> {
    for (request, RequestOutcome { outcome, .. }) in block.requests().zip(&executed.outcomes) {
        let is_old = (request.transfers().next()).is_some_and(|it| it.created_at < START_TIME);
        let is_expected =
            |result: &TransferResult| result.is_duplicate == is_old && result.status.is_success();
        let is_right = (outcome.get_results()).is_some_and(|all| all.iter().all(is_expected));
        ensure!(is_right, "unexpected outcome {outcome:?}");
    }
    Ok(())
}

/// Returns the time that each block has spent in `commit`, `prepare`, `execute` and `seal`.
fn run_stages(
    store: &mut Store,
    workload: &mut Workload<'_>,
    transfer_count: u64,
) -> Result<[Vec<Duration>; 4]> {
    let arguments = workload.arguments;
    let retention = (arguments.local_segment_count).map(|local_segment_count| Retention::Prune {
        local_segment_count,
    });
    let mut maintenance = Maintenance::new(store.reader.clone(), retention.unwrap_or_default())?;
    let (writer, executor) = (&mut store.writer, &mut store.executor);
    let preparer = executor.get_preparer();
    std::thread::scope(|scope| {
        let (sender, blocks) = mpsc::sync_channel::<Arc<Block>>(1);
        let (blocks, commit) = spawn_stage(scope, "commit", blocks, |block| {
            if !arguments.skip_log {
                writer.commit(&GroupCommit {
                    blocks: vec![block.clone()],
                    journal_records: vec![vec![0; JOURNAL_RECORD_BYTES]],
                    replaces_journal: block.height() % 1024 == 0,
                    ..GroupCommit::default()
                })?;
            }
            Ok(block)
        })?;
        let (prepared, prepare) = spawn_stage(scope, "prepare", blocks, |block| {
            Ok(preparer.prepare_block(&block))
        })?;
        let (applied, execute) = spawn_stage(scope, "execute", prepared, |mut preparation| {
            let result = executor.apply_block(&mut preparation)?;
            executor.finish_block()?;
            Ok((preparation, result))
        })?;
        let (sealed, seal) = spawn_stage(scope, "seal", applied, |(preparation, result)| {
            Ok((preparation, result.resolve()))
        })?;
        let (results, check) = spawn_stage(scope, "check", sealed, |(preparation, executed)| {
            maintenance.process_sealed_segments()?;
            check_outcomes(preparation.block(), &executed)
        })?;
        scope.spawn(|| results.into_iter().count());
        let started_at = Instant::now();
        let block_transfer_count = arguments.transfers_per_request * arguments.requests_per_block;
        for index in 0..transfer_count / block_transfer_count {
            if let Some(rate) = arguments.transfers_per_s {
                let due_s = (index * block_transfer_count) as f64 / rate as f64;
                let due = Duration::from_secs_f64(due_s);
                std::thread::sleep(due.saturating_sub(started_at.elapsed()));
            }
            if sender.send(workload.build_block()?).is_err() {
                break;
            }
        }
        drop(sender);
        let join = |stage: StageHandle<'_>| stage.join().expect("no stage panics");
        join(check)?;
        Ok([join(commit)?, join(prepare)?, join(execute)?, join(seal)?])
    })
}

fn run_interval(store: &mut Store, workload: &mut Workload<'_>, transfer_count: u64) -> Result<()> {
    let arguments = workload.arguments;
    let (background_start, io_start) = (read_background_cpu_time()?, read_io_counters()?);
    let [commit_times, stage_times @ ..] = run_stages(store, workload, transfer_count)?;
    let divide = |time: Duration| time.as_nanos() / u128::from(transfer_count);
    let sum_stages = |index: usize| stage_times.iter().map(|times| times[index]).sum();
    let execution_times: Vec<Duration> = (0..commit_times.len()).map(sum_stages).collect();
    let execution_ns = divide(execution_times.iter().sum());
    let background_ns = divide(read_background_cpu_time()? - background_start);
    println!("  per transfer: execution {execution_ns} ns, background CPU {background_ns} ns");
    let [prepare_ns, apply_ns, seal_ns] =
        (stage_times.each_ref()).map(|it| divide(it.iter().sum()));
    println!("  stages: prepare {prepare_ns} ns, apply {apply_ns} ns, seal {seal_ns} ns");
    let io_end = read_io_counters()?;
    let [read_count, written_bytes] =
        [0, 1].map(|index| (io_end[index] - io_start[index]) as f64 / transfer_count as f64);
    println!("  per transfer: {read_count:.4} read calls, {written_bytes:.0} bytes written");
    print_latency("block execution", execution_times);
    if !arguments.skip_log {
        print_latency("group commit", commit_times);
    }
    if !arguments.skip_log && arguments.local_segment_count.is_none() {
        for bank in [1, 100, BANK_COUNT].map(BankId) {
            let accounts = store.executor.ledger().get_accounts(bank);
            measure_history(&store.reader, bank, accounts[0].entry_count)?;
        }
    }
    println!(
        "  memory {}, at most {}",
        read_status("VmRSS:")?,
        read_status("VmHWM:")?
    );
    Ok(())
}

fn read_proc_field(path: &str, prefix: &str) -> Result<String> {
    let text = std::fs::read_to_string(path)?;
    let value = text.lines().find_map(|line| line.strip_prefix(prefix));
    Ok(value
        .with_context(|| format!("{path} lacks {prefix}"))?
        .trim()
        .to_owned())
}

fn read_status(prefix: &str) -> Result<String> {
    read_proc_field("/proc/self/status", prefix)
}

/// Returns the read calls and the written bytes of this process, whether or not a cache served them.
fn read_io_counters() -> Result<[u64; 2]> {
    let read_counter = |prefix| anyhow::Ok(read_proc_field("/proc/self/io", prefix)?.parse()?);
    Ok([read_counter("syscr:")?, read_counter("wchar:")?])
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

/// Returns the CPU time of the store's own threads.
fn read_background_cpu_time() -> Result<Duration> {
    let mut total_ns = 0;
    for task in std::fs::read_dir("/proc/self/task")? {
        let task = task?;
        if std::fs::read_to_string(task.path().join("comm"))
            .is_ok_and(|it| it.starts_with("storage-"))
        {
            let statistics = std::fs::read_to_string(task.path().join("schedstat"))?;
            total_ns += statistics
                .split(' ')
                .next()
                .unwrap_or_default()
                .parse::<u64>()?;
        }
    }
    Ok(Duration::from_nanos(total_ns))
}

fn print_latency(name: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    if let Some(max) = times.last() {
        let (p50, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
        println!("  {name}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
    }
}

fn print_disk_usage(directory: &Path, transfer_count: u64) -> Result<()> {
    let (mut log_bytes, mut page_bytes, mut index_bytes, mut run_count) = (0, 0, 0, 0);
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        match entry
            .path()
            .extension()
            .and_then(|extension| extension.to_str())
        {
            Some("log") => log_bytes += entry.metadata()?.len(),
            Some("pages") => page_bytes += entry.metadata()?.len(),
            Some("run") => {
                (index_bytes, run_count) = (index_bytes + entry.metadata()?.len(), run_count + 1)
            }
            _ => {}
        }
    }
    println!(
        "  disk {} MiB",
        (log_bytes + page_bytes + index_bytes) >> 20
    );
    let [log_bytes, page_bytes, index_bytes] =
        [log_bytes, page_bytes, index_bytes].map(|bytes| bytes as f64 / transfer_count as f64);
    println!(
        "  bytes per transfer: log {log_bytes:.1}, id log {page_bytes:.1}, indexes {index_bytes:.1} in {run_count} runs"
    );
    Ok(())
}
