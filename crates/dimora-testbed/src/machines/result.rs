//! The file that one machine writes about one scenario: a Zstandard frame that holds
//! [`FORMAT_VERSION`] and a [`ResultFile`], in Borsh.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Digest, Height};

use super::MachineArguments;
use super::timetable::Slot;
use crate::checker::LedgerSums;
use crate::duplicates::DuplicateCounts;
use crate::fault_log::{Fault, FaultSpan};
use crate::history::History;
use crate::network::ForwarderStatistics;
use crate::report::{ClusterSample, FiredEvent, LoadSummary, NodeUsage};
use crate::scenario::Scenario;
use crate::terms::ViewLog;

pub const FILE_EXTENSION: &str = "result";
const FORMAT_VERSION: u32 = 2;
const COMPRESSION_LEVEL: i32 = 6;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ResultFile {
    pub name: String,
    pub slot_id: Digest,
    pub scenario_text: String,
    pub load_factor: f64,
    pub machine_index: usize,
    pub machine_count: usize,
    pub outcome: Result<MachineResult, String>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct MachineResult {
    /// The faults of this machine's nodes.
    pub spans: Vec<StoredSpan>,
    pub quorum_outages_us: Vec<Range<u64>>,
    pub events: Vec<FiredEvent>,
    pub samples: Vec<ClusterSample>,
    pub testbed_cpu_s: f64,
    pub nodes: Vec<NodeUsage>,
    pub duplicates: DuplicateCounts,
    pub violations: Vec<String>,
    pub forwarder: Option<ForwarderStatistics>,
    pub views: ViewLog,
    /// The chain hashes of the blocks that each of this machine's nodes executed.
    pub chains: BTreeMap<usize, BTreeMap<Height, Digest>>,
    pub banks: Option<BankResult>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct BankResult {
    pub summary: LoadSummary,
    /// Condensed.
    pub history: History,
    /// `None` if the statements could not be read.
    pub sums: Option<LedgerSums>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum StoredFault {
    Hostile { event_index: usize },
    Down,
    Unreachable,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoredSpan {
    node: usize,
    fault: StoredFault,
    time_us: Range<u64>,
}

impl StoredSpan {
    pub fn new(scenario: &Scenario, span: &FaultSpan) -> Self {
        let fault = match &span.fault {
            Fault::Hostile(action) => StoredFault::Hostile {
                event_index: (scenario.events.iter().position(|it| it.action == *action))
                    .expect("every hostile action comes from an event"),
            },
            Fault::Down => StoredFault::Down,
            Fault::Unreachable => StoredFault::Unreachable,
        };
        Self {
            node: span.node,
            fault,
            time_us: span.time_us.clone(),
        }
    }

    pub fn into_span(self, scenario: &Scenario) -> FaultSpan {
        let fault = match self.fault {
            StoredFault::Hostile { event_index } => {
                Fault::Hostile(scenario.events[event_index].action.clone())
            }
            StoredFault::Down => Fault::Down,
            StoredFault::Unreachable => Fault::Unreachable,
        };
        FaultSpan {
            node: self.node,
            fault,
            time_us: self.time_us,
        }
    }
}

pub fn write_result(
    arguments: &MachineArguments,
    slot: &Slot,
    outcome: Result<MachineResult>,
) -> Result<()> {
    let file = ResultFile {
        name: slot.name.clone(),
        slot_id: slot.compute_id(),
        scenario_text: slot.scenario.text.clone(),
        load_factor: slot.scenario.load_factor,
        machine_index: arguments.index,
        machine_count: arguments.machine_count(),
        outcome: outcome.map_err(|error| format!("{error:#}")),
    };
    let name = format!("{}.{}.{FILE_EXTENSION}", slot.name, arguments.index);
    let path = arguments.output.join(name);
    let bytes = borsh::to_vec(&(FORMAT_VERSION, file))?;
    fs::write(&path, zstd::bulk::compress(&bytes, COMPRESSION_LEVEL)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

pub fn read_result(path: &Path) -> Result<ResultFile> {
    let read = || {
        let mut bytes = &zstd::decode_all(File::open(path)?)?[..];
        let version = u32::deserialize(&mut bytes)?;
        ensure!(
            version == FORMAT_VERSION,
            "its format version is {version}, expected {FORMAT_VERSION}"
        );
        Ok(borsh::from_slice(bytes)?)
    };
    read().with_context(|| format!("cannot read the result file {}", path.display()))
}
