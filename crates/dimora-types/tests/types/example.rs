//! The cluster and the transfer of the test vectors in docs/wire-format-vectors.toml.

use dimora_types::*;

pub const CREATED_AT: Timestamp = Timestamp(1_800_000_000_000);
pub const OPERATOR_SEED: u8 = 0x20;

pub fn derive_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub fn build_spec() -> ClusterSpec {
    let nodes = (0x10..0x14).map(|seed| NodeSpec {
        public_key: derive_key(seed).public_key(),
        address: "127.0.0.1:0".to_owned(),
        region: "eu".to_owned(),
    });
    let banks = (1..=2).map(|seed| {
        let name = format!("bank-{seed}").parse().unwrap();
        BankSpec::new(
            name,
            derive_key(seed).public_key(),
            vec!["1000.00 EUR".parse().unwrap()],
        )
    });
    let operators = OperatorSet {
        threshold: 1,
        keys: vec![derive_key(OPERATOR_SEED).public_key()],
    };
    ClusterSpec::new("example", nodes.collect(), banks.collect(), operators)
}

pub fn compute_cluster_id() -> Digest {
    *ClusterFile::new(build_spec()).unwrap().cluster_id()
}

pub fn build_transfer() -> Transfer {
    let id = "8a562c67-ca16-48ba-b074-65581be6f011".parse().unwrap();
    let transfer = Transfer::new(id, BankId(2), Amount(1250), Currency::EUR, CREATED_AT);
    Transfer {
        reference: Reference::new("invoice 17").unwrap(),
        ..transfer
    }
}

pub fn sign_transfers(transfers: Vec<Transfer>) -> Result<SignedRequest, RequestError> {
    let operation = Operation::Transfers(transfers);
    SignedRequest::sign(
        &compute_cluster_id(),
        Submitter::Bank(BankId(1)),
        &derive_key(1),
        &operation,
    )
}

/// `signers` holds each node's index and the seed of the key that signs for it.
pub fn sign_as_nodes(message: &Digest, signers: &[(u8, u8)]) -> Vec<ReplySignature> {
    let sign = |&(index, seed): &(u8, u8)| ReplySignature {
        node: NodeId(index),
        signature: derive_key(seed).sign(message),
    };
    signers.iter().map(sign).collect()
}

/// Returns an update that block 7 executed.
pub fn build_update(
    previous: Option<&ClusterUpdate>,
    sequence: u64,
    action: AdminAction,
    signers: &[(u8, u8)],
) -> ClusterUpdate {
    let (cluster_id, mut command) = (compute_cluster_id(), SignedCommand::new(sequence, action));
    command.add_signature(&cluster_id, &derive_key(OPERATOR_SEED));
    let mut receipt = UpdateReceipt {
        previous: previous.map_or(cluster_id, |update| update.command.compute_digest()),
        height: 7,
        replies: Vec::new(),
    };
    receipt.replies = sign_as_nodes(
        &receipt.compute_signing_digest(&cluster_id, &command),
        signers,
    );
    let receipt = Some(receipt);
    ClusterUpdate { command, receipt }
}
