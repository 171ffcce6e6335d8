//! Gives each bank of a local cluster its details key.

use anyhow::Result;
use dimora_client::{Client, ClientConfig, ClusterContext, DetailsKeyring};
use dimora_node::raise_open_file_limit;
use dimora_types::{BankId, ClusterFile};
use futures::StreamExt as _;

use super::layout::Layout;
use crate::files::read_key_file;
use crate::options::get_default_secret_path;
use crate::output::print_diagnostic;

const MAX_CONCURRENT_BANK_COUNT: usize = 128;

/// A failure leaves the cluster usable, so it only warns.
pub(super) async fn set_up_details_keys(layout: &Layout, cluster: &ClusterFile) {
    // Each client has a connection to f+1 nodes.
    raise_open_file_limit();
    let context = ClusterContext::new(cluster.clone());
    let create_keyring = |bank: BankId| -> Result<_> {
        let key_path = layout.get_bank_key_path(bank.0);
        let secret_path = get_default_secret_path(&key_path, bank);
        let key = read_key_file(&key_path)?;
        let client = Client::new(context.clone(), key.clone(), ClientConfig::default())?;
        Ok(DetailsKeyring::new(client, secret_path, Some(&key)))
    };
    let banks: Vec<_> = (1..=cluster.spec().banks.len() as u32)
        .map(BankId)
        .collect();
    let read_keys = async { anyhow::Ok(create_keyring(BankId(1))?.get_keys(&banks).await?) };
    // The read fails if the first bank has a new signing key. Each bank then reads its own.
    let keys = (read_keys.await).unwrap_or_else(|_| vec![None; banks.len()]);
    let set_up_key = async |bank| {
        let result = async { anyhow::Ok(create_keyring(bank)?.set_up_key().await?) };
        if let Err(error) = result.await {
            print_diagnostic(format_args!(
                "warning: cannot set up the details key of bank {bank}: {error:#}"
            ));
        }
    };
    let keyless_banks =
        (banks.iter().zip(keys)).filter_map(|(it, key)| key.is_none().then_some(*it));
    (futures::stream::iter(keyless_banks))
        .for_each_concurrent(MAX_CONCURRENT_BANK_COUNT, set_up_key)
        .await;
}
