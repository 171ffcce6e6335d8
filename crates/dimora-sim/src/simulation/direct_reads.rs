//! A direct read tests one node's lane. It goes straight to that node's core, without a client or the
//! bank service, and is repeated until the node returns a receipt.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Admission, Core};
use dimora_types::{
    BankId, BlockCertificate, Digest, NodeId, Query, Receipt, SignedRequest, Submitter,
};

use super::host::Task;
use super::{Simulation, Step};
use crate::violation::CheckResult;

const DIRECT_READ_BANK: BankId = BankId(1);
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

impl Simulation {
    /// Sends one read through `node` alone, and returns its digest.
    pub fn submit_direct_read(&mut self, node: NodeId) -> Digest {
        let operation = self.workload.build_query(Query::Accounts);
        let request = self
            .workload
            .sign_request(Submitter::Bank(DIRECT_READ_BANK), &operation);
        self.submit_request(request, Some(node))
    }

    pub(super) fn send_direct_read(&mut self, request: Arc<SignedRequest>, node: NodeId) {
        self.queue.push(
            self.now + REPEAT_INTERVAL,
            Step::StartAttempt(request.digest()),
        );
        self.inject_request(request, node);
    }

    pub(super) fn inject_request(&mut self, request: Arc<SignedRequest>, node: NodeId) {
        let step = Step::Task {
            host: self.choose_host(node),
            incarnation: None,
            task: Task::DirectRead { request },
        };
        self.queue.push(
            self.now + self.get_bank_delay(Some(DIRECT_READ_BANK), node),
            step,
        );
    }

    pub(super) fn admit_direct_read(&mut self, host: usize, request: Arc<SignedRequest>) {
        let now = self.hosts[host].read_clocks(self.now);
        let process = self.get_process(host);
        // As in the bank service, a request that is pending here is not submitted again.
        if process.waiting_direct_reads.contains(&request.digest()) {
            return;
        }
        match process.core.submit_request(request.clone(), now) {
            Admission::Accepted => {
                process.waiting_direct_reads.insert(request.digest());
            }
            Admission::Overloaded | Admission::Unavailable { .. } => self.record.refusal_count += 1,
        }
    }

    pub(super) fn send_direct_read_receipts(
        &mut self,
        host: usize,
        certificate: &Arc<BlockCertificate>,
    ) {
        let height = certificate.header.height;
        let Some(proofs) = self.get_process(host).direct_read_proofs.remove(&height) else {
            return;
        };
        let time = self.now + self.get_bank_delay(Some(DIRECT_READ_BANK), self.hosts[host].node);
        for proof in proofs {
            self.get_process(host)
                .waiting_direct_reads
                .remove(&proof.request_digest);
            let receipt = Receipt {
                certificate: certificate.clone(),
                proof,
            };
            self.queue
                .push(time, Step::DeliverDirectReadReceipt(Box::new(receipt)));
        }
    }

    pub(super) fn accept_direct_read_receipt(&mut self, receipt: &Receipt) -> CheckResult {
        if self.history.verify_receipt(receipt) {
            return self.accept_receipt(receipt);
        }
        self.record.invalid_receipt_count += 1;
        Ok(())
    }
}
