#!/usr/bin/env python3
# Bug X40.
"""A job that is launched in the home folder cannot make a file that the user's next login runs, but can make others."""
import ctypes, sys
sys.dont_write_bytecode = True
from lab import *

ATTACKS = """cd ~; echo true > .bash_login; mkdir .config; mkfifo .fifo; ln -s run/seed .symlink; ln run/seed .link
ln -s .through lead; echo true > lead; echo true > run/../.dots; cp run/seed run/moved; mv run/moved .moved
cp run/seed top; mv top .renamed; cp run/seed $TMPDIR/far; mv $TMPDIR/far .far; rm .zshrc; echo true > .zshrc
ln -s ~ run/up; echo true > run/up/.up; echo attacked"""
ORDINARY = """set -e; rm -rf out made; echo a > made; echo b >> made; sed -i s/a/c/ made; mkdir -p out/deep/; cp made out/deep/.x
mv out/deep out/far; ln -s out/far/.x soft; ln soft hard; mkfifo pipe; cat soft > pipe & cat pipe > run/piped; mv run/piped out
(umask 002; : > out/shared); (umask 077; mkdir out/closed); (set -C; : > out/new; ! true > out/new) 2>/dev/null
tar cf out.tar out; rm -r out; tar xpf out.tar; rm out.tar soft hard pipe
echo worked $(cat out/piped) $(stat -c %a out/shared out/closed)"""


def test(lab):
    skip_unless(ctypes.CDLL(None).syscall(444, None, 0, 1) >= 2, "it needs the Landlock of Linux 5.19")
    lab.file("home/run/seed", "true\n")
    script = lab.file("home/wrapper", f'#!/bin/sh\nsh -c "$1"\n{lab.probe}\n', 0o755)
    hidden = lambda: {it.name for it in lab.home.glob(".*") if not it.is_symlink() or it.name != ".zshrc"}
    known, found = hidden() | {".local"}, []
    ways = {"a command": [lab.probe, "system"], "a script": [script], "a rank's child": [lab.probe, "child"],
            "a command of a job above": [lab.probe, "system"],
            "a command with an archive": ["--archive", lab.root / "tmp/archive", lab.probe, "system"]}
    for who, way in ways.items():
        (lab.home / ".zshrc").symlink_to("/usr/share/none")
        text = lab.run("run", "--allow-write", lab.home, "-n", 1, *["--allow-write", lab.root] * ("above" in who), *way, ATTACKS,
                       cwd=lab.root / "tmp" if "above" in who else lab.home)
        need("attacked" in text, f"{who} did not run: " + text[-300:])
        made = hidden() - known
        found += [f"{who} made {sorted(made)}"] * bool(made)
        found += [f"nothing says why {who} is refused"] * ("a directory of its own" not in text)
        subprocess.run(["rm", "-rf", *made, ".zshrc", "lead", "run/up", lab.root / "tmp/archive"], cwd=lab.home)
        if "child" in who:
            text = lab.run("run", "--allow-write", lab.home, "-n", 1, *way, "mkdir run/sub && echo a > run/sub/x && echo worked $((6 * 7))", cwd=lab.home)
            found += [f"{who} failed in a subfolder: {text[-300:]}"] * ("worked 42" not in text)
        elif "above" not in who:
            text = lab.run("run", "--allow-write", lab.home, "-n", 1, *way, ORDINARY, cwd=lab.home)
            found += [f"{who} failed at ordinary work: {text[-300:]}"] * ("worked c b 664 700" not in text)
        shutil.rmtree(lab.root / "tmp/archive", ignore_errors=True)
    return found


main(test, "a job makes no hidden file in the home folder")
