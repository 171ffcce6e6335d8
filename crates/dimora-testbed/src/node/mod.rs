//! A node process: the production node library, with the hooks through which faults enter.

mod disk;
mod injector;
mod links;
mod protocol;
mod reporter;

use std::io::{stdin, stdout};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use dimora_consensus::Now;
use dimora_node::{Hooks, Node, NodeConfig, start_logging};
use dimora_sim::adversary::{Adversary, Identity};

use self::injector::FaultInjector;
pub use self::protocol::{NodeCommand, NodeFaults, NodeReport, NodeSetup};
use self::reporter::Reporter;
use crate::affinity::{ProcessKind, pin_process};
use crate::child::{read_message, write_message};

const STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// Runs until the node stops by itself, or standard input is closed.
pub fn run_node() -> Result<()> {
    let setup: NodeSetup = read_message(&mut stdin())?;
    pin_process(ProcessKind::Node, setup.core_count)?;
    let mut config = NodeConfig::load(Path::new(&setup.config_path))?;
    config.listen_address = setup.listen_address.clone();
    // The node logs the port of its status page, which the system chooses.
    config.http_address = Some((std::net::Ipv4Addr::LOCALHOST, 0).into());
    let _log_guard = start_logging(config.log_format);
    let injector = Arc::new(FaultInjector::default());
    injector.set_faults(setup.faults.clone())?;
    let (sender, reports) = mpsc::channel();
    let command_injector = injector.clone();
    // Both threads run during recovery, so that a power loss can interrupt it.
    thread::spawn(move || {
        if let Err(error) = command_injector.serve_commands() {
            eprintln!("error: cannot apply a command of the runner: {error:#}");
        }
        std::process::exit(2);
    });
    thread::spawn(move || {
        reports
            .iter()
            .try_for_each(|report| write_message(&mut stdout(), &report))
    });

    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()?;
    loop {
        let hooks = build_hooks(&setup, &config, &injector, sender.clone());
        let node = Node::start(config.clone(), hooks)?;
        runtime.block_on(report_until_stop(&node, &sender));
        let needs_restart = node.needs_restart();
        node.stop()?;
        if !needs_restart {
            return Ok(());
        }
        injector.release_disk();
    }
}

async fn report_until_stop(node: &Node, reports: &mpsc::Sender<NodeReport>) {
    while (tokio::time::timeout(STATUS_INTERVAL, node.wait_for_stop()).await).is_err() {
        let _ = reports.send(NodeReport::Status {
            status: Box::new((*node.get_status()).clone()),
            sent_bytes: node.get_sent_bytes(),
        });
    }
}

fn build_hooks(
    setup: &NodeSetup,
    config: &NodeConfig,
    injector: &Arc<FaultInjector>,
    reports: mpsc::Sender<NodeReport>,
) -> Hooks {
    let committee = Arc::new(config.cluster.committee().clone());
    let identity = Identity {
        node: config.node,
        key: config.key.clone(),
        committee,
    };
    let NodeSetup {
        seed,
        can_be_hostile,
        can_lose_power,
        ..
    } = *setup;
    let [for_core, for_disk, for_clock, for_responses, for_state] =
        [(); 5].map(|()| injector.clone());
    Hooks {
        wrap_core: Box::new(move |core| {
            if !can_be_hostile {
                return Box::new(Reporter { core, reports });
            }
            let now = Now {
                uptime: Duration::ZERO,
                wall: for_core.read_clock(),
            };
            let core = Adversary::new(core, identity, for_core.adversary.clone(), seed, now);
            Box::new(Reporter { core, reports })
        }),
        cut_policy: can_be_hostile.then(|| injector.adversary.create_cut_policy()),
        wrap_disk: Box::new(move |disk| for_disk.wrap_disk(disk, can_lose_power)),
        wrap_archive: Box::new(|disk| disk),
        wall_clock: Arc::new(move || for_clock.read_clock()),
        response_filter: Arc::new(move |message| Some(for_responses.filter_response(message))),
        state_filter: Arc::new(move |response| for_state.adversary.filter_state(response)),
        connector: Arc::new(injector.connector.clone()),
    }
}
