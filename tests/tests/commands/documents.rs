//! The commands in the documents work.

use std::fs;
use std::path::Path;
use std::time::Duration;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;
use holdfast_testbed::wait::PATIENCE;

/// The lines of the code blocks that are marked as being in `language`.
fn code(document: &str, language: &str) -> String {
    let text = fs::read_to_string(programs::repository().join(document)).unwrap();
    let blocks = text.split("```").skip(1).step_by(2);
    blocks.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

/// Runs the `sh` blocks of a document in one shell, with an installation made by `make install`'s script.
#[test]
fn the_tutorial_works_from_start_to_end() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let dist = Path::new(&programs::shipped("holdfast")).ancestors().nth(2).unwrap().to_owned();
    let mut install = site.command(&site.desk, programs::repository().join("scripts/install.sh").to_str().unwrap());
    site.start("install", install.arg(dist).arg(site.path("prefix"))).finish().succeeded();

    let mut shell = site.command(&site.desk, "bash");
    shell.args(["-eux", "-o", "pipefail", "-c", &code("docs/tutorial.md", "sh")]).env_remove("HOLDFAST_TOKEN_FILE");
    shell.env("PATH", format!("{0}/bin:{0}/lib/holdfast/bin:/usr/bin:/bin", site.path("prefix").display()));
    // `run`, `chaos` and `check` print nothing until the last has ended. The 12 s are for check's unprotected run.
    let outcome = site.start("tutorial", &mut shell).finish_within(PATIENCE + Duration::from_secs(12)).succeeded();
    assert!(outcome.stdout.contains("Safe to run") && outcome.stderr.contains("is lost, with rank"));
    assert!(fs::read_to_string(site.path("work/holdfast-report.html")).unwrap().contains("<svg"));
}

/// Commands that need other machines cannot be run, but they can be held against `--help`.
#[test]
fn every_option_that_is_shown_exists() {
    let mut seen = 0;
    let folders = ["docs", "deploy"].map(|folder| programs::repository().join(folder));
    for file in folders.iter().flat_map(walkdir::WalkDir::new).flatten() {
        let text = fs::read_to_string(file.path()).unwrap_or_default().replace("\\\n", " ");
        for (at, _) in text.match_indices("holdfast ").filter(|(at, _)| text[..*at].ends_with([' ', '\n', '`', '/'])) {
            let mut words = text[at..].split(['\n', '`', '|', ';', '#']).next().unwrap().split_whitespace().skip(1);
            let Some(verb) = words.next().filter(|verb| verb.bytes().all(|it| it.is_ascii_lowercase())) else {
                continue;
            };
            let help =
                std::process::Command::new(programs::shipped("holdfast")).args([verb, "--help"]).output().unwrap();
            assert!(help.status.success(), "{}: there is no `holdfast {verb}`", file.path().display());
            let help = String::from_utf8(help.stdout).unwrap();
            let ours = words.take_while(|word| *word != "ocean" && !word.starts_with("./"));
            for option in ours.filter(|word| word.starts_with("--")) {
                let is_known = help.split_whitespace().any(|word| word == option);
                assert!(is_known, "{}: `holdfast {verb}` has no {option}", file.path().display());
                seen += 1;
            }
        }
    }
    assert!(seen > 30, "only {seen} options were found");
}
