use super::*;
use crate::environment::Environment;
use crate::testing::{create_environment, record_announcement};

const TICK_INTERVAL: Duration = Duration::from_millis(25);
const TRUTHFUL_PEER: NodeId = NodeId(5);

fn record_claim(env: &Environment, peers: &mut Peers, node: NodeId, block_height: u64) {
    record_announcement(env, node, peers, |it| it.block_height = block_height);
}

/// Four peers withdraw and renew their claims in turn. Each fetch from them yields
/// `served_count` elements. After the first fetch they claim only `claimed_count` more.
fn measure_time_to_truthful_fetch(claimed_count: u64, served_count: u64) -> Option<Duration> {
    let mut env = create_environment(NodeId(12), 13);
    let mut peers = Peers::new(&env.committee);
    let mut timer = RepairTimer::new(&env.committee, env.node, 2 * TICK_INTERVAL);
    let mut own_height = 0;
    let mut source = None;
    (0..400).map(|tick| tick * TICK_INTERVAL).find(|&uptime| {
        env.now.uptime = uptime;
        record_claim(&env, &mut peers, TRUTHFUL_PEER, 1000);
        for node in (0..4).map(NodeId) {
            let claim = match own_height {
                _ if source == Some(node) && served_count < claimed_count => 0,
                0 => 1000,
                _ => (own_height + claimed_count).min(1000),
            };
            record_claim(&env, &mut peers, node, claim);
        }
        let get_claim = |peer: &Peer| Some(peer.last_progress()?.block_height);
        source = timer.poll_source(
            own_height,
            get_claim,
            &peers,
            &FlowControls::new(13),
            uptime,
        );
        own_height += served_count * u64::from(source.is_some());
        source == Some(TRUTHFUL_PEER)
    })
}

/// Four forked lanes fetch for ever from any peer. Only the correct peers claim the fifth lane.
fn measure_longest_pause_of_correct_lane(answer_time: Duration) -> Duration {
    let mut env = create_environment(NodeId(12), 13);
    let mut peers = Peers::new(&env.committee);
    let timer = RepairTimer::new(&env.committee, env.node, TICK_INTERVAL).with_flow_control();
    let mut timers = vec![timer; 5];
    let mut flow_controls = FlowControls::new(13);
    let mut answers = Vec::new();
    let mut fetched_at = Duration::from_secs(10);
    let mut longest_pause = Duration::ZERO;
    for uptime in (0..2400).map(|tick| tick * TICK_INTERVAL) {
        env.now.uptime = uptime;
        for node in (0..12).map(NodeId) {
            record_claim(
                &env,
                &mut peers,
                node,
                u64::from(node.0 >= 4 && uptime >= fetched_at),
            );
        }
        for (node, id, _) in answers.extract_if(.., |(_, _, due_at)| *due_at <= uptime) {
            flow_controls[node].close_fetch(id, uptime);
        }
        update_reservations(timers.iter(), &mut flow_controls, uptime);
        for (lane, timer) in timers.iter_mut().enumerate() {
            let get_claim =
                |peer: &Peer| Some(peer.last_progress()?.block_height + u64::from(lane < 4));
            if let Some(node) = timer.poll_source(0, get_claim, &peers, &flow_controls, uptime) {
                let id = flow_controls[node].open_chain_fetch(uptime);
                answers.push((node, id, uptime + answer_time * u32::from(node.0 >= 4)));
                if lane == 4 {
                    fetched_at = uptime;
                }
            }
        }
        longest_pause = longest_pause.max(uptime.saturating_sub(fetched_at));
    }
    longest_pause
}

#[test]
fn forked_lanes_cannot_reserve_every_correct_peer() {
    for answer_time in (50..=5000).step_by(50).map(Duration::from_millis) {
        let pause = measure_longest_pause_of_correct_lane(answer_time);
        // After the reservation delay, one answer is in transit and each forked lane may be ahead once.
        assert!(
            pause <= Duration::from_secs(1) + 5 * answer_time,
            "answer_time {answer_time:?}: {pause:?}"
        );
    }
}

#[test]
fn hostile_peers_cannot_attract_every_fetch() {
    for (claimed_count, served_count) in [(1000, 0), (1000, 1), (1, 1)] {
        let time = measure_time_to_truthful_fetch(claimed_count, served_count);
        assert!(
            time.is_some_and(|time| time <= 6 * RETRY_INTERVAL),
            "claimed_count {claimed_count}, served_count {served_count}: {time:?}"
        );
    }
}
