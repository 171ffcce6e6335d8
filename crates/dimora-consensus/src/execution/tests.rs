use dimora_types::{Cut, Proposal, Tip};

use super::*;
use crate::testing::*;

#[test]
fn committed_proposal_waits_for_its_batch_and_its_block_for_the_disk() {
    let (mut lanes, mut agreement, _, mut context) = create_components(dimora_types::NodeId(3));
    let mut execution = Execution::new(None, &context.config);
    let primary = agreement.master().primary();
    let batch = sign_batch(primary, Tip::GENESIS);
    let mut cut = Cut::genesis(4);
    cut.0[primary.index()] = batch.tip();
    let proposal = sign_as(
        primary,
        Proposal {
            instance: InstanceId::MASTER,
            view: Default::default(),
            parent: Tip::GENESIS,
            cut,
            time: Some(Timestamp(0)),
        },
    );
    execution.record_committed(
        &proposal,
        CommitProof::Votes,
        &mut lanes,
        &mut agreement,
        &mut context,
    );
    execution.deliver_blocks(&mut lanes, &mut agreement, &mut context);
    assert!(context.outbox.writes.blocks.is_empty());

    lanes.store_batch(
        crate::lane::StoredBatch::new(batch, false, crate::lane::Verification::NotStarted),
        &mut context,
    );
    execution.deliver_blocks(&mut lanes, &mut agreement, &mut context);
    assert_eq!(
        (execution.delivery().height(), execution.durable_height()),
        (Height(1), Height(0))
    );
    assert!(context.outbox.pop_effect().is_none());

    execution.execute_blocks(
        std::mem::take(&mut context.outbox.writes.blocks),
        &mut context,
    );
    assert!(
        matches!(context.outbox.pop_effect(), Some(Effect::Execute(block)) if block.height() == Height(1))
    );
}
