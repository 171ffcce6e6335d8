//! `dimora status`: asks every node for its status.

mod report;
mod text;

use std::time::{Duration, Instant};

use clap::Args;
use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_types::ClusterFile;

pub use self::report::StatusReport;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::{ClusterOptions, parse_duration};
use crate::output::Output;

const WAIT_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Show the master, the backups, the nodes and the worst-served banks
///
/// Exits with 3 if no quorum of nodes is voting.
#[derive(Args)]
#[command(after_help = "Example:\n  dimora status --cluster demo/cluster.toml")]
pub struct Command {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The longest wait for each node
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    timeout: Duration,
    /// First wait this long for every node to vote, and exit with 3 if one still does not
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        let cluster = self.cluster.load()?;
        let started_at = Instant::now();
        let report = loop {
            // A new client each time, so that no back-off delays the answer.
            let report = fetch_status(&create_observer(cluster.clone(), self.timeout)).await;
            if report.is_complete() || self.wait.is_none_or(|wait| started_at.elapsed() >= wait) {
                break report;
            }
            tokio::time::sleep(WAIT_POLL_INTERVAL).await;
        };
        output.print(&report, &report)?;
        if !report.has_quorum {
            let StatusReport {
                voting_node_count: count,
                quorum,
                ..
            } = report;
            let message = format!("no quorum: {count} nodes are voting, and {quorum} must be");
            return Err(ExitStatus::Unknown.into_error(message));
        }
        if let Some(wait) = self.wait.filter(|_| !report.is_complete()) {
            let message = format!("not every node is voting after {wait:?}");
            return Err(ExitStatus::Unknown.into_error(message));
        }
        Ok(ExitStatus::Success)
    }
}

pub fn create_observer(cluster: ClusterFile, timeout: Duration) -> Client {
    let config = ClientConfig {
        timeout,
        connect_timeout: timeout,
        ..ClientConfig::default()
    };
    Client::new_observer(ClusterContext::new(cluster), config)
}

pub async fn fetch_status(client: &Client) -> StatusReport {
    let queries = client
        .cluster()
        .committee()
        .nodes()
        .map(|node| client.get_status(node));
    StatusReport::new(&client.cluster(), &futures::future::join_all(queries).await)
}
