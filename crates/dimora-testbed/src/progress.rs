//! What a run shows while its load is running.

use std::fmt;

use dimora_types::ReplicaStatus;

use crate::history::{Purpose, TransferCall};
use crate::report::{FiredEvent, Latency};

pub trait RunObserver {
    fn handle_event(&mut self, event: &FiredEvent);

    fn handle_second(&mut self, progress: &Progress);
}

/// One second of a run. Its text is one line.
pub struct Progress<'a> {
    pub second: usize,
    /// The calls that ended in this second.
    pub calls: &'a [TransferCall],
    pub status: Option<&'a ReplicaStatus>,
}

impl fmt::Display for Progress<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let saved = self
            .calls
            .iter()
            .filter(|it| it.purpose == Purpose::Payment && it.result.is_some());
        let requests = (self.calls.iter())
            .filter(|call| call.purpose == Purpose::Payment && call.is_first_in_request);
        let Latency { p50, p99, .. } =
            Latency::measure(requests.map(|it| it.exchange.latency_us()));
        let (second, count) = (self.second, saved.count());
        write!(
            formatter,
            "{second:>4} s {count:>7} saved  p50 {p50:>4.0} p99 {p99:>4.0} ms"
        )?;
        let Some(status) = self.status else {
            return Ok(());
        };
        let (view, primary, voting_count) =
            (status.view, status.master_primary, status.voting_node_count);
        write!(
            formatter,
            "  view {view} primary {primary:<2} voting {voting_count:<2}  lag ms:"
        )?;
        if !status.is_measuring {
            return write!(formatter, " not measured");
        }
        for (index, instance) in status.watchdog.instances.iter().enumerate() {
            let label = [" master", " backups"].get(index).unwrap_or(&"");
            write!(formatter, "{label} {:>3}", instance.lag_ms)?;
        }
        Ok(())
    }
}
