//! Details keys that a resumption has rolled back.

use std::fs;

use serde_json::json;

use super::running_feed::{build_payment, create_keyring};
use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, format_id, wait_until};
use crate::gateway::fixture::Gateway;
use crate::resume::create_backup;
use crate::resume::running_watch::resume_from_backup;

fn rotate_key(cluster: &Fixture) -> u64 {
    let report = cluster.run_as_bank(2, "account details-key --rotate");
    report.expect_json(0)["number"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_keys_end_with_their_era() {
    let cluster = Fixture::start_cluster(4);
    let [payer, payee] = [1, 2].map(|bank| create_keyring(&cluster, bank));
    let secret_backup = fs::read(payee.secret_path()).unwrap();
    create_backup(&cluster);
    let pay_and_read = async |id| {
        let payments = vec![build_payment(id, 1)];
        payer.send_payments(payments).await.unwrap();
        let mut feed = payee.client().watch_credits(Default::default());
        let entry = feed.read_credit().await.unwrap().entry;
        assert_eq!(entry.id, id.into());
        let content = payee.read_details(&[entry]).await.unwrap().remove(0);
        assert_eq!(content.unwrap().err(), None);
    };
    assert_eq!(rotate_key(&cluster), 2);
    pay_and_read(1).await;

    // The payer learns of the era only from its next request, which is sealed to the lost key 2.
    resume_from_backup(&cluster);
    fs::write(payee.secret_path(), secret_backup).unwrap();
    assert_eq!(rotate_key(&cluster), 2);
    pay_and_read(2).await;
}

#[test]
fn rotation_restores_the_newest_of_several_lost_keys() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    assert_eq!([rotate_key(&cluster), rotate_key(&cluster)], [2, 3]);
    let secret = cluster.read_file("banks/details-2.secret");
    resume_from_backup(&cluster);
    assert_eq!(rotate_key(&cluster), 3);
    assert_eq!(cluster.read_file("banks/details-2.secret"), secret);
}

#[test]
fn idle_gateway_registers_its_lost_first_key_again() {
    let cluster = Fixture::start_cluster(4);
    cluster.run("keygen --output new.key").expect_code(0);
    execute_command(
        &cluster,
        "register-bank --name New --public-key new.key.pub",
    )
    .expect_code(0);
    create_backup(&cluster);
    let _payee = Gateway::start_with_options(&cluster, "--key new.key");
    let details = json!({"Dbtr": {"Nm": "Rossi Bakery"}});
    cluster.write_file("details.json", &details.to_string());
    let mut ids = (1..).map(format_id);
    let mut is_payable = || {
        let options = "--to New --amount 1 --details details.json";
        let send = format!("transfer send {options} --id {}", ids.next().unwrap());
        cluster.run_as_bank(1, &send).code == 0
    };
    wait_until("the gateway has registered its key", &mut is_payable);
    resume_from_backup(&cluster);
    wait_until("the gateway has registered it again", &mut is_payable);
}
