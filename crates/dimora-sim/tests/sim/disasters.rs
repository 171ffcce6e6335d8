//! A power loss on all nodes under load, the loss of most disks, and the operators' resumption.

use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_resume::{
    DiskReport, Plan, PlanOptions, Pool, ResumeError, install_era, plan_era, start_era,
};
use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::{
    CrashKind, DiskImage, Fault, Load, Mix, Random, SimulatedDisk, Simulation, Violation,
};
use dimora_storage::{
    BackupOptions, BackupScope, StorageError, Store, StoreOptions, SurvivingCopy, create_backup,
};
use dimora_types::{
    BankId, BlockCertificate, ClusterFile, Currency, EraRecord, Height, InstanceId, NodeId,
    Proposal, ProposalCertificate, SecretKey, Signed, SignedCommand, Submitter, Timestamp, View,
    VoteVector, Votes,
};

use crate::support::*;

const BEHAVIORS: [BehaviorSpec; 5] = [
    BehaviorSpec::Equivocate,
    BehaviorSpec::Forge,
    BehaviorSpec::InvalidRequests,
    BehaviorSpec::Rewind,
    BehaviorSpec::Accuse,
];

struct Disaster {
    simulation: Simulation,
    random: Random,
    store: StoreOptions,
    hostile_nodes: Vec<NodeId>,
    /// Each node's disk, some time before the end.
    old_disks: Vec<SimulatedDisk>,
    saved_height: Height,
}

impl Disaster {
    fn run(seed: u64, node_count: usize) -> Result<Self, Violation> {
        let load = Load {
            mix: Mix::AllOperations,
            ..Load::new(60.0)
        };
        Self::run_with_load(seed, node_count, load)
    }

    /// Cuts the power in the 10 ms after a receipt.
    fn run_with_load(seed: u64, node_count: usize, load: Load) -> Result<Self, Violation> {
        let (config, mut random) = (build_small_config(seed, node_count), Random::new(seed));
        let store = StoreOptions {
            seed: seed.into(),
            ..config.store.clone()
        };
        let mut simulation = Simulation::new(config);
        let (cluster, nodes) = (simulation.cluster().clone(), simulation.committee().nodes());
        nodes
            .clone()
            .for_each(|node| simulation.claim_disk(node, &cluster).unwrap());
        simulation.start_load(load);
        simulation.run_for(from_s(2))?;
        let old_disks = nodes
            .clone()
            .map(|node| simulation.get_disk(node).fork_disk())
            .collect();
        let hostile_nodes = random.choose_subset(nodes.clone().collect::<Vec<_>>(), node_count / 3);
        for &node in &hostile_nodes {
            let behavior = BEHAVIORS[random.draw_index(BEHAVIORS.len())].clone();
            simulation.start_fault(Fault::Hostile { node, behavior });
        }
        simulation.run_for(from_s(1) + random.draw_up_to(from_s(2)))?;
        let receipt_count = simulation.record().completions.len();
        assert!(
            simulation.run_until(from_s(30), |it| it.record().completions.len()
                > receipt_count)?
        );
        nodes.for_each(|node| simulation.crash_node(node, CrashKind::PowerLoss));
        let saved_height = simulation
            .record()
            .completions
            .iter()
            .map(|it| it.height)
            .max()
            .unwrap();
        Ok(Self {
            simulation,
            random,
            store,
            hostile_nodes,
            old_disks,
            saved_height,
        })
    }

    /// Each hostile owner supplies an old and damaged disk, and a report with a forged lock and certificate.
    fn build_pool(&mut self, correct_disks: impl IntoIterator<Item = SimulatedDisk>) -> Pool {
        let cluster = self.simulation.cluster();
        let mut pool = Pool::new(cluster);
        for &node in &self.hostile_nodes {
            let disk = self.old_disks[node.index()].fork_disk();
            let mut report = DiskReport::read(
                &SurvivingCopy::open(Arc::new(disk.clone()), cluster).unwrap(),
                cluster.committee(),
            );
            let lock = report.locks.pop().unwrap();
            let view = (1000..)
                .map(View)
                .find(|it| cluster.committee().get_master_primary(*it) == node)
                .unwrap();
            let proposal = Proposal {
                view: view.into(),
                parent: lock.proposal.tip(),
                ..lock.proposal.content().clone()
            };
            let proposal = Arc::new(Signed::sign(
                proposal,
                node,
                &derive_test_key(Submitter::Node(node)),
                cluster.era_id(),
            ));
            report.logged_proposals.push(proposal.clone());
            report.locks.push(Arc::new(ProposalCertificate {
                proposal,
                ..(*lock).clone()
            }));
            let mut certificate = BlockCertificate::clone(&report.certificate.unwrap());
            certificate.header.height += 1000;
            report.certificate = Some(certificate.into());
            (0..cluster.nodes().len()).for_each(|_| pool.add_report(Some(node), report.clone()));
            (0..3).for_each(|_| disk.flip_bit(&mut self.random));
            // The operators leave out a disk that does not open.
            let _ = pool.add_disk(Arc::new(disk));
        }
        for disk in correct_disks {
            let copy = SurvivingCopy::open(Arc::new(disk), cluster).unwrap();
            pool.add_report(copy.node, DiskReport::read(&copy, cluster.committee()));
            pool.add_disk(copy.disk).unwrap();
        }
        pool
    }

    fn choose_current_disks(&mut self, count: usize) -> Vec<SimulatedDisk> {
        let nodes = self
            .random
            .choose_subset(self.simulation.get_correct_nodes(), count);
        nodes
            .iter()
            .map(|node| self.simulation.get_disk(*node).fork_disk())
            .collect()
    }

    fn plan_era(&self, pool: &Pool) -> (Plan, SimulatedDisk) {
        let (base, options) = (
            SimulatedDisk::default(),
            PlanOptions {
                store: self.store.clone(),
                ..PlanOptions::default()
            },
        );
        (
            plan_era(pool, Arc::new(base.clone()), &options).unwrap(),
            base,
        )
    }

    /// Installs the plan, with a power loss in each first attempt, and runs the next era. f nodes are
    /// hostile in it, or return in the old era.
    fn resume_ledger(&mut self, plan: &Plan, base: SimulatedDisk) -> TestResult {
        let old_cluster = self.simulation.cluster().clone();
        let command = sign_record(plan, &old_cluster);
        let mut pool = Pool::new(&old_cluster);
        pool.add_disk(Arc::new(base.fork_disk())).unwrap();
        let nodes: Vec<_> = old_cluster.committee().nodes().collect();
        let old_count = self.random.choose_value(&[0, nodes.len() / 3]);
        let old_nodes = self.random.choose_subset(nodes.clone(), old_count);
        let mut replies = Vec::new();
        for &node in nodes.iter().filter(|node| !old_nodes.contains(node)) {
            let (disk, key) = (
                self.simulation.get_disk(node).clone(),
                derive_test_key(Submitter::Node(node)),
            );
            let install =
                || install_era(&pool, &command, Arc::new(disk.clone()), &key, &self.store);
            if self.random.draw_bool(0.5) {
                disk.restore_image(DiskImage::default());
            }
            disk.schedule_failure(self.random.draw_range(0..=150));
            let _ = install();
            disk.lose_power(&mut self.random);
            disk.clear_failure();
            let mut result = install();
            if matches!(result, Err(ResumeError::LaterData { .. })) {
                disk.restore_image(DiskImage::default());
                result = install();
            }
            replies.push(result.unwrap());
            assert!(matches!(
                self.simulation.claim_disk(node, &old_cluster),
                Err(StorageError::LaterEra { .. })
            ));
        }
        let cluster = start_era(&old_cluster, command, replies).unwrap();
        for &node in &nodes {
            match self.simulation.claim_disk(node, &cluster) {
                Err(StorageError::EarlierEra { .. }) if old_nodes.contains(&node) => {}
                result => assert!(
                    result.is_ok() && !old_nodes.contains(&node),
                    "node {node}: {result:?}"
                ),
            }
        }
        let reader = Store::open(Arc::new(base), &old_cluster, self.store.clone())
            .unwrap()
            .reader;
        let blocks: Vec<_> = Height::iter_range(Height(1)..=plan.era.record.base_height())
            .map(|height| Arc::new(reader.read_block(height).unwrap().unwrap()))
            .collect();
        let mut next = self.simulation.enter_era(&cluster, &blocks, &old_nodes)?;
        for &node in self.hostile_nodes.iter().filter(|_| old_nodes.is_empty()) {
            let behavior = BEHAVIORS[self.random.draw_index(BEHAVIORS.len())].clone();
            next.start_fault(Fault::Hostile { node, behavior });
        }
        next.start_load(Load::new(30.0));
        next.run_for(from_s(2))?;
        next.check_progress(from_s(15))?;
        nodes
            .iter()
            .for_each(|node| next.restart_node(*node, CrashKind::PowerLoss, from_s(1)));
        next.check_progress(from_s(20))?;
        next.audit_stores()
    }

    fn is_saved_block_kept(&self, plan: &Plan) -> bool {
        let block = self
            .simulation
            .history()
            .blocks()
            .nth(self.saved_height.0 as usize - 1)
            .unwrap();
        plan.era
            .record
            .keeps_block(self.saved_height, &block.proposal.digest())
    }
}

/// Each seed with its number of nodes. `DISASTER_SEED_COUNT` selects a longer campaign.
fn list_seeds() -> impl Iterator<Item = (u64, usize)> {
    let count = std::env::var("DISASTER_SEED_COUNT").map_or(4, |text| text.parse().unwrap());
    (0..count)
        .inspect(|seed| eprintln!("seed {seed}"))
        .zip([4, 7, 4].into_iter().cycle())
}

#[test]
fn f_plus_1_correct_disks_keep_every_saved_transfer_beside_f_hostile_ones() -> TestResult {
    let mut uncertified_count = 0;
    for (seed, node_count) in list_seeds() {
        let mut disaster = Disaster::run(seed, node_count)?;
        let disks = disaster.choose_current_disks(node_count / 3 + 1);
        let pool = disaster.build_pool(disks);
        let (plan, base) = disaster.plan_era(&pool);
        assert!(disaster.is_saved_block_kept(&plan));
        assert!(
            plan.era.record.first_view < View(1000),
            "a forged lock has counted"
        );
        uncertified_count += u32::from(plan.era.record.certified_height < disaster.saved_height);
        disaster.resume_ledger(&plan, base)?;
    }
    eprintln!("{uncertified_count} runs had a receipt above the last certified block");
    assert!(uncertified_count > 0, "no run has needed a lock");
    Ok(())
}

#[test]
fn old_disks_resume_the_ledger_without_a_claim_that_nothing_is_lost() -> TestResult {
    for (seed, node_count) in list_seeds() {
        let mut disaster = Disaster::run(seed, node_count)?;
        let correct_nodes = disaster.simulation.get_correct_nodes();
        let old_disks: Vec<_> = correct_nodes
            .iter()
            .map(|node| disaster.old_disks[node.index()].fork_disk())
            .collect();
        // One current disk shows that the others are old.
        let current_disk = disaster.simulation.get_disk(correct_nodes[0]).fork_disk();
        let pool = disaster.build_pool(old_disks[1..].iter().cloned().chain([current_disk]));
        assert!(!disaster.plan_era(&pool).0.era.record.is_complete);

        let pool = disaster.build_pool(old_disks.into_iter().take(1));
        let (plan, base) = disaster.plan_era(&pool);
        assert!(!disaster.is_saved_block_kept(&plan) && !plan.era.record.is_complete);
        disaster.resume_ledger(&plan, base)?;
    }
    Ok(())
}

/// Anyone can copy an `identity` file. The same disks with their reports are the control.
#[test]
fn directory_without_a_report_counts_for_no_node() -> TestResult {
    let mut disaster = Disaster::run(0, 4)?;
    let disks = disaster.choose_current_disks(3);
    let mut pool = Pool::new(disaster.simulation.cluster());
    for disk in &disks {
        pool.add_disk(Arc::new(disk.fork_disk())).unwrap();
    }
    let (plan, _) = disaster.plan_era(&pool);
    assert!(disaster.is_saved_block_kept(&plan));
    assert!(plan.current_nodes.is_empty() && !plan.era.record.is_complete);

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
            store: disaster.store.clone(),
            ..PlanOptions::default()
        };
        let plan = plan_era(&pool, Arc::new(SimulatedDisk::default()), &options).unwrap();
        let replies = keys.map(|(node, key)| plan.era.sign_start(node, &key));
        let second = start_era(&first, sign_record(&plan, &first), replies.into()).unwrap();
        let result = first.extend_fetched(second.updates());
        assert_eq!(result.is_ok(), new_key_count == 1, "{:?}", result.err());
    }
    Ok(())
}

fn sign_record(plan: &Plan, cluster: &ClusterFile) -> SignedCommand {
    let mut command = plan.era.to_command();
    for operator in [0, 1] {
        command.add_signature(
            cluster.era_id(),
            &derive_test_key(Submitter::Operator(operator)),
        );
    }
    command
}

/// Returns a lock in `view` on a child of the base of `record`, under the nodes' genesis keys.
fn sign_lock(cluster: &ClusterFile, record: &EraRecord, view: View) -> ProposalCertificate {
    let (committee, era_id) = (cluster.committee(), cluster.era_id());
    let get_key = |node| derive_test_key(Submitter::Node(node));
    let primary = committee.get_master_primary(view);
    let proposal = Proposal {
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
            store: disaster.store.clone(),
            ..PlanOptions::default()
        };
        let base = Arc::new(SimulatedDisk::default());
        let plan = plan_era(&first_pool, base.clone(), &options).unwrap();
        let replies = keys.map(|(node, key)| plan.era.sign_start(node, &key));
        let second = start_era(&first, sign_record(&plan, &first), replies.into()).unwrap();

        let mut pool = Pool::new(&second);
        pool.add_disk(base).unwrap();
        let locks = vec![sign_lock(&second, &plan.era.record, View(1000)).into()];
        pool.add_report(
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
        store: store.clone(),
        ..PlanOptions::default()
    };
    let replacement = plan_era(&pool, Arc::new(SimulatedDisk::default()), &options).unwrap();
    let install_record = |cluster: &ClusterFile, plan: &Plan, simulation: &Simulation, node| {
        let mut pool = Pool::new(cluster);
        pool.add_disk(Arc::new(base.fork_disk())).unwrap();
        let disk = Arc::new(simulation.get_disk(node).clone());
        let key = derive_test_key(Submitter::Node(node));
        install_era(&pool, &sign_record(plan, &first), disk, &key, &store)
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

/// The full backup is the control. With either, the node lacks the earlier entries at its start.
#[test]
fn empty_node_installs_the_base_of_a_snapshot_and_counts_the_kept_entries() -> TestResult {
    let mut disaster = Disaster::run_with_load(0, 4, Load::new(60.0))?;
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
        assert_eq!(
            report.first_height > Height(1),
            scope == BackupScope::Snapshot
        );
        pool.add_disk(backup).unwrap();
        for disk in &disks {
            let copy = SurvivingCopy::open(Arc::new(disk.fork_disk()), &cluster).unwrap();
            pool.add_report(copy.node, DiskReport::read(&copy, cluster.committee()));
        }
        let (plan, base) = disaster.plan_era(&pool);
        let base_height = plan.era.record.base_height();
        assert!(plan.era.record.certified_height < base_height);

        let (mut pool, disk) = (Pool::new(&cluster), Arc::new(SimulatedDisk::default()));
        pool.add_disk(Arc::new(base)).unwrap();
        let (command, key) = (
            sign_record(&plan, &cluster),
            derive_test_key(Submitter::Node(NodeId(0))),
        );
        let result = install_era(&pool, &command, disk.clone(), &key, &disaster.store);
        assert!(result.is_ok(), "scope {scope:?}: {result:?}");
        let reader = Store::open(disk, &cluster, disaster.store.clone())
            .unwrap()
            .reader;
        let entry_count = reader.get_entry_count(BankId(1), Currency::EUR);
        let kept_count =
            reader.count_entries_through(BankId(1), Currency::EUR, entry_count, base_height);
        assert!(entry_count > 0);
        assert_eq!(kept_count.unwrap(), Some(entry_count), "scope {scope:?}");
    }
    Ok(())
}

/// A hostile report adds a lock that a view change has abandoned; its votes are scripted. The old disk
/// alone is the control.
#[test]
fn kept_height_is_below_a_base_on_an_abandoned_branch() -> TestResult {
    let disaster = Disaster::run(0, 4)?;
    let (simulation, cluster) = (&disaster.simulation, disaster.simulation.cluster());
    let disk = disaster.old_disks[simulation.get_correct_nodes()[0].index()].fork_disk();
    let mut pool = Pool::new(cluster);
    pool.add_disk(Arc::new(disk)).unwrap();
    for has_abandoned_lock in [false, true] {
        let (plan, _) = disaster.plan_era(&pool);
        let record = &plan.era.record;
        let is_kept = |height: Height| {
            let block = simulation.history().blocks().nth(height.0 as usize - 1);
            record.keeps_block(height, &block.unwrap().proposal.digest())
        };
        assert_eq!(is_kept(record.base_height()), !has_abandoned_lock);
        let sign_start =
            |node| (plan.era).sign_start(node, &derive_test_key(Submitter::Node(node)));
        let replies = cluster.committee().nodes().map(sign_start).collect();
        let resumed = start_era(cluster, sign_record(&plan, cluster), replies).unwrap();
        let kept_height = resumed.committee().find_kept_height(0).unwrap();
        assert!(
            is_kept(kept_height),
            "has_abandoned_lock {has_abandoned_lock}"
        );

        let lock = sign_lock(cluster, record, record.first_view);
        let report = DiskReport {
            voted_proposals: vec![lock.proposal.clone()],
            locks: vec![lock.into()],
            ..DiskReport::default()
        };
        pool.add_report(Some(disaster.hostile_nodes[0]), report);
    }
    Ok(())
}
