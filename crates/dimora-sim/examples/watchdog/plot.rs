//! Plots the lag of the master and of the backups while the master orders at 0.75x.

use std::fmt::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use dimora_types::InstanceMeasurement;

use crate::attacks::CASES;
use crate::run::Sample;

const OBSERVER_INDEX: usize = 5;
const HISTORY_MS: u64 = 1000;
const ATTACK_MS: u64 = 4500;

fn scale_x(seconds: f64) -> f64 {
    70.0 + (seconds + HISTORY_MS as f64 / 1000.0) * 120.0
}

fn scale_y(milliseconds: u64) -> f64 {
    280.0 - milliseconds as f64 * 0.24
}

pub fn plot_throttle(seed: u64) -> Result<String> {
    let case = CASES
        .iter()
        .find(|case| case.name == "0.75x")
        .context("no 0.75x case")?;
    let (mut run, _) = case.start_attack(seed, HISTORY_MS)?;
    let attack_at = run.simulation.now();
    run.advance(ATTACK_MS)?;
    let get_x = |at: Duration| scale_x(at.as_secs_f64() - attack_at.as_secs_f64());
    let mut svg = String::from(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 760 330' font-family='sans-serif' font-size='13'>\n\
         <rect width='760' height='330' fill='white'/>\n\
         <text x='70' y='20' font-weight='bold'>Commit lag at one node while the master orders at 0.75x</text>\n\
         <text x='400' y='322' text-anchor='middle'>seconds from the start of the attack</text>\n",
    );
    for lag_ms in (0..=1000).step_by(250) {
        let y = scale_y(lag_ms);
        writeln!(
            svg,
            "<path d='M70 {y}H730' stroke='#ddd'/><text x='62' y='{}' text-anchor='end'>{lag_ms} ms</text>",
            y + 4.0
        )?;
    }
    for second in -1..=4 {
        writeln!(
            svg,
            "<text x='{}' y='300' text-anchor='middle'>{second}</text>",
            scale_x(f64::from(second))
        )?;
    }
    let record = run.simulation.record();
    let receipt = record
        .completions
        .iter()
        .find(|completion| completion.view.0 > 0)
        .context("no replacement")?;
    for (at, label) in [
        (attack_at, "attack"),
        (receipt.completed_at, "first receipt under the new primary"),
    ] {
        let x = get_x(at);
        writeln!(
            svg,
            "<path d='M{x:.0} 40V280' stroke='#555' stroke-dasharray='4'/><text x='{:.0}' y='54'>{label}</text>",
            x + 5.0
        )?;
    }
    type SelectLag = fn(&[InstanceMeasurement]) -> Option<u64>;
    let series: [(&str, &str, SelectLag); 2] = [
        ("master", "#c0392b", |instances| {
            Some(instances.first()?.lag_ms)
        }),
        ("slowest backup", "#2471a3", |instances| {
            instances.iter().skip(1).map(|backup| backup.lag_ms).max()
        }),
    ];
    for ((label, color, select_lag), y) in series.into_iter().zip([84, 102]) {
        let format_point = |sample: &Sample| {
            Some(format!(
                "{:.0},{:.0} ",
                get_x(sample.at),
                scale_y(select_lag(&sample.nodes[OBSERVER_INDEX])?)
            ))
        };
        let points: String = run
            .samples
            .iter()
            .flatten()
            .filter_map(format_point)
            .collect();
        writeln!(
            svg,
            "<polyline points='{points}' fill='none' stroke='{color}' stroke-width='2'/>"
        )?;
        writeln!(svg, "<text x='80' y='{y}' fill='{color}'>{label}</text>")?;
    }
    Ok(svg + "</svg>\n")
}
