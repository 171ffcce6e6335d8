//! A line plot over time, as inline SVG, with a labelled line for each marker.

const WIDTH: f64 = 920.0;
const PLOT_HEIGHT: f64 = 170.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 24.0;

/// Labels are in an 11 px monospace font.
const CHARACTER_WIDTH: f64 = 6.8;
const LABEL_ROW_HEIGHT: f64 = 15.0;
/// A marker that finds no room in these rows has only its line and its tooltip.
const MAX_LABEL_ROW_COUNT: usize = 12;

/// Each series has a dash pattern of its own, so that none differs by colour alone.
const STROKES: [(&str, &str); 6] = [
    ("#b8324a", "none"),
    ("#00798c", "8 3"),
    ("#a36a00", "2 3"),
    ("#30638e", "10 3 2 3"),
    ("#3f7d5c", "4 4"),
    ("#7a5591", "14 6"),
];

/// One value per second. A second without a measurement is a gap in the line.
pub(super) struct Series {
    pub name: String,
    pub values: Vec<Option<f64>>,
}

/// A vertical line. No field may contain markup.
pub(super) struct Marker {
    pub at_s: f64,
    pub label: String,
    pub tooltip: String,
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

/// The horizontal spans that labels occupy, by row.
#[derive(Default)]
struct LabelRows(Vec<Vec<(f64, f64)>>);

impl LabelRows {
    /// Returns the left edge and the first free row for `label`, which starts at `x` if it fits.
    fn allocate(&mut self, label: &str, x: f64) -> Option<(f64, usize)> {
        let width = (label.chars().count() + 1) as f64 * CHARACTER_WIDTH;
        let left = if x + width > WIDTH { x - width } else { x };
        let is_free = |spans: &Vec<(f64, f64)>| {
            (spans.iter()).all(|(start, end)| *end <= left || left + width <= *start)
        };
        let row = self.0.iter().position(is_free).unwrap_or(self.0.len());
        if row == MAX_LABEL_ROW_COUNT {
            return None;
        }
        self.0.resize(self.0.len().max(row + 1), Vec::new());
        self.0[row].push((left, left + width));
        Some((left, row))
    }
}

/// The plot area starts at y = 0, and the labels are above it. Earlier markers get a label first.
fn render_markers(markers: &[Marker], get_x: impl Fn(f64) -> f64) -> (String, usize) {
    let (mut lines, mut labels, mut rows) = (String::new(), String::new(), LabelRows::default());
    for marker in markers {
        let Marker {
            label,
            tooltip,
            class,
            ..
        } = marker;
        let (x, mut top) = (get_x(marker.at_s).min(RIGHT), 0.0);
        if let Some((left, row)) = rows.allocate(label, x) {
            let (left, baseline) = (left + 3.0, -12.0 - row as f64 * LABEL_ROW_HEIGHT);
            labels +=
                &format!(r#"<text class="label" x="{left:.1}" y="{baseline}">{label}</text>"#);
            top = baseline - 9.0;
        }
        lines += &format!(
            r#"<path class="{class}" d="M{x:.1} {top}V{PLOT_HEIGHT}"><title>{tooltip}</title></path>"#
        );
    }
    (lines + &labels, rows.0.len())
}

pub(super) fn render_plot(title: &str, series: &[Series], markers: &[Marker]) -> String {
    let max_s = series.iter().map(|it| it.values.len()).fold(1, usize::max) as f64;
    let values = series.iter().flat_map(|it| &it.values).flatten();
    let peak = values.copied().fold(1.0, f64::max);
    let value_step = choose_step(peak, 5.0);
    let max_value = (peak / value_step).ceil() * value_step;
    let get_x = |time_s: f64| LEFT + (RIGHT - LEFT) * time_s / max_s;
    let get_y = |value: f64| PLOT_HEIGHT * (1.0 - value / max_value);

    let (mut legend, mut shapes) = (String::new(), String::new());
    for value in list_ticks(max_value, value_step) {
        let (x, y) = (LEFT - 8.0, get_y(value));
        shapes += &format!(r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#);
        shapes += &format!(r#"<text x="{x}" y="{y:.1}" dy="4" text-anchor="end">{value}</text>"#);
    }
    for time_s in list_ticks(max_s, choose_step(max_s, 12.0)) {
        let (x, y) = (get_x(time_s), PLOT_HEIGHT + 20.0);
        shapes += &format!(r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{time_s} s</text>"#);
    }
    // The first series is drawn last, so that it stays visible where the lines coincide.
    for (index, Series { name, values }) in series.iter().enumerate().rev() {
        let (color, dashes) = STROKES[index % STROKES.len()];
        let stroke = format!(r#"stroke="{color}" stroke-dasharray="{dashes}""#);
        let format_point = |(second, value): (usize, &Option<f64>)| {
            value.map(|it| format!("{:.1},{:.1} ", get_x(second as f64 + 0.5), get_y(it)))
        };
        let points: Vec<_> = values.iter().enumerate().map(format_point).collect();
        for run in points.split(Option::is_none).filter(|run| !run.is_empty()) {
            let points: String = run.iter().flatten().map(String::as_str).collect();
            shapes += &format!(r#"<polyline {stroke} points="{points}"/>"#);
        }
        let sample =
            format!(r#"<svg width="30" height="8"><polyline {stroke} points="0,4 30,4"/></svg>"#);
        legend.insert_str(0, &format!("<span>{sample} {name}</span> "));
    }
    let (markers, row_count) = render_markers(markers, get_x);
    let header_height = 12.0 + row_count as f64 * LABEL_ROW_HEIGHT;
    let height = header_height + PLOT_HEIGHT + 26.0;
    format!(
        r#"<h2>{title}</h2><p>{legend}</p><div class="scroll"><svg class="plot" viewBox="0 -{header_height} {WIDTH} {height}" role="img" aria-label="{title}">{shapes}{markers}</svg></div>"#
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_without_a_measurement_is_a_gap() {
        let series = Series {
            name: "rate".to_owned(),
            values: vec![Some(5.0), Some(5.0), None, None, Some(5.0), Some(5.0)],
        };
        let svg = render_plot("title", &[series], &[]);
        let (_legend, plot) = svg.split_once("class=\"plot\"").unwrap();
        assert_eq!(plot.matches("<polyline").count(), 2);
    }

    #[test]
    fn close_labels_get_different_rows() {
        let mut rows = LabelRows::default();
        let mut get_row = |x| rows.allocate("censor 0", x).map(|(_, row)| row);
        assert_eq!(
            [100.0, 110.0, 400.0].map(&mut get_row),
            [Some(0), Some(1), Some(0)]
        );
    }
}
