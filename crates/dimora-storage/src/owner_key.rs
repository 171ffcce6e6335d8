//! Refuses a key that the directory's own ledger does not list, before a start has written anything.

use std::borrow::Cow;
use std::sync::Arc;

use dimora_ledger::{EmptyStore, Ledger};
use dimora_types::{
    AdminAction, Batch, Block, ClusterFile, Directory, NodeId, Operation, RequestList, Signed,
    SignedRequest, Submitter,
};

use crate::error::{Result, StorageError, tolerate_damage};
use crate::log::LogReader;
use crate::owner::Owner;

impl Owner {
    /// The newer of `cluster` and the ledger's `members` must list the key as the current one.
    pub(crate) fn check_key(&self, cluster: &ClusterFile, members: &Arc<Directory>) -> Result<()> {
        let merged = cluster.with_newer_nodes(members.nodes());
        if merged.nodes()[self.node.index()].public_key != self.key.public_key() {
            return Err(StorageError::UnlistedKey(members.clone()));
        }
        Ok(())
    }

    /// Like [`Self::check_key`], with the members that a recovery from `ledger` will reach. If `log`
    /// starts later, only the peers hold the blocks in between, and the key passes.
    pub(crate) fn check_stored_key(
        &self,
        log: &LogReader,
        ledger: &Ledger,
        cluster: &ClusterFile,
    ) -> Result<()> {
        if ledger.height() + 1 < log.get_first_height() {
            return Ok(());
        }
        let mut command_height = 0;
        for height in ledger.height() + 1..=log.get_last_height() {
            match tolerate_damage(log.read_block(height))? {
                Some(block) if has_key_command(&block, self.node) => command_height = height,
                Some(_) => {}
                None => break,
            }
        }
        let mut ledger = Cow::Borrowed(ledger);
        // Only execution shows whether a command succeeds, and no bank's request can change that.
        for height in ledger.height() + 1..=command_height {
            let block = select_operator_requests(log.read_block(height)?);
            let result = ledger.to_mut().execute_block(&mut EmptyStore, &block);
            result.map_err(|_| StorageError::MissingBlock(height))?;
        }
        self.check_key(cluster, ledger.directory())
    }
}

fn is_operator_request(request: &SignedRequest) -> bool {
    matches!(request.submitter(), Submitter::Operator(_))
}

fn has_key_command(block: &Block, owner: NodeId) -> bool {
    let mut requests = block.requests().filter(|it| is_operator_request(it));
    requests.any(|request| {
        matches!(request.decode_operation(), Operation::Admin(command)
            if matches!(command.action, AdminAction::SetNodeKey { node, .. } if node == owner))
    })
}

fn select_operator_requests(mut block: Block) -> Block {
    for batch in &mut block.batches {
        let requests = batch.requests().iter().filter(|it| is_operator_request(it));
        let requests = RequestList::new(requests);
        let content = Batch::from_list(batch.lane(), batch.parent(), batch.timestamp(), requests);
        *batch = Arc::new(Signed::from_parts(
            batch.signer(),
            content,
            *batch.signature(),
        ));
    }
    block
}
