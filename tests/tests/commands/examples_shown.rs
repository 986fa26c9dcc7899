//! Every command in a code block of the user's documents is run, on a small scale.

use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;

/// A code block with a line that begins so is one of commands.
const COMMANDS: [&str; 7] = ["holdfast ", "make ", "mkdir ", "mpi", "etcdctl ", "bench/run ", "tar "];

/// What stands for the documents' machines, folders and sizes here.
const STAND_INS: [(&str, &str); 18] = [
    ("A,B,C", "$POOL"),
    (" a:7400", " $POOL"),
    ("head:7400", "$POOL"),
    ("HOST:", "127.0.0.1:"),
    ("DATA_DIR", "m1"),
    ("192.0.2.7", "127.0.0.7"),
    ("/var/lib/holdfast", "$PWD/lib$BASHPID"),
    ("/shared/", "$PWD/"),
    ("/opt", "$PWD/opt"),
    ("args...", "steady"),
    ("-n 1024", "-n 4"),
    ("-n 16000", "-n 4"),
    ("--min-machines 32", "--min-machines 3"),
    ("--slots 16", "--slots 16 --name $1"),
    ("1010", "3"),
    ("--profile main --steps 2000", "--profile small --steps 100"),
    ("--profile main --steps 100", "--profile small --steps 10"),
    ("SECONDS", "10"),
];

/// `make demo` and `make test` are what run the tests, so they are only read.
const PRELUDE: &str = r#"
make() {
  case $1 in
    dist) ln -sfn "$DIST" dist ;;
    tarball) command make -C "$REPOSITORY" --old-file=dist tarball; cp "$REPOSITORY/build/holdfast.tar.gz" . ;;
    *) command make -C "$REPOSITORY" --dry-run "$@" > /dev/null ;;
  esac
}
bench/run() { "$BENCH" "$@"; }
POOL=127.0.0.1:7400,127.0.0.2:7400,127.0.0.3:7400
agents() {
  for m; do holdfast agent --name m$m --listen 127.0.0.$m:7400 --join $POOL --data-dir m$m & agent[m]=$!; done
}
await() { until "$@" > /dev/null; do sleep 0.1; done; }
machines() { [ "$(holdfast status --json --pool $POOL | grep -o '"coordinator": *true' | wc -l)" = "$1" ]; }
pool() { agents 1 2 3; holdfast init --pool $POOL; await machines 3; }
"#;

/// What each document takes for granted. A line `> TEXT` is its next command, which must begin with that text, and
/// a line `>` alone any that follow in that block. Commands that are left over come last.
fn setting(document: &str) -> &'static str {
    match document {
        "README.md" => "cp fickle model\n> make demo\n>\n> make dist\n>\nagents 1 2 3\n(\n> holdfast agent\n) &",
        "docs/tutorial.md" => {
            "> make dist\n>\ncp logbook model; pool\n(\n> holdfast agent\n) &\nawait machines 4\n> holdfast run
            touch stop; holdfast attach --pool $POOL 1 | grep 'rank 3 step 0'"
        }
        "docs/archive.md" => {
            "cp logbook model; pool\n(\n> holdfast run\n) > first &\nawait test -f run7/generation-1/index
            holdfast cancel --pool $POOL 1; wait $! || touch stop"
        }
        "docs/coordinators.md" => {
            "pool; kill -KILL ${agent[2]} ${agent[3]}; await sh -c \"holdfast status --json --pool $POOL | grep 'majority.: *false'\"\n> holdfast rebuild\nawait machines 1"
        }
        "docs/children.md" => {
            "cp empty model; touch namelist; { echo '#!/bin/sh'; cat; } > job <<'END'\n> mkdir\n>\nEND
            chmod +x job; holdfast run -n 2 ./job; test -e log.1"
        }
        "docs/recipes.md" => {
            "cp empty model; pool; holdfast use $POOL\n> mkdir member1\n>\nholdfast attach member3; rm model; cp logbook model
            \ntouch stop\n> mkdir\n>\n> holdfast use\n>\nholdfast attach tides"
        }
        "docs/thousand-machines.md" => {
            "> make tarball\n>\nmkdir opt; cat > agent.sh <<'END'\n> tar\n>\nEND\ncat > launch.sh <<'END'\n> tar\n>\nEND
            for m in 1 2 3; do mkdir -p $m/opt; cp holdfast.tar.gz pool.token $m; (cd $m; exec bash -e ../agent.sh 127.0.0.$m $POOL) & done
            for m in 1 2 3; do await compgen -G $m/lib*/scratch; done; bash -e launch.sh $POOL; touch losses"
        }
        _ => "",
    }
}

/// The blocks of commands, without prompts and comments. The tutorial's `sh` blocks have a test of their own.
fn blocks(document: &str) -> Vec<Vec<String>> {
    let text = fs::read_to_string(programs::repository().join(document)).unwrap().replace("\\\n", "");
    let mut blocks = Vec::new();
    for (index, part) in text.split("```").enumerate() {
        match part.split_once('\n') {
            _ if index % 2 == 0 => blocks.extend(part.split("\n\n").filter(|block| block.starts_with("    "))),
            Some(("sh", _)) if document == "docs/tutorial.md" => {}
            fenced => blocks.extend(fenced.map(|(_, block)| block)),
        }
    }
    let command = |line: &str| {
        let line = line.trim().trim_start_matches("$ ").split("  # ").next().unwrap();
        STAND_INS.iter().fold(line.to_owned(), |line, (shown, here)| line.replace(shown, here))
    };
    let blocks = blocks.into_iter().map(|block| block.lines().map(command).collect::<Vec<_>>());
    blocks.filter(|block| block.iter().any(|line| COMMANDS.iter().any(|start| line.starts_with(start)))).collect()
}

fn script(document: &str, mut blocks: Vec<Vec<String>>) -> String {
    let mut script = vec![PRELUDE.to_owned()];
    for line in setting(document).lines() {
        if line == ">" {
            script.append(&mut blocks[0]);
        } else if let Some(start) = line.strip_prefix("> ") {
            blocks.retain(|block| !block.is_empty());
            assert!(
                blocks[0][0].starts_with(start),
                "{document} shows `{}` where `{start}` was expected",
                blocks[0][0]
            );
            script.push(blocks[0].remove(0));
        } else {
            script.push(line.into());
        }
    }
    script.extend(blocks.concat());
    script.join("\n")
}

fn run(document: &str, script: &str) {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    for source in ["tests/programs/fickle.c", "tests/programs/logbook.c", "bench/empty.c"] {
        programs::compile(source, &site.path("work"));
    }
    let dist = programs::shipped("holdfast").replace("/bin/holdfast", "");
    let bench = std::env::current_exe().unwrap().parent().unwrap().with_file_name("holdfast-bench");
    let mut shell = site.command(&site.desk, "bash");
    shell.args(["-eux", "-o", "pipefail", "-c", script]).env("PATH", format!("{dist}/bin:/usr/bin:/bin"));
    shell.env("DIST", dist).env("BENCH", bench).env("REPOSITORY", programs::repository());
    let outcome = site.start("document", &mut shell).finish();
    assert_eq!(outcome.code, Some(0), "a command of {document} failed:\n{}", outcome.stderr);
}

#[test]
fn every_command_that_the_documents_show_works() {
    let root = programs::repository();
    let files =
        ["README.md", "docs", "deploy", "examples"].into_iter().flat_map(|it| walkdir::WalkDir::new(root.join(it)));
    let names = files.flatten().map(|file| file.path().strip_prefix(root).unwrap().display().to_string());
    let documents = names.filter(|name| name.ends_with(".md")).map(|name| (blocks(&name), name));
    let documents: Vec<_> = documents.filter(|(blocks, _)| !blocks.is_empty()).collect();
    assert!(documents.len() >= 7, "only {documents:?} were found");
    std::thread::scope(|scope| {
        for (blocks, name) in documents {
            scope.spawn(move || run(&name, &script(&name, blocks)));
        }
    });
}
