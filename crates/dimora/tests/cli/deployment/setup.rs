//! The steps of the operator's guide: `keygen`, `cluster init`, `node init`, `node run` and `cluster found`.

use std::os::unix::fs::PermissionsExt as _;
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{Fixture, allocate_ports};

const INIT: &str = "cluster init --name test --nodes nodes.csv --banks banks.csv \
    --operator operator.key.pub --json";

pub struct NodeGuard(pub Child);

impl Drop for NodeGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns the fixture and the first of 8 free ports.
fn create_member_files(regions: [&str; 4]) -> (Fixture, u16) {
    let (fixture, base_port) = (Fixture::new(), allocate_ports(8));
    std::fs::create_dir(fixture.get_path("banks")).unwrap();
    for name in [
        "n0",
        "n1",
        "n2",
        "n3",
        "banks/bank-1",
        "banks/bank-2",
        "operator",
    ] {
        fixture
            .run(&format!("keygen --output {name}.key"))
            .expect_code(0);
    }
    let rows: String = (regions.iter().zip(0..))
        .map(|(region, index)| {
            format!(
                "n{index}.key.pub,127.0.0.1:{},{region}\n",
                base_port + index
            )
        })
        .collect();
    fixture.write_file("nodes.csv", &format!("public_key,address,region\n{rows}"));
    let banks = format!(
        "name,public_key,bic,balances\nA,banks/bank-1.key.pub,,100.00 EUR; 5 JPY\nB,{},BBBBDEFF,\n",
        fixture.read_file("banks/bank-2.key.pub").trim()
    );
    fixture.write_file("banks.csv", &banks);
    (fixture, base_port)
}

#[test]
fn owners_deploy_a_cluster_from_public_keys() {
    let (fixture, base_port) = create_member_files(["a", "b", "c", "d"]);
    assert_eq!(
        fixture
            .get_path("n0.key")
            .metadata()
            .unwrap()
            .permissions()
            .mode()
            & 0o777,
        0o600
    );
    let run = fixture.run(INIT);
    assert_eq!(run.stderr, "");
    let cluster_id = run.expect_json(0)["cluster_id"].clone();

    let nodes = [0, 1, 2, 3].map(|index| {
        let http = format!("127.0.0.1:{}", base_port + 4 + index);
        let options = format!("--key n{index}.key --dir n{index} --http {http} --json");
        let report = fixture
            .run(&format!("node init --cluster cluster.toml {options}"))
            .expect_json(0);
        assert_eq!(
            (&report["node"], &report["cluster_id"]),
            (&index.into(), &cluster_id)
        );
        let mut command = fixture.build_command(&format!("node run --config n{index}/node.toml"));
        NodeGuard(
            command
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    });
    fixture
        .run("cluster found --cluster cluster.toml --key operator.key")
        .expect_code(0);
    fixture
        .run("status --cluster cluster.toml --wait 60s")
        .expect_code(0);
    fixture
        .run_as_bank(1, "transfer send --to BBBBDEFF --amount 12.50")
        .expect_code(0);
    assert_eq!(fixture.get_balance(2), "12.50");

    for mut node in nodes {
        kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
        assert!(node.0.wait().unwrap().success());
    }
    fixture.write_file(
        "n0/node.toml",
        &format!("colour = 1\n{}", fixture.read_file("n0/node.toml")),
    );
    fixture
        .run("node run --config n0/node.toml")
        .expect_error(2, "colour");
}

#[test]
fn cluster_init_warns_about_a_region_with_more_than_f_nodes() {
    let (fixture, _) = create_member_files(["a", "b", "b", "c"]);
    fixture
        .run(INIT)
        .expect_error(0, "region \"b\" has 2 nodes");
    fixture
        .run(INIT)
        .expect_error(2, "cannot write cluster.toml");
    let init = "node init --cluster cluster.toml --key operator.key --dir node";
    fixture
        .run(init)
        .expect_error(2, "no node with the public key");
}

#[test]
fn cluster_init_names_the_cause_of_a_bad_member_list() {
    let (fixture, _) = create_member_files(["a", "b", "c", "d"]);
    for (name, original, replacement, cause) in [
        (
            "nodes.csv",
            "n1.key.pub",
            "n1.key",
            "row 3: ./n1.key is a secret key",
        ),
        (
            "nodes.csv",
            "n1.key.pub",
            "n0.key.pub",
            "nodes 0 and 1 have the same key",
        ),
        ("nodes.csv", "127.0.0.1:", "", "is not host:port"),
        ("nodes.csv", "region", "zone", "zone"),
        ("banks.csv", "100.00", "100.001", "row 2: balances"),
        ("banks.csv", "BBBBDEFF", "B1", "is not a BIC"),
    ] {
        let content = fixture.read_file(name);
        fixture.write_file(name, &content.replace(original, replacement));
        fixture.run(INIT).expect_error(2, cause);
        fixture.write_file(name, &content);
    }
    fixture
        .run(&format!("{INIT} --threshold 2"))
        .expect_error(2, "threshold");
    assert!(!fixture.get_path("cluster.toml").exists());
}

#[test]
fn repeated_keygen_writes_a_missing_public_key_and_keeps_the_secret_key() {
    let fixture = Fixture::new();
    fixture.run("keygen --output a.key").expect_code(0);
    let read_files = || ["a.key", "a.key.pub"].map(|name| fixture.read_file(name));
    let expected = read_files();
    std::fs::remove_file(fixture.get_path("a.key.pub")).unwrap();
    fixture
        .run("keygen --output a.key")
        .expect_error(2, "a.key exists");
    assert_eq!(read_files(), expected);
}

#[test]
fn init_prints_the_values_that_it_has_read() {
    let (fixture, _) = create_member_files(["a", "b", "c", "d"]);
    let init = INIT.replace(" --json", "");
    (fixture.run(&format!("{init} --id-window 3m"))).expect_error(2, "minutes or months");
    let run = fixture
        .run(&format!("{init} --id-window 90days"))
        .expect_code(0);
    for line in [
        "Id window  90 days",
        "Opening    balances 100.00 EUR, 5 JPY; credit limits none",
        "  A: BIC none; member id none; balances 100.00 EUR, 5 JPY; credit limits none",
        "  B: BIC BBBBDEFF; member id none; balances none; credit limits none",
    ] {
        assert!(run.stdout.lines().any(|it| it == line), "{run:?}");
    }
    let report = (fixture.run("cluster show --cluster cluster.toml --json")).expect_json(0);
    assert_eq!(report["opening_balances"]["EUR"], "100.00");

    let banks = fixture
        .read_file("banks.csv")
        .replace(",,100.00", ",100.00");
    fixture.write_file("banks.csv", &banks);
    (fixture.run(&format!("{init} --output other.toml"))).expect_error(2, "the row has 3 cells");
}
