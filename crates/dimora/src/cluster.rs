//! `dimora cluster`: assembles the cluster file from the members' public keys, and describes it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use clap::{Args, Subcommand};
use dimora_types::{
    BankSpec, ClusterFile, ClusterSpec, Label, Money, NodeSpec, OperatorSet, PublicKey, SecretKey,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::files::{OutputFile, get_parent_directory, read_text_file};
use crate::options::{ClusterOptions, parse_duration};
use crate::output::{Output, print_diagnostic};

pub const INIT_EXAMPLE: &str = "\
Example:
  dimora cluster init --name production --nodes nodes.csv --banks banks.csv \\
    --operator ann.key.pub --operator ben.key.pub --operator cy.key.pub --threshold 2

nodes.csv:
  public_key,address,region
  node-0.key.pub,ledger.bank-a.example:7400,frankfurt

banks.csv (only name and public_key are required):
  name,public_key,bic,member_id,balances,credit_limits
  Bank A,bank-a.key.pub,AAAADEFF,1001,1000000.00 EUR;5000.00 USD,

A public key is 64 hexadecimal digits, or the path of a .pub file relative to the CSV file.";

#[derive(Subcommand)]
pub enum Command {
    /// Assemble a cluster file from public keys
    #[command(after_help = INIT_EXAMPLE)]
    Init(InitOptions),
    /// Check a cluster file and print its id, which every member should compare
    #[command(after_help = "Example:\n  dimora cluster show --cluster cluster.toml")]
    Show(ClusterOptions),
}

#[derive(Args)]
pub struct InitOptions {
    /// A name that tells this cluster from others with the same members
    #[arg(long)]
    name: String,
    /// A CSV file with one row for each of the 3f+1 nodes
    #[arg(long, value_name = "FILE")]
    nodes: PathBuf,
    /// A CSV file with one row per founding bank
    #[arg(long, value_name = "FILE")]
    banks: Option<PathBuf>,
    /// An operator's public key or .pub file; repeat it for each operator
    #[arg(long = "operator", value_name = "KEY", required = true)]
    operators: Vec<String>,
    /// The number of operators that must sign a command [default: a majority]
    #[arg(long)]
    threshold: Option<u8>,
    /// How long a transfer's id is remembered; it cannot be changed later
    #[arg(long, value_name = "DURATION", default_value = "7days", value_parser = parse_duration)]
    id_window: Duration,
    /// The cluster file to create
    #[arg(
        long,
        short,
        visible_alias = "out",
        value_name = "FILE",
        default_value = "cluster.toml"
    )]
    output: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeRow {
    public_key: String,
    address: String,
    region: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BankRow {
    name: Label,
    public_key: String,
    bic: Option<Label>,
    member_id: Option<Label>,
    balances: Option<String>,
    credit_limits: Option<String>,
}

impl Command {
    pub fn run(self, output: Output) -> CommandResult {
        let cluster = match self {
            Self::Init(options) => options.create_cluster_file()?,
            Self::Show(options) => options.load()?,
        };
        warn_about_regions(&cluster);
        let (committee, directory) = (cluster.committee(), cluster.directory());
        let (name, id) = (&cluster.spec().name, cluster.cluster_id());
        let (node_count, max_faulty) = (committee.node_count(), committee.max_faulty());
        let (bank_count, operators) = (directory.banks().len(), directory.operators());
        let (threshold, operator_count) = (operators.threshold, operators.keys.len());
        let report = json!({
            "name": name,
            "cluster_id": id,
            "node_count": node_count,
            "max_faulty": max_faulty,
            "bank_count": bank_count,
            "operator_count": operator_count,
            "operator_threshold": threshold,
            "id_window_s": cluster.id_window().as_secs(),
        });
        let text = format!(
            "Cluster    {name}\nId         {id}\n\
             Nodes      {node_count}, of which {max_faulty} may fail\nBanks      {bank_count}\n\
             Operators  {threshold} of {operator_count} must sign\nId window  {}",
            humantime::format_duration(cluster.id_window())
        );
        output.print(&report, text)?;
        Ok(ExitStatus::Success)
    }
}

impl InitOptions {
    fn create_cluster_file(self) -> Result<ClusterFile> {
        let nodes = read_rows(&self.nodes, |row: NodeRow, directory| {
            let public_key = read_public_key(&row.public_key, directory)?;
            Ok(NodeSpec {
                public_key,
                address: row.address,
                region: row.region,
            })
        })?;
        let banks = self
            .banks
            .map(|path| read_rows(&path, convert_bank_row))
            .transpose()?;
        let keys = self
            .operators
            .iter()
            .map(|key| read_public_key(key, Path::new("")));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let majority = u8::try_from(keys.len() / 2 + 1).unwrap_or(u8::MAX);
        let operators = OperatorSet {
            threshold: self.threshold.unwrap_or(majority),
            keys,
        };

        let spec = ClusterSpec::new(&self.name, nodes, banks.unwrap_or_default(), operators);
        let cluster = ClusterFile::new(ClusterSpec {
            id_window_s: self.id_window.as_secs(),
            ..spec
        })?;
        OutputFile::create(&self.output)?.commit_new(cluster.to_toml().as_bytes())?;
        Ok(cluster)
    }
}

/// Converts each row of a CSV file. `convert` also gets the directory of the file.
fn read_rows<Row: DeserializeOwned, T>(
    path: &Path,
    convert: impl Fn(Row, &Path) -> Result<T>,
) -> Result<Vec<T>> {
    let text = read_text_file(path, "CSV file")?;
    let mut reader = csv::ReaderBuilder::new()
        .trim(csv::Trim::All)
        .from_reader(text.as_bytes());
    let convert_row = |row: csv::Result<Row>| convert(row?, get_parent_directory(path));
    (reader.deserialize().zip(2..))
        .map(|(row, number)| {
            convert_row(row).with_context(|| format!("{}, row {number}", path.display()))
        })
        .collect()
}

fn convert_bank_row(row: BankRow, directory: &Path) -> Result<BankSpec> {
    let parse_amounts = |list: Option<String>| -> Result<Vec<Money>, _> {
        list.iter()
            .flat_map(|list| list.split(';'))
            .map(|text| text.trim().parse())
            .collect()
    };
    Ok(BankSpec {
        name: row.name,
        bic: row.bic,
        member_id: row.member_id,
        public_key: read_public_key(&row.public_key, directory)?,
        balances: parse_amounts(row.balances).context("balances")?,
        credit_limits: parse_amounts(row.credit_limits).context("credit_limits")?,
    })
}

/// `source` is a key in hexadecimal, or the path of a file that holds one, relative to `directory`.
pub fn read_public_key(source: &str, directory: &Path) -> Result<PublicKey> {
    if let Ok(key) = source.parse() {
        return Ok(key);
    }
    let path = directory.join(source);
    let text = read_text_file(&path, "public key file")?;
    if SecretKey::from_text(&text).is_ok() {
        bail!(
            "{} is a secret key; its owner must share only the .pub file",
            path.display()
        );
    }
    let key = text.trim().parse().ok();
    key.with_context(|| format!("{} does not hold 64 hexadecimal digits", path.display()))
}

/// Warns about each region whose loss would stop the ledger.
pub fn warn_about_regions(cluster: &ClusterFile) {
    let max_faulty = cluster.committee().max_faulty();
    let mut node_counts = BTreeMap::<&str, usize>::new();
    cluster
        .nodes()
        .iter()
        .for_each(|node| *node_counts.entry(&node.region).or_default() += 1);
    for (region, count) in node_counts
        .into_iter()
        .filter(|(_, count)| *count > max_faulty)
    {
        print_diagnostic(format_args!(
            "warning: region {region:?} has {count} nodes and only {max_faulty} may fail, so its \
             outage stops the ledger"
        ));
    }
}
