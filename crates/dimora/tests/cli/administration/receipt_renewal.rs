//! `receipt renew` leaves no receipt that a revocation invalidates.

use serde_json::Value;

use crate::administration::commands::{CLUSTER, execute_command};
use crate::administration::node_replacement::replace_key;
use crate::fixture::{Fixture, wait_until};

#[test]
fn numbered_receipt_with_revoked_and_retiring_signatures_is_renewed() {
    const PATH: &str = "receipts/receipt.json.1";
    let cluster = Fixture::start_cluster(4);
    std::fs::create_dir(cluster.get_path("receipts")).unwrap();
    let send = format!("transfer send --to bank-2 --amount 1 --timeout 60s --receipt {PATH}");
    cluster.run_as_bank(1, &send).expect_code(0);
    let read_receipt = || serde_json::from_str::<Value>(&cluster.read_file(PATH)).unwrap();
    let original = read_receipt()["certificate"]["replies"].take();
    let renew = |path| {
        cluster.run(&format!(
            "receipt renew {path} --json --timeout 60s {CLUSTER}"
        ))
    };
    let revoked_node = original[0]["node"].as_u64().unwrap();
    replace_key(&cluster, revoked_node);
    wait_until("the receipt is renewed", || renew(PATH).code == 0);

    // One signature is under a revoked key, one under a key that retires, and one lasts.
    let mut receipt = read_receipt();
    let replies = receipt["certificate"]["replies"].as_array_mut().unwrap();
    replies.retain(|reply| reply["node"] != revoked_node);
    replies.truncate(2);
    let retiring_node = replies[0]["node"].clone();
    replies.push(original[0].clone());
    replies.sort_by_key(|reply| reply["node"].as_u64());
    cluster.write_file(PATH, &receipt.to_string());
    cluster
        .run(&format!("verify receipt {PATH} {CLUSTER}"))
        .expect_code(0);
    cluster
        .run(&format!("status --wait 60s {CLUSTER}"))
        .expect_code(0);
    cluster.run("keygen --output next.key").expect_code(0);
    let action = format!("set-node-key --node {retiring_node} --public-key next.key.pub");
    execute_command(&cluster, &action).expect_code(0);
    assert_eq!(renew("receipts").expect_json(0)["renewed_count"], 1);
}

#[test]
fn later_failure_does_not_hide_an_altered_receipt() {
    let cluster = Fixture::start_cluster(4);
    let send = "transfer send --to bank-2 --amount 1 --timeout 60s --receipt altered.json";
    cluster.run_as_bank(1, send).expect_code(0);
    let mut receipt: Value = serde_json::from_str(&cluster.read_file("altered.json")).unwrap();
    receipt["certificate"]["header"]["height"] = 1_000_000.into();
    cluster.write_file("altered.json", &receipt.to_string());
    // `archive/link` leads to the receipt's directory, which has a link to itself.
    for name in ["archive", "volume"] {
        std::fs::create_dir(cluster.get_path(name)).unwrap();
        let link = cluster.get_path(&format!("{name}/link"));
        std::os::unix::fs::symlink("../volume", link).unwrap();
    }
    cluster.write_file("volume/altered.json", &receipt.to_string());
    for (paths, code, failure_count) in [
        ("archive", 1, 1),
        ("missing.json", 2, 1),
        ("altered.json missing.json", 1, 2),
        ("missing.json altered.json", 1, 2),
    ] {
        let run = cluster.run(&format!(
            "receipt renew {paths} --json --timeout 60s {CLUSTER}"
        ));
        let failures = run.expect_json(code)["failures"].take();
        assert_eq!(failures.as_array().unwrap().len(), failure_count);
    }
}
