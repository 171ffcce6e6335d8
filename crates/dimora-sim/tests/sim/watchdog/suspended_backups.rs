//! In the cooldown the backups wait for a primary that is under 1 s late. That must not give it more time.

use dimora_consensus::CutContext;
use dimora_sim::adversary::{Behavior, BehaviorSpec};
use dimora_sim::{Fault, Load};
use dimora_types::{Height, Rule};

use super::fixture::{censor_one_bank, start_cluster_in_cooldown};
use crate::support::*;

struct FreezeMasterCut;

impl Behavior for FreezeMasterCut {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [Height]) {
        if context.instance.is_master() {
            heights.fill(0);
        }
    }
}

#[test]
fn primary_that_keeps_the_backups_suspended_gains_no_time_for_a_stall_or_for_censoring()
-> TestResult {
    for (is_censoring, rule, max_wait) in [
        (false, Rule::Lag, from_ms(3900)),
        (true, Rule::Overtake, from_ms(2600)),
    ] {
        let mut simulation = start_cluster_in_cooldown(4)?;
        simulation.start_load(Load::new(70.0));
        let (node, started_at) = (simulation.get_master_primary(), simulation.now());
        let behavior = BehaviorSpec::Delay { delay_ms: 900 };
        simulation.start_fault(Fault::Hostile { node, behavior });
        add_behavior(&simulation, node, AlterProgress(|it| it.sync_ms = 2000));
        simulation.run_for(from_s(3))?;
        if is_censoring {
            censor_one_bank(&mut simulation);
        } else {
            add_behavior(&simulation, node, FreezeMasterCut);
        }
        simulation.run_for(from_s(10))?;
        assert_eq!(list_rules(&simulation)[1..], [Some(rule)]);
        let wait = simulation.get_longest_wait_since(started_at);
        assert!(wait < max_wait, "{rule:?}: {wait:?}");
    }
    Ok(())
}
