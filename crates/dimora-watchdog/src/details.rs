//! Merges the findings' delays and request hashes into a verdict. Each result needs f+1 findings.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use dimora_types::{BankId, Digest, Finding, RequestHash};

use crate::verdict::Verdict;

impl Verdict {
    /// Returns whether the request was in a held batch, or `None` if the evidence does not say.
    pub fn is_request_held(&self, request_digest: Digest) -> Option<bool> {
        let is_listed = self.held_requests.contains(&request_digest.into());
        (is_listed || self.has_all_requests).then_some(is_listed)
    }
}

/// `verdict.banks` must be set. A finding that repeats a bank or a request counts once for it.
pub fn add_details<'a>(
    findings: impl Iterator<Item = &'a Finding> + Clone,
    required_count: usize,
    verdict: &mut Verdict,
) {
    let detailed = findings.filter_map(|it| Some((&it.banks, it.details.as_ref()?)));
    let mut delays_ms: BTreeMap<BankId, Vec<u16>> = BTreeMap::new();
    let mut witness_counts: BTreeMap<RequestHash, usize> = BTreeMap::new();
    for (banks, details) in detailed.clone() {
        for (bank, delay_ms) in BTreeMap::from_iter(banks.iter().zip(&details.bank_delays_ms)) {
            delays_ms.entry(*bank).or_default().push(*delay_ms);
        }
        for hash in BTreeSet::from_iter(&details.held_requests) {
            *witness_counts.entry(*hash).or_default() += 1;
        }
    }
    if !delays_ms.is_empty() {
        let find_delay_ms = |bank| {
            let delays_ms = delays_ms.get_mut(bank)?;
            delays_ms.sort_unstable_by_key(|delay_ms| Reverse(*delay_ms));
            delays_ms.get(required_count - 1).copied()
        };
        verdict.bank_delays_ms = verdict.banks.iter().map(find_delay_ms).collect();
    }
    witness_counts.retain(|_, count| *count >= required_count);
    let complete = detailed.filter(|(_, details)| {
        details.has_all_requests
            && details
                .held_requests
                .iter()
                .all(|hash| witness_counts.contains_key(hash))
    });
    verdict.has_all_requests = complete.count() >= required_count;
    verdict.held_requests = witness_counts.into_keys().collect();
}
