//! Finds the transfer that a message about earlier payments concerns.

use dimora_types::{BankId, TransferId};

use super::control_totals::parse_amount;
use super::fields::Fields;
use crate::import::error::{Problem, name_field};
use crate::import::instruction::OriginalIds;
use crate::import::stated_original::StatedOriginal;
use crate::import::transaction::{ExceptionKind, LinkedId};
use crate::message_id::parse_message_id;

const AMOUNT_PATHS: [&str; 2] = ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"];

pub struct Original {
    pub id: TransferId,
    /// Known if `OrgnlMsgId` is one that a gateway has delivered.
    pub payer: Option<BankId>,
    /// That of the message itself, or of the return, recall or answer whose status it requests.
    pub kind: ExceptionKind,
    /// Present if that return, recall or answer is named by its identifier and by the payment `id`.
    pub linked_id: Option<LinkedId>,
}

/// `fields` are those of a transaction in a message of `kind`, and `ids` its original identifiers.
pub fn find_original(
    kind: ExceptionKind,
    fields: &Fields,
    ids: &OriginalIds,
) -> Result<Original, Problem> {
    let is_named =
        |it: &ExceptionKind| (it.message_type()).eq_ignore_ascii_case(ids.get_message_type());
    let named_payment = find_named_payment(fields, ids)?;
    let reference = fields.get_text(get_reference_path(kind)).parse().ok();
    let Some(named_kind) = ExceptionKind::ALL.into_iter().find(is_named) else {
        let can_derive = !ids.message_id.is_empty()
            && !ids.message_name.is_empty()
            && ids.list_identifiers() != [""; 3];
        let own_id = reference.or_else(|| can_derive.then(|| ids.derive_id(0, false)));
        let (id, payer) =
            (named_payment.or(own_id.map(|id| (id, None)))).ok_or(Problem::UnidentifiedOriginal)?;
        return Ok(Original {
            id,
            payer,
            kind,
            linked_id: None,
        });
    };
    // Such a message has the UETR of a payment, whose status and decision are not its own.
    let has_status = named_kind == ExceptionKind::Return || named_kind.is_notice();
    if kind != ExceptionKind::StatusRequest || !has_status {
        let code = ids.message_name.clone();
        let reason = "the original must be a payment. A return, a recall or an answer needs no \
                      acknowledgement, and pacs.028 gives its status";
        return name_field("OrgnlMsgNmId", Err(Problem::RefusedCode { code, reason }));
    }
    let kind = named_kind;
    match (named_payment, ids.list_identifiers()[0], reference) {
        (Some((id, payer)), identifier, _) if !identifier.is_empty() => {
            let own_ids = OriginalIds {
                message_name: kind.message_type().to_owned(),
                instruction_id: identifier.to_owned(),
                ..OriginalIds::default()
            };
            let linked_id = Some(LinkedId(own_ids.derive_linked_id(id, 0)));
            Ok(Original {
                id,
                payer,
                kind,
                linked_id,
            })
        }
        (_, _, Some(id)) => Ok(Original {
            id,
            payer: None,
            kind,
            linked_id: None,
        }),
        _ => Err(Problem::UnidentifiedException(kind.message_type())),
    }
}

/// Returns the id and the payer of the payment that a delivered `MsgId` or `OrgnlUETR` names.
fn find_named_payment(
    fields: &Fields,
    ids: &OriginalIds,
) -> Result<Option<(TransferId, Option<BankId>)>, Problem> {
    let uetr = parse_uetr(fields)?;
    Ok(match parse_message_id(&ids.message_id) {
        Some(key) => Some((key.id, Some(key.payer))),
        None => uetr.map(|id| (id, None)),
    })
}

fn parse_uetr(fields: &Fields) -> Result<Option<TransferId>, Problem> {
    match fields.get_text("OrgnlUETR") {
        "" => Ok(None),
        text => {
            let id = text.parse().map_err(|_| Problem::InvalidUuid(text.into()));
            name_field("OrgnlUETR", id).map(Some)
        }
    }
}

/// In a return, `ClrSysRef` is the return's own reference.
fn get_reference_path(kind: ExceptionKind) -> &'static str {
    match kind {
        ExceptionKind::Decision | ExceptionKind::StatusRequest => "ClrSysRef",
        _ => "OrgnlClrSysRef",
    }
}

/// Collects what the transaction `fields` and its `group` say about their original. The other
/// arguments are those of [`find_original`].
pub fn read_stated_original(
    kind: ExceptionKind,
    fields: &Fields,
    group: &Fields,
    ids: &OriginalIds,
) -> Result<StatedOriginal, Problem> {
    let read_amount = |path| {
        let field = fields.get_field(path)?;
        let text = format!(
            "{} {}",
            field.text,
            field.currency.as_deref().unwrap_or_default()
        );
        Some((path, text, parse_amount(field).ok()))
    };
    // Only a delivered message is known to have exactly one payment.
    let is_delivered = parse_message_id(&ids.message_id).is_some();
    let read_total = |path| Some(group.get_field(path).filter(|_| is_delivered)?.text.clone());
    let reference_path = get_reference_path(kind);
    let reference = fields.get_text(reference_path).parse().ok();
    Ok(StatedOriginal {
        uetr: parse_uetr(fields)?,
        clearing_reference: reference.map(|id| (reference_path, id)),
        identifiers: ids.list_identifiers().map(str::to_owned),
        amounts: (AMOUNT_PATHS.into_iter().filter_map(read_amount)).collect(),
        control_sum: read_total("OrgnlCtrlSum"),
        transaction_count: read_total("OrgnlNbOfTxs"),
    })
}
