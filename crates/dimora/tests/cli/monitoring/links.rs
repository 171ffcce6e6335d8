//! The links' figures in `status` and in the metrics.

use crate::administration::commands::CLUSTER;
use crate::administration::quorum_checks::read_metrics;
use crate::fixture::{Fixture, wait_until};

#[test]
fn status_and_metrics_show_every_link() {
    let cluster = Fixture::start_cluster(4);
    let mut links = Vec::new();
    wait_until("all 12 links are listed", || {
        let run = cluster.run(&format!("status {CLUSTER} --links --json"));
        links = run.expect_json(0)["links"].as_array().unwrap().clone();
        links.len() == 12
    });
    assert_eq!([&links[4]["node"], &links[4]["peer"]], [1, 2]);
    assert!(
        links
            .iter()
            .all(|it| it["round_trip_us"].as_u64() > Some(0))
    );
    let name = links[0]["congestion_control"].as_str().unwrap();

    let text = cluster
        .run(&format!("status {CLUSTER} --links"))
        .expect_code(0)
        .stdout;
    let (_, table) = text.split_once("congestion control\n").unwrap();
    assert!(
        table.starts_with("   0     1  ") && table.contains(name),
        "{table}"
    );
    let metrics = read_metrics(&cluster, 0);
    for series in [
        "round_trip_seconds{peer=\"3\"} ",
        "loss_ratio{peer=\"3\"} ",
        &format!("congestion_control_info{{peer=\"3\",name=\"{name}\"}} 1"),
    ] {
        assert!(
            metrics.contains(&format!("\ndimora_link_{series}")),
            "{series}"
        );
    }
}
