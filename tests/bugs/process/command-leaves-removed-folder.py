#!/usr/bin/env -S python3 -B
# Bug V210.
"""A command or child of a rank whose working directory has been removed must start in a removed folder, also after a kill."""
from file_runs import agree
from harness import main

LOOKS = "0 {0} getcwd; 0 {0} stat a - 1; 0 {0} cat ../a; 0 {0} cat ../../a; 0 {0} put new text 65; 0 {0} list .."
PAUSE = "0 rank flag 1; outside server await-size 1; outside pause 0; outside server flag 2; 0 rank await-size 2"
BOTH = f"{LOOKS.format('system')}; {LOOKS.format('fork')}"

main(lambda folder: agree(folder,
                          f"0 rank chdir e; 0 rank rename ../d ../e; {BOTH}; {PAUSE}; {BOTH}",
                          f"0 rank mkdir e/f; 0 rank chdir e/f; 0 rank remove ../f; 0 rank remove ../../e; {LOOKS.format('system')}"))
