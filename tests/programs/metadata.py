"""A cloud's metadata service, as its documentation describes it. It gives notice once a file named `notice` exists.

The second argument is the kind: `rebalance` on AWS, or an event of Azure."""

import json
import os
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer


def scheduled(machine):
    return {"EventId": machine, "EventType": sys.argv[2] if machine == "this-one" else "Preempt", "ResourceType": "VirtualMachine", "Resources": [machine]}


class Service(BaseHTTPRequestHandler):
    def answer(self, status, text=""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_PUT(self):
        asks = self.path == "/latest/api/token" and "X-aws-ec2-metadata-token-ttl-seconds" in self.headers
        self.answer(200, "a-token") if asks else self.answer(400)

    def do_GET(self):
        path, notice = self.path.split("?")[0], os.path.exists("notice")
        if path == "/latest/meta-data/spot/instance-action" and self.headers["X-aws-ec2-metadata-token"] == "a-token":
            is_taken = notice and sys.argv[2] != "rebalance"
            self.answer(200, '{"action": "terminate", "time": "2027-01-01T08:22:00Z"}') if is_taken else self.answer(404)
        elif path == "/latest/meta-data/events/recommendations/rebalance" and self.headers["X-aws-ec2-metadata-token"] == "a-token":
            self.answer(200, '{"noticeTime": "2027-01-01T08:17:00Z"}') if notice and sys.argv[2] == "rebalance" else self.answer(404)
        elif path == "/computeMetadata/v1/instance/preempted" and self.headers["Metadata-Flavor"] == "Google":
            self.answer(200, "TRUE" if notice else "FALSE")
        elif path == "/metadata/scheduledevents" and self.headers["Metadata"] == "true":
            events = [scheduled("a-neighbour"), {**scheduled("this-one"), "EventType": "Freeze"}] + [scheduled("this-one")] * notice
            self.answer(200, json.dumps({"DocumentIncarnation": len(events), "Events": events}))
        elif path == "/metadata/instance/compute/name" and self.headers["Metadata"] == "true":
            self.answer(200, "this-one")
        else:
            self.answer(401)


HTTPServer(("127.0.0.1", int(sys.argv[1])), Service).serve_forever()
