//! Each bad input gets an error that names its cause, and stops no node.

use std::io::Write as _;
use std::sync::Arc;

use dimora_client::{Client, ClientConfig, ClientError, ClusterContext};
use dimora_transport::{Channel, Dialer, Endpoint, TcpConnector};
use dimora_types::*;

use crate::fixture::Fixture;

fn assert_cluster_unharmed(cluster: &Fixture) {
    let report = cluster.run("local start --dir . --json").expect_json(0);
    assert_eq!(report["started_nodes"], serde_json::json!([]));
    assert_eq!(cluster.get_balance(1), "1000000.00");
}

#[test]
fn bad_arguments_and_files_exit_with_2() {
    let cluster = Fixture::start_cluster(4);
    for (arguments, cause) in [
        ("--to bank-2 --amount 0.00", "zero"),
        ("--to bank-2 --amount -5", "not a decimal number"),
        ("--to bank-2 --amount 1,50", "not a decimal number"),
        ("--to bank-2 --amount 1.005", "too many decimals"),
        ("--to bank-2 --amount 99999999999999999999999", "too large"),
        ("--to bank-2 --amount 1 --currency EURO", "EURO"),
        (
            "--to bank-2 --amount 1 --id 0b1c7a52-6f0e-4d4b-9a55-3d6f",
            "--id",
        ),
        ("--to bank-2 --amount 1 --timeout 0s", "--timeout"),
        ("--to bank-2 --amount 1 --two-phase", "--expires-in"),
        ("--to bank-2 --amount 1 --region moon", "moon"),
        (
            "--to bank-2 --amount 1 --receipt absent/receipt.json",
            "absent/receipt.json",
        ),
        ("--to bank-9 --amount 1", "unknown bank \"bank-9\""),
        ("--to bank-1 --amount 1", "cannot pay itself"),
    ] {
        cluster
            .run_as_bank(1, &format!("transfer send {arguments}"))
            .expect_error(2, cause);
    }

    cluster.run("keygen --output unlisted.key").expect_code(0);
    let secret = cluster.read_file("banks/bank-1.key");
    for (cluster_file, key_file, cause) in [
        (
            "absent.toml",
            "banks/bank-1.key",
            "cannot read cluster file absent.toml",
        ),
        (
            "banks",
            "banks/bank-1.key",
            "cannot read cluster file banks",
        ),
        (
            "node-0/node.toml",
            "banks/bank-1.key",
            "invalid cluster file node-0/node.toml",
        ),
        ("banks/bank-1.key", "cluster.toml", "is a secret key"),
        (
            "cluster.toml",
            "absent.key",
            "cannot read key file absent.key",
        ),
        (
            "cluster.toml",
            "unlisted.key.pub",
            "not a Dimora secret key",
        ),
        ("cluster.toml", "unlisted.key", "belongs to no bank"),
        ("cluster.toml", "node-0/node.key", "needs the key of a bank"),
    ] {
        let run = cluster.run(&format!(
            "account balance --cluster {cluster_file} --key {key_file}"
        ));
        assert!(
            !run.stderr.contains(secret.trim()),
            "the error shows a secret key"
        );
        run.expect_error(2, cause);
    }
    for (arguments, cause) in [
        (
            "account balance --cluster cluster.toml --key unlisted.key --bank-id 1",
            "current key",
        ),
        (
            "verify receipt absent.json --cluster cluster.toml",
            "absent.json",
        ),
        (
            "verify receipt cluster.toml --cluster cluster.toml",
            "not a JSON receipt",
        ),
        ("node run --config absent.toml", "absent.toml"),
        ("node run --config node-0/node.toml", "in use"),
        (
            "local start --dir . --nodes 7",
            "already holds a cluster of 4 nodes",
        ),
        ("local start --dir other --nodes 5", "3f+1"),
        ("local start --dir other --base-port 65535", "do not fit"),
        ("local stop --dir absent", "absent/cluster.toml"),
        ("keygen --output unlisted.key", "never replaced"),
    ] {
        cluster.run(arguments).expect_error(2, cause);
    }

    let renamed = cluster
        .read_file("cluster.toml")
        .replace("\"local\"", "\"other\"");
    cluster.write_file("other.toml", &renamed);
    let run = cluster.run("account balance --cluster other.toml --key banks/bank-1.key");
    run.expect_error(2, "cluster file has id");
    assert_cluster_unharmed(&cluster);
}

#[tokio::test]
async fn nodes_name_the_cause_of_bad_frames_and_requests() {
    let cluster = Fixture::start_cluster(4);
    let file = ClusterFile::from_toml(&cluster.read_file("cluster.toml")).unwrap();
    let key = SecretKey::from_text(&cluster.read_file("banks/bank-1.key")).unwrap();
    let NodeSpec {
        address,
        public_key,
        ..
    } = file.nodes()[0].clone();
    std::net::TcpStream::connect(&address)
        .unwrap()
        .write_all(b"this is not TLS")
        .unwrap();

    let dialer = Dialer::new(
        *file.cluster_id(),
        Arc::new(key.clone()),
        Arc::new(TcpConnector),
    );
    let endpoint = Endpoint {
        node: NodeId(0),
        address,
        key: public_key,
    };
    for frame in [&[][..], &[200], &[0, 5, 1, 2]] {
        let connection = dialer
            .connect(&endpoint, Channel::Client, MAX_CLIENT_MESSAGE_BYTES)
            .await;
        let mut connection = connection.unwrap();
        connection.writer.queue_frame(frame);
        connection.writer.flush().await.unwrap();
        let response: NodeMessage = connection.reader.read_message().await.unwrap();
        let NodeMessage::ProtocolError { cause } = response else {
            panic!("{response:?}")
        };
        assert!(cause.contains("malformed"), "{cause}");
    }

    let client = Client::new(
        ClusterContext::new(file),
        key.clone(),
        ClientConfig::default(),
    )
    .unwrap();
    let create_transfer = |payee, amount| {
        let now = dimora_client::read_wall_clock();
        Transfer::new(
            TransferId::generate(),
            BankId(payee),
            Amount(amount),
            Currency::EUR,
            now,
        )
    };
    let operation = Operation::Transfers(vec![create_transfer(2, 1)]);
    let unsigned = UnsignedRequest::new(Submitter::Bank(BankId(1)), key.public_key(), &operation);
    let forged = unsigned
        .unwrap()
        .with_signature(key.sign(&Digest::default()));
    let error = client.submit(Arc::new(forged)).await.unwrap_err();
    assert!(
        matches!(error, ClientError::Refused(Refusal::InvalidSignature)),
        "{error}"
    );

    for (payee, amount, reason) in [
        (2, 0, "zero_amount"),
        (2, u64::MAX, "amount_too_large"),
        (99, 1, "unknown_payee"),
    ] {
        let result = client
            .send_transfer(create_transfer(payee, amount))
            .await
            .unwrap();
        assert_eq!(result.value.status.reason(), Some(reason));
    }
    assert_cluster_unharmed(&cluster);
}
