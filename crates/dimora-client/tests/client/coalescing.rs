//! Concurrent single transfers under one signature.

use dimora_client::{ClientErrorKind, Coalescer};
use dimora_types::{
    MAX_REQUEST_BYTES, Return, ReturnReason, SealedDetails, Transfer, TransferStatus,
};
use futures::future::{join, try_join_all};

use crate::mock::{MockCluster, create_transfer};

/// The mock executes each request in a block of its own.
#[tokio::test]
async fn concurrent_transfers_share_a_request_and_get_their_own_results() {
    let mock = MockCluster::start().await;
    let coalescer = Coalescer::new(mock.create_client(1));
    let linked = Transfer {
        is_linked: true,
        ..create_transfer(3, 2, 1)
    };
    assert!(coalescer.send_transfer(linked).await.is_err());
    let to_unknown_payee = create_transfer(2, 99, 1);
    let transfers = [
        create_transfer(1, 2, 1),
        to_unknown_payee,
        create_transfer(4, 2, 1),
    ];
    let results = try_join_all(transfers.map(|it| coalescer.send_transfer(it)))
        .await
        .unwrap();
    let summaries: Vec<_> = (results.iter())
        .map(|it| {
            (
                it.status == TransferStatus::Settled,
                it.height == results[0].height,
            )
        })
        .collect();
    assert_eq!(summaries, [(true, true), (false, true), (true, true)]);
}

#[tokio::test]
async fn invalid_transfer_fails_no_other_transfer_of_its_group() {
    let mock = MockCluster::start().await;
    let coalescer = Coalescer::new(mock.create_client(1));
    let two_phase_return = Transfer {
        is_two_phase: true,
        return_of: Some(Return {
            original_id: 9.into(),
            reason: ReturnReason::UNSPECIFIED,
        }),
        ..create_transfer(1, 2, 1)
    };
    // The first exceeds the limit on details, and the second also the limit on a request.
    let oversized = [MAX_REQUEST_BYTES / 2, MAX_REQUEST_BYTES].map(|length| Transfer {
        details: Some(SealedDetails::from_random_bytes(length, |_| {}).into()),
        ..create_transfer(1, 2, 1)
    });
    for (id, invalid) in (2..).zip([two_phase_return].into_iter().chain(oversized)) {
        let (invalid_result, valid_result) = join(
            coalescer.send_transfer(invalid),
            coalescer.send_transfer(create_transfer(id, 2, 1)),
        )
        .await;
        assert_eq!(invalid_result.unwrap_err().kind(), ClientErrorKind::NotSent);
        assert_eq!(valid_result.unwrap().status, TransferStatus::Settled);
    }
}
