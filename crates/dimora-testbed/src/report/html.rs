//! The report as one self-contained HTML file, without scripts.

use dimora_types::ViewEndKind;

use super::plot::{Marker, Series, render_plot};
use super::{ClusterSample, FiredEvent, Report, Second};

const STYLE: &str = include_str!("style.css");

fn escape_text(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

fn render_table(title: &str, header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: String = rows
        .map(|cells| format!("<tr><td>{}", cells.join("<td>")))
        .collect();
    if rows.is_empty() {
        return rows;
    }
    format!(
        "<h2>{title}</h2><table><tr><th>{}{rows}</table>",
        header.join("<th>")
    )
}

fn render_verdict(report: &Report) -> String {
    let verdict = match report.violations.len() {
        0 => "<h1 class=\"passed\">Passed: no violation</h1>".to_owned(),
        1 => "<h1 class=\"failed\">Failed: 1 violation</h1>".to_owned(),
        count => format!("<h1 class=\"failed\">Failed: {count} violations</h1>"),
    };
    let violations = report.violations.iter();
    let items: String = violations
        .map(|violation| format!("<li>{}", escape_text(violation)))
        .collect();
    format!("{verdict}<ul>{items}</ul>")
}

fn format_nodes(event: &FiredEvent) -> String {
    let nodes: Vec<_> = event.nodes.iter().map(ToString::to_string).collect();
    nodes.join(", ")
}

fn list_markers(report: &Report) -> Vec<Marker> {
    let view_ends = report.list_view_ends().map(|(kind, end)| Marker {
        at_s: end.at_s,
        label: format!(
            "{} {} → {}",
            kind.as_str(),
            end.old_primary,
            end.new_primary
        ),
        tooltip: escape_text(&end.to_string()),
        class: if kind == ViewEndKind::Replacement {
            "replacement"
        } else {
            "handover"
        },
    });
    let events = report.events.iter().map(|event| Marker {
        at_s: event.at_s,
        label: match event.nodes.len() {
            0 => event.kind.clone(),
            1..=4 => format!("{} {}", event.kind, format_nodes(event)),
            count => format!("{} {count} nodes", event.kind),
        },
        tooltip: format!("{} {}", event.kind, format_nodes(event)),
        class: "event",
    });
    view_ends.chain(events).collect()
}

fn render_plots(report: &Report) -> String {
    let build_series = |name: &str, get: &dyn Fn(&Second) -> Option<f64>| Series {
        name: name.to_owned(),
        values: report.timeline.iter().map(get).collect(),
    };
    let build_instance_series = |get: fn(&ClusterSample) -> &Vec<u64>| -> Vec<Series> {
        let counts = report.timeline.iter().map(|it| get(&it.cluster).len());
        let build_instance = |index: usize| {
            let name = match index {
                0 => "master".to_owned(),
                _ => format!("backup {index}"),
            };
            build_series(&name, &|it| Some(*get(&it.cluster).get(index)? as f64))
        };
        (0..counts.max().unwrap_or(0)).map(build_instance).collect()
    };
    // No request has a latency of 0, so it means that none ended in that second.
    let keep_measured = |value: f64| (value > 0.0).then_some(value);
    let markers = list_markers(report);
    let plots = [
        (
            "Transfers per second",
            vec![
                build_series("saved", &|it| Some(it.saved as f64)),
                build_series("failed as overloaded", &|it| Some(it.refused as f64)),
            ],
        ),
        (
            "Latency, ms",
            vec![
                build_series("max", &|it| keep_measured(it.max_ms)),
                build_series("p99", &|it| keep_measured(it.p99_ms)),
            ],
        ),
        (
            "Ordered transfers per second, repeats included",
            build_instance_series(|it| &it.instance_transfers_per_s),
        ),
        (
            "Lag behind the fastest instance, ms",
            build_instance_series(|it| &it.instance_lag_ms),
        ),
        (
            "Memory, MiB",
            vec![build_series("largest node", &|it| {
                keep_measured(it.cluster.max_rss_mib)
            })],
        ),
    ];
    let plots = plots.iter();
    plots
        .map(|(name, series)| render_plot(name, series, &markers))
        .collect()
}

pub fn render_html(title: &str, report: &Report) -> String {
    let banks = report
        .worst_banks
        .iter()
        .map(|it| vec![it.rank.to_string(), it.max_wait_ms.to_string()]);
    let banks = render_table("Worst-served banks", &["rank", "longest wait, ms"], banks);
    let events = report.events.iter();
    let events =
        events.map(|it| vec![format!("{:.2}", it.at_s), it.kind.clone(), format_nodes(it)]);
    let events = render_table("Events", &["time, s", "kind", "nodes"], events);
    let (title, summary) = (escape_text(title), escape_text(&report.to_string()));
    let (verdict, plots) = (render_verdict(report), render_plots(report));
    format!(
        "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\">\
         <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\
         <title>{title}</title><style>{STYLE}</style>{verdict}<h2>Scenario {title}</h2>\
         <pre>{summary}</pre><p>Dashed vertical lines are events, and solid ones end a primary's \
         view. A gap in a curve means that nothing was measured.</p>{plots}{banks}{events}</html>\n"
    )
}
