//! `node.toml` and the files that it names.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use dimora_ledger::testing::TestCluster;
use dimora_node::{ConfigError, NodeConfig};
use dimora_storage::Retention;
use dimora_types::{NodeId, SecretKey};
use tempfile::TempDir;

use crate::fixture::{get_bank_key, get_node_key};

const REQUIRED_KEYS: &str =
    "cluster_file = 'cluster.toml'\nkey_file = 'node.key'\ndata_directory = 'data'\n";

fn load_config(text: &str, key: &SecretKey, key_mode: u32) -> Result<NodeConfig, ConfigError> {
    let directory = TempDir::new().unwrap();
    let get_path = |name| directory.path().join(name);
    fs::write(
        get_path("cluster.toml"),
        TestCluster::new(4, 1).file.to_toml(),
    )
    .unwrap();
    fs::write(get_path("node.key"), key.to_text()).unwrap();
    fs::set_permissions(get_path("node.key"), Permissions::from_mode(key_mode)).unwrap();
    fs::write(get_path("node.toml"), text).unwrap();
    let config = NodeConfig::load(&get_path("node.toml"))?;
    assert_eq!(config.data_directory, get_path("data"));
    Ok(config)
}

#[test]
fn three_paths_suffice_and_http_stays_on_loopback() {
    let config = load_config(REQUIRED_KEYS, &get_node_key(2), 0o600).unwrap();
    assert_eq!(config.node, NodeId(2));
    assert_eq!(config.listen_address, config.cluster.nodes()[2].address);
    assert!(config.http_address.unwrap().ip().is_loopback());
}

#[test]
fn optional_keys_override_the_defaults() {
    let text = format!("{REQUIRED_KEYS}catch_up_mib_per_s = 3\n[bank_limits]\nreads_per_s = 7\n");
    let config = load_config(&text, &get_node_key(2), 0o400).unwrap();
    assert_eq!(
        (
            config.catch_up_bytes_per_s,
            config.bank_limits.reads_per_s.get()
        ),
        (3 << 20, 7)
    );
}

#[test]
fn errors_name_their_cause() {
    let append = |line: &str| format!("{REQUIRED_KEYS}{line}");
    let cases = [
        (
            append("listen = 'x'"),
            get_node_key(0),
            0o600,
            "unknown field `listen`",
        ),
        (
            append("[bank_limits]\nwrites = 1"),
            get_node_key(0),
            0o600,
            "unknown field `writes`",
        ),
        (
            append("client_thread_count = 0"),
            get_node_key(0),
            0o600,
            "nonzero",
        ),
        (
            append("verifier_thread_count = 0"),
            get_node_key(0),
            0o600,
            "nonzero",
        ),
        (
            String::new(),
            get_node_key(0),
            0o600,
            "missing field `cluster_file`",
        ),
        (
            REQUIRED_KEYS.replace("node.key", "absent.key"),
            get_node_key(0),
            0o600,
            "absent.key",
        ),
        (
            REQUIRED_KEYS.replace("cluster.toml", "node.toml"),
            get_node_key(0),
            0o600,
            "cluster file",
        ),
        (append(""), get_node_key(0), 0o644, "has mode 644"),
        (
            append(""),
            get_bank_key(1),
            0o600,
            "no node with the public key",
        ),
    ];
    for (text, key, key_mode, expected) in cases {
        let message = load_config(&text, &key, key_mode)
            .err()
            .unwrap()
            .to_string();
        assert!(
            message.contains(expected),
            "expected `{expected}` in `{message}`"
        );
    }
}

#[test]
fn nothing_is_deleted_unless_pruning_has_an_explicit_size() {
    let load = |table: &str| {
        let text = format!("{REQUIRED_KEYS}[storage]\n{table}");
        load_config(&text, &get_node_key(0), 0o600).map(|config| config.retention)
    };
    assert_eq!(load("").unwrap(), Retention::KeepAll);
    assert_eq!(
        load("archive_directory = 'old'").unwrap(),
        Retention::Archive {
            local_segment_count: 800
        }
    );
    assert_eq!(
        load("prune = true\nlocal_log_mib = 256").unwrap(),
        Retention::Prune {
            local_segment_count: 2
        }
    );
    for table in [
        "prune = true",
        "local_log_mib = 9",
        "prune = true\narchive_directory = 'old'",
    ] {
        assert!(
            matches!(load(table), Err(ConfigError::Retention)),
            "{table}"
        );
    }
}

#[test]
fn a_peer_address_names_another_node() {
    let load = |line| {
        load_config(
            &format!("{REQUIRED_KEYS}[peer_addresses]\n{line}"),
            &get_node_key(2),
            0o600,
        )
    };
    let addresses = load("3 = 'localhost:7400'").unwrap().peer_addresses;
    assert_eq!(addresses, [(NodeId(3), "localhost:7400".to_owned())].into());
    for line in [
        "2 = 'localhost:7400'",
        "4 = 'localhost:7400'",
        "3 = 'localhost'",
    ] {
        assert!(
            matches!(load(line), Err(ConfigError::PeerAddress { .. })),
            "{line}"
        );
    }
}
