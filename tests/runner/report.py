"""The end of the log of a whole run."""
from collections import Counter

from . import scripts
from .results import Verdict
from .schedule import Stage

SLOWEST = 20
REMIND_EVERY = 20


def clock(seconds):
    return f"{seconds // 60:2.0f}:{int(seconds % 60):02}"


def phase(name, runs, began):
    first, last = min(it.began for it in runs), max(it.began + it.seconds for it in runs)
    cores = sum(it.cpu_seconds for it in runs) / (last - first)
    return f"{clock(first - began)} to {clock(last - began)}, {cores:4.1f} cores busy: {name}"


def sections(build, results, unexpected_skips):
    """Yields headings, each with its lines."""
    def those(*verdicts):
        return [it for it in results if it.verdict in verdicts]

    yield "Failures", those(Verdict.FAILED)
    yield "Scripts of open bugs that did not show their bug", those(Verdict.DID_NOT_SHOW, Verdict.COULD_NOT_TELL)
    yield "Skipped", those(Verdict.SKIPPED)
    slowest = sorted(results, key=lambda it: it.run.seconds, reverse=True)[:SLOWEST]
    yield "Slowest", [f"{it.run.seconds:4.0f} s: {it.test}" for it in slowest]
    stages = {stage: [it.run for it in results if it.test.stage() == stage] for stage in Stage}
    phases = [phase(f"{len(runs)} {stage.value}", runs, build.began) for stage, runs in stages.items() if runs]
    yield "Phases", [phase("builds", [build], build.began), *phases]
    count = Counter(it.verdict for it in results)
    yield "Totals", [*scripts.summary([it for it in results if isinstance(it.test, scripts.Script)]).splitlines(),
                     f"all: {count[Verdict.PASSED]} passed, {count[Verdict.FAILED]} failed, {count[Verdict.SKIPPED]} skipped"]
    # These come last, since a CI service may show only the end of a log.
    yield "FAILED, since they were skipped and that was not expected", [f"{it.test}: {it.reason()}" for it in unexpected_skips]
    yield "FAILED", [f"{it.test}: {it.reason()}" for it in those(Verdict.FAILED)]


def remind(results):
    """Repeats the failures now and then, in case the run is cut short."""
    failures = [str(it.test) for it in results if it.verdict == Verdict.FAILED]
    if failures and len(results) % REMIND_EVERY == 0:
        print(f"so far {len(failures)} of {len(results)} have failed: {', '.join(failures)}", flush=True)


def show(build, results, unexpected_skips):
    for heading, lines in sections(build, results, unexpected_skips):
        if lines:
            print(f"\n{heading}:", *lines, sep="\n  ")
