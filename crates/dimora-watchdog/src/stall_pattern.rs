//! Tests whether the master's stalls coincide with one bank's requests.
//!
//! A primary that stalls every lane whenever one quiet bank pays overtakes nothing, and looks paused.
//! Each bank's score is a cumulative sum (CUSUM) of the log-likelihood ratio between "the bank is a
//! target" and "it meets stalls by chance". It only informs the operators: a bank that can predict
//! a correct primary's pauses could raise its own score.

use std::time::Duration;

/// The share of a target's batches that are late. A target may also be a payee in punctual batches.
const TARGET_LATE_SHARE: f64 = 0.7;
/// With this lower bound on the share of late time, a report needs at least four stalls.
const MIN_LATE_SHARE: f64 = 0.02;
/// The time constant with which the share of late time forgets.
const WINDOW: Duration = Duration::from_secs(600);
/// Chance gives a bank this score with a probability of at most 1 in 100,000.
pub const REPORT_SCORE: f64 = 11.5;

#[derive(Default)]
pub struct StallPattern {
    late_s: f64,
    observed_s: f64,
}

impl StallPattern {
    pub fn record_sample(&mut self, is_late: bool, elapsed: Duration) {
        let decay = (-elapsed.div_duration_f64(WINDOW)).exp();
        self.late_s = self.late_s * decay + f64::from(is_late) * elapsed.as_secs_f64();
        self.observed_s = self.observed_s * decay + elapsed.as_secs_f64();
    }

    /// Returns what a late or a punctual batch adds to the score of each of its banks.
    pub fn compute_score_change(&self, is_late: bool) -> f64 {
        let late_share =
            (self.late_s / self.observed_s.max(1.0)).clamp(MIN_LATE_SHARE, TARGET_LATE_SHARE);
        match is_late {
            true => (TARGET_LATE_SHARE / late_share).ln(),
            false => ((1.0 - TARGET_LATE_SHARE) / (1.0 - late_share)).ln(),
        }
    }
}
