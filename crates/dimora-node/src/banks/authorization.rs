//! Decides whether a key may read a bank's data, when its query arrives and again when it is answered.

use std::sync::Arc;

use dimora_types::{Answer, BankId, PublicKey, Refusal, Submitter};

use crate::context::Context;

/// A key that was allowed to read when its query arrived.
pub struct Authorization {
    context: Arc<Context>,
    key: PublicKey,
    /// The bank whose data the query reads, or `None` for data that only the operators read.
    bank: Option<BankId>,
}

impl Authorization {
    pub fn new(
        context: &Arc<Context>,
        key: PublicKey,
        bank: Option<BankId>,
        client_sequence: Option<u64>,
    ) -> Result<Self, Refusal> {
        (context.check_directory_is_current(client_sequence)).map_err(|_| Refusal::NotReady)?;
        let authorization = Self {
            context: context.clone(),
            key,
            bank,
        };
        authorization.check_key()?;
        Ok(authorization)
    }

    /// Refuses the answer if the key was retired while `read` waited. An answer holds only agreed
    /// blocks, and the node adopts a key change before its block counts as agreed.
    pub async fn guard_read(
        self,
        read: impl Future<Output = Result<Answer, Refusal>>,
    ) -> Result<Answer, Refusal> {
        let result = read.await;
        self.check_key()?;
        result
    }

    fn check_key(&self) -> Result<(), Refusal> {
        let owner = self.context.directory.read().identify(&self.key);
        match owner {
            None if self.context.is_registered(&self.key) => Err(Refusal::NotAuthorized),
            None => Err(Refusal::UnknownKey),
            // An operator reads what any bank may.
            Some(Submitter::Operator(_)) => Ok(()),
            Some(Submitter::Bank(owner)) if Some(owner) == self.bank => Ok(()),
            Some(_) => Err(Refusal::NotAuthorized),
        }
    }
}
