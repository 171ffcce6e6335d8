//! How busy each thread of a process is during the load.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::process_usage::ThreadTime;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ThreadUsage {
    pub name: String,
    /// The thread's CPU time as a share of the load's duration.
    pub busy_percent: f64,
}

/// Adds up samples of a process and of its successors after a restart.
#[derive(Default)]
pub struct ThreadMeter {
    /// The CPU time at the last sample, by thread id.
    last_cpu_s: BTreeMap<i32, f64>,
    /// By name, and by index among the running threads of that name. A thread that replaces another
    /// one therefore continues its total.
    totals_s: BTreeMap<(String, usize), f64>,
}

impl ThreadMeter {
    /// Returns a meter that leaves out the CPU time up to the sample `threads`.
    pub fn start(threads: &[ThreadTime]) -> Self {
        Self {
            last_cpu_s: threads.iter().map(|it| (it.id, it.cpu_s)).collect(),
            totals_s: BTreeMap::new(),
        }
    }

    pub fn add_sample(&mut self, threads: &[ThreadTime]) {
        let mut counts_by_name = BTreeMap::<&str, usize>::new();
        for thread in threads {
            let count = counts_by_name.entry(&thread.name).or_default();
            let last_cpu_s = self.last_cpu_s.insert(thread.id, thread.cpu_s);
            let total_s = self.totals_s.entry((thread.name.clone(), *count));
            *total_s.or_default() += thread.cpu_s - last_cpu_s.unwrap_or_default();
            *count += 1;
        }
    }

    /// Returns the threads by name. `duration` is the time that the samples span.
    pub fn list_usages(&self, duration: Duration) -> Vec<ThreadUsage> {
        let convert = |((name, _), cpu_s): (&(String, usize), &f64)| ThreadUsage {
            name: name.clone(),
            busy_percent: (cpu_s / duration.as_secs_f64() * 1000.0).round() / 10.0,
        };
        self.totals_s.iter().map(convert).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_sample(threads: &[(i32, &str, f64)]) -> Vec<ThreadTime> {
        let convert = |&(id, name, cpu_s): &(i32, &str, f64)| ThreadTime {
            id,
            name: name.to_owned(),
            cpu_s,
        };
        threads.iter().map(convert).collect()
    }

    #[test]
    fn threads_of_one_name_stay_apart_and_continue_after_a_restart() {
        let mut meter =
            ThreadMeter::start(&build_sample(&[(1, "verify", 5.0), (2, "verify", 5.0)]));
        meter.add_sample(&build_sample(&[(1, "verify", 6.0), (2, "verify", 7.0)]));
        meter.add_sample(&[]);
        meter.add_sample(&build_sample(&[(8, "verify", 0.5), (9, "core", 4.0)]));
        let usages = meter.list_usages(Duration::from_secs(10));
        let usages: Vec<_> = usages
            .iter()
            .map(|it| (&*it.name, it.busy_percent))
            .collect();
        assert_eq!(usages, [("core", 40.0), ("verify", 15.0), ("verify", 20.0)]);
    }
}
