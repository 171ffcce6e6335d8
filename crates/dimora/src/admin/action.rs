//! The actions of `dimora admin create`.

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use clap::{Args, Subcommand};
use dimora_client::is_registered_alias;
use dimora_types::{
    AdminAction, Amount, Bank, BankId, CutOff, Directory, Height, Label, Money, MoneyError, NodeId,
    OperatorSet, PublicKey, Reference, Revocation, View,
};

use super::batch_file::BatchOptions;
use crate::cluster::read_public_key;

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
        /// Stop only its own payments, so that it can still be repaid
        #[arg(long)]
        debits_only: bool,
    },
    /// End a bank's suspension
    #[command(after_help = format_example!("resume-bank --bank bank-1"))]
    ResumeBank(BankOptions),
    /// Give a bank a second key, until set-bank-key leaves it one
    #[command(after_help = format_example!("add-bank-key --bank bank-1 --public-key new.key.pub"))]
    AddBankKey {
        #[command(flatten)]
        bank: BankOptions,
        /// The second public key or .pub file
        #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
        public_key: PublicKey,
    },
    /// Replace a bank's key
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
    Fund(PostingOptions),
    /// Debit an account with money that leaves the system
    #[command(after_help = format_example!("withdraw --bank bank-1 --amount \"500.00 EUR\""))]
    Withdraw(PostingOptions),
    /// Set how far an account may fall below zero
    #[command(after_help = format_example!("set-credit-limit --bank bank-1 --amount \"0 EUR\""))]
    SetCreditLimit(AccountOptions),
    /// Execute every row of a CSV file, or none, under one set of signatures
    #[command(after_help = format_example!("batch actions.csv

actions.csv:
  action,bank,public_key,bic,amount,currency,reference
  register-bank,Bank C,c.key.pub,CCCCITMM,,,
  fund,Bank C,,,500000.00,EUR,RTGS 4711"))]
    Batch(BatchOptions),
    /// Set the time at which each business day closes
    #[command(after_help = format_example!("set-cut-off --time 18:00+01:00"))]
    SetCutOff {
        /// HH:MM or HH:MM:SS, in UTC unless an offset follows
        #[arg(long)]
        time: CutOff,
    },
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
    /// Bar a node from being the master primary; at most f nodes can be barred
    #[command(after_help = format_example!("bar-node --node 3"))]
    BarNode {
        /// The node's index in the cluster file
        #[arg(long)]
        node: u8,
    },
    /// Let a barred node be the master primary again
    #[command(after_help = format_example!("unbar-node --node 3"))]
    UnbarNode {
        /// The node's index in the cluster file
        #[arg(long)]
        node: u8,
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
}

#[derive(Args)]
pub struct BankOptions {
    /// The bank's name, BIC or member id
    #[arg(long)]
    pub bank: String,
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
pub struct PostingOptions {
    #[command(flatten)]
    pub account: AccountOptions,
    /// A text for the bank's statement, such as the id of the payment that covers the amount
    #[arg(long, value_name = "TEXT")]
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
                    is_debit_only: false,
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
            Self::Batch(options) => options.read_batch(directory)?,
            Self::SetCutOff { time } => AdminAction::SetCutOff(time),
            Self::ResumeBank(bank) => AdminAction::ResumeBank {
                bank: bank.find_bank(directory)?,
            },
            Self::AddBankKey { bank, public_key } => AdminAction::AddBankKey {
                bank: bank.find_bank(directory)?,
                public_key,
            },
            Self::SetBankKey { bank, public_key } => AdminAction::SetBankKey {
                bank: bank.find_bank(directory)?,
                public_key,
            },
            Self::Fund(options) => {
                let (bank, amount) = options.account.find_operands(directory)?;
                match options.reference {
                    Some(reference) => AdminAction::FundWithReference {
                        bank,
                        amount,
                        reference,
                    },
                    None => AdminAction::Fund { bank, amount },
                }
            }
            Self::Withdraw(options) => {
                let (bank, amount) = options.account.find_operands(directory)?;
                match options.reference {
                    Some(reference) => AdminAction::WithdrawWithReference {
                        bank,
                        amount,
                        reference,
                    },
                    None => AdminAction::Withdraw { bank, amount },
                }
            }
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
            Self::BarNode { node } => AdminAction::SetNodeBar {
                node: NodeId(node),
                is_barred: true,
            },
            Self::UnbarNode { node } => AdminAction::SetNodeBar {
                node: NodeId(node),
                is_barred: false,
            },
            Self::SetNodeAddress { node, address } => AdminAction::SetNodeAddress {
                node: NodeId(node),
                address,
            },
        })
    }
}
