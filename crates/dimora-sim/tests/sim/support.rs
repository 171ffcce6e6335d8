//! Helpers for scripted scenarios. All times are simulated.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Event, Input};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{
    CrashKind, Fault, LinkConditions, Load, LoadId, Mix, Simulation, SimulationConfig, Violation,
};
use dimora_types::{
    Complaint, Finding, Height, HeldBatch, NodeId, PeerMessage, Progress, Rule, Signed,
    convert_to_ms,
};

pub type TestResult = Result<(), Violation>;

pub const fn from_s(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub const fn from_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Returns a configuration whose windows, journal and segments are so small that a run of seconds
/// passes each several times.
pub fn build_small_config(seed: u64, node_count: usize) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed, node_count).with_interval(from_ms(20));
    config.consensus.lane_window = 16;
    config.consensus.proposal_window = 32;
    config.consensus.checkpoint_bytes = 16 << 10;
    config.store.segment_bytes = 16 << 10;
    config.store.checkpoint_block_count = 32;
    config
}

/// Returns the production configuration with the primaries at their greatest rate of 100 proposals
/// per second, for a test that needs a number of blocks within a time.
pub fn build_fast_block_config(seed: u64, node_count: usize) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed, node_count);
    config.consensus.steady_proposal_interval = config.consensus.proposal_interval;
    config
}

/// Returns a cluster that has served every kind of operation for one second, and its load.
pub fn start_cluster(config: SimulationConfig) -> Result<(Simulation, LoadId), Violation> {
    let mut simulation = Simulation::new(config);
    let load = Load {
        mix: Mix::AllOperations,
        size: 1..=4,
        ..Load::new(30.0)
    };
    let load_id = simulation.start_load(load);
    simulation.run_for(from_s(1))?;
    Ok((simulation, load_id))
}

/// Requires progress, then stops f nodes other than `node` and requires progress again.
pub fn check_bare_quorum(
    simulation: &mut Simulation,
    node: NodeId,
    timeout: Duration,
) -> TestResult {
    simulation.check_progress(timeout)?;
    let committee = simulation.committee().clone();
    let correct_nodes = simulation.get_correct_nodes();
    let mut others: Vec<_> = committee.nodes().filter(|other| *other != node).collect();
    others.sort_by_key(|other| correct_nodes.contains(other));
    for other in &others[..committee.max_faulty()] {
        simulation.crash_node(*other, CrashKind::Kill);
    }
    simulation.check_progress(timeout)?;
    simulation.audit_stores()
}

pub fn has_reported_loss(simulation: &Simulation, node: NodeId) -> bool {
    let mut events = simulation.record().events.iter();
    events.any(|(_, source, event)| *source == node && matches!(event, Event::DiskOutdated { .. }))
}

/// Returns 0 for a node that is down.
pub fn get_block_height(simulation: &Simulation, node: NodeId) -> Height {
    simulation
        .get_status(node)
        .map_or(0, |status| status.block_height)
}

/// Returns the rule under which each view has ended.
pub fn list_rules(simulation: &Simulation) -> Vec<Option<Rule>> {
    let replacements = simulation.record().replacements.iter();
    replacements.map(|replacement| replacement.rule).collect()
}

/// Pauses the master's primary until it has been replaced.
pub fn start_cooldown(simulation: &mut Simulation) -> TestResult {
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    simulation.run_for(from_s(2))?;
    simulation.stop_fault(pause);
    Ok(())
}

pub fn build_link_delay(sources: &[NodeId], targets: &[NodeId], delay_ms: u64) -> Fault {
    Fault::Link {
        sources: sources.to_vec(),
        targets: targets.to_vec(),
        conditions: LinkConditions {
            delay: from_ms(delay_ms),
            ..LinkConditions::default()
        },
    }
}

pub fn add_behavior(simulation: &Simulation, node: NodeId, behavior: impl Behavior + 'static) {
    simulation
        .get_adversary(node)
        .start_custom(Box::new(behavior));
}

/// Drops the received messages that the function selects.
pub struct DropInputs(pub fn(&PeerMessage) -> bool);

impl Behavior for DropInputs {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        let is_dropped = matches!(&input, Input::Message { message, .. } if self.0(message));
        (!is_dropped).then_some(input)
    }
}

struct HearComplaints(Vec<Arc<Signed<Complaint>>>);

impl Behavior for HearComplaints {
    fn handle_tick(&mut self, context: &mut Context) {
        let receiver_uptime_ms = convert_to_ms(context.now.uptime);
        for complaint in self.0.drain(..) {
            let from = complaint.signer();
            let message = PeerMessage::Complaint {
                complaint,
                receiver_uptime_ms,
            };
            context.inject_input(Input::Message { from, message });
        }
    }
}

/// Makes `receiver` hear a complaint from each of `signers`, as if they had reached it alone.
pub fn deliver_complaints(
    simulation: &Simulation,
    receiver: NodeId,
    signers: impl Iterator<Item = NodeId>,
    held_batches: &[HeldBatch],
) {
    let complaint = Complaint {
        view: simulation.get_view(),
        issued_at: simulation.wall_time(),
        finding: Finding {
            rule: Rule::Unreachable,
            measured_ms: 1000,
            transfers_per_s: Vec::new(),
            held_batches: held_batches.to_vec(),
            banks: Vec::new(),
        },
    };
    let complaints = signers.map(|node| simulation.get_identity(node).sign(complaint.clone()));
    add_behavior(simulation, receiver, HearComplaints(complaints.collect()));
}

/// Passes the inputs to the core at the next tick.
pub struct InjectInputs(pub Vec<Input>);

impl Behavior for InjectInputs {
    fn handle_tick(&mut self, context: &mut Context) {
        self.0
            .drain(..)
            .for_each(|input| context.inject_input(input));
    }
}

/// Alters each announcement that the node sends.
pub struct AlterProgress(pub fn(&mut Progress));

impl Behavior for AlterProgress {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let PeerMessage::Progress(progress) = message else {
            return Verdict::Pass;
        };
        let mut progress = Progress::clone(progress);
        self.0(&mut progress);
        Verdict::Replace(PeerMessage::Progress(Arc::new(progress)))
    }
}

/// Returns the announcement of a peer that is in the same state as `node`, and has just received `own`.
pub fn build_echo(own: &Progress, node: NodeId) -> PeerMessage {
    let mut progress = own.clone();
    progress.echoed_uptimes_ms[node.index()] = own.uptime_ms;
    PeerMessage::Progress(Arc::new(progress))
}

/// Answers each announcement of the node with a copy from each of these peers, so all confirm its keys.
pub struct MirrorAnnouncements(pub Vec<NodeId>);

impl Behavior for MirrorAnnouncements {
    fn filter_send(
        &mut self,
        from: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        if let PeerMessage::Progress(own) = message
            && self.0.contains(&from)
        {
            let message = build_echo(own, context.identity.node);
            context.inject_input(Input::Message { from, message });
        }
        Verdict::Pass
    }
}
