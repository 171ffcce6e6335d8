//! Finds out which entries of a feed's cursor a resumption has removed.
//!
//! A new era uses the numbers of removed entries again, and only in blocks above its base. So the
//! entries that a cursor of an earlier era keeps are exactly those at or below that base. The nodes
//! count them, because the entries themselves may be pruned or not yet rebuilt.

use dimora_dispatch::ClientError;
use dimora_types::{Answer, Currency, Height, NodeQuery, SignedRequest};

use crate::client::Client;

impl Client {
    pub(crate) fn get_era(&self) -> u32 {
        self.session().context.get_era()
    }

    /// Returns the era for which this client has signed `request`.
    pub(crate) fn find_request_era(&self, request: &SignedRequest) -> u32 {
        let cluster = self.cluster();
        let mut later_eras = cluster.committee().eras()[1..].iter();
        let era = later_eras.rfind(|era| request.verify_signature(&era.id));
        era.map_or(0, |era| era.record.era)
    }

    pub(crate) async fn wait_for_era_end(&self, era: u32) {
        let context = &self.session().context;
        (context.wait_for_cluster(|it| it.committee().era().record.era != era)).await;
    }

    pub(crate) fn find_kept_height(&self, era: u32) -> Option<Height> {
        self.cluster().committee().find_kept_height(era)
    }

    /// Returns how many of the account's first `entry_count` entries are at or below `height`.
    pub(crate) async fn count_kept_entries(
        &self,
        currency: Currency,
        entry_count: u64,
        height: Height,
    ) -> Result<u64, ClientError> {
        let query = NodeQuery::KeptEntryCount {
            bank: self.bank()?,
            currency,
            entry_count,
            height,
        };
        self.fetch_agreed_answer(query, |answer| match answer {
            Answer::KeptEntryCount(count) => Some(count),
            _ => None,
        })
        .await
    }
}
