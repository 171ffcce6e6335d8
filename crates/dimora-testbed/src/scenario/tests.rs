use std::fs;
use std::path::Path;

use super::*;

const ONE_PHASE: &str = "[[phase]]\nduration_s = 10\ntransfers_per_s = [0, 100.5]\n";

fn parse_event(keys: &str) -> Result<Scenario> {
    Scenario::parse(&format!(
        "{ONE_PHASE}[[event]]\n{}",
        keys.replace("; ", "\n")
    ))
}

fn list_times_s(keys: &str) -> Vec<(f64, Option<f64>)> {
    let scenario = parse_event(&format!("kind = 'pause'; nodes = [0]; {keys}")).unwrap();
    let convert = |it: &Occurrence| (it.start.as_secs_f64(), it.end.map(|end| end.as_secs_f64()));
    scenario.list_occurrences().iter().map(convert).collect()
}

fn count_valid_files(directory: &Path) -> usize {
    let count_entry = |path: &Path| {
        if path.is_dir() {
            return count_valid_files(path);
        }
        if let Err(error) = Scenario::parse(&fs::read_to_string(path).unwrap()) {
            panic!("{}: {error:#}", path.display());
        }
        1
    };
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let paths =
        paths.filter(|path| path.is_dir() || path.extension().is_some_and(|it| it == "toml"));
    paths.map(|path| count_entry(&path)).sum()
}

#[test]
fn every_shipped_scenario_is_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    assert!(count_valid_files(&directory) > 0);
}

#[test]
fn invalid_events_are_rejected_with_their_cause() {
    for (keys, expected_message) in [
        (
            "at_s = 1; kind = 'reboot'; nodes = [0]",
            "unknown variant `reboot`",
        ),
        (
            "at_s = 1; kind = 'kill'; nodes = [0]; ratio = 0.5",
            "unknown field `ratio`",
        ),
        (
            "at_s = 1; kind = 'traffic'; transfer_count = 1; mode = 'x'",
            "unknown field `mode`",
        ),
        ("at_s = 1; kind = 'kill'", "needs `nodes`"),
        ("kind = 'kill'; nodes = [0]", "missing field `at_s`"),
        (
            "at_s = -1; kind = 'kill'; nodes = [0]",
            "-1 is out of range",
        ),
        (
            "at_s = 2; until_s = 1; kind = 'kill'; nodes = [0]",
            "until_s must be after",
        ),
        (
            "at_s = 1; kind = 'kill'; nodes = [13]",
            "node 13 does not exist",
        ),
        (
            "at_s = 1; kind = 'kill'; nodes = ['backup:5']",
            "backup 5 does not exist",
        ),
        (
            "at_s = 1; kind = 'kill'; nodes = ['leader']",
            "unknown node selector",
        ),
        (
            "at_s = 1; kind = 'throttle'; nodes = [0]; ratio = 1.5",
            "ratio is 1.5",
        ),
        (
            "at_s = 1; kind = 'censor'; nodes = [0]; payers = [1, 2401]",
            "ends at rank 2401",
        ),
        (
            "at_s = 1; kind = 'censor'; nodes = [0]; payers = [5, 4]",
            "is not a range",
        ),
        ("at_s = 1; kind = 'traffic'", "traffic needs"),
    ] {
        let message = format!("{:#}", parse_event(keys).unwrap_err());
        assert!(message.contains(expected_message), "{keys}: {message}");
    }
}

#[test]
fn invalid_tables_are_rejected_with_their_cause() {
    for (text, expected_message) in [
        ("sead = 1", "unknown field `sead`"),
        ("[cluster]\nnode_count = 12", "expected 3f+1"),
        (
            "[network]\nnodes_per_region = [4]\nrtt_ms = [[1]]",
            "sums to 4",
        ),
        (
            "[network]\nnodes_per_region = [4, 9]\nrtt_ms = [[1]]",
            "2 rows",
        ),
        (
            "[banks]\nbatching = [{ ranks = [1, 2], size = [1, 9000] }]",
            "at most 8192",
        ),
        (
            "[network]\nnodes_per_region = [13]\nrtt_ms = [[1]]\nloss_percent = 101",
            "101 is not a percentage",
        ),
        ("[expect]\ngoodput_window_s = [2, 2]", "from below to"),
        ("[expect]\nmax_wait = 1", "unknown field `max_wait`"),
    ] {
        let message = format!(
            "{:#}",
            Scenario::parse(&format!("{text}\n{ONE_PHASE}")).unwrap_err()
        );
        assert!(message.contains(expected_message), "{text}: {message}");
    }
}

#[test]
fn events_repeat_until_their_end_or_the_end_of_the_load() {
    assert_eq!(list_times_s("at_s = 1"), [(1.0, None)]);
    assert_eq!(list_times_s("at_s = 1; lasts_s = 2"), [(1.0, Some(3.0))]);
    assert_eq!(
        list_times_s("at_s = 1; every_s = 5; lasts_s = 1"),
        [(1.0, Some(2.0)), (6.0, Some(7.0))]
    );
    assert_eq!(
        list_times_s("at_s = 0; until_s = 2; every_s = 1.5; lasts_s = 1"),
        [(0.0, Some(1.0)), (1.5, Some(2.0))]
    );
}
