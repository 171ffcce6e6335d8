//! Runs scenarios on separate machines, without a coordinator.
//!
//! Every machine is given the same scenarios, hosts and start time, and derives the same keys and
//! [`timetable`] from them. Each fires every event by its own clock, resolves the selectors from the
//! nodes' public status, and carries out its own part ([`member`]). The machines exchange nothing
//! but the product's traffic. Each writes a [`result`] file, and [`merge`] makes the report.

mod condense;
mod member;
mod merge;
mod placement;
mod result;
mod timetable;

use std::fs;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};

pub use self::merge::{MergeArguments, merge_results};
use self::timetable::Slot;
use crate::commands::ScenarioOptions;
use crate::runner::Interruption;
use crate::scenario::Quantity;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Shaping {
    /// The `[network]` table and the events
    All,
    /// The events only, because the real links already are as the table says
    Events,
}

#[derive(Args)]
pub struct MachineArguments {
    /// They run one after another
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    /// The machines that run nodes. Node N runs on the Nth, modulo their number
    #[arg(long, required = true, value_delimiter = ',')]
    node_hosts: Vec<String>,
    /// The machines that play banks. The Nth plays region N, modulo their number
    #[arg(long, required = true, value_delimiter = ',')]
    bank_hosts: Vec<String>,
    /// This machine's index in --node-hosts followed by --bank-hosts
    #[arg(long, required_unless_present = "timetable", default_value_t = 0)]
    index: usize,
    /// When the first scenario starts, in seconds since 1970
    #[arg(long, value_name = "UNIX_TIME")]
    start_at: u32,
    /// Receives the result files and the ends of the nodes' logs
    #[arg(long, value_name = "DIR", default_value = ".")]
    output: PathBuf,
    /// Holds each scenario's keys and data while it runs, instead of $TMPDIR
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// What the testbed shapes. Shaping needs the right to create TUN devices
    #[arg(long, value_enum, default_value = "all")]
    shaping: Shaping,
    /// The first of the 200 TCP and UDP ports that the machines use
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..65_000))]
    first_port: u16,
    /// The slowest machine's rate of preloading ids. All nodes start once that rate has written them
    #[arg(long, default_value = "5000000")]
    preloaded_ids_per_s: NonZeroU64,
    /// The time for starting the nodes and connecting the banks
    #[arg(long, default_value_t = 10)]
    setup_s: u16,
    /// Shortens each scenario's drain_s to this. The machines always wait for all of it
    #[arg(long)]
    max_drain_s: Option<u16>,
    /// The time for reading the banks' statements, and for lagging nodes to catch up
    #[arg(long, default_value_t = 15)]
    closing_s: u16,
    /// Prints when each scenario would run, and exits
    #[arg(long)]
    timetable: bool,
    #[command(flatten)]
    options: ScenarioOptions,
}

impl MachineArguments {
    fn machine_count(&self) -> usize {
        self.node_hosts.len() + self.bank_hosts.len()
    }

    fn list_slots(&self) -> Result<Vec<Slot>> {
        let mut start = UNIX_EPOCH + Duration::from_secs(self.start_at.into());
        let mut slots = Vec::new();
        for (index, path) in self.scenarios.iter().enumerate() {
            let mut scenario = self.options.read_scenario(path)?;
            let max_drain_s = self.max_drain_s.map_or(f64::INFINITY, f64::from);
            scenario.drain_s = Quantity(scenario.drain_s.0.min(max_drain_s));
            let stem = path.file_stem().unwrap_or_default().display();
            let id_count = scenario.cluster.preloaded_id_count;
            let slot = Slot {
                name: format!("{:02}-{stem}", index + 1),
                scenario,
                start,
                preload: Duration::from_secs(id_count.div_ceil(self.preloaded_ids_per_s.get())),
                setup: Duration::from_secs(self.setup_s.into()),
                closing: Duration::from_secs(self.closing_s.into()),
            };
            start += slot.get_duration();
            slots.push(slot);
        }
        Ok(slots)
    }
}

/// A scenario that fails on this machine does not keep the later ones from running.
pub fn run_machine(arguments: &MachineArguments) -> Result<()> {
    let (index, machine_count) = (arguments.index, arguments.machine_count());
    ensure!(
        index < machine_count,
        "--index is {index}, expected below the number of hosts, {machine_count}"
    );
    let slots = arguments.list_slots()?;
    if arguments.timetable {
        timetable::print_timetable(&slots);
        return Ok(());
    }
    let hosts = placement::resolve_hosts(arguments)?;
    for directory in arguments.dir.iter().chain([&arguments.output]) {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let interruption = Interruption::register()?;
    let mut failure_count = 0;
    for slot in &slots {
        interruption.sleep_until(slot.start)?;
        eprintln!("{}: started", slot.name);
        let outcome = member::run_slot(arguments, &hosts, slot, &interruption);
        if let Err(error) = &outcome {
            eprintln!("{}: error: {error:#}", slot.name);
            failure_count += 1;
        }
        result::write_result(arguments, slot, outcome)?;
    }
    ensure!(
        failure_count == 0,
        "{failure_count} scenarios could not run"
    );
    Ok(())
}
