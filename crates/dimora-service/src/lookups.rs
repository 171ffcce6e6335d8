//! The questions of banks about their late requests. Each is answered once, when there is news.
//!
//! "Absent" is news only after a fence: a batch of this node, sealed after the question arrived, has
//! been certified. A correct entry node has sealed its batch earlier, so a delay that all lanes share
//! causes no resend. "Certified" is no news, so a stall costs one message for each late request.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dimora_types::{NodeMessage, Refusal, RequestStage, RequestTag, Submitter};

use crate::api::ConnectionId;
use crate::gauge::Gauge;
use crate::index::{RequestIndex, RequestKey};

/// A lookup without news is answered after this long, and the client asks again.
const TIMEOUT: Duration = Duration::from_secs(3);

/// A member may have as many tags in open lookups as are still free.
const MAX_TAG_COUNT: usize = 1 << 20;
/// A lookup counts as this many more tags.
const LOOKUP_OVERHEAD: usize = 8;

pub struct Lookup {
    pub connection: ConnectionId,
    pub id: u64,
    pub submitter: Submitter,
    pub tags: Vec<RequestTag>,
}

impl Lookup {
    fn list_keys(&self) -> impl Iterator<Item = RequestKey> {
        self.tags.iter().map(|tag| (self.submitter, *tag))
    }

    fn has_stage(&self, stage: RequestStage, index: &RequestIndex) -> bool {
        self.list_keys().any(|key| index.get_stage(&key) == stage)
    }
}

pub struct Lookups {
    /// By serial number, with the time of arrival.
    open: BTreeMap<u64, (Lookup, Duration)>,
    watchers: BTreeSet<(RequestKey, u64)>,
    member_tag_counts: BTreeMap<Submitter, usize>,
    next_serial: u64,
    /// The lookups before this one have passed their fence. A fence's id is such a serial number.
    fenced_serial: u64,
    /// The open lookups that name an absent request, and wait for their fence.
    unfenced: BTreeSet<u64>,
    needs_fence: bool,
    pub answers: Vec<(ConnectionId, NodeMessage)>,
    pub tags: Gauge,
}

impl Default for Lookups {
    fn default() -> Self {
        Self {
            open: BTreeMap::new(),
            watchers: BTreeSet::new(),
            member_tag_counts: BTreeMap::new(),
            next_serial: 0,
            fenced_serial: 0,
            unfenced: BTreeSet::new(),
            needs_fence: false,
            answers: Vec::new(),
            tags: Gauge::new("lookup_tags", MAX_TAG_COUNT),
        }
    }
}

impl Lookups {
    pub fn open_lookup(
        &mut self,
        lookup: Lookup,
        index: &RequestIndex,
        now: Duration,
    ) -> Result<(), Refusal> {
        let size = lookup.tags.len() + LOOKUP_OVERHEAD;
        let member_count = self.member_tag_counts.entry(lookup.submitter).or_default();
        if *member_count + size > self.tags.compute_member_share() {
            self.tags.hit_count += 1;
            return Err(Refusal::Overloaded);
        }
        *member_count += size;
        self.tags.usage += size;
        let serial = self.next_serial;
        self.next_serial += 1;
        if lookup.has_stage(RequestStage::Absent, index) {
            self.unfenced.insert(serial);
            self.needs_fence = true;
        }
        let has_news = lookup.has_stage(RequestStage::Executed, index);
        self.watchers
            .extend(lookup.list_keys().map(|key| (key, serial)));
        self.open.insert(serial, (lookup, now));
        if has_news {
            self.report_execution(serial, index);
        }
        Ok(())
    }

    /// Returns the id of the fence that the core must start, if one is needed or `is_forced`.
    pub fn start_fence(&mut self, is_forced: bool) -> Option<u64> {
        (std::mem::take(&mut self.needs_fence) || is_forced).then(|| {
            self.next_serial += 1;
            self.next_serial
        })
    }

    pub fn has_passed_fence(&self, id: u64) -> bool {
        id <= self.fenced_serial
    }

    pub fn handle_fence(&mut self, id: u64, index: &RequestIndex) {
        self.fenced_serial = self.fenced_serial.max(id);
        let passed: Vec<_> = self.unfenced.extract_if(..id, |_| true).collect();
        for serial in passed {
            let (lookup, _) = &self.open[&serial];
            if lookup
                .list_keys()
                .any(|key| index.get_stage(&key) != RequestStage::Certified)
            {
                self.answer_lookup(serial, Ok(index));
            }
        }
    }

    /// The requests of `keys` have got their receipts.
    pub fn handle_receipts(&mut self, keys: &[RequestKey], index: &RequestIndex) {
        let watchers = keys
            .iter()
            .flat_map(|key| self.watchers.range((*key, 0)..=(*key, u64::MAX)));
        for serial in watchers.map(|(_, serial)| *serial).collect::<BTreeSet<_>>() {
            self.report_execution(serial, index);
        }
    }

    fn report_execution(&mut self, serial: u64, index: &RequestIndex) {
        if !self.unfenced.contains(&serial) {
            self.answer_lookup(serial, Ok(index));
        }
    }

    /// Answers the lookups whose requests were certified and are absent now.
    pub fn handle_abandonment(&mut self, index: &RequestIndex) {
        let abandoned = self.open.iter().filter(|(serial, (lookup, _))| {
            !self.unfenced.contains(serial) && lookup.has_stage(RequestStage::Absent, index)
        });
        for serial in abandoned.map(|(serial, _)| *serial).collect::<Vec<_>>() {
            self.answer_lookup(serial, Ok(index));
        }
    }

    pub fn expire_lookups(&mut self, index: &RequestIndex, now: Duration) {
        while let Some((&serial, (_, opened_at))) = self.open.first_key_value()
            && now >= *opened_at + TIMEOUT
        {
            let is_fenced = !self.unfenced.contains(&serial);
            self.answer_lookup(
                serial,
                is_fenced.then_some(index).ok_or(Refusal::Overloaded),
            );
        }
    }

    pub fn refuse_lookups(&mut self, refusal: &Refusal) {
        while let Some((&serial, _)) = self.open.first_key_value() {
            self.answer_lookup(serial, Err(refusal.clone()));
        }
    }

    fn answer_lookup(&mut self, serial: u64, index: Result<&RequestIndex, Refusal>) {
        let Some((lookup, _)) = self.open.remove(&serial) else {
            return;
        };
        self.unfenced.remove(&serial);
        for key in lookup.list_keys() {
            self.watchers.remove(&(key, serial));
        }
        let size = lookup.tags.len() + LOOKUP_OVERHEAD;
        *self.member_tag_counts.entry(lookup.submitter).or_default() -= size;
        self.tags.usage -= size;
        let result = index.map(|index| {
            lookup
                .list_keys()
                .map(|key| index.get_stage(&key))
                .collect()
        });
        let message = NodeMessage::Stages {
            id: lookup.id,
            result,
        };
        self.answers.push((lookup.connection, message));
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::BankId;

    use super::*;

    /// One flooding bank is the control.
    #[test]
    fn flooding_banks_leave_another_bank_a_lookup() {
        for bank_count in [1, 20] {
            let (mut lookups, index) = (Lookups::default(), RequestIndex::default());
            let mut open_lookup = |bank, tags| {
                let lookup = Lookup {
                    connection: ConnectionId(0),
                    id: 0,
                    submitter: Submitter::Bank(BankId(bank)),
                    tags,
                };
                lookups.open_lookup(lookup, &index, Duration::ZERO)
            };
            // A lookup without tags never has news, so it stays open until `TIMEOUT`.
            for bank in 1..=bank_count {
                while open_lookup(bank, Vec::new()).is_ok() {}
            }
            let result = open_lookup(bank_count + 1, vec![RequestTag([0; 8])]);
            assert_eq!(result, Ok(()), "bank_count is {bank_count}");
            assert!(lookups.tags.usage <= MAX_TAG_COUNT + 21 * 128);
        }
    }
}
