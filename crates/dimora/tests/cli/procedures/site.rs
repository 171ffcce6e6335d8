//! The parties of a cluster, and the procedures that involve several of them.

use std::fs;

use serde_json::Value;
use tempfile::TempDir;

use super::machine::Machine;
use super::runner::Runner;
use crate::fixture::allocate_ports;

pub const FOUNDING: &str = "Found a cluster";
const COMMAND: &str = "Run a command";
const KEY_REPLACEMENT: &str = "Replace a node's key";

/// Ports from the base: the nodes' addresses, then from this offset each machine's HTTP address.
const HTTP_PORT_OFFSET: u16 = 8;

pub struct Site {
    pub runner: Runner,
    /// By node index.
    pub owners: Vec<Machine>,
    /// Also coordinates the founding.
    pub ann: Machine,
    ben: Machine,
    /// Holds the keys of the banks, and of the operators who sign nothing.
    pub banks: Machine,
    base_port: u16,
    directory: TempDir,
}

impl Site {
    pub fn new(runner: Runner) -> Self {
        let (directory, base_port) = (
            TempDir::new().unwrap(),
            allocate_ports(2 * HTTP_PORT_OFFSET),
        );
        let [ann, ben, banks] = ["ann", "ben", "banks"].map(|name| {
            let machine = Machine::new(directory.path().join(name), 0);
            runner.run_block(&machine, "Install", 0);
            machine
        });
        let mut site = Self {
            runner,
            owners: Vec::new(),
            ann,
            ben,
            banks,
            base_port,
            directory,
        };
        site.owners = (0..4)
            .map(|index| site.install_node_machine(index))
            .collect();
        site
    }

    /// Returns a machine with the program and a node key. `index` is below `HTTP_PORT_OFFSET`.
    pub fn install_node_machine(&self, index: u16) -> Machine {
        let root = self.directory.path().join(format!("machine-{index}"));
        let machine = Machine::new(root, self.base_port + HTTP_PORT_OFFSET + index);
        self.runner.run_block(&machine, "Install", 0);
        self.runner.run_block(&machine, FOUNDING, 0);
        machine
    }

    pub fn format_address(&self, index: u16) -> String {
        format!("127.0.0.1:{}", self.base_port + index)
    }

    /// Writes the cluster file and gives it to all parties.
    pub fn assemble_cluster_file(&self) {
        let Self {
            runner,
            ann,
            ben,
            banks,
            ..
        } = self;
        let bank_keys = [
            "bank-a", "bank-b", "bank-c", "bank-c-2", "bank-d", "cy", "di",
        ]
        .map(|name| (banks, name));
        for (machine, name) in [(ann, "ann"), (ben, "ben")].into_iter().chain(bank_keys) {
            machine
                .run(&format!("dimora keygen --output {name}.key"))
                .expect_code(0);
            let name = format!("{name}.key.pub");
            fs::write(ann.get_path(&name), machine.read_file(&name)).unwrap();
        }
        for (index, owner) in self.owners.iter().enumerate() {
            owner.send_file(
                "/var/lib/dimora/node.key.pub",
                ann,
                &format!("node-{index}.key.pub"),
            );
        }
        for block in [1, 2].map(|index| runner.pages.use_block(FOUNDING, index)) {
            let text = (('a'..='d').zip(0..)).fold(block.text.clone(), |text, (letter, index)| {
                let address = format!("ledger.bank-{letter}.example:7400");
                text.replace(&address, &self.format_address(index))
            });
            assert!(
                !text.contains(".example"),
                "an address is not mapped: {text}"
            );
            fs::write(ann.get_path(block.file_name.as_ref().unwrap()), text).unwrap();
        }
        runner.run_block(ann, FOUNDING, 3);
        for machine in self.owners.iter().chain([ben, banks]) {
            ann.send_file("cluster.toml", machine, "cluster.toml");
        }
    }

    /// An interruption reboots node 0, whose nonce in the file is then outdated.
    pub fn found_ledger(&self) {
        const FILE: &str = "founding.json";
        let (runner, node_machine) = (&self.runner, &self.owners[0]);
        runner.run_remote_block(&self.ann, node_machine, FOUNDING, 5);
        for (signer, key, receiver) in self.list_signers() {
            signer.set_variable("KEY", key);
            runner.run_remote_block(signer, node_machine, FOUNDING, 6);
            signer.send_file(FILE, receiver, FILE);
        }
        runner.run_remote_block(&self.ann, node_machine, FOUNDING, 7);
    }

    /// Returns each signer's machine and key file, and the machine to which the signed file goes.
    fn list_signers(&self) -> [(&Machine, &str, &Machine); 2] {
        [
            (&self.ann, "ann.key", &self.ben),
            (&self.ben, "ben.key", &self.ann),
        ]
    }

    pub fn get_status(&self) -> Value {
        let status = self
            .ann
            .run("dimora status --cluster cluster.toml --wait 60s --json");
        status.expect_json(0)
    }

    /// Takes the next number, runs `creation`, and signs and submits the command. An interruption
    /// reboots the machine of `node`. Returns the command's block.
    pub fn execute_command(&self, creation: &str, node: usize) -> u64 {
        let Self { runner, ann, .. } = self;
        let node_machine = &self.owners[node];
        let sequence = runner.run_remote_block(ann, node_machine, COMMAND, 0);
        let file = format!("{}.json", sequence.trim());
        ann.set_variable("N", sequence.trim());
        ann.set_variable("NODE", node);
        runner.run_step(ann, node_machine, creation);
        for (signer, key, receiver) in self.list_signers() {
            signer.set_variable("N", sequence.trim());
            signer.set_variable("KEY", key);
            runner.run_remote_block(signer, node_machine, COMMAND, 2);
            signer.send_file(&file, receiver, &file);
        }
        let output = runner.run_remote_block(ann, node_machine, COMMAND, 3);
        parse_number_after(&output, "executed in block ")
    }

    /// Executes each command of a block, and returns the last one's block.
    pub fn execute_commands(&self, heading: &str, index: usize, node: usize) -> u64 {
        let mut height = 0;
        for creation in self.runner.pages.use_block(heading, index).list_commands() {
            height = self.execute_command(&creation, node);
        }
        height
    }

    pub fn set_node_address(&self, node: usize, address_index: u16) {
        self.ann
            .set_variable("ADDRESS", self.format_address(address_index));
        self.execute_commands("Change a node's address", 0, node);
    }

    /// Step 2 of a key's replacement. The public key is at `path` on `machine`.
    pub fn set_node_key(&self, node: usize, machine: &Machine, path: &str) {
        machine.send_file(path, &self.ann, "new.key.pub");
        let height = self.execute_commands(KEY_REPLACEMENT, 0, node);
        self.ann.set_variable("HEIGHT", height);
        let status =
            self.runner
                .run_remote_block(&self.ann, &self.owners[node], KEY_REPLACEMENT, 1);
        self.ann
            .set_variable("VIEW", parse_number_after(&status, ", view "));
    }

    /// Steps 4 and 5 of a key's replacement.
    pub fn revoke_node_key(&self, node: usize) {
        let primary = self.get_status()["master_primary"].as_u64().unwrap();
        self.runner
            .run_block(&self.owners[primary as usize], KEY_REPLACEMENT, 2);
        self.execute_commands(KEY_REPLACEMENT, 3, node);
    }
}

fn parse_number_after(text: &str, prefix: &str) -> u64 {
    let (_, rest) = text
        .split_once(prefix)
        .unwrap_or_else(|| panic!("no {prefix:?} in {text}"));
    let mut words = rest.split(|character: char| !character.is_ascii_digit());
    words.next().unwrap().parse().unwrap()
}
