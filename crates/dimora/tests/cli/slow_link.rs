//! Every kind of large call, over a link on which its parts together need more than the timeout.

use std::io::{Read as _, Write as _};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use dimora_types::ClusterFile;
use serde_json::{Value, json};

use crate::fixture::{Fixture, format_id};
use crate::gateway::fixture::Gateway;
use crate::iso20022::fixture::{PAYEE, build_pacs008, build_payment};
use crate::ledger::reports::{ONLINE, read_ledger};

/// 4 Mbit/s in each direction.
const LINK_BYTES_PER_S: f64 = 500_000.0;
const BULK_COUNT: u32 = 6;
const TRANSFER_COUNT: u32 = 8000;

/// One direction of the link, which all connections share.
struct Direction {
    free_at: Instant,
    byte_count: usize,
}

type SharedDirection = Arc<Mutex<Direction>>;

fn copy_bytes(mut source: TcpStream, mut target: TcpStream, direction: &SharedDirection) {
    let mut buffer = [0; 8192];
    while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
        let mut state = direction.lock().unwrap();
        let duration = Duration::from_secs_f64(byte_count as f64 / LINK_BYTES_PER_S);
        state.free_at = state.free_at.max(Instant::now()) + duration;
        state.byte_count += byte_count;
        let delay = state.free_at.saturating_duration_since(Instant::now());
        drop(state);
        thread::sleep(delay);
        // A reset of the source ends the link's work on its bytes, as it does without a proxy.
        if !matches!(source.take_error(), Ok(None))
            || target.write_all(&buffer[..byte_count]).is_err()
        {
            break;
        }
    }
    let _ = target.shutdown(Shutdown::Both);
}

/// Puts a proxy before each node in the fixture's cluster file. Returns the uplink and the downlink.
fn start_link(fixture: &Fixture) -> [SharedDirection; 2] {
    let directions = [(); 2].map(|()| {
        let direction = Direction {
            free_at: Instant::now(),
            byte_count: 0,
        };
        Arc::new(Mutex::new(direction))
    });
    let mut text = fixture.read_file("cluster.toml");
    for node in ClusterFile::from_toml(&text).unwrap().nodes() {
        let (address, directions) = (node.address.to_string(), directions.clone());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy_address = listener.local_addr().unwrap();
        text = text.replace(&format!("\"{address}\""), &format!("\"{proxy_address}\""));
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(&address) else {
                    continue;
                };
                let ends = [(&client, &server), (&server, &client)];
                for ((source, target), direction) in ends.into_iter().zip(directions.clone()) {
                    target.set_nodelay(true).unwrap();
                    let (source, target) =
                        (source.try_clone().unwrap(), target.try_clone().unwrap());
                    thread::spawn(move || copy_bytes(source, target, &direction));
                }
            }
        });
    }
    fixture.write_file("proxied.toml", &text);
    directions
}

fn start_gateway(fixture: &Fixture) -> Gateway {
    let arguments =
        "gateway --json --listen 127.0.0.1:0 --cluster proxied.toml --key banks/bank-1.key";
    Gateway::start_command(fixture, &mut fixture.build_command(arguments))
}

fn send_bulks(fixture: &Fixture) -> usize {
    let gateway = start_gateway(fixture);
    let send_bulk = |bulk_index: u32| {
        let build_transfer = |index| {
            let id = format_id(bulk_index * TRANSFER_COUNT + index);
            json!({"id": id, "payee": "bank-2", "amount": "0.01", "currency": "EUR", "reference": "x".repeat(130)})
        };
        let transfers: Value = (1..=TRANSFER_COUNT).map(build_transfer).collect();
        let answer = gateway.post_json("/v1/bulk-transfers", &json!({"transfers": transfers}), 200);
        let reports = answer["transfers"].as_array().unwrap().iter();
        reports.filter(|it| it["status"] == "settled").count()
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..BULK_COUNT)
            .map(|it| scope.spawn(move || send_bulk(it)))
            .collect();
        threads.into_iter().map(|it| it.join().unwrap()).sum()
    })
}

fn send_message(fixture: &Fixture) -> usize {
    let _payee_gateway = Gateway::start(fixture, 2);
    let payments = (1..=TRANSFER_COUNT).map(|it| build_payment(1_000_000 + it, PAYEE, ""));
    let document = build_pacs008(&payments.collect::<String>());
    let report = start_gateway(fixture).post_message("", &document, 200);
    report
        .list_statuses()
        .iter()
        .filter(|it| *it == "ACSC")
        .count()
}

fn import_file(fixture: &Fixture) -> usize {
    let reference = "x".repeat(130);
    let rows = (1..=TRANSFER_COUNT).map(|it| {
        format!(
            "{},bank-2,0.01,EUR,{reference}\n",
            format_id(2_000_000 + it)
        )
    });
    let rows: String = rows.collect();
    fixture.write_file(
        "payments.csv",
        &format!("id,payee,amount,currency,reference\n{rows}"),
    );
    let command =
        "transfer import payments.csv --json --cluster proxied.toml --key banks/bank-1.key";
    fixture.run(command).expect_json(0)["counts"]["settled"]
        .as_u64()
        .unwrap() as usize
}

fn count_payee_lines(fixture: &Fixture, command: &str) -> usize {
    let run = fixture
        .run(&format!("{command} --cluster proxied.toml"))
        .expect_code(0);
    assert!(
        !run.stderr.contains("no answer"),
        "{command}: {}",
        run.stderr
    );
    run.stdout
        .lines()
        .filter(|line| line.contains(&"x".repeat(130)))
        .count()
}

fn read_statement(fixture: &Fixture) -> usize {
    count_payee_lines(
        fixture,
        "account statement --format csv --key banks/bank-2.key",
    )
}

fn read_report(fixture: &Fixture) -> usize {
    count_payee_lines(
        fixture,
        "ledger transfers --format csv --key operators/operator-1.key",
    )
}

fn read_stream(fixture: &Fixture) -> usize {
    let height = &read_ledger(fixture, ONLINE, "positions")["height"];
    count_payee_lines(
        fixture,
        &format!("ledger watch --to-height {height} --key operators/operator-1.key"),
    )
}

/// The rate and the tighter bound on the bytes are tested in virtual time, in `dimora-dispatch`.
#[test]
fn every_large_call_finishes_on_a_slow_link_without_repeating_its_bytes() {
    type Call = fn(&Fixture) -> usize;
    let fixture = Fixture::start_cluster(4);
    let [uplink, downlink] = start_link(&fixture);
    let bulk_transfer_count = BULK_COUNT * TRANSFER_COUNT;
    let total_count = bulk_transfer_count + TRANSFER_COUNT;
    // The last column is the bytes per transfer on a fast link.
    let calls: [(&str, Call, &SharedDirection, u32, usize); 6] = [
        ("import", import_file, &uplink, TRANSFER_COUNT, 165),
        ("statement", read_statement, &downlink, TRANSFER_COUNT, 395),
        ("bulks", send_bulks, &uplink, bulk_transfer_count, 165),
        ("stream", read_stream, &downlink, total_count, 160),
        ("report", read_report, &downlink, total_count, 160),
        ("message", send_message, &uplink, TRANSFER_COUNT, 570),
    ];
    for (name, call, direction, expected_count, transfer_bytes) in calls {
        direction.lock().unwrap().byte_count = 0;
        assert_eq!(call(&fixture), expected_count as usize, "{name}");
        let byte_count = direction.lock().unwrap().byte_count;
        let max_bytes = 2 * transfer_bytes * expected_count as usize;
        assert!(byte_count <= max_bytes, "{name}: {byte_count} bytes");
    }
}
