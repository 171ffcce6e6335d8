//! `dimora keygen`.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use clap::Args;
use dimora_types::{PublicKey, SecretKey};
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::files::{OutputFile, read_key_file, write_key_file};
use crate::output::Output;
use crate::pkcs11::{generate_token_key, is_token_key};

/// Create the key of a node, a bank or an operator
///
/// Writes the secret key to FILE, readable by its owner alone, and the public key to FILE.pub.
/// Share only the public key. An existing key is never replaced: the command fails, and writes
/// FILE.pub if that is missing.
#[derive(Args)]
#[command(after_help = "Example:\n  dimora keygen --output node.key")]
pub struct Command {
    /// The secret key file to create, or a .pkcs11 file that names a token in which to create the key
    #[arg(long, short, visible_alias = "out", value_name = "FILE")]
    output: PathBuf,
}

impl Command {
    pub fn run(self, output: Output) -> CommandResult {
        let (key_path, public_path) = (&self.output, self.output.with_added_extension("pub"));
        if is_token_key(key_path) {
            ensure!(
                !public_path.exists(),
                "{} exists, and is never replaced",
                public_path.display()
            );
            let public_file = OutputFile::create(&public_path)?;
            let public_key = generate_token_key(key_path)?;
            write_public_key(public_file, &public_key)?;
            return print_key(key_path, &public_path, public_key, output);
        }
        // An earlier run can have been killed between the two files.
        if !public_path.exists()
            && let Ok(key) = read_key_file(key_path)
        {
            write_public_key(OutputFile::create(&public_path)?, &key.public_key())?;
        }
        for path in [key_path, &public_path] {
            ensure!(
                !path.exists(),
                "{} exists, and a key is never replaced",
                path.display()
            );
        }
        let public_file = OutputFile::create(&public_path)?;
        let key = SecretKey::generate();
        let public_key = key.public_key();
        write_key_file(key_path, &key)?;
        write_public_key(public_file, &public_key)?;
        print_key(key_path, &public_path, public_key, output)
    }
}

fn print_key(
    key_path: &Path,
    public_path: &Path,
    public_key: PublicKey,
    output: Output,
) -> CommandResult {
    let (key_path, public_path) = (key_path.display(), public_path.display());
    let report = json!({
        "public_key": public_key,
        "key_file": key_path.to_string(),
        "public_key_file": public_path.to_string(),
    });
    let text = format!("Secret key: {key_path}\nPublic key: {public_path}\n{public_key}");
    output.print(&report, text)?;
    Ok(ExitStatus::Success)
}

fn write_public_key(file: OutputFile, public_key: &PublicKey) -> anyhow::Result<()> {
    file.commit_new(format!("{public_key}\n").as_bytes())
}
