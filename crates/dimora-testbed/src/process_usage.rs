//! What Linux reports about a process: its CPU time, its memory and its threads' states.

use procfs::process::Process;

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    pub cpu_s: f64,
    pub rss_mib: f64,
    pub peak_rss_mib: f64,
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
        cpu_s: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
        rss_mib: convert_to_mib(status.vmrss?),
        peak_rss_mib: convert_to_mib(status.vmhwm?),
    })
}

/// Returns true if a thread is runnable or waits for a disk.
pub fn has_running_thread(process_id: u32) -> bool {
    let threads = open_process(process_id).and_then(|process| process.tasks().ok());
    let mut stats = threads
        .into_iter()
        .flatten()
        .flat_map(|thread| thread?.stat());
    stats.any(|stat| matches!(stat.state, 'R' | 'D'))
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
