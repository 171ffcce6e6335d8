use dimora_types::RejectReason::*;
use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;

const CHAIN_FAILED: TransferStatus = Rejected(LinkedTransferFailed);

/// Each row is (id, amount, is_linked), from bank 1 to bank 2.
fn send_rows(fixture: &mut Fixture, rows: &[(u128, u64, bool)]) -> Vec<TransferStatus> {
    let transfers: Vec<_> = rows
        .iter()
        .map(|&(id, amount, is_linked)| Transfer {
            is_linked,
            ..fixture.build_transfer(id, 2, amount)
        })
        .collect();
    extract_statuses(&fixture.send_transfers(1, &transfers))
}

#[test]
fn a_chain_settles_entirely_or_not_at_all() {
    let cases: [(&[_], &[_], i64); 4] = [
        (&[(1, 600, true), (2, 400, false)], &[Settled, Settled], 0),
        (
            &[(1, 600, true), (2, 401, true), (3, 0, false)],
            &[CHAIN_FAILED, Rejected(InsufficientFunds), CHAIN_FAILED],
            1000,
        ),
        (
            &[
                (1, 1, false),
                (2, 2, true),
                (3, 0, false),
                (4, 4, true),
                (5, 8, false),
            ],
            &[
                Settled,
                CHAIN_FAILED,
                Rejected(ZeroAmount),
                Settled,
                Settled,
            ],
            987,
        ),
        (
            &[(1, 5, true), (1, 5, false)],
            &[CHAIN_FAILED, CHAIN_FAILED],
            1000,
        ),
    ];
    for (rows, expected, balance) in cases {
        let mut fixture = Fixture::new();
        assert_eq!(send_rows(&mut fixture, rows), expected, "{rows:?}");
        assert_eq!(
            send_rows(&mut fixture, rows),
            expected,
            "the replay of {rows:?}"
        );
        assert_eq!(fixture.get_balances()[0], balance, "{rows:?}");
    }
}

#[test]
fn a_member_of_a_failed_chain_stays_rejected_when_it_is_sent_alone() {
    let mut fixture = Fixture::new();
    send_rows(&mut fixture, &[(1, 5, true), (2, 0, false)]);
    assert_eq!(send_rows(&mut fixture, &[(1, 5, false)]), [CHAIN_FAILED]);
}

#[test]
fn an_earlier_outcome_of_a_member_decides_for_the_new_members() {
    let mut fixture = Fixture::new();
    send_rows(&mut fixture, &[(1, 5, false), (2, 0, false)]);
    assert_eq!(
        send_rows(&mut fixture, &[(1, 5, true), (3, 7, false)]),
        [Settled, Settled]
    );
    let statuses = send_rows(&mut fixture, &[(4, 9, true), (2, 0, false)]);
    assert_eq!(statuses, [CHAIN_FAILED, Rejected(ZeroAmount)]);
    let statuses = send_rows(&mut fixture, &[(5, 9, true), (1, 6, false)]);
    assert_eq!(statuses, [CHAIN_FAILED, Conflict(FirstStatus::Settled)]);
    assert_eq!(fixture.get_balances()[0], 988);
}
