use super::arrivals::{Arrival, Arrivals, Shard};
use crate::scenario::Scenario;

fn list_arrivals(text: &str) -> Vec<Arrival> {
    let scenario = Scenario::parse(text).unwrap();
    (0..3)
        .flat_map(|index| {
            Arrivals::new(
                &scenario,
                Shard {
                    index,
                    count: 3,
                    isolated_rank: Some(2),
                },
            )
        })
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
fn burst_has_exactly_its_transfer_count() {
    let arrivals = list_arrivals(
        "[[phase]]\nduration_s = 10\n[[event]]\nat_s = 2\nkind = 'traffic'\n\
         payers = [3, 9]\ntransfer_count = 1001\nsize = 100",
    );
    assert_eq!(
        arrivals
            .iter()
            .map(|arrival| arrival.transfer_count)
            .sum::<u32>(),
        1001
    );
    assert!(
        arrivals
            .iter()
            .all(|it| it.time.as_secs() == 2 && (3..=9).contains(&it.bank.0))
    );
}
