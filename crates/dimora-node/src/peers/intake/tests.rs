use std::pin::pin;
use std::task::{Context, Waker};

use dimora_types::{
    Fetch, FetchId, FetchResponse, MAX_RESPONSE_ITEM_COUNT, Need, PeerMessage, encode,
};
use tokio::runtime::Builder;
use tokio::sync::mpsc::UnboundedReceiver;

use super::*;

fn create_intake() -> (Intake, UnboundedReceiver<CoreEvent>) {
    let (peer, metrics, (core, events)) = (NodeId(1), Metrics::new(), CoreInbox::create());
    let limit = metrics.limits.create_for(peer, "bulk_cpu_us", 250_000);
    let intake = Intake {
        peer,
        metrics: Arc::new(metrics),
        core,
        window_bytes: Arc::new(Semaphore::new(MAX_PEER_MESSAGE_BYTES)),
        cpu_budget: Arc::new(CpuBudget::new(1.0, limit)),
    };
    (intake, events)
}

fn encode_response(id: u64, item_count: usize) -> Vec<u8> {
    let item = PeerMessage::Fetch(Fetch {
        id: FetchId(0),
        target_bytes: 0,
        need: Need::Ancestors {
            tip: Default::default(),
            above_height: Default::default(),
        },
    });
    encode(&PeerMessage::FetchResponse(Arc::new(FetchResponse {
        id: FetchId(id),
        is_bulk: true,
        items: vec![item; item_count],
    })))
}

/// The caller measures the decoding of a small frame, so the intake charges only the large one.
#[tokio::test]
async fn large_frame_keeps_its_order_and_is_charged_to_the_cpu_budget() {
    let (intake, mut events) = create_intake();
    for (id, item_count) in [(0, 1), (1, MAX_RESPONSE_ITEM_COUNT), (2, 1)] {
        intake
            .deliver_frame(&encode_response(id, item_count))
            .await
            .unwrap();
        assert_eq!(intake.cpu_budget.get_used_us() > 0.0, id > 0);
        let Ok(CoreEvent::Message(delivery)) = events.try_recv() else {
            panic!("deliver_frame returned before the message with id {id} was queued");
        };
        assert!(matches!(
            delivery.input,
            Input::Message { message: PeerMessage::FetchResponse(it), .. } if it.id == FetchId(id)
        ));
    }
}

#[tokio::test]
async fn undecodable_frame_of_any_size_is_an_error_and_releases_its_permit() {
    let (intake, events) = create_intake();
    let mut frame = encode_response(0, 1);
    intake.deliver_frame(&frame).await.unwrap();
    let free_bytes = intake.window_bytes.available_permits();
    for frame_bytes in [MAX_INLINE_FRAME_BYTES, MAX_INLINE_FRAME_BYTES + 1] {
        frame.resize(frame_bytes, 0);
        assert!(intake.deliver_frame(&frame).await.is_err());
        assert_eq!(intake.window_bytes.available_permits(), free_bytes);
    }
    assert_eq!(events.len(), 1);
}

/// Each dropped future stands for a connection that the peer replaces while its frame awaits decoding.
#[test]
fn decoding_jobs_of_closed_connections_stay_within_the_window() {
    let mut builder = Builder::new_current_thread();
    let runtime = builder.max_blocking_threads(1).build().unwrap();
    let _guard = runtime.enter();
    let (release_sender, release_receiver) = std::sync::mpsc::channel::<()>();
    spawn_blocking(move || release_receiver.recv());
    let (intake, _events) = create_intake();
    let frame = vec![0xff; MAX_PEER_MESSAGE_BYTES / 2];
    for expected_bytes in [frame.len(), 0, 0] {
        let context = &mut Context::from_waker(Waker::noop());
        assert!(
            pin!(intake.deliver_frame(&frame))
                .poll(context)
                .is_pending()
        );
        assert_eq!(intake.window_bytes.available_permits(), expected_bytes);
    }
    drop(release_sender);
    runtime.block_on(spawn_blocking(|| {})).unwrap();
    assert_eq!(
        intake.window_bytes.available_permits(),
        MAX_PEER_MESSAGE_BYTES
    );
}
