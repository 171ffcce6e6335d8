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
use dimora_types::BankId;
use futures::{StreamExt, TryStreamExt};

use super::arrivals::{Arrivals, Shard};
use super::bank::BankSet;
use super::connector::{PacketConnector, RelayConnector};
use super::instant::start_instant_banks;
use super::old_ids::OldIds;
use super::placement::{BankPlacement, BankRoute};
use super::recorder::Recorder;
use super::schedule::start_schedule;
use crate::child::{read_message, write_message};
use crate::clock::RunClock;
use crate::deployment::{BankOffset, Deployment};
use crate::history::{AccountSnapshot, History};
use crate::network::{EventLoop, NetworkState, Topology};
use crate::scenario::Scenario;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const TRAFFIC_REPORT_INTERVAL: Duration = Duration::from_millis(5);
/// How long before a fixed start of the load the generator reports that it is ready.
const READY_MARGIN: Duration = Duration::from_secs(1);
const STANDBY_TIMEOUT: Duration = Duration::from_secs(10);
const OPENING_READ_CONCURRENCY: usize = 256;
const OPENING_READ_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct GeneratorSetup {
    pub scenario_text: String,
    pub load_factor: f64,
    pub directory: String,
    pub bank_offset: BankOffset,
    pub preload: Option<IdPreload>,
    pub shard: Shard,
    pub placement: BankPlacement,
    /// Set if the start of the load is already fixed.
    pub clock: Option<RunClock>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum GeneratorCommand {
    Start(RunClock),
    SetNetworkState(NetworkState),
    /// Answers [`GeneratorReport::Traffic`] with the queue of each capacity, in microseconds.
    SetBacklogs(Vec<u64>),
    Stop,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum GeneratorReport {
    /// Every bank of the shard is connected and has read its account.
    Ready(Vec<(BankId, AccountSnapshot)>),
    Progress {
        history: History,
        is_drained: bool,
    },
    /// The bytes that were relayed through each node's capacities. The runner adds them to the
    /// traffic of the peers and the other generators, which shares those capacities.
    Traffic(Vec<u64>),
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
    let event_loop = EventLoop::start("load")?;
    let runtime = event_loop.handle();
    let network = scenario.get_network();
    let topology = Topology::new(&network, setup.placement.count_groups(&scenario));
    let deployment = Deployment::open(&PathBuf::from(&setup.directory), setup.bank_offset)?;
    let clients =
        runtime.block_on(async { create_clients(&scenario, &setup, &deployment, &topology) })?;
    let banks = setup
        .shard
        .list_ranks(scenario.banks.all_ranks())
        .map(BankId);
    // Nodes that preload their ids can take most of the time until a fixed start of the load.
    let setup_time = (setup.clock).map_or(Duration::ZERO, |it| it.get_remaining(Duration::ZERO));
    let timeout = OPENING_READ_TIMEOUT.max(setup_time);
    let openings = futures::stream::iter(banks)
        .map(|bank| read_opening(bank, &clients[bank.0 as usize - 1], timeout))
        .buffer_unordered(OPENING_READ_CONCURRENCY);
    let openings: Vec<_> = runtime.block_on(openings.try_collect())?;
    let (instant_banks, reservations) = runtime.block_on(start_instant_banks(
        scenario.banks.instant_ranks,
        &setup.shard,
        &clients,
        setup.bank_offset,
        setup.directory.as_ref(),
    ))?;
    let standby_timeout = setup.clock.map_or(STANDBY_TIMEOUT, |clock| {
        (clock.get_remaining(Duration::ZERO)).saturating_sub(READY_MARGIN)
    });
    wait_for_standby_connections(
        standby_timeout,
        openings
            .iter()
            .map(|(bank, _)| &clients[bank.0 as usize - 1]),
    );
    write_message(&mut stdout(), &GeneratorReport::Ready(openings))?;

    let GeneratorCommand::Start(clock) = read_message(&mut stdin())? else {
        bail!("expected Start")
    };
    let recorder = Recorder::new(clock);
    let bank_set = BankSet::new(
        &scenario,
        setup.bank_offset,
        OldIds::new(setup.preload, deployment.cluster.id_window()),
        clients,
        instant_banks,
        recorder.clone(),
    );
    runtime.spawn(BankSet::resolve_reservations(
        Arc::downgrade(&bank_set),
        reservations,
    ));
    let arrivals = Arrivals::new(&scenario, setup.shard);
    start_schedule(arrivals, clock, &bank_set, runtime);
    let is_stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            serve_commands(&topology);
            is_stopped.store(true, Ordering::Relaxed);
        });
        if setup.placement.route == BankRoute::Relayed {
            scope.spawn(|| report_traffic(&topology, &is_stopped));
        }
        while !is_stopped.load(Ordering::Relaxed) {
            thread::sleep(REPORT_INTERVAL);
            // The scheduler and every request in flight hold a reference.
            let is_drained = Arc::strong_count(&bank_set) == 1;
            let report = GeneratorReport::Progress {
                history: recorder.take_history(),
                is_drained,
            };
            write_message(&mut stdout().lock(), &report)?;
        }
        anyhow::Ok(())
    })?;
    drop(event_loop);
    write_message(
        &mut stdout(),
        &GeneratorReport::Stopped(recorder.take_history()),
    )?;
    // The runner reads this process's resource usage, and then ends it.
    while read_message::<GeneratorCommand>(&mut stdin()).is_ok() {}
    Ok(())
}

/// Returns at the command to stop.
fn serve_commands(topology: &Topology) {
    loop {
        match read_message(&mut stdin()) {
            Ok(GeneratorCommand::SetNetworkState(state)) => topology.set_state(&state),
            Ok(GeneratorCommand::SetBacklogs(backlogs_us)) => {
                for (capacity, backlog_us) in topology.node_capacities().iter().zip(backlogs_us) {
                    capacity.extend_backlog(Instant::now() + Duration::from_micros(backlog_us));
                }
            }
            _ => return,
        }
    }
}

fn report_traffic(topology: &Topology, is_stopped: &AtomicBool) -> std::io::Result<()> {
    let take_byte_counts = || {
        let capacities = topology.node_capacities().iter();
        capacities.map(|it| it.take_reserved_bytes()).collect()
    };
    // The traffic of the set-up has left the links long ago.
    take_byte_counts();
    while !is_stopped.load(Ordering::Relaxed) {
        thread::sleep(TRAFFIC_REPORT_INTERVAL);
        write_message(
            &mut stdout().lock(),
            &GeneratorReport::Traffic(take_byte_counts()),
        )?;
    }
    Ok(())
}

fn create_clients(
    scenario: &Scenario,
    setup: &GeneratorSetup,
    deployment: &Deployment,
    topology: &Arc<Topology>,
) -> Result<Vec<Client>> {
    let context = ClusterContext::new(deployment.cluster.clone());
    let placement = setup.placement;
    let groups = placement.list_groups(scenario);
    let region_count = scenario.get_network().region_count();
    let create_client = |bank: BankId| {
        let mut config = ClientConfig::default();
        // Another machine's bank resolves two-phase transfers from this machine's first group.
        let group = Some(groups[bank.0 as usize - 1])
            .filter(|group| placement.is_local_group(*group))
            .or(placement.machine_index)
            .context("this machine plays no banks")?;
        let (source, mut region) = (scenario.node_count() + group, group % region_count);
        match placement.route {
            BankRoute::Direct { region: preferred } => region = preferred.unwrap_or(region),
            BankRoute::Packets => config.connector = Arc::new(PacketConnector { source }),
            BankRoute::Relayed => {
                let topology = topology.clone();
                config.connector = Arc::new(RelayConnector { topology, source });
            }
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
fn wait_for_standby_connections<'a>(timeout: Duration, clients: impl Iterator<Item = &'a Client>) {
    let deadline = Instant::now() + timeout;
    for client in clients {
        while !client.get_statistics().has_standby_connections && Instant::now() < deadline {
            thread::sleep(REPORT_INTERVAL);
        }
    }
}

async fn read_opening(
    bank: BankId,
    client: &Client,
    timeout: Duration,
) -> Result<(BankId, AccountSnapshot)> {
    let deadline = Instant::now() + timeout;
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
