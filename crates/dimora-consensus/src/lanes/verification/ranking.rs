//! Ranks the nodes as verifiers of each lane. The first f+1 that vote verify it.
//!
//! An ack from the owner's region or from the master primary's reaches that primary without a detour,
//! so those regions come first, and in each the node with the least load. Only a node that would
//! exceed the load limit gives way to a more distant one.
//!
//! The rankings depend only on what all nodes agree on. A node that disagrees costs a substitute.

use std::cmp::Reverse;

use dimora_types::{Committee, NodeId};

/// In thousands of signatures per second: one or two cores without SIMD. Up to this load, a detour of
/// 10 to 25 ms costs more than the imbalance.
const MIN_LOAD_LIMIT: u64 = 150;

/// Above [`MIN_LOAD_LIMIT`], the limit is this percentage of the mean load.
const LOAD_LIMIT_PERCENT: u64 = 110;

/// The master's primary counts as verifying this much more. Every request waits for its proposals, so it
/// must be the last node to run short of processor time.
const PRIMARY_EXTRA_LOAD: u64 = 120;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Location {
    OwnerRegion,
    PrimaryRegion,
    Elsewhere,
}

fn compute_mean_load(rates: &[u64], verifier_count: usize) -> u64 {
    let total_load = rates.iter().sum::<u64>() * verifier_count as u64;
    (total_load + PRIMARY_EXTRA_LOAD) / rates.len() as u64
}

/// Returns true if `rates` make the nodes' processors matter more than a short delay.
pub fn is_load_high(committee: &Committee, rates: &[u64]) -> bool {
    compute_mean_load(rates, committee.weak_quorum()) > MIN_LOAD_LIMIT
}

/// Returns a ranking of all nodes per lane, which starts with its owner. `rates` are by lane, in
/// thousands of requests per second.
pub fn rank_verifiers(committee: &Committee, primary: NodeId, rates: &[u64]) -> Vec<Vec<NodeId>> {
    let mut owners: Vec<_> = committee.nodes().collect();
    owners.sort_by_key(|owner| Reverse(rates[owner.index()]));
    let mut candidates: Vec<_> = (committee.nodes())
        .map(|owner| list_candidates(committee, owner, primary, rates[owner.index()]))
        .collect();
    let mut loads = rates.to_vec();
    loads[primary.index()] += PRIMARY_EXTRA_LOAD;

    // Every lane chooses its designated peers before any chooses a substitute. Under a high load the
    // first substitutes are often at work, so they are balanced too.
    let peer_count = committee.max_faulty();
    let substitute_steps = (peer_count..peer_count + peer_count / 2).map(|index| index..index + 1);
    for indexes in std::iter::once(0..peer_count).chain(substitute_steps) {
        let mean_load = compute_mean_load(rates, indexes.end + 1);
        let load_limit = (mean_load * LOAD_LIMIT_PERCENT / 100).max(MIN_LOAD_LIMIT);
        // Lanes under 1,000 requests/s ignore the loads, or all of them would choose the same nodes.
        for owner in owners.iter().filter(|owner| rates[owner.index()] > 0) {
            let (rate, candidates) = (rates[owner.index()], &mut candidates[owner.index()]);
            candidates[indexes.start..].sort_by_key(|(node, location)| {
                let load = loads[node.index()];
                let excess = (load + rate).saturating_sub(load_limit);
                // Elsewhere the least loaded nodes can be the most distant, so the order stays.
                let is_near = *location != Location::Elsewhere;
                (excess, *location, is_near.then_some(load))
            });
            for (node, _) in &candidates[indexes.clone()] {
                loads[node.index()] += rate;
            }
        }
    }
    let create_ranking = |(owner, peers): (NodeId, Vec<(NodeId, Location)>)| {
        let peers = peers.into_iter().map(|(node, _)| node);
        [owner].into_iter().chain(peers).collect()
    };
    (committee.nodes().zip(candidates))
        .map(create_ranking)
        .collect()
}

/// Returns the nodes other than `owner`. Each lane starts elsewhere in a location, which spreads the
/// lanes whose rates are unknown.
fn list_candidates(
    committee: &Committee,
    owner: NodeId,
    primary: NodeId,
    rate: u64,
) -> Vec<(NodeId, Location)> {
    let peers = committee.nodes().filter(|node| *node != owner);
    let (mut near_owner, mut others): (Vec<_>, Vec<_>) =
        peers.partition(|node| committee.is_same_region(*node, owner));
    let next_index = near_owner.partition_point(|node| *node < owner);
    near_owner.rotate_left(next_index);

    let is_near_primary = |node: &NodeId| committee.is_same_region(*node, primary);
    let primary_region_size = others.iter().copied().filter(is_near_primary).count();
    // A primary that is alone in its region would verify every lane. So it takes only light lanes,
    // and only if they then need no other verifier outside their own region.
    let is_last_verifier = near_owner.len() + 1 >= committee.max_faulty();
    let prefers_primary_region = primary_region_size > 1 || (rate == 0 && is_last_verifier);
    let mut near_primary: Vec<_> = others
        .extract_if(.., |node| prefers_primary_region && is_near_primary(node))
        .collect();
    for group in [&mut near_primary, &mut others] {
        let first_index = owner.index().checked_rem(group.len());
        group.rotate_left(first_index.unwrap_or(0));
    }
    let groups = [
        (near_owner, Location::OwnerRegion),
        (near_primary, Location::PrimaryRegion),
        (others, Location::Elsewhere),
    ];
    (groups.into_iter())
        .flat_map(|(nodes, location)| nodes.into_iter().map(move |node| (node, location)))
        .collect()
}

#[cfg(test)]
mod tests {
    use dimora_types::{Digest, SecretKey};

    use super::*;

    const REFERENCE_REGIONS: &str = "aaaabbbcccddd";
    /// The lanes' shares in a run with Zipf banks, in percent.
    const SHARES: [u64; 13] = [3, 3, 10, 9, 9, 11, 5, 10, 9, 6, 8, 15, 2];

    /// Each character of `regions` is one node's region.
    fn create_committee(regions: &str) -> Committee {
        let create_node = |index: usize| {
            let key = SecretKey::from_seed([index as u8; 32]).public_key();
            (key, &regions[index..=index])
        };
        let nodes: Vec<_> = (0..regions.len()).map(create_node).collect();
        Committee::new(Digest::default(), &nodes).unwrap()
    }

    /// Returns the greatest sum of `weights`, by lane, that one node verifies.
    fn find_max_load(regions: &str, primary: u8, rates: &[u64], weights: &[u64]) -> u64 {
        let committee = create_committee(regions);
        let rankings = rank_verifiers(&committee, NodeId(primary), rates);
        let mut loads = vec![0; regions.len()];
        for (owner, mut ranking) in committee.nodes().zip(rankings) {
            assert_eq!(ranking[0], owner);
            for node in &ranking[..committee.weak_quorum()] {
                loads[node.index()] += weights[owner.index()];
            }
            ranking.sort();
            assert!(ranking.into_iter().eq(committee.nodes()));
        }
        loads.into_iter().max().unwrap()
    }

    #[test]
    fn load_is_high_at_450_000_requests_per_s_and_not_at_250_000() {
        let committee = create_committee(REFERENCE_REGIONS);
        assert!(!is_load_high(&committee, &[20; 13]));
        assert!(is_load_high(&committee, &[34; 13]));
    }

    #[test]
    fn below_the_limit_only_the_regions_of_the_owner_and_the_primary_verify() {
        let committee = create_committee(REFERENCE_REGIONS);
        for primary in committee.nodes() {
            for rates in [[0; 13], SHARES] {
                let rankings = rank_verifiers(&committee, primary, &rates);
                for (owner, ranking) in committee.nodes().zip(rankings) {
                    let is_near = |node: &NodeId| {
                        committee.is_same_region(*node, owner)
                            || committee.is_same_region(*node, primary)
                    };
                    let near_count = committee.nodes().filter(is_near).count();
                    assert!(ranking[..near_count.min(5)].iter().all(is_near));
                }
            }
        }
    }

    #[test]
    fn below_the_limit_the_rates_do_not_move_a_lane_to_another_distant_node() {
        let committee = create_committee(REFERENCE_REGIONS);
        let [idle, busy] = [[0; 13], SHARES].map(|it| rank_verifiers(&committee, NodeId(0), &it));
        for owner in 0..4 {
            assert_eq!(busy[owner][4], idle[owner][4]);
        }
    }

    #[test]
    fn at_a_high_load_no_node_is_far_above_the_mean_of_38_percent() {
        let one_busy_lane = [45, 5, 5, 5, 5, 5, 5, 5, 4, 4, 4, 4, 4];
        for regions in [REFERENCE_REGIONS, "abcdefghijklm", "aaaaaaaaaaaaa"] {
            for primary in 0..13 {
                for (shares, limit_percent) in [(SHARES, 45), (one_busy_lane, 50)] {
                    let rates = shares.map(|share| share * 5);
                    let percent = find_max_load(regions, primary, &rates, &shares);
                    assert!(
                        percent <= limit_percent,
                        "{percent}% in {regions}, {primary}"
                    );
                }
            }
        }
    }

    #[test]
    fn at_a_high_load_the_first_two_substitutes_are_spread_too() {
        let committee = create_committee(REFERENCE_REGIONS);
        for primary in committee.nodes() {
            let rankings = rank_verifiers(&committee, primary, &SHARES.map(|it| it * 7));
            // The means are 46 and 54%.
            for (verifier_count, limit_percent) in [(6, 56), (7, 65)] {
                let mut percents = [0; 13];
                for (ranking, share) in rankings.iter().zip(SHARES) {
                    for node in &ranking[..verifier_count] {
                        percents[node.index()] += share;
                    }
                }
                let is_balanced = percents.iter().all(|it| *it <= limit_percent);
                assert!(is_balanced, "{percents:?} with primary {primary}");
            }
        }
    }

    #[test]
    fn primary_verifies_less_than_the_mean_at_any_high_load() {
        for regions in [REFERENCE_REGIONS, "abcdefghijklm", "aaaaaaaaaaaaa"] {
            let committee = create_committee(regions);
            for (primary, factor) in committee.nodes().zip([2, 3, 5].iter().cycle()) {
                let rankings = rank_verifiers(&committee, primary, &SHARES.map(|it| it * factor));
                let verified_shares = (rankings.iter().zip(SHARES))
                    .filter(|(ranking, _)| ranking[..5].contains(&primary));
                let percent: u64 = verified_shares.map(|(_, share)| share).sum();
                assert!(percent <= 25, "{percent}% in {regions}, {primary}");
            }
        }
    }

    #[test]
    fn with_one_node_per_region_every_node_verifies_as_many_busy_lanes() {
        for (primary, rates) in (0..13).zip([[0; 13], [1; 13]].iter().cycle()) {
            assert_eq!(find_max_load("abcdefghijklm", primary, rates, &[1; 13]), 5);
        }
        assert_eq!(find_max_load("abcd", 0, &[1; 4], &[1; 4]), 2);
    }
}
