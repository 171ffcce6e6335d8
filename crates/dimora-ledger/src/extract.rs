//! The part of the state that the operators read, with the digests of the rest.
//!
//! An extract yields the state hash, so one block certificate proves all of it, whoever supplied
//! it. Format: the rule version (u8), [`Content`], and the books unless it is of a closed day.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    AccountState, AdminError, BankId, BlockCertificate, BlockCertificateError, Committee, Day,
    Digest, Directory, Height, RuleVersion, TimeFalls, Timestamp, encode,
};

use crate::books::{Books, Turnover};
use crate::calendar::{Calendar, hash_positions};
use crate::clock::Clock;
use crate::hashed::Hashed;
use crate::ledger::Ledger;
use crate::positions::Positions;
use crate::registry::{CommandBlocks, Registry};
use crate::snapshot::build_format_error;
use crate::state_hash::StateParts;

#[derive(Debug, thiserror::Error)]
pub enum ExtractError {
    #[error("the ledger extract is malformed: {0}")]
    Malformed(#[from] io::Error),
    #[error(transparent)]
    Certificate(#[from] BlockCertificateError),
    #[error("the ledger extract is not the state that the certificate of block {0} covers")]
    WrongState(Height),
}

/// What the ledger keeps of a command. The command itself is in its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommandSummary {
    pub sequence: u64,
    pub digest: Digest,
    pub error: Option<AdminError>,
    /// `None` for a command that rule version 1 rejected.
    pub height: Option<Height>,
    /// `None` for a command of rule version 1.
    pub time: Option<Timestamp>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Content {
    height: Height,
    clock: Clock,
    registry: Hashed<Registry>,
    calendar: Hashed<Calendar>,
    command_blocks: Hashed<CommandBlocks>,
    other_digests: Vec<Digest>,
    closed_day: Option<ClosedDay>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ClosedDay {
    day: Day,
    /// Replaces the books, so that the proof of a day discloses no later balance.
    books_digest: Digest,
    /// `None` if the ledger has no close of `day`.
    positions: Option<Arc<Vec<u8>>>,
}

pub struct LedgerExtract {
    version: RuleVersion,
    content: Content,
    books: Books,
}

/// A [`LedgerExtract`] that a certificate has proved. Only this form can be read.
pub struct CertifiedExtract {
    extract: LedgerExtract,
    certificate: BlockCertificate,
}

impl Ledger {
    /// Copies the current accounts, or else the close of `day`. It hashes and encodes nothing, so
    /// the caller can do both without delaying the next block.
    pub fn create_extract(&self, day: Option<Day>) -> LedgerExtract {
        let closed_day = day.map(|day| ClosedDay {
            day,
            books_digest: self.digests.books,
            positions: (self.calendar.find_close(day)).map(|it| self.closing_positions[it].clone()),
        });
        LedgerExtract {
            version: self.version,
            books: match day {
                Some(_) => Books::default(),
                None => self.books.copy_hashed_part(self.version),
            },
            content: Content {
                height: self.height,
                clock: self.clock.clone(),
                registry: self.registry.clone(),
                calendar: self.calendar.clone(),
                command_blocks: self.command_blocks.clone(),
                other_digests: self.digests.others.clone(),
                closed_day,
            },
        }
    }
}

impl LedgerExtract {
    /// The block whose certificate [`Self::verify`] needs.
    pub fn height(&self) -> Height {
        self.content.height
    }

    /// The closed day for which the extract was made.
    pub fn day(&self) -> Option<Day> {
        self.content.closed_day.as_ref().map(|closed| closed.day)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(&(self.version as u8, &self.content));
        if self.day().is_none() {
            (self.books.write_books(&mut bytes)).expect("writing to a Vec cannot fail");
        }
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, ExtractError> {
        let version = RuleVersion::try_from(u8::deserialize(&mut bytes)?);
        let version = version.map_err(|error| build_format_error(error.to_string()))?;
        let mut content = Content::deserialize(&mut bytes)?;
        let mut books = Books::default();
        if content.closed_day.is_none() {
            books.read_books(&mut bytes, content.registry.directory.banks().len())?;
        }
        if !bytes.is_empty() {
            return Err(build_format_error(format!("{} bytes follow its end", bytes.len())).into());
        }
        if version == RuleVersion::V1 {
            // That version's state hash covers none of these.
            content.clock = Clock::from_confirmed_time(content.clock.time());
            content.calendar = Hashed::default();
            content.command_blocks = Hashed::default();
        }
        Ok(Self {
            version,
            content,
            books,
        })
    }

    pub fn verify(
        mut self,
        certificate: BlockCertificate,
        committee: &Committee,
    ) -> Result<CertifiedExtract, ExtractError> {
        certificate.verify(committee)?;
        let wrong_state = ExtractError::WrongState(certificate.header.height);
        let content = &mut self.content;
        let books_digest = match &content.closed_day {
            None => self.books.compute_digest(self.version),
            Some(closed) => {
                let index = content.calendar.find_close(closed.day);
                let expected = index.map(|index| content.calendar.closes[index].digest);
                if closed.positions.as_ref().map(|it| hash_positions(it)) != expected {
                    return Err(wrong_state);
                }
                closed.books_digest
            }
        };
        let parts = StateParts {
            version: self.version,
            height: content.height,
            clock: &mut content.clock,
            registry: &mut content.registry,
            calendar: &mut content.calendar,
            command_blocks: &mut content.command_blocks,
            books_digest,
            other_digests: &content.other_digests,
        };
        if parts.compute_hash(committee.cluster_id()) != certificate.header.state_hash {
            return Err(wrong_state);
        }
        Ok(CertifiedExtract {
            extract: self,
            certificate,
        })
    }
}

impl CertifiedExtract {
    pub fn extract(&self) -> &LedgerExtract {
        &self.extract
    }

    pub fn certificate(&self) -> &BlockCertificate {
        &self.certificate
    }

    pub fn directory(&self) -> &Directory {
        &self.extract.content.registry.directory
    }

    /// `None` under rule version 1.
    pub fn calendar(&self) -> Option<&Calendar> {
        (self.extract.version >= RuleVersion::V2).then_some(&self.extract.content.calendar)
    }

    pub fn time_falls(&self) -> &TimeFalls {
        self.extract.content.clock.falls()
    }

    /// Returns the current accounts, which the extract of a closed day does not have.
    pub fn list_accounts(&self) -> impl Iterator<Item = (BankId, &AccountState)> {
        let books = self.extract.books.list_books();
        books.flat_map(|(bank, book)| book.accounts.iter().map(move |account| (bank, account)))
    }

    /// Returns `None` if the extract's day has not closed, or is no longer kept.
    pub fn read_positions(&self) -> Result<Option<Positions>, ExtractError> {
        let LedgerExtract {
            version,
            content,
            books,
        } = &self.extract;
        let Some(closed) = &content.closed_day else {
            let time = content.clock.time();
            let mut positions = Positions::collect(content.height, time, &content.registry, books);
            if *version == RuleVersion::V1 {
                (positions.accounts.iter_mut()).for_each(|position| position.turnover = None);
            }
            return Ok(Some(positions));
        };
        let Some(bytes) = &closed.positions else {
            return Ok(None);
        };
        let mut positions = Positions::try_from_slice(bytes)?;
        let has_blocks = content
            .calendar
            .closes
            .iter()
            .any(|it| it.day == closed.day);
        if !has_blocks {
            for position in &mut positions.accounts {
                position.turnover = Some(Turnover::new(position.balance));
            }
        }
        Ok(Some(positions))
    }

    /// Returns each command before the next sequence number, in order.
    pub fn list_commands(&self) -> impl Iterator<Item = CommandSummary> {
        let content = &self.extract.content;
        (1..)
            .zip(&content.registry.commands)
            .map(|(sequence, record)| {
                let block = content.command_blocks.get(&sequence);
                CommandSummary {
                    sequence,
                    digest: record.digest,
                    error: record.result.clone().err(),
                    height: block.map(|it| it.height).or(record.result.clone().ok()),
                    time: block.map(|it| it.time),
                }
            })
    }
}
