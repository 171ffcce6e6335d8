//! `dimora admin`: commands that m of the k operators sign.
//!
//! A command travels between the operators as a file. Only `sequence` and `submit` need the network.

mod action;
mod batch_file;
mod checks;
mod command_file;
mod cut_off;
mod description;
mod review;
mod submit;

use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use clap::{Args, Subcommand};
use dimora_client::Signer as _;
use dimora_client::{Client, ClientError, Verified};
use dimora_types::{AliasIndex, Outcome, Query, SignedCommand};
use serde_json::json;

use self::action::ActionOptions;
pub use self::command_file::{CommandFile, check_file_header, format_signers, read_command_file};
pub use self::description::{BankNames, describe_action, get_action_name};
pub use self::submit::find_operators;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::options::{ClientOptions, ClusterOptions};
use crate::output::Output;
use crate::pkcs11::SigningKey;

pub const EXAMPLE: &str = "\
Example:
  export DIMORA_CLUSTER=demo/cluster.toml
  dimora admin sequence --key demo/operators/operator-1.key
  dimora admin create --sequence 1 --output fund.json fund --bank bank-1 --amount \"500.00 EUR\"
  dimora admin sign fund.json --key demo/operators/operator-1.key
  dimora admin sign fund.json --key demo/operators/operator-2.key
  dimora admin submit fund.json --key demo/operators/operator-1.key";

#[derive(Subcommand)]
pub enum Command {
    /// Print the sequence number of the next command
    #[command(after_help = EXAMPLE)]
    Sequence(ClientOptions),
    /// Write an unsigned command file (offline)
    #[command(after_help = EXAMPLE)]
    Create(CreateOptions),
    /// Print what a command file does and who has signed it (offline)
    #[command(after_help = "Example:\n  dimora admin show fund.json --cluster cluster.toml")]
    Show(FileOptions),
    /// Add an operator's signature to a command file (offline)
    #[command(after_help = EXAMPLE)]
    Sign(SignOptions),
    /// Execute a signed command; it is safe to run again
    #[command(after_help = EXAMPLE)]
    Submit(submit::SubmitOptions),
}

#[derive(Args)]
pub struct CreateOptions {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The command's sequence number, from `dimora admin sequence`
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(1..))]
    sequence: u64,
    /// The command file to create
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    #[command(subcommand)]
    action: ActionOptions,
}

#[derive(Args)]
pub struct FileOptions {
    /// The command file
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Args)]
pub struct SignOptions {
    #[command(flatten)]
    input: FileOptions,
    /// The operator's secret key file
    #[arg(long, value_name = "FILE", env = "DIMORA_KEY")]
    key: PathBuf,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Sequence(options) => print_sequence(&options, output).await?,
            Self::Create(options) => options.create_command(output)?,
            Self::Show(FileOptions { file, cluster }) => {
                let cluster = cluster.load()?;
                CommandFile::read(&file, &cluster)?.print_command(&cluster, output)?;
            }
            Self::Sign(options) => options.sign_command(output)?,
            Self::Submit(options) => return options.submit_command(output).await,
        }
        Ok(ExitStatus::Success)
    }
}

async fn print_sequence(options: &ClientOptions, output: Output) -> anyhow::Result<()> {
    // The next command is created offline, from a file that should be current.
    let context = options.cluster.create_context()?;
    let client = options.create_current_client(context).await?;
    let sequence = fetch_next_sequence(&client).await?.value;
    output.print(&json!({ "sequence": sequence }), sequence)
}

async fn fetch_next_sequence(client: &Client) -> Result<Verified<u64>, ClientError> {
    let answer = client.read(Query::AdminSequence, |outcome| match outcome {
        Outcome::AdminSequence(sequence) => Some(*sequence),
        _ => None,
    });
    answer.await
}

impl CreateOptions {
    fn create_command(self, output: Output) -> anyhow::Result<()> {
        let cluster = self.cluster.load()?;
        let action = self.action.build_action(cluster.directory())?;
        let last_sequence = cluster.chain().last_sequence();
        ensure!(
            self.sequence > last_sequence,
            "the command would fail: command {last_sequence} has been executed, so number {} is used up",
            self.sequence
        );
        // A mistake is cheaper to find now than after the signatures have been collected.
        let mut directory = cluster.directory().as_ref().clone();
        directory
            .check_action(&action, &mut AliasIndex::default())
            .and_then(|()| directory.apply_action(&action))
            .context("the command would fail")?;
        let file = CommandFile::new(SignedCommand::new(self.sequence, action), None, &cluster);
        OutputFile::create(&self.output)?.commit_new(&file.encode()?)?;
        file.print_command(&cluster, output)
    }
}

impl SignOptions {
    fn sign_command(self, output: Output) -> anyhow::Result<()> {
        let (path, cluster) = (&self.input.file, self.input.cluster.load()?);
        let mut file = CommandFile::read(path, &cluster)?;
        let key = SigningKey::read(&self.key)?;
        let command = &mut file.command;
        let cosigners = cluster.directory().find_cosigners(&command.action);
        let is_signer = cosigners.keys.contains(&key.public_key())
            || cluster
                .directory()
                .operators()
                .keys
                .contains(&key.public_key());
        ensure!(
            is_signer,
            "{} is not the key of an operator",
            self.key.display()
        );
        let message = command.compute_signing_digest(cluster.era_id());
        key.sign_as_operator(&message)?
            .insert_into(&mut command.signatures);
        // A record's key is as confidential as the commands that it opens, so its file keeps its mode.
        let output_file = match file.sealing_key {
            Some(_) => OutputFile::create_replacement(path)?,
            None => OutputFile::create(path)?,
        };
        output_file.commit(&file.encode()?)?;
        file.print_command(&cluster, output)
    }
}
