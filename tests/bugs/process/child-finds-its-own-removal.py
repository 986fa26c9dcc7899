#!/usr/bin/env -S python3 -B
# Bug V6.
"""A child that runs again must not act on the names that its own first run has removed or made, while its rank only waited."""
from harness import Job, Pool, build, fresh, main

# Each with whether the job may stop.
LOOKS = [("cat input || echo new; rm -f input", True), ("test -d out && echo new || echo old; mkdir -p ./out/1/2", False),
         ("ls parts | grep -q . && echo new || echo old; : > parts/1", True),
         ("test -e result && echo new || echo old; : > result", False),
         ("mkdir lock && echo old || echo new", False), ("unlink input && echo old || echo new", False)]


def outcome(cwd, program, look, pool, loses_record=False):
    (cwd / "hold").touch(), (cwd / "parts").mkdir(), (cwd / "input").write_text("old\n")
    job = Job(cwd, "-n", 1, program, f"{look}; : > holding; while test -e hold; do sleep 0.02; done", "true", pool=pool)
    job.until("the child has made its change", (cwd / "holding").exists)
    if loses_record:
        # As a power cut may leave a file that was not synced.
        [record] = cwd.glob(".holdfast*/sights-0")
        record.write_bytes(b"")
    pool.crash(job.where(0)["machine"]) if pool else job.kill_rank(0)
    job.until("the rank is restored", lambda: job.where(0)["epoch"])
    (cwd / "hold").unlink()
    return "stopped" if job.wait() == 1 and "changed since" in job.stderr else (job.wait(0), job.stdout)


def test(folder):
    program, wrong = build(folder, "second_look.c"), []
    found = outcome(fresh(folder, "unrecorded"), program, LOOKS[0][0], Pool(folder, 3, 1), loses_record=True)
    if found not in ("stopped", (0, "holding\nold\n")):
        wrong.append(f"without a record: {found}")
    for index, ((look, may_stop), pool) in enumerate([(it, None) for it in LOOKS] + [(LOOKS[4], Pool(folder, 3, 1))]):
        found = outcome(fresh(folder, f"job{index}"), program, look, pool)
        if found != (0, "holding\nold\n") and not (may_stop and found == "stopped"):
            wrong.append(f"{look}: {found}")
    return not wrong, "; ".join(wrong) or "each second run found what the first had, or stopped the job"


main(test)
