//! `dimora status`: asks every node for its status.

mod backfill;
mod bars;
mod claims;
mod links;
mod report;
#[cfg(test)]
mod tests;
mod text;

use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Args;
use dimora_client::{Client, ClientConfig, ClusterContext};
use futures::future::join_all;

use self::claims::LedgerState;
pub use self::report::{StatusReport, count_connected_voters};
use crate::exit::{CommandResult, ExitStatus};
use crate::options::{ClusterOptions, parse_duration};
use crate::output::{Output, format_nodes};

const WAIT_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A node counts a silent peer as voting for a second.
const PEER_TIMEOUT: Duration = Duration::from_millis(1500);

/// Show whether payments flow, the master, the backups and the nodes
///
/// Exits with 3 if the ledger is stalled, or if too few nodes answer to tell.
#[derive(Args)]
#[command(after_help = "Example:\n  dimora status --cluster demo/cluster.toml")]
pub struct Command {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The longest wait for each node
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    timeout: Duration,
    /// First wait this long for every node to vote and to have refilled its history, and else exit with 3
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
    /// Also wait until every node has checked its blocks and history, and lacks none that it should hold
    #[arg(long, requires = "wait")]
    history: bool,
    /// Also show the round trip, loss and congestion control of each link between two nodes
    #[arg(long)]
    links: bool,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        let context = self.cluster.create_context()?;
        let started_at = Instant::now();
        let report = loop {
            // A new client each time, so that no back-off delays the answer.
            let client = create_observer(context.clone(), self.timeout);
            let mut report = fetch_report(&client, self.history).await;
            let is_complete = report.is_complete()
                && !report.backfill.is_history_at_risk
                && (!self.history || report.has_all_history());
            let comparison = client.check_comparison();
            let is_last = self.wait.is_none_or(|wait| started_at.elapsed() >= wait);
            if (is_complete && comparison.is_ok()) || is_last {
                comparison?;
                report.barred_nodes = bars::fetch_barred_nodes(&client, &report.nodes).await;
                if self.links {
                    report.links = Some(links::fetch_links(&client, &report.nodes).await);
                }
                break report;
            }
            tokio::time::sleep(WAIT_POLL_INTERVAL).await;
        };
        output.print(&report, &report)?;
        if !matches!(report.state, LedgerState::Flowing | LedgerState::Delayed) {
            return Err(ExitStatus::Unknown.into_error(report.describe_state()));
        }
        if let Some(wait) = self.wait.filter(|_| !report.is_complete()) {
            let message = format!("not every node is voting after {wait:?}");
            return Err(ExitStatus::Unknown.into_error(message));
        }
        if self.wait.is_some() && report.backfill.is_history_at_risk {
            return Err(ExitStatus::Unknown.into_error(format!(
                "every node votes, but node {} still fetches older blocks or their history, so keep every old \
                 data directory, and empty no other",
                format_nodes(&report.backfill.backfilling_nodes),
            )));
        }
        if self.history && !report.has_all_history() {
            let message = "a node still lacks blocks or history, or has not checked its own yet, so \
                           keep every old data directory";
            return Err(ExitStatus::Unknown.into_error(message.to_owned()));
        }
        Ok(ExitStatus::Success)
    }
}

pub fn create_observer(context: Arc<ClusterContext>, timeout: Duration) -> Client {
    let config = ClientConfig {
        timeout,
        connect_timeout: timeout,
        ..ClientConfig::default()
    };
    Client::new_observer(context, config)
}

pub async fn fetch_status(client: &Client) -> StatusReport {
    fetch_report(client, false).await
}

async fn fetch_report(client: &Client, checks_history: bool) -> StatusReport {
    (client.repeat_until_nodes_are_stable(|| ask_nodes(client, checks_history))).await
}

async fn ask_nodes(client: &Client, checks_history: bool) -> StatusReport {
    let ask_node = async |node| match checks_history {
        true => client.get_history_status(node).await,
        false => client.get_status(node).await,
    };
    let started_at = Instant::now();
    let nodes: Vec<_> = client.cluster().committee().nodes().collect();
    let mut answers = join_all(nodes.iter().map(|node| ask_node(*node))).await;
    let report = StatusReport::new(&client.cluster(), &answers);
    if !report.has_quorum || report.reached_node_count >= report.quorum {
        return report;
    }
    // The quorum rests on nodes that do not answer. If they have just failed, the others do not
    // know it yet, and so they are asked again.
    tokio::time::sleep_until((started_at + PEER_TIMEOUT).into()).await;
    let reached = (nodes.iter().zip(&mut answers)).filter(|(_, answer)| answer.is_ok());
    join_all(reached.map(async |(node, answer)| *answer = ask_node(*node).await)).await;
    StatusReport::new(&client.cluster(), &answers)
}
