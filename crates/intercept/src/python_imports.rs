//! Whether a script's Python will start MPI through modules of its own. If that is not seen, it runs up to `MPI_Init` twice.
//!
//! Only imports that are not indented count, since no condition guards them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

pub(crate) fn lead_to_mpi(arguments: &[Vec<u8>]) -> bool {
    let Some((folder, mut pending)) = main_module(arguments) else { return false };
    let search_path = std::env::var_os("PYTHONPATH");
    let roots = Vec::from_iter([folder].into_iter().chain(search_path.iter().flat_map(std::env::split_paths)));
    let mut seen = BTreeSet::new();
    while let Some(file) = pending.pop() {
        if !file.is_file() || !seen.insert(file.clone()) {
            continue;
        }
        for module in imports(&std::fs::read_to_string(&file).unwrap_or_default()) {
            let name = module.trim_start_matches('.');
            match module.len() - name.len() {
                0 if name == "mpi4py.MPI" => return true,
                0 => pending.extend(
                    roots.iter().map(|root| files_of(root, name)).find(|it| !it.is_empty()).unwrap_or_default(),
                ),
                dots => pending.extend(file.ancestors().nth(dots).into_iter().flat_map(|root| files_of(root, name))),
            }
        }
    }
    false
}

/// The first folder of the search path, and the files that Python runs.
fn main_module(arguments: &[Vec<u8>]) -> Option<(PathBuf, Vec<PathBuf>)> {
    let mut words = arguments.iter().map(|it| String::from_utf8_lossy(it));
    loop {
        match &*words.next()? {
            "-c" | "-" => return None,
            "-m" => return Some((".".into(), files_of(Path::new("."), &format!("{}.__main__", words.next()?)))),
            "-W" | "-X" => _ = words.next(),
            option if option.starts_with('-') => {}
            script => return std::fs::canonicalize(script).ok().and_then(|it| Some((it.parent()?.into(), vec![it]))),
        }
    }
}

/// Those of a module, and of the packages above it.
fn files_of(root: &Path, module: &str) -> Vec<PathBuf> {
    let mut path = root.to_owned();
    let candidates = module.split('.').flat_map(|part| {
        path.push(part);
        [path.join("__init__.py"), path.with_extension("py")]
    });
    candidates.filter(|it| it.is_file()).collect()
}

/// The names of what may be modules. Strings in triple quotes often hold examples.
fn imports(source: &str) -> Vec<String> {
    let code = source.split("\"\"\"").step_by(2).flat_map(|it| it.split("'''").step_by(2));
    let names = |list: &str| {
        Vec::from_iter(list.split([',', '(', ')']).filter_map(|it| it.split_whitespace().next().map(String::from)))
    };
    let mut found = Vec::new();
    for statement in code.flat_map(str::lines).filter_map(|line| line.split(['#', ';']).next()) {
        if let Some(list) = statement.strip_prefix("import ") {
            found.extend(names(list));
        } else if let Some((package, list)) = statement.strip_prefix("from ").and_then(|it| it.split_once(" import ")) {
            let dot = if package.ends_with('.') { "" } else { "." };
            found.extend(names(list).iter().map(|name| format!("{package}{dot}{name}")).chain([package.into()]));
        }
    }
    found
}
