//! Executes the blocks of a restore, and compares the results with the copy's certificates.
//!
//! A certified state hash proves what follows it, and not what led to it: a forged checkpoint can
//! yield other outcomes and still reach the genuine state, once their id records have expired. So
//! until a certificate has proved the state, only what a later state hash covers is kept.

use std::sync::Arc;

use dimora_types::{
    Block, BlockCertificate, BlockHeader, Committee, Height, RuleVersion, admit_certificate,
};

use crate::error::Result;
use crate::executor::Executor;
use crate::headers::HeaderStore;
use crate::verify::VerifyError;

pub(crate) struct CheckedExecution<'a> {
    executor: &'a mut Executor,
    committee: &'a Committee,
    headers: &'a HeaderStore,
    is_state_proved: bool,
    /// The last block whose kept certificate rests on its signers alone.
    pub last_unconfirmed_height: Option<Height>,
}

impl<'a> CheckedExecution<'a> {
    pub fn new(
        executor: &'a mut Executor,
        committee: &'a Committee,
        headers: &'a HeaderStore,
    ) -> Self {
        Self {
            is_state_proved: executor.ledger().height() == 0,
            last_unconfirmed_height: None,
            executor,
            committee,
            headers,
        }
    }

    /// Executes `block` unless the checkpoint covers it. Returns `certificate` if it is worth keeping,
    /// and otherwise keeps the header that a proved state has given.
    pub fn execute_block(
        &mut self,
        block: &Block,
        certificate: Option<Arc<BlockCertificate>>,
    ) -> Result<Option<Arc<BlockCertificate>>, VerifyError> {
        let is_new = block.height() > self.executor.ledger().height();
        let header = is_new.then(|| self.compute_header(block)).transpose()?;
        let proved_header = header.filter(|_| self.is_state_proved);
        let checked = certificate.map(|it| self.check_certificate(block, header, it));
        let certificate = checked.transpose()?.flatten();
        if let (Some(header), None) = (proved_header, &certificate) {
            self.headers.insert(header);
        }
        Ok(certificate)
    }

    /// One that needs a revoked key counts only if execution from a proved state has given its header.
    fn check_certificate(
        &mut self,
        block: &Block,
        header: Option<BlockHeader>,
        certificate: Arc<BlockCertificate>,
    ) -> Result<Option<Arc<BlockCertificate>>, VerifyError> {
        if self.is_state_proved && header == Some(certificate.header) {
            let is_signed = certificate.verify(&self.committee.with_all_keys()).is_ok();
            return Ok(is_signed.then_some(certificate));
        }
        let Some(admitted) = admit_certificate(self.committee, &block.proposal, certificate) else {
            return Ok(None);
        };
        if header.is_some_and(|header| header != admitted.header) {
            return Err(VerifyError::WrongResult(block.height()));
        }
        self.last_unconfirmed_height = Some(block.height());
        self.is_state_proved |= self.executor.ledger().state_hash() == admitted.header.state_hash;
        Ok(Some(admitted))
    }

    fn compute_header(&mut self, block: &Block) -> Result<BlockHeader> {
        // From rule version 2 on, the running hashes in the final state cover the entries.
        if self.is_state_proved || block.rule_version() >= RuleVersion::V2 {
            return Ok(self.executor.execute(block)?.header);
        }
        // No other thread may take the block's entries from the queue.
        self.executor.wait_for_background_work()?;
        let header = self.executor.compute_result(block)?.header;
        let history = &self.executor.shared_state().history;
        history.lock_entries().discard_queue(self.executor.ledger());
        self.executor.finish_block()?;
        Ok(header)
    }
}
