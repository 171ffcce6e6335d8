//! Both ends of a snapshot's transfer: the server on arbitrary requests, and the fetcher on altered responses.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use dimora_sim::SimulatedDisk;
use dimora_storage::{SnapshotFetcher, StateServer, StorageError, Store};
use dimora_types::*;

use crate::Target;
use crate::samples::*;
use crate::stored_ledger::*;

pub const STATE_REQUEST: Target = Target {
    name: "state_request",
    check_input: check_state_request,
    build_seeds: || build_state_requests().iter().map(encode).collect(),
};

/// The input is a list of patches: the index of a response (u8), an offset in it (u16), and the bits to flip.
pub const SNAPSHOT_FETCH: Target = Target {
    name: "snapshot_fetch",
    check_input: |input| check_snapshot_fetch(input).expect("no response causes a storage error"),
    build_seeds: || (0..8).map(|index| vec![index, 0, 0, 0]).collect(),
};

const NODE: NodeId = NodeId(3);
const STEP_DURATION: Duration = Duration::from_millis(100);
const MAX_STEP_COUNT: u32 = 100;

static NEXT_HEADER: LazyLock<BlockHeader> = LazyLock::new(|| {
    let mut store = build_store(Arc::default()).expect("the store works");
    let executed = store.executor.execute(&BLOCKS[BLOCK_COUNT as usize]);
    executed.expect("the block is the next").header
});

pub fn build_state_requests() -> Vec<StateRequest> {
    vec![
        StateRequest::Estimate { last_height: 1 },
        StateRequest::Offer { min_height: 1 },
        StateRequest::Ledger {
            height: BLOCK_COUNT,
            chunk_index: 0,
        },
        StateRequest::Pages(build_page_range(IdLogKind::Window)),
        StateRequest::Pages(build_page_range(IdLogKind::Permanent)),
        StateRequest::Chunks(ChunkRange {
            bank: BankId(1),
            currency: Currency::EUR,
            entry_count: 70,
        }),
        StateRequest::Evidence(View(0)),
        StateRequest::Header(BLOCK_COUNT),
        StateRequest::Outcomes(RecordPosition {
            height: 1,
            part_index: 0,
        }),
    ]
}

pub fn build_state_responses() -> Vec<StateResponse> {
    build_state_requests()
        .into_iter()
        .filter_map(serve_request)
        .collect()
}

/// The server has made an offer before, so that it serves the ledger.
fn serve_request(request: StateRequest) -> Option<StateResponse> {
    let mut server = StateServer::new(STORE.reader.clone());
    let [_, response] = [StateRequest::Offer { min_height: 1 }, request].map(|request| {
        (server.serve_request(NODE, request, Duration::ZERO))
            .expect("no request causes a storage error")
    });
    response.or_else(|| Some(server.take_agreed_response(BLOCK_COUNT)?.1))
}

fn check_state_request(input: &[u8]) -> bool {
    let response = decode_canonical(input).and_then(serve_request);
    assert_eq!(
        STORE.reader.get_damage_count(),
        0,
        "a request is reported as damage"
    );
    response.is_some()
}

fn check_snapshot_fetch(input: &[u8]) -> Result<bool, StorageError> {
    let disk = Arc::new(SimulatedDisk::default());
    let store = Store::open(disk.clone(), &CLUSTER.file, build_options())?;
    let mut fetcher = SnapshotFetcher::new(store.reader.clone(), NODE, 0);
    let mut server = StateServer::new(STORE.reader.clone());
    let report = LagReport {
        target_height: BLOCK_COUNT,
        is_next_block_unavailable: true,
        confirmed_keys: Some(Arc::new(CLUSTER.file.committee().clone())),
    };
    let (mut response_index, mut is_decodable) = (0, true);
    for now in (1..=MAX_STEP_COUNT).map(|step| step * STEP_DURATION) {
        fetcher.record_lag(report.clone(), now);
        for (peer, request) in fetcher.poll_requests(now)? {
            let Some(response) = server.serve_request(NODE, request, now)? else {
                continue;
            };
            let mut bytes = encode(&response);
            for &[index, low, high, mask] in input.as_chunks().0 {
                let offset = usize::from(u16::from_le_bytes([low, high])) % bytes.len();
                bytes[offset] ^= if usize::from(index) == response_index {
                    mask
                } else {
                    0
                };
            }
            response_index += 1;
            match decode(&bytes) {
                Ok(response) => fetcher.handle_response(peer, &response, now)?,
                Err(_) => is_decodable = false,
            }
        }
    }
    if !fetcher.is_complete() {
        assert!(
            input.len() >= 8,
            "one altered response prevents the snapshot"
        );
        return Ok(false);
    }
    drop((fetcher, store));
    let mut store = Store::open(disk, &CLUSTER.file, build_options())?;
    assert_eq!(store.executor.ledger().state_hash(), STORE.state_hash);
    let header = store
        .executor
        .execute(&BLOCKS[BLOCK_COUNT as usize])?
        .header;
    assert_eq!(
        header, *NEXT_HEADER,
        "the fetched id log gives other outcomes"
    );
    Ok(is_decodable)
}
