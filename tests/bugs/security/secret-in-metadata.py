#!/usr/bin/env python3
# Bug X18.
"""With the rule that the templates load, no job reaches the metadata service, and notices still arrive. The cloud is a network namespace."""
import sys; sys.dont_write_bytecode = True
from lab import *
import http.server, threading

DEPLOY, ADDRESS = HERE.parents[2] / "deploy", "169.254.169.254"
ASK = f"""/usr/bin/python3 -c 'import urllib.request as it; print(it.urlopen("http://{ADDRESS}/latest/user-data", timeout=3).read())'"""


def test(lab):
    notice = threading.Event()

    class Metadata(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            is_quiet = "instance-action" in self.path and not notice.is_set()
            self.send_response(404 if is_quiet else 200), self.end_headers()
            self.wfile.write(json.dumps({"action": "terminate", "secret": lab.canary}).encode())

        do_PUT, log_message = do_GET, lambda *_: None

    subprocess.run(f"ip link set lo up && ip address add {ADDRESS}/32 dev lo", shell=True, check=True)
    threading.Thread(target=http.server.ThreadingHTTPServer((ADDRESS, 80), Metadata).serve_forever, daemon=True).start()
    attempt = lambda: lab.run("run", "-n", 1, lab.probe, "child", ASK, "system", ASK)
    need((text := attempt()).count(lab.canary) == 2, "the control went wrong: " + text[-300:])
    templates = ["aws/fleet.yaml", "systemd/cloud-init.yaml"]
    if unguarded := [it for it in templates if "systemctl enable holdfast-metadata" not in (DEPLOY / it).read_text()]:
        return [f"with {' or '.join(unguarded)}, a job reads what the metadata service has"]

    # What the unit does.
    unit = (DEPLOY / "systemd/holdfast-metadata.service").read_text()
    rule = (lab.holdfast.parent.parent / re.search(r"ExecStartPre=\S+nft --file /opt/holdfast/(\S+)", unit)[1]).read_text()
    for _ in range(2):
        subprocess.run(["nft", "--file", "-"], input=rule.replace('"holdfast"', str(lab.uid)), text=True, check=True)
    watcher = lab.start(re.search(r"bin/holdfast (\S+) ", unit)[1], "aws", uid=0)
    need("system: status" in (text := attempt()), "the job did not run: " + text[-300:])
    is_early = watcher.poll() is not None
    notice.set()
    return (["a job read what the metadata service has"] * (lab.canary in text)
            + [f"the notice was not heard in its time: {watcher.text()[-200:]}"] * (is_early or not until(lambda: watcher.poll() == 0, 10)))


if sys.argv[1:] != ["apart"]:
    skip_unless(os.geteuid() == 0 and shutil.which("nft"), "it needs root and nftables")
    skip_unless(subprocess.run(["unshare", "--net", "nft", "list", "tables"]).returncode == 0, "it needs a network namespace")
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "apart"])
main(test, "jobs are kept from the metadata service, and its notice is heard", users=[USER])
