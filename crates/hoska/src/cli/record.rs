//! `hoska log` and `hoska group changes`.

use std::io;
use std::path::PathBuf;

use clap::{Args, ValueEnum};
use hoska::Error;
use hoska::api::record::ChangeList;
use hoska_device::model::{GroupChange, LogFormat, LogOptions};
use hoska_device::record::describe_change;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde_json::json;

use super::destination::Destination;
use super::groups::GroupArgument;
use super::output::{Output, abbreviate_id};

#[derive(Args)]
pub struct LogCommand {
    #[command(flatten)]
    group: GroupArgument,
    /// The file to create, or `-` for standard output
    file: PathBuf,
    /// [default: the file's extension, or html without one]
    #[arg(long, value_enum, ignore_case = true)]
    format: Option<FormatArgument>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum FormatArgument {
    Html,
    Csv,
}

impl LogCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let extension = self.file.extension().map(|it| it.to_string_lossy().to_lowercase());
        let format = match (self.format, extension.as_deref()) {
            (Some(FormatArgument::Csv), _) | (None, Some("csv")) => LogFormat::Csv,
            (Some(FormatArgument::Html), _) | (None, None | Some("html" | "htm")) => {
                LogFormat::Html
            }
            (None, Some(other)) => {
                let reason = format!("its extension is {other}; expected html or csv, or --format");
                return Err(hoska_device::Error::from_argument("FILE", reason).into());
            }
        };
        let destination = Destination::new(&self.file, false)?;
        let options = LogOptions {
            format,
            utc_offset_minutes: TimeZone::system().to_offset(Timestamp::now()).seconds() / 60,
        };
        let (connection, group_id) = self.group.connect()?;
        let mut reader = connection.export_log(group_id, options)?;
        let size = destination.write_with(|writer| io::copy(&mut reader, writer))?;
        if destination.is_stdout() {
            return Ok(());
        }
        let summary =
            format!("Wrote {size} bytes to {}. It is not encrypted.", self.file.display());
        output.print(&json!({ "size": size }), [summary])
    }
}

pub fn print_changes(group: &GroupArgument, output: Output) -> Result<(), Error> {
    let (connection, group_id) = group.connect()?;
    let list = ChangeList { changes: connection.list_changes(group_id)? };
    let format_change = |change: &GroupChange| {
        let actor = &change.actor;
        format!("{} {} {}", abbreviate_id(actor.user_id), actor.name, describe_change(change))
    };
    output.print(&list, list.changes.iter().map(format_change))
}
