//! Passes executed commands from the executor's thread to the update service.

use dimora_ledger::Ledger;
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

    fn record_next_command(&self, ledger: &Ledger) {
        let (sequence, height) = (ledger.get_next_sequence(), ledger.height());
        let mut next_command = self.next_command.lock();
        if next_command.sequence != sequence {
            *next_command = NextCommand { sequence, height };
        }
    }

    /// `ledger` has just executed `block`, and after a repair perhaps earlier ones too.
    pub fn record_block(&self, ledger: &Ledger, block: &Block) {
        self.record_next_command(ledger);
        let commands = list_commands(block);
        let mut executed = ledger.list_executed_commands(self.get_last_sequence());
        if !commands.is_empty() || executed.next().is_some() {
            self.record_ledger(ledger, commands);
        }
    }

    pub fn record_ledger(&self, ledger: &Ledger, commands: Vec<SignedCommand>) {
        self.record_next_command(ledger);
        let (last_sequence, report) = &mut *self.state.lock();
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
        let submitted = commands.into_iter().filter(|it| has_executed(ledger, it));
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

/// Any lane can order any command, so only those that the operators have signed are kept (T4).
fn has_executed(ledger: &Ledger, command: &SignedCommand) -> bool {
    let mut executed = ledger.list_executed_commands(command.sequence.saturating_sub(1));
    (executed.next()).is_some_and(|executed| executed.digest == command.compute_digest())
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

#[cfg(test)]
mod tests {
    use dimora_ledger::MemoryStore;
    use dimora_ledger::testing::TestCluster;
    use dimora_types::{AdminAction, BankId, Operation, Submitter, Timestamp};

    use super::*;

    #[tokio::test]
    async fn a_rejected_command_under_a_used_number_is_not_kept() {
        let cluster = TestCluster::new(4, 3);
        let suspend_bank = |bank| AdminAction::SuspendBank { bank: BankId(bank) };
        let unsigned = Operation::Admin(SignedCommand::new(1, suspend_bank(2)));
        let requests = vec![
            cluster.sign_command(1, suspend_bank(1)),
            cluster.sign_request(Submitter::Operator(2), &unsigned),
        ];
        let block = cluster.build_block(None, Timestamp(1_800_000_000_000), requests);
        let mut ledger = Ledger::new(&cluster.file);
        (ledger.execute_block(&mut MemoryStore::default(), &block)).unwrap();

        let inbox = CommandInbox::default();
        inbox.record_block(&ledger, &block);
        let submitted = inbox.take_report().await.submitted;
        let actions: Vec<_> = submitted.into_values().map(|it| it.action).collect();
        assert_eq!(actions, [suspend_bank(1)]);
    }
}
