//! The transfers and commands that the ledger must hold, and their comparison with a running cluster.

use serde_json::{Value, json};

use crate::fixture::Fixture;
use crate::ledger::reports::{ONLINE, read_ledger, select_fields};

const OPENING_BALANCE: i64 = 1_000_000;
pub const BANKS: [u32; 3] = [1, 2, 3];

/// A settled transfer, or a command that has executed.
#[derive(Clone, Debug)]
pub struct Event {
    pub height: u64,
    /// Each bank with the change of its balance, in EUR.
    pub postings: Vec<(u32, i64)>,
    /// That of all its entries.
    pub reference: String,
    pub command: Option<Command>,
}

#[derive(Clone, Debug)]
pub struct Command {
    pub sequence: u64,
    /// `None` for the start of an era.
    pub file_name: Option<String>,
    /// Set if the cluster file lists it.
    pub is_published: bool,
}

#[derive(Default)]
pub struct Model {
    pub events: Vec<Event>,
    era: u32,
    /// The entries of the events before this index may be pruned.
    pub retained_index: usize,
}

impl Model {
    pub fn list_commands(&self) -> impl DoubleEndedIterator<Item = &Command> {
        self.events.iter().filter_map(|it| it.command.as_ref())
    }

    /// Repeats the commands after `base_height` for which `is_repeated` holds, and returns the events that
    /// the era rolls back.
    pub fn start_era(
        &mut self,
        base_height: u64,
        sequence: u64,
        is_repeated: impl Fn(&Command) -> bool,
    ) -> Vec<Event> {
        self.era += 1;
        let height = base_height + 1;
        let kept_count = self.events.partition_point(|it| it.height < height);
        let (repeated, rolled_back): (Vec<_>, _) = (self.events.split_off(kept_count).into_iter())
            .partition(|event| event.command.as_ref().is_some_and(&is_repeated));
        (self.events).extend(repeated.into_iter().map(|it| Event { height, ..it }));
        self.events.push(Event {
            height,
            postings: Vec::new(),
            reference: String::new(),
            command: Some(Command {
                sequence,
                file_name: None,
                is_published: true,
            }),
        });
        rolled_back
    }

    /// Compares every balance, every retained entry, and the numbers of the executed commands.
    pub fn check_cluster(&self, cluster: &Fixture) {
        for bank in BANKS {
            let (mut balance, mut pruned_count, mut entries) = (OPENING_BALANCE, 0, Vec::new());
            for (index, event) in self.events.iter().enumerate() {
                for (_, amount) in event.postings.iter().filter(|(it, _)| *it == bank) {
                    balance += amount;
                    pruned_count += usize::from(index < self.retained_index);
                    entries.push(json!([
                        event.height,
                        event.reference,
                        format!("{balance}.00")
                    ]));
                }
            }
            assert_eq!(cluster.get_balance(bank), format!("{balance}.00"));
            let query = format!(
                "account statement --cursor EUR:{pruned_count}@{} --timeout 60s",
                self.era
            );
            let statement = cluster.run_as_bank(bank, &query).expect_json(0);
            assert_eq!(
                select_fields(&statement["entries"], "height reference balance"),
                json!(entries[pruned_count..]),
                "bank {bank}"
            );
        }
        let rows = read_ledger(cluster, ONLINE, "commands")["commands"].take();
        let executed = (rows.as_array().unwrap().iter()).filter(|row| row["status"] == "executed");
        assert_eq!(
            Value::from_iter(executed.map(|row| row["sequence"].clone())),
            Value::from_iter(self.list_commands().map(|command| command.sequence))
        );
    }
}
