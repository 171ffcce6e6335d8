//! What a record takes from its sources, and which records a node or a client accepts.

use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_resume::*;
use dimora_sim::{Mix, SimulatedDisk, Simulation};
use dimora_storage::{BackupOptions, BackupScope, Disk, Store, SurvivingCopy, create_backup};
use dimora_types::*;

use super::fixture::{Disaster, HOSTILE_SOURCE, sign_record};
use crate::support::*;

/// Anyone can copy an `identity` file. The same disks with their reports are the control.
#[test]
fn directory_without_a_report_counts_for_no_node() -> TestResult {
    let mut disaster = Disaster::run(0, 4)?;
    let disks = disaster.choose_current_disks(3);
    let mut pool = Pool::new(disaster.simulation.cluster());
    for disk in &disks {
        pool.add_disk("disk", Arc::new(disk.fork_disk())).unwrap();
    }
    let (plan, _) = disaster.plan_era(&pool);
    assert!(disaster.is_saved_block_kept(&plan));
    assert!(plan.current_nodes.is_empty() && !plan.era.record.is_complete());

    let pool = disaster.build_pool(disks);
    assert_eq!(disaster.plan_era(&pool).0.current_nodes.len(), 3);
    Ok(())
}

/// Operators and one hostile node can sign any record. One with f+1 old keys is the control.
#[test]
fn fetched_era_needs_f_plus_1_signers_with_unchanged_keys() -> TestResult {
    let mut disaster = Disaster::run(0, 4)?;
    let first = disaster.simulation.cluster().clone();
    let disks = disaster.choose_current_disks(3);
    let pool = disaster.build_pool(disks);
    for new_key_count in [1, 2] {
        let keys = [0, 1, 2]
            .map(NodeId)
            .map(|node| match node.0 < new_key_count {
                true => (node, SecretKey::from_seed([node.0; 32])),
                false => (node, derive_test_key(Submitter::Node(node))),
            });
        let options = PlanOptions {
            new_node_keys: (keys.iter().map(|(node, key)| (*node, key.public_key()))).collect(),
            ..disaster.build_options()
        };
        let plan = plan_era(&pool, Arc::new(SimulatedDisk::default()), &options).unwrap();
        let replies = keys.map(|(node, key)| plan.era.sign_start(node, &key));
        let second = start_era(&first, sign_record(&plan, &first), replies.into()).unwrap();
        let result = first.extend(second.updates());
        assert_eq!(result.is_ok(), new_key_count == 1, "{:?}", result.err());
    }
    Ok(())
}

/// Returns a lock in `view` on a child of the base of `record`, under the nodes' genesis keys.
fn sign_lock(cluster: &ClusterFile, record: &EraRecord, view: View) -> ProposalCertificate {
    let (committee, era_id) = (cluster.committee(), cluster.era_id());
    let get_key = |node| derive_test_key(Submitter::Node(node));
    let primary = committee.get_master_primary(view);
    let proposal = Proposal {
        rule_version: RuleVersion::CURRENT,
        instance: InstanceId::MASTER,
        view: view.into(),
        parent: record.base_tip(),
        cut: record.base_cut.clone(),
        time: Some(Timestamp(0)),
    };
    let proposal = Arc::new(Signed::sign(proposal, primary, &get_key(primary), era_id));
    let content = VoteVector {
        sequence: 1,
        acks: vec![Default::default(); committee.node_count()],
        votes: vec![
            Votes {
                view: view.into(),
                prepare: proposal.tip(),
                ..Votes::default()
            };
            committee.instance_count()
        ],
    };
    let sign_vote = |node| Arc::new(Signed::sign(content.clone(), node, &get_key(node), era_id));
    ProposalCertificate {
        proposal,
        vote_vectors: committee
            .nodes()
            .take(committee.quorum())
            .map(sign_vote)
            .collect(),
        links: Vec::new(),
    }
}

/// The run that revokes no key is the control.
#[test]
fn lock_under_revoked_keys_sets_neither_first_view_nor_lock_rank() -> TestResult {
    let mut disaster = Disaster::run(0, 4)?;
    let (first, disks) = (
        disaster.simulation.cluster().clone(),
        disaster.choose_current_disks(3),
    );
    let first_pool = disaster.build_pool(disks);
    for revoked_count in [0, 2] {
        let keys = [0, 1, 2].map(|index| match index < revoked_count {
            true => (NodeId(index), SecretKey::from_seed([index; 32])),
            false => (
                NodeId(index),
                derive_test_key(Submitter::Node(NodeId(index))),
            ),
        });
        let options = PlanOptions {
            new_node_keys: keys
                .iter()
                .map(|(node, key)| (*node, key.public_key()))
                .collect(),
            ..disaster.build_options()
        };
        let base = Arc::new(SimulatedDisk::default());
        let plan = plan_era(&first_pool, base.clone(), &options).unwrap();
        let replies = keys.map(|(node, key)| plan.era.sign_start(node, &key));
        let second = start_era(&first, sign_record(&plan, &first), replies.into()).unwrap();

        let mut pool = Pool::new(&second);
        pool.add_disk("disk", base).unwrap();
        let locks = vec![sign_lock(&second, &plan.era.record, View(1000)).into()];
        pool.add_report(
            HOSTILE_SOURCE,
            Some(NodeId(2)),
            DiskReport {
                locks,
                ..DiskReport::default()
            },
        );
        let (plan, _) = disaster.plan_era(&pool);
        assert!(
            plan.unreached_height.is_some(),
            "revoked_count {revoked_count}"
        );
        for view in [
            plan.era.record.first_view,
            plan.era.record.lock_rank.0.master,
        ] {
            assert_eq!(
                view >= View(1000),
                revoked_count == 0,
                "revoked_count {revoked_count}"
            );
        }
    }
    Ok(())
}

/// The node that has only installed the first record is the control.
#[test]
fn node_that_has_run_in_an_era_refuses_a_replacement_of_its_record() -> TestResult {
    let mut disaster = Disaster::run(0, 4)?;
    let (first, disks) = (
        disaster.simulation.cluster().clone(),
        disaster.choose_current_disks(3),
    );
    let (pool, store) = (disaster.build_pool(disks), disaster.store.clone());
    let (plan, base) = disaster.plan_era(&pool);
    let options = PlanOptions {
        era: Some(2),
        ..disaster.build_options()
    };
    let replacement = plan_era(&pool, Arc::new(SimulatedDisk::default()), &options).unwrap();
    let install_record = |cluster: &ClusterFile, plan: &Plan, simulation: &Simulation, node| {
        let mut pool = Pool::new(cluster);
        pool.add_disk("disk", Arc::new(base.fork_disk())).unwrap();
        let disk = Arc::new(simulation.get_disk(node).clone());
        let key = derive_test_key(Submitter::Node(node));
        install_era(
            cluster,
            &pool,
            &sign_record(plan, &first),
            disk,
            &key,
            &store,
        )
    };
    let simulation = &mut disaster.simulation;
    let nodes = simulation.get_correct_nodes();
    let replies = nodes
        .iter()
        .map(|node| install_record(&first, &plan, simulation, *node).unwrap());
    let second = start_era(&first, sign_record(&plan, &first), replies.collect()).unwrap();
    simulation.claim_disk(nodes[0], &second).unwrap();
    install_record(&first, &replacement, simulation, nodes[1]).unwrap();
    let result = install_record(&first, &replacement, simulation, nodes[0]);
    assert!(
        matches!(result, Err(ResumeError::OtherRecord(1))),
        "{result:?}"
    );
    let result = install_record(&second, &replacement, simulation, nodes[0]);
    assert!(matches!(result, Err(ResumeError::Record(_))), "{result:?}");
    Ok(())
}

/// The full backup is the control.
#[test]
fn empty_node_installs_the_base_of_a_snapshot() -> TestResult {
    let mut disaster = Disaster::run_with_options(0, 4, 1, Mix::Transfers)?;
    let (cluster, disks) = (
        disaster.simulation.cluster().clone(),
        disaster.choose_current_disks(2),
    );
    for scope in [BackupScope::Full, BackupScope::Snapshot] {
        let (mut pool, backup) = (Pool::new(&cluster), Arc::new(SimulatedDisk::default()));
        let options = BackupOptions {
            scope,
            ..BackupOptions::default()
        };
        let report = create_backup(
            Arc::new(disks[0].fork_disk()),
            backup.clone(),
            &cluster,
            &options,
        )
        .unwrap();
        assert_eq!(report.first_height > 1, scope == BackupScope::Snapshot);
        pool.add_disk("disk", backup).unwrap();
        for disk in &disks {
            let copy = SurvivingCopy::open(Arc::new(disk.fork_disk()), &cluster).unwrap();
            pool.add_report(
                "report",
                copy.node,
                DiskReport::read(&copy, cluster.committee()),
            );
        }
        let (base, mut options) = (SimulatedDisk::default(), disaster.build_options());
        if scope == BackupScope::Snapshot {
            let error = plan_era(&pool, Arc::new(SimulatedDisk::default()), &options).err();
            let message = error.expect("the reports show older blocks").to_string();
            assert!(
                message.contains("report shows history in blocks 1 to"),
                "{message}"
            );
            options.partial_sources.push("report".to_owned());
        }
        let plan = plan_era(&pool, Arc::new(base.clone()), &options).unwrap();
        let base_height = plan.era.record.base_height();
        assert!(plan.era.record.certified_height < base_height);

        let (mut pool, disk) = (Pool::new(&cluster), Arc::new(SimulatedDisk::default()));
        pool.add_disk("disk", Arc::new(base)).unwrap();
        let (command, key) = (
            sign_record(&plan, &cluster),
            derive_test_key(Submitter::Node(NodeId(0))),
        );
        let result = install_era(
            &cluster,
            &pool,
            &command,
            disk.clone(),
            &key,
            &disaster.store,
        );
        assert!(result.is_ok(), "scope {scope:?}: {result:?}");
        let store = Store::open(disk, &cluster, disaster.store.clone()).unwrap();
        assert_eq!(store.executor.ledger().height(), base_height);
    }
    Ok(())
}

/// Each of two copies of a disk has lost one segment, or has damage in it. The first case is the control.
#[test]
fn base_has_every_block_that_the_sources_have_together() -> TestResult {
    let mut disaster = Disaster::run_with_options(0, 4, 1, Mix::Transfers)?;
    let cluster = disaster.simulation.cluster().clone();
    let disk = disaster.choose_current_disks(1).remove(0);
    let mut segment_names = disk.list_files().unwrap();
    segment_names.retain(|name| name.ends_with(".log"));
    segment_names.sort();
    for (indexes, is_removed) in [
        ([None, None], true),
        ([Some(1), None], false),
        ([Some(1), Some(0)], true),
        ([Some(1), Some(0)], false),
        ([Some(1), Some(1)], true),
        ([Some(1), Some(1)], false),
    ] {
        let mut pool = Pool::new(&cluster);
        for index in indexes {
            let disk = Arc::new(disk.fork_disk());
            if let Some(name) = index.map(|index| &segment_names[index]) {
                let file = disk.open_file(name).unwrap();
                match is_removed {
                    true => disk.remove_file(name).unwrap(),
                    false => file
                        .write_at(file.get_size().unwrap() / 2, &[0x55; 2000])
                        .unwrap(),
                }
            }
            pool.add_disk("disk", disk).unwrap();
        }
        let has_gap = indexes == [Some(1); 2];
        let mut options = disaster.build_options();
        if has_gap && !is_removed {
            let error = plan_era(&pool, Arc::new(SimulatedDisk::default()), &options).err();
            assert!(
                error
                    .unwrap()
                    .to_string()
                    .contains("disk shows history in blocks")
            );
        }
        // A directory without its node's report can end in blocks that nothing proves.
        options.partial_sources.push("disk".to_owned());
        let base = SimulatedDisk::default();
        let plan = plan_era(&pool, Arc::new(base.clone()), &options).unwrap();
        let copy = SurvivingCopy::open(Arc::new(base.fork_disk()), &cluster).unwrap();
        let ranges = copy.list_block_ranges().unwrap();
        assert_eq!(
            (*ranges[0].start(), ranges.len()),
            (1, 1 + usize::from(has_gap)),
            "{indexes:?}, {is_removed}"
        );
        let (mut pool, target) = (Pool::new(&cluster), Arc::new(SimulatedDisk::default()));
        pool.add_disk("base", Arc::new(base)).unwrap();
        let (command, key) = (
            sign_record(&plan, &cluster),
            derive_test_key(Submitter::Node(NodeId(0))),
        );
        install_era(
            &cluster,
            &pool,
            &command,
            target.clone(),
            &key,
            &disaster.store,
        )
        .unwrap();
        let installed = SurvivingCopy::open(target, &cluster).unwrap();
        assert_eq!(installed.list_block_ranges().unwrap(), ranges);
    }
    Ok(())
}
