//! Actions as text, for the operators who sign them and the auditors who read them.

use dimora_types::{
    AdminAction, Bank, BankId, Directory, Label, OperatorSet, PublicKey, Suspension,
};

/// Returns the kind of `action` as `admin create` and a batch's CSV file name it.
pub fn get_action_name(action: &AdminAction) -> String {
    let value = serde_json::to_value(action).unwrap_or_default();
    let tag = value.as_object().and_then(|object| object.keys().next());
    let tag = tag.map_or("", |tag| tag.trim_end_matches("_with_reference"));
    tag.replace('_', "-")
}

/// Returns every signed field of `action` as text.
pub fn describe_action(action: &AdminAction, directory: &Directory) -> String {
    let format_bank = |id: &BankId| match directory.get_bank(*id) {
        Some(bank) => format!("{:?} (id {id})", bank.name.as_str()),
        None => format!("the bank with id {id}, which is not in the cluster file"),
    };
    match action {
        AdminAction::RegisterBank(bank) => {
            let Bank {
                id,
                name,
                bic,
                member_id,
                public_key,
                is_suspended: _,
                is_debit_only: _,
            } = bank.as_ref();
            let [bic, member_id] =
                [bic, member_id].map(|label| label.as_ref().map_or("none", Label::as_str));
            format!(
                "register {:?} (id {id}, BIC {bic}, member id {member_id}{}) with key {public_key}",
                name.as_str(),
                match bank.suspension() {
                    Suspension::None => "",
                    Suspension::All => ", suspended",
                    Suspension::Debits => ", debits suspended",
                },
            )
        }
        AdminAction::SuspendBank { bank } => format!("suspend {}", format_bank(bank)),
        AdminAction::SuspendDebits { bank } => {
            format!("suspend the debits of {}", format_bank(bank))
        }
        AdminAction::Batch(_) => format!("a batch of {} actions", action.list_actions().count()),
        AdminAction::StartEra(record) => describe_era(record, directory),
        AdminAction::SetCutOff(cut_off) => format!("close each day at {cut_off}"),
        AdminAction::FundWithReference {
            bank,
            amount,
            reference,
        } => format!(
            "fund {} with {amount}, reference {:?}",
            format_bank(bank),
            reference.as_str()
        ),
        AdminAction::WithdrawWithReference {
            bank,
            amount,
            reference,
        } => format!(
            "withdraw {amount} from {}, reference {:?}",
            format_bank(bank),
            reference.as_str()
        ),
        AdminAction::ResumeBank { bank } => format!("resume {}", format_bank(bank)),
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
        AdminAction::SetNodeBar {
            node,
            is_barred: true,
        } => format!("bar node {node} from leading"),
        AdminAction::SetNodeBar {
            node,
            is_barred: false,
        } => format!("let node {node} lead again"),
        AdminAction::SetNodeAddress { node, address } => {
            format!("set the address of node {node} to {address}")
        }
    }
}

fn describe_era(record: &dimora_types::EraRecord, directory: &Directory) -> String {
    let (era, height, loss) = (
        record.era,
        record.base_height(),
        crate::resume::plan::describe_loss(record),
    );
    let mut lines = vec![format!(
        "resume the ledger in era {era} after block {height}; {loss}"
    )];
    for command in record.list_commands() {
        for action in command.action.list_actions() {
            let description = match action.as_era_record() {
                Some(lost) => format!("set the node keys of era {}", lost.era),
                None => describe_action(action, directory),
            };
            lines.push(format!("with command {}: {description}", command.sequence));
        }
    }
    for (node, (entry, key)) in directory
        .nodes()
        .entries()
        .iter()
        .zip(&record.node_keys)
        .enumerate()
    {
        if entry.key != *key {
            lines.push(format!("with key {key} for node {node}"));
        }
    }
    lines.join("\n            ")
}
