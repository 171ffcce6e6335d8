//! The operators' choices for a plan.

use std::ops::RangeInclusive;

use dimora_storage::StoreOptions;
use dimora_types::{Era, NodeId, PublicKey, SealingKey, SignedCommand};

#[derive(Clone, Default)]
pub struct PlanOptions {
    /// The era's number, if it is not the next one.
    pub era: Option<u32>,
    pub new_node_keys: Vec<(NodeId, PublicKey)>,
    /// Commands that have succeeded and may be lost. Those that the base has executed are ignored.
    pub commands: Vec<SignedCommand>,
    /// The number of the last command before the disaster, as the operators know it.
    pub last_sequence: Option<u64>,
    /// The lost commands that the era does not repeat, except for their published changes of members.
    pub omitted_sequences: SequenceSet,
    /// The commands that a lost era has kept in its base, as the operators know it.
    pub kept_sequences: SequenceSet,
    /// The lost commands that may withdraw more than an account holds at the base.
    pub overdraft_sequences: SequenceSet,
    /// The records of earlier resumptions, which the cluster file should have.
    pub earlier_eras: Vec<Era>,
    /// The keys from the records of eras that may be lost as a whole.
    pub sealing_keys: Vec<SealingKey>,
    /// Continues without the sealed commands of a lost era if no key opens them.
    pub omits_sealed_commands: bool,
    /// The names of the sources that may hold blocks which the base lacks.
    pub partial_sources: Vec<String>,
    /// The names of the sources whose checkpoint counts without a certificate.
    pub trusted_sources: Vec<String>,
    pub store: StoreOptions,
}

/// Sequence numbers of commands.
#[derive(Clone, Debug, Default)]
pub struct SequenceSet(pub Vec<RangeInclusive<u64>>);

impl SequenceSet {
    pub fn contains(&self, sequence: u64) -> bool {
        self.0.iter().any(|range| range.contains(&sequence))
    }
}

impl FromIterator<u64> for SequenceSet {
    /// Joins consecutive numbers in one range.
    fn from_iter<I: IntoIterator<Item = u64>>(sequences: I) -> Self {
        let mut ranges: Vec<RangeInclusive<u64>> = Vec::new();
        for sequence in sequences {
            match ranges.last_mut() {
                Some(last) if last.end().checked_add(1) == Some(sequence) => {
                    *last = *last.start()..=sequence;
                }
                _ => ranges.push(sequence..=sequence),
            }
        }
        Self(ranges)
    }
}

/// The form of the command line's options, such as `2,5-7`.
impl std::fmt::Display for SequenceSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let format_range = |range: &RangeInclusive<u64>| match range.start() == range.end() {
            true => range.start().to_string(),
            false => format!("{}-{}", range.start(), range.end()),
        };
        formatter.write_str(&Vec::from_iter(self.0.iter().map(format_range)).join(","))
    }
}
