//! Passes executed commands from the executor's thread to the update service.

use dimora_storage::Executor;
use dimora_types::{Block, Height, SignedCommand};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::log::LedgerReport;

/// The ledger's next sequence number.
#[derive(Clone, Copy, Default)]
pub struct NextCommand {
    pub sequence: u64,
    /// A block by which every earlier command had executed.
    pub height: Height,
}

#[derive(Default)]
pub struct CommandInbox {
    next_command: Mutex<NextCommand>,
    /// The last executed sequence number that was reported, and what has not been taken yet.
    state: Mutex<(u64, Option<LedgerReport>)>,
    signal: Notify,
}

impl CommandInbox {
    /// Returns the last command that the ledger has executed with success, or 0.
    pub fn get_last_sequence(&self) -> u64 {
        self.state.lock().0
    }

    pub fn get_next_command(&self) -> NextCommand {
        *self.next_command.lock()
    }

    fn record_next_command(&self, executor: &Executor) {
        let ledger = executor.ledger();
        let (sequence, height) = (ledger.get_next_sequence(), ledger.height());
        let mut next_command = self.next_command.lock();
        if next_command.sequence != sequence {
            *next_command = NextCommand { sequence, height };
        }
    }

    /// `executor` has just executed `block`, and after a repair perhaps earlier ones too.
    pub fn record_block(&self, executor: &Executor, block: &Block) {
        self.record_next_command(executor);
        let commands = list_commands(block);
        let mut executed = executor
            .ledger()
            .list_executed_commands(self.get_last_sequence());
        if !commands.is_empty() || executed.next().is_some() {
            self.record_ledger(executor, commands);
        }
    }

    pub fn record_ledger(&self, executor: &Executor, commands: Vec<SignedCommand>) {
        self.record_next_command(executor);
        let (ledger, (last_sequence, report)) = (executor.ledger(), &mut *self.state.lock());
        let report = report.get_or_insert_with(|| LedgerReport {
            directory: ledger.directory().clone(),
            executed: Vec::new(),
            submitted: Default::default(),
        });
        report.directory = ledger.directory().clone();
        (report.executed).extend(ledger.list_executed_commands(*last_sequence));
        *last_sequence = report
            .executed
            .last()
            .map_or(*last_sequence, |it| it.sequence);
        let submitted = commands
            .into_iter()
            .filter(|it| it.sequence <= *last_sequence);
        report
            .submitted
            .extend(submitted.map(|it| (it.sequence, it)));
        self.signal.notify_one();
    }

    pub(super) async fn take_report(&self) -> LedgerReport {
        loop {
            if let Some(report) = self.state.lock().1.take() {
                return report;
            }
            self.signal.notified().await;
        }
    }
}

/// Returns the block's commands that change the members, executed or not. They become public, so
/// they are redacted.
pub(super) fn list_commands(block: &Block) -> Vec<SignedCommand> {
    (block.list_commands())
        .filter(|command| command.action.changes_directory())
        .map(|command| SignedCommand {
            action: command.action.to_redacted().into_owned(),
            ..command
        })
        .collect()
}
