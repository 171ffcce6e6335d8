//! A line plot over time, as inline SVG.

const WIDTH: f64 = 920.0;
const HEIGHT: f64 = 220.0;
const LEFT: f64 = 70.0;
const TOP: f64 = 22.0;
const BOTTOM: f64 = HEIGHT - 24.0;
const RIGHT: f64 = WIDTH - 20.0;
const COLORS: [&str; 6] = [
    "#d1495b", "#00798c", "#edae49", "#30638e", "#66a182", "#8d6a9f",
];

/// One value per second.
pub(super) struct Series {
    pub name: String,
    pub values: Vec<f64>,
}

/// A vertical line. `label` and `class` must be free of markup.
pub(super) struct Marker {
    pub at_s: f64,
    pub label: String,
    pub class: &'static str,
}

/// Returns the smallest step of the form 1, 2 or 5 times a power of ten that divides `max` into
/// at most `count` parts.
fn choose_step(max: f64, count: f64) -> f64 {
    let minimum = (max / count).max(1.0);
    let power = 10f64.powf(minimum.log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|it| it * power)
        .find(|it| *it >= minimum)
        .unwrap_or(10.0 * power)
}

fn list_ticks(max: f64, step: f64) -> impl Iterator<Item = f64> {
    (0..=(max / step) as u32).map(move |index| f64::from(index) * step)
}

pub(super) fn render_plot(title: &str, series: &[Series], markers: &[Marker]) -> String {
    let max_s = series.iter().map(|it| it.values.len()).fold(1, usize::max) as f64;
    let peak = series
        .iter()
        .flat_map(|it| &it.values)
        .copied()
        .fold(1.0, f64::max);
    let value_step = choose_step(peak, 5.0);
    let max_value = (peak / value_step).ceil() * value_step;
    let get_x = |time_s: f64| LEFT + (RIGHT - LEFT) * time_s / max_s;
    let get_y = |value: f64| BOTTOM - (BOTTOM - TOP) * value / max_value;

    let (mut legend, mut shapes) = (String::new(), String::new());
    for value in list_ticks(max_value, value_step) {
        let (x, y) = (LEFT - 8.0, get_y(value));
        shapes += &format!(r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#);
        shapes += &format!(r#"<text x="{x}" y="{y:.1}" dy="4" text-anchor="end">{value}</text>"#);
    }
    for time_s in list_ticks(max_s, choose_step(max_s, 12.0)) {
        let (x, y) = (get_x(time_s), HEIGHT - 6.0);
        shapes += &format!(r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{time_s} s</text>"#);
    }
    // The first series is drawn last, so that it stays visible where the lines coincide.
    for (index, Series { name, values }) in series.iter().enumerate().rev() {
        let color = COLORS[index % COLORS.len()];
        let format_point = |(second, value): (usize, &f64)| {
            format!("{:.1},{:.1} ", get_x(second as f64 + 0.5), get_y(*value))
        };
        let points: String = values.iter().enumerate().map(format_point).collect();
        shapes += &format!(r#"<polyline stroke="{color}" points="{points}"/>"#);
        legend.insert_str(
            0,
            &format!(r#"<span style="color:{color}">&#9632; {name}</span>"#),
        );
    }
    for Marker { at_s, label, class } in markers {
        let x = get_x(*at_s);
        shapes += &format!(
            r#"<path class="{class}" d="M{x:.1} {TOP}V{BOTTOM}"><title>{label}</title></path>"#
        );
    }
    format!(
        r#"<h2>{title}</h2><p>{legend}</p><svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{title}">{shapes}</svg>"#
    )
}
