"""Runs the cases of unusual_calls.c."""
from harness import *


def compile_cases(folder, *flags):
    return build(folder, "unusual_calls.c", "-pthread", *flags)


def verdict(results, cases):
    wrong = [f"{case}: exit code {job.wait(0)} and {job.stdout.splitlines()[-1:]}, not {cases[case]}" + f" ({job.last_words()})" * bool(job.wait(0))
             for case, job in results.items() if job.wait(0) != 0 or not job.stdout.endswith(f"result {cases[case]}\n")]
    return not wrong, "; ".join(wrong) or "all is as under MPICH"


def undisturbed(folder, ranks, cases, program=None):
    """`cases` has the result that each must give."""
    program, results = program or compile_cases(folder), {}
    for case, result in cases.items():
        control = stock(fresh(folder, f"{case}-stock"), "-n", ranks, program, case)
        if control and control.stdout != f"result {result}\n":
            raise CannotRun(f"{case}: stock MPICH printed {control.stdout!r}")
        results[case] = Job(fresh(folder, case), "-n", ranks, program, case)
        results[case].wait()
    return verdict(results, cases)


def replayed(folder, command, case, result, checkpoints=False, meanwhile=lambda: None):
    """Rank 0 is killed in hold(), and goes on from a checkpoint or from its start."""
    (hold := fresh(folder, case) / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "500ms" if checkpoints else "600s", command, case)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.until("two checkpoints", lambda: not checkpoints or len(job.events("saved", rank=0)) >= 2)
    meanwhile()
    job.kill_rank(0)
    hold.unlink()
    job.wait()
    return verdict({case: job}, {case: result})


def renamed_from_outside(folder, case, moves_out=False):
    """The rank's working directory is renamed and another takes its name. Then `attach` takes over from a killed launcher."""
    program, pool, cwd = build(folder, "kernel_state.c", "-pthread"), Pool(folder, machines=3, slots=1), fresh(folder, case)
    job = Job(cwd, "-n", 1, program, case, pool=pool)
    job.until("the rank has entered its folder", lambda: "entered" in job.stdout)
    if moves_out:
        (cwd / "b").symlink_to(folder / "b")
    (cwd / "a").rename((cwd / "b").resolve()), (cwd / "a").mkdir(), (cwd / "go").touch()
    job.until("it waits", lambda: "waiting" in job.stdout)
    job.process.kill(), job.wait(), (cwd / "go").unlink()
    done = subprocess.run([HOLDFAST, "attach", "--pool", pool.addresses(), "1"], cwd=cwd, env=pool.env,
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    return done.returncode == 0 and done.stdout.endswith("result 1\n"), f"code {done.returncode}, stdout {done.stdout!r}"
