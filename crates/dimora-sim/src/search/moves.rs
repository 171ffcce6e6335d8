//! Draws and mutates strategies. It knows the moves, and none of the named attacks.

use crate::Random;
use crate::adversary::coalition::{
    Bases, HeldLanes, Lie, Ordering, Receivers, Step, Strategy, Tactic, Term, Voting,
};

const MAX_TERM_COUNT: usize = 4;
const MAX_LIST_LENGTH: usize = 12;

fn draw_tactic(random: &mut Random) -> Tactic {
    match random.draw_index(16) {
        0 => Tactic::HideMasterVotes,
        1..=2 => Tactic::HideBackupVotes,
        3 => Tactic::HideAcks,
        4..=5 => Tactic::Starve {
            node_count: random.choose_value(&[1, 1, 2, 4, 8]),
        },
        6..=7 => Tactic::Accuse,
        8 => Tactic::FillLane,
        9 => Tactic::StallBackups,
        10 => Tactic::DropRequests,
        _ => Tactic::Lie(random.choose_value(&Lie::ALL)),
    }
}

fn draw_duration_ms(random: &mut Random) -> u64 {
    let limit_ms = random.choose_value(&[400, 1500, 5000, 15_000]);
    random.draw_range(1..=limit_ms / 50) * 50
}

/// Half of the waits end near the timeout of a new view.
fn draw_wait_ms(random: &mut Random) -> u64 {
    match random.draw_bool(0.5) {
        true => random.draw_range(15..=30) * 20,
        false => draw_duration_ms(random),
    }
}

fn mutate_ordering(ordering: &mut Ordering, random: &mut Random) {
    match random.draw_index(9) {
        0 => ordering.duration_ms = draw_duration_ms(random),
        1 => ordering.duration_ms = ordering.duration_ms * random.draw_range(80..=125) / 100,
        2 => ordering.interval_ms = random.choose_value(&[0, 100, 200, 500, 900, 2000]),
        3 => ordering.padding_percent = random.choose_value(&[0, 0, 1, 5, 25, 100]),
        4 => {
            ordering.held = random.choose_value(&[HeldLanes::None, HeldLanes::One, HeldLanes::All])
        }
        5 => {
            ordering.time_offset_ms = random.choose_value(&[0, -4950, -2900, 990, 1030, 1500, 4000])
        }
        6 => {
            ordering.receivers =
                random.choose_value(&[Receivers::All, Receivers::Victim, Receivers::Preparers])
        }
        _ => {
            let interval_ms = draw_duration_ms(random);
            let modes = [
                Voting::Immediate,
                Voting::Paced { interval_ms },
                Voting::Never,
            ];
            ordering.voting = random.choose_value(&modes);
        }
    }
}

fn draw_step(random: &mut Random) -> Step {
    match random.draw_index(15) {
        0..=2 => Step::Burst {
            window_percent: random.choose_value(&[2, 10, 45, 100]),
        },
        3..=4 => Step::Renew,
        5 => Step::Fork,
        6 => Step::HideTip,
        7 => Step::Resign,
        8..=9 => Step::Wait {
            duration_ms: draw_wait_ms(random),
        },
        _ => {
            let mut ordering = Ordering {
                duration_ms: draw_duration_ms(random),
                ..Ordering::default()
            };
            (0..random.draw_index(6)).for_each(|_| mutate_ordering(&mut ordering, random));
            Step::Order(ordering)
        }
    }
}

fn draw_list<T>(max_length: usize, draw: fn(&mut Random) -> T, random: &mut Random) -> Vec<T> {
    (0..random.draw_index(max_length + 1))
        .map(|_| draw(random))
        .collect()
}

fn draw_bases(random: &mut Random) -> Bases {
    random.choose_value(&[Bases::Public, Bases::Hidden, Bases::Split])
}

fn draw_term(random: &mut Random) -> Term {
    Term {
        bases: draw_bases(random),
        opening: draw_list(3, draw_step, random),
        cycle: draw_list(3, draw_step, random),
    }
}

pub fn draw_strategy(random: &mut Random) -> Strategy {
    let mut terms = vec![draw_term(random)];
    terms.extend(draw_list(1, draw_term, random));
    Strategy {
        tactics: draw_list(3, draw_tactic, random),
        terms,
    }
}

fn draw_slow_ordering(random: &mut Random) -> Step {
    let mut ordering = Ordering {
        duration_ms: draw_duration_ms(random),
        interval_ms: random.draw_range(0..=32) * 50,
        ..Ordering::default()
    };
    (0..random.draw_index(3)).for_each(|_| mutate_ordering(&mut ordering, random));
    Step::Order(ordering)
}

/// Returns a strategy whose primary goes on ordering, and so may keep its view.
pub fn draw_lasting_strategy(random: &mut Random) -> Strategy {
    let mut cycle = vec![draw_slow_ordering(random)];
    cycle.extend(draw_list(2, draw_slow_ordering, random));
    Strategy {
        tactics: draw_list(3, draw_tactic, random),
        terms: vec![Term {
            cycle,
            ..Term::default()
        }],
    }
}

/// Inserts, removes or replaces one element.
fn mutate_list<T>(
    list: &mut Vec<T>,
    max_length: usize,
    draw: fn(&mut Random) -> T,
    random: &mut Random,
) {
    let index = random.draw_index(list.len() + 1);
    let is_removal = index < list.len() && random.draw_bool(0.6);
    if is_removal {
        list.remove(index);
    }
    if list.len() < max_length && (!is_removal || random.draw_bool(0.4)) {
        list.insert(index, draw(random));
    }
}

fn mutate_steps(steps: &mut Vec<Step>, random: &mut Random) {
    let index = random.draw_index(steps.len() + 1);
    match steps.get_mut(index) {
        Some(Step::Order(ordering)) if random.draw_bool(0.8) => mutate_ordering(ordering, random),
        Some(Step::Wait { duration_ms }) if random.draw_bool(0.8) => {
            *duration_ms = *duration_ms * random.draw_range(80..=125) / 100
        }
        _ => mutate_list(steps, MAX_LIST_LENGTH, draw_step, random),
    }
}

pub fn mutate_strategy(strategy: &mut Strategy, random: &mut Random) {
    let term_index = random.draw_index(strategy.terms.len().max(1));
    match (random.draw_index(10), strategy.terms.get_mut(term_index)) {
        (0..=2, _) => mutate_list(&mut strategy.tactics, MAX_LIST_LENGTH, draw_tactic, random),
        (3, Some(term)) => term.bases = draw_bases(random),
        (4..=6, Some(term)) => mutate_steps(&mut term.opening, random),
        (7..=8, Some(term)) => mutate_steps(&mut term.cycle, random),
        _ => mutate_list(&mut strategy.terms, MAX_TERM_COUNT, draw_term, random),
    }
}
