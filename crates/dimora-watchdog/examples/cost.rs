//! Measures one watchdog's processor time and peak heap at the reference load: 40,000 transfers/s
//! among 2,400 banks with Zipf 1.2 weights, and one batch per lane every 4 ms.
//!
//! `cargo run --release -p dimora-watchdog --example cost`

use std::time::{Duration, Instant};

use dimora_types::{BankId, BatchBanks, Committee, Digest, InstanceId, SecretKey};
use dimora_watchdog::{Conditions, Watchdog, WatchdogConfig};
use peak_alloc::PeakAlloc;
use rand::SeedableRng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const LANE_COUNT: usize = 13;
const STEP: Duration = Duration::from_millis(4);
const TRANSFERS_PER_BATCH: usize = 13;
/// Each case's name and the instance that stops for good.
const CASES: [(&str, Option<InstanceId>); 3] = [
    ("all instances run", None),
    ("a backup stops", Some(InstanceId(2))),
    ("the master stops", Some(InstanceId::MASTER)),
];

/// Returns the share of one core and the peak heap in MiB.
fn measure_cost(stopped_instance: Option<InstanceId>, duration: Duration) -> (f64, f64) {
    let keys =
        (0..LANE_COUNT as u8).map(|index| (SecretKey::from_seed([index; 32]).public_key(), ""));
    let committee = Committee::new(Digest([0; 32]), &keys.collect::<Vec<_>>()).expect("13 nodes");
    let weights = WeightedIndex::new((1..=2400).map(|rank| f64::from(rank).powf(-1.2)));
    let ranks = weights
        .expect("positive weights")
        .sample_iter(rand::rngs::StdRng::seed_from_u64(1));
    let banks: Vec<_> = ranks
        .take(1 << 20)
        .map(|index| BankId(index as u32 + 1))
        .collect();
    let mut batches = banks.chunks_exact(2 * TRANSFERS_PER_BATCH).cycle();

    ALLOCATOR.reset_peak_usage();
    let (initial_bytes, started_at) = (ALLOCATOR.current_usage(), Instant::now());
    let mut watchdog = Watchdog::new(
        WatchdogConfig::default(),
        &committee,
        &[0; LANE_COUNT],
        Duration::ZERO,
    );
    for step in 1..=duration.div_duration_f64(STEP) as u32 {
        let (now, height) = (STEP * step, u64::from(step));
        let get_heights = |age_steps| [height.saturating_sub(age_steps); LANE_COUNT];
        for (lane, batch) in committee.nodes().zip(&mut batches) {
            watchdog.record_batch(
                lane,
                height,
                TRANSFERS_PER_BATCH as u64,
                BatchBanks::new(batch.iter().copied(), std::iter::empty()),
            );
        }
        watchdog.record_certified(&get_heights(15), now);
        let instances = committee
            .instances()
            .filter(|instance| Some(*instance) != stopped_instance);
        for instance in instances.filter(|_| step % 2 == 0) {
            if instance.is_master() {
                watchdog.record_proposal(&get_heights(22), now);
            }
            watchdog.record_commit(instance, &get_heights(40), now);
        }
        if step % 6 == 0 {
            std::hint::black_box(watchdog.poll_finding(Conditions::HEALTHY, now));
        }
    }
    let peak_mib = (ALLOCATOR.peak_usage() - initial_bytes) as f64 / f64::from(1 << 20);
    (started_at.elapsed().div_duration_f64(duration), peak_mib)
}

fn main() {
    for (name, stopped_instance) in CASES {
        let (core_share, peak_mib) = measure_cost(stopped_instance, Duration::from_secs(600));
        println!(
            "{name}: {:.2}% of a core, {peak_mib:.1} MiB",
            core_share * 100.0
        );
    }
}

#[test]
fn memory_is_bounded_when_an_instance_stops() {
    for (name, stopped_instance) in CASES {
        let (_, peak_mib) = measure_cost(stopped_instance, Duration::from_secs(90));
        assert!(peak_mib < 16.0, "{name}: {peak_mib} MiB");
    }
}
