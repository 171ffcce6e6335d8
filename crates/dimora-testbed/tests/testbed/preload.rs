use std::fs;

use crate::Fixture;

fn replay_preloaded_ids_across_a_cold_restart(bank_keys: &str) {
    let keys = "event = [
        { at_s = 0, kind = 'bank_fault', payers = [1, 2], mode = 'old_ids' },
        { at_s = 0.5, every_s = 0.5, kind = 'drop_cache', nodes = ['all'] },
        { at_s = 1, until_s = 1.7, kind = 'kill', nodes = ['all'] },
    ]";
    assert!(count_replayed_ids(keys, bank_keys) > 100);
}

fn count_replayed_ids(keys: &str, bank_keys: &str) -> u64 {
    let fixture = Fixture::new(4, keys, bank_keys);
    let path = fixture.get_path("scenario.toml");
    let text = fs::read_to_string(&path).unwrap();
    let cluster_keys = "node_count = 4, preloaded_id_count = 200000";
    fs::write(path, text.replace("node_count = 4", cluster_keys)).unwrap();
    let report = fixture.run_scenario("", 0);
    report["replayed_old_id_count"].as_u64().unwrap()
}

/// The nodes price an old id as cold until they have read some, so they hold the first of these requests.
#[test]
fn large_requests_of_old_ids_are_answered_while_a_node_is_down() {
    let keys = "event = [
        { at_s = 0, kind = 'kill', nodes = [3] },
        { at_s = 0, kind = 'bank_fault', payers = [1, 1], mode = 'old_ids' },
        { at_s = 0, until_s = 2, kind = 'traffic', payers = [1, 1], transfers_per_s = 4000, size = 1000 },
    ]";
    assert!(count_replayed_ids(keys, "ids = 'time_ordered'") >= 1000);
}

#[test]
fn preloaded_random_ids_pay_nothing_across_a_cold_restart() {
    replay_preloaded_ids_across_a_cold_restart("ids = 'random'");
}

#[test]
fn preloaded_time_ordered_ids_pay_nothing_across_a_cold_restart() {
    replay_preloaded_ids_across_a_cold_restart("ids = 'time_ordered'");
}
