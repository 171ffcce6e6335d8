//! The `run` and `prepare` commands.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use tempfile::TempDir;

use crate::deployment::{BankOffset, Deployment};
use crate::load::check_presign_memory;
use crate::local::LocalCluster;
use crate::network::enter_namespace;
use crate::progress::{Progress, RunObserver};
use crate::remote::RemoteCluster;
use crate::report::{FiredEvent, render_html};
use crate::runner::{ClusterUnderTest, run_scenario};
use crate::scenario::Scenario;

#[derive(Args)]
pub struct RunArguments {
    scenario: PathBuf,
    /// Writes the report as JSON
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
    /// Writes one row per transfer or read
    #[arg(long, value_name = "FILE.csv")]
    history: Option<PathBuf>,
    /// Writes the report with plots as one self-contained page
    #[arg(long, value_name = "FILE.html")]
    html: Option<PathBuf>,
    /// Keeps keys, logs and data in this directory, which must be empty
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Uses the running cluster that `prepare` wrote to DIR, instead of starting one
    #[arg(long, value_name = "DIR", conflicts_with = "dir")]
    attach: Option<PathBuf>,
    /// With --attach: the index of the region that this machine is in
    #[arg(long, requires = "attach")]
    region: Option<usize>,
    /// With --attach: the id of the scenario's first bank, so that several machines can play banks
    #[arg(long, value_name = "ID", requires = "attach")]
    first_bank: Option<NonZeroU32>,
    /// Multiplies every rate and transfer_count in the scenario, such as by 0.05 on a small machine
    #[arg(long, default_value_t = 1.0)]
    load_factor: f64,
    /// Signs the payments before the load starts, which leaves more processor time to the nodes
    #[arg(long)]
    presign: bool,
    /// Shapes real IP packets, as a scenario with packet loss always does
    #[arg(long, conflicts_with = "attach")]
    packets: bool,
    /// Prints the report as JSON instead of text
    #[arg(long)]
    json: bool,
    /// Prints no progress to standard error
    #[arg(long)]
    quiet: bool,
}

#[derive(Args)]
pub struct PrepareArguments {
    scenario: PathBuf,
    /// Receives the files. It must be empty
    #[arg(long)]
    dir: PathBuf,
    /// One host:port per node, in index order
    #[arg(long, required = true, value_delimiter = ',')]
    addresses: Vec<String>,
}

struct ProgressPrinter {
    is_quiet: bool,
}

impl RunObserver for ProgressPrinter {
    fn handle_event(&mut self, event: &FiredEvent) {
        if !self.is_quiet {
            let _ = writeln!(
                io::stderr(),
                "{:>7.2} s  {} {:?}",
                event.at_s,
                event.kind,
                event.nodes
            );
        }
    }

    fn handle_second(&mut self, progress: &Progress) {
        if !self.is_quiet {
            let _ = writeln!(io::stderr(), "{progress}");
        }
    }
}

fn read_scenario(path: &Path) -> Result<Scenario> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Scenario::parse(&text).with_context(|| format!("invalid scenario {}", path.display()))
}

pub fn create_temporary_directory() -> Result<TempDir> {
    TempDir::with_prefix("dimora-testbed-").context("cannot create a temporary directory")
}

/// Output files are created before the run, so that a wrong path does not waste it.
fn create_output(path: &Option<PathBuf>) -> Result<Option<BufWriter<File>>> {
    let create = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    Ok(path.as_ref().map(create).transpose()?.map(BufWriter::new))
}

fn write_output(
    file: Option<BufWriter<File>>,
    write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<()> {
    let Some(mut file) = file else { return Ok(()) };
    write(&mut file)
        .and_then(|()| file.flush())
        .context("cannot write an output file")
}

/// Returns true if the run had no violation.
pub fn run_file(arguments: &RunArguments) -> Result<bool> {
    let load_factor = arguments.load_factor;
    ensure!(
        load_factor > 0.0 && load_factor <= 1000.0,
        "--load-factor is {load_factor}, expected in (0, 1000]"
    );
    let scenario = Scenario {
        load_factor,
        is_presigned: arguments.presign,
        forces_packets: arguments.packets,
        ..read_scenario(&arguments.scenario)?
    };
    if scenario.is_presigned {
        check_presign_memory(&scenario)?;
    }
    if scenario.needs_packets() {
        ensure!(
            arguments.attach.is_none(),
            "loss_percent needs links that the testbed shapes, so not --attach"
        );
        enter_namespace().context(
            "loss_percent and --packets need a network namespace, and this host gives none",
        )?;
    }
    let [report_file, history_file, html_file] =
        [&arguments.report, &arguments.history, &arguments.html].map(create_output);
    let (report_file, history_file, html_file) = (report_file?, history_file?, html_file?);

    let temporary_directory;
    let mut cluster: Box<dyn ClusterUnderTest> = match (&arguments.attach, &arguments.dir) {
        (Some(directory), _) => Box::new(RemoteCluster::attach(
            &scenario,
            directory,
            arguments.region,
            BankOffset(arguments.first_bank.map_or(0, |id| id.get() - 1)),
        )?),
        (None, Some(directory)) => Box::new(LocalCluster::start(&scenario, directory)?),
        (None, None) => {
            temporary_directory = create_temporary_directory()?;
            Box::new(LocalCluster::start(&scenario, temporary_directory.path())?)
        }
    };
    let (report, history) = run_scenario(
        &scenario,
        &mut *cluster,
        &mut ProgressPrinter {
            is_quiet: arguments.quiet,
        },
    )?;

    let json = serde_json::to_string_pretty(&report)? + "\n";
    let title = arguments
        .scenario
        .file_stem()
        .unwrap_or_default()
        .to_string_lossy();
    write_output(report_file, |file| file.write_all(json.as_bytes()))?;
    write_output(history_file, |file| history.write_csv(file))?;
    write_output(html_file, |file| {
        file.write_all(render_html(&title, &report).as_bytes())
    })?;
    io::stdout().write_all(
        if arguments.json {
            json
        } else {
            report.to_string()
        }
        .as_bytes(),
    )?;
    Ok(report.violations.is_empty())
}

pub fn prepare_cluster(arguments: &PrepareArguments) -> Result<()> {
    let scenario = read_scenario(&arguments.scenario)?;
    Deployment::create(&arguments.dir, &scenario, &arguments.addresses, |_, _| None)?;
    let (directory, path) = (arguments.dir.display(), arguments.scenario.display());
    println!("Copy {directory}/node-N to the machine of node N, and run there:");
    println!("  dimora node run --config node-N/node.toml");
    println!("Then, on a machine that has cluster.toml, banks and operators of {directory}:");
    println!("  dimora-testbed run {path} --attach {directory}");
    Ok(())
}
