//! Checks an extract against a block certificate. Nothing of it can be read before that.

use std::collections::BTreeMap;
use std::io;

use borsh::BorshDeserialize;
use dimora_types::{
    AdminError, BlockCertificate, BlockCertificateError, ClusterFile, Day, Digest, Directory,
    Height, RuleVersion, SealingKey, Timestamp,
};

use super::{TAG_ACCOUNTS, TAG_CLOSE, TAG_SNAPSHOT};
use crate::books::Books;
use crate::calendar::{Calendar, hash_positions};
use crate::ledger::Ledger;
use crate::positions::Positions;
use crate::registry::CommandRecord;
use crate::seal::Sealer;
use crate::snapshot::{SnapshotError, build_format_error};
use crate::state_hash::{PartDigests, StateParts};

#[derive(Debug, thiserror::Error)]
pub enum ExtractError {
    #[error("the ledger extract is malformed: {0}")]
    Malformed(#[from] io::Error),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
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
    /// `None` for a command that was rejected before rule version 4.
    pub height: Option<Height>,
    /// `None` for a command from before rule version 4.
    pub time: Option<Timestamp>,
    /// Set if the command has started an era whose record has sealed commands.
    pub sealing_key: Option<SealingKey>,
}

impl CommandSummary {
    /// Returns true if a lower sequence number is still unused. An extract then has only the command's
    /// block: `digest` is zero, and `error` names the number that is next now.
    pub fn is_early(&self) -> bool {
        self.digest == Digest::default()
            && matches!(self.error, Some(AdminError::EarlySequence { .. }))
    }
}

pub struct CertifiedExtract {
    bytes: Vec<u8>,
    certificate: BlockCertificate,
    header: StateParts,
    closed_day: Option<Day>,
    positions: Positions,
}

/// Returns the height that an unverified extract claims, so that the caller can fetch its certificate.
pub fn read_extract_height(mut bytes: &[u8]) -> Result<Height, ExtractError> {
    let reader = &mut bytes;
    if u8::deserialize(reader)? == TAG_SNAPSHOT {
        // The version and the cluster id precede the height.
        <(u32, Digest)>::deserialize(reader)?;
    }
    Ok(Height::deserialize(reader)?)
}

impl CertifiedExtract {
    pub fn verify(
        bytes: Vec<u8>,
        certificate: BlockCertificate,
        cluster: &ClusterFile,
    ) -> Result<Self, ExtractError> {
        certificate.verify(cluster.committee())?;
        let reader = &mut bytes.as_slice();
        let (header, closed_day, positions) = match u8::deserialize(reader)? {
            TAG_SNAPSHOT => {
                let ledger = Ledger::decode_snapshot(cluster, reader)?;
                let is_certified = ledger.state_hash() == certificate.header.state_hash;
                check_state(
                    is_certified && ledger.version < RuleVersion::V4,
                    &certificate,
                )?;
                let header = ledger.get_state_parts(PartDigests::default());
                let mut positions = header.collect_positions(&ledger.books);
                (positions.accounts.iter_mut()).for_each(|position| position.turnover = None);
                (header, None, positions)
            }
            TAG_ACCOUNTS => {
                let header = StateParts::read_certified(reader, &certificate, cluster)?;
                let bank_count = header.registry.directory.banks().len();
                let (books, mut sealer) = Sealer::read_books(RuleVersion::V4, bank_count, reader)?;
                let digest = sealer.compute_accounts_digest(RuleVersion::V4);
                check_state(
                    digest == header.digests.accounts && reader.is_empty(),
                    &certificate,
                )?;
                let positions = header.collect_positions(&books);
                (header, None, positions)
            }
            TAG_CLOSE => {
                let header = StateParts::read_certified(reader, &certificate, cluster)?;
                let day = Day::deserialize(reader)?;
                let digest = header.calendar.closes.get(&day).map(|close| close.digest);
                check_state(digest == Some(hash_positions(reader)), &certificate)?;
                (header, Some(day), Positions::try_from_slice(reader)?)
            }
            tag => return Err(build_format_error(format!("its tag is {tag}")).into()),
        };
        Ok(Self {
            bytes,
            certificate,
            header,
            closed_day,
            positions,
        })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn certificate(&self) -> &BlockCertificate {
        &self.certificate
    }

    /// The members at the certificate's block.
    pub fn directory(&self) -> &Directory {
        &self.header.registry.directory
    }

    /// `None` before rule version 4.
    pub fn calendar(&self) -> Option<&Calendar> {
        Some(&*self.header.calendar).filter(|calendar| calendar.open_height > 0)
    }

    /// The day whose close [`Self::positions`] are. `None` if they are those at the certificate's block.
    pub fn closed_day(&self) -> Option<Day> {
        self.closed_day
    }

    pub fn positions(&self) -> &Positions {
        &self.positions
    }

    /// Returns true if this is the kind of extract that [`Ledger::start_extract`] makes for `day`.
    pub fn is_for_day(&self, day: Option<Day>) -> bool {
        self.closed_day == day.filter(|day| self.header.calendar.closes.contains_key(day))
    }

    /// Returns each command that has used up a sequence number, in order.
    pub fn list_commands(&self) -> impl Iterator<Item = CommandSummary> {
        let (registry, blocks) = (&self.header.registry, &self.header.command_blocks);
        let expected = registry.next_sequence();
        let early_records = blocks.range(expected..).map(move |(&actual, _)| {
            let result = Err(AdminError::EarlySequence { actual, expected });
            let digest = Digest::default();
            (actual, CommandRecord { digest, result })
        });
        let records = (1..).zip(registry.commands.iter().cloned());
        records.chain(early_records).map(|(sequence, record)| {
            let block = blocks.get(&sequence);
            CommandSummary {
                sequence,
                digest: record.digest,
                error: record.result.clone().err(),
                height: block.map(|it| it.height).or(record.result.ok()),
                time: block.map(|it| it.time),
                sealing_key: block.and_then(|it| it.sealing_key),
            }
        })
    }
}

impl Ledger {
    /// Returns the digest and the error of each command for which [`CommandSummary::is_early`] holds.
    pub fn list_early_commands(&self) -> BTreeMap<u64, (Digest, Option<AdminError>)> {
        let records = self.guards.early_commands.iter();
        (records.map(|(sequence, it)| (*sequence, (it.digest, it.result.clone().err())))).collect()
    }
}

impl StateParts {
    fn read_certified(
        reader: &mut &[u8],
        certificate: &BlockCertificate,
        cluster: &ClusterFile,
    ) -> Result<Self, ExtractError> {
        let header = Self::deserialize(reader)?;
        let state_hash = header.compute_hash(cluster.cluster_id());
        check_state(state_hash == certificate.header.state_hash, certificate)?;
        Ok(header)
    }

    fn collect_positions(&self, books: &Books) -> Positions {
        Positions::collect(
            self.height,
            self.time,
            &self.registry,
            &self.debit_suspensions,
            books,
        )
    }
}

fn check_state(is_certified: bool, certificate: &BlockCertificate) -> Result<(), ExtractError> {
    (is_certified.then_some(())).ok_or(ExtractError::WrongState(certificate.header.height))
}
