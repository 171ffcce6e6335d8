//! Transfers that are dated far ahead do not make the id log grow, whatever the load.

use std::time::Duration;

use dimora_ledger::testing::TestCluster;
use dimora_types::*;

use crate::fixture::*;

const BLOCK_TRANSFER_COUNT: u128 = 4000;
const BLOCK_INTERVAL: Duration = Duration::from_secs(4);

/// Returns the greatest size of the id log under full blocks, each of which has `misdated_count` transfers
/// from the future. Every fourth transfer is a reservation that lasts for `lifetime`.
fn measure_page_count(misdated_count: usize, lifetime: Duration) -> usize {
    let mut fixture = Fixture::with_spec(ClusterSpec {
        id_window_s: 4,
        ..TestCluster::build_spec(4, BANK_COUNT)
    });
    let mut max_page_count = 0;
    for block_index in 0..40 {
        let first_id = block_index * BLOCK_TRANSFER_COUNT;
        let build_transfer = |id| Transfer {
            is_two_phase: id % 4 == 0,
            expires_at: Some(fixture.time.saturating_add(lifetime)),
            ..fixture.build_transfer(id, 2, 1)
        };
        let mut transfers: Vec<_> = (first_id..first_id + BLOCK_TRANSFER_COUNT)
            .map(build_transfer)
            .collect();
        for transfer in &mut transfers[..misdated_count] {
            transfer.created_at = fixture.time.saturating_add(Duration::from_hours(72));
        }
        fixture.send_transfers(1, &transfers);
        fixture.advance_time(BLOCK_INTERVAL);
        fixture.restart();
        max_page_count = max_page_count.max(fixture.count_id_pages());
    }
    max_page_count
}

#[test]
fn misdated_transfers_cost_only_their_own_records_under_a_high_load() {
    for lifetime in [Duration::from_secs(1), Duration::from_secs(20)] {
        let (control_count, page_count) = (
            measure_page_count(0, lifetime),
            measure_page_count(1, lifetime),
        );
        assert!(
            page_count <= control_count + control_count / 50,
            "{page_count} pages, and {control_count} in the control"
        );
    }
}
