//! Gives each bank of a local cluster its details key.

use anyhow::Result;
use dimora_client::{Client, ClientConfig, ClusterContext, DetailsKeyring};
use dimora_types::{BankId, ClusterFile};
use futures::StreamExt as _;

use super::layout::Layout;
use crate::files::read_key_file;
use crate::output::print_diagnostic;
use crate::session::get_default_secret_path;

const MAX_CONCURRENT_BANK_COUNT: usize = 32;

/// Skips a bank that has its secret file. A failure leaves the cluster usable, so it only warns.
pub(super) async fn set_up_details_keys(layout: &Layout, cluster: &ClusterFile) {
    let context = &ClusterContext::new(cluster.clone());
    let set_up = |number: u32| async move {
        let key_path = layout.get_bank_key_path(number);
        let secret_path = get_default_secret_path(&key_path, BankId(number));
        let register = async || -> Result<()> {
            let client = Client::new(
                context.clone(),
                read_key_file(&key_path)?,
                ClientConfig::default(),
            )?;
            DetailsKeyring::new(client, secret_path.clone())
                .set_up_key()
                .await?;
            Ok(())
        };
        if !secret_path.exists()
            && let Err(error) = register().await
        {
            print_diagnostic(format_args!(
                "warning: bank {number} has no usable details key: {error:#}"
            ));
        }
    };
    let numbers = futures::stream::iter(1..=cluster.spec().banks.len() as u32);
    numbers
        .for_each_concurrent(MAX_CONCURRENT_BANK_COUNT, set_up)
        .await;
}
