//! What to do after a result code that no repeat of the same command resolves.

use crate::output::print_diagnostic;

/// Prints the advice for the result code `reason`, if it has one.
pub fn print_advice(reason: &str) {
    print_diagnostic(match reason {
        "id_conflict" => {
            "An id in conflict belongs to an earlier transfer with other details. Do not pay it \
             again: `dimora transfer show ID` prints that transfer. If its payee and amount are \
             the same, its reference, its settlement day or its customers differ."
        }
        "similar_id" => {
            "After similar_id, look for that payee and amount in the statement. The earlier \
             transfer may be the same payment, whose id a spreadsheet, an encoding, a new MsgId \
             or a UETR has changed. Only if this is another payment, send it with a UUID as its id, \
             or in XML with another EndToEndId."
        }
        "id_reused" => {
            "An id with id_reused was first sent without a date, before the id window: `dimora \
             transfer show ID` prints that transfer. Only if this is another payment, give it \
             another id, or a date in the file or in --created-at."
        }
        "customers_unknown" => {
            "An id with customers_unknown was first sent with the same payee, amount and \
             reference, but as CSV, as JSON or before the upgrade to rule version 4. If that was \
             for the same customers, first_status is its outcome. Do not pay it again."
        }
        "date_required" => {
            "After date_required, run the same command with --created-at and the time of this \
             run, and keep that time in every repeat. The operators can raise the limit on \
             undated ids."
        }
        "record_limit" => "After record_limit, a retry fails for as long as the bank is suspended.",
        _ => return,
    });
}
