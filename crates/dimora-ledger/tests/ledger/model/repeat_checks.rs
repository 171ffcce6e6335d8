//! The model's markers and guards: a restatement of "Repeat checks" in docs/ledger.md.

use std::collections::BTreeMap;

use dimora_types::ConflictReason::*;
use dimora_types::TransferStatus::*;
use dimora_types::*;

/// The outcome of a transfer, and the latest time from which its id window runs.
#[derive(Clone, Copy)]
pub struct Writer {
    pub status: TransferStatus,
    pub height: Height,
    pub window_start: u64,
}

type GuardKey = (BankId, [u8; 16]);
type Guards = BTreeMap<GuardKey, ([u8; 8], Writer)>;

#[derive(Clone, Default)]
pub struct ModelChecks {
    markers: BTreeMap<TransferKey, Writer>,
    guards: Guards,
    permanent_guards: Guards,
    /// The reservations that have written each guard, and are not released.
    pending_counts: BTreeMap<GuardKey, u32>,
    /// The rejection that has last made each guard void.
    releases: BTreeMap<GuardKey, Writer>,
}

impl Writer {
    fn build_conflict(&self, reason: ConflictReason) -> TransferResult {
        let status = self.status.as_outcome();
        let status = status.map_or(self.status, |first| CheckConflict(reason, first));
        TransferResult {
            is_duplicate: true,
            ..TransferResult::new(status, self.height)
        }
    }
}

/// `is_counted` says whether a guard with this `window_start` counts for the transfer.
impl ModelChecks {
    pub fn find_marker(&self, key: &TransferKey) -> Option<TransferResult> {
        Some(self.markers.get(key)?.build_conflict(IdReused))
    }

    /// Returns the answer of the marker, unless `recent` is the outcome of the marker's own transfer.
    pub fn answer_from_marker(
        &mut self,
        key: &TransferKey,
        recent: Option<Writer>,
    ) -> Option<TransferResult> {
        let marker = self.markers.get_mut(key)?;
        let conflict = marker.build_conflict(IdReused);
        let Some(recent) = recent else {
            return Some(conflict);
        };
        let recent_conflict = recent.build_conflict(IdReused);
        match (conflict.status.first_status(), recent.status) {
            _ if (recent.status, recent.height) == (marker.status, marker.height) => None,
            (Some(Pending | Rejected(_)), Settled) => {
                (marker.status, marker.height) = (recent_conflict.status, recent.height);
                Some(recent_conflict)
            }
            (Some(Rejected(_)), Pending) => Some(recent_conflict),
            _ => Some(conflict),
        }
    }

    /// Returns the conflict of `key` with the guard under `guard_key`, unless that is still pending. A marker
    /// with the `old` status and height takes it too.
    pub fn update_conflict(
        &mut self,
        key: &TransferKey,
        guard_key: [u8; 16],
        old: (TransferStatus, Height),
    ) -> Option<TransferResult> {
        let guard_key = (key.payer, guard_key);
        let writer = match self.releases.get(&guard_key) {
            Some(release) if release.height > old.1 => *release,
            release => (self.guards.get(&guard_key)).map_or_else(|| *release.unwrap(), |it| it.1),
        };
        let result = (writer.status != Pending).then(|| writer.build_conflict(SimilarId))?;
        if let Some(marker) = self.markers.get_mut(key)
            && (marker.status, marker.height) == old
        {
            (marker.status, marker.height) = (result.status, result.height);
        }
        Some(result)
    }

    /// Returns true if the guard has an outcome, and was also released in the block `height`.
    pub fn is_outcome_ambiguous(&self, guard_key: GuardKey, height: Height) -> bool {
        (self.releases.get(&guard_key)).is_some_and(|it| it.height == height)
            && (self.guards.get(&guard_key)).is_some_and(|it| it.1.status != Pending)
    }

    /// Returns the key of the first guard that is in conflict, and the result.
    pub fn find_similar_id(
        &self,
        payer: BankId,
        checks: &RepeatChecks,
        is_counted: impl Fn(u64) -> bool,
    ) -> Option<([u8; 16], TransferResult)> {
        checks.list_guards().find_map(|guard| {
            let key = (payer, guard.key);
            let recent = (self.guards.get(&key)).filter(|(_, it)| is_counted(it.window_start));
            let permanent = (self.permanent_guards.get(&key))
                .filter(|_| checks.is_undated && guard.mode != GuardMode::OnSuccess);
            let mut stored = recent.into_iter().chain(permanent);
            let (_, writer) = stored.find(|(value, _)| *value != guard.value)?;
            Some((guard.key, writer.build_conflict(SimilarId)))
        })
    }

    pub fn write_guards(
        &mut self,
        payer: BankId,
        checks: &RepeatChecks,
        writer: Writer,
        ends_reservation: bool,
        is_counted: impl Fn(u64) -> bool,
    ) {
        let guards = (checks.list_guards()).filter(|it| it.mode != GuardMode::CheckOnly);
        let is_written =
            |it: &&Guard| it.mode == GuardMode::AnyOutcome || writer.status.is_success();
        for guard in guards
            .clone()
            .filter(|_| ends_reservation && writer.status != Settled)
        {
            let key = (payer, guard.key);
            if let Some((value, stored)) = self.guards.get_mut(&key)
                && (*value, stored.status) == (guard.value, Pending)
                && is_counted(stored.window_start)
            {
                let pending_count = self.pending_counts.entry(key).or_default();
                *pending_count -= 1;
                if *pending_count == 0 && is_written(&guard) {
                    (stored.status, stored.height) = (writer.status, writer.height);
                } else if *pending_count == 0 {
                    self.guards.remove(&key);
                    self.releases.insert(key, writer);
                }
            }
        }
        for guard in guards.filter(is_written) {
            let key = (payer, guard.key);
            if !(self.guards.get(&key)).is_some_and(|(_, it)| is_counted(it.window_start)) {
                self.guards.remove(&key);
                self.pending_counts.remove(&key);
            }
            merge_guard(&mut self.guards, payer, guard, writer);
            if writer.status == Pending && self.guards[&key].0 == guard.value {
                *self.pending_counts.entry(key).or_default() += 1;
            }
        }
    }

    /// The guards of `checks` become permanent with the marker.
    pub fn write_marker(&mut self, key: TransferKey, checks: &RepeatChecks, writer: Writer) {
        if self.markers.contains_key(&key) {
            return;
        }
        self.markers.insert(key, writer);
        let guards = checks
            .list_guards()
            .filter(|_| !writer.status.is_conflict());
        for guard in guards.filter(|it| it.mode == GuardMode::AnyOutcome) {
            merge_guard(&mut self.permanent_guards, key.payer, guard, writer);
        }
    }
}

fn merge_guard(guards: &mut Guards, payer: BankId, guard: &Guard, writer: Writer) {
    let (value, stored) = (guards.entry((payer, guard.key))).or_insert((guard.value, writer));
    let rank = |it: &Writer| (it.status == Settled, it.status == Pending, it.height);
    if *value == guard.value {
        let window_start = stored.window_start.max(writer.window_start);
        if rank(&writer) > rank(stored) {
            *stored = writer;
        }
        stored.window_start = window_start;
    }
}

/// Returns true if two members of `chain` have one key with different values, and one writes it.
pub fn has_contradiction(chain: &[Transfer]) -> bool {
    let guards = || chain.iter().flat_map(|it| it.repeat_checks.list_guards());
    let is_contradicted = |written: &Guard| {
        guards().any(|other| other.key == written.key && other.value != written.value)
    };
    chain.len() > 1 && guards().any(|it| it.mode != GuardMode::CheckOnly && is_contradicted(it))
}
