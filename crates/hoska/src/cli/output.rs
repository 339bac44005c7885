//! Everything that commands print. Other users' text cannot control the terminal through it.

use std::fmt::{self, Display, Write as _};
use std::io::{self, IsTerminal, Write as _};

use hoska::{Error, ErrorBody, ErrorCode};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use super::bidirectional::isolate_directions;
use super::logging::LogWriter;

/// Prints results as text or as JSON.
#[derive(Clone, Copy)]
pub struct Output {
    is_json: bool,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json }
    }

    pub fn is_json(self) -> bool {
        self.is_json
    }

    /// Prints `value` as one line of JSON, or else `lines`.
    pub fn print(
        self,
        value: &impl Serialize,
        lines: impl IntoIterator<Item: Display>,
    ) -> Result<(), Error> {
        write_stdout(self.format(value, lines)?.as_bytes())
    }

    /// Returns what [`Self::print`] prints.
    pub fn format(
        self,
        value: &impl Serialize,
        lines: impl IntoIterator<Item: Display>,
    ) -> Result<String, Error> {
        Ok(if self.is_json { format_json(value)? + "\n" } else { format_lines(lines) })
    }

    /// Prints a remark for a person to standard error, unless the output is JSON.
    pub fn print_note(self, note: impl Display) {
        if !self.is_json {
            write_stderr(&format_line(note, io::stderr().is_terminal()));
        }
    }

    pub fn print_error(self, error: Error) {
        if !self.is_json {
            self.print_note(format_args!("error: {error}"));
        } else if let Ok(json) = format_json(&ErrorBody { error }) {
            write_stderr(&json);
        }
    }

    /// Starts a progress bar on standard error. It is hidden unless that is a terminal.
    pub fn start_progress(self, length: Option<u64>, template: &str) -> ProgressBar {
        if self.is_json {
            return ProgressBar::hidden();
        }
        let style = ProgressStyle::with_template(template).expect("templates are literals");
        let bar = length.map_or_else(ProgressBar::no_length, ProgressBar::new);
        bar.with_style(style).with_finish(ProgressFinish::AndClear)
    }
}

/// Prints each item as exactly one line, whatever characters it has.
pub fn print_lines(lines: impl IntoIterator<Item: Display>) -> Result<(), Error> {
    write_stdout(format_lines(lines).as_bytes())
}

fn format_lines(lines: impl IntoIterator<Item: Display>) -> String {
    let is_terminal = io::stdout().is_terminal();
    lines.into_iter().map(|line| format_line(line, is_terminal) + "\n").collect()
}

pub fn print_json(value: &impl Serialize) -> Result<(), Error> {
    write_stdout((format_json(value)? + "\n").as_bytes())
}

/// Exits the process if the reader has closed the pipe, as `head` does.
pub fn write_stdout(bytes: &[u8]) -> Result<(), Error> {
    match io::stdout().write_all(bytes) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(0),
        result => Ok(result?),
    }
}

/// Formats a unit variant by its name in the API.
pub fn format_variant(variant: &impl Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().to_owned()
}

/// Formats the first digits of an ID, which commands accept in place of all of it.
pub fn abbreviate_id(id: impl Display) -> impl Display {
    fmt::from_fn(move |formatter| write!(formatter, "{:.12}", id.to_string()))
}

fn write_stderr(line: &str) {
    // There is nowhere to report a failure of standard error.
    let _ = LogWriter.write_all(format!("{line}\n").as_bytes());
}

/// Control characters, line separators, and the characters that reorder the rest of a line.
fn is_unsafe(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// A program that reads the output gets no characters that the text lacks, except for escapes.
fn format_line(text: impl Display, is_terminal: bool) -> String {
    let text = escape_text(text);
    if is_terminal { isolate_directions(&text).into_owned() } else { text }
}

fn escape_text(text: impl Display) -> String {
    replace_unsafe(text.to_string(), |output, character| output.extend(character.escape_default()))
}

/// JSON requires escapes only below U+0020. The other unsafe characters occur only inside strings,
/// where an escape has the same value.
pub fn format_json(value: &impl Serialize) -> Result<String, Error> {
    let json = serde_json::to_string(value).map_err(|it| Error::new(ErrorCode::Internal, it))?;
    Ok(replace_unsafe(json, |output, character| {
        let _ = write!(output, "\\u{:04x}", u32::from(character));
    }))
}

fn replace_unsafe(text: String, write_escape: impl Fn(&mut String, char)) -> String {
    // Without an early exit, the compiler vectorizes this check for printable ASCII.
    if text.bytes().fold(true, |is_safe, byte| is_safe & matches!(byte, b' '..=b'~')) {
        return text;
    }
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        if is_unsafe(character) {
            write_escape(&mut output, character);
        } else {
            output.push(character);
        }
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE_TEXT: &str = "a\u{1b}[2J\u{9b}31m\r\n\u{7f}\u{202e}水";

    #[test]
    fn text_has_no_control_characters() {
        assert_eq!(escape_text(HOSTILE_TEXT), r"a\u{1b}[2J\u{9b}31m\r\n\u{7f}\u{202e}水");
    }

    #[test]
    fn json_has_no_control_characters_and_keeps_its_value() {
        let json = format_json(&HOSTILE_TEXT).unwrap();
        assert!(!json.contains(is_unsafe), "{json}");
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), HOSTILE_TEXT);
    }
}
