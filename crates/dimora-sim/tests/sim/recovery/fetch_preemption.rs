//! A fetch on a fork never completes, so it must neither delay other fetches nor repeat its data.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Fault, LinkConditions, Simulation, SimulationConfig, Violation};
use dimora_types::{Batch, Fetch, Height, NodeId, PeerMessage};

use crate::load::repair_traffic::CountBatches;
use crate::support::*;

const OWNER: NodeId = NodeId(2);
const VICTIM: NodeId = NodeId(3);

/// The timeout of a fetch that yields nothing.
const RETRY_INTERVAL: Duration = from_ms(100);

/// Sends the victim a fork of one batch. Only the victim gets the certificate of the other branch.
#[derive(Default)]
struct ForkLane {
    has_forked: bool,
}

impl Behavior for ForkLane {
    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        match message {
            PeerMessage::Batch(_) if peer != VICTIM => Verdict::Pass,
            PeerMessage::Batch(batch) if !self.has_forked => {
                self.has_forked = true;
                let fork = Batch::new(OWNER, batch.parent(), batch.timestamp(), Vec::new());
                Verdict::Replace(PeerMessage::Batch(context.identity.sign(fork)))
            }
            PeerMessage::CutCertificate(_) if peer == VICTIM => Verdict::Pass,
            PeerMessage::Progress(_) => Verdict::Pass,
            _ => Verdict::Drop,
        }
    }
}

fn fork_lane(simulation: &mut Simulation) -> TestResult {
    simulation.mark_faulty(OWNER);
    add_behavior(simulation, OWNER, ForkLane::default());
    // The second batch puts the peers' acks above the victim's fork.
    for _ in 0..2 {
        simulation.submit_probe(OWNER);
        simulation.run_for(from_ms(50))?;
    }
    Ok(())
}

/// Delays the owner's certificate until this node's next fetch for the owner's lane.
#[derive(Default)]
struct DelayCertificateUntilFetch {
    certificate: Option<Input>,
    /// The uptime and the `above_height` of that fetch and of each later one.
    fetches: Arc<Mutex<Vec<(Duration, Height)>>>,
}

impl Behavior for DelayCertificateUntilFetch {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message {
            from: OWNER,
            message: PeerMessage::CutCertificate(_),
        } = input
            && self.fetches.lock().unwrap().is_empty()
        {
            self.certificate = Some(input);
            return None;
        }
        Some(input)
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        if let PeerMessage::Fetch(Fetch::Batches {
            lane: OWNER,
            above_height,
            ..
        }) = message
        {
            let mut fetches = self.fetches.lock().unwrap();
            if self.certificate.is_some() || !fetches.is_empty() {
                fetches.push((context.now.uptime, *above_height));
            }
            if let Some(certificate) = self.certificate.take() {
                context.inject_input(certificate);
            }
        }
        Verdict::Pass
    }
}

#[test]
fn certified_batch_preempts_a_fetch_on_a_fork() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    let behavior = DelayCertificateUntilFetch::default();
    let fetches = behavior.fetches.clone();
    add_behavior(&simulation, VICTIM, behavior);
    fork_lane(&mut simulation)?;
    assert!(simulation.run_until(from_s(1), |_| fetches.lock().unwrap().len() >= 2)?);
    let (speculative_at, fork_height) = fetches.lock().unwrap()[0];
    let (certified_at, above_height) = fetches.lock().unwrap()[1];
    assert_eq!(above_height, fork_height - 1);
    let delay = certified_at - speculative_at;
    assert!(
        delay < RETRY_INTERVAL,
        "the fetch of the certified batch waited {delay:?}"
    );
    simulation.check_progress(from_s(5))
}

#[test]
fn stored_batch_of_another_branch_is_not_fetched_again() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    let filter = DropInputs(|message| matches!(message, PeerMessage::CutCertificate(_)));
    add_behavior(&simulation, VICTIM, filter);
    let counts = CountBatches::default();
    add_behavior(&simulation, VICTIM, counts.clone());
    fork_lane(&mut simulation)?;
    simulation.run_for(from_s(3))?;
    assert_eq!(counts.relayed_count.load(Ordering::Relaxed), 1);
    Ok(())
}

/// Forks its lane at the victim, and shows only the victim its acks of the other lanes. It ends each
/// answer at once, without a batch.
#[derive(Default)]
struct SendEmptyAnswers(ForkLane);

impl Behavior for SendEmptyAnswers {
    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        match message {
            PeerMessage::VoteVector(vote_vector) if peer == VICTIM => {
                let mut content = vote_vector.content().clone();
                content.acks[OWNER.index()] = Default::default();
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            PeerMessage::EndOfAnswer(_) => Verdict::Pass,
            PeerMessage::CutCertificate(_) => Verdict::Drop,
            _ => self.0.filter_send(peer, message, context),
        }
    }
}

/// Returns the latency, up to 20 s, of a request whose batch the victim must fetch from a correct peer.
fn measure_repair_latency(delay: Duration) -> Result<Duration, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.mark_faulty(OWNER);
    add_behavior(&simulation, OWNER, SendEmptyAnswers::default());
    simulation.start_fault(Fault::Link {
        sources: vec![NodeId(0), NodeId(1)],
        targets: vec![VICTIM],
        conditions: LinkConditions {
            bulk_delay: delay,
            ..Default::default()
        },
    });
    for _ in 0..2 {
        simulation.submit_probe(OWNER);
        simulation.run_for(from_ms(500))?;
    }
    let handle = simulation.get_adversary(VICTIM).clone();
    let behavior = handle.start_custom(Box::new(DropInputs(
        |message| matches!(message, PeerMessage::Batch(batch) if batch.lane() == NodeId(1)),
    )));
    let request = simulation.submit_probe(NodeId(1));
    let mut latency = delay + from_ms(100);
    simulation.run_for(latency)?;
    handle.stop(behavior);
    while simulation.is_pending(&request) && latency < from_s(20) {
        simulation.run_for(RETRY_INTERVAL)?;
        latency += RETRY_INTERVAL;
    }
    Ok(latency)
}

/// The fetches on the fork keep both correct peers busy, while the hostile peer is always idle.
#[test]
fn fetches_on_a_fork_do_not_starve_a_correct_lane() -> TestResult {
    // At these delays the answers stay out of phase with the retries of the correct lane.
    let delays = [155, 180, 330, 335, 340].into_iter().map(from_ms);
    let latencies: Vec<_> = delays
        .map(measure_repair_latency)
        .collect::<Result<_, _>>()?;
    assert!(
        latencies.iter().all(|latency| *latency < from_s(5)),
        "latencies by delay: {latencies:?}"
    );
    Ok(())
}
