//! Sources without block 1, whose checkpoint no replay can replace.

use std::io;
use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_resume::*;
use dimora_sim::{Mix, SimulatedDisk};
use dimora_storage::{Disk, DiskFile, DiskSpace, StorageError, Store, SurvivingCopy};
use dimora_types::*;

use super::fixture::{Disaster, sign_record};
use crate::support::*;

fn list_names(disk: &SimulatedDisk, suffix: &str) -> Vec<String> {
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.ends_with(suffix));
    names.sort();
    names
}

/// Returns the disaster, and a current disk without its first segment.
fn prune_current_disk() -> Result<(Disaster, SimulatedDisk), dimora_sim::Violation> {
    let mut disaster = Disaster::run_with_options(0, 4, 0, Mix::Transfers)?;
    let disk = disaster.choose_current_disks(1).remove(0);
    disk.remove_file(&list_names(&disk, ".log")[0]).unwrap();
    Ok((disaster, disk))
}

/// A directory without its node's report can end in blocks that nothing proves, so `options` waive those.
fn plan_from_disks(
    mut pool: Pool,
    disks: &[&SimulatedDisk],
    mut options: PlanOptions,
) -> Result<(Plan, SimulatedDisk), ResumeError> {
    for disk in disks {
        pool.add_disk("disk", Arc::new(disk.fork_disk())).unwrap();
    }
    options.partial_sources.push("disk".to_owned());
    let base = SimulatedDisk::default();
    Ok((plan_era(&pool, Arc::new(base.clone()), &options)?, base))
}

/// Returns the directory of node 3 after an installation on an empty disk.
fn install_plan(
    disaster: &Disaster,
    cluster: &ClusterFile,
    (plan, base): &(Plan, SimulatedDisk),
) -> SimulatedDisk {
    let (mut pool, disk) = (Pool::new(cluster), SimulatedDisk::default());
    pool.add_disk("base", Arc::new(base.fork_disk())).unwrap();
    let (command, key) = (
        sign_record(plan, cluster),
        derive_test_key(Submitter::Node(NodeId(3))),
    );
    install_era(
        cluster,
        &pool,
        &command,
        Arc::new(disk.clone()),
        &key,
        &disaster.store,
    )
    .unwrap();
    disk
}

/// An installation writes its checkpoint at the base, like the stop of a node of release 0.3.0.
#[test]
fn uncertified_checkpoint_counts_by_a_record_or_by_the_operators_trust() -> TestResult {
    let (disaster, disk) = prune_current_disk()?;
    let first = disaster.simulation.cluster();
    let mut pool = Pool::new(first);
    let copy = SurvivingCopy::open(Arc::new(disk.fork_disk()), first).unwrap();
    pool.add_report(
        "disk",
        copy.node,
        DiskReport::read(&copy, first.committee()),
    );
    let planned = plan_from_disks(pool, &[&disk], disaster.build_options()).unwrap();
    let era = &planned.0.era;
    assert!(era.record.certified_height < era.record.base_height());
    let source = install_plan(&disaster, first, &planned);

    let refused = plan_from_disks(Pool::new(first), &[&source], disaster.build_options());
    assert!((refused.err().unwrap().to_string()).contains("--trust-checkpoint disk"));
    // An older source that restores, and does not lead to this one, must not hide that remedy.
    let (newer, mut pool) = (source.fork_disk(), Pool::new(first));
    for name in list_names(&newer, ".log").iter().rev().skip(2) {
        newer.remove_file(name).unwrap();
    }
    pool.add_disk("newer", Arc::new(newer)).unwrap();
    let refused = plan_from_disks(pool, &[&disaster.old_disks[0]], disaster.build_options());
    let message = refused.err().unwrap().to_string();
    assert!(message.contains("cannot start from newer"), "{message}");
    assert!(message.contains("--trust-checkpoint newer"), "{message}");

    let sign_start = |node| era.sign_start(node, &derive_test_key(Submitter::Node(node)));
    let replies = first.committee().nodes().map(sign_start).collect();
    let second = start_era(first, sign_record(&planned.0, first), replies).unwrap();
    for (cluster, trusted_sources) in [(first, vec!["disk".to_owned()]), (&second, Vec::new())] {
        let options = PlanOptions {
            trusted_sources,
            ..disaster.build_options()
        };
        let replanned = plan_from_disks(Pool::new(cluster), &[&source], options).unwrap();
        assert_eq!(replanned.0.era.record.state_hash, era.record.state_hash);
        install_plan(&disaster, cluster, &replanned);
    }
    Ok(())
}

#[test]
fn pruned_source_from_before_a_revocation_resumes_with_accept_revoked_keys() -> TestResult {
    let (disaster, disk) = prune_current_disk()?;
    let first = disaster.simulation.cluster();
    let keys = [0, 1, 2].map(|index| (NodeId(index), SecretKey::from_seed([index; 32])));
    let options = PlanOptions {
        new_node_keys: keys
            .iter()
            .map(|(node, key)| (*node, key.public_key()))
            .collect(),
        ..disaster.build_options()
    };
    let (plan, _) = plan_from_disks(Pool::new(first), &[&disk], options).unwrap();
    let replies = keys.map(|(node, key)| plan.era.sign_start(node, &key));
    let second = start_era(first, sign_record(&plan, first), replies.into()).unwrap();

    assert!(plan_from_disks(Pool::new(&second), &[&disk], disaster.build_options()).is_err());
    let mut pool = Pool::new(&second);
    pool.accept_revoked_keys();
    let replanned = plan_from_disks(pool, &[&disk], disaster.build_options()).unwrap();
    assert_eq!(
        replanned.0.era.record.state_hash,
        plan.era.record.state_hash
    );
    install_plan(&disaster, &second, &replanned);
    Ok(())
}

/// The intact disk is the control.
#[test]
fn damaged_entries_of_the_only_source_need_a_waiver() -> TestResult {
    let (disaster, disk) = prune_current_disk()?;
    for is_damaged in [false, true] {
        for name in ["history", "history.copy"]
            .into_iter()
            .filter(|_| is_damaged)
        {
            let file = disk.open_file(name).unwrap();
            file.write_at(file.get_size().unwrap() / 2, &[0x55; 16])
                .unwrap();
        }
        let mut pool = Pool::new(disaster.simulation.cluster());
        pool.add_disk("only", Arc::new(disk.fork_disk())).unwrap();
        let error = plan_from_disks(pool, &[], disaster.build_options()).err();
        let is_refused = error.is_some_and(|it| it.to_string().contains("damaged account entries"));
        assert_eq!(is_refused, is_damaged);
    }
    Ok(())
}

/// Reports the given free space.
struct SmallDisk(SimulatedDisk, u64);

impl Disk for SmallDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.0.rename_file(source, target)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        Ok(Some(DiskSpace {
            available_bytes: self.1,
            total_bytes: self.1,
        }))
    }
}

#[test]
fn full_target_is_an_error_and_no_fault_of_the_source() -> TestResult {
    let (disaster, disk) = prune_current_disk()?;
    let mut pool = Pool::new(disaster.simulation.cluster());
    pool.add_disk("disk", Arc::new(disk)).unwrap();
    let target = Arc::new(SmallDisk(SimulatedDisk::default(), 1000));
    let error = plan_era(&pool, target, &disaster.build_options()).err();
    assert!(
        matches!(
            error,
            Some(ResumeError::Storage(StorageError::NoSpace { .. }))
        ),
        "{error:?}"
    );
    Ok(())
}

/// A known issue: no certificate covers a block's events, so a restore cannot check a copy of them.
#[test]
#[should_panic(expected = "the base lacks outcomes that its source has")]
fn base_of_a_pruned_source_keeps_the_outcomes_of_its_blocks() {
    let (disaster, disk) = prune_current_disk().unwrap();
    let pool = Pool::new(disaster.simulation.cluster());
    let (plan, _) = plan_from_disks(pool, &[&disk], disaster.build_options()).unwrap();
    assert!(
        plan.first_outcome_height <= plan.first_height,
        "the base lacks outcomes that its source has"
    );
}

/// A known issue: the block's certificate rests on its signers alone, so the node does not sign it anew.
#[test]
#[should_panic(expected = "the node cannot renew a receipt of a block that it holds")]
fn node_that_installs_a_pruned_base_confirms_the_headers_of_its_blocks() {
    let (disaster, disk) = prune_current_disk().unwrap();
    let cluster = disaster.simulation.cluster();
    let planned = plan_from_disks(Pool::new(cluster), &[&disk], disaster.build_options()).unwrap();
    let installed = Arc::new(install_plan(&disaster, cluster, &planned));
    let store = Store::open(installed, cluster, disaster.store.clone()).unwrap();
    let header = store.reader.read_header(planned.0.first_height + 1);
    assert!(
        header.unwrap().is_some(),
        "the node cannot renew a receipt of a block that it holds"
    );
}

/// A known issue: no node executes the intact blocks before a gap.
#[test]
#[should_panic(expected = "the entries before the gap are lost")]
fn base_with_a_gap_keeps_the_entries_of_its_first_blocks() {
    let mut disaster = Disaster::run_with_options(0, 4, 0, Mix::Transfers).unwrap();
    let disk = disaster.choose_current_disks(1).remove(0);
    disk.remove_file(&list_names(&disk, ".log")[1]).unwrap();
    let cluster = disaster.simulation.cluster();
    let (_, base) =
        plan_from_disks(Pool::new(cluster), &[&disk], disaster.build_options()).unwrap();
    let copy = SurvivingCopy::open(Arc::new(base), cluster).unwrap();
    let coverage = copy.read_coverage().unwrap();
    assert!(coverage.blocks.contains(1));
    assert!(
        coverage.entries.contains(1),
        "the entries before the gap are lost"
    );
}
