"""A pool whose machines have their own names. As in containers, each knows only itself. Its user 5001 is named for it."""
from subprocess import run

from harness import HERE, Pool, fresh


def pool_with_own_names(folder):
    site = fresh(folder, "site")
    run(["cc", "-shared", "-fPIC", HERE / "name_service.c", "-o", site / "libnss_site.so.2"], check=True)
    (site / "nsswitch.conf").write_text("passwd: files site\ngroup: files\nhosts: files\n")

    def setup(index):
        (hosts := site / f"hosts{index}").write_text(f"127.0.0.1 localhost\n127.0.9.{index + 1} node{index}.example node{index}\n")
        return (f"mount --bind {hosts} /etc/hosts && mount --bind {site}/nsswitch.conf /etc/nsswitch.conf && "
                f"mount -t tmpfs none /var/cache && printf user{index} >/var/cache/users && "
                "mkdir /var/cache/nscd && cp /var/cache/users /var/cache/nscd && "
                f"""set -- unshare --uts sh -c 'hostname node{index} && exec "$@"' sh "$@" """)

    pool = Pool(folder, 5, 1, setup=setup)
    pool.env["LD_LIBRARY_PATH"] = str(site)
    return pool


def lose_machine(pool, job, is_saved):
    """Ends the machine of rank 0 while that holds, lets the job go on elsewhere, and gives that machine's number."""
    job.until("it holds", lambda: "holding" in job.stdout)
    if is_saved:
        count = len(job.events("saved"))
        job.until("two more checkpoints", lambda: len(job.events("saved")) > count + 1)
    machine = job.where(0)["machine"]
    pool.crash(machine)
    (job.cwd / "hold").unlink()
    return int(machine[1:])
