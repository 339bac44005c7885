//! The structure that `docs/architecture.md` describes, checked on the source text.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// The top-level modules, from the lowest upward. Those of one layer never import each other.
const LAYERS: &[&[&str]] = &[
    &["arguments", "environment", "row_cache", "rows", "suspensions"],
    &["sync_clock"],
    &["events"],
    &["groups"],
    &["outbox"],
    &["memory"],
    &["transaction"],
    &["copies", "members"],
    &["notices"],
    &["tasks"],
    &["permits"],
    &["history"],
    &["logs"],
    &["standing"],
    &["processors"],
    &["authoring"],
    &["identity", "membership", "messages"],
    &["ingest", "search"],
    &["queries", "work"],
    &["engine"],
    &["device_core"],
    &["lib"],
];

/// The first word of the name of a query.
const QUERY_VERBS: [&str; 12] = [
    "awaits", "can", "count", "describe", "find", "get", "has", "is", "lacks", "list", "may",
    "needs",
];

/// The SQL keywords that precede the name of a table that is written.
const WRITE_KEYWORDS: [&str; 3] = ["INTO", "UPDATE", "DELETE FROM"];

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

fn get_top_module(module: &str) -> &str {
    module.split("::").next().unwrap_or(module)
}

fn get_layer(module: &str) -> usize {
    let index = LAYERS.iter().position(|layer| layer.contains(&get_top_module(module)));
    index.unwrap_or_else(|| panic!("{module} is not in LAYERS"))
}

fn is_within(module: &str, ancestor: &str) -> bool {
    format!("{module}::").starts_with(&format!("{ancestor}::"))
}

/// Lists the modules that `module` names through `crate::` or `super::`. The root is `lib`.
fn list_imports<'a>(modules: &'a Modules, module: &str) -> BTreeSet<&'a str> {
    let parent = module.rsplit_once("::").map_or(String::new(), |(it, _)| format!("{it}::"));
    let is_separator = |it: char| !it.is_alphanumeric() && !"_:".contains(it);
    let mut paths = Vec::new();
    for (before, word, after) in list_words(&modules[module]) {
        let prefix = match word {
            "crate" => "",
            "super" => &parent,
            _ => continue,
        };
        let Some(rest) = after.strip_prefix("::").filter(|_| !before.ends_with(':')) else {
            continue;
        };
        let (path, rest) = rest.split_at(rest.find(is_separator).unwrap_or(rest.len()));
        let list = rest.strip_prefix('{').and_then(|list| list.split(';').next()).unwrap_or(" ");
        assert!(!list.contains('{'), "{module} has a nested import, which this test cannot read");
        let names = list.trim_end_matches([' ', '\n', ',', '}']).split(',').map(str::trim);
        paths.extend(names.map(|name| format!("{prefix}{path}{name}")));
    }
    let find_module = |path: String| modules.keys().rfind(|name| is_within(&path, name));
    paths.into_iter().map(|path| find_module(path).map_or("lib", String::as_str)).collect()
}

/// Lists the words that follow one of the SQL `keywords`.
fn list_tables<'a>(code: &'a str, keywords: &[&str]) -> BTreeSet<&'a str> {
    let starts = keywords.iter().flat_map(|keyword| code.split(keyword).skip(1));
    let names = starts.filter(|rest| rest.starts_with(char::is_whitespace)).filter_map(|rest| {
        rest.trim_start().split(|it: char| !it.is_ascii_lowercase() && it != '_').next()
    });
    names.filter(|name| !name.is_empty()).collect()
}

/// Splits `code` into its identifiers, each with the text before it and the text after it.
fn list_words(code: &str) -> Vec<(&str, &str, &str)> {
    let is_separator = |it: char| !it.is_alphanumeric() && it != '_';
    let words = code.split(is_separator).filter(|word| !word.is_empty());
    let locate = |word: &str| word.as_ptr().addr() - code.as_ptr().addr();
    words.map(|word| (&code[..locate(word)], word, &code[locate(word) + word.len()..])).collect()
}

/// Lists the name and the text of each function in `code`, which rustfmt has indented.
fn list_functions(code: &str) -> Vec<(&str, &str)> {
    let words = list_words(code).into_iter().filter(|(before, ..)| before.ends_with("fn "));
    let functions = words.filter_map(|(before, name, after)| {
        let line = before.rsplit('\n').next()?;
        let indentation = &line[..line.len() - line.trim_start().len()];
        Some((name, after.split_once(&format!("\n{indentation}}}"))?.0))
    });
    functions.collect()
}

#[test]
fn module_imports_only_lower_layers() {
    let modules = read_modules("hoska-core");
    for module in modules.keys() {
        for import in list_imports(&modules, module) {
            let is_allowed = get_layer(import) < get_layer(module)
                || get_top_module(import) == get_top_module(module);
            assert!(is_allowed, "{module} imports {import}, which is not below it");
        }
    }
}

#[test]
fn imports_form_no_cycle() {
    let modules = read_modules("hoska-core");
    let imports =
        BTreeMap::from_iter(modules.keys().map(|it| (it.as_str(), list_imports(&modules, it))));
    let mut remaining = BTreeSet::from_iter(modules.keys());
    let is_leaf = |module: &str, remaining: &BTreeSet<&String>| {
        imports[module]
            .iter()
            .all(|&import| import == module || !remaining.contains(&import.to_owned()))
    };
    while let Some(&leaf) = remaining.iter().find(|module| is_leaf(module, &remaining)) {
        remaining.remove(leaf);
    }
    assert!(remaining.is_empty(), "the imports of {remaining:?} contain a cycle");
}

#[test]
fn methods_of_a_type_are_within_its_module() {
    let modules = read_modules("hoska-core");
    let mut block_count = 0;
    // The constructors that select a platform are together, so that one attribute omits them.
    for (module, code) in modules.iter().filter(|(module, _)| *module != "engine::native") {
        let headers = code.lines().filter(|it| it.starts_with("impl") && !it.contains(" for "));
        for header in headers {
            let name = header.split_once("> ").filter(|_| header.starts_with("impl<"));
            let name = list_words(name.map_or(&header["impl".len()..], |it| it.1))[0].1;
            let defines_type = |code: &String| {
                list_words(code).iter().any(|(before, word, _)| {
                    *word == name && (before.ends_with("struct ") || before.ends_with("enum "))
                })
            };
            let mut owners = modules.iter().filter(|(owner, _)| is_within(module, owner));
            assert!(owners.any(|(_, code)| defines_type(code)), "{module} extends {name}");
            block_count += 1;
        }
    }
    assert!(block_count >= 50, "the search has found only {block_count} impl blocks");
}

#[test]
fn owner_of_state_has_no_public_field() {
    let modules = read_modules("hoska-core");
    let fields = modules["transaction"].lines().filter(|it| it.starts_with("    pub "));
    let types = fields.filter_map(|field| field.split_once(": ")).flat_map(|it| list_words(it.1));
    let mut owner_count = 0;
    // These two are the inputs of a transaction.
    for (_, name, _) in types.filter(|it| !["CallMode", "Environment"].contains(&it.1)) {
        let headers = [" {", "<"].map(|suffix| format!("struct {name}{suffix}"));
        let find_body = |code| headers.iter().find_map(|header| str::split_once(code, header));
        for (_, rest) in modules.values().filter_map(|code| find_body(code)) {
            let fields = rest.split("\n\n").next().unwrap_or(rest);
            assert!(!fields.contains("\n    pub"), "{name} has a public field");
            owner_count += 1;
        }
    }
    assert!(owner_count >= 20, "the search has found only {owner_count} owners");
}

#[test]
fn table_has_one_writer_and_no_reader_outside_its_layer() {
    let modules = read_modules("hoska-core");
    let list_written = |code| list_tables(code, &WRITE_KEYWORDS);
    let mut table_count = 0;
    for (owner, code) in &modules {
        for table in list_written(code) {
            table_count += 1;
            for (module, code) in modules.iter().filter(|(module, _)| *module != owner) {
                let is_owner = is_within(module, owner) || is_within(owner, module);
                assert!(
                    is_owner || !list_written(code).contains(table),
                    "{module} writes {table} of {owner}"
                );
                let is_reader = list_tables(code, &["FROM", "JOIN", " IN"]).contains(table);
                let may_read = get_top_module(module) == get_top_module(owner);
                assert!(may_read || !is_reader, "{module} reads {table} of {owner}");
            }
        }
    }
    assert!(table_count >= 85, "the search has found only {table_count} tables");
}

/// A function writes if it has such SQL, or calls one that writes. Calls are resolved by name, and a
/// name of several functions counts only if all of them write.
#[test]
fn query_never_writes() {
    let modules = read_modules("hoska-core");
    // The methods of `Engine` run a transaction, which ends with the tasks that are due.
    let mut modules = Vec::from_iter(modules.iter());
    modules.retain(|(module, _)| get_layer(module) < get_layer("engine"));
    let mut functions = BTreeMap::<&str, Vec<&str>>::new();
    let gate_modules = read_modules("hoska-gate");
    for code in modules.iter().map(|(_, code)| *code).chain(gate_modules.values()) {
        for (name, body) in list_functions(code) {
            functions.entry(name).or_default().push(body);
        }
    }
    // These maintain caches: one writes rows back, and one stores which candidate secret is valid.
    functions.retain(|name, _| !["flush", "find_secret"].contains(name));
    // The cause of each is SQL, or the function that it calls.
    let mut writers = BTreeMap::<&str, &str>::new();
    loop {
        let find_cause = |body| {
            let mut words = list_words(body).into_iter();
            let call = words.find(|(before, name, after)| {
                // Many other types have methods such as `push`.
                let is_distinct = name.contains('_')
                    || before.ends_with("gate.")
                    || !before.ends_with(['.', ':']);
                is_distinct && after.starts_with('(') && writers.contains_key(name)
            });
            let has_sql =
                !list_tables(body, &WRITE_KEYWORDS).is_empty() || body.contains(".execute(");
            has_sql.then_some("SQL").or(call.map(|it| it.1))
        };
        let remaining = functions.iter().filter(|(name, _)| !writers.contains_key(*name));
        let found = Vec::from_iter(remaining.filter_map(|(name, bodies)| {
            let causes: Option<Vec<_>> = bodies.iter().map(|body| find_cause(body)).collect();
            Some((*name, causes?[0]))
        }));
        if found.is_empty() {
            break;
        }
        writers.extend(found);
    }
    assert!(writers.len() >= 300, "the search has found only {} writers", writers.len());
    writers.retain(|name, _| QUERY_VERBS.iter().any(|verb| name.starts_with(&format!("{verb}_"))));
    assert!(writers.is_empty(), "queries write, each through its value: {writers:?}");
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
