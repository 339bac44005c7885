//! The structure that `docs/architecture.md` describes, checked on the source text.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// The modules that own their tables and state, from the lowest upward. All others are above them.
const LAYERS: [&str; 5] = ["rows", "row_cache", "events", "groups", "outbox"];

/// What only a `Platform` may use.
const SYSTEM_INTERFACES: [&str; 9] = [
    "std::fs",
    "std::net",
    "std::os",
    "std::process",
    "thread::spawn",
    "thread::sleep",
    "thread::Builder",
    "Instant",
    "SystemTime::now",
];

/// The code of each module without its comments and unit tests, by a path such as `events::buckets`.
type Modules = BTreeMap<String, String>;

fn read_modules(crate_name: &str) -> Modules {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(crate_name).join("src");
    let (mut modules, mut paths) = (Modules::new(), vec![root.clone()]);
    while let Some(path) = paths.pop() {
        if let Ok(entries) = path.read_dir() {
            paths.extend(entries.map(|entry| entry.expect("the entry is readable").path()));
        } else if path.extension().is_some_and(|it| it == "rs") && !path.ends_with("tests.rs") {
            let text = std::fs::read_to_string(&path).expect("the source is readable");
            let lines = text.lines().take_while(|line| *line != "mod tests {");
            let code = Vec::from_iter(lines.filter(|line| !line.trim().starts_with("//")));
            let name = path.strip_prefix(&root).expect("it is below the root").with_extension("");
            let name = name.to_string_lossy().trim_end_matches("/mod").replace('/', "::");
            modules.insert(name, code.join("\n"));
        }
    }
    modules
}

fn find_layer(module: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| module.split("::").next() == Some(layer))
}

fn is_within(module: &str, ancestor: &str) -> bool {
    format!("{module}::").starts_with(&format!("{ancestor}::"))
}

/// Lists the modules that `module` names through `crate::` or `super::`. The root is `lib`.
fn list_imports<'a>(modules: &'a Modules, module: &str) -> BTreeSet<&'a str> {
    let parent = module.rsplit_once("::").map_or(String::new(), |(it, _)| format!("{it}::"));
    let words = modules[module].split(|it: char| !it.is_alphanumeric() && !"_:".contains(it));
    let paths = words.filter_map(|word| match word.split_once("::")? {
        ("crate", path) => Some(path.to_owned()),
        ("super", path) => Some(format!("{parent}{path}")),
        _ => None,
    });
    let find_module = |path: String| modules.keys().rfind(|name| is_within(&path, name));
    paths.map(|path| find_module(path).map_or("lib", String::as_str)).collect()
}

/// Lists the words that follow one of the SQL `keywords`.
fn list_tables<'a>(code: &'a str, keywords: &[&str]) -> BTreeSet<&'a str> {
    let starts = keywords.iter().flat_map(|keyword| code.split(keyword).skip(1));
    let names = starts.filter(|rest| rest.starts_with(char::is_whitespace)).filter_map(|rest| {
        rest.trim_start().split(|it: char| !it.is_ascii_lowercase() && it != '_').next()
    });
    names.filter(|name| !name.is_empty()).collect()
}

#[test]
fn no_layer_imports_a_higher_module() {
    let modules = read_modules("hoska-core");
    assert!(LAYERS.iter().all(|layer| modules.contains_key(*layer)));
    for module in modules.keys().filter(|module| find_layer(module).is_some()) {
        for import in list_imports(&modules, module) {
            let is_allowed = find_layer(import).is_some_and(|it| Some(it) <= find_layer(module));
            assert!(is_allowed, "{module} imports {import}, which is above it");
        }
    }
}

#[test]
fn imports_within_the_layers_form_no_cycle() {
    let modules = read_modules("hoska-core");
    let mut remaining = BTreeSet::from_iter(modules.keys().filter(|it| find_layer(it).is_some()));
    let is_leaf = |module: &str, remaining: &BTreeSet<&String>| {
        let mut imports = list_imports(&modules, module).into_iter();
        imports.all(|import| import == module || !remaining.contains(&import.to_owned()))
    };
    while let Some(&leaf) = remaining.iter().find(|module| is_leaf(module, &remaining)) {
        remaining.remove(leaf);
    }
    assert!(remaining.is_empty(), "the imports of {remaining:?} contain a cycle");
}

#[test]
fn table_of_a_layer_has_one_writer_and_no_reader_outside_that_layer() {
    let modules = read_modules("hoska-core");
    let list_written = |code| list_tables(code, &["INTO", "UPDATE", "DELETE FROM"]);
    let mut table_count = 0;
    for (owner, code) in modules.iter().filter(|(module, _)| find_layer(module).is_some()) {
        for table in list_written(code) {
            table_count += 1;
            for (module, code) in modules.iter().filter(|(module, _)| *module != owner) {
                let is_owner = is_within(module, owner) || is_within(owner, module);
                assert!(
                    is_owner || !list_written(code).contains(table),
                    "{module} writes {table} of {owner}"
                );
                let is_reader = list_tables(code, &["FROM", "JOIN"]).contains(table);
                let may_read = find_layer(module) == find_layer(owner);
                assert!(may_read || !is_reader, "{module} reads {table} of {owner}");
            }
        }
    }
    assert!(table_count >= 28, "the search has found only {table_count} tables");
}

#[test]
fn device_reaches_the_system_only_through_its_platform() {
    for crate_name in ["hoska-base", "hoska-core", "hoska-gate", "hoska-store", "hoska-sync"] {
        for (module, code) in read_modules(crate_name) {
            let interface = SYSTEM_INTERFACES.iter().find(|interface| code.contains(*interface));
            assert_eq!(interface, None, "{crate_name} uses the system in {module}");
        }
    }
}
