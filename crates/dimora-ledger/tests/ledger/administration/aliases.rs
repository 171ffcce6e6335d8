//! A new bank cannot take over, or pass for, an identifier of another.

use dimora_types::*;

use crate::administration::commands::build_bank;
use crate::administration::cosigners::submit_action;
use crate::fixture::*;

/// A name, a BIC and a member id, of which the last two may be empty.
type Aliases<'a> = [&'a str; 3];

fn register_both(first: Aliases<'_>, second: Aliases<'_>) -> Result<Height, AdminError> {
    let mut fixture = Fixture::new();
    let mut register = |id, [name, bic, member_id]: Aliases<'_>| {
        let bank = Bank {
            bic: bic.parse().ok(),
            member_id: member_id.parse().ok(),
            ..build_bank(id, name)
        };
        let (action, first_bank) = (AdminAction::RegisterBank(Box::new(bank)), BankId(5));
        let cosigners = [Submitter::Bank(first_bank)];
        match submit_action(&mut fixture, (id - 4).into(), &action, &cosigners) {
            Outcome::Admin(result) => result,
            outcome => panic!("expected an administration outcome, got {outcome:?}"),
        }
    };
    register(5, first).unwrap();
    register(6, second)
}

#[test]
fn a_name_that_reads_like_another_is_refused_in_either_order() {
    for (first, second) in [
        ("Crédit Rhône", "CRÉDIT RHÔNE"),
        ("Crédit Rhône", "Cre\u{301}dit Rho\u{302}ne"),
        ("Crédit Rhône", "Crédit\u{a0} Rhône"),
        ("Crédit Rhône", "Cré\u{200b}dit Rhône\u{3164}"),
        ("Großbank", "GROSSBANK"),
        ("Harbor Trust", "H\u{430}rbor Trust"),
        ("Harbor Trust", "\u{41d}ARBOR \u{3a4}RUST"),
        ("Union Bank", "UNION \u{412}ANK"),
        ("Illinois Bank", "lllinois Bank"),
        ("Nord", "Ｎｏｒｄ"),
        ("Банк Восток", "БАНК ВОСТОК"),
    ] {
        for (first, second) in [(first, second), (second, first)] {
            let result = register_both([first, "", ""], [second, "", ""]);
            assert!(
                matches!(
                    result,
                    Err(AdminError::ConfusableAlias {
                        bank: BankId(5),
                        ..
                    })
                ),
                "{first}, {second}: {result:?}"
            );
        }
    }
}

#[test]
fn no_name_or_member_id_captures_a_branch_of_another_bank() {
    let head_office = ["Head", "NORDSE22", ""];
    for other in [
        ["Other", "", "nordse22gbg"],
        ["NORDSE22100", "", ""],
        ["N0RDSE22", "", ""],
    ] {
        assert!(register_both(head_office, other).is_err(), "{other:?}");
        assert!(register_both(other, head_office).is_err(), "{other:?}");
    }
}

#[test]
fn different_banks_register_side_by_side() {
    for (first, second) in [
        (["Head", "NORDSE22", ""], ["Branch", "NORDSE22GBG", ""]),
        (["One", "NORDSE01", "A01"], ["Two", "NORDSEOI", "AO1"]),
        (["Bank 10", "", "10"], ["Bank 11", "", "11"]),
        (["東京銀行", "", ""], ["京都銀行", "", ""]),
        (["Sparbank", "", ""], ["Spårbank", "", ""]),
    ] {
        assert!(register_both(first, second).is_ok(), "{second:?}");
    }
}
