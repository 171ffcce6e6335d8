//! What banks, operators and owners do between two disasters.

use std::fs;

use rand::RngExt as _;
use rand::seq::IndexedRandom as _;

use super::model::{BANKS, Command, Event};
use super::{Backup, Campaign};
use crate::administration::commands::{CLUSTER, create_signed_command, run_as_operator};
use crate::resume::refusals::{get_next_sequence, submit_early_command};

impl Campaign {
    pub fn run_random_step(&mut self) {
        let (bank, amount) = (*BANKS.choose(&mut self.random).unwrap(), self.draw_amount());
        let reference = self.create_name("reference");
        let operands =
            format!("--bank bank-{bank} --amount {amount}.00+EUR --reference {reference}");
        match self.random.random_range(0..10) {
            0 | 1 => self.execute_command(
                &format!("fund {operands}"),
                &reference,
                vec![(bank, amount)],
            ),
            2 => self.execute_command(
                &format!("withdraw {operands}"),
                &reference,
                vec![(bank, -amount)],
            ),
            3 => {
                let name = self.create_name("member");
                self.cluster
                    .run(&format!("keygen --output {name}.key"))
                    .expect_code(0);
                let rows = format!(
                    "action,bank,public_key,amount,currency,reference\n\
                     register-bank,{name},{name}.key.pub,,,\nfund,bank-{bank},,{amount}.00,EUR,{reference}\n"
                );
                self.cluster.write_file("batch.csv", &rows);
                self.execute_command("batch batch.csv", &reference, vec![(bank, amount)]);
            }
            4 => self.submit_rejected_command(),
            _ => self.send_random_transfer(),
        }
    }

    fn draw_amount(&mut self) -> i64 {
        self.random.random_range(1..1000)
    }

    pub fn send_random_transfer(&mut self) {
        let banks: Vec<_> = BANKS.sample(&mut self.random, 2).copied().collect();
        let amount = self.draw_amount();
        let event = Event {
            height: 0,
            postings: vec![(banks[0], -amount), (banks[1], amount)],
            reference: self.create_name("transfer"),
            command: None,
        };
        self.send_transfer(event, false);
    }

    /// Sends the transfer of `event`, whose reference is its id. Its receipt goes to `<reference>.json`.
    pub fn send_transfer(&mut self, event: Event, is_duplicate: bool) {
        let ([(payer, _), (payee, amount)], id) =
            (event.postings[..].try_into().unwrap(), &event.reference);
        let _ = fs::remove_file(self.cluster.get_path(&format!("{id}.json")));
        let command = format!(
            "transfer send --to bank-{payee} --amount {amount} --id {id} --reference {id} \
             --receipt {id}.json --timeout 60s"
        );
        let result = self.cluster.run_as_bank(payer, &command).expect_json(0);
        assert_eq!(result["is_duplicate"], is_duplicate, "{id}");
        if !is_duplicate {
            let height = result["height"].as_u64().unwrap();
            self.model.events.push(Event { height, ..event });
        }
    }

    /// Returns the file's name. A later era can give its number to another command.
    fn sign_command(&mut self, action: &str) -> String {
        let (signed, name) = (
            create_signed_command(&self.cluster, action),
            self.create_name("signed"),
        );
        fs::rename(self.cluster.get_path(&signed), self.cluster.get_path(&name)).unwrap();
        name
    }

    pub fn execute_command(&mut self, action: &str, reference: &str, postings: Vec<(u32, i64)>) {
        let name = self.sign_command(action);
        let submit = format!("submit {name} --timeout 60s");
        let result = run_as_operator(&self.cluster, 1, &submit).expect_json(0);
        self.model.events.push(Event {
            height: result["height"].as_u64().unwrap(),
            postings,
            reference: reference.to_owned(),
            command: Some(Command {
                sequence: result["sequence"].as_u64().unwrap(),
                file_name: Some(name),
                is_published: action.starts_with("batch"),
            }),
        });
    }

    /// The file of one that is rejected in its turn is never passed to a plan, which could not tell.
    fn submit_rejected_command(&mut self) {
        if self.random.random() {
            let name = self.sign_command("withdraw --bank bank-1 --amount 9000000.00+EUR");
            run_as_operator(&self.cluster, 1, &format!("submit {name}")).expect_code(1);
            return;
        }
        let next_sequence = get_next_sequence(&self.cluster).as_u64().unwrap();
        let sequence = 1000 * (next_sequence + self.name_count);
        submit_early_command(&self.cluster, sequence, "suspend-bank --bank bank-1").expect_code(1);
        (self.stale_files).push((sequence, format!("early-{sequence}.json")));
    }

    pub fn create_backup(&mut self, node: u32) -> Backup {
        let name = self.create_name("backup");
        let command = format!("backup create node-{node}/data {name} --json {CLUSTER}");
        let report = self.cluster.run(&command).expect_json(0);
        Backup {
            name,
            certified_height: report["certified_height"].as_u64().unwrap(),
            is_rolled_back: false,
        }
    }
}
