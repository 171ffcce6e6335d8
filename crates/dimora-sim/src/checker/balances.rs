//! Derives every balance from the outcomes alone, as the banks would, and compares it with what
//! reads return. A transfer that takes effect twice, or without its outcome saying so, shows here.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{
    AdminAction, BankId, ClusterFile, Currency, Operation, Outcome, SignedRequest, Timestamp,
    Transfer, TransferKey, TransferResult, TransferStatus,
};

use crate::violation::{CheckResult, require};

struct Execution {
    transfer: Transfer,
    status: TransferStatus,
    /// The time until which the key must not execute again.
    protected_until: Timestamp,
}

pub struct BalanceModel {
    id_window: Duration,
    balances: BTreeMap<(BankId, Currency), i128>,
    /// The transfers that have settled or have been reserved.
    executions: BTreeMap<TransferKey, Execution>,
    last_command_sequence: u64,
}

impl BalanceModel {
    pub fn new(cluster: &ClusterFile) -> Self {
        let banks = (1..).map(BankId).zip(&cluster.spec().banks);
        let balances = banks.flat_map(|(bank, spec)| {
            spec.balances
                .iter()
                .map(move |money| ((bank, money.currency), money.amount.0.into()))
        });
        Self {
            id_window: cluster.id_window(),
            balances: balances.collect(),
            executions: BTreeMap::new(),
            last_command_sequence: 0,
        }
    }

    pub fn apply_outcome(
        &mut self,
        request: &SignedRequest,
        outcome: &Outcome,
        time: Timestamp,
    ) -> CheckResult {
        match (
            request.decode_operation(),
            outcome,
            request.submitter().as_bank(),
        ) {
            (Operation::Transfers(transfers), Outcome::Transfers(results), Some(payer)) => {
                for (transfer, result) in transfers.into_iter().zip(results) {
                    self.apply_transfer(payer, transfer, result, time)?;
                }
            }
            (Operation::Resolve(resolutions), Outcome::Transfers(results), Some(payee)) => {
                for (resolution, result) in resolutions.iter().zip(results) {
                    self.apply_resolution(resolution.key, payee, result)?;
                }
            }
            (_, Outcome::Accounts(accounts), Some(bank)) => {
                for account in accounts {
                    let expected = self.balances.get(&(bank, account.currency)).unwrap_or(&0);
                    let is_equal = *expected == i128::from(account.balance.0);
                    require!(
                        ExactlyOnce,
                        is_equal,
                        "bank {bank} has {account:?}, not {expected}"
                    );
                }
            }
            // A repeated command is answered with its first outcome, and has no effect.
            (Operation::Admin(command), Outcome::Admin(Ok(_)), _)
                if command.sequence > self.last_command_sequence =>
            {
                self.last_command_sequence = command.sequence;
                match command.action {
                    AdminAction::Fund { bank, amount } => {
                        self.add_amount(bank, amount.currency, amount.amount.0.into());
                    }
                    AdminAction::Withdraw { bank, amount } => {
                        self.add_amount(bank, amount.currency, -i128::from(amount.amount.0));
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn apply_transfer(
        &mut self,
        payer: BankId,
        transfer: Transfer,
        result: &TransferResult,
        time: Timestamp,
    ) -> CheckResult {
        if !result.status.is_success() {
            return Ok(());
        }
        let key = TransferKey {
            payer,
            id: transfer.id,
        };
        let earlier = self.executions.get(&key);
        if result.is_duplicate {
            let is_consistent = earlier.is_some_and(|earlier| {
                (
                    earlier.status,
                    earlier.transfer.payee,
                    earlier.transfer.amount,
                ) == (result.status, transfer.payee, transfer.amount)
            });
            require!(
                ExactlyOnce,
                is_consistent,
                "{key:?} repeats {result:?}, which never happened"
            );
            return Ok(());
        }
        let is_first = earlier.is_none_or(|earlier| earlier.protected_until < time);
        require!(
            ExactlyOnce,
            is_first,
            "{key:?} executed twice within the id window"
        );
        if result.status == TransferStatus::Settled {
            self.move_amount(payer, &transfer);
        }
        let protected_until = time.max(transfer.created_at).saturating_add(self.id_window);
        self.executions.insert(
            key,
            Execution {
                transfer,
                status: result.status,
                protected_until,
            },
        );
        Ok(())
    }

    fn apply_resolution(
        &mut self,
        key: TransferKey,
        payee: BankId,
        result: &TransferResult,
    ) -> CheckResult {
        if result.is_duplicate || result.status != TransferStatus::Settled {
            return Ok(());
        }
        let pending = self.executions.get_mut(&key).filter(|execution| {
            execution.status == TransferStatus::Pending && execution.transfer.payee == payee
        });
        let transfer = pending.map(|execution| {
            execution.status = TransferStatus::Settled;
            execution.transfer.clone()
        });
        require!(
            ExactlyOnce,
            transfer.is_some(),
            "bank {payee} accepted {key:?}, not pending"
        );
        transfer.inspect(|transfer| self.move_amount(key.payer, transfer));
        Ok(())
    }

    fn move_amount(&mut self, payer: BankId, transfer: &Transfer) {
        self.add_amount(payer, transfer.currency, -i128::from(transfer.amount.0));
        self.add_amount(transfer.payee, transfer.currency, transfer.amount.0.into());
    }

    fn add_amount(&mut self, bank: BankId, currency: Currency, amount: i128) {
        *self.balances.entry((bank, currency)).or_default() += amount;
    }
}
