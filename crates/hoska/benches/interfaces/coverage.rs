//! Compares what was timed with the OpenAPI document and the help text.

use hoska::api::build_openapi_document;

use crate::Result;
use crate::fixture::{BINARY, run_to_completion};

/// Fails unless each route and each command is the start of one of `timed_names`.
pub fn check_coverage(timed_names: &[String]) -> Result {
    let mut omitted = [list_routes()?, list_commands("hoska")?].concat();
    omitted.retain(|expected| {
        let mut suffixes = timed_names.iter().filter_map(|name| name.strip_prefix(expected));
        !suffixes.any(|suffix| suffix.is_empty() || suffix.starts_with([' ', '?']))
    });
    if omitted.is_empty() { Ok(()) } else { Err(format!("not timed: {omitted:?}").into()) }
}

fn list_routes() -> Result<Vec<String>> {
    let document = serde_json::to_value(build_openapi_document())?;
    let paths = document["paths"].as_object().ok_or("OpenAPI document has no paths")?;
    let routes = paths.iter().flat_map(|(path, methods)| {
        let methods = methods.as_object().into_iter().flatten();
        methods.map(move |(method, _)| format!("{} {path}", method.to_uppercase()))
    });
    Ok(routes.collect())
}

/// Lists the commands under `parent` that have no subcommands.
fn list_commands(parent: &str) -> Result<Vec<String>> {
    let mut command = std::process::Command::new(BINARY);
    let help = run_to_completion(command.args(parent.split(' ').skip(1)).arg("--help"))?;
    let section = help.lines().skip_while(|&line| line != "Commands:").skip(1);
    let names = section.map_while(|line| line.split_whitespace().next());
    let mut commands = Vec::new();
    for name in names.filter(|&name| name != "help") {
        commands.extend(list_commands(&format!("{parent} {name}"))?);
    }
    Ok(if commands.is_empty() { vec![parent.to_owned()] } else { commands })
}
