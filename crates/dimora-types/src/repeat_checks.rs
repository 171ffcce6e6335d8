//! What a payer adds to a transfer so that the ledger recognises a repeat that its id and its date
//! would not show.
//!
//! Encoding: one byte of flags, then each present guard (key of 16 bytes, value of 8) and the
//! customers' digest (4). Flag 1 is `is_undated` and flag 2 the digest. Bits 2 and 3 hold the first
//! guard's [`GuardMode`], bits 4 and 5 the second's, and 0 there means no guard. A transfer without
//! checks omits the byte, so it is never 0. With flag 64, the extra guards follow: a byte with
//! their modes in the same bits, which is never 0, and each present guard.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{read_if_flagged, write_if_present};
use crate::hash::hash_value;
use crate::ids::Timestamp;
use crate::varint::build_decode_error;

/// The limit on the items of one [`crate::Query::Guards`].
pub const MAX_GUARD_LOOKUP_COUNT: usize = 128;

const FLAG_UNDATED: u8 = 1;
const FLAG_CUSTOMERS: u8 = 2;
/// The position of each guard's mode in the flags.
const GUARD_MODE_SHIFTS: [u32; 2] = [2, 4];
const GUARD_MODE_FLAGS: u8 = 60;
const FLAG_EXTRA_GUARDS: u8 = 64;
const KNOWN_FLAGS: u8 = 127;

/// None of these is a payment detail, except that two digests of customers must be equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RepeatChecks {
    /// A later copy of the transfer may have any creation time, so its id must never be forgotten.
    pub is_undated: bool,
    pub guards: [Option<Guard>; 2],
    /// They act like `guards`. Programs and nodes from before rule version 5 cannot decode them.
    pub extra_guards: [Option<Guard>; 2],
    /// A digest of the debtor and the creditor.
    pub customer_digest: Option<u32>,
}

/// A new id executes only if none of its payer's transfers has written `key` with another `value`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Guard {
    pub key: [u8; 16],
    pub value: [u8; 8],
    pub mode: GuardMode,
}

/// The fields of a transfer that decide whether its guards are in conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GuardLookup {
    pub created_at: Timestamp,
    pub checks: RepeatChecks,
}

/// When a transfer writes its guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuardMode {
    /// With a rejection too. The guard of an undated transfer is permanent.
    AnyOutcome = 1,
    /// When the transfer settles or reserves. The guard is never permanent.
    OnSuccess = 2,
    /// Never. It is compared with what transfers of the other modes have written.
    CheckOnly = 3,
}

impl Guard {
    /// Hashes `key` and `value`.
    pub fn new(
        key: &(impl BorshSerialize + ?Sized),
        value: &(impl BorshSerialize + ?Sized),
        mode: GuardMode,
    ) -> Self {
        Self {
            key: hash_value("dimora/guard-key/1", key).truncate(),
            value: hash_value("dimora/guard-value/1", value).truncate(),
            mode,
        }
    }
}

impl RepeatChecks {
    pub const NONE: Self = Self {
        is_undated: false,
        guards: [None; 2],
        extra_guards: [None; 2],
        customer_digest: None,
    };

    #[inline]
    pub fn is_empty(&self) -> bool {
        *self == Self::NONE
    }

    pub fn list_guards(&self) -> impl Iterator<Item = &Guard> + Clone {
        self.guards.iter().chain(&self.extra_guards).flatten()
    }

    /// The number of keys that execution looks up for these checks, beside the transfer's id.
    pub fn count_lookups(&self) -> usize {
        let guard_count = self.list_guards().count();
        let permanent_guards = (self.list_guards()).filter(|it| it.mode != GuardMode::OnSuccess);
        guard_count + usize::from(self.is_undated) * (1 + permanent_guards.count())
    }
}

fn encode_modes(guards: &[Option<Guard>; 2]) -> u8 {
    let modes = guards.iter().map(|it| it.map_or(0, |it| it.mode as u8));
    (modes
        .zip(GUARD_MODE_SHIFTS)
        .map(|(mode, shift)| mode << shift))
    .sum()
}

fn write_guards(guards: &[Option<Guard>; 2], writer: &mut impl io::Write) -> io::Result<()> {
    (guards.iter().flatten()).try_for_each(|guard| (guard.key, guard.value).serialize(writer))
}

fn read_flags(reader: &mut impl io::Read, known_flags: u8) -> io::Result<u8> {
    let flags = u8::deserialize_reader(reader)?;
    if flags == 0 || flags & !known_flags != 0 {
        return Err(build_decode_error(format!(
            "the repeat checks have invalid flags {flags:#x}"
        )));
    }
    Ok(flags)
}

fn read_guards(flags: u8, reader: &mut impl io::Read) -> io::Result<[Option<Guard>; 2]> {
    let mut guards = [None; 2];
    for (guard, shift) in guards.iter_mut().zip(GUARD_MODE_SHIFTS) {
        let mode = match (flags >> shift) & 3 {
            0 => continue,
            1 => GuardMode::AnyOutcome,
            2 => GuardMode::OnSuccess,
            _ => GuardMode::CheckOnly,
        };
        let (key, value) = BorshDeserialize::deserialize_reader(reader)?;
        *guard = Some(Guard { key, value, mode });
    }
    Ok(guards)
}

impl BorshSerialize for RepeatChecks {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let extra_modes = Some(encode_modes(&self.extra_guards)).filter(|modes| *modes != 0);
        let flags = (FLAG_UNDATED * u8::from(self.is_undated))
            | (FLAG_CUSTOMERS * u8::from(self.customer_digest.is_some()))
            | encode_modes(&self.guards)
            | (FLAG_EXTRA_GUARDS * u8::from(extra_modes.is_some()));
        flags.serialize(writer)?;
        write_guards(&self.guards, writer)?;
        write_if_present(self.customer_digest.as_ref(), writer)?;
        write_if_present(extra_modes.as_ref(), writer)?;
        write_guards(&self.extra_guards, writer)
    }
}

impl BorshDeserialize for RepeatChecks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let flags = read_flags(reader, KNOWN_FLAGS)?;
        let guards = read_guards(flags, reader)?;
        let customer_digest = read_if_flagged(flags & FLAG_CUSTOMERS, reader)?;
        let extra_modes = match flags & FLAG_EXTRA_GUARDS {
            0 => 0,
            _ => read_flags(reader, GUARD_MODE_FLAGS)?,
        };
        Ok(Self {
            is_undated: flags & FLAG_UNDATED != 0,
            guards,
            extra_guards: read_guards(extra_modes, reader)?,
            customer_digest,
        })
    }
}
