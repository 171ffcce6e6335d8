//! Fetches the missing records of the outcome stream, from the oldest to the newest.

use std::time::Duration;

use dimora_types::{Height, NodeId, RecordPosition};

use super::responses::Responses;
use crate::error::Result;
use crate::height_ranges::HeightRanges;
use crate::outcomes::RecordAssembler;
use crate::reader::Reader;

/// Each skip covers at least the inverse of this of the remaining range.
const SKIP_DIVISOR: Height = 64;

pub(super) struct OutcomeResponse {
    pub parts: Vec<Vec<u8>>,
    pub next_stored_height: Height,
}

pub(super) struct OutcomeFetch {
    /// The missing heights that have not been visited.
    heights: HeightRanges,
    assembler: RecordAssembler,
    /// Set while the assembler's next position is requested.
    responses: Option<Responses<OutcomeResponse>>,
}

pub(super) enum OutcomeStep {
    Continuing,
    Request(RecordPosition),
    /// Fewer than f+1 peers have sent the records from the requested one to before `end_height`.
    Skipped {
        end_height: Height,
        has_timed_out: bool,
    },
    Ended,
}

impl OutcomeFetch {
    pub fn new(heights: HeightRanges) -> Self {
        Self {
            heights,
            assembler: RecordAssembler::new(0),
            responses: None,
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.responses.is_some()
    }

    pub fn record_parts(&mut self, peer: NodeId, start: RecordPosition, response: OutcomeResponse) {
        let is_expected = start == self.assembler.get_next_position();
        if let Some(responses) = self.responses.as_mut().filter(|_| is_expected) {
            responses.insert(peer, response);
        }
    }

    pub fn advance(&mut self, reader: &Reader, now: Duration) -> Result<OutcomeStep> {
        let Some(range) = self.heights.as_slice().first().cloned() else {
            return Ok(OutcomeStep::Ended);
        };
        let Some(responses) = self.responses.take() else {
            if self.assembler.get_next_position().height != range.start {
                self.assembler = RecordAssembler::new(range.start);
            }
            self.responses = Some(Responses::new(reader.settings.cluster.committee(), now));
            return Ok(OutcomeStep::Request(self.assembler.get_next_position()));
        };
        let mut part_count = 0;
        while self.assembler.get_next_position().height < range.end
            && let Some(part) = responses.find_matching(|it| it.parts.get(part_count))
        {
            part_count += 1;
            if let Some(record) = self.assembler.add_part(part) {
                reader.outcomes.insert_record(record);
            }
        }
        if part_count > 0 {
            reader.outcomes.save_records()?;
            (self.heights).remove(0..self.assembler.get_next_position().height);
            return Ok(OutcomeStep::Continuing);
        }
        if !responses.is_over(now) {
            self.responses = Some(responses);
            return Ok(OutcomeStep::Continuing);
        }
        // A peer without the requested record is the missing witness from its next one on. Without a least
        // distance, false claims could force a request per block.
        let claims = responses.list_values().map(|it| it.next_stored_height);
        let next_height = claims.filter(|height| *height > range.start).min();
        let min_height = range.start + (range.end - range.start).div_ceil(SKIP_DIVISOR);
        let end_height = next_height.map_or(range.end, |it| it.clamp(min_height, range.end));
        self.heights.remove(0..end_height);
        Ok(OutcomeStep::Skipped {
            end_height,
            has_timed_out: responses.depends_on_silent_peers(|it| !it.parts.is_empty()),
        })
    }
}
