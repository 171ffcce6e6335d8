use std::fs;

use crate::Fixture;

#[test]
fn preloaded_ids_of_all_ages_pay_nothing_across_a_cold_restart_and_a_rebuilt_index() {
    let keys = "event = [
        { at_s = 0, kind = 'bank_fault', payers = [1, 2], mode = 'old_ids' },
        { at_s = 1, until_s = 1.5, kind = 'kill', nodes = ['all'] },
        { at_s = 1.2, kind = 'drop_cache', nodes = ['all'] },
        { at_s = 1.2, kind = 'reduce_to_snapshot', nodes = [2] },
    ]";
    let fixture = Fixture::new(4, keys, "");
    let path = fixture.get_path("scenario.toml");
    let text = fs::read_to_string(&path).unwrap();
    let cluster_keys = "node_count = 4, preloaded_id_count = 3000000";
    fs::write(path, text.replace("node_count = 4", cluster_keys)).unwrap();
    let report = fixture.run_scenario("", 0);
    assert!(report["replayed_old_id_count"].as_u64().unwrap() > 100);
    for node in report["nodes"].as_array().unwrap() {
        let times_ms = node["start_to_vote_ms"].as_array().unwrap();
        assert_eq!(times_ms.len(), 1, "{node}");
    }
}
