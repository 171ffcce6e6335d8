//! Checks the founding members of a cluster file.

use std::collections::BTreeSet;

use crate::bank::Bank;
use crate::cluster::ClusterFileError;
use crate::cluster_spec::{BankSpec, ClusterSpec};
use crate::directory::Directory;
use crate::limits::MAX_CURRENCY_COUNT;
use crate::money::Amount;
use crate::node_table::NodeTable;

pub(crate) fn check_amounts(banks: &[BankSpec]) -> Result<(), ClusterFileError> {
    let mut currencies = BTreeSet::new();
    for bank in banks {
        for amounts in [&bank.balances, &bank.credit_limits] {
            let mut listed = BTreeSet::new();
            for &amount in amounts {
                if !listed.insert(amount.currency) || amount.amount > Amount::MAX {
                    return Err(ClusterFileError::InvalidAmount {
                        name: bank.name.clone(),
                        amount,
                    });
                }
            }
            currencies.extend(listed);
        }
    }
    match currencies.len() {
        0..=MAX_CURRENCY_COUNT => Ok(()),
        count => Err(ClusterFileError::TooManyCurrencies(count)),
    }
}

pub(crate) fn build_genesis_directory(spec: &ClusterSpec) -> Result<Directory, ClusterFileError> {
    let nodes = NodeTable::new(spec.nodes.iter().map(|node| node.public_key));
    let mut directory =
        Directory::new(nodes, &spec.operators).map_err(ClusterFileError::Operators)?;
    for bank in &spec.banks {
        let member = Bank {
            id: directory.next_bank_id(),
            name: bank.name.clone(),
            bic: bank.bic.clone(),
            member_id: bank.member_id.clone(),
            public_key: bank.public_key,
            is_suspended: false,
        };
        directory
            .register_bank(member)
            .map_err(|cause| ClusterFileError::Bank {
                name: bank.name.clone(),
                cause,
            })?;
    }
    Ok(directory)
}
