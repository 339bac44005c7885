//! Draws line and scatter plots as SVG.

use std::ops::Range;

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 340.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 35.0;
const BOTTOM: f64 = HEIGHT - 45.0;
const COLORS: [&str; 4] = ["#0072b2", "#d55e00", "#555555", "#009e73"];

pub struct Plot {
    pub title: &'static str,
    pub axis_labels: [&'static str; 2],
    /// The x axis goes from 0 to this value or to the last point.
    pub min_x_extent: f64,
    /// Applies to the y axis.
    pub is_logarithmic: bool,
    pub series: Vec<Series>,
    /// Labelled intervals of x.
    pub marks: Vec<(Range<f64>, String)>,
}

pub struct Series {
    pub name: String,
    /// An infinite y is drawn as ∞ at the top, and NaN is omitted.
    pub points: Vec<(f64, f64)>,
    pub is_line: bool,
}

struct Axis {
    ticks: Vec<f64>,
    is_logarithmic: bool,
    pixels: Range<f64>,
}

impl Plot {
    pub fn has_points(&self) -> bool {
        self.iter_points().any(|(_, y)| !y.is_nan())
    }

    pub fn render_svg(&self) -> String {
        let finite = self.iter_points().filter(|(_, y)| y.is_finite());
        let max_x = self.iter_points().map(|(x, _)| x).fold(self.min_x_extent, f64::max);
        let max_y = finite.clone().map(|(_, y)| y).fold(1.0, f64::max);
        let x_axis = Axis::build_linear(max_x, LEFT..RIGHT);
        let y_axis = if self.is_logarithmic {
            Axis::build_logarithmic(
                finite.map(|(_, y)| y).fold(max_y, f64::min),
                max_y,
                BOTTOM..TOP,
            )
        } else {
            Axis::build_linear(max_y, BOTTOM..TOP)
        };
        let mut elements = self.draw_axes(&x_axis, &y_axis);
        for (index, (interval, label)) in self.marks.iter().enumerate() {
            let [left, right] = [interval.start, interval.end].map(|x| x_axis.compute_pixel(x));
            let (width, height) = ((right - left).max(2.0), BOTTOM - TOP);
            elements.push(format!(
                r##"<rect x="{left:.1}" y="{TOP}" width="{width:.1}" height="{height}" fill="#e69f00" opacity=".2"/>"##
            ));
            let y = TOP + 14.0 * (1 + index % 4) as f64;
            elements.push(draw_text((left + 3.0, y), "start", "#7a5200", label));
        }
        for ((index, series), color) in self.series.iter().enumerate().zip(COLORS.iter().cycle()) {
            let legend = format!("● {}", series.name);
            elements.push(draw_text((LEFT + 110.0 * index as f64, 18.0), "start", color, &legend));
            elements.extend(series.draw(&x_axis, &y_axis, color));
        }
        format!(
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13" role="img"><title>{}</title>{}</svg>"#,
            self.title,
            elements.concat()
        )
    }

    fn iter_points(&self) -> impl Iterator<Item = (f64, f64)> + Clone {
        self.series.iter().flat_map(|series| series.points.iter().copied())
    }

    fn draw_axes(&self, x_axis: &Axis, y_axis: &Axis) -> Vec<String> {
        let format_tick = |tick: f64| ((tick * 1e6).round() / 1e6).to_string();
        let mut elements =
            vec![format!(r#"<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>"#)];
        for &tick in &y_axis.ticks {
            let y = y_axis.compute_pixel(tick);
            elements.push(format!(r##"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="#e3e6ea"/>"##));
            elements.push(draw_text((LEFT - 6.0, y + 4.0), "end", "#555", &format_tick(tick)));
        }
        for &tick in &x_axis.ticks {
            let position = (x_axis.compute_pixel(tick), BOTTOM + 18.0);
            elements.push(draw_text(position, "middle", "#555", &format_tick(tick)));
        }
        let [x_label, y_label] = self.axis_labels;
        elements.push(draw_text((LEFT.midpoint(RIGHT), HEIGHT - 6.0), "middle", "#555", x_label));
        let y_label = draw_text((-TOP.midpoint(BOTTOM), 14.0), "middle", "#555", y_label);
        elements.push(format!(r#"<g transform="rotate(-90)">{y_label}</g>"#));
        elements
    }
}

impl Series {
    fn draw(&self, x_axis: &Axis, y_axis: &Axis, color: &str) -> Vec<String> {
        let (mut elements, mut line) = (Vec::new(), Vec::new());
        for &(x, y) in self.points.iter().filter(|(_, y)| !y.is_nan()) {
            let (left, top) = (x_axis.compute_pixel(x), y_axis.compute_pixel(y));
            line.push(format!("{left:.1},{top:.1}"));
            elements.push(if y.is_finite() {
                format!(r#"<circle cx="{left:.1}" cy="{top:.1}" r="2.5" fill="{color}"/>"#)
            } else {
                draw_text((left, top - 2.0), "middle", color, "∞")
            });
        }
        if self.is_line {
            let points = line.join(" ");
            elements.push(format!(r#"<polyline points="{points}" fill="none" stroke="{color}"/>"#));
        }
        elements
    }
}

impl Axis {
    fn build_linear(max: f64, pixels: Range<f64>) -> Self {
        let magnitude = 10_f64.powf((max / 8.0).log10().floor());
        let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
        let step = steps.into_iter().find(|step| max / step <= 8.0).unwrap_or(10.0 * magnitude);
        let ticks = (0..=(max / step).ceil() as u32).map(|index| f64::from(index) * step).collect();
        Self { ticks, is_logarithmic: false, pixels }
    }

    fn build_logarithmic(min: f64, max: f64, pixels: Range<f64>) -> Self {
        let exponents = min.max(0.1).log10().floor() as i32..=max.log10().floor() as i32 + 1;
        let ticks = exponents.map(|exponent| 10_f64.powi(exponent)).collect();
        Self { ticks, is_logarithmic: true, pixels }
    }

    /// Returns the pixel of `value`, or of the nearer end if it is outside the axis.
    fn compute_pixel(&self, value: f64) -> f64 {
        let ends = [self.ticks[0], self.ticks[self.ticks.len() - 1], value];
        let [low, high, value] = if self.is_logarithmic { ends.map(f64::log10) } else { ends };
        let fraction = ((value - low) / (high - low)).clamp(0.0, 1.0);
        self.pixels.start + fraction * (self.pixels.end - self.pixels.start)
    }
}

fn draw_text((x, y): (f64, f64), anchor: &str, color: &str, text: &str) -> String {
    let text = escape_text(text);
    format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}" fill="{color}">{text}</text>"#)
}

/// Escapes `text` for the content of an HTML or SVG element.
pub fn escape_text(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
