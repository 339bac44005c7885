//! A log as one page, which has no script and loads nothing.

use hoska_base::model::{GroupDetails, Location};
use jiff::tz::Offset;

use super::rows::{Row, format_offset};

const HEAD: &str = r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 15px/1.4 system-ui, sans-serif; margin: 24px auto; max-width: 960px; padding: 0 12px }
table { border-collapse: collapse; table-layout: fixed; width: 100% }
th, td { border-top: 1px solid #ccc; overflow: hidden; overflow-wrap: anywhere; padding: 6px 8px; text-align: start; vertical-align: top }
th:not(:last-child) { width: 21% }
td p { margin: 0; unicode-bidi: plaintext; white-space: pre-wrap }
small, .change { color: #53666f }
small { display: block }
.change { background: #f3f6f7 }
.urgent { background: #fff0ee }
strong { color: #b9261c }
:target { outline: 2px solid #0b6b6f }
</style>
"#;
const SCOPE: &str = "It has what one member's device could read, so nothing from before that member \
    was added. Times are by the authors' clocks, and changes of the group have none.";
/// A file without it is truncated.
const END: &str = "</table>\n<p>End of the log.</p>\n</html>\n";

pub(super) fn format_header(group: &GroupDetails, offset: Offset, notes: &[String]) -> String {
    let summary = &group.summary;
    let name = match summary.direct {
        true => Vec::from_iter(group.members.iter().map(|it| it.name.as_str())).join(", "),
        false => summary.name.clone(),
    };
    let (name, zone) = (escape_text(&name), format_offset(offset));
    let notes = String::from_iter(notes.iter().map(|it| format!("<p><strong>{it}</strong></p>\n")));
    format!(
        "{HEAD}<title>{name}</title>\n<h1><bdi>{name}</bdi></h1>\n\
         <p>This is the log of the Hoska group {:.12}. {SCOPE}</p>\n{notes}\
         <table>\n<tr><th>Time ({zone})<th>Who<th>What\n",
        summary.group_id.to_string()
    )
}

pub(super) fn append_rows(output: &mut String, rows: &[Row], is_last: bool) {
    for row in rows {
        let Row { time, kind, author_id, .. } = row;
        let id = row.event_id.filter(|_| *kind != "change").map(|id| format!(" id=\"{id}\""));
        let (id, name) = (id.unwrap_or_default(), escape_text(&row.author_name));
        *output += &format!(
            "<tr class=\"{kind}\"{id}><td>{time}<td><bdi>{name}</bdi><small>{author_id}</small><td>"
        );
        let parts = [
            (*kind == "urgent").then(|| "<strong>Urgent</strong>".to_owned()),
            row.parent.map(|id| format!("<small><a href=\"#{id}\">In reply to</a></small>")),
            Some(format!("<p>{}</p>", escape_text(&row.text))),
            (!row.file.is_empty())
                .then(|| format!("<small>File: <bdi>{}</bdi></small>", escape_text(&row.file))),
            row.location.map(|Location { latitude, longitude, .. }| {
                format!("<small>Location: {latitude}, {longitude}</small>")
            }),
        ];
        output.extend(parts.into_iter().flatten());
        output.extend(row.remarks.iter().map(|it| format!("<small>{}</small>", escape_text(it))));
        output.push('\n');
    }
    output.extend(is_last.then_some(END));
}

/// The result is safe as the content of an element. No attribute has users' text.
fn escape_text(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
