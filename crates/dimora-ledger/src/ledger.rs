//! The ledger's state between blocks.
//!
//! Invariants: in each currency the balances add up to the supply, and an account's reserved amount
//! is the sum of its pending transfers. [`Ledger::check_invariants`] checks both.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{
    AccountState, Balance, BankId, Block, ClusterFile, Currency, Digest, Directory,
    ExecutedCommand, Hasher, Height, Outcome, Timestamp,
};

use crate::books::{BookContent, Books};
use crate::execution::Execution;
use crate::id_log::IdLog;
use crate::registry::{HashedRegistry, Registry};
use crate::store::LedgerStore;

#[derive(Debug, thiserror::Error)]
pub enum ExecuteError<E> {
    #[error("block {actual} is out of order: the next block is {expected}")]
    WrongHeight { actual: Height, expected: Height },
    /// The block is partly executed, so the ledger must be discarded.
    #[error("cannot read the id index: {0}")]
    Store(E),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvariantError {
    #[error("the {currency} balances add up to {total} minor units, and the supply is {supply}")]
    MoneyNotConserved {
        currency: Currency,
        total: i128,
        supply: i128,
    },
    #[error("the reserved amounts of bank {0} do not match its pending transfers")]
    WrongReservation(BankId),
    #[error("bank {0} has a pending transfer with an invalid payee")]
    InvalidPayee(BankId),
}

#[derive(Clone, Debug)]
pub struct Ledger {
    pub(crate) cluster: ClusterFile,
    pub(crate) height: Height,
    pub(crate) time: Timestamp,
    pub(crate) registry: HashedRegistry,
    pub(crate) books: Books,
    pub(crate) id_log: IdLog,
    state_hash: Digest,
}

impl Ledger {
    /// Returns the genesis state, at height 0.
    pub fn new(cluster: &ClusterFile) -> Self {
        let mut books = Books::default();
        let mut supply = BTreeMap::new();
        for (bank, spec) in (1..).map(BankId).zip(&cluster.spec().banks) {
            books.add_bank(BookContent::default());
            for money in &spec.balances {
                *supply.entry(money.currency).or_default() += i128::from(money.amount.0);
                // The cluster file has checked that the amount has at most 18 digits.
                let balance = Balance(money.amount.0 as i64);
                books.set_account(
                    bank,
                    AccountState {
                        balance,
                        ..AccountState::new(money.currency)
                    },
                );
            }
            for money in &spec.credit_limits {
                supply.entry(money.currency).or_default();
                let account = books.get_account(bank, money.currency);
                books.set_account(
                    bank,
                    AccountState {
                        credit_limit: money.amount,
                        ..account
                    },
                );
            }
        }
        let registry = Registry {
            directory: cluster.genesis_directory().clone(),
            supply,
            commands: Vec::new(),
            evidence_views: Default::default(),
            key_changes: BTreeMap::new(),
        };
        Self::from_parts(cluster, 0, Timestamp(0), registry, books, IdLog::new())
    }

    pub(crate) fn from_parts(
        cluster: &ClusterFile,
        height: Height,
        time: Timestamp,
        registry: Registry,
        books: Books,
        id_log: IdLog,
    ) -> Self {
        let (cluster, registry) = (cluster.clone(), HashedRegistry::new(registry));
        let mut ledger = Self {
            cluster,
            height,
            time,
            registry,
            books,
            id_log,
            state_hash: Digest::default(),
        };
        ledger.update_state_hash();
        ledger
    }

    /// Executes the next block and returns one outcome per request, in the block's order. The
    /// caller has verified each request's signature against the key that the request carries.
    pub fn execute_block<S: LedgerStore>(
        &mut self,
        store: &mut S,
        block: &Block,
    ) -> Result<Vec<Outcome>, ExecuteError<S::Error>> {
        let expected = self.height.saturating_add(1);
        if block.height() != expected {
            return Err(ExecuteError::WrongHeight {
                actual: block.height(),
                expected,
            });
        }
        self.height = expected;
        self.time = block.compute_time(self.time);
        self.id_log
            .advance_time(self.time, self.cluster.id_window());
        let outcomes = Execution::new(self, store, block.proposal.view.master)
            .execute_block(block)
            .map_err(ExecuteError::Store)?;
        self.update_state_hash();
        Ok(outcomes)
    }

    /// The height of the last executed block.
    pub fn height(&self) -> Height {
        self.height
    }

    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Commits to everything in a snapshot, and through the id log to every retained record.
    pub fn state_hash(&self) -> Digest {
        self.state_hash
    }

    pub fn id_log(&self) -> &IdLog {
        &self.id_log
    }

    /// The commands after `sequence` that were executed with success, in order.
    pub fn list_executed_commands(&self, sequence: u64) -> impl Iterator<Item = ExecutedCommand> {
        let records = (1..).zip(&self.registry.commands).skip(sequence as usize);
        records.filter_map(|(sequence, record)| {
            Some(ExecutedCommand {
                sequence,
                digest: record.digest,
                height: *record.result.as_ref().ok()?,
            })
        })
    }

    /// The current members. The pointer changes when an administration command changes them.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.registry.directory
    }

    /// Returns the accounts by ascending currency code, and none for an unknown bank.
    pub fn get_accounts(&self, bank: BankId) -> &[AccountState] {
        self.directory()
            .get_bank(bank)
            .map_or(&[], |_| self.books.get_accounts(bank))
    }

    /// Checks that money is conserved and that reservations match the pending transfers.
    pub fn check_invariants(&self) -> Result<(), InvariantError> {
        let mut totals: BTreeMap<_, i128> =
            self.registry.supply.keys().map(|key| (*key, 0)).collect();
        for (bank, book) in (1..).map(BankId).zip(self.books.export_contents()) {
            let mut unexplained = BTreeMap::<Currency, i128>::new();
            for account in &book.accounts {
                *totals.entry(account.currency).or_default() += i128::from(account.balance.0);
                unexplained.insert(account.currency, account.reserved.0.into());
            }
            for transfer in book.pending.iter().map(|pending| &pending.transfer) {
                if transfer.payee == bank || self.directory().get_bank(transfer.payee).is_none() {
                    return Err(InvariantError::InvalidPayee(bank));
                }
                *unexplained.entry(transfer.currency).or_default() -= i128::from(transfer.amount.0);
            }
            if unexplained.values().any(|amount| *amount != 0) {
                return Err(InvariantError::WrongReservation(bank));
            }
        }
        for (currency, total) in totals {
            let supply = self.registry.supply.get(&currency).copied().unwrap_or(0);
            if total != supply {
                return Err(InvariantError::MoneyNotConserved {
                    currency,
                    total,
                    supply,
                });
            }
        }
        Ok(())
    }

    fn update_state_hash(&mut self) {
        self.state_hash = Hasher::new("dimora/state/1")
            .add(&(self.cluster.cluster_id(), self.height, self.time))
            .add(&self.registry.compute_digest())
            .add(&self.books.compute_digest())
            .add(&self.id_log.compute_digest())
            .finish();
    }
}
