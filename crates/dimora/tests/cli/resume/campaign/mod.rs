//! Random resumptions by the runbook, with stale survivors, pruning, lost eras and the operators' slips.
//! `RESUMPTION_SEEDS`, such as `2..40`, selects a longer campaign.

mod model;
mod workload;

use std::collections::BTreeSet;
use std::fs;

use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use serde_json::Value;

use self::model::{BANKS, Event, Model};
use super::refusals::get_next_sequence;
use super::sources::{install_record, start_era};
use super::{remove_directories, run_plan};
use crate::administration::commands::CLUSTER;
use crate::fixture::{Fixture, wait_until};

const ERA_COUNT: usize = 4;
const STEP_COUNT: usize = 8;
const CHUNK_ENTRY_COUNT: usize = 64;
const SMALL_SEGMENTS: &str = "[storage]\nsegment_kib = 4\ncheckpoint_operation_count = 4\n";
const PRUNING: &str = "prune = true\nlocal_log_mib = 0\n";

struct Backup {
    name: String,
    /// Its last certified block that is still in the ledger.
    certified_height: u64,
    /// Set once an era has rolled back some of its blocks.
    is_rolled_back: bool,
}

struct Campaign {
    cluster: Fixture,
    random: ChaCha8Rng,
    model: Model,
    name_count: u64,
    backups: Vec<Backup>,
    record_names: Vec<String>,
    /// The numbers and the files of commands that are rejected or rolled back.
    stale_files: Vec<(u64, String)>,
}

/// The input of a plan, which grows by the waivers that its refusals name.
#[derive(Default)]
struct PlanInput {
    arguments: String,
    last_sequence: u64,
    supplied_sequences: BTreeSet<u64>,
    omitted_sequences: BTreeSet<u64>,
}

impl PlanInput {
    fn format_arguments(&self, omitted: impl Iterator<Item = u64>) -> String {
        let options: String = omitted.map(|it| format!(" --omit-command {it}")).collect();
        format!(
            "{} --last-command {}{options}",
            self.arguments, self.last_sequence
        )
    }

    fn omit_commands(&mut self, numbers: &str) {
        for range in numbers.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            for sequence in first.parse().unwrap()..=last.parse().unwrap() {
                assert!(!self.supplied_sequences.contains(&sequence), "{sequence}");
                self.omitted_sequences.insert(sequence);
            }
        }
    }
}

impl Campaign {
    fn start(seed: u64, is_pruned: bool) -> Self {
        eprintln!("seed {seed}");
        let mut campaign = Self {
            cluster: Fixture::start_cluster(4),
            random: ChaCha8Rng::seed_from_u64(seed),
            model: Model::default(),
            name_count: 0,
            backups: Vec::new(),
            record_names: Vec::new(),
            stale_files: Vec::new(),
        };
        if is_pruned {
            campaign.execute_command("set-retention --keep-log-mib 0", "", Vec::new());
            campaign.restart_nodes(&format!("{SMALL_SEGMENTS}{PRUNING}"));
            wait_until("the nodes have pruned entries", || {
                campaign.send_random_transfer();
                let statement = campaign.cluster.run_as_bank(1, "account statement");
                statement.stderr.contains("no longer stores")
            });
        }
        campaign.restart_nodes(SMALL_SEGMENTS);
        if is_pruned {
            // A known issue: a restore cannot prove the entries that share a chunk with a pruned one.
            let postings = BANKS.map(|bank| (bank, 1)).repeat(CHUNK_ENTRY_COUNT);
            let rows = (postings.iter()).map(|(bank, _)| format!("fund,bank-{bank},1.00,EUR\n"));
            let text = format!("action,bank,amount,currency\n{}", String::from_iter(rows));
            campaign.cluster.write_file("batch.csv", &text);
            campaign.execute_command("batch batch.csv", "", postings);
            campaign.model.retained_index = campaign.model.events.len();
        }
        campaign
    }

    fn restart_nodes(&self, storage: &str) {
        self.cluster.run("local stop --dir .").expect_code(0);
        for node in 0..4 {
            let name = format!("node-{node}/node.toml");
            let config = self.cluster.read_file(&name);
            let general = config.split("[storage]").next().unwrap();
            self.cluster
                .write_file(&name, &format!("{general}{storage}"));
        }
        self.cluster.run("local start --dir .").expect_code(0);
    }

    fn create_name(&mut self, prefix: &str) -> String {
        self.name_count += 1;
        format!("{prefix}-{}", self.name_count)
    }

    /// Runs an era, in which `nodes[0]` may stop early and `nodes[1]` may be backed up.
    fn run_workload(&mut self, nodes: [u32; 4]) {
        let stop_index = self.random.random_range(0..2 * STEP_COUNT);
        let has_backup = self.backups.iter().any(|it| !it.is_rolled_back);
        let backup_index = (self.random).random_range(0..STEP_COUNT << usize::from(has_backup));
        for index in 0..STEP_COUNT {
            self.run_random_step();
            if index == stop_index {
                self.cluster.signal_node(nodes[0].into(), Signal::KILL);
            }
            if index == backup_index {
                let backup = self.create_backup(nodes[1]);
                self.backups.push(backup);
            }
        }
    }

    /// Returns the names of the sources, and the highest block that they certify.
    fn collect_sources(&mut self, survivors: &[u32]) -> (Vec<String>, u64) {
        let required = self.backups.iter().rposition(|it| !it.is_rolled_back);
        let (mut names, mut certified_height) = (Vec::new(), 0);
        // It comes first, and ranks with the intact backup by its blocks.
        names.push(self.copy_without_entries(&self.backups[required.unwrap()].name));
        for (index, backup) in self.backups.iter().enumerate() {
            if Some(index) == required || self.random.random() {
                names.push(backup.name.clone());
                certified_height = certified_height.max(backup.certified_height);
            }
        }
        for node in survivors {
            let name = self.create_name("report");
            let export = format!("resume export --config node-{node}/node.toml --output {name}");
            let report = self.cluster.run(&format!("{export} --json")).expect_json(0);
            certified_height = certified_height.max(report["certified_height"].as_u64().unwrap());
            names.extend([name, format!("node-{node}/data")]);
        }
        (names, certified_height)
    }

    fn copy_without_entries(&self, backup_name: &str) -> String {
        let name = format!("{backup_name}-damaged");
        let directory = self.cluster.get_path(&name);
        fs::create_dir_all(&directory).unwrap();
        for entry in fs::read_dir(self.cluster.get_path(backup_name)).unwrap() {
            let entry = entry.unwrap();
            let mut bytes = fs::read(entry.path()).unwrap();
            if entry.file_name().to_string_lossy().starts_with("history") {
                let offset = bytes.len() / 2;
                bytes[offset] ^= 1;
            }
            fs::write(directory.join(entry.file_name()), bytes).unwrap();
        }
        name
    }

    /// The operators have lost some files, and may have forgotten their last funding altogether.
    fn collect_commands(&mut self, input: &mut PlanInput) {
        let last = self.model.list_commands().next_back();
        if last.is_some_and(|it| !it.is_published && it.sequence == input.last_sequence)
            && self.random.random_ratio(1, 3)
        {
            input.last_sequence -= 1;
        }
        for command in self.model.list_commands() {
            if let Some(name) = &command.file_name
                && command.sequence <= input.last_sequence
                && self.random.random_ratio(3, 4)
            {
                input.arguments += &format!(" --command {name}");
                input.supplied_sequences.insert(command.sequence);
            }
        }
        (input.arguments).extend(
            self.record_names
                .iter()
                .map(|it| format!(" --command {it}")),
        );
    }

    /// Plans until no refusal is left. It waives only what the operators cannot supply.
    fn plan_with_waivers(&self, input: &mut PlanInput) -> Value {
        for _ in 0..4 {
            let arguments = input.format_arguments(input.omitted_sequences.iter().copied());
            let run = run_plan(&self.cluster, &arguments);
            eprintln!("{arguments}\n{}{}", run.stdout, run.stderr);
            if run.code == 0 {
                return run.expect_json(0);
            }
            for line in run.stderr.trim_start_matches("error: ").lines() {
                let option = line.split('`').nth(1).unwrap_or_default();
                if let Some((numbers, _)) = line.split_once(" are missing") {
                    input.omit_commands(numbers.trim_start_matches("commands "));
                } else if let Some(number) = option.strip_prefix("--omit-command ") {
                    input.omit_commands(number);
                } else {
                    // The checks of the base's height and of the entries bound what a source may lose.
                    let is_waivable =
                        ["--kept-command", "--partial-source"].map(|it| option.starts_with(it));
                    assert!(is_waivable.contains(&true), "{line}");
                    input.arguments += &format!(" {option}");
                }
            }
        }
        panic!("the waivers do not end the refusals");
    }

    fn check_stale_files(&mut self, input: &PlanInput) {
        for (sequence, name) in self.stale_files.sample(&mut self.random, 4) {
            let omitted = (input.omitted_sequences.iter().copied()).filter(|it| it != sequence);
            let arguments = format!("{} --command {name}", input.format_arguments(omitted));
            run_plan(&self.cluster, &arguments).expect_error(2, &format!("command {sequence} "));
        }
    }

    fn run_disaster(&mut self, is_last: bool) {
        let mut nodes = [0, 1, 2, 3];
        nodes.shuffle(&mut self.random);
        self.run_workload(nodes);
        let mut input = PlanInput {
            last_sequence: get_next_sequence(&self.cluster).as_u64().unwrap() - 1,
            ..PlanInput::default()
        };
        let (survivors, lost_nodes) =
            nodes.split_at(*[0, 0, 1, 2].choose(&mut self.random).unwrap());
        let paths: Vec<_> = lost_nodes
            .iter()
            .map(|it| format!("node-{it}/data"))
            .collect();
        remove_directories(
            &self.cluster,
            &Vec::from_iter(paths.iter().map(String::as_str)),
        );
        let (sources, certified_height) = self.collect_sources(survivors);
        input.arguments = sources.join(" ");
        self.collect_commands(&mut input);
        // Older backups could need the revoked key afterwards.
        if is_last {
            let path = format!("node-{}/node.key", nodes[3]);
            for name in [path.clone(), format!("{path}.pub")] {
                let _ = fs::remove_file(self.cluster.get_path(&name));
            }
            self.cluster
                .run(&format!("keygen --output {path}"))
                .expect_code(0);
            input.arguments += &format!(" --node-key {}={path}.pub", nodes[3]);
        }
        self.plan_with_waivers(&mut input);
        self.check_stale_files(&input);
        let plan = self.plan_with_waivers(&mut input);
        let base_height = plan["base_height"].as_u64().unwrap();
        assert!(
            base_height >= certified_height,
            "{certified_height}: {plan}"
        );

        nodes.shuffle(&mut self.random);
        start_era(&self.cluster, &nodes[1..], "");
        install_record(&self.cluster, nodes[0]).expect_code(0);
        let name = self.create_name("record");
        fs::rename(
            self.cluster.get_path("record.json"),
            self.cluster.get_path(&name),
        )
        .unwrap();
        self.record_names.push(name);
        self.cluster.run("local start --dir .").expect_code(0);
        (self.cluster.run(&format!("status --wait 2m {CLUSTER}"))).expect_code(0);

        for backup in &mut self.backups {
            backup.is_rolled_back |= backup.certified_height > base_height;
            backup.certified_height = backup.certified_height.min(base_height);
        }
        let sequence = plan["sequence"].as_u64().unwrap();
        let rolled_back = self.model.start_era(base_height, sequence, |command| {
            command.sequence <= input.last_sequence
                && !input.omitted_sequences.contains(&command.sequence)
        });
        self.model.check_cluster(&self.cluster);
        self.recover_events(rolled_back);
    }

    /// The banks follow their receipts, and the operators sign the rolled-back fundings anew.
    fn recover_events(&mut self, rolled_back: Vec<Event>) {
        let mut transfers = self.model.events.iter().filter(|it| it.command.is_none());
        if let Some(kept) = transfers.next_back().cloned() {
            self.send_transfer(kept, true);
        }
        for event in rolled_back {
            let Some(command) = event.command.clone() else {
                let verify = format!("verify receipt {}.json --json {CLUSTER}", event.reference);
                let report = self.cluster.run(&verify).expect_json(1);
                assert_eq!(report["advice"][0]["action"], "resend");
                self.send_transfer(event, false);
                continue;
            };
            (self.stale_files).push((command.sequence, command.file_name.unwrap()));
            for (bank, amount) in event.postings.into_iter().filter(|(_, amount)| *amount > 0) {
                let operands = format!("--bank bank-{bank} --amount {amount}.00+EUR");
                let action = format!("fund {operands} --reference {}", event.reference);
                self.execute_command(&action, &event.reference, vec![(bank, amount)]);
            }
        }
    }
}

fn run_campaign(is_pruned: bool) {
    let seeds = std::env::var("RESUMPTION_SEEDS").unwrap_or("0..1".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        let mut campaign = Campaign::start(2 * seed + u64::from(is_pruned), is_pruned);
        (1..=ERA_COUNT).for_each(|era| campaign.run_disaster(era == ERA_COUNT));
        campaign.model.check_cluster(&campaign.cluster);
    }
}

#[test]
fn random_resumptions_keep_every_entry_command_and_balance() {
    run_campaign(false);
}

#[test]
fn random_resumptions_keep_the_retained_history_of_a_pruned_ledger() {
    run_campaign(true);
}
