//! Measures one watchdog's processor time and peak heap, with 2,400 banks of Zipf 1.2 weights and one
//! batch per lane every 4 ms.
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
const TRANSFERS_PER_S: [usize; 3] = [40_000, 450_000, 2_000_000];
const MIB: f64 = (1 << 20) as f64;
/// Each case's name and the instance that stops for good.
const CASES: [(&str, Option<InstanceId>); 3] = [
    ("all instances run", None),
    ("a backup stops", Some(InstanceId(2))),
    ("the master stops", Some(InstanceId::MASTER)),
];

struct Cost {
    core_share: f64,
    peak_mib: f64,
    /// What `watchdog_memory_bytes` shows at the end.
    reported_mib: f64,
}

fn measure_cost(
    transfers_per_s: usize,
    stopped_instance: Option<InstanceId>,
    duration: Duration,
) -> Cost {
    let transfers_per_batch = (transfers_per_s as f64 * STEP.as_secs_f64()) as usize / LANE_COUNT;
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
    let batches: Vec<_> = (banks.chunks_exact(2 * transfers_per_batch))
        .map(|batch| BatchBanks::new(batch.iter().copied(), std::iter::empty()))
        .collect();
    let mut batches = batches.iter().cycle();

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
                transfers_per_batch as u64,
                // A copy, so that the heap shows a list that only the watchdog keeps.
                BatchBanks::new(batch.ids().iter().copied(), std::iter::empty()),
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
    Cost {
        core_share: started_at.elapsed().div_duration_f64(duration),
        peak_mib: (ALLOCATOR.peak_usage() - initial_bytes) as f64 / MIB,
        reported_mib: watchdog.get_status(duration).memory_bytes as f64 / MIB,
    }
}

fn main() {
    for transfers_per_s in TRANSFERS_PER_S {
        for (name, stopped_instance) in CASES {
            let cost = measure_cost(transfers_per_s, stopped_instance, Duration::from_secs(600));
            println!(
                "{transfers_per_s} transfers/s, {name}: {:.2}% of a core, {:.1} MiB, of which {:.1} are reported",
                cost.core_share * 100.0,
                cost.peak_mib,
                cost.reported_mib
            );
        }
    }
}

#[test]
fn memory_is_bounded_at_any_rate_and_the_gauge_shows_it() {
    for transfers_per_s in TRANSFERS_PER_S {
        for (name, stopped_instance) in CASES {
            let duration = Duration::from_secs(if transfers_per_s == 40_000 { 90 } else { 15 });
            let Cost {
                peak_mib,
                reported_mib,
                ..
            } = measure_cost(transfers_per_s, stopped_instance, duration);
            let case =
                format!("{transfers_per_s} transfers/s, {name}: {reported_mib} of {peak_mib} MiB");
            assert!(peak_mib < 16.0, "{case}");
            assert!(
                (peak_mib - reported_mib).abs() < 0.2 + peak_mib / 4.0,
                "{case}"
            );
        }
    }
}
