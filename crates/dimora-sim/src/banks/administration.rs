//! The operators, who issue one administration command at a time.

use std::collections::VecDeque;

use dimora_ledger::testing::derive_test_key;
use dimora_types::{
    AdminAction, AdminError, Amount, Bank, BankId, ClusterFile, Currency, Digest, Money,
    OperatorSet, Outcome, SecretKey, SignedCommand, Submitter,
};

use crate::random::Random;

pub struct Administration {
    era_id: Digest,
    random: Random,
    operators: OperatorSet,
    pub bank_count: u32,
    next_sequence: u64,
    is_command_pending: bool,
    /// These precede the random actions. Each is repeated until the ledger has tried it.
    pub queued_actions: VecDeque<AdminAction>,
    suspended_bank: Option<BankId>,
    /// The key that the pending command installs.
    new_key: Option<(Submitter, SecretKey)>,
}

impl Administration {
    pub fn new(cluster: &ClusterFile, random: Random) -> Self {
        Self {
            era_id: *cluster.era_id(),
            random,
            operators: cluster.spec().operators.clone(),
            bank_count: cluster.spec().banks.len() as u32,
            next_sequence: 1,
            is_command_pending: false,
            queued_actions: VecDeque::new(),
            suspended_bank: None,
            new_key: None,
        }
    }

    /// Returns `None` while the previous command has no receipt.
    pub fn draw_command(&mut self) -> Option<SignedCommand> {
        if std::mem::replace(&mut self.is_command_pending, true) {
            return None;
        }
        let queued = self.queued_actions.front().cloned();
        let action = queued.unwrap_or_else(|| self.draw_action());
        let mut command = SignedCommand::new(self.next_sequence, action);
        let signer_count = self.operators.threshold - u8::from(self.random.draw_bool(0.1));
        for operator in (0..signer_count).map(Submitter::Operator) {
            command.add_signature(&self.era_id, &derive_test_key(operator));
        }
        // An outsider's signature counts for nothing, and makes the request unique.
        command.add_signature(
            &self.era_id,
            &SecretKey::from_seed(self.random.draw_bytes()),
        );
        Some(command)
    }

    fn draw_action(&mut self) -> AdminAction {
        let bank = BankId(self.random.draw_range(1..=self.bank_count.into()) as u32);
        let currency = self.random.choose_value(&[Currency::EUR, Currency::USD]);
        let amount = Money {
            amount: Amount(self.random.draw_range(1..=50_000_000)),
            currency,
        };
        match self.random.draw_index(10) {
            0..=2 => AdminAction::Fund { bank, amount },
            3 => AdminAction::Withdraw { bank, amount },
            4 => AdminAction::SetCreditLimit {
                bank,
                limit: amount,
            },
            5 | 6 => match self.suspended_bank.take() {
                Some(bank) => AdminAction::ResumeBank { bank },
                None => AdminAction::SuspendBank {
                    bank: *self.suspended_bank.insert(bank),
                },
            },
            7 => {
                let key = SecretKey::from_seed(self.random.draw_bytes());
                let public_key = key.public_key();
                self.new_key = Some((Submitter::Bank(bank), key));
                AdminAction::SetBankKey { bank, public_key }
            }
            8 => {
                let id = BankId(self.bank_count + 1);
                AdminAction::RegisterBank(Box::new(Bank {
                    id,
                    name: format!("bank-{id}")
                        .parse()
                        .expect("the name is a valid label"),
                    bic: None,
                    member_id: None,
                    public_key: derive_test_key(Submitter::Bank(id)).public_key(),
                    is_suspended: false,
                }))
            }
            _ => AdminAction::SetOperators(OperatorSet {
                threshold: self.random.draw_range(1..=3) as u8,
                ..self.operators.clone()
            }),
        }
    }

    /// Returns the key that the command has installed, if any.
    pub fn record_outcome(
        &mut self,
        command: &SignedCommand,
        outcome: &Outcome,
    ) -> Option<(Submitter, SecretKey)> {
        self.is_command_pending = false;
        let new_key = self.new_key.take();
        let Outcome::Admin(result) = outcome else {
            return None;
        };
        let is_untried = matches!(
            result,
            Err(AdminError::WrongSequence { .. } | AdminError::TooFewSignatures { .. })
        );
        (self.queued_actions).pop_front_if(|action| !is_untried && *action == command.action);
        match (result, &command.action) {
            (Ok(_), AdminAction::RegisterBank(bank)) => self.bank_count = bank.id.0,
            (Ok(_), AdminAction::SetOperators(operators)) => self.operators = operators.clone(),
            _ => {}
        }
        match result {
            Ok(_) => self.next_sequence = command.sequence + 1,
            Err(AdminError::WrongSequence { expected, .. }) => self.next_sequence = *expected,
            Err(_) => {}
        }
        new_key.filter(|_| result.is_ok())
    }
}
