//! The running hash of an account's entries.

use dimora_ledger::{AccountHistory, HistoryHasher};
use dimora_types::*;

use crate::fixture::*;

pub fn hash_entries(start_hash: Digest, entries: &[AccountEntry]) -> Digest {
    let mut hasher = HistoryHasher::new(start_hash);
    entries.iter().for_each(|entry| hasher.add_entry(entry));
    hasher.finish()
}

pub fn get_history(fixture: &Fixture, bank: u32) -> AccountHistory {
    fixture
        .ledger
        .list_histories()
        .find(|history| history.bank == BankId(bank))
        .unwrap()
}

#[test]
fn the_hash_covers_every_field_of_every_entry() {
    let mut fixture = Fixture::new();
    fixture
        .execute_action(AdminAction::Fund {
            bank: BankId(1),
            amount: build_euros(5),
        })
        .unwrap();
    for first_id in [0, 50, 100] {
        let transfers: Vec<_> = (first_id..first_id + 50)
            .map(|id| Transfer {
                is_two_phase: id % 7 == 0,
                reference: "請".repeat(id as usize % 141).parse().unwrap(),
                ..fixture.build_transfer(id, 2, 1)
            })
            .collect();
        fixture.send_transfers(1, &transfers);
        fixture.restart();
    }
    let (entries, hash) = (fixture.get_entries(1), get_history(&fixture, 1).hash);
    assert_eq!(
        (entries.len(), hash_entries(Digest::default(), entries)),
        (151, hash)
    );
    assert_eq!(
        hash_entries(Digest::default(), fixture.get_entries(2)),
        get_history(&fixture, 2).hash
    );
    let chunk_hash = hash_entries(Digest::default(), &entries[..128]);
    assert_eq!(hash_entries(chunk_hash, &entries[128..]), hash);
    let changes: [fn(&mut AccountEntry); 11] = [
        |entry| entry.sequence += 1,
        |entry| entry.height += 1,
        |entry| entry.time.0 += 1,
        |entry| entry.kind = EntryKind::Release,
        |entry| entry.direction = [Direction::Credit, Direction::Debit][entry.direction as usize],
        |entry| entry.counterparty = Some(BankId(0)),
        |entry| entry.id.0[0] ^= 1,
        |entry| entry.amount.0 += 1,
        |entry| entry.currency = Currency::USD,
        |entry| entry.balance.0 += 1,
        |entry| entry.reference = "other".parse().unwrap(),
    ];
    for (change_index, change) in changes.iter().enumerate() {
        for index in [0, 1, 30, 63, 64, 150] {
            let mut altered = entries.to_vec();
            change(&mut altered[index]);
            assert_ne!(
                hash_entries(Digest::default(), &altered),
                hash,
                "change {change_index} of entry {index}"
            );
        }
    }
}
