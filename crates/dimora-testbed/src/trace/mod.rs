//! The `trace` command: a production node that records when each batch and block passes each phase.

mod certification;
mod hostility;
mod tracer;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use dimora_node::{Hooks, NodeConfig};

use self::hostility::HostilityArguments;
use self::tracer::{TraceEvent, Tracer};

/// The most that a trace loses if its node is killed.
const FLUSH_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct TraceArguments {
    /// The node's configuration, as for `dimora node run`
    #[arg(long, value_name = "FILE.toml")]
    config: PathBuf,
    /// Receives one line per event
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    hostility: HostilityArguments,
}

/// Runs until SIGTERM, SIGINT or a failure of the node.
pub fn run_traced_node(arguments: &TraceArguments) -> Result<()> {
    let config = NodeConfig::load(&arguments.config)?;
    let file = File::create(&arguments.output)
        .with_context(|| format!("cannot create {}", arguments.output.display()))?;
    let (sender, events) = mpsc::channel();
    let writer = thread::Builder::new()
        .name("trace".to_owned())
        .spawn(move || write_events(&events, file))?;
    let node = config.node;
    let node_config = config.clone();
    let build_hooks = move || {
        let committee = config.cluster.committee().clone();
        let hooks = arguments.hostility.build_hooks(&config);
        let wrap_core = hooks.wrap_core;
        let sender = sender.clone();
        Hooks {
            wrap_core: Box::new(move |core| {
                Box::new(Tracer::new(wrap_core(core), node, &committee, sender))
            }),
            ..hooks
        }
    };
    dimora_node::run_with_hooks(node_config, build_hooks)?;
    let result = writer.join().expect("the writer does not panic");
    result.context("cannot write the trace")
}

/// Polls, because a wake-up per event would cost the core's thread a system call.
fn write_events(events: &Receiver<TraceEvent>, file: File) -> std::io::Result<()> {
    let mut file = BufWriter::new(file);
    loop {
        match events.try_recv() {
            Ok(event) => writeln!(file, "{event}")?,
            Err(mpsc::TryRecvError::Empty) => {
                file.flush()?;
                thread::sleep(FLUSH_INTERVAL);
            }
            Err(mpsc::TryRecvError::Disconnected) => return file.flush(),
        }
    }
}
