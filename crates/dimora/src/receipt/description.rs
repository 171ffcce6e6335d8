//! What a verified receipt proves, as text and as JSON, for every kind of outcome.

use dimora_types::{
    AccountState, BankId, ClusterFile, Operation, Outcome, Query, Receipt, ReceiptFile, Resolution,
    TransferKey, TransferRecord, TransferResult, TransferStatus, TransferSummary,
};
use serde_json::{Value, json};

use crate::admin::describe_action;
use crate::output::format_bank;

pub struct Description {
    /// An object whose `kind` tells the outcomes apart.
    pub json: Value,
    pub lines: Vec<String>,
}

pub fn describe_receipt(
    file: &ReceiptFile,
    receipt: &Receipt,
    cluster: &ClusterFile,
) -> Description {
    let submitter = file.request.submitter();
    let owner = (submitter.as_bank()).map_or(submitter.to_string(), |id| format_bank(cluster, id));
    let operation = file.request.decode_operation();
    let query = match &operation {
        Operation::Query { query, .. } => Some(query),
        _ => None,
    };
    let describe = |json, line: String| Description {
        json,
        lines: vec![line],
    };
    match (receipt.outcome(), &operation, query) {
        (Outcome::Failed(failure), ..) => describe(
            json!({ "kind": "failed", "reason": failure.as_str() }),
            format!("The ledger ignored the request: {}", failure.description()),
        ),
        (Outcome::Transfers(results), Operation::Resolve(resolutions), _) => {
            let items = resolutions.iter().zip(results);
            let (items, lines): (Vec<_>, _) = items
                .map(|it| describe_resolution(it, &owner, cluster))
                .unzip();
            let json = json!({ "kind": "resolutions", "resolutions": items });
            Description { json, lines }
        }
        (Outcome::Transfers(results), ..) => Description {
            json: json!({ "kind": "transfers" }),
            lines: (file.transfers.iter().zip(results))
                .map(|(transfer, result)| format_transfer(transfer, result, cluster))
                .collect(),
        },
        (Outcome::Accounts(accounts), ..) => {
            let (items, mut lines): (Vec<_>, Vec<_>) =
                accounts.iter().map(describe_account).unzip();
            lines.insert(0, format!("{owner} has {} accounts", accounts.len()));
            let json =
                json!({ "kind": "accounts", "bank": submitter.as_bank(), "accounts": items });
            Description { json, lines }
        }
        (Outcome::Transfer(record), _, Some(Query::Transfer(key))) => {
            let (json, line) = describe_lookup(*key, record.as_ref(), submitter.as_bank(), cluster);
            describe(json, line)
        }
        (Outcome::Bank(bank), _, Some(query)) => {
            let identifier = match query {
                Query::GetBank(id) => format!("id {id}"),
                Query::FindBank(alias) => format!("{:?}", alias.as_str()),
                _ => String::new(),
            };
            let result = bank.as_ref().map_or("no bank".to_owned(), |bank| {
                format!(
                    "{:?} (id {}), whose key is {}",
                    bank.name.as_str(),
                    bank.id,
                    bank.public_key
                )
            });
            describe(
                json!({ "kind": "bank_lookup", "identifier": identifier, "bank": bank }),
                format!("Lookup: {identifier} identifies {result}"),
            )
        }
        (Outcome::HasUnguardedIds(has_ids), ..) => describe(
            json!({ "kind": "unguarded_ids", "has_unguarded_ids": has_ids }),
            format!("The id window can hold transfers from before rule version 4: {has_ids}"),
        ),
        (Outcome::Guards(conflicts), ..) => describe(
            json!({ "kind": "guards", "conflicts": conflicts }),
            format!("The guards of {owner} are in conflict: {conflicts:?}"),
        ),
        (Outcome::Records(records, _), ..) => {
            let statuses = records
                .iter()
                .map(|it| it.map_or("not_found", |it| it.status.as_str()));
            let statuses: Vec<_> = statuses.collect();
            describe(
                json!({ "kind": "transfer_lookups", "statuses": statuses }),
                format!("Lookups of {owner}: {}", statuses.join(", ")),
            )
        }
        (Outcome::Pins(pins), ..) => {
            let [start, end] = [pins.start, pins.end]
                .map(|count| count.map_or("no pin".to_owned(), |it| format!("{it} entries")));
            describe(
                json!({ "kind": "pins", "start": pins.start, "end": pins.end }),
                format!("A statement of {owner} has {start} at its start, and {end} at its end"),
            )
        }
        (Outcome::DetailsKeys(keys), ..) => {
            let numbers: Vec<_> = keys
                .iter()
                .map(|key| key.map_or(0, |it| it.number))
                .collect();
            describe(
                json!({ "kind": "details_keys", "numbers": numbers }),
                format!("The details keys have the numbers {numbers:?}, where 0 is no key"),
            )
        }
        (Outcome::AdminSequence(sequence), ..) => describe(
            json!({ "kind": "admin_sequence", "sequence": sequence }),
            format!("The next administration command has number {sequence}"),
        ),
        (Outcome::Admin(result), Operation::Admin(command), _) => {
            let (sequence, action) = (command.sequence, &command.action);
            let description = describe_action(action, cluster.directory());
            let (status, verdict) = match result {
                Ok(height) => ("executed", format!("executed in block {height}")),
                Err(error) => ("rejected", format!("rejected ({error})")),
            };
            describe(
                json!({
                    "kind": "command",
                    "sequence": sequence,
                    "action": action,
                    "description": description,
                    "status": status,
                    "height": result.as_ref().ok(),
                    "reason": result.as_ref().err().map(ToString::to_string),
                }),
                format!("Command {sequence} {verdict}: {description}"),
            )
        }
        (Outcome::EvidenceRecorded, Operation::RecordEvidence(evidence), _) => describe(
            json!({ "kind": "evidence", "view": evidence.view }),
            format!(
                "The ledger accepted the evidence of {owner} for view {}",
                evidence.view
            ),
        ),
        (Outcome::TimeFalls(falls), ..) => describe(
            json!({ "kind": "time_falls", "falls": falls.as_slice() }),
            format!(
                "Ledger time has fallen in {} blocks",
                falls.as_slice().len()
            ),
        ),
        (
            Outcome::Transfer(_) | Outcome::Bank(_) | Outcome::Admin(_) | Outcome::EvidenceRecorded,
            ..,
        ) => describe(
            json!({ "kind": "mismatch" }),
            "The outcome does not fit the request".to_owned(),
        ),
    }
}

fn format_status(status: TransferStatus) -> String {
    match (status.first_status(), status.reason()) {
        (Some(first), _) => format!(
            "conflict: another transfer under this id is {}",
            format_status(first)
        ),
        (None, Some(reason)) => format!("{} ({reason})", status.as_str()),
        (None, None) => status.as_str().to_owned(),
    }
}

fn format_result(result: &TransferResult) -> String {
    let (status, height) = (format_status(result.status), result.height);
    match result.is_duplicate {
        true => {
            format!(
                "{status} in block {height}; this receipt is a duplicate, and proves no further payment"
            )
        }
        false => status,
    }
}

fn format_transfer(
    transfer: &TransferSummary,
    result: &TransferResult,
    cluster: &ClusterFile,
) -> String {
    let [payer, payee] = [transfer.payer, transfer.payee].map(|id| format_bank(cluster, id));
    let (id, amount, currency) = (transfer.id, &transfer.amount, transfer.currency);
    format!(
        "{id}: {amount} {currency} from {payer} to {payee}, {}",
        format_result(result)
    )
}

fn describe_resolution(
    (resolution, result): (&Resolution, &TransferResult),
    payee: &str,
    cluster: &ClusterFile,
) -> (Value, String) {
    let TransferKey { payer, id } = resolution.key;
    let decision = match resolution.decision {
        dimora_types::Decision::Accept => "accept",
        dimora_types::Decision::Reject | dimora_types::Decision::RejectFor(_) => "reject",
    };
    let json = json!({
        "id": id,
        "payer": payer,
        "decision": decision,
        "status": result.status.as_str(),
        "reason": result.status.reason(),
        "height": result.height,
        "is_duplicate": result.is_duplicate,
    });
    let (payer, result) = (format_bank(cluster, payer), format_result(result));
    (
        json,
        format!("{id} from {payer}: {payee} asked to {decision} it, and it is {result}"),
    )
}

fn describe_account(account: &AccountState) -> (Value, String) {
    let currency = account.currency;
    let balance = account.balance.format(currency);
    let [reserved, credit_limit] =
        [account.reserved, account.credit_limit].map(|it| it.format(currency));
    let line =
        format!("{currency}: balance {balance}, reserved {reserved}, credit limit {credit_limit}");
    let json = json!({
        "currency": currency,
        "balance": balance,
        "reserved": reserved,
        "credit_limit": credit_limit,
        "entry_count": account.entry_count,
    });
    (json, line)
}

/// `reader` sees only the transfers from or to itself.
fn describe_lookup(
    TransferKey { payer, id }: TransferKey,
    record: Option<&TransferRecord>,
    reader: Option<BankId>,
    cluster: &ClusterFile,
) -> (Value, String) {
    let payer_name = format_bank(cluster, payer);
    let Some(TransferRecord {
        status,
        details,
        height,
        ..
    }) = record
    else {
        let json = json!({
            "kind": "transfer_lookup", "id": id, "payer": payer, "reader": reader,
            "status": "unknown", "reason": "not_found",
        });
        let reader = reader.map_or("the reader".to_owned(), |it| format_bank(cluster, it));
        let line = format!(
            "Lookup: the id window holds no transfer {id} from {payer_name} that {reader} may read; \
             it may still execute later"
        );
        return (json, line);
    };
    let (amount, currency) = (details.amount.format(details.currency), details.currency);
    let json = json!({
        "kind": "transfer_lookup", "id": id, "payer": payer, "reader": reader,
        "payee": details.payee, "amount": amount, "currency": currency,
        "status": status.as_str(), "reason": status.reason(), "height": height,
    });
    let (payee, status) = (format_bank(cluster, details.payee), format_status(*status));
    let line = format!(
        "Lookup: {id}: {amount} {currency} from {payer_name} to {payee}, {status} in block {height}"
    );
    (json, line)
}
