//! The generator process: it sends the load of one shard and streams its history to the runner.

use std::io::{stdin, stdout};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_ledger::testing::IdPreload;
use dimora_types::{BankId, Operation, Timestamp};
use futures::{StreamExt, TryStreamExt};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::arrivals::Arrivals;
use super::bank::BankSet;
use super::connector::{PacketConnector, RelayConnector};
use super::pool::BankPlacement;
use super::presign::presign_arrivals;
use super::recorder::Recorder;
use super::requests::{DETAILS_KEY, RequestBuilder};
use super::schedule::Schedule;
use super::shards::Shard;
use crate::affinity::{ProcessKind, pin_process};
use crate::child::{read_message, write_message};
use crate::clock::RunClock;
use crate::deployment::{BankOffset, Deployment};
use crate::history::{AccountSnapshot, History};
use crate::network::{EventLoop, Reachability, Topology};
use crate::scenario::Scenario;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A presigned load is to leave the processors to the nodes, so a generator that relays no link wakes less
/// often. That adds about this much to the measured latency.
const PRESIGNED_TICK: Duration = Duration::from_millis(2);
const STANDBY_TIMEOUT: Duration = Duration::from_secs(10);
const OPENING_READ_CONCURRENCY: usize = 256;
const OPENING_READ_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct GeneratorSetup {
    pub scenario_text: String,
    pub load_factor: f64,
    pub directory: String,
    pub bank_offset: BankOffset,
    pub shard: Shard,
    pub placement: BankPlacement,
    pub presigning: Option<Presigning>,
    pub preload: Option<IdPreload>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Presigning {
    /// The `created_at` of a payment that is scheduled at the start of the load.
    pub origin: Timestamp,
    pub thread_count: usize,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum GeneratorCommand {
    /// Follows once all generators are prepared, because a client closes idle connections.
    Connect,
    Start(RunClock),
    SetReachability(Reachability),
    Stop,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum GeneratorReport {
    /// The clients exist, and a presigned load is signed.
    Prepared,
    /// Every bank of the shard is connected and has read its account.
    Ready(Vec<(BankId, AccountSnapshot)>),
    Progress {
        history: History,
        is_drained: bool,
    },
    /// The rest of the history, with the requests that were still unanswered.
    Stopped(History),
}

/// Reads a [`GeneratorSetup`] and then [`GeneratorCommand`]s from standard input.
pub fn run_generator() -> Result<()> {
    let setup: GeneratorSetup = read_message(&mut stdin())?;
    let scenario = Scenario {
        load_factor: setup.load_factor,
        ..Scenario::parse(&setup.scenario_text)?
    };
    pin_process(ProcessKind::Generator, scenario.cluster.core_count)?;
    let event_loop = match setup.placement {
        BankPlacement::Direct if scenario.is_presigned => {
            EventLoop::start_with_tick("load", PRESIGNED_TICK)?
        }
        _ => EventLoop::start("load")?,
    };
    let runtime = event_loop.handle();
    let topology = Arc::new(Topology::new(&scenario.get_network()));
    let builder = RequestBuilder {
        settings: scenario.banks.clone(),
        offset: setup.bank_offset,
        preload: setup.preload,
        clients: runtime.block_on(async { create_clients(&scenario, &setup, &topology) })?,
    };
    let arrivals = Arrivals::new(&scenario, &setup.shard);
    let schedule = match setup.presigning {
        Some(Presigning {
            origin,
            thread_count,
        }) => Schedule::Presigned(presign_arrivals(arrivals, &builder, origin, thread_count)?),
        None => Schedule::Unsigned(Box::new(arrivals)),
    };
    write_message(&mut stdout(), &GeneratorReport::Prepared)?;

    let GeneratorCommand::Connect = read_message(&mut stdin())? else {
        bail!("expected Connect")
    };
    let openings = futures::stream::iter(setup.shard.list_ranks().map(BankId))
        .map(|bank| read_opening(bank, builder.get_client(bank)))
        .buffer_unordered(OPENING_READ_CONCURRENCY);
    let openings: Vec<_> = runtime.block_on(openings.try_collect())?;
    if scenario.banks.details_bytes > 0 {
        let operation = Operation::SetDetailsKey(DETAILS_KEY);
        let registrations = futures::stream::iter(&openings)
            .map(|(bank, _)| builder.get_client(*bank).execute(&operation))
            .buffer_unordered(OPENING_READ_CONCURRENCY);
        (runtime.block_on(registrations.try_collect::<Vec<_>>()))
            .context("cannot register the banks' details keys")?;
    }
    wait_for_standby_connections(openings.iter().map(|(bank, _)| builder.get_client(*bank)));
    write_message(&mut stdout(), &GeneratorReport::Ready(openings))?;

    let GeneratorCommand::Start(clock) = read_message(&mut stdin())? else {
        bail!("expected Start")
    };
    let recorder = Recorder::new(clock);
    let bank_set = BankSet::new(&scenario, builder, recorder.clone());
    schedule.start(clock, &bank_set, runtime);
    let is_stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while let Ok(GeneratorCommand::SetReachability(reachability)) =
                read_message(&mut stdin())
            {
                topology.set_reachability(&reachability);
            }
            is_stopped.store(true, Ordering::Relaxed);
        });
        while !is_stopped.load(Ordering::Relaxed) {
            thread::sleep(REPORT_INTERVAL);
            // The scheduler and every request in flight hold a reference.
            let is_drained = Arc::strong_count(&bank_set) == 1;
            let report = GeneratorReport::Progress {
                history: recorder.take_history(),
                is_drained,
            };
            write_message(&mut stdout(), &report)?;
        }
        anyhow::Ok(())
    })?;
    drop(event_loop);
    write_message(
        &mut stdout(),
        &GeneratorReport::Stopped(recorder.take_final_history()),
    )?;
    // The runner reads this process's resource usage, and then ends it.
    let _ = read_message::<GeneratorCommand>(&mut stdin());
    Ok(())
}

fn create_clients(
    scenario: &Scenario,
    setup: &GeneratorSetup,
    topology: &Arc<Topology>,
) -> Result<Vec<Client>> {
    let deployment = Deployment::open(&PathBuf::from(&setup.directory), setup.bank_offset)?;
    let context = ClusterContext::new(deployment.cluster.clone());
    let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
    let region_count = scenario.get_network().region_count();
    let create_client = |bank: BankId| {
        let mut config = ClientConfig::default();
        let mut region = rng.random_range(0..region_count);
        let source = topology.get_bank_endpoint(region);
        match setup.placement {
            BankPlacement::Relayed => {
                let topology = topology.clone();
                config.connector = Arc::new(RelayConnector { topology, source });
            }
            BankPlacement::Packets => config.connector = Arc::new(PacketConnector { source }),
            BankPlacement::Direct => {}
            BankPlacement::Remote { region: preferred } => region = preferred.unwrap_or(region),
        }
        config.region = Some(Deployment::format_region(region));
        Ok(Client::new(
            context.clone(),
            deployment.read_bank_key(bank)?,
            config,
        )?)
    };
    scenario
        .banks
        .all_ranks()
        .to_range()
        .map(BankId)
        .map(create_client)
        .collect()
}

/// A bank's client runs for months, so the load starts from its steady state.
fn wait_for_standby_connections<'a>(clients: impl Iterator<Item = &'a Client>) {
    let deadline = Instant::now() + STANDBY_TIMEOUT;
    for client in clients {
        while !client.get_statistics().has_standby_connections && Instant::now() < deadline {
            thread::sleep(REPORT_INTERVAL);
        }
    }
}

async fn read_opening(bank: BankId, client: &Client) -> Result<(BankId, AccountSnapshot)> {
    let deadline = Instant::now() + OPENING_READ_TIMEOUT;
    loop {
        match client.get_accounts().await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => {}
            result => {
                let accounts =
                    result.with_context(|| format!("bank {bank} cannot read its account"))?;
                return Ok((bank, AccountSnapshot::find(&accounts.value)));
            }
        }
    }
}
