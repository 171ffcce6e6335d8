//! Decides whether a submitted request goes on to its signature check.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_types::{PublicKey, Refusal, SignedRequest};

use super::key_change::check_key_change;
use super::outbox::Outbox;
use super::pending::Registration;
use super::{BankService, Submission};

impl BankService {
    /// `key` has authenticated the connection. Unless this refuses, the answer arrives in `outbox`.
    pub(super) fn admit_request(
        &self,
        key: &PublicKey,
        outbox: &Outbox,
        request: Arc<SignedRequest>,
        is_resend: bool,
        client_sequence: Option<u64>,
        is_session_behind: bool,
    ) -> Result<(), Refusal> {
        let now = Instant::now();
        let directory = &self.context.directory;
        let (signer, submitter) = (request.public_key(), request.submitter());
        let is_authentic = || directory.read().authenticate(submitter, &signer).is_ok();
        if !is_authentic() {
            self.context.check_directory_is_current(client_sequence)?;
            // The directory may have become current only since the first look.
            is_authentic().then_some(()).ok_or(Refusal::UnknownKey)?;
        }
        // Otherwise anyone could use up a bank's limits, or replay its read and see the outcome.
        if signer != *key {
            return Err(Refusal::NotAuthorized);
        }
        self.context.check_availability()?;
        let member = self.get_member(key);
        let status = self.context.get_status();
        let certification_ms = status.certification_baseline_ms + status.certification_delay_ms;
        let is_active_bank = submitter.as_bank().is_some_and(|id| {
            directory
                .read()
                .get_bank(id)
                .is_some_and(|it| !it.is_suspended)
        });
        if !is_active_bank {
            member.charge_restricted(&request, now)?;
        }
        member.charge_request(
            &request,
            Duration::from_millis(certification_ms.max(1)),
            now,
        )?;
        if is_resend
            && let Some(receipt) = self.recent_receipts.lock().find_receipt(&request.digest())
        {
            outbox.push(receipt);
            return Ok(());
        }
        check_key_change(&self.context, &request)?;
        if is_session_behind && self.pending.lock().has_member(submitter) {
            return Err(Refusal::Overloaded);
        }
        if self.pending.lock().register(&request, outbox, now)? == Registration::New {
            let is_suspect = member.is_suspect(now);
            self.verifier.push_submission(Submission {
                request,
                is_resend,
                member,
                is_suspect,
            });
        }
        Ok(())
    }
}
