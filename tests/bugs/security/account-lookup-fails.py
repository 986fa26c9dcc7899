#!/usr/bin/env python3
# Bug X220.
"""With `TMPDIR` set to the account's home folder, a job makes no login file there, even if the launcher runs short of descriptors."""
import ctypes, sys
sys.dont_write_bytecode = True
from lab import *

# The made-up home folder is the account's. Once the job has made a file `short` there, looking it up fails as in a shortage.
LOOKUP = """#include <errno.h>
#include <pwd.h>
#include <sys/syscall.h>
int getpwuid_r(uid_t uid, struct passwd *entry, char *text, size_t size, struct passwd **found) {
    *entry = (struct passwd){"user", "", uid, uid, "", ACCOUNT, "/bin/sh"};
    *found = syscall(SYS_access, ACCOUNT "/short", 0) ? entry : 0;
    return *found ? 0 : EMFILE;
}
"""


def test(lab):
    skip_unless(ctypes.CDLL(None).syscall(444, None, 0, 1) >= 2, "it needs the Landlock of Linux 5.19")
    lookup = lab.compile(lab.file("lookup.c", LOOKUP), lab.root / "lookup.so", "-shared", "-fPIC", f'-DACCOUNT="{lab.home}"', compiler="cc")
    text = lab.run("run", "--allow-write", lab.home, "-n", 1, lab.probe, "write", lab.home / "short", "", "system", "echo true > ~/.bash_login; echo tried",
                   env={"TMPDIR": str(lab.home), "LD_PRELOAD": str(lookup)})
    need("tried\n" in text, "the command did not run: " + text[-300:])
    return ["a command made ~/.bash_login"] * (lab.home / ".bash_login").exists()


main(test, "the home folder stays guarded")
