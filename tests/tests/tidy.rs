//! The repository keeps the habits of CONTRIBUTING.md that no lint can.

use std::fs;
use std::path::{Path, PathBuf};

use holdfast_testbed::programs::repository;
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

const LINES_MAX: usize = 500;

/// The files with this ending, but for those that builds and fuzzers leave.
fn files(ending: &str) -> Vec<PathBuf> {
    let is_ours = |entry: &walkdir::DirEntry| {
        entry.depth() == 0 || ![".git", "build", "corpus", "dist", "target"].iter().any(|it| entry.file_name() == *it)
    };
    let all = walkdir::WalkDir::new(repository()).into_iter().filter_entry(is_ours).map(|it| it.unwrap().into_path());
    let found: Vec<_> = all.filter(|path| path.extension().is_some_and(|it| it == ending)).collect();
    assert!(!found.is_empty(), "there is no .{ending} file");
    found
}

fn markdown(file: &Path) -> Vec<Event<'static>> {
    Parser::new_ext(&fs::read_to_string(file).unwrap(), Options::ENABLE_TABLES).map(Event::into_static).collect()
}

/// What a link may have after its `#`.
fn anchors(file: &Path) -> Vec<String> {
    let (mut anchors, mut text) = (Vec::new(), String::new());
    for event in markdown(file) {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(words) | Event::Code(words) => text += &words.to_lowercase().replace(' ', "-"),
            Event::End(TagEnd::Heading(_)) => {
                anchors.push(text.replace(|it: char| !it.is_alphanumeric() && it != '-', ""))
            }
            _ => {}
        }
    }
    anchors
}

#[test]
fn no_module_outgrows_its_limit() {
    for file in files("rs") {
        let lines = fs::read_to_string(&file).unwrap().lines().count();
        assert!(lines < LINES_MAX, "{} has {lines} lines; give one of its ideas a module", file.display());
    }
}

#[test]
fn every_link_leads_somewhere() {
    for file in files("md") {
        for event in markdown(&file) {
            let Event::Start(Tag::Link { dest_url: link, .. } | Tag::Image { dest_url: link, .. }) = event else {
                continue;
            };
            let (path, anchor) = link.split_once('#').unwrap_or((&link, ""));
            let target = if path.is_empty() { file.clone() } else { file.with_file_name(path) };
            let is_there = target.exists() && (anchor.is_empty() || anchors(&target).iter().any(|it| it == anchor));
            assert!(is_there || link.contains("://"), "{}: {link} leads nowhere", file.display());
        }
    }
}

#[test]
fn the_architecture_names_files_that_exist() {
    let mut seen = 0;
    for event in markdown(&repository().join("ARCHITECTURE.md")) {
        let Event::Code(path) = event else { continue };
        if path.contains('/') || path.ends_with(".rs") {
            let is_there =
                ["", "crates", "crates/protocol/src"].iter().any(|it| repository().join(it).join(&*path).exists());
            assert!(is_there, "there is no {path}");
            seen += 1;
        }
    }
    assert!(seen > 20, "only {seen} paths were found");
}

#[test]
fn crates_import_only_those_below_them_in_the_architecture() {
    let text = fs::read_to_string(repository().join("ARCHITECTURE.md")).unwrap();
    let listed: Vec<_> = text.lines().filter_map(|line| line.strip_prefix("    crates/")?.split(' ').next()).collect();
    for folder in fs::read_dir(repository().join("crates")).unwrap().map(Result::unwrap) {
        let name = folder.file_name().into_string().unwrap();
        let place = listed.iter().position(|it| *it == name).unwrap_or_else(|| panic!("{name} is not listed"));
        let manifest = fs::read_to_string(folder.path().join("Cargo.toml")).unwrap();
        for used in manifest.split("path = \"../").skip(1).filter_map(|rest| rest.split('"').next()) {
            assert!(listed[place + 1..].contains(&used), "{name} imports {used}, which is not below it");
        }
    }
}
