//! What Linux reports about a process: its CPU time, its memory and its threads' states.

use procfs::process::{Process, Stat};

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    pub cpu_s: f64,
    pub rss_mib: f64,
    pub peak_rss_mib: f64,
}

#[derive(Clone, Debug)]
pub struct ThreadTime {
    pub id: i32,
    pub name: String,
    pub cpu_s: f64,
}

fn get_cpu_s(stat: &Stat) -> f64 {
    (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64
}

fn open_process(process_id: u32) -> Option<Process> {
    Process::new(process_id.try_into().ok()?).ok()
}

/// Returns `None` if the process has exited.
pub fn read_process_usage(process_id: u32) -> Option<ProcessUsage> {
    let process = open_process(process_id)?;
    let (stat, status) = (process.stat().ok()?, process.status().ok()?);
    let convert_to_mib = |size_kib: u64| (size_kib as f64 / 1024.0).round();
    Some(ProcessUsage {
        cpu_s: get_cpu_s(&stat),
        rss_mib: convert_to_mib(status.vmrss?),
        peak_rss_mib: convert_to_mib(status.vmhwm?),
    })
}

fn read_thread_stats(process_id: u32) -> impl Iterator<Item = Stat> {
    let threads = open_process(process_id).and_then(|process| process.tasks().ok());
    threads
        .into_iter()
        .flatten()
        .flat_map(|thread| thread?.stat())
}

/// Returns the threads in the order of their creation, and none if the process has exited.
pub fn read_thread_times(process_id: u32) -> Vec<ThreadTime> {
    let convert = |stat: Stat| ThreadTime {
        id: stat.pid,
        cpu_s: get_cpu_s(&stat),
        name: stat.comm,
    };
    read_thread_stats(process_id).map(convert).collect()
}

/// Returns true if a thread is runnable or waits for a disk.
pub fn has_running_thread(process_id: u32) -> bool {
    read_thread_stats(process_id).any(|stat| matches!(stat.state, 'R' | 'D'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_process_is_running_and_has_memory() {
        let usage = read_process_usage(std::process::id()).unwrap();
        assert!(0.0 < usage.rss_mib && usage.rss_mib <= usage.peak_rss_mib);
        assert!(has_running_thread(std::process::id()));
    }
}
