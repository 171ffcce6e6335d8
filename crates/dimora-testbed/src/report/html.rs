//! The report as one self-contained HTML file, without scripts.

use super::plot::{Marker, Series, render_plot};
use super::{ClusterSample, Report, Second};

const STYLE: &str = "body{font:14px system-ui,sans-serif;max-width:920px;margin:2em auto;padding:0 1em;color:#222}\
h2{font-size:16px;margin:1.6em 0 .2em}p{margin:.2em 0}span{margin-right:1.2em}\
pre{background:#f5f5f5;padding:1em;white-space:pre-wrap}\
svg text{font-size:11px;fill:#666}polyline{fill:none;stroke-width:1.8}.grid{stroke:#e4e4e4}\
.event{stroke:#888;stroke-dasharray:3 3}.replacement{stroke:#111;stroke-width:1.5}\
td,th{text-align:left;padding:.15em 2em .15em 0}";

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

fn list_markers(report: &Report) -> Vec<Marker> {
    let events = report.events.iter().map(|event| Marker {
        at_s: event.at_s,
        label: format!("{} {:?}", event.kind, event.nodes),
        class: "event",
    });
    let replacements = report.replacements.iter().map(|replacement| Marker {
        at_s: replacement.at_s,
        label: replacement.to_string(),
        class: "replacement",
    });
    events.chain(replacements).collect()
}

pub fn render_html(title: &str, report: &Report) -> String {
    let build_series = |name: &str, get: &dyn Fn(&Second) -> f64| Series {
        name: name.to_owned(),
        values: report.timeline.iter().map(get).collect(),
    };
    let build_instance_series = |get: fn(&ClusterSample) -> &Vec<u64>| -> Vec<Series> {
        let count = report
            .timeline
            .iter()
            .map(|it| get(&it.cluster).len())
            .max()
            .unwrap_or(0);
        let build_instance = |index: usize| {
            let name = if index == 0 {
                "master".to_owned()
            } else {
                format!("backup {index}")
            };
            build_series(&name, &|it| {
                get(&it.cluster)
                    .get(index)
                    .map_or(0.0, |value| *value as f64)
            })
        };
        (0..count).map(build_instance).collect()
    };
    let markers = list_markers(report);
    let plots = [
        (
            "Ordered transfers per second",
            build_instance_series(|it| &it.instance_transfers_per_s),
        ),
        (
            "Lag behind the fastest instance, ms",
            build_instance_series(|it| &it.instance_lag_ms),
        ),
        (
            "Saved transfers per second",
            vec![build_series("saved", &|it| it.saved as f64)],
        ),
        (
            "Latency, ms",
            vec![
                build_series("max", &|it| it.max_ms),
                build_series("p99", &|it| it.p99_ms),
            ],
        ),
        (
            "Memory, MiB",
            vec![build_series("largest node", &|it| it.cluster.max_rss_mib)],
        ),
    ];
    let plots: String = plots
        .iter()
        .map(|(name, series)| render_plot(name, series, &markers))
        .collect();
    let banks = report
        .worst_banks
        .iter()
        .map(|it| vec![it.rank.to_string(), it.max_wait_ms.to_string()]);
    let banks = render_table("Worst-served banks", &["rank", "longest wait, ms"], banks);
    let events = report.events.iter();
    let events = events.map(|it| {
        vec![
            format!("{:.2}", it.at_s),
            it.kind.clone(),
            format!("{:?}", it.nodes),
        ]
    });
    let events = render_table("Events", &["time, s", "kind", "nodes"], events);
    let (title, summary) = (escape_text(title), escape_text(&report.to_string()));
    format!(
        "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\"><title>{title}</title>\
         <style>{STYLE}</style><h1>{title}</h1><pre>{summary}</pre>\
         <p>Dashed lines are events, and solid lines are replacements.</p>{plots}{banks}{events}</html>\n"
    )
}
