//! A cluster file that is stale or edited misleads nobody, and catches up by itself.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt as _;
use std::path::PathBuf;
use std::sync::Arc;

use dimora_node::{Hooks, Node, NodeConfig};
use dimora_types::{ClusterFile, ClusterSpec, NodeMessage, SignedCommand};
use serde_json::Value;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::administration::commands::{CLUSTER, create_command, execute_command, run_as_operator};
use crate::fixture::{Fixture, wait_until};

fn show_cluster(fixture: &Fixture, name: &str) -> Value {
    fixture
        .run(&format!("cluster show --json --cluster {name}"))
        .expect_json(0)
}

fn generate_key(fixture: &Fixture, name: &str) {
    fixture
        .run(&format!("keygen --output {name}"))
        .expect_code(0);
}

#[test]
fn a_submission_with_a_stale_file_leaves_no_gap() {
    let cluster = Fixture::start_cluster(4);
    let genesis = "# Compared with Bank B.\n".to_owned() + &cluster.read_file("cluster.toml");
    execute_command(&cluster, "suspend-bank --bank bank-2").expect_code(0);
    execute_command(&cluster, "resume-bank --bank bank-2").expect_code(0);
    let name = create_command(&cluster, "suspend-bank --bank bank-3");
    for operator in [1, 2] {
        run_as_operator(&cluster, operator, &format!("sign {name}")).expect_code(0);
    }
    cluster.write_file("stale.toml", &genesis);
    let submit = format!("admin submit {name} --cluster stale.toml --key operators/operator-1.key");
    cluster
        .run(&format!("{submit} --keep-cluster-file"))
        .expect_code(0);
    assert_eq!(cluster.read_file("stale.toml"), genesis);
    cluster.run(&submit).expect_code(0);

    let text = cluster.read_file("stale.toml");
    assert!(text.starts_with(&genesis));
    let mut spec: ClusterSpec = toml::from_str(&text).unwrap();
    assert!(spec.updates.iter().map(|it| it.command.sequence).eq(1..=3));
    assert_ne!(
        show_cluster(&cluster, "cluster.toml"),
        show_cluster(&cluster, "stale.toml")
    );
    let updated = cluster
        .run(&format!("cluster update --json {CLUSTER}"))
        .expect_json(0);
    assert_eq!(updated, show_cluster(&cluster, "stale.toml"));
    assert_eq!(updated["update_sequence"], 3);

    spec.updates.drain(..2);
    cluster.write_file("gap.toml", &toml::to_string(&spec).unwrap());
    (cluster.run("cluster show --cluster gap.toml"))
        .expect_error(2, "an earlier update is missing");
}

#[test]
fn an_entry_node_cannot_withhold_an_update_from_a_single_command() {
    let cluster = Fixture::start_cluster(4);
    let genesis = cluster.read_file("cluster.toml");
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    wait_until("every node has stored the update", || {
        (0..4).all(|node| {
            cluster
                .get_path(&format!("node-{node}/data/cluster-updates"))
                .exists()
        })
    });
    cluster.run("local stop --dir .").expect_code(0);
    let _nodes = [0, 1, 2, 3].map(|node| {
        let path = cluster.get_path(&format!("node-{node}/node.toml"));
        let mut hooks = Hooks::default();
        if node == 0 {
            let is_sent = |message: &NodeMessage| !matches!(message, NodeMessage::Updates(_));
            hooks.response_filter = Arc::new(move |message| Some(message).filter(is_sent));
        }
        Node::start(NodeConfig::load(&path).unwrap(), hooks).unwrap()
    });
    wait_until("all 4 nodes vote", || {
        cluster.get_status()["voting_node_count"] == 4
    });
    // Node 1 is a correct entry node, and node 0 withholds.
    for node in [1, 0] {
        cluster.write_file("stale.toml", &genesis);
        let access = "--cluster stale.toml --key banks/bank-1.key --timeout 60s";
        (cluster.run(&format!("account balance {access} --region region-{node}"))).expect_code(0);
        let shown = show_cluster(&cluster, "stale.toml");
        assert_eq!(shown["update_sequence"], 1, "entry node {node}");
    }
}

#[test]
fn a_cancelled_registration_does_not_name_the_payee() {
    let cluster = Fixture::start_cluster(4);
    for name in ["gamma.key", "beta.key"] {
        generate_key(&cluster, name);
    }
    let name = create_command(
        &cluster,
        "register-bank --name Gamma --public-key gamma.key.pub",
    );
    for operator in [1, 2] {
        run_as_operator(&cluster, operator, &format!("sign {name}")).expect_code(0);
    }
    let document: Value = serde_json::from_str(&cluster.read_file(&name)).unwrap();
    let cancelled: SignedCommand = serde_json::from_value(document["command"].clone()).unwrap();
    let mut spec: ClusterSpec = toml::from_str(&cluster.read_file("cluster.toml")).unwrap();
    spec.updates.push(cancelled.into());
    fs::remove_file(cluster.get_path(&name)).unwrap();
    execute_command(
        &cluster,
        "register-bank --name Beta --public-key beta.key.pub",
    )
    .expect_code(0);

    cluster.write_file("edited.toml", &toml::to_string(&spec).unwrap());
    let shown = show_cluster(&cluster, "edited.toml");
    assert_eq!(
        [&shown["bank_count"], &shown["unproven_update_count"]],
        [3, 1]
    );
    let send = "transfer send --amount 1 --cluster edited.toml --key banks/bank-1.key --to";
    cluster
        .run(&format!("{send} Gamma"))
        .expect_error(2, "unknown bank");
    cluster.run(&format!("{send} Beta")).expect_code(0);
    assert_eq!(
        show_cluster(&cluster, "edited.toml"),
        show_cluster(&cluster, "cluster.toml")
    );
}

#[test]
fn a_stale_file_that_is_read_only_still_pays_the_registered_branch() {
    let cluster = Fixture::start_cluster(4);
    let genesis = cluster.read_file("cluster.toml");
    cluster.write_file("stale.toml", &genesis);
    fs::set_permissions(
        cluster.get_path("stale.toml"),
        Permissions::from_mode(0o444),
    )
    .unwrap();
    generate_key(&cluster, "banks/bank-4.key");
    let action = "register-bank --name Branch --bic DIMOZZ02LON --public-key banks/bank-4.key.pub";
    crate::administration::commands::execute_with_consent(&cluster, action, 2);

    let suspend = "--sequence 2 -o suspend.json suspend-bank --bank DIMOZZ02LON";
    (cluster.run(&format!("admin create --cluster stale.toml {suspend}")))
        .expect_error(2, "is not in the cluster file");
    let send =
        "transfer send --to DIMOZZ02LON --amount 7 --cluster stale.toml --key banks/bank-1.key";
    cluster.run(send).expect_code(0);
    assert_eq!(cluster.get_balance(4), "7.00");
    (cluster.run("cluster update --cluster stale.toml")).expect_error(2, "it is read-only");
    assert_eq!(cluster.read_file("stale.toml"), genesis);
}

/// Returns the address of a proxy to `target` that closes each connection while the file at `path`
/// has no update.
fn start_gated_proxy(runtime: &Runtime, target: String, path: PathBuf) -> String {
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    runtime.spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            if fs::read_to_string(&path).unwrap().contains("[[update]]") {
                let mut node = TcpStream::connect(&target).await.unwrap();
                tokio::spawn(async move { copy_bidirectional(&mut socket, &mut node).await });
            }
        }
    });
    address
}

/// As on a full downlink, only one node answers until the client has the updates.
#[test]
fn update_asks_the_nodes_again_once_it_has_stored_their_updates() {
    let cluster = Fixture::start_cluster(4);
    let mut text = cluster.read_file("cluster.toml");
    let runtime = Runtime::new().unwrap();
    for node in &ClusterFile::from_toml(&text).unwrap().nodes()[1..] {
        let (address, path) = (node.address.to_string(), cluster.get_path("stale.toml"));
        let proxy_address = start_gated_proxy(&runtime, address.clone(), path);
        text = text.replace(&format!("{address:?}"), &format!("{proxy_address:?}"));
    }
    crate::administration::commands::execute_command(&cluster, "suspend-bank --bank bank-3")
        .expect_code(0);
    let update = "cluster update --json --timeout 60s --cluster stale.toml";
    wait_until("one run stores node 0's update", || {
        cluster.write_file("stale.toml", &text);
        let run = cluster.run(update);
        let is_stored = cluster.read_file("stale.toml") != text;
        if is_stored {
            assert_eq!(run.expect_json(0)["update_sequence"], 1);
        }
        is_stored
    });
}

#[test]
fn init_reads_a_spreadsheet_and_never_repeats_an_id() {
    let fixture = Fixture::new();
    let mut nodes = "\u{feff}Public_Key;Address;Region\r\n".to_owned();
    for index in 0..4 {
        generate_key(&fixture, &format!("node-{index}.key"));
        nodes += &format!("node-{index}.key.pub;127.0.0.1:740{index};region-{index}\r\n");
    }
    for name in ["bank.key", "other.key", "operator.key"] {
        generate_key(&fixture, name);
    }
    fixture.write_file("nodes.csv", &nodes);
    let banks =
        "name;public_key;balances\r\nNord, Süd;bank.key.pub;\"10.00 EUR;5.00 USD\"\r\n;;\r\n";
    fixture.write_file("banks.csv", banks);
    let init = "cluster init --json --name a --nodes nodes.csv --banks banks.csv --operator operator.key.pub";
    let [first, second] =
        ["a", "b"].map(|name| fixture.run(&format!("{init} -o {name}")).expect_json(0));
    assert_ne!(first["cluster_id"], second["cluster_id"]);
    let spec: ClusterSpec = toml::from_str(&fixture.read_file("a")).unwrap();
    assert_eq!(
        (spec.banks[0].name.as_str(), spec.banks[0].balances.len()),
        ("Nord, Süd", 2)
    );

    let twins = "name,public_key\nSociété,bank.key.pub\nSOCIÉTÉ,other.key.pub\n";
    fixture.write_file("banks.csv", twins);
    fixture
        .run(&format!("{init} -o c"))
        .expect_error(2, "can be mistaken for");

    // Without the quotes, the second amount would be a credit limit or would be lost.
    for header in ["balances", "balances;credit_limits"] {
        fixture.write_file(
            "banks.csv",
            &format!("name;public_key;{header}\nA;bank.key.pub;10.00 EUR;5.00 USD;\n"),
        );
        fixture
            .run(&format!("{init} -o c"))
            .expect_error(2, "banks.csv");
    }
}

#[test]
fn foreign_locks_block_no_command() {
    let fixture = Fixture::start_cluster(4);
    let old_text = fixture.read_file("cluster.toml");
    execute_command(&fixture, "suspend-bank --bank bank-3").expect_code(0);
    for (locked_name, is_updated) in [(".", true), ("old.toml", false)] {
        fixture.write_file("old.toml", &old_text);
        let lock = std::fs::File::open(fixture.get_path(locked_name)).unwrap();
        lock.lock_shared().unwrap();
        let run = fixture.run("account balance --cluster old.toml --key banks/bank-1.key");
        let stderr = run.expect_code(0).stderr;
        assert_eq!(fixture.read_file("old.toml") != old_text, is_updated);
        assert_eq!(
            stderr.contains("has held its lock"),
            !is_updated,
            "{stderr}"
        );
    }
}
