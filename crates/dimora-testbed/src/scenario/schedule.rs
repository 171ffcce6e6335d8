//! Expands repeating events into occurrences, and orders their starts and ends.

use std::time::Duration;

use super::{Event, Scenario};

/// One firing of an event.
#[derive(Clone, Copy, Debug)]
pub struct Occurrence<'a> {
    pub event: &'a Event,
    pub start: Duration,
    /// `None` if the effect stays until the run ends.
    pub end: Option<Duration>,
}

/// At equal times ends come first, so that back-to-back occurrences do not overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edge {
    End,
    Start,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step {
    pub time: Duration,
    pub edge: Edge,
    /// An index into [`Scenario::list_occurrences`].
    pub occurrence_index: usize,
}

impl Scenario {
    /// Returns every occurrence, in file order.
    pub fn list_occurrences(&self) -> Vec<Occurrence<'_>> {
        self.events
            .iter()
            .flat_map(|event| expand_event(event, self.load_duration()))
            .collect()
    }

    /// Returns the starts and ends of all occurrences by time, and in file order at equal times.
    pub fn list_steps(&self) -> Vec<Step> {
        let mut steps = Vec::new();
        for (occurrence_index, occurrence) in self.list_occurrences().into_iter().enumerate() {
            steps.push(Step {
                time: occurrence.start,
                edge: Edge::Start,
                occurrence_index,
            });
            steps.extend(occurrence.end.map(|time| Step {
                time,
                edge: Edge::End,
                occurrence_index,
            }));
        }
        steps.sort();
        steps
    }
}

/// Without `lasts_s`, an occurrence of a repeating event ends when the next one starts.
fn expand_event(event: &Event, load_duration: Duration) -> Vec<Occurrence<'_>> {
    let first_start = event.at_s.as_seconds();
    let until = event.until_s.map(|until| until.as_seconds());
    let period = event.every_s.map(|period| period.as_seconds());
    let length = event.lasts_s.map(|length| length.as_seconds()).or(period);
    let repeat_limit = until.unwrap_or(load_duration).min(load_duration);
    let starts = std::iter::successors(Some(first_start), |start| {
        Some(*start + period?).filter(|next| *next < repeat_limit)
    });
    let occurrences = starts.map(|start| {
        let end = length
            .map(|length| start + length)
            .into_iter()
            .chain(until)
            .min();
        Occurrence { event, start, end }
    });
    occurrences.collect()
}
