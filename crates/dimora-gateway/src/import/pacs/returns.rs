//! Identifies a pacs.004 return, and the transfer that it returns.

use dimora_types::{ClusterFile, Return, ReturnReason, TransferId};

use super::fields::Fields;
use crate::export::hash_clearing_reference;
use crate::import::error::{Problem, name_field};
use crate::import::instruction::{Instruction, OriginalIds};

/// `group` is the message's `OrgnlGrpInf`, which stands in for the transaction's.
pub fn read_return(fields: &Fields, group: &Fields) -> Result<Return, Problem> {
    let path = "RtrRsnInf/Rsn/Cd";
    // The ledger records the first of several reasons.
    let codes = [fields, group].map(|fields| fields.get_text(path));
    Ok(Return {
        original_id: find_original_id(fields, group)?,
        reason: match codes.into_iter().flat_map(str::split_whitespace).next() {
            Some(code) => name_field(path, code.parse())?,
            None => ReturnReason::UNSPECIFIED,
        },
    })
}

/// Refuses a return whose `OrgnlClrSysRef` is neither the original's id nor the hash that camt.053
/// has for it. The hash needs the original's payer, so a dry run without `cluster` checks nothing.
pub fn check_clearing_reference(
    fields: &Fields,
    instruction: &Instruction,
    cluster: Option<&ClusterFile>,
) -> Result<(), Problem> {
    let text = fields.get_text("OrgnlClrSysRef");
    // Text that is no UUID is another system's reference, and names no transfer of this ledger.
    let (Some(return_of), Some(cluster), Ok(id)) =
        (instruction.return_of, cluster, text.parse::<TransferId>())
    else {
        return Ok(());
    };
    let payer = cluster.directory().find_bank(instruction.payee.as_str());
    let hash = payer.map(|bank| hash_clearing_reference(Some(bank.id), return_of.original_id));
    if id == return_of.original_id || hash.is_some_and(|it| it.eq_ignore_ascii_case(text)) {
        return Ok(());
    }
    Err(Problem::TwoOriginals {
        uetr: return_of.original_id,
        clearing_reference: text.to_owned(),
    })
}

fn find_original_id(fields: &Fields, group: &Fields) -> Result<TransferId, Problem> {
    for path in ["OrgnlUETR", "OrgnlClrSysRef"] {
        let text = fields.get_text(path);
        if !text.is_empty() {
            return name_field(
                path,
                text.parse().map_err(|_| Problem::InvalidUuid(text.into())),
            );
        }
    }
    let get_group_text = |name| {
        let path = format!("OrgnlGrpInf/{name}");
        match (group.get_text(name), fields.get_text(&path)) {
            (text, "") | ("", text) => Ok(text.to_owned()),
            (group, transaction) if group == transaction => Ok(group.to_owned()),
            (group, transaction) => {
                let (group, transaction) = (group.to_owned(), transaction.to_owned());
                name_field(
                    name,
                    Err(Problem::TwoOriginalMessages { group, transaction }),
                )
            }
        }
    };
    let original = OriginalIds {
        message_name: get_group_text("OrgnlMsgNmId")?,
        message_id: get_group_text("OrgnlMsgId")?,
        instruction_id: fields.get_text("OrgnlInstrId").to_owned(),
        end_to_end_id: fields.get_text("OrgnlEndToEndId").to_owned(),
        transaction_id: fields.get_text("OrgnlTxId").to_owned(),
        has_uetr: false,
    };
    if original.message_id.is_empty() || original.is_anonymous() {
        let names = "OrgnlUETR, OrgnlClrSysRef, or OrgnlMsgId with the original's identifiers";
        return name_field(names, Err(Problem::Missing));
    }
    Ok(original.derive_id(0))
}
