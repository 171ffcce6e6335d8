//! Runs a disaster, pools its disks, and resumes the ledger.

use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_resume::*;
use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::{
    CrashKind, DiskImage, Fault, Load, Mix, Random, SimulatedDisk, Simulation, Violation,
};
use dimora_storage::{StorageError, Store, StoreOptions, SurvivingCopy};
use dimora_types::*;

use crate::support::*;

const BEHAVIORS: [BehaviorSpec; 5] = [
    BehaviorSpec::Equivocate,
    BehaviorSpec::Forge,
    BehaviorSpec::InvalidRequests,
    BehaviorSpec::Rewind,
    BehaviorSpec::Accuse,
];

/// The name of the forged sources, whose claims of later blocks the operators waive.
pub const HOSTILE_SOURCE: &str = "hostile";

pub struct Disaster {
    pub simulation: Simulation,
    random: Random,
    pub store: StoreOptions,
    hostile_nodes: Vec<NodeId>,
    /// Each node's disk, some time before the end.
    pub old_disks: Vec<SimulatedDisk>,
    pub saved_height: Height,
}

impl Disaster {
    pub fn run(seed: u64, node_count: usize) -> Result<Self, Violation> {
        Self::run_with_options(seed, node_count, node_count / 3, Mix::AllOperations)
    }

    /// Cuts the power in the 10 ms after a receipt.
    pub fn run_with_options(
        seed: u64,
        node_count: usize,
        hostile_count: usize,
        mix: Mix,
    ) -> Result<Self, Violation> {
        let load = Load {
            mix,
            ..Load::new(60.0)
        };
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
        let hostile_nodes = random.choose_subset(nodes.clone().collect::<Vec<_>>(), hostile_count);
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
    pub fn build_pool(&mut self, correct_disks: impl IntoIterator<Item = SimulatedDisk>) -> Pool {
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
            (0..cluster.nodes().len())
                .for_each(|_| pool.add_report(HOSTILE_SOURCE, Some(node), report.clone()));
            (0..3).for_each(|_| disk.flip_bit(&mut self.random));
            // The operators leave out a disk that does not open.
            let _ = pool.add_disk(HOSTILE_SOURCE, Arc::new(disk));
        }
        for disk in correct_disks {
            let copy = SurvivingCopy::open(Arc::new(disk), cluster).unwrap();
            pool.add_report("report", copy.node, read_own_report(&copy, cluster));
            pool.add_disk("disk", copy.disk).unwrap();
        }
        pool
    }

    pub fn choose_current_disks(&mut self, count: usize) -> Vec<SimulatedDisk> {
        let nodes = self
            .random
            .choose_subset(self.simulation.get_correct_nodes(), count);
        nodes
            .iter()
            .map(|node| self.simulation.get_disk(*node).fork_disk())
            .collect()
    }

    pub fn build_options(&self) -> PlanOptions {
        PlanOptions {
            last_sequence: Some(0),
            partial_sources: vec![HOSTILE_SOURCE.to_owned()],
            store: self.store.clone(),
            ..PlanOptions::default()
        }
    }

    pub fn plan_era(&self, pool: &Pool) -> (Plan, SimulatedDisk) {
        let base = SimulatedDisk::default();
        let plan = plan_era(pool, Arc::new(base.clone()), &self.build_options());
        (plan.unwrap(), base)
    }

    /// Installs the plan, with a power loss in each first attempt, and runs the next era. f nodes are
    /// hostile in it, or return in the old era.
    pub fn resume_ledger(&mut self, plan: &Plan, base: SimulatedDisk) -> TestResult {
        let old_cluster = self.simulation.cluster().clone();
        let command = sign_record(plan, &old_cluster);
        let mut pool = Pool::new(&old_cluster);
        pool.add_disk("base", Arc::new(base.fork_disk())).unwrap();
        let nodes: Vec<_> = old_cluster.committee().nodes().collect();
        let old_count = self.random.choose_value(&[0, nodes.len() / 3]);
        let old_nodes = self.random.choose_subset(nodes.clone(), old_count);
        let mut replies = Vec::new();
        for &node in nodes.iter().filter(|node| !old_nodes.contains(node)) {
            let (disk, key) = (
                self.simulation.get_disk(node).clone(),
                derive_test_key(Submitter::Node(node)),
            );
            let install = || {
                install_era(
                    &old_cluster,
                    &pool,
                    &command,
                    Arc::new(disk.clone()),
                    &key,
                    &self.store,
                )
            };
            if self.random.draw_bool(0.5) {
                disk.restore_image(DiskImage::default());
            }
            disk.schedule_failure(self.random.draw_range(0..=150));
            let _ = install();
            disk.lose_power(&mut self.random);
            disk.clear_failure();
            let mut result = install();
            if let Err(ResumeError::LaterData { .. } | ResumeError::OutdatedDirectory(_)) = result {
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
        let base_height = plan.era.record.base_height();
        let reader = Store::open(Arc::new(base), &old_cluster, self.store.clone())
            .unwrap()
            .reader;
        let old_blocks = self
            .simulation
            .history()
            .blocks()
            .take(plan.first_height as usize - 1);
        let blocks: Vec<_> = (old_blocks.cloned())
            .chain(
                (plan.first_height..=base_height)
                    .map(|height| Arc::new(reader.read_block(height).unwrap().unwrap())),
            )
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

    pub fn is_saved_block_kept(&self, plan: &Plan) -> bool {
        let block = self
            .simulation
            .history()
            .blocks()
            .nth(self.saved_height as usize - 1)
            .unwrap();
        plan.era
            .record
            .keeps_block(self.saved_height, &block.proposal.digest())
    }
}

pub fn sign_record(plan: &Plan, cluster: &ClusterFile) -> SignedCommand {
    let mut command = plan.era.to_command();
    for operator in [0, 1] {
        command.add_signature(
            cluster.era_id(),
            &derive_test_key(Submitter::Operator(operator)),
        );
    }
    command
}

fn read_own_report(copy: &SurvivingCopy, cluster: &ClusterFile) -> DiskReport {
    let node = copy.node.expect("the node has claimed its disk");
    let key = derive_test_key(Submitter::Node(node));
    DiskReport::read_own(copy, node, &key, cluster.committee())
}
