//! Divides the processors between the nodes and the load generators, for `cluster.core_count`.

use std::num::NonZeroUsize;

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ProcessKind {
    Node,
    Generator,
}

/// Nodes get the first `node_core_count` of the allowed processors, and generators the others if there
/// are any. Call it before the process starts a thread.
pub fn pin_process(kind: ProcessKind, node_core_count: Option<NonZeroUsize>) -> Result<()> {
    let Some(node_core_count) = node_core_count else {
        return Ok(());
    };
    let allowed = sched_getaffinity(None).context("cannot read the processor affinity")?;
    let selected = select_processors(&allowed, kind, node_core_count);
    sched_setaffinity(None, &selected).context("cannot set the processor affinity")
}

fn select_processors(allowed: &CpuSet, kind: ProcessKind, node_core_count: NonZeroUsize) -> CpuSet {
    let mut selected = *allowed;
    let processors = (0..CpuSet::MAX_CPU).filter(|processor| allowed.is_set(*processor));
    for (index, processor) in processors.enumerate() {
        if (index < node_core_count.get()) != (kind == ProcessKind::Node) {
            selected.unset(processor);
        }
    }
    if selected.count() == 0 {
        *allowed
    } else {
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generators_get_the_processors_that_the_nodes_leave_or_else_all() {
        let mut allowed = CpuSet::new();
        [3, 5, 8].into_iter().for_each(|it| allowed.set(it));
        let list_processors = |kind, count| {
            let selected = select_processors(&allowed, kind, NonZeroUsize::new(count).unwrap());
            Vec::from_iter((0..10).filter(|it| selected.is_set(*it)))
        };
        assert_eq!(list_processors(ProcessKind::Node, 2), [3, 5]);
        assert_eq!(list_processors(ProcessKind::Generator, 2), [8]);
        assert_eq!(list_processors(ProcessKind::Generator, 4), [3, 5, 8]);
    }
}
