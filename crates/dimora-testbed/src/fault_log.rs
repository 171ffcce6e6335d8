//! What the runner did to which node and when, on the clock of the history.

use std::ops::Range;

use crate::history::History;
use crate::scenario::{Action, Interval};

/// The end of a span that is still open.
pub const OPEN_END_US: u64 = u64::MAX;
/// The watchdog is meant to tolerate a shorter pause or disconnection of a correct primary.
const MIN_OUTAGE_US: u64 = 2_000_000;
/// How long after a fault has ended the complaints that it caused can still take effect.
const MAX_COMPLAINT_DELAY_US: u64 = 2_000_000;

#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    Hostile(Action),
    /// The process is not running, or does not vote yet after a start.
    Down,
    /// The process is paused, or exchanges messages with fewer than 2f+1 nodes.
    Unreachable,
}

#[derive(Clone, Debug)]
pub struct FaultSpan {
    pub node: usize,
    pub fault: Fault,
    pub time_us: Range<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct FaultLog {
    pub spans: Vec<FaultSpan>,
    /// The periods in which no 2f+1 running nodes were connected.
    pub quorum_outages_us: Vec<Range<u64>>,
    /// Each change of the injected sync delay that a quorum cannot avoid, with its time.
    pub sync_delays_us: Vec<(u64, u64)>,
    /// True for a cluster that someone else runs, whose faults the log does not hold.
    pub is_incomplete: bool,
}

impl FaultLog {
    /// Returns the faults that justify a replacement of `node` whose first vote is at `vote_us`.
    pub fn list_causes(&self, node: usize, vote_us: u64) -> impl Iterator<Item = &FaultSpan> {
        self.spans.iter().filter(move |span| {
            let Range { start, end } = span.time_us;
            let is_brief = matches!(span.fault, Fault::Unreachable) && end - start < MIN_OUTAGE_US;
            let is_current = (start..end.saturating_add(MAX_COMPLAINT_DELAY_US)).contains(&vote_us);
            span.node == node && is_current && !is_brief
        })
    }

    pub fn has_outage_during(&self, time_us: Range<u64>) -> bool {
        self.quorum_outages_us
            .iter()
            .any(|it| it.start < time_us.end && time_us.start < it.end)
    }

    pub fn has_open_outage(&self) -> bool {
        self.quorum_outages_us
            .last()
            .is_some_and(|outage| outage.end == OPEN_END_US)
    }

    pub fn set_sync_delay(&mut self, delay_us: u64, now_us: u64) {
        if self.sync_delays_us.last().map_or(0, |it| it.1) != delay_us {
            self.sync_delays_us.push((now_us, delay_us));
        }
    }

    /// Returns how much of `time_us` the injected delays of `sync_count` syncs can explain.
    pub fn measure_slow_syncs_us(&self, time_us: Range<u64>, sync_count: u64) -> u64 {
        let ends_us = self.sync_delays_us.iter().skip(1).map(|it| it.0);
        let periods = self.sync_delays_us.iter().zip(ends_us.chain([OPEN_END_US]));
        let (mut slow_us, mut max_delay_us) = (0, 0);
        for (&(start_us, delay_us), end_us) in periods {
            let overlap_us = (end_us.min(time_us.end)).saturating_sub(start_us.max(time_us.start));
            if delay_us > 0 && overlap_us > 0 {
                slow_us += overlap_us;
                max_delay_us = max_delay_us.max(delay_us);
            }
        }
        slow_us.min(max_delay_us * sync_count)
    }

    /// Opens or closes the current quorum outage.
    pub fn set_outage(&mut self, is_outage: bool, now_us: u64) {
        match self
            .quorum_outages_us
            .last_mut()
            .filter(|outage| outage.end == OPEN_END_US)
        {
            Some(outage) if !is_outage => outage.end = now_us,
            None if is_outage => self.quorum_outages_us.push(now_us..OPEN_END_US),
            _ => {}
        }
    }

    /// Opens or closes the span of `fault` on `node`.
    pub fn set_fault(&mut self, node: usize, fault: Fault, is_active: bool, now_us: u64) {
        let is_open = |it: &&mut FaultSpan| {
            it.node == node && it.time_us.end == OPEN_END_US && it.fault == fault
        };
        match self.spans.iter_mut().rfind(is_open) {
            Some(span) if !is_active => span.time_us.end = now_us,
            None if is_active => self.spans.push(FaultSpan {
                node,
                fault,
                time_us: now_us..OPEN_END_US,
            }),
            _ => {}
        }
    }
}

impl FaultSpan {
    /// Returns when the fault first affects a primary whose term starts at `term_start_us`. A
    /// censor has no effect until there is a request to hold.
    pub fn find_onset_us(&self, term_start_us: u64, history: &History) -> Option<u64> {
        let start_us = self.time_us.start.max(term_start_us);
        let Fault::Hostile(Action::Censor { payers, payees, .. }) = &self.fault else {
            return Some(start_us);
        };
        let contains = |ranks: &Option<Interval>, rank| ranks.is_some_and(|it| it.contains(rank));
        let held = history.transfers.iter().filter(|call| {
            payers.or(*payees).is_none()
                || contains(payers, call.payer.0)
                || contains(payees, call.payee.0)
        });
        let pending = held.filter(|call| call.exchange.ended_us > start_us);
        pending
            .map(|call| call.exchange.sent_us.max(start_us))
            .min()
    }
}
