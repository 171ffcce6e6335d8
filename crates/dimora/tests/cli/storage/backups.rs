//! `verify ledger` and `backup` on the data of real nodes.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use crate::fixture::{Fixture, Run, wait_until};
use crate::storage::released_formats::{assert_statements_unchanged, copy_fixture, start_fixture};

const FILE_HEADER_BYTES: usize = 56;
const CERTIFICATE_KIND: u8 = 5;
const SENDER_KIND: u8 = 10;

fn run_with_cluster(fixture: &Fixture, arguments: &str) -> Run {
    fixture.run(&format!("{arguments} --cluster cluster.toml"))
}

fn read_directory(fixture: &Fixture, name: &str) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(fixture.get_path(name))
        .unwrap()
        .map(|it| it.unwrap().path());
    paths
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

fn correct_checksum(file: &mut [u8], record: Range<usize>) {
    let salt = u64::from_le_bytes(*file[44..].first_chunk().unwrap());
    let prefix = (salt ^ record.start as u64).to_le_bytes();
    let checksum = crc32fast::hash(&[&prefix, &file[record.start + 4..record.end]].concat());
    file[record.start..][..4].copy_from_slice(&checksum.to_le_bytes());
}

fn move_directory(fixture: &Fixture, source: &str, target: &str) {
    fs::rename(fixture.get_path(source), fixture.get_path(target)).unwrap();
}

/// An idle node has not yet written the certificate of its last block.
fn count_stored_transfers(fixture: &Fixture) -> u64 {
    let report = run_with_cluster(fixture, "verify ledger node-0/data --json").expect_json(0);
    let names = ["transfer_count", "uncertified_transfer_count"];
    names
        .iter()
        .map(|name| report[name].as_u64().unwrap())
        .sum()
}

#[test]
fn a_running_nodes_backup_verifies_and_restores() {
    let fixture = Fixture::start_cluster(4);
    let run = |arguments: &str| fixture.run(&format!("{arguments} --cluster cluster.toml"));
    let send = || {
        fixture
            .run_as_bank(1, "transfer send --to bank-2 --amount 12.50")
            .expect_code(0)
    };
    send();
    wait_until("node 0 stores the transfer", || {
        count_stored_transfers(&fixture) > 0
    });
    run("backup create node-0/data backup").expect_code(0);
    run("backup create node-0/data backup").expect_code(0);
    run("backup create node-0/data banks").expect_error(2, "must be empty");
    run("backup create node-0/data node-0/data/a/b").expect_error(2, "inside the data directory");
    run("backup restore backup node-0/data").expect_error(2, "in use by another process");
    send();

    fixture.run("local stop --dir .").expect_code(0);
    fs::remove_dir_all(fixture.get_path("node-0/data")).unwrap();
    run("backup restore backup node-0/data").expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    wait_until("node 0 has caught up", || {
        count_stored_transfers(&fixture) >= 2
    });
    assert_eq!(fixture.get_balance(2), "1000025.00");

    let segment_path = fixture.get_path("backup/segment-000000000001.log");
    let mut bytes = fs::read(&segment_path).unwrap();
    bytes[200] ^= 1;
    fs::write(&segment_path, bytes).unwrap();
    run("verify ledger backup").expect_error(1, "segment-000000000001.log is damaged");
    run("backup restore backup restored").expect_error(1, "is damaged");
    assert!(!fixture.get_path("restored").exists());
    for directory in ["backup", "node-0/data"] {
        let path = fixture.get_path(directory);
        let files = fs::read_dir(&path).unwrap().map(|it| it.unwrap().path());
        // A running node may remove a file meanwhile.
        for metadata in files.chain([path]).filter_map(|it| it.metadata().ok()) {
            assert_eq!(metadata.mode() & 0o077, 0, "{directory}");
        }
    }
    run("verify ledger banks").expect_error(2, "holds no log segment");
    run("verify ledger absent").expect_error(2, "cannot open directory absent");
}

/// First with the directories of format 1, which name no node, and then after their upgrade.
#[test]
fn nodes_refuse_each_others_directories_and_then_run_on_their_own() {
    let fixture = copy_fixture();
    let swap_directories = || {
        move_directory(&fixture, "node-0/data", "spare");
        move_directory(&fixture, "node-1/data", "node-0/data");
        move_directory(&fixture, "spare", "node-1/data");
    };
    for _ in 0..2 {
        swap_directories();
        for (node, other) in [(0, 1), (1, 0)] {
            let files = read_directory(&fixture, &format!("node-{node}/data"));
            let run = fixture.run(&format!("node run --config node-{node}/node.toml"));
            run.expect_error(2, &format!("belongs to node {other}"));
            assert!(read_directory(&fixture, &format!("node-{node}/data")) == files);
        }
        swap_directories();
        fixture.run("local start --dir .").expect_code(0);
        run_with_cluster(&fixture, "cluster update --timeout 60s").expect_code(0);
        assert_statements_unchanged(&fixture);
        fixture.run("local stop --dir .").expect_code(0);
    }
}

/// Without checkpoints, so that every node needs its own damaged blocks.
#[test]
fn flipped_bits_in_the_log_of_every_node_heal() {
    let fixture = copy_fixture();
    for node in 0..4 {
        let path = fixture.get_path(&format!("node-{node}/data/segment-000000000001.log"));
        let mut bytes = fs::read(&path).unwrap();
        let offset = bytes.len() / 10 * (5 + node);
        bytes[offset] ^= 1;
        fs::write(&path, bytes).unwrap();
        let checkpoint = path.with_file_name("checkpoint");
        if checkpoint.exists() {
            fs::remove_file(checkpoint).unwrap();
        }
    }
    fixture.run("local start --dir .").expect_code(0);
    run_with_cluster(&fixture, "cluster update --timeout 60s").expect_code(0);
    assert_statements_unchanged(&fixture);
    for node in 0..4 {
        wait_until("the segment is repaired", || {
            run_with_cluster(&fixture, &format!("verify ledger node-{node}/data")).code == 0
        });
    }
}

#[test]
fn a_forged_statement_in_a_backup_of_format_1_is_named_and_never_served() {
    let fixture = start_fixture();
    let run = run_with_cluster(&fixture, "verify ledger backup").expect_code(0);
    assert!(run.stdout.contains("completeness is unknown"), "{run:?}");

    // The checkpoint ends with an account's newest entries, and 30 bytes that refer to them.
    let path = fixture.get_path("backup/checkpoint");
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.len() - 33;
    bytes[offset] ^= 2;
    let end = bytes.len();
    correct_checksum(&mut bytes, FILE_HEADER_BYTES..end);
    fs::write(&path, bytes).unwrap();
    run_with_cluster(&fixture, "verify ledger backup").expect_error(1, "history of bank");

    fixture.run("local stop --dir .").expect_code(0);
    fs::remove_dir_all(fixture.get_path("node-1/data")).unwrap();
    move_directory(&fixture, "backup", "node-1/data");
    fixture.run("local start --dir .").expect_code(0);
    wait_until("the node votes", || {
        fixture.get_status()["voting_node_count"] == 4
    });
    run_with_cluster(&fixture, "verify ledger node-1/data").expect_code(0);
    assert_statements_unchanged(&fixture);
}

#[test]
fn a_restore_asks_the_nodes_if_no_certificate_of_the_backup_counts() {
    let fixture = start_fixture();
    let report = run_with_cluster(&fixture, "verify ledger backup --json").expect_json(0);
    let path = fixture.get_path("backup/segment-000000000001.log");
    let (mut bytes, mut start) = (fs::read(&path).unwrap(), FILE_HEADER_BYTES);
    while start < bytes.len() {
        let end =
            start + 9 + u32::from_le_bytes(*bytes[start + 4..].first_chunk().unwrap()) as usize;
        if bytes[start + 8] == CERTIFICATE_KIND {
            bytes[end - 40] ^= 1;
            correct_checksum(&mut bytes, start..end);
        }
        start = end;
    }
    fs::write(&path, bytes).unwrap();
    run_with_cluster(&fixture, "verify ledger backup")
        .expect_error(1, "no block has a certificate");
    let restored = run_with_cluster(&fixture, "backup restore backup data --json").expect_json(0);
    assert_eq!(restored["is_certificate_from_peers"], true);
    assert!(restored["last_height"].as_u64() >= report["certified_height"].as_u64());
}

#[test]
fn a_restore_takes_the_newer_keys_from_the_running_nodes() {
    let fixture = start_fixture();
    let restore = |cluster_name: &str| {
        let arguments = format!("backup restore backup {cluster_name} --json");
        let run = fixture.run(&format!("{arguments} --cluster {cluster_name}.toml"));
        run.expect_json(0)["last_height"].as_u64().unwrap()
    };
    assert_eq!(restore("cluster-genesis"), restore("cluster"));
}

/// Every certificate but the first becomes a sender record that no request uses.
fn remove_later_certificates(fixture: &Fixture) {
    let path = fixture.get_path("backup-before-key-change/segment-000000000001.log");
    let (mut bytes, mut start) = (fs::read(&path).unwrap(), FILE_HEADER_BYTES);
    let mut certificate_count = 0;
    while start < bytes.len() {
        let end =
            start + 9 + u32::from_le_bytes(*bytes[start + 4..].first_chunk().unwrap()) as usize;
        certificate_count += u32::from(bytes[start + 8] == CERTIFICATE_KIND);
        if bytes[start + 8] == CERTIFICATE_KIND && certificate_count > 1 {
            bytes[start + 8] = SENDER_KIND;
            correct_checksum(&mut bytes, start..end);
        }
        start = end;
    }
    fs::write(&path, bytes).unwrap();
}

/// A node that crashes between a block and its certificate leaves such a log, and the banks may have receipts.
#[test]
#[should_panic(expected = "the report omits saved transfers")]
fn report_of_a_directory_lists_the_transfers_of_blocks_without_a_certificate() {
    let fixture = copy_fixture();
    let count_transfers = || {
        let arguments = "ledger transfers --data backup-before-key-change --json";
        let run = fixture.run(&format!("{arguments} --cluster cluster-genesis.toml"));
        run.expect_json(0)["transfers"].as_array().unwrap().len()
    };
    let expected_count = count_transfers();
    assert!(expected_count > 0, "the control lists no transfer");
    remove_later_certificates(&fixture);
    let transfer_count = count_transfers();
    assert!(
        transfer_count >= expected_count,
        "the report omits saved transfers: it lists {transfer_count} of {expected_count}"
    );
}

#[test]
fn blocks_without_a_certificate_count_only_as_uncertified() {
    let fixture = copy_fixture();
    let verify = || {
        let arguments = "verify ledger backup-before-key-change --json";
        let run = fixture.run(&format!("{arguments} --cluster cluster-genesis.toml"));
        run.expect_json(0)
    };
    let whole = verify();
    remove_later_certificates(&fixture);
    let report = verify();
    for (name, uncertified_name) in [
        ("last_height", "uncertified_block_count"),
        ("transfer_count", "uncertified_transfer_count"),
    ] {
        let [certified, uncertified] =
            [name, uncertified_name].map(|it| report[it].as_u64().unwrap());
        assert!(Some(certified) < whole[name].as_u64(), "{report}");
        assert!(
            Some(certified + uncertified) >= whole[name].as_u64(),
            "{report}"
        );
    }
    for name in ["chain_hash", "state_hash"] {
        assert_ne!(report[name], whole[name]);
    }
}

#[test]
fn status_waits_for_the_history_of_a_restored_node() {
    let fixture = Fixture::start_cluster(4);
    let run = |arguments: &str| run_with_cluster(&fixture, arguments);
    let restart_after = |change: &dyn Fn()| {
        fixture.run("local stop --dir .").expect_code(0);
        change();
        fixture.run("local start --dir .").expect_code(0);
    };
    let names = [0, 1, 2, 3].map(|node| format!("node-{node}/node.toml"));
    let defaults = names.each_ref().map(|name| fixture.read_file(name));
    let configure_nodes = |settings: &str| {
        for (name, text) in names.iter().zip(&defaults) {
            fixture.write_file(name, &format!("{text}\n{settings}"));
        }
    };
    restart_after(&|| {
        configure_nodes("[storage]\nsegment_kib = 1\ncheckpoint_operation_count = 1")
    });
    let get_path = |node| format!("node-{node}/data/segment-000000000001.log");
    wait_until("the snapshot lacks block 1", || {
        let send = "transfer send --to bank-2 --amount 1 --timeout 60s";
        fixture.run_as_bank(1, send).expect_code(0);
        let create = run("backup create node-0/data snapshot --snapshot --json");
        let is_sealed = |node| {
            let entries = fs::read_dir(fixture.get_path(&format!("node-{node}/data"))).unwrap();
            let names = entries.map(|entry| entry.unwrap().file_name());
            names
                .filter(|it| it.to_string_lossy().ends_with(".log"))
                .count()
                > 2
        };
        create.code == 0
            && create.expect_json(0)["first_height"].as_u64() > Some(1)
            && (1..4).all(is_sealed)
    });
    restart_after(&|| {
        // The recovery takes about 1,000 blocks, and each would seal a segment.
        configure_nodes("");
        move_directory(&fixture, "node-0/data", "node-0/data.old");
        run("backup restore snapshot node-0/data").expect_code(0);
        (1..4).for_each(|node| move_directory(&fixture, &get_path(node), &format!("{node}.log")));
    });
    run("status --wait 300s").expect_code(0);
    wait_until("the status names the missing history", || {
        let status = run("status --wait 1s --history");
        assert_eq!(status.code, 3);
        status.stderr.contains("keep every old data directory")
    });
    restart_after(&|| move_directory(&fixture, "1.log", &get_path(1)));
    run("status --wait 300s --history").expect_code(0);
    assert!(fixture.get_path(&get_path(0)).exists());

    // The scrub cannot open a link to itself, so it never checks that segment.
    restart_after(&|| {
        let path = fixture.get_path(&get_path(0));
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
    });
    run("status --wait 300s").expect_code(0);
    wait_until("the status names the unchecked history", || {
        let status = run("status --wait 1s --history");
        assert_eq!(status.code, 3);
        status.stdout.contains("has not read all of its log")
    });
}
