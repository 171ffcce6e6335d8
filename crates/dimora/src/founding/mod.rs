//! `dimora founding` and `dimora cluster found`: m operators permit the nodes to start the ledger.
//!
//! Between operators whose keys are offline, the founding travels as a file. Only `create` and `submit`
//! need the network.

mod file;
mod round;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use dimora_client::FoundingRound;
use dimora_types::{ClusterFile, SecretKey};

use self::file::{encode_founding_file, print_founding, read_founding_file};
pub use self::round::convert_error;
use self::round::{RoundOptions, print_outcome, warn_about_absent_nodes};
use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::options::ClusterOptions;
use crate::output::Output;
use crate::pkcs11::SigningKey;
use anyhow::Context as _;
use dimora_client::Signer as _;

pub const EXAMPLE: &str = "\
Example:
  export DIMORA_CLUSTER=cluster.toml
  dimora founding create --output founding.json
  dimora founding sign founding.json --key ann.key
  dimora founding sign founding.json --key ben.key
  dimora founding submit founding.json";

pub const FOUND_EXAMPLE: &str =
    "Example:\n  dimora cluster found --cluster cluster.toml --key ann.key --key ben.key";

#[derive(Subcommand)]
pub enum Command {
    /// Write an unsigned founding file with the nonces of the waiting nodes
    #[command(after_help = EXAMPLE)]
    Create {
        /// The founding file to create
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        round: RoundOptions,
    },
    /// Print the nodes of a founding file and who has signed it (offline)
    #[command(after_help = "Example:\n  dimora founding show founding.json --cluster cluster.toml")]
    Show {
        /// The founding file
        file: PathBuf,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Add an operator's signature to a founding file (offline)
    #[command(after_help = EXAMPLE)]
    Sign {
        /// The founding file
        file: PathBuf,
        #[command(flatten)]
        cluster: ClusterOptions,
        /// The operator's secret key file
        #[arg(long, value_name = "FILE", env = "DIMORA_KEY")]
        key: PathBuf,
    },
    /// Deliver a signed founding and wait until the ledger runs; it is safe to run again
    #[command(after_help = EXAMPLE)]
    Submit {
        /// The founding file
        file: PathBuf,
        #[command(flatten)]
        round: RoundOptions,
    },
}

#[derive(Args)]
pub struct FoundOptions {
    /// The secret key files of as many operators as a command needs
    #[arg(long = "key", value_name = "FILE", required = true, num_args = 1..)]
    key_paths: Vec<PathBuf>,
    #[command(flatten)]
    round: RoundOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Create {
                output: path,
                round,
            } => create_founding(&path, &round, output).await?,
            Self::Show { file, cluster } => {
                let cluster = cluster.load()?;
                print_founding(&read_founding_file(&file, &cluster)?, &cluster, output)?;
            }
            Self::Sign { file, cluster, key } => {
                sign_founding(&file, &cluster.load()?, &key, output)?;
            }
            Self::Submit { file, round } => submit_founding(&file, &round, output).await?,
        }
        Ok(ExitStatus::Success)
    }
}

impl FoundOptions {
    pub async fn found_ledger(self, output: Output) -> CommandResult {
        let cluster = self.round.cluster.read()?;
        let round = self.round.create_round(&cluster)?;
        let mut keys = (self.key_paths.iter())
            .map(|path| {
                let secret = read_operator_key(path, &cluster)?.get_secret().cloned();
                secret.context("a key in a token signs with `dimora founding sign`")
            })
            .collect::<Result<Vec<_>>>()?;
        keys.sort_by_key(SecretKey::public_key);
        keys.dedup_by_key(|key| key.public_key());
        let threshold = cluster.spec().operators.threshold;
        ensure!(
            keys.len() >= usize::from(threshold),
            "--key names {} of the operators, and a founding needs {threshold}; operators whose keys \
             are apart use `dimora founding`",
            keys.len()
        );
        let founding = round.found_ledger(&keys).await.map_err(convert_error)?;
        if let Some(founding) = &founding {
            warn_about_absent_nodes(founding, &cluster);
        }
        print_outcome(founding.as_ref(), &cluster, output)?;
        Ok(ExitStatus::Success)
    }
}

async fn create_founding(path: &Path, options: &RoundOptions, output: Output) -> Result<()> {
    let cluster = options.cluster.read()?;
    let round = options.create_round(&cluster)?;
    let file = OutputFile::create(path)?;
    let Some(founding) = round.draft_founding().await.map_err(convert_error)? else {
        return Err(ExitStatus::Rejected.into_error("the ledger exists and runs"));
    };
    file.commit_new(&encode_founding_file(&founding, &cluster)?)?;
    warn_about_absent_nodes(&founding, &cluster);
    print_founding(&founding, &cluster, output)
}

fn sign_founding(
    path: &Path,
    cluster: &ClusterFile,
    key_path: &Path,
    output: Output,
) -> Result<()> {
    FoundingRound::check_cluster_file(cluster).map_err(convert_error)?;
    let mut founding = read_founding_file(path, cluster)?;
    let message = founding.compute_signing_digest(cluster.cluster_id());
    let signature = read_operator_key(key_path, cluster)?.sign_as_operator(&message)?;
    signature.insert_into(&mut founding.signatures);
    OutputFile::create(path)?.commit(&encode_founding_file(&founding, cluster)?)?;
    print_founding(&founding, cluster, output)
}

async fn submit_founding(path: &Path, options: &RoundOptions, output: Output) -> Result<()> {
    let cluster = options.cluster.read()?;
    let round = options.create_round(&cluster)?;
    let founding = read_founding_file(path, &cluster)?;
    let is_new = (round.submit_founding(&founding).await).map_err(convert_error)?;
    print_outcome(is_new.then_some(&founding), &cluster, output)
}

fn read_operator_key(path: &Path, cluster: &ClusterFile) -> Result<SigningKey> {
    let key = SigningKey::read(path)?;
    ensure!(
        cluster.spec().operators.keys.contains(&key.public_key()),
        "{} is not the key of an operator",
        path.display()
    );
    Ok(key)
}
