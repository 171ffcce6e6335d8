//! Reads the statuses of a decision or of an answer to a recall, which must all agree.

use dimora_types::{Decision, ReasonCode};

use super::fields::Fields;
use crate::import::error::{Problem, name_field};

/// The statuses by which a payee says that it will credit its customer.
const ACCEPTING_STATUSES: [&str; 5] = ["ACCP", "ACSC", "ACSP", "ACCC", "ACWP"];

pub fn read_decision(
    transaction: &Fields,
    group: &Fields,
    reason: Option<ReasonCode>,
) -> Result<Decision, Problem> {
    let status = match transaction.get_text("TxSts") {
        "" => group.get_text("GrpSts"),
        status => status,
    };
    let problem = match status {
        "RJCT" => return Ok(reason.map_or(Decision::Reject, Decision::RejectFor)),
        _ if ACCEPTING_STATUSES.contains(&status) => return Ok(Decision::Accept),
        "" => Problem::Missing,
        _ => Problem::RefusedCode {
            code: status.to_owned(),
            reason: "it is no decision; accept with ACCP, or reject with RJCT",
        },
    };
    name_field("TxSts", Err(problem))
}

fn build_contradiction(first: (&str, &str), second: (&str, &str)) -> Problem {
    let describe = |(name, code)| format!("{name} {code}");
    Problem::Contradiction(describe(first), describe(second))
}

pub fn find_decision_contradiction(transaction: &Fields, group: &Fields) -> Option<Problem> {
    let group_status = ("GrpSts", group.get_text("GrpSts"));
    let status = match transaction.get_text("TxSts") {
        "" => group_status,
        code => ("TxSts", code),
    };
    let is_rejection = status.1 == "RJCT";
    let is_opposite = |code: &str| !matches!(code, "" | "PART") && (code == "RJCT") != is_rejection;
    if is_opposite(group_status.1) {
        return Some(build_contradiction(status, group_status));
    }
    // A group may count only some of its statuses, so the counts decide only if they cover all.
    let list_words = |path| group.get_text(path).split_whitespace();
    let counts = list_words("NbOfTxsPerSts/DtldNbOfTxs").map(str::parse::<u64>);
    let used_codes: Vec<_> = (list_words("NbOfTxsPerSts/DtldSts").zip(counts))
        .filter(|(_, count)| *count != Ok(0))
        .map(|(code, _)| code)
        .collect();
    if let Some(code) = used_codes.first()
        && group_status.1 != "PART"
        && used_codes.iter().all(|code| is_opposite(code))
    {
        return Some(build_contradiction(status, ("DtldSts", code)));
    }
    // A reason explains a rejection, or why an accepted payment is not credited yet.
    let may_have_reason = is_rejection || matches!(transaction.get_text("TxSts"), "ACSP" | "ACWP");
    let group_has_reason_of_others = matches!(group_status.1, "PART" | "ACSP" | "ACWP");
    let blocks = [
        Some(transaction),
        Some(group).filter(|_| !group_has_reason_of_others),
    ];
    (blocks.into_iter().flatten())
        .flat_map(|block| block.get_text("StsRsnInf/Rsn/Cd").split_whitespace())
        .find(|code| !may_have_reason && *code != "NARR")
        .map(|code| build_contradiction(status, ("the reason", code)))
}

/// `message_status` is the `Sts` of the message. A pending status contradicts nothing.
pub fn find_answer_contradiction(
    transaction: &Fields,
    group: &Fields,
    message_status: &Fields,
) -> Option<Problem> {
    let statuses = [
        ("TxCxlSts", transaction),
        ("GrpCxlSts", group),
        ("Conf", message_status),
    ]
    .map(|(name, block)| (name, block.get_text(name)));
    let acceptance = statuses.iter().find(|it| matches!(it.1, "ACCR" | "CNCL"))?;
    let rejection = statuses.iter().find(|it| it.1 == "RJCR")?;
    Some(build_contradiction(*acceptance, *rejection))
}
