#!/usr/bin/env -S python3 -B
# Bug E44.
"""The job stops, and says why, where a rank cannot follow what a command does to one of its descriptors."""
from harness import Job, fresh, main
from short_models import model, script

LATER = "until [ -e go ]; do sleep .02; done"
READS = f'system("({LATER}; read x <&8; touch done) &"), put("go", ""), await("done"), read(8, &argc, 2);'
# Each has the program, its script, and the words of the stop.
CASES = {
    "copy": (READS, "seq 5 > data; exec 8< data; rm data; M", "without a name"),
    "second": ('dup2(open("data", O_RDWR), 7), unlink("data"), dup2(open("/proc/self/fd/7", O_RDONLY), 8);' + READS,
               "seq 5 > data; M", "without a name"),
    "lock": ('dup2(open("data", O_RDWR | O_CREAT, 0644), 7), system("flock 7");', "M", "has left a lock"),
    "seek": ((f'write(1, "a", 1); if (!fork()) execl("/bin/sh", "sh", "-c", "{LATER}", NULL); system("({LATER}) &");'
             'lseek(1, 0, SEEK_SET), write(1, "b", 1), put("go", ""), wait(NULL);'), "M > log", "has sought in a file"),
}


def test(folder):
    wrong = []
    for name, (body, text, words) in CASES.items():
        cwd = fresh(folder, name)
        job = Job(cwd, "-n", 1, script(cwd, text.replace("M", str(model(folder, body, name=name)))))
        if (code := job.wait()) != 1 or words not in job.stderr:
            wrong.append(f"{name}: code {code}, {job.last_words()}")
    return not wrong, "; ".join(wrong) or "each has stopped"


main(test)
