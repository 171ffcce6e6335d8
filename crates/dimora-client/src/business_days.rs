//! The business days of executed blocks.

use dimora_types::{Answer, DayStart, Height, NodeQuery};
use tokio::time::Instant;

use crate::agreement::PruningQuorum;
use crate::client::Client;
use crate::error::ClientError;

impl Client {
    /// Returns the days that have a block from `first_height` to `last_height`, on which f+1 nodes
    /// agree. `last_height` must have been executed. [`dimora_types::select_days`] searches them.
    pub async fn fetch_business_days(
        &self,
        first_height: Height,
        last_height: Height,
    ) -> Result<Vec<DayStart>, ClientError> {
        let query = NodeQuery::BusinessDays {
            first_height,
            last_height,
        };
        let extract = |answer| match answer {
            Answer::BusinessDays(starts) => Some(starts),
            _ => None,
        };
        let deadline = Instant::now() + self.timeout();
        self.fetch_agreed_answer(query, extract, PruningQuorum::Conclusive, deadline)
            .await
    }
}
