//! What the operators state to a plan, in `resume plan` and in `local resume`.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use dimora_resume::{PlanOptions, SequenceSet};
use dimora_types::{ClusterFile, Era};

use crate::admin::CommandFile;

#[derive(Args)]
pub struct LossOptions {
    /// The signed file of an administration command that succeeded and may be lost, or the record of an earlier resumption; repeatable
    #[arg(long = "command", value_name = "FILE")]
    commands: Vec<PathBuf>,
    /// The number of the last command before the disaster, or 0; required unless f+1 current disks show it
    #[arg(long, value_name = "NUMBER")]
    last_command: Option<u64>,
    /// Roll back these lost commands, such as 2,5-7, except for changes of members that the cluster file lists
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', value_parser = parse_range)]
    omit_command: Vec<RangeInclusive<u64>>,
    /// Confirm that an earlier resumption kept these commands, if its base is lost
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', value_parser = parse_range)]
    kept_command: Vec<RangeInclusive<u64>>,
    /// Let these lost commands withdraw more than the account holds at the base
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', value_parser = parse_range)]
    allow_overdraft: Vec<RangeInclusive<u64>>,
    /// Go on without the commands that a lost era has repeated, if its record is lost too
    #[arg(long)]
    omit_sealed_commands: bool,
    /// Give up the blocks that this source or receipt shows, and that the base cannot keep; repeatable
    #[arg(long = "partial-source", value_name = "PATH")]
    partial_sources: Vec<String>,
    /// Take the balances in this directory on trust if no certificate covers them; repeatable
    #[arg(long = "trust-checkpoint", value_name = "PATH")]
    trusted_sources: Vec<String>,
}

impl LossOptions {
    pub fn read_plan_options(self, cluster: &ClusterFile) -> Result<PlanOptions> {
        let mut options = PlanOptions {
            last_sequence: self.last_command,
            omitted_sequences: SequenceSet(self.omit_command),
            kept_sequences: SequenceSet(self.kept_command),
            overdraft_sequences: SequenceSet(self.allow_overdraft),
            omits_sealed_commands: self.omit_sealed_commands,
            partial_sources: self.partial_sources,
            trusted_sources: self.trusted_sources,
            ..PlanOptions::default()
        };
        for path in &self.commands {
            let file = CommandFile::read(path, cluster)?;
            match Era::from_command(&file.command) {
                Some(era) => {
                    options.earlier_eras.push(era);
                    options.sealing_keys.extend(file.sealing_key);
                }
                None => options.commands.push(file.command),
            }
        }
        Ok(options)
    }
}

fn parse_range(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.trim().parse()?..=last.trim().parse()?;
    ensure!(!range.is_empty(), "the range ends before its start");
    Ok(range)
}
