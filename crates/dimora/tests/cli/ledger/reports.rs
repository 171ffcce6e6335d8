//! `dimora ledger`, from the nodes and from directories.

use dimora_client::read_wall_clock;
use dimora_ledger::HISTORY_CHUNK_ENTRY_COUNT;
use dimora_storage::Retention;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::administration::commands::{CLUSTER, execute_command};
use crate::fixture::{Fixture, format_id, wait_until};
use crate::import::dates::{
    run_until_settled, start_cluster_with_short_id_window, wait_for_id_expiry,
};
use crate::statements::pruned_entries::{advance_time, pay, start_nodes};
use crate::storage::released_formats::{copy_fixture, copy_format, start_fixture};

pub const ONLINE: &str = "--key operators/operator-1.key --timeout 60s";
pub const OFFLINE: &str = "--data node-0/data";

pub fn read_ledger(fixture: &Fixture, source: &str, arguments: &str) -> Value {
    (fixture.run(&format!("ledger {arguments} --json {CLUSTER} {source}"))).expect_json(0)
}

/// Returns the space-separated `fields` of each element of `list`.
pub fn select_fields(list: &Value, fields: &str) -> Value {
    let select = |row: &Value| Value::from_iter(fields.split(' ').map(|name| row[name].clone()));
    list.as_array().unwrap().iter().map(select).collect()
}

pub fn wait_for_directory(fixture: &Fixture) {
    let height = read_ledger(fixture, ONLINE, "positions")["height"].as_u64();
    wait_until("node 0 has stored the certificate", || {
        fixture.get_balance(1);
        read_ledger(fixture, OFFLINE, "positions")["height"].as_u64() >= height
    });
}

#[test]
fn the_nodes_and_a_directory_give_the_same_positions_transfers_and_commands() {
    let fixture = Fixture::start_cluster(4);
    let send =
        |payer, arguments: &str| fixture.run_as_bank(payer, &format!("transfer send {arguments}"));
    let id = format_id(1);
    send(
        1,
        &format!("--to bank-2 --amount 10 --id {id} --reference =1+1"),
    )
    .expect_code(0);
    send(3, &format!("--to bank-2 --amount 9000000 --id {id}")).expect_code(1);
    send(2, "--to bank-3 --amount 4 --two-phase --expires-in 1h").expect_code(0);
    execute_command(
        &fixture,
        "fund --bank bank-3 --amount 7+EUR --reference RTGS-1",
    )
    .expect_code(0);
    execute_command(&fixture, "withdraw --bank bank-1 --amount 9000000+EUR").expect_code(1);
    execute_command(&fixture, "suspend-bank --bank bank-3 --debits-only").expect_code(0);
    send(1, "--to bank-3 --amount 1").expect_code(0);
    send(3, "--to bank-1 --amount 1").expect_code(1);
    fixture.signal_node(3, Signal::KILL);
    wait_for_directory(&fixture);

    for source in [ONLINE, OFFLINE] {
        let report = read_ledger(&fixture, source, "positions");
        assert_eq!(
            select_fields(
                &report["positions"],
                "bank balance reserved debits credits suspension"
            ),
            json!([
                ["bank-1", "999989.00", "0.00", "11.00", "0.00", "none"],
                ["bank-2", "1000010.00", "4.00", "0.00", "10.00", "none"],
                ["bank-3", "1000008.00", "0.00", "0.00", "1.00", "debits"],
            ])
        );
        let short_bank = &report["positions"][2];
        assert_eq!(short_bank["insufficient_funds_count"], 1);
        assert_eq!(short_bank["insufficient_funds_amount"], "9000000.00");
        assert_eq!(
            select_fields(
                &report["totals"],
                "opening_balance fundings balance is_reconciled"
            ),
            json!([["3000000.00", "7.00", "3000007.00", true]])
        );

        let search = |filter: &str, fields| {
            select_fields(
                &read_ledger(&fixture, source, &format!("transfers {filter}"))["transfers"],
                fields,
            )
        };
        assert_eq!(
            search("", "amount status"),
            json!([
                ["10.00", "settled"],
                ["4.00", "pending"],
                ["1.00", "settled"]
            ])
        );
        assert_eq!(
            search("--bank bank-3", "payer"),
            json!([["bank-2"], ["bank-1"]])
        );
        assert_eq!(
            search(&format!("--id {id}"), "payer reason reference"),
            json!([
                ["bank-1", null, "=1+1"],
                ["bank-3", "insufficient_funds", null]
            ])
        );
        let times = search("", "time");
        let get_time = |index: usize| times[index][0].as_str().unwrap();
        assert_eq!(
            search(
                &format!("--from {} --to {}", get_time(1), get_time(2)),
                "amount"
            ),
            json!([["4.00"]])
        );
        (fixture.run(&format!(
            "ledger transfers --day 2020-01-01 {CLUSTER} {source}"
        )))
        .expect_error(2, "2020-01-01 is no business day");
        let export = format!("ledger transfers --limit 1 --format csv {CLUSTER} {source}");
        let csv = fixture.run(&export).expect_code(0).stdout;
        assert!(
            csv.ends_with("bank-1,bank-2,10.00,EUR,settled,,'=1+1\n"),
            "{csv}"
        );

        let commands = &read_ledger(&fixture, source, "commands")["commands"];
        assert_eq!(
            select_fields(commands, "sequence status"),
            json!([[1, "executed"], [2, "rejected"], [3, "executed"]])
        );
        assert_eq!(
            select_fields(&commands[0]["actions"], "action bank amount reference"),
            json!([["fund", "bank-3", "7.00", "RTGS-1"]])
        );
        assert_eq!(commands[1]["signers"].as_array().unwrap().len(), 2);
        let commands = &read_ledger(&fixture, source, "commands --bank bank-1")["commands"];
        assert_eq!(select_fields(commands, "sequence"), json!([[2]]));
    }
    let statement = fixture.run_as_bank(3, "account statement").expect_json(0);
    let entries = select_fields(&statement["entries"], "kind reference");
    assert_eq!(entries[1], json!(["funding", "RTGS-1"]));
    for command in ["positions", "transfers", "commands"] {
        (fixture.run_as_bank(1, &format!("ledger {command}")))
            .expect_error(2, "not the key of an operator");
    }
}

#[test]
fn a_search_by_id_finds_older_transfers_beside_one_in_the_id_window() {
    let fixture = start_cluster_with_short_id_window();
    let send = |payer, options: &str| {
        let command = format!("transfer send --to bank-2 --id INV-1 {options}");
        run_until_settled(|| fixture.run_as_bank(payer, &command));
    };
    send(1, "--amount 1");
    wait_for_id_expiry(&fixture);
    // A reservation keeps its id in the window until it expires.
    send(3, "--amount 3 --two-phase --expires-in 1h");
    (fixture.run_as_bank(2, "transfer accept INV-1 --from bank-3")).expect_code(0);
    wait_for_directory(&fixture);
    for source in [ONLINE, OFFLINE] {
        let report = read_ledger(&fixture, source, "transfers --id INV-1");
        assert_eq!(
            select_fields(&report["transfers"], "payer amount status"),
            json!([["bank-1", "1.00", "settled"], ["bank-3", "3.00", "settled"]])
        );
    }
}

#[test]
fn a_close_stays_unchanged_and_verifies_offline() {
    let fixture = Fixture::start_cluster(4);
    pay(&fixture, 1, 2);
    let day = read_ledger(&fixture, ONLINE, "positions")["day"].clone();
    let arguments = format!("positions --day {}", day.as_str().unwrap());
    let read_close = || fixture.run(&format!("ledger {arguments} {CLUSTER} {ONLINE}"));
    // A cut-off that has passed when its command executes does not apply to the open day.
    let mut lead_s = 1;
    wait_until("the day has closed", || {
        lead_s *= 2;
        let end_s = read_wall_clock().0 / 1000 + lead_s;
        let time_of_day_s = (end_s - 1) % 86_400 + 1;
        let [hours, minutes] = [time_of_day_s / 3600, time_of_day_s / 60 % 60];
        let time = format!("{hours:02}:{minutes:02}:{:02}", time_of_day_s % 60);
        execute_command(
            &fixture,
            &format!("set-cut-off --time {time} --time-zone UTC"),
        )
        .expect_code(0);
        wait_until("the cut-off has passed", || {
            read_wall_clock().0 / 1000 >= end_s
        });
        read_close().code == 0
    });
    pay(&fixture, 1, 2);
    wait_for_directory(&fixture);
    let online = read_ledger(&fixture, ONLINE, &arguments);
    (fixture.run(&format!(
        "ledger positions --day 2020-01-01 {CLUSTER} {ONLINE}"
    )))
    .expect_error(2, "there is no close of 2020-01-01");
    let open_day = read_ledger(&fixture, ONLINE, "positions")["day"].clone();
    for (day, option) in [(&day, ""), (&open_day, "--allow-partial")] {
        for source in [ONLINE, OFFLINE] {
            let search = format!("transfers --day {} {option}", day.as_str().unwrap());
            let rows = &read_ledger(&fixture, source, &search)["transfers"];
            assert_eq!(rows.as_array().unwrap().len(), 1, "{rows}");
        }
    }
    fixture.run("local stop --dir .").expect_code(0);
    (fixture.run(&format!(
        "backup create node-0/data snapshot --snapshot {CLUSTER}"
    )))
    .expect_code(0);
    let entries = fixture.get_path("node-0/data").read_dir().unwrap();
    let mut names = entries.map(|entry| entry.unwrap().file_name());
    assert!(
        !names.any(|name| name.to_string_lossy().starts_with("backup-")),
        "a snapshot counts as a backup"
    );

    let verify = |report: &Value| {
        fixture.write_file("close.json", &report.to_string());
        fixture.run(&format!("verify positions close.json --json {CLUSTER}"))
    };
    let copies = [OFFLINE, "--data snapshot"].map(|it| read_ledger(&fixture, it, &arguments));
    for report in copies.iter().chain([&online]) {
        assert_eq!(report["positions"][0]["balance"], "999999.00");
        assert_eq!(report["height"], online["height"]);
        assert_eq!(verify(report).expect_json(0)["day"], day);
    }
    for (pointer, value) in [
        ("/positions/0/balance", json!("1.00")),
        ("/totals", json!([])),
        ("/day", json!("2020-01-01")),
        ("/certificate/replies", json!([])),
    ] {
        let mut altered = online.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        assert_eq!(verify(&altered).expect_json(1)["is_valid"], false);
    }
    let mut extended = online;
    extended["positions"][0]["closing_balance"] = json!("1.00");
    verify(&extended).expect_code(1);
}

#[test]
fn a_ledger_of_format_1_is_read_before_and_after_its_upgrade() {
    let (stopped, running) = (copy_fixture(), start_fixture());
    // The later certificates need a new node key, which only an update with a receipt proves.
    stopped.write_file("cluster.toml", &running.read_file("cluster.toml"));
    for (fixture, source) in [
        (&stopped, "--data backup"),
        (&stopped, "--data node-1/data"),
        (&stopped, OFFLINE),
        // The fixture has replaced operator 1.
        (&running, "--key operators/operator-4.key --timeout 60s"),
    ] {
        let report = read_ledger(fixture, source, "positions");
        let balances = select_fields(&report["positions"], "bank currency balance");
        assert!(
            balances
                .as_array()
                .unwrap()
                .contains(&json!(["Société Quatre", "EUR", "495.00"])),
            "{source}: {balances}"
        );
        assert_eq!(report["totals"][0]["is_reconciled"], true);
        let transfers = &read_ledger(fixture, source, "transfers --bank DIMOZZ04")["transfers"];
        assert_eq!(
            select_fields(transfers, "id amount"),
            json!([[format_id(5), "5.00"]]),
            "{source}"
        );
        let commands = &read_ledger(fixture, source, "commands --sequence 4")["commands"];
        assert_eq!(
            select_fields(commands, "time description"),
            json!([[
                "2025-05-18T17:43:52.071Z",
                "withdraw 100.00 EUR from \"bank-3\" (id 3)"
            ]])
        );
    }
}

/// Node 1 prunes, and node 2 archives.
#[test]
fn copies_of_formats_2_and_3_give_positions_that_verify() {
    for format in [2, 3] {
        let fixture = copy_format(format);
        let archiving_node = "node-2/data --archive node-2/archive";
        for directory in ["backup", "snapshot", "node-1/data", archiving_node] {
            let report = read_ledger(&fixture, &format!("--data {directory}"), "positions");
            assert_eq!(report["totals"][0]["is_reconciled"], true, "{directory}");
            assert_eq!(report["day"], Value::Null);
            fixture.write_file("positions.json", &report.to_string());
            (fixture.run(&format!("verify positions positions.json {CLUSTER}"))).expect_code(0);
        }
    }
}

#[test]
fn a_pruned_ledger_gives_its_positions_and_its_later_transfers() {
    let fixture = Fixture::start_cluster(4);
    execute_command(&fixture, "set-retention --keep-log-mib 0").expect_code(0);
    fixture.run("local stop --dir .").expect_code(0);
    let nodes = start_nodes(
        &fixture,
        Retention::Prune {
            local_segment_count: 1,
        },
    );
    // A running hash verifies whole chunks, so the later transfer must start a new one.
    let rows: String = (0..HISTORY_CHUNK_ENTRY_COUNT)
        .map(|index| format!("p{index},bank-2,1.00,EUR\n"))
        .collect();
    fixture.write_file("payments.csv", &format!("id,payee,amount,currency\n{rows}"));
    fixture
        .run_as_bank(1, "transfer import payments.csv --timeout 60s")
        .expect_code(0);
    let search = |source| {
        fixture.run(&format!(
            "ledger transfers --bank bank-2 {CLUSTER} {source}"
        ))
    };
    wait_until("the transfer is pruned", || {
        pay(&fixture, 3, 1);
        [ONLINE, OFFLINE]
            .map(search)
            .iter()
            .all(|run| run.code == 3 && run.stderr.contains("are pruned"))
    });
    nodes.into_iter().for_each(|node| node.stop().unwrap());
    let _nodes = start_nodes(&fixture, Retention::KeepAll);
    let time = advance_time(&fixture);
    pay(&fixture, 3, 2);
    wait_for_directory(&fixture);
    for source in [ONLINE, OFFLINE] {
        assert_eq!(
            read_ledger(&fixture, source, "positions")["positions"][1]["balance"],
            "1000065.00"
        );
        let found = read_ledger(
            &fixture,
            source,
            &format!("transfers --bank bank-2 --from {time}"),
        );
        assert_eq!(
            select_fields(&found["transfers"], "payer"),
            json!([["bank-3"]])
        );
        (fixture.run(&format!("ledger transfers {CLUSTER} {source}")))
            .expect_error(3, "are pruned");
    }
    // `advance_time` has paid bank-1. The directory cannot verify the payer's chunk, and warns instead.
    let found = read_ledger(&fixture, ONLINE, &format!("transfers --from {time}"));
    assert_eq!(
        select_fields(&found["transfers"], "payee"),
        json!([["bank-1"], ["bank-2"]])
    );
}
