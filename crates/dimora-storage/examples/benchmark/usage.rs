//! What the process has used: processor time, reads, writes, memory and disk space.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use dimora_storage::DiskFile;

/// Reads and writes count whether or not the page cache serves them.
pub struct Usage {
    /// Of all threads but the main one.
    background_cpu_ns: u64,
    read_count: u64,
    pub read_bytes: u64,
    written_bytes: u64,
}

/// Returns the number after `label` in the file at `path`.
fn read_number(path: impl AsRef<Path>, label: &str) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    let rest = text.lines().find_map(|line| line.strip_prefix(label));
    let number = rest.and_then(|rest| rest.split_whitespace().next());
    Ok(number.with_context(|| format!("no {label}"))?.parse()?)
}

impl Usage {
    pub fn read() -> Result<Self> {
        let mut background_cpu_ns = 0;
        for task in fs::read_dir("/proc/self/task")? {
            let task = task?;
            if task.file_name().to_str() != Some(&std::process::id().to_string()) {
                // A thread may end meanwhile.
                background_cpu_ns += read_number(task.path().join("schedstat"), "").unwrap_or(0);
            }
        }
        Ok(Self {
            background_cpu_ns,
            read_count: read_number("/proc/self/io", "syscr:")?,
            read_bytes: read_number("/proc/self/io", "rchar:")?,
            written_bytes: read_number("/proc/self/io", "wchar:")?,
        })
    }

    pub fn subtract(&self, earlier: &Self) -> Self {
        Self {
            background_cpu_ns: self
                .background_cpu_ns
                .saturating_sub(earlier.background_cpu_ns),
            read_count: self.read_count - earlier.read_count,
            read_bytes: self.read_bytes - earlier.read_bytes,
            written_bytes: self.written_bytes - earlier.written_bytes,
        }
    }

    pub fn print_per_transfer(&self, transfer_count: u64) {
        let divide = |total: u64| total as f64 / transfer_count as f64;
        println!(
            "  per transfer: background CPU {:.0} ns, {:.4} reads, {:.0} bytes read, {:.0} bytes written",
            divide(self.background_cpu_ns),
            divide(self.read_count),
            divide(self.read_bytes),
            divide(self.written_bytes),
        );
    }
}

/// Returns the peak since the last call.
pub fn take_peak_memory_mib() -> Result<u64> {
    let peak_kib = read_number("/proc/self/status", "VmHWM:")?;
    fs::write("/proc/self/clear_refs", "5")?;
    Ok(peak_kib >> 10)
}

pub fn evict_files(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        // A checkpoint may remove the file meanwhile.
        if let Ok(file) = fs::File::open(entry?.path()) {
            file.release_cache();
        }
    }
    Ok(())
}

pub fn print_latency(name: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    if let Some(max) = times.last() {
        let (p50, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
        println!("  {name}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
    }
}

pub fn print_disk_usage(directory: &Path, transfer_count: u64) -> Result<()> {
    let (mut log_bytes, mut page_bytes, mut index_bytes, mut run_count) = (0, 0, 0, 0);
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        match entry
            .path()
            .extension()
            .and_then(|extension| extension.to_str())
        {
            Some("log") => log_bytes += entry.metadata()?.len(),
            Some("pages") => page_bytes += entry.metadata()?.len(),
            Some("run") => {
                (index_bytes, run_count) = (index_bytes + entry.metadata()?.len(), run_count + 1)
            }
            _ => {}
        }
    }
    println!(
        "  disk {} MiB",
        (log_bytes + page_bytes + index_bytes) >> 20
    );
    let [log_bytes, page_bytes, index_bytes] =
        [log_bytes, page_bytes, index_bytes].map(|bytes| bytes as f64 / transfer_count as f64);
    println!(
        "  bytes per transfer: log {log_bytes:.1}, id log {page_bytes:.1}, indexes {index_bytes:.1} in {run_count} runs"
    );
    Ok(())
}
