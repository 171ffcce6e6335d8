use super::arrivals::{Arrival, Arrivals};
use super::shards::plan_shards;
use crate::scenario::Scenario;

fn list_arrivals(text: &str, load_factor: f64) -> Vec<Arrival> {
    let scenario = Scenario {
        load_factor,
        ..Scenario::parse(text).unwrap()
    };
    let shards = plan_shards(&scenario, 32, true, 1000);
    (shards.iter())
        .flat_map(|shard| Arrivals::new(&scenario, shard))
        .collect()
}

fn assert_transfer_count(
    arrivals: &[Arrival],
    is_selected: impl Fn(&Arrival) -> bool,
    expected: f64,
) {
    let count: u32 = arrivals
        .iter()
        .filter(|it| is_selected(it))
        .map(|it| it.transfer_count)
        .sum();
    assert!(
        (f64::from(count) / expected - 1.0).abs() < 0.05,
        "{count} transfers, expected {expected}"
    );
}

#[test]
fn shards_add_up_to_the_ramp_with_zipf_shares_of_transfers() {
    let arrivals = list_arrivals(
        "[banks]\ncount = 4\npayer_zipf = 1\nbatching = [{ ranks = [1, 1], size = [5, 15] }]\n\
         [[phase]]\nduration_s = 10\ntransfers_per_s = [0, 40000]",
        1.0,
    );
    assert_transfer_count(&arrivals, |_| true, 200_000.0);
    assert_transfer_count(&arrivals, |arrival| arrival.time.as_secs() < 5, 50_000.0);
    assert_transfer_count(
        &arrivals,
        |arrival| arrival.bank.0 == 1,
        200_000.0 * 12.0 / 25.0,
    );
    assert_transfer_count(
        &arrivals,
        |arrival| arrival.bank.0 == 4,
        200_000.0 * 3.0 / 25.0,
    );
}

#[test]
fn bank_that_is_split_over_shards_keeps_its_share_of_rates_and_bursts() {
    let arrivals = list_arrivals(
        "banks = { count = 2, payer_zipf = 2 }\n\
         phase = [{ duration_s = 1, transfers_per_s = 100000 }]\n\
         event = [{ at_s = 2, kind = 'traffic', transfer_count = 1005 }]",
        1.0,
    );
    let (phase, burst): (Vec<_>, Vec<_>) =
        arrivals.into_iter().partition(|it| it.time.as_secs() < 1);
    assert_transfer_count(&phase, |arrival| arrival.bank.0 == 1, 80_000.0);
    assert_transfer_count(&phase, |arrival| arrival.bank.0 == 2, 20_000.0);
    assert_eq!(burst.len(), 1005);
    assert_eq!(burst.iter().filter(|it| it.bank.0 == 1).count(), 804);
}

#[test]
fn burst_has_exactly_its_transfer_count_times_the_load_factor_and_at_least_one() {
    for (load_factor, expected_count) in [(1.0, 1001), (2.0, 2002), (0.1, 100), (0.0001, 1)] {
        let arrivals = list_arrivals(
            "[[phase]]\nduration_s = 10\n[[event]]\nat_s = 2\nkind = 'traffic'\n\
             payers = [3, 9]\ntransfer_count = 1001\nsize = 100",
            load_factor,
        );
        let counts = arrivals.iter().map(|arrival| arrival.transfer_count);
        assert_eq!(counts.sum::<u32>(), expected_count);
        assert!(
            arrivals
                .iter()
                .all(|it| it.time.as_secs() == 2 && (3..=9).contains(&it.bank.0))
        );
    }
}
