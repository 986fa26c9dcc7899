"""Runs wavering.c through one kill."""
import socket
import threading

from harness import Job, fresh


def replay(folder, program, answers, pool=None):
    """Its processes get these bytes in turn."""
    server = socket.create_server(("127.0.0.1", 0))

    def serve():
        for answer in answers:
            with server.accept()[0] as link:
                link.send(answer.encode())

    threading.Thread(target=serve, daemon=True).start()
    job = Job(fresh(folder, answers), "-n", 1, "--checkpoint-every", "1h", program, server.getsockname()[1], pool=pool)
    job.until("the first line", lambda: job.stdout)
    job.kill_rank(0)
    (job.cwd / "stop").touch()
    return job
