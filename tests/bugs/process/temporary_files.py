"""What the tests of `--tmp` share."""
import re
import shutil


def remove_what_is_left(stderr):
    for left in re.findall(r"have left are in (\S+/holdfast-tmp-\w+)", stderr):
        shutil.rmtree(left)


def outcome(job):
    """The last word that it printed; or "stopped" if it printed no result, and named both options."""
    code = job.wait()
    remove_what_is_left(job.stderr)
    result = job.stdout.replace("holding", "").split()
    if (code, result) == (1, []) and "--tmp rank" in job.stderr and "--tmp shared" in job.stderr:
        return "stopped"
    return result[-1] if code == 0 and result else f"code {code}, {result}: {job.stderr[-400:]}"


def compare(found, right):
    wrong = [f"{case}: {found[case]} for {right[case]}" for case in right if found[case] != right[case]]
    return not wrong, "; ".join(wrong) or f"all {len(right)} jobs were right, or stopped and named the option"
