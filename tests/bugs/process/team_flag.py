"""Runs team_flag.c, and kills rank 1 after it has had some signals."""
import signal

from harness import Job, Pool, build, fresh, main


def check(source, policy, signals):
    def test(folder):
        job = Job(fresh(folder, "job"), "-n", 2, "--checkpoint-every", "1h", build(folder, "team_flag.c", "-fopenmp"), source, 2,
                  pool=Pool(folder, 3, 1), env={"OMP_WAIT_POLICY": policy})

        def handled():
            lines = job.stdout.split("\n")[:-1]
            return int(lines[-1].split()[1]) if lines else -1

        job.until("the first step", lambda: handled() >= 0)
        for sent in range(1, signals + 1):
            if source == "usr1":
                job.process.send_signal(signal.SIGUSR1)
            job.until("the handlers", lambda sent=sent: handled() >= 2 * sent)
        job.kill_rank(1)
        (job.cwd / "enough").touch()
        code, on_workers = job.wait(120), job.stderr.count("a worker of rank")
        return (code, on_workers) == (0, 0), f"code {code}, and {on_workers} handlers ran on workers. {job.last_words()}"

    main(test)
