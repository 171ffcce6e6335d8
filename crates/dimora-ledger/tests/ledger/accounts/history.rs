//! The running hash of an account's entries.

use dimora_ledger::testing::TestCluster;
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

/// The sealer orders the entries by account in slices of 32,768 postings.
#[test]
fn a_large_block_in_two_currencies_has_the_hashes_of_its_entries() {
    let mut spec = TestCluster::build_spec(4, BANK_COUNT);
    let currencies = [Currency::EUR, Currency::USD];
    for bank in &mut spec.banks {
        let amount = Amount(1_000_000);
        bank.balances = currencies.map(|currency| Money { amount, currency }).into();
    }
    let mut fixture = Fixture::with_spec(spec);
    let build_request = |index: u128| {
        let transfers = (index * 7000..(index + 1) * 7000).map(|id| Transfer {
            // The first slice has one currency, and bank 4 has no entry after it.
            currency: currencies[usize::from(id > 33_000 && id % 3 == 0)],
            ..fixture.build_transfer(id, if id < 10 { 4 } else { 3 }, 1)
        });
        let payer = Submitter::Bank(BankId(1 + index as u32 % 2));
        (fixture.cluster).sign_request(payer, &Operation::Transfers(transfers.collect()))
    };
    let requests = (0..10).map(build_request).collect();
    fixture.execute_block(requests);
    let mut entry_count = 0;
    for history in fixture.ledger.list_histories() {
        let entries = fixture.store.entries.get(&(history.bank, history.currency));
        let entries = entries.map_or(&[][..], Vec::as_slice);
        assert_eq!(hash_entries(Digest::default(), entries), history.hash);
        entry_count += entries.len();
    }
    assert_eq!(entry_count, 140_000);
}
