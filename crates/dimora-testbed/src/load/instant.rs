//! The banks that exchange instant payments. As in a gateway, the payee learns of a reservation only
//! from its feed and fetches its details, and the payer learns the outcome only from its own entries.
//!
//! Only the generator that plays a bank follows its entries, since all its feeds share one query limit.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use dimora_client::{Client, CreditFeed, DetailsError, DetailsKeyring, OutcomeWatch};
use dimora_types::{AccountEntry, BankId};
use tokio::sync::mpsc;

use super::arrivals::Shard;
use crate::deployment::BankOffset;
use crate::scenario::Interval;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// By rank.
pub type InstantBanks = HashMap<BankId, InstantBank>;

pub struct InstantBank {
    pub keyring: DetailsKeyring,
    pub outcome_watch: OutcomeWatch,
}

/// An instant payment whose details its payee has read.
pub struct Reservation {
    /// The rank.
    pub payee: BankId,
    pub entry: AccountEntry,
}

/// Starts the feeds of the banks in `ranks` that `shard` plays, and registers their details keys. It
/// returns once the other generators have registered theirs.
pub async fn start_instant_banks(
    ranks: Option<Interval>,
    shard: &Shard,
    clients: &[Client],
    offset: BankOffset,
    secret_directory: &Path,
) -> Result<(InstantBanks, mpsc::UnboundedReceiver<Reservation>)> {
    let (sender, receiver) = mpsc::unbounded_channel();
    let all_ranks = ranks.into_iter().flat_map(|ranks| ranks.to_range());
    let payees: Vec<_> = all_ranks
        .map(|rank| offset.convert_to_id(BankId(rank)))
        .collect();
    let start_bank = async |rank: u32| {
        let client = &clients[rank as usize - 1];
        let secret_name = format!("details-{}.secret", offset.convert_to_id(BankId(rank)));
        let keyring = DetailsKeyring::new(client.clone(), secret_directory.join(secret_name));
        keyring.set_up_key().await?;
        for payee in &payees {
            keyring.prepare_keys(&payees).await?;
            while let Err(error) = keyring.require_key(*payee).await {
                anyhow::ensure!(matches!(error, DetailsError::PayeeHasNoKey(_)), error);
            }
        }
        if shard.part_index == 0 {
            let feed = client.watch_credits(client.get_latest_cursor().await?);
            tokio::spawn(follow_feed(
                BankId(rank),
                feed,
                keyring.clone(),
                sender.clone(),
            ));
        }
        let outcome_watch = OutcomeWatch::new(client.clone());
        anyhow::Ok((
            BankId(rank),
            InstantBank {
                keyring,
                outcome_watch,
            },
        ))
    };
    let banks = ranks.into_iter().flat_map(|ranks| shard.list_ranks(ranks));
    let banks = futures::future::try_join_all(banks.map(start_bank)).await?;
    Ok((banks.into_iter().collect(), receiver))
}

async fn follow_feed(
    payee: BankId,
    mut feed: CreditFeed,
    keyring: DetailsKeyring,
    reservations: mpsc::UnboundedSender<Reservation>,
) {
    loop {
        let Ok(credits) = feed.read_credits().await else {
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        };
        let entries = credits.into_iter().map(|credit| credit.entry);
        // Only an instant payment has a deadline.
        let entries: Vec<_> = entries
            .filter(|it| it.extras.expires_at.is_some())
            .collect();
        if !entries.is_empty() {
            tokio::spawn(report_reservations(
                payee,
                entries,
                keyring.clone(),
                reservations.clone(),
            ));
        }
    }
}

async fn report_reservations(
    payee: BankId,
    entries: Vec<AccountEntry>,
    keyring: DetailsKeyring,
    reservations: mpsc::UnboundedSender<Reservation>,
) {
    while keyring.read_details(&entries).await.is_err() {
        tokio::time::sleep(RETRY_DELAY).await;
    }
    for entry in entries {
        // The receiver is dropped only with the runtime.
        let _ = reservations.send(Reservation { payee, entry });
    }
}
