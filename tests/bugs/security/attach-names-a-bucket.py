#!/usr/bin/env python3
# Bug X15.
"""Records of which the user has no record name a bucket. `attach` must not use the user's keys for it, unless they name it too."""
import sys; sys.dont_write_bytecode = True
from lab import *
import http.server, threading


def test(lab):
    asked = []

    class Store(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.headers.get("Authorization", ""))
            self.send_error(503)

        do_PUT, log_message = do_GET, lambda *_: None

    store = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Store)
    threading.Thread(target=store.serve_forever, daemon=True).start()
    keys = lambda key: {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{store.server_port}", "AWS_ALLOW_HTTP": "true", "AWS_REGION": "here",
                        "AWS_ACCESS_KEY_ID": key, "AWS_SECRET_ACCESS_KEY": "secret", "HOLDFAST_STATE_DIR": str(lab.root / "tmp" / key)}
    pool, was_used = lab.pool(token=lab.token()), lambda key: any(key in it for it in asked)
    # A real job stands in for the forgery.
    first = lab.start("run", *pool, "-n", 1, "--archive", "s3://bait/run", lab.probe, "write", "running", "x", "await", "stop",
                      env=keys("MACHINES"))
    need(until((lab.job / "running").exists, 30), "the job did not start: " + first.text()[-300:])
    unasked = lab.start("attach", *pool, env=keys("UNASKED"))
    need(until(lambda: was_used("UNASKED") or "--archive s3://bait/run" in unasked.text(), 20), "no word of it: " + unasked.text()[-300:])
    named = lab.start("attach", *pool, "--archive", "s3://bait/run", env=keys("NAMED"))
    need(was_used("UNASKED") or until(lambda: was_used("NAMED"), 20), "the option has no effect: " + named.text()[-300:])
    return ["`attach` used the user's keys for a bucket that only the records name"] * was_used("UNASKED")


main(test, "only a bucket that the user names gets their keys", users=[os.geteuid()])
