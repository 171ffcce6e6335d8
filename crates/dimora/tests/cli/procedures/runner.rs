//! Executes the pages' blocks on machines, optionally with interruptions. After one it follows only
//! the section "If a step is interrupted" of the operator's guide.

use std::fs;
use std::time::{Duration, Instant};

use toml::Value;

use super::machine::Machine;
use super::pages::Pages;
use crate::fixture::{Run, wait_until};

/// A command is killed after each of these delays, until one lets it finish.
const KILL_DELAYS_MS: [u64; 7] = [4, 8, 12, 20, 40, 100, 300];

pub struct Runner {
    pub pages: Pages,
    is_interrupting: bool,
    start_time: Instant,
}

impl Runner {
    pub fn new(is_interrupting: bool) -> Self {
        Self {
            pages: Pages::read(),
            is_interrupting,
            start_time: Instant::now(),
        }
    }

    /// Runs a block, and returns the standard output of its last command.
    pub fn run_block(&self, machine: &Machine, heading: &str, index: usize) -> String {
        self.run_remote_block(machine, machine, heading, index)
    }

    /// Like [`Self::run_block`], but an interruption reboots `node_machine`.
    pub fn run_remote_block(
        &self,
        machine: &Machine,
        node_machine: &Machine,
        heading: &str,
        index: usize,
    ) -> String {
        let mut output = String::new();
        for command in self.pages.use_block(heading, index).list_commands() {
            output = self.run_step(machine, node_machine, &command);
        }
        output
    }

    /// Returns the standard output of the command's last run.
    pub fn run_step(&self, machine: &Machine, node_machine: &Machine, command: &str) -> String {
        let name = machine.environment.root.file_name().unwrap().display();
        println!("{:.1?} {name}: {command}", self.start_time.elapsed());
        if let Some((name, value)) = command
            .strip_prefix("export ")
            .and_then(|it| it.split_once('='))
        {
            machine.set_variable(name, value);
            return String::new();
        }
        if self.is_interrupting {
            self.interrupt_step(machine, node_machine, command);
        }
        self.finish_step(machine, command).stdout
    }

    /// Kills the command and the node while the command runs, and the node again once it has finished,
    /// as if the user had not seen that.
    fn interrupt_step(&self, machine: &Machine, node_machine: &Machine, command: &str) {
        for delay_ms in KILL_DELAYS_MS {
            let run = machine.run_and_kill(command, Some(Duration::from_millis(delay_ms)));
            if run.code != -1 {
                break;
            }
        }
        node_machine.service.reboot_machine();
        self.finish_step(machine, command);
        node_machine.service.reboot_machine();
    }

    fn finish_step(&self, machine: &Machine, command: &str) -> Run {
        let mut run = machine.run(command);
        if self.is_interrupting && run.code == 3 {
            wait_until(&format!("`{command}` ends without {run:#?}"), || {
                run = machine.run(command);
                run.code != 3
            });
        }
        let had_finished = self.is_interrupting && self.pages.is_finished(command, &run.stderr);
        assert!(run.code == 0 || had_finished, "`{command}`: {run:#?}");
        run
    }

    /// Adds a block's settings to the TOML file that it names, as a user does in an editor. The
    /// values of `overrides` replace sizes and addresses that do not suit a test.
    pub fn add_settings(&self, machine: &Machine, heading: &str, index: usize, overrides: &str) {
        let block = self.pages.use_block(heading, index);
        let path = machine.get_path(block.file_name.as_ref().unwrap());
        let mut file = toml::Table::new();
        let settings = machine.environment.map_paths(&block.text);
        for text in [&fs::read_to_string(&path).unwrap(), &settings, overrides] {
            for (name, value) in text.parse::<toml::Table>().unwrap() {
                match (file.get_mut(&name), value) {
                    (Some(Value::Table(table)), Value::Table(values)) => table.extend(values),
                    (_, value) => drop(file.insert(name, value)),
                }
            }
        }
        fs::write(path, file.to_string()).unwrap();
    }
}
