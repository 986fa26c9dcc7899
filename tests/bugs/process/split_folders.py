"""A pool whose machines each have their own `/var/tmp` and `/dev/shm`, and programs whose ranks and children use those."""
import re

from harness import Job, Pool, fresh
from short_models import model

HELPERS = r"""
#include <dirent.h>
#include <sys/mman.h>
#include <sys/stat.h>
char name[99], other[199], line[999];
long child(const char *command) {
    sprintf(line, "F=%s; %s", name, command);
    FILE *pipe = popen(line, "r");
    long total = sum(pipe);
    return pclose(pipe) ? -1 : total;
}
long total(const char *path) { FILE *file = fopen(path, "r"); long all = file ? sum(file) : -1; if (file) fclose(file); return all; }
char *in(const char *entry) { sprintf(other, "%s/%s", name, entry); return other; }
int count(void) { DIR *folder = opendir(name); int all = -2; while (readdir(folder)) all++; closedir(folder); return all; }
#define CASE(it) if (!strcmp(argv[1], it))
"""


def split_pool(folder):
    return Pool(folder, machines=3, slots=1, setup=lambda _: "mount -t tmpfs own /var/tmp; mount -t tmpfs own /dev/shm")


def split_model(folder, body):
    """The `body` sets `found`, which each rank prints. `name` is a pattern for `mkstemp`."""
    return model(folder, f'long found = 0; strcpy(name, "/var/tmp/splitXXXXXX"); {body} printf("%ld\\n", found);', HELPERS)


def judge_cases(folder, body, may_stop=False):
    """Runs each case of the `body` in turn, with a new empty file. Its one rank must find 10."""
    program, pool, wrong = split_model(folder, f"close(mkstemp(name)); {body} unlink(name);"), split_pool(folder), []
    for case in re.findall(r'CASE\("(\w+)"\)', body):
        job = Job(fresh(folder, case), "-n", 1, program, case, pool=pool)
        outcome = job.wait(), job.stdout
        if outcome != (0, "10\n") and not (may_stop and outcome == (1, "") and "cannot read" in job.stderr):
            wrong.append(f"{case}: {outcome}: {job.stderr.strip()[-300:]}")
    return not wrong, "; ".join(wrong) or "no job is wrong"
