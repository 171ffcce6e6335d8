//! What a node on an empty directory accepts as a founding, and rounds with nodes that lie.

use std::sync::Arc;
use std::time::Duration;

use dimora_client::FoundingError;
use dimora_types::{
    Answer, Digest, Founding, FoundingState, NodeId, NodeMessage, NodeQuery, Refusal, Role,
    SecretKey,
};

use crate::fixture::{Cluster, NODE_COUNT, get_bank_key, get_operator_keys, wait_until};

fn start_empty_nodes(node_count: u8) -> Cluster {
    let mut cluster = Cluster::create();
    (0..node_count).for_each(|index| cluster.start_node(index));
    cluster
}

async fn draft_founding(cluster: &Cluster) -> Founding {
    let draft = cluster.create_founding_round().draft_founding().await;
    draft.unwrap().unwrap()
}

fn sign_founding(founding: &Founding, cluster_id: &Digest, keys: &[SecretKey]) -> Founding {
    let mut signed = founding.clone();
    for key in keys {
        signed.add_signature(cluster_id, key);
    }
    signed
}

async fn draft_signed_founding(cluster: &Cluster) -> Founding {
    let cluster_id = cluster.spec.file.cluster_id();
    sign_founding(
        &draft_founding(cluster).await,
        cluster_id,
        &get_operator_keys(),
    )
}

/// Bypasses the checks of the operators' library.
async fn send_founding(cluster: &Cluster, index: u8, founding: &Founding) -> Result<(), Refusal> {
    let mut client = cluster.connect(index, SecretKey::generate()).await;
    let answer = client.query(NodeQuery::Found(founding.clone())).await;
    answer.map(drop)
}

async fn get_founding_state(cluster: &Cluster, index: u8) -> FoundingState {
    let mut client = cluster.connect(index, SecretKey::generate()).await;
    match client.query(NodeQuery::FoundingState).await {
        Ok(Answer::FoundingState(state)) => state,
        other => panic!("expected a founding state, received {other:?}"),
    }
}

/// Starts three correct nodes, and a node 3 that always claims `state`.
fn start_with_false_state(state: FoundingState) -> Cluster {
    let mut cluster = start_empty_nodes(3);
    cluster.start_node_with(3, |_, hooks| {
        hooks.response_filter = Arc::new(move |mut message| {
            if let NodeMessage::Answer { result, .. } = &mut message
                && let Ok(Answer::FoundingState(claim)) = result
            {
                *claim = state;
            }
            Some(message)
        });
    });
    cluster
}

#[tokio::test]
async fn node_refuses_a_founding_without_its_nonce_a_quorum_or_the_operators() {
    let cluster = start_empty_nodes(NODE_COUNT);
    let cluster_id = cluster.spec.file.cluster_id();
    let (draft, keys) = (draft_founding(&cluster).await, get_operator_keys());
    let sign_changed = |change: fn(&mut Founding)| {
        let mut founding = draft.clone();
        change(&mut founding);
        sign_founding(&founding, cluster_id, &keys)
    };
    let mut repeated_signature = sign_founding(&draft, cluster_id, &keys[..1]);
    (repeated_signature.signatures).push(repeated_signature.signatures[0].clone());
    let mut changed_after_signing = sign_changed(|_| {});
    changed_after_signing.founders.pop();
    let bank_keys = [get_bank_key(1), get_bank_key(2)];
    for (founding, cause) in [
        (repeated_signature, "has 1 valid"),
        (changed_after_signing, "has 0 valid"),
        (sign_founding(&draft, cluster_id, &bank_keys), "has 0 valid"),
        (
            sign_founding(&draft, &Digest([1; 32]), &keys),
            "has 0 valid",
        ),
        (sign_changed(|it| it.founders.truncate(2)), "lists 2 nodes"),
        (
            sign_changed(|it| it.founders = vec![it.founders[0]; 3]),
            "each once",
        ),
        (
            sign_changed(|it| it.founders[3].node = NodeId(4)),
            "of the cluster",
        ),
        (
            sign_changed(|it| it.founders[0].nonce = it.founders[1].nonce),
            "not list nonce",
        ),
    ] {
        let refusal = send_founding(&cluster, 0, &founding).await.unwrap_err();
        assert!(refusal.to_string().contains(cause), "{cause}: {refusal}");
    }
    let state = get_founding_state(&cluster, 0).await;
    assert!(matches!(state, FoundingState::Waiting { .. }), "{state:?}");
    assert_eq!(
        send_founding(&cluster, 0, &sign_changed(|_| {})).await,
        Ok(())
    );
}

/// The directories are those of the first start, as in an image of the machines.
#[tokio::test]
async fn founding_is_void_after_a_restart() {
    let mut cluster = start_empty_nodes(3);
    let founding = draft_signed_founding(&cluster).await;
    for index in 0..3 {
        cluster.stop_node(index);
        cluster.start_node(index);
        let refusal = send_founding(&cluster, index, &founding).await.unwrap_err();
        assert!(refusal.to_string().contains("not list nonce"), "{refusal}");
    }
    cluster.found_ledger().await;
}

#[tokio::test]
async fn single_founder_keeps_its_vote_across_a_restart_and_enters_the_next_round() {
    let mut cluster = start_empty_nodes(3);
    let founding = draft_signed_founding(&cluster).await;
    send_founding(&cluster, 0, &founding).await.unwrap();
    let is_founded = async |cluster: &Cluster| {
        let state = get_founding_state(cluster, 0).await;
        matches!(state, FoundingState::Founded { .. })
    };
    wait_until("node 0 votes", async || is_founded(&cluster).await).await;
    // A status precedes the first vote vector, whose group commit a stop completes.
    cluster.stop_node(0);
    cluster.start_node(0);
    wait_until("node 0 votes again", async || is_founded(&cluster).await).await;
    assert_eq!(cluster.get_node(1).get_status().role, Role::Starting);

    cluster.found_ledger().await;
    cluster.wait_until_ready().await;
}

#[tokio::test]
async fn false_nonce_does_not_prevent_the_founding() {
    let nonce = Digest([7; 32]);
    let mut cluster = start_with_false_state(FoundingState::Waiting { nonce });
    // With node 2 absent, only two of the three listed nonces are true.
    cluster.stop_node(2);
    let founding = draft_signed_founding(&cluster).await;
    cluster.start_node(2);
    let round = cluster.create_founding_round();
    assert!(round.submit_founding(&founding).await.unwrap());
}

#[tokio::test]
async fn false_claim_of_blocks_stops_the_founding_until_that_node_is_ignored() {
    let cluster = start_with_false_state(FoundingState::HasBlocks {
        height: 9,
        is_voting: true,
    });
    let mut round = cluster.create_founding_round();
    round.straggler_timeout = Duration::ZERO;
    let error = round.found_ledger(&get_operator_keys()).await.unwrap_err();
    assert!(
        matches!(error, FoundingError::LedgerExists { .. }),
        "{error}"
    );
    assert!(
        error.to_string().contains("node 3 holds block 9"),
        "{error}"
    );

    round.ignored_nodes.insert(NodeId(3));
    let founding = round.found_ledger(&get_operator_keys()).await.unwrap();
    assert_eq!(founding.unwrap().founders.len(), 3);
}
