//! Signs a generator's payments before the load, so that signing takes no processor from the nodes.
//!
//! A payment is dated as if the load had started with the signing. It is therefore never dated
//! ahead, and its age at its scheduled time is the time from then until the load starts.

use std::time::Duration;

use anyhow::{Result, ensure};
use dimora_types::{Timestamp, compute_ciphertext_length, convert_to_ms};
use procfs::{Current, Meminfo};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use super::arrivals::{Arrival, Arrivals};
use super::requests::{PreparedArrival, RequestBuilder};
use crate::scenario::Scenario;

/// The memory of a prepared request without its transfers, and of a transfer without its reference.
const REQUEST_BYTES: f64 = 280.0;
const TRANSFER_BYTES: f64 = 36.0;
const GIB: f64 = (1u64 << 30) as f64;

/// Fails if the signed load of `scenario` would not fit into the available memory.
pub fn check_presign_memory(scenario: &Scenario) -> Result<()> {
    let banks = &scenario.banks;
    let content_bytes = match banks.details_bytes {
        0 => banks.reference_bytes,
        details_bytes => banks.reference_bytes + compute_ciphertext_length(details_bytes),
    };
    let mut required_bytes = 0.0;
    for (traffic, window) in scenario.list_traffic() {
        let transfer_count = traffic.estimate_transfer_count(&window) * scenario.load_factor;
        for (rank, share) in banks.list_payer_shares(traffic.payers) {
            let overhead_bytes = REQUEST_BYTES / traffic.get_request_size(banks, rank).mean();
            let bytes = overhead_bytes + TRANSFER_BYTES + content_bytes as f64;
            required_bytes += transfer_count * share * bytes;
        }
    }
    let memory = Meminfo::current()?;
    let available_bytes = memory.mem_available.unwrap_or(memory.mem_free) as f64;
    ensure!(
        required_bytes <= available_bytes,
        "--presign needs {:.1} GiB of memory for this load, and {:.1} GiB are available",
        required_bytes / GIB,
        available_bytes / GIB
    );
    Ok(())
}

/// Fails if payments that are `signing_duration` old could leave the id window during a resend.
pub fn check_presign_age(signing_duration: Duration, id_window: Duration) -> Result<()> {
    ensure!(
        signing_duration <= id_window / 2,
        "--presign took {signing_duration:.1?}, which is over half of the id window of {id_window:?}, \
         so the ledger could refuse the transfers as too old; raise cluster.id_window_s"
    );
    Ok(())
}

pub fn presign_arrivals(
    arrivals: Arrivals,
    builder: &RequestBuilder,
    origin: Timestamp,
    thread_count: usize,
) -> Result<Vec<PreparedArrival>> {
    let arrivals: Vec<_> = arrivals.collect();
    let prepare_arrival = |arrival: Arrival| {
        let created_at = Timestamp(origin.0 + convert_to_ms(arrival.time));
        builder.prepare_arrival(arrival, created_at)
    };
    let pool = ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    pool.install(|| arrivals.into_par_iter().map(prepare_arrival).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signing_may_take_half_of_the_id_window() {
        let id_window = Duration::from_secs(30);
        check_presign_age(Duration::from_secs(15), id_window).unwrap();
        let error = check_presign_age(Duration::from_secs(16), id_window).unwrap_err();
        assert!(error.to_string().contains("cluster.id_window_s"), "{error}");
    }
}
