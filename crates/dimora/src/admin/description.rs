//! Describes an action for the operators who sign it.

use std::collections::BTreeMap;

use dimora_types::{AdminAction, Bank, BankId, Directory, Label, OperatorSet, PublicKey};

use super::cut_off::describe_cut_off;
use crate::resume::plan::describe_loss;

/// Returns the name under which `admin create` makes `action`.
pub fn get_action_name(action: &AdminAction) -> &'static str {
    match action {
        AdminAction::RegisterBank(_) => "register-bank",
        AdminAction::SuspendBank { .. } => "suspend-bank",
        AdminAction::SuspendDebits { .. } => "suspend-debits",
        AdminAction::ResumeBank { .. } => "resume-bank",
        AdminAction::ResumeDebits { .. } => "resume-debits",
        AdminAction::AddBankKey { .. } => "add-bank-key",
        AdminAction::SetBankKey { .. } => "set-bank-key",
        AdminAction::Fund { .. } | AdminAction::FundWithReference { .. } => "fund",
        AdminAction::Withdraw { .. } | AdminAction::WithdrawWithReference { .. } => "withdraw",
        AdminAction::SetCreditLimit { .. } => "set-credit-limit",
        AdminAction::SetOperators(_) => "set-operators",
        AdminAction::SetNodeKey { .. } => "set-node-key",
        AdminAction::RevokeNodeKey { .. } => "revoke-node-key",
        AdminAction::SetNodeAddress { .. } => "set-node-address",
        AdminAction::SetNodeBar {
            is_barred: true, ..
        } => "bar-node",
        AdminAction::SetNodeBar { .. } => "unbar-node",
        AdminAction::SetMarkerLimit { .. } => "set-marker-limit",
        AdminAction::SetRetention(_) => "set-retention",
        AdminAction::SetCutOff(_) => "set-cut-off",
        AdminAction::Batch(_) => "batch",
        AdminAction::StartEra(_) => "start-era",
        AdminAction::RegisterAuditor { .. } => "register-auditor",
        AdminAction::RevokeAuditor { .. } => "revoke-auditor",
    }
}

/// Returns every signed field of `action` as text, or the size of a batch.
pub fn describe_action(action: &AdminAction, directory: &Directory) -> String {
    BankNames::new(action, directory).describe_action(action)
}

/// The banks that a command's ids stand for. The id of a bank that the command registers may be
/// another bank's in the directory.
pub struct BankNames<'a> {
    directory: &'a Directory,
    new_banks: BTreeMap<BankId, &'a Bank>,
}

impl<'a> BankNames<'a> {
    pub fn new(action: &'a AdminAction, directory: &'a Directory) -> Self {
        let new_banks = action.list_new_banks().map(|it| (it.id, it)).collect();
        Self {
            directory,
            new_banks,
        }
    }

    /// Returns the id in the directory of the bank that `action` changes.
    pub fn find_bank(&self, action: &AdminAction, is_executed: bool) -> Option<BankId> {
        let id = action.get_bank()?;
        let Some(bank) = self.new_banks.get(&id) else {
            return Some(id);
        };
        let registered = self.directory.find_bank(bank.name.as_str());
        registered.filter(|_| is_executed).map(|bank| bank.id)
    }

    /// `action` is the command's, or one in its batch.
    pub fn describe_action(&self, action: &AdminAction) -> String {
        format_action(action, |id| {
            match (self.new_banks.get(id), self.directory.get_bank(*id)) {
                (Some(bank), _) => format!("the new bank {:?}", bank.name.as_str()),
                (None, Some(bank)) => format!("{:?} (id {id})", bank.name.as_str()),
                (None, None) => format!("the bank with id {id}, which is not in the cluster file"),
            }
        })
    }
}

fn format_action(action: &AdminAction, format_bank: impl Fn(&BankId) -> String) -> String {
    match action {
        AdminAction::RegisterBank(bank) => {
            let Bank {
                id,
                name,
                bic,
                member_id,
                public_key,
                is_suspended,
            } = bank.as_ref();
            let [bic, member_id] =
                [bic, member_id].map(|label| label.as_ref().map_or("none", Label::as_str));
            format!(
                "register {:?} (id {id} or later, BIC {bic}, member id {member_id}{}) with key {public_key}",
                name.as_str(),
                if *is_suspended { ", suspended" } else { "" },
            )
        }
        AdminAction::SuspendBank { bank } => format!("suspend {}", format_bank(bank)),
        AdminAction::ResumeBank { bank } => format!(
            "resume {}, and end any suspension of its debits",
            format_bank(bank)
        ),
        AdminAction::AddBankKey { bank, public_key } => {
            format!("give {} the second key {public_key}", format_bank(bank))
        }
        AdminAction::SetBankKey { bank, public_key } => {
            format!("set the key of {} to {public_key}", format_bank(bank))
        }
        AdminAction::Fund { bank, amount } => format!("fund {} with {amount}", format_bank(bank)),
        AdminAction::Withdraw { bank, amount } => {
            format!("withdraw {amount} from {}", format_bank(bank))
        }
        AdminAction::FundWithReference {
            bank,
            amount,
            reference,
        } => format!(
            "fund {} with {amount}, reference {:?}",
            format_bank(bank),
            reference.to_string()
        ),
        AdminAction::WithdrawWithReference {
            bank,
            amount,
            reference,
        } => format!(
            "withdraw {amount} from {}, reference {:?}",
            format_bank(bank),
            reference.to_string()
        ),
        AdminAction::SuspendDebits { bank } => {
            format!("suspend the debits of {}", format_bank(bank))
        }
        AdminAction::ResumeDebits { bank } => format!("resume the debits of {}", format_bank(bank)),
        AdminAction::SetCutOff(cut_off) => {
            format!("close each day at {}", describe_cut_off(cut_off))
        }
        AdminAction::SetCreditLimit { bank, limit } => {
            format!("set the credit limit of {} to {limit}", format_bank(bank))
        }
        AdminAction::SetOperators(OperatorSet { threshold, keys }) => {
            let keys: Vec<_> = keys.iter().map(PublicKey::to_string).collect();
            format!("require {threshold} of the operators {}", keys.join(", "))
        }
        AdminAction::SetNodeKey { node, public_key } => {
            format!("set the key of node {node} to {public_key}")
        }
        AdminAction::RevokeNodeKey { node, revocation } => format!(
            "revoke the old key of node {node} after block {} and view {}",
            revocation.last_height, revocation.last_view
        ),
        AdminAction::RegisterAuditor { public_key } => {
            format!("let the auditor with key {public_key} read every outcome")
        }
        AdminAction::RevokeAuditor { public_key } => {
            format!("revoke the auditor with key {public_key}")
        }
        AdminAction::StartEra(record) => format!(
            "resume the ledger in era {} after block {}; {}",
            record.era,
            record.base_height(),
            describe_loss(record)
        ),
        AdminAction::SetRetention(rule) => format!("set the retention rule: {rule}"),
        AdminAction::SetNodeAddress { node, address } => {
            format!("set the address of node {node} to {address}")
        }
        AdminAction::SetNodeBar { node, is_barred } => match is_barred {
            true => format!("bar node {node} from leading"),
            false => format!("let node {node} lead again"),
        },
        AdminAction::SetMarkerLimit { limit } => format!("set the limit on markers to {limit}"),
        AdminAction::Batch(_) if action.is_redacted() => "a batch".to_owned(),
        AdminAction::Batch(_) => format!("a batch of {} actions", action.list_actions().count()),
    }
}
