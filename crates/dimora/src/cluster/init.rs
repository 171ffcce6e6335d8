//! `dimora cluster init`: assembles the cluster file from the members' public keys.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use clap::Args;
use dimora_gateway::import::{TableLayout, TableRow};
use dimora_types::{
    AliasIndex, BankSpec, ClusterFile, ClusterSpec, NodeSpec, OperatorSet, PublicKey,
    RetentionRule, SecretKey,
};

use crate::duration::parse_retention_period;
use crate::files::{OutputFile, get_parent_directory, read_text_file};
use crate::retention::RetentionOptions;
use crate::table::{TableFile, TableOptions, parse_cell, parse_required_cell};

const NODE_LAYOUT: TableLayout = TableLayout {
    columns: &["public_key", "address", "region"],
    bank_column: "",
    amount_columns: &[],
    text_columns: &["region"],
    is_founding: true,
};
const BANK_LAYOUT: TableLayout = TableLayout {
    columns: &[
        "name",
        "public_key",
        "bic",
        "member_id",
        "balances",
        "credit_limits",
    ],
    bank_column: "name",
    amount_columns: &["balances", "credit_limits"],
    text_columns: &[],
    is_founding: true,
};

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
    #[arg(long, value_name = "DURATION", default_value = "7days", value_parser = parse_retention_period)]
    id_window: Duration,
    #[command(flatten)]
    retention: RetentionOptions,
    #[command(flatten)]
    table: TableOptions,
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

impl InitOptions {
    pub fn create_cluster_file(self) -> Result<ClusterFile> {
        let nodes = read_rows(&self.nodes, &NODE_LAYOUT, &self.table, convert_node_row)?;
        let banks = self
            .banks
            .map(|path| read_rows(&path, &BANK_LAYOUT, &self.table, convert_bank_row));
        let banks = banks.transpose()?.unwrap_or_default();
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
        let retention = self.retention.build_rule(None, nodes.len())?;
        let cluster = ClusterFile::new(ClusterSpec {
            // Programs of earlier releases cannot read a file with this table.
            retention: Some(retention).filter(|rule| *rule != RetentionRule::default()),
            id_window_s: self.id_window.as_secs(),
            ..ClusterSpec::new(&self.name, nodes, banks, operators).with_random_nonce()
        })?;
        let (banks, mut aliases) = (cluster.directory().banks(), AliasIndex::default());
        for (index, bank) in banks.iter().enumerate() {
            (aliases.check_bank(&banks[..index], bank))
                .with_context(|| format!("bank {}", bank.name))?;
        }
        OutputFile::create(&self.output)?.commit_new(cluster.to_toml().as_bytes())?;
        Ok(cluster)
    }
}

fn read_rows<T>(
    path: &Path,
    layout: &TableLayout,
    options: &TableOptions,
    convert: fn(&TableRow, &TableFile) -> Result<T>,
) -> Result<Vec<T>> {
    let directory = get_parent_directory(path);
    // A title may be any text, so only the name of a regular file is opened.
    let is_key = |cell: &str| {
        cell.parse::<PublicKey>().is_ok()
            || (directory.join(cell).is_file() && read_public_key(cell, directory).is_ok())
    };
    let table = TableFile::read(path, layout, options, is_key)?;
    table.convert_rows(|row| convert(row, &table))
}

fn convert_node_row(row: &TableRow, table: &TableFile) -> Result<NodeSpec> {
    Ok(NodeSpec {
        public_key: table.read_key_cell(row)?,
        address: parse_required_cell(row, "address")?,
        region: parse_required_cell(row, "region")?,
    })
}

fn convert_bank_row(row: &TableRow, table: &TableFile) -> Result<BankSpec> {
    Ok(BankSpec {
        name: parse_required_cell(row, "name")?,
        bic: parse_cell(row, "bic")?,
        member_id: row.parse_identifier("member_id")?,
        public_key: table.read_key_cell(row)?,
        balances: row.parse_amounts("balances")?,
        credit_limits: row.parse_amounts("credit_limits")?,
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
