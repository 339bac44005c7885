//! A report as one self-contained HTML page.

use super::Report;
use super::plot::{Plot, Series, escape_text};
use super::summary::WindowFigures;

const STYLE: &str = "body{font:15px/1.5 system-ui,sans-serif;max-width:60rem;margin:2rem auto;\
    padding:0 1rem;color:#1b1f24}th{text-align:left;vertical-align:top;padding-right:1rem;\
    white-space:nowrap}td{white-space:pre-wrap}tr+tr>*{border-top:1px solid #e3e6ea}\
    table{border-collapse:collapse;width:100%}svg{width:100%}pre{overflow:auto}";

pub fn render_page(report: &Report) -> String {
    let render_row = |(label, text): &(&str, String)| {
        format!("<tr><th>{label}</th><td>{}</td></tr>", escape_text(text))
    };
    let rows: String = report.list_rows().iter().map(render_row).collect();
    let render_plot = |plot: &Plot| format!("<h2>{}</h2>{}", plot.title, plot.render_svg());
    let plots = list_plots(report);
    let plots: String = plots.iter().filter(|plot| plot.has_points()).map(render_plot).collect();
    let name = escape_text(&report.scenario.name);
    let scenario = escape_text(&toml::to_string(&report.scenario).unwrap_or_default());
    format!(
        "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\"><title>{name}</title>\
         <meta name=\"viewport\" content=\"width=device-width\"><style>{STYLE}</style>\
         <h1>{name}</h1><table>{rows}</table>{plots}\
         <details><summary>Scenario</summary><pre>{scenario}</pre></details></html>\n"
    )
}

fn list_plots(report: &Report) -> [Plot; 3] {
    let scenario = &report.scenario;
    let build_series = |name: &str, get_value: fn(&WindowFigures) -> f64| {
        let get_point = |it: &WindowFigures| {
            (
                it.start_s.midpoint(scenario.duration_s.min(it.start_s + scenario.window_s)),
                get_value(it),
            )
        };
        Series {
            name: name.to_owned(),
            points: report.windows.iter().map(get_point).collect(),
            is_line: true,
        }
    };
    let faults = scenario.timeline.iter().map(|entry| {
        let action = serde_json::to_value(entry.action).unwrap_or_default();
        let end = entry.duration_s.map_or(entry.at_s, |duration_s| entry.at_s + duration_s);
        (entry.at_s..end, action["action"].as_str().unwrap_or_default().replace('_', " "))
    });
    let build_time_plot = |title, y_label, is_logarithmic, series| Plot {
        title,
        axis_labels: ["seconds since the start", y_label],
        min_x_extent: scenario.duration_s,
        is_logarithmic,
        series,
        marks: faults.clone().collect(),
    };
    let latency = vec![
        build_series("p50", |window| window.latency_ms.p50),
        build_series("p99", |window| window.latency_ms.p99),
        build_series("max", |window| window.latency_ms.max),
    ];
    let goodput = vec![
        build_series("saved", |window| window.saved_per_second),
        build_series("refused", |window| window.refused_per_second),
    ];
    [
        build_time_plot("Send-to-apply latency", "milliseconds", true, latency),
        build_time_plot("Saved and refused sends", "messages per second", false, goodput),
        build_catch_up_plot(report),
    ]
}

fn build_catch_up_plot(report: &Report) -> Plot {
    let mut series: Vec<_> = (report.catch_ups.iter())
        .map(|it| Series { name: it.link.clone(), points: it.samples.clone(), is_line: false })
        .collect();
    let link_times = series.iter().flat_map(|series| &series.points).map(|point| point.0);
    if let Some(longest) = link_times.max_by(f64::total_cmp) {
        let points = vec![(0.0, 2.0), (longest, 1.25 * longest + 2.0)];
        series.push(Series { name: "target".to_owned(), points, is_line: true });
    }
    Plot {
        title: "Catch-up against link time",
        axis_labels: ["seconds that the link needs for the backlog", "seconds to catch up"],
        min_x_extent: 0.01,
        is_logarithmic: false,
        series,
        marks: Vec::new(),
    }
}
