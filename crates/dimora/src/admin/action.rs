//! The actions of `dimora admin create`.

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use clap::{Args, Subcommand};
use dimora_client::is_registered_alias;
use dimora_gateway::import::normalize_reference;
use dimora_types::{
    AdminAction, AdminError, Amount, Bank, BankId, Directory, Height, Label, Money, MoneyError,
    NodeId, OperatorSet, PublicKey, Reference, Revocation, View,
};

use super::batch_file::BatchOptions;
use super::cut_off::CutOffOptions;
use crate::cluster::read_public_key;
use crate::retention::RetentionOptions;

macro_rules! format_example {
    ($arguments:literal) => {
        concat!(
            "Example:\n  dimora admin create --sequence 1 --output command.json ",
            $arguments
        )
    };
}

#[derive(Subcommand)]
pub enum ActionOptions {
    /// Add a bank, with no money
    #[command(after_help = format_example!("register-bank --name \"Bank C\" --public-key c.key.pub"))]
    RegisterBank {
        #[arg(long)]
        name: Label,
        /// The bank's public key or .pub file
        #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
        public_key: PublicKey,
        #[arg(long)]
        bic: Option<Label>,
        /// The clearing system member id
        #[arg(long)]
        member_id: Option<Label>,
    },
    /// Stop a bank from paying and from being paid
    #[command(after_help = format_example!("suspend-bank --bank bank-1"))]
    SuspendBank {
        #[command(flatten)]
        bank: BankOptions,
        /// Let it still be paid, so that an overdrawn bank can be repaid
        #[arg(long)]
        debits_only: bool,
    },
    /// End a bank's suspension
    #[command(after_help = format_example!("resume-bank --bank bank-1"))]
    ResumeBank {
        #[command(flatten)]
        bank: BankOptions,
        /// End a suspension of its debits, without telling the other banks
        #[arg(long)]
        debits_only: bool,
    },
    /// Give a bank a second key, so that it can change to it without downtime
    #[command(after_help = format_example!("add-bank-key --bank bank-1 --public-key new.key.pub"))]
    AddBankKey {
        #[command(flatten)]
        bank: BankOptions,
        /// The new public key or .pub file
        #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
        public_key: PublicKey,
    },
    /// Replace a bank's keys by a new one, or by one of its two
    #[command(after_help = format_example!("set-bank-key --bank bank-1 --public-key new.key.pub"))]
    SetBankKey {
        #[command(flatten)]
        bank: BankOptions,
        /// The new public key or .pub file
        #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
        public_key: PublicKey,
    },
    /// Credit an account with money that has entered the system
    #[command(after_help = format_example!("fund --bank bank-1 --amount \"500.00 EUR\""))]
    Fund(FundingOptions),
    /// Debit an account with money that leaves the system
    #[command(after_help = format_example!("withdraw --bank bank-1 --amount \"500.00 EUR\""))]
    Withdraw(FundingOptions),
    /// Set how far an account may fall below zero
    #[command(after_help = format_example!("set-credit-limit --bank bank-1 --amount \"0 EUR\""))]
    SetCreditLimit(AccountOptions),
    /// Execute a CSV file of the actions above: all of them, or none
    #[command(after_help = format_example!("batch actions.csv"))]
    Batch(BatchOptions),
    /// Set the local time at which each business day closes
    #[command(after_help = format_example!("set-cut-off --time 18:00 --time-zone Europe/Berlin"))]
    SetCutOff(CutOffOptions),
    /// Replace the operators and the threshold
    #[command(after_help = format_example!("set-operators --threshold 2 --operator a.pub --operator b.pub"))]
    SetOperators {
        /// An operator's public key or .pub file; repeat it for each operator
        #[arg(long = "operator", value_name = "KEY", required = true)]
        #[arg(value_parser = parse_public_key)]
        keys: Vec<PublicKey>,
        /// The number of operators that must sign a command
        #[arg(long)]
        threshold: u8,
    },
    /// Let a key read `ledger watch`, and nothing else
    #[command(after_help = format_example!("register-auditor --public-key auditor.key.pub"))]
    RegisterAuditor(AuditorOptions),
    /// End an auditor's access
    #[command(after_help = format_example!("revoke-auditor --public-key auditor.key.pub"))]
    RevokeAuditor(AuditorOptions),
    /// Replace a node's key; the old key opens no more connections
    #[command(after_help = format_example!("set-node-key --node 3 --public-key new.key.pub"))]
    SetNodeKey {
        /// The node's index in the cluster file
        #[arg(long)]
        node: u8,
        /// The new public key or .pub file
        #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
        public_key: PublicKey,
    },
    /// Stop counting the signatures of a node's old key, except in old receipts and evidence
    #[command(after_help = format_example!("revoke-node-key --node 3 --last-height 9 --last-view 0"))]
    RevokeNodeKey {
        /// The node's index in the cluster file
        #[arg(long)]
        node: u8,
        /// The block in which set-node-key was executed
        #[arg(long, value_name = "HEIGHT")]
        last_height: Height,
        /// The view of that block; it must have ended
        #[arg(long, value_name = "VIEW")]
        last_view: u64,
    },
    /// Change the address at which a node is reached
    #[command(after_help = format_example!("set-node-address --node 3 --address host.example:7400"))]
    SetNodeAddress {
        /// The node's index in the cluster file
        #[arg(long)]
        node: u8,
        #[arg(long, value_name = "HOST:PORT")]
        address: Label,
    },
    /// Bar a node from being the master's primary; at most f nodes can be barred
    #[command(after_help = format_example!("bar-node --node 3"))]
    BarNode(NodeOptions),
    /// Let a barred node be the master's primary again
    #[command(after_help = format_example!("unbar-node --node 3"))]
    UnbarNode(NodeOptions),
    /// Set how many records the ledger keeps for good for transfers without a date
    #[command(after_help = format_example!("set-marker-limit --limit 100000000000"))]
    SetMarkerLimit {
        #[arg(long, value_name = "COUNT")]
        limit: u64,
    },
    /// Replace the rule on which nodes may delete old blocks; without options, none may
    #[command(after_help = format_example!("set-retention --pruning-node 3"))]
    SetRetention {
        #[command(flatten)]
        options: RetentionOptions,
        /// Let every node delete the blocks below this height; their history is then lost for good
        #[arg(long, value_name = "HEIGHT")]
        prune_below_height: Option<Height>,
    },
}

#[derive(Args)]
pub struct BankOptions {
    /// The bank's name, BIC or member id
    #[arg(long)]
    pub bank: String,
}

#[derive(Args)]
pub struct NodeOptions {
    /// The node's index in the cluster file
    #[arg(long)]
    node: u8,
}

impl NodeOptions {
    fn build_bar_action(self, directory: &Directory, is_barred: bool) -> Result<AdminAction> {
        let node = NodeId(self.node);
        if node.index() >= directory.nodes().entries().len() {
            return Err(AdminError::UnknownNode(node).into());
        }
        Ok(AdminAction::SetNodeBar { node, is_barred })
    }
}

#[derive(Args)]
pub struct AuditorOptions {
    /// The auditor's public key or .pub file
    #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
    public_key: PublicKey,
}

#[derive(Args)]
pub struct AccountOptions {
    #[command(flatten)]
    pub bank: BankOptions,
    /// An amount and its currency, such as "500.00 EUR"
    #[arg(long)]
    pub amount: Money,
}

#[derive(Args)]
pub struct FundingOptions {
    #[command(flatten)]
    pub account: AccountOptions,
    /// A text for the bank's statement, such as the reference of the central bank's payment
    #[arg(long, value_name = "TEXT", value_parser = normalize_reference)]
    pub reference: Option<Reference>,
}

fn parse_public_key(source: &str) -> Result<PublicKey, String> {
    read_public_key(source, Path::new("")).map_err(|error| format!("{error:#}"))
}

impl BankOptions {
    fn find_bank(&self, directory: &Directory) -> Result<BankId> {
        let alias = &self.bank;
        let bank = (directory.find_bank(alias))
            .with_context(|| format!("bank {alias:?} is not in the cluster file"))?;
        // The branch may have been registered as a bank of its own since the file was written.
        ensure!(
            is_registered_alias(bank, alias),
            "bank {alias:?} is not in the cluster file; run `dimora cluster update`, or pass {:?} \
             if that bank is meant",
            bank.name.as_str()
        );
        Ok(bank.id)
    }
}

impl AccountOptions {
    fn find_operands(&self, directory: &Directory) -> Result<(BankId, Money)> {
        ensure!(self.amount.amount != Amount::ZERO, MoneyError::Zero);
        Ok((self.bank.find_bank(directory)?, self.amount))
    }
}

impl ActionOptions {
    pub fn build_action(self, directory: &Directory) -> Result<AdminAction> {
        Ok(match self {
            Self::RegisterBank {
                name,
                public_key,
                bic,
                member_id,
            } => {
                let id = directory.next_bank_id();
                let bank = Bank {
                    id,
                    name,
                    bic,
                    member_id,
                    public_key,
                    is_suspended: false,
                };
                AdminAction::RegisterBank(Box::new(bank))
            }
            Self::SuspendBank { bank, debits_only } => {
                let bank = bank.find_bank(directory)?;
                match debits_only {
                    true => AdminAction::SuspendDebits { bank },
                    false => AdminAction::SuspendBank { bank },
                }
            }
            Self::ResumeBank { bank, debits_only } => {
                let bank = bank.find_bank(directory)?;
                match debits_only {
                    true => AdminAction::ResumeDebits { bank },
                    false => AdminAction::ResumeBank { bank },
                }
            }
            Self::AddBankKey { bank, public_key } => AdminAction::AddBankKey {
                bank: bank.find_bank(directory)?,
                public_key,
            },
            Self::SetBankKey { bank, public_key } => AdminAction::SetBankKey {
                bank: bank.find_bank(directory)?,
                public_key,
            },
            Self::Fund(FundingOptions { account, reference }) => {
                let (bank, amount) = account.find_operands(directory)?;
                match reference.filter(|reference| !reference.is_empty()) {
                    Some(reference) => AdminAction::FundWithReference {
                        bank,
                        amount,
                        reference,
                    },
                    None => AdminAction::Fund { bank, amount },
                }
            }
            Self::Withdraw(FundingOptions { account, reference }) => {
                let (bank, amount) = account.find_operands(directory)?;
                match reference.filter(|reference| !reference.is_empty()) {
                    Some(reference) => AdminAction::WithdrawWithReference {
                        bank,
                        amount,
                        reference,
                    },
                    None => AdminAction::Withdraw { bank, amount },
                }
            }
            Self::Batch(options) => options.read_batch(directory)?,
            Self::SetCutOff(options) => AdminAction::SetCutOff(options.build_cut_off()?),
            Self::SetCreditLimit(AccountOptions { bank, amount }) => AdminAction::SetCreditLimit {
                bank: bank.find_bank(directory)?,
                limit: amount,
            },
            Self::SetOperators { keys, threshold } => {
                AdminAction::SetOperators(OperatorSet { threshold, keys })
            }
            Self::SetNodeKey { node, public_key } => AdminAction::SetNodeKey {
                node: NodeId(node),
                public_key,
            },
            Self::RevokeNodeKey {
                node,
                last_height,
                last_view,
            } => {
                let revocation = Revocation {
                    last_height,
                    last_view: View(last_view),
                };
                AdminAction::RevokeNodeKey {
                    node: NodeId(node),
                    revocation,
                }
            }
            Self::SetRetention {
                options,
                prune_below_height,
            } => {
                let node_count = directory.nodes().entries().len();
                AdminAction::SetRetention(options.build_rule(prune_below_height, node_count)?)
            }
            Self::SetNodeAddress { node, address } => AdminAction::SetNodeAddress {
                node: NodeId(node),
                address,
            },
            Self::BarNode(options) => options.build_bar_action(directory, true)?,
            Self::UnbarNode(options) => options.build_bar_action(directory, false)?,
            Self::RegisterAuditor(AuditorOptions { public_key }) => {
                directory.check_new_key(&public_key)?;
                AdminAction::RegisterAuditor { public_key }
            }
            Self::RevokeAuditor(AuditorOptions { public_key }) => {
                AdminAction::RevokeAuditor { public_key }
            }
            Self::SetMarkerLimit { limit } => AdminAction::SetMarkerLimit { limit },
        })
    }
}
