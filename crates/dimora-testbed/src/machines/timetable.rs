//! When each stage of a scenario starts. It follows from the arguments alone, so the machines agree.

use std::time::{Duration, SystemTime};

use dimora_types::{Digest, hash_value};

use crate::scenario::Scenario;

/// The time for stopping the nodes and deleting their data.
const TEARDOWN: Duration = Duration::from_secs(1);

/// One scenario's time: preload, set-up, load, drain, closing checks and teardown.
pub struct Slot {
    /// The scenario's number and its file's stem.
    pub name: String,
    pub scenario: Scenario,
    pub start: SystemTime,
    pub preload: Duration,
    pub setup: Duration,
    pub closing: Duration,
}

impl Slot {
    /// The nodes of all machines start together, or the watchdog would replace a primary whose
    /// preload ends last.
    pub fn get_node_start(&self) -> SystemTime {
        self.start + self.preload
    }

    pub fn get_load_start(&self) -> SystemTime {
        self.get_node_start() + self.setup
    }

    /// Returns when the closing checks start, from the start of the load.
    pub fn get_closing_start(&self) -> Duration {
        let steps = self.scenario.list_steps();
        let drain_end = self.scenario.load_duration() + self.scenario.drain_s.as_seconds();
        steps
            .iter()
            .map(|it| it.time)
            .fold(drain_end, Duration::max)
    }

    pub fn get_duration(&self) -> Duration {
        self.preload + self.setup + self.get_closing_start() + self.closing + TEARDOWN
    }

    /// Differs between any two slots, so a process that is late from one cannot join the next.
    pub fn compute_id(&self) -> Digest {
        let start = self.start.duration_since(SystemTime::UNIX_EPOCH);
        let times = [start.unwrap_or_default(), self.setup, self.get_duration()];
        let (text, load_factor) = (&self.scenario.text, self.scenario.load_factor);
        let content = (times.map(|it| it.as_micros()), text, load_factor);
        hash_value("dimora-testbed slot", &content)
    }
}

pub fn print_timetable(slots: &[Slot]) {
    let mut offset_s = 0.0;
    for slot in slots {
        let duration_s = slot.get_duration().as_secs_f64();
        println!("{offset_s:>7.0} s  {} takes {duration_s:.0} s", slot.name);
        offset_s += duration_s;
    }
    println!("{offset_s:>7.0} s  end");
}
