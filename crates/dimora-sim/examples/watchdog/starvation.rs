//! Measures the banks' waits under a punctual primary that sends its proposals to few nodes.

use std::ops::Range;

use anyhow::{Result, ensure};
use dimora_sim::adversary::BehaviorSpec;

use crate::run::{BUSY_RATE, Run};

const DURATION_MS: u64 = 10_000;

pub struct Case {
    pub name: &'static str,
    /// The number of correct nodes that receive the proposals from the primary.
    served_count: usize,
    /// Three more hostile nodes do not vote in the master, which then needs the starved nodes.
    has_colluders: bool,
}

const fn define_case(name: &'static str, served_count: usize, has_colluders: bool) -> Case {
    Case {
        name,
        served_count,
        has_colluders,
    }
}

pub const CASES: &[Case] = &[
    define_case("all 12", 12, false),
    define_case("5 of 12", 5, false),
    define_case("1 of 12", 1, false),
    define_case("5 of 9, with 3 colluders", 5, true),
    define_case("1 of 9, with 3 colluders", 1, true),
];

impl Case {
    /// Returns the median, the 99th percentile and the longest of the waits in all `seeds`.
    pub fn format_row(&self, seeds: Range<u64>) -> Result<String> {
        let mut waits = Vec::new();
        for seed in seeds {
            let mut run = Run::start(seed, BUSY_RATE)?;
            let (start, view) = (run.simulation.now(), run.simulation.get_view());
            let served_count = self.served_count;
            run.start_on_primaries(&[0], BehaviorSpec::Starve { served_count });
            if self.has_colluders {
                run.start_on_primaries(&[2, 3, 4], BehaviorSpec::FavorBackups);
            }
            run.advance(DURATION_MS)?;
            run.drain_requests()?;
            ensure!(
                run.simulation.get_view() == view,
                "seed {seed}: the primary was replaced"
            );
            waits.extend(run.list_waits(start));
        }
        waits.sort();
        let [median, p99, longest] =
            [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
        Ok(format!("{median:.0?} | {p99:.0?} | {longest:.0?}"))
    }
}
