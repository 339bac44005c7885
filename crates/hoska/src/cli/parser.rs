//! Parses the arguments of every command as people type them.

use std::any::TypeId;
use std::ffi::OsStr;
use std::str::FromStr;

use clap::error::ErrorKind;
use clap::{Arg, ArgAction, ArgMatches, Command, Parser};
use hoska_device::model::{EventId, OperationId, UserId};
use hoska_device::text::parse_value;

use super::output::Output;

/// Like [`Parser::parse`], but numbers and IDs go through [`parse_value`], and text such as
/// "-5 degrees" is a value. A mistyped option is still an error, and is never sent as a message.
pub fn parse_arguments<Arguments: Parser>() -> Arguments {
    let command = map_arguments(Arguments::command(), accept_typed_value);
    let result = command.clone().try_get_matches().or_else(|error| {
        match map_arguments(command.clone(), accept_hyphen).try_get_matches() {
            // `-hurry` starts with `-h`, and printing the help would report a success.
            Ok(matches) if has_option_as_value(&matches) && !error.use_stderr() => {
                let message =
                    "unexpected argument that starts with `-`; put `--` before such a text";
                Err(command.clone().error(ErrorKind::UnknownArgument, message))
            }
            Ok(matches) if has_option_as_value(&matches) => Err(error),
            result => result,
        }
    });
    let result = result.and_then(|matches| Arguments::from_arg_matches(&matches));
    result.unwrap_or_else(|error| exit_with_error(&error))
}

/// The arguments have not been parsed, so this looks for `--json` itself.
fn exit_with_error(error: &clap::Error) -> ! {
    let mut options = std::env::args_os().take_while(|argument| argument != "--");
    if !(error.use_stderr() && options.any(|argument| argument == "--json")) {
        error.exit();
    }
    let text = error.to_string();
    let cause = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    Output::new(true).print_error(hoska::Error::invalid_argument(cause));
    std::process::exit(error.exit_code());
}

fn map_arguments(command: Command, map: fn(Arg) -> Arg) -> Command {
    command.mut_args(map).mut_subcommands(|subcommand| map_arguments(subcommand, map))
}

fn accept_typed_value(argument: Arg) -> Arg {
    fn replace_parser<T>(argument: Arg) -> Arg
    where
        T: FromStr<Err: std::error::Error + Send + Sync> + Clone + Send + Sync + 'static,
    {
        if has_type::<T>(&argument) { argument.value_parser(parse_value::<T>) } else { argument }
    }
    let replacements = [
        replace_parser::<u16>,
        replace_parser::<u32>,
        replace_parser::<u64>,
        replace_parser::<usize>,
        replace_parser::<EventId>,
        replace_parser::<OperationId>,
        replace_parser::<UserId>,
    ];
    replacements.into_iter().fold(argument, |argument, replace| replace(argument))
}

/// A list of positional values is excluded, because it would take the options after it too.
fn accept_hyphen(argument: Arg) -> Arg {
    let is_list = argument.is_positional() && matches!(argument.get_action(), ArgAction::Append);
    if argument.get_action().takes_values() && has_type::<String>(&argument) && !is_list {
        return argument.allow_hyphen_values(true);
    }
    argument
}

fn has_type<T: 'static>(argument: &Arg) -> bool {
    argument.get_value_parser().type_id() == TypeId::of::<T>()
}

fn has_option_as_value(matches: &ArgMatches) -> bool {
    let values = matches.ids().filter_map(|id| matches.try_get_raw(id.as_str()).ok()?);
    values.flatten().any(has_option_syntax)
        || matches.subcommand().is_some_and(|(_, matches)| has_option_as_value(matches))
}

fn has_option_syntax(value: &OsStr) -> bool {
    let value = value.to_string_lossy();
    let name = value.split('=').next().unwrap_or_default();
    name.starts_with('-')
        && name.trim_start_matches('-').starts_with(|first: char| first.is_ascii_alphabetic())
        && !name.contains(char::is_whitespace)
}
