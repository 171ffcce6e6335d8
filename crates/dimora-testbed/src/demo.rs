//! The `demo` command: a fixed scenario, explained while it runs.

use std::thread::available_parallelism;
use std::time::Duration;

use anyhow::Result;
use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_types::View;
use dimora_watchdog::{explain_verdict, verify_evidence};

use crate::audit::fetch_evidence;
use crate::commands::create_temporary_directory;
use crate::local::LocalCluster;
use crate::progress::{Progress, RunObserver};
use crate::report::FiredEvent;
use crate::runner::{ClusterUnderTest, run_scenario};
use crate::scenario::Scenario;

const EVIDENCE_POLL_INTERVAL: Duration = Duration::from_millis(500);
const CENSORED_RANK: u32 = 42;

/// Returns the rate in transfers per second and the number of banks.
fn choose_load(core_count: usize) -> (usize, usize) {
    match core_count {
        ..4 => (200, 100),
        4..8 => (1000, 400),
        8..16 => (5000, 2400),
        16..32 => (15_000, 2400),
        _ => (40_000, 2400),
    }
}

fn build_scenario(transfers_per_s: usize, bank_count: usize) -> Result<Scenario> {
    Scenario::parse(&format!(
        r#"
        seed = 1
        banks = {{ count = {bank_count} }}
        phase = [{{ duration_s = 40, transfers_per_s = {transfers_per_s}, reads_per_s = 10 }}]
        event = [
            {{ at_s = 10, until_s = 22, kind = "throttle", nodes = ["master"], ratio = 0.75 }},
            {{ at_s = 25, kind = "censor", nodes = ["master"], payers = {CENSORED_RANK} }},
            {{ at_s = 25, kind = "traffic", payers = {CENSORED_RANK}, transfers_per_s = 2 }},
        ]
        expect = {{ min_replacements = 2 }}

        [network]
        nodes_per_region = [4, 3, 3, 3]
        rtt_ms = [[2, 40, 60, 80], [40, 2, 50, 70], [60, 50, 2, 40], [80, 70, 40, 2]]
        jitter_ms = 2
        bank_rtt_ms = 6
        node_mbit_s = 1000
        "#
    ))
}

struct DemoPrinter;

impl RunObserver for DemoPrinter {
    fn handle_event(&mut self, event: &FiredEvent) {
        let action = match event.kind.as_str() {
            "throttle" => "orders only 75% of the load".to_owned(),
            "censor" => format!("holds the transfers of bank-{CENSORED_RANK}"),
            _ => return,
        };
        println!(
            "\nATTACK: the master's primary, node {}, now {action}.\n",
            event.nodes[0]
        );
    }

    fn handle_second(&mut self, progress: &Progress) {
        println!("{progress}");
    }
}

/// Fetches each replacement's evidence from the ledger, verifies it and prints it.
async fn print_evidence(client: Client) {
    let mut next_view = View::default();
    loop {
        tokio::time::sleep(EVIDENCE_POLL_INTERVAL).await;
        for evidence in fetch_evidence(&client, next_view).await {
            next_view = evidence.view.next();
            match verify_evidence(&evidence, client.cluster().committee()) {
                Ok(verdict) => {
                    let text = explain_verdict(&verdict, |bank| format!("bank-{bank}"));
                    println!(
                        "\nREPLACED, with evidence from the ledger:\n{}\n",
                        text.trim_end()
                    );
                }
                Err(error) => println!(
                    "\nThe evidence of view {} is invalid: {error}\n",
                    evidence.view
                ),
            }
        }
    }
}

/// Returns true if the audit found no violation.
pub fn run_demo() -> Result<bool> {
    let core_count = available_parallelism()?.get();
    let (transfers_per_s, bank_count) = choose_load(core_count);
    let scenario = build_scenario(transfers_per_s, bank_count)?;
    println!("Starting 13 node processes in 4 regions that are 40 to 80 ms apart.");
    println!(
        "{bank_count} banks send {transfers_per_s} signed transfers per second, to fit {core_count} cores.\n"
    );
    let directory = create_temporary_directory()?;
    let mut cluster = LocalCluster::start(&scenario, directory.path())?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let context = ClusterContext::new(cluster.deployment().cluster.clone());
    runtime.spawn(async {
        print_evidence(Client::new_observer(context, ClientConfig::default())).await
    });
    let (report, _) = run_scenario(&scenario, &mut cluster, &mut DemoPrinter)?;
    println!("\nAudit of every receipt against the ledgers of all 13 nodes:\n\n{report}");
    Ok(report.violations.is_empty())
}
