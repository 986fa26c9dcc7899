"""A restart cuts off what commands and children have appended only with its user's consent."""
import re
import subprocess

from harness import HOLDFAST


def restart(archive, cwd, *appended):
    """Gives the result of `restart --force`, once `restart` has refused for the files `appended` alone, and changed none in `cwd`.

    With no such files it must not refuse."""
    def run(*options):
        return subprocess.run([HOLDFAST, "restart", *options, archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                              timeout=120, check=False)

    def contents():
        return {path: path.read_bytes() for path in cwd.iterdir() if path.is_file()}

    if not appended:
        return run()
    before, refused = contents(), run()
    named = re.findall("may have had (.*) open for writing", refused.stderr)
    wanted = [", ".join(map(str, sorted((cwd / name).resolve() for name in appended)))]
    if (refused.returncode, named, contents()) != (1, wanted, before) or "Also, " in refused.stderr:
        print(f"BUG: `restart` did not just refuse for {appended}: code {refused.returncode}, {refused.stderr}")
        raise SystemExit(1)
    return run("--force")
