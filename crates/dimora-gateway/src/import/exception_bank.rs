//! Finds the other bank of a message about an earlier payment.
//!
//! Invariant: a message names the same bank before and after a branch registers, since the transfer
//! id of a return, a recall or an answer depends on that bank.

use dimora_client::{Client, ClientError};
use dimora_types::{BankId, Label, TransferId, TransferKey, TransferRecord, is_bic};

use super::agents::Agents;
use super::error::{ImportError, Location, Problem, name_field};
use super::payment_file::FileFormat;
use super::submission::SubmissionError;
use super::transaction::{Exception, ExceptionAction, ExceptionKind, Receiver};
use crate::banks::BankResolver;
use crate::identity::is_registered_since;

/// Returns the record of `key`, if that has an outcome.
pub async fn read_outcome(
    client: &Client,
    key: TransferKey,
) -> Result<Option<TransferRecord>, ClientError> {
    let record = client.get_transfer(key).await?.value;
    Ok(record.filter(|record| record.status.as_outcome().is_some()))
}

/// Like [`read_outcome`], for a transfer of the client's bank.
pub async fn read_own_outcome(
    client: &Client,
    id: TransferId,
) -> Result<Option<TransferRecord>, ClientError> {
    let payer = client.bank()?;
    read_outcome(client, TransferKey { payer, id }).await
}

/// Returns the payee of a recall's original, and otherwise the original's payer. It clears the
/// `receivers` of a message with a delivered `MsgId` if none is a member.
pub async fn find_exception_bank(
    banks: &BankResolver,
    exception: &mut Exception,
) -> Result<BankId, SubmissionError> {
    let position = exception.position;
    let refuse = |problem: Problem| problem.at(Location::Exception(position));
    let mut agents = Agents::new();
    (agents.add_checks(std::mem::take(&mut exception.checks), position))
        .map_err(ImportError::from)?;
    match agents.resolve_payees(banks, FileFormat::Iso20022).await {
        Err(SubmissionError::File(ImportError::Invalid { problem, .. })) => Err(refuse(*problem))?,
        result => drop(result?),
    }
    let delivered_payer =
        (exception.original_payer).filter(|_| exception.kind != ExceptionKind::Recall);
    if matches!(exception.action, ExceptionAction::ReadStatus) && delivered_payer.is_none() {
        return banks.client().bank().map_err(SubmissionError::Read);
    }
    // A scheme addresses such messages to its clearing system, which is no member.
    let mut expected = delivered_payer.map(|payer| ("original's payer", payer));
    let mut names_member = false;
    for Receiver { field, alias } in &exception.receivers {
        let fail_lookup = |source| SubmissionError::Lookup {
            alias: alias.clone(),
            source,
        };
        match (
            find_banks(banks, alias, expected.is_none())
                .await
                .map_err(fail_lookup)?,
            expected,
        ) {
            (Some((bank, None)), None) => expected = Some(("receiver", bank)),
            (Some((branch, Some(head_office))), None) => {
                let bank = choose_bank(banks.client(), exception, branch, head_office).await;
                expected = Some(("receiver", bank.map_err(fail_lookup)?));
            }
            (None, None) => Err(refuse(Problem::UnknownPayees {
                payee: alias.clone(),
                others: Vec::new(),
            }))?,
            (Some((bank, head_office)), Some((role, expected)))
                if bank != expected && head_office != Some(expected) =>
            {
                Err(refuse(Problem::OtherAgent {
                    field: (*field).into(),
                    alias: alias.to_string(),
                    role,
                    expected: format!("bank {expected}"),
                }))?
            }
            (Some(_), _) => names_member = true,
            _ => {}
        }
    }
    if delivered_payer.is_some() && !names_member {
        exception.receivers.clear();
    }
    let bank = expected.map(|(_, bank)| bank).ok_or(Problem::Missing);
    Ok(name_field("InstdAgt or Assgne", bank).map_err(refuse)?)
}

/// Returns the bank that `alias` names, and the one that it named before that bank registered.
async fn find_banks(
    banks: &BankResolver,
    alias: &Label,
    selects_bank: bool,
) -> Result<Option<(BankId, Option<BankId>)>, ClientError> {
    let bank = match selects_bank {
        true => banks.find_bank_id(alias.as_str()).await?,
        false => banks.find_recent_bank_id(alias.as_str()).await?,
    };
    Ok(match bank {
        Some(bank) if is_bic(&alias.as_str().to_ascii_uppercase()) => {
            Some((bank, banks.find_head_office(bank).await?))
        }
        bank => bank.map(|bank| (bank, None)),
    })
}

/// Returns the bank to which an earlier copy of `exception` went, or else the party to its original.
async fn choose_bank(
    client: &Client,
    exception: &Exception,
    branch: BankId,
    head_office: BankId,
) -> Result<BankId, ClientError> {
    let read_copy = async |bank| match &exception.action {
        ExceptionAction::Send(linked) => {
            read_own_outcome(client, linked.id.derive_transfer_id(bank)).await
        }
        ExceptionAction::ReadLinkedStatus(id) => {
            read_own_outcome(client, id.derive_transfer_id(bank)).await
        }
        ExceptionAction::ReadStatus | ExceptionAction::Resolve(_) => Ok(None),
    };
    let id = exception.original_id;
    let is_party = async |bank| {
        Ok::<_, ClientError>(match exception.kind {
            ExceptionKind::Recall => {
                (read_own_outcome(client, id).await?).is_some_and(|it| it.details.payee == bank)
            }
            _ => (read_outcome(client, TransferKey { payer: bank, id }).await?).is_some(),
        })
    };
    let (head_copy, branch_copy, is_head_party, is_branch_party) = futures::try_join!(
        read_copy(head_office),
        read_copy(branch),
        is_party(head_office),
        is_party(branch)
    )?;
    // Both banks can have paid under one id, and each can get a return with one `RtrId`.
    let precedes_branch =
        head_copy.is_some_and(|it| is_registered_since(&client.cluster(), branch, it.height));
    let is_for_branch = branch_copy.is_some() || is_branch_party;
    let is_for_head_office = head_copy.is_some() || is_head_party;
    Ok(
        match precedes_branch || (is_for_head_office && !is_for_branch) {
            true => head_office,
            false => branch,
        },
    )
}
