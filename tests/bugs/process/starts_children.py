"""Starts children in the usual ways, each of which appends to a file, and keeps what they say until after it has held."""
import ctypes
import logging
import mmap
import multiprocessing
import os
import resource
import selectors
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from subprocess import PIPE, Popen

# The package is not needed here. Holdfast knows an MPI program by the words "import mpi4py", so this one joins as it starts.
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)


def write(name, text, mode="w"):
    with open(name, mode) as file:
        file.write(text)


def shell(name, then=":"):
    return ["sh", "-c", f"echo {name} >> ran; {then}"]


def usual():
    write("input", "first\n")
    yield subprocess.check_output(shell("check_output", "cat input"), timeout=30)
    libc, line = ctypes.CDLL(None), ctypes.create_string_buffer(20)
    libc.popen.restype = ctypes.c_void_p
    stream = ctypes.c_void_p(libc.popen(b"echo popen >> ran; cat input; exit 2", b"r"))
    yield bool(libc.fgets(line, 20, stream)), line.value, libc.pclose(stream)
    with open("input") as source, open("log", "w") as log:
        yield subprocess.run(shell("files", "cat; echo again >&2"), stdin=source, stdout=log, stderr=log).returncode
        log.write("last\n")
    write("input", "second\n")
    yield subprocess.run(shell("prints", "echo printed; echo again > /dev/stdout; exit 3"), env={}).returncode
    yield subprocess.run(shell("input", "wc -c; echo error >&2"), input=bytes(300000), capture_output=True)
    first = Popen(shell("pipeline", "seq 3"), stdout=PIPE)
    second = Popen(["tac"], stdin=first.stdout, stdout=PIPE)
    first.stdout.close()
    yield second.communicate()[0], first.wait()
    unread = Popen(shell("unread", "echo late"), stdout=PIPE)
    yield unread.wait(), unread.stdout.read()
    killed = Popen(shell("killed", "echo up; exec sleep 60"), stdout=PIPE)
    yield killed.stdout.readline(), killed.poll(), killed.kill(), killed.wait()
    try:
        subprocess.run(["./missing"])
    except OSError as error:
        yield error.errno
    yield os.waitpid(os.posix_spawnp("sh", shell("posix_spawn", "exit 4"), os.environ), 0)[1]
    forked = multiprocessing.get_context("fork").Process(target=write, args=("ran", "fork\n", "a"))
    yield forked.start(), forked.join(), forked.exitcode
    # These run again, and may.
    yield len(subprocess.check_output("head -c 3000000 /dev/zero 2> /dev/null; rm $(mktemp -p /tmp)", shell=True))
    memory = mmap.mmap(-1, 1)
    if (child := os.fork()) == 0:
        memory[0] = 7
        os._exit(0)
    yield os.waitpid(child, 0)[1], memory[0]


def shared():
    """With a semaphore between them, the rank cannot do without its child."""
    lock = multiprocessing.get_context("fork").Lock()
    forked = multiprocessing.get_context("fork").Process(target=write, args=("ran", "fork\n", "a"))
    yield forked.start(), forked.join(), lock.acquire()


def stale():
    write("input", "first\n")
    yield subprocess.check_output("head -c 3000000 /dev/zero; cat input", shell=True)[-6:]
    write("input", "second\n")


HOLD = "touch holding; while test -e hold; do sleep 0.02; done"


def rewrites():
    yield subprocess.run(["sh", "-c", "echo begun > ran; " + HOLD.replace("touch", ": >") + "; echo ended >> ran"]).returncode


def appends():
    yield subprocess.run(shell("begun", HOLD)).returncode


def appends_late():
    yield subprocess.run(["sh", "-c", HOLD.replace("touch", ": >") + "; echo ended >> ran"]).returncode


def unawaited():
    yield Popen(["sh", "-c", "sleep 1; echo late > ran; echo printed"]).returncode


def other_channels():
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    files = [open(f"file{number}", "w") for number in range(30)]
    child = Popen(["sh", "-c", "echo a; sleep 0.2; echo b >&2; sleep 0.2; echo c"], stdout=PIPE, stderr=PIPE)
    with selectors.EpollSelector() as pipes:
        for pipe in (child.stdout, child.stderr):
            pipes.register(pipe, selectors.EVENT_READ)
        said = []
        while pipes.get_map():
            for key, _ in pipes.select():
                said += os.read(key.fd, 99).split() or pipes.unregister(key.fileobj)[:0]
    yield sorted(said), child.wait(), len(files)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    if (child := os.fork()) == 0:
        os.kill(os.getppid(), signal.SIGUSR1)
        os._exit(0)
    yield signal.sigwait([signal.SIGUSR1]) == signal.SIGUSR1, os.waitpid(child, 0)[1]
    signal.signal(signal.SIGCHLD, lambda *_: None)
    with open("log", "w+") as log:
        yield subprocess.run(["echo", "handled"], stdout=log).returncode, log.seek(0), log.read()


def pipes_end_in_either_order():
    child = Popen(["sh", "-c", "if test -e __pycache__/replay; then exec >&-; else exec 2>&-; fi; sleep 0.2"], stdout=PIPE, stderr=PIPE)
    with selectors.EpollSelector() as pipes:
        for pipe in (child.stdout, child.stderr):
            pipes.register(pipe, selectors.EVENT_READ)
        while pipes.get_map():
            for key, _ in pipes.select():
                pipes.unregister(key.fileobj)
    # This closes stdout, unless that has ended last, and `key` keeps it.
    child = child.wait()
    yield child, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss > 0


def task(number):
    write("log", "a worker's\n")
    write("ran", "task\n", "a")
    return number


def workers():
    with multiprocessing.get_context("fork").Pool(2) as pool:
        yield pool.map(task, range(4))
    with ProcessPoolExecutor(2, multiprocessing.get_context("fork")) as pool:
        yield list(pool.map(task, range(4)))
    write("log", "the rank's\n")


def held_task(name):
    write(name, "begun\n")
    barrier.wait()
    hold()
    write(name, "ended\n")


def held_workers():
    global barrier
    barrier = multiprocessing.get_context("fork").Barrier(2)
    with multiprocessing.get_context("fork").Pool(2) as pool:
        yield pool.map(held_task, ["ran", "log"], 1)


def left_running():
    """What it leaves is cut off with the rank, so the file has not had all its changes."""
    yield subprocess.run(["sh", "-c", "(echo begun; while test -e hold; do sleep 0.02; done; echo ended) > ran &"]).returncode
    while not os.path.exists("ran"):
        time.sleep(0.02)


def nameless_input():
    with tempfile.TemporaryFile(dir=".") as file:
        file.write(b"input"), file.seek(0)
        yield subprocess.run(["cat"], stdin=file, stdout=PIPE).stdout


def large_nameless_input():
    with tempfile.TemporaryFile(dir=".") as file:
        file.write(bytes(17_000_000)), file.seek(0)
        yield len(subprocess.run(["cat"], stdin=file, stdout=PIPE).stdout)


def huge_nameless_input():
    with tempfile.TemporaryFile(dir=".") as file:
        file.truncate(300_000_000)
        write("ran", subprocess.check_output(["echo", "unread"], text=True))
        yield len(subprocess.run(["head", "-c", "5"], stdin=file, stdout=PIPE).stdout)


def take_turns(log, then=lambda: None):
    """The pipes order the child's lines and the rank's."""
    child = Popen(["sh", "-c", "while read word; do echo $word; echo >&2; done"], stdin=PIPE, stdout=log, stderr=PIPE, bufsize=0)
    for word in (b"a\n", b"b\n"):
        child.stdin.write(word), child.stderr.read(1), log.write(word.upper())
        then()
    child.stdin.close()
    return child.wait()


def shared_log():
    with open("log", "wb", buffering=0) as log:
        yield take_turns(log)
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        Popen(["echo", "ignored"], stdout=log)
    while "ignored" not in open("log").read():
        time.sleep(0.02)


def held_shared_log():
    with open("log", "ab", buffering=0) as log:
        yield take_turns(log, hold)


def outlives():
    watch = 'touch watching; while test "$(cut -d " " -f 4 /proc/$$/stat)" = $PPID; do sleep 0.1; done'
    yield Popen(["sh", "-c", watch]).returncode
    while not os.path.exists("watching"):
        time.sleep(0.02)


def leaves_children():
    """They go on only when the job has ended, except for the one that has the rank's stdout."""
    late = 'while test -d "$PWD" -a ! -e ended; do sleep 0.05; done; '
    with open("log", "w") as log:
        Popen(["sh", "-c", f"echo early; {late} echo late"], stdout=log, stderr=log)
    Popen(["sh", "-c", late + "echo session > ran"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    memory = mmap.mmap(-1, 1)
    if os.fork() == 0:
        parent = os.getppid()
        write("watching", "")
        while os.getppid() == parent:
            time.sleep(0.02)
        os.write(1, b"forked\n")
        os._exit(0)
    while not os.path.exists("watching"):
        time.sleep(0.02)
    yield len(memory)


def daemon():
    yield Popen(["sh", "-c", 'while test -d "$PWD"; do sleep 0.2; done'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).returncode


def log_of_two_threads():
    with open("log", "wb", buffering=0) as log, ThreadPoolExecutor(1) as pool:
        child = Popen(["sh", "-c", "echo a; echo >&2; cat"], stdin=PIPE, stdout=log, stderr=PIPE)
        child.stderr.read(1), pool.submit(log.write, b"A\n").result()
        child.communicate()
    yield child.returncode


def children_of_threads():
    """In a replay the other child ends first."""
    def convert(name, when):
        with open(name, "w") as file:
            return subprocess.run(f"test -e __pycache__/replay {when} sleep 1; echo {name}", shell=True, stdout=file).returncode
    with ThreadPoolExecutor(2) as pool:
        yield list(pool.map(convert, ["ran", "log"], ["&&", "||"]))


def log_of_threads_children():
    """Likewise, but they share a file."""
    def convert(name, when):
        return subprocess.run(f"test -e __pycache__/replay {when} sleep 1; echo {name}", shell=True, stdout=log).returncode
    with open("log", "w") as log, ThreadPoolExecutor(2) as pool:
        yield list(pool.map(convert, "ab", ["&&", "||"]))


def log_in_turns():
    """A child and its rank take turns, and the rank looks under another name, or writes from another thread."""
    def talk(after_line):
        child = Popen(["sh", "-c", "echo a; echo >&2; read _; echo b"], stdin=PIPE, stdout=log, stderr=PIPE)
        child.stderr.read(1)
        return after_line(), child.communicate(b"\n") and child.returncode
    with open("log", "wb", buffering=0) as log, ThreadPoolExecutor(1) as pool:
        os.symlink("log", "latest")
        yield talk(lambda: os.stat("latest").st_size)
        yield talk(lambda: pool.submit(log.write, b"A\n").result())
        yield pool.submit(talk, lambda: log.write(b"B\n")).result()


def renumbered():
    """Another thread has more descriptors at first than in a replay."""
    def open_more():
        return [os.pipe() for _ in range(2 * subprocess.run(["test", "-e", "__pycache__/replay"]).returncode)]
    write("first", "1"), write("second", "22")
    with ThreadPoolExecutor(1) as pool:
        more = pool.submit(open_more).result()
        with open("first") as first:
            pool.submit(lambda: [os.close(end) for pipe in more[:1] for end in pipe]).result()
            with open("second"):
                yield subprocess.run(shell("once", "cat; echo error >&2"), stdin=first, capture_output=True, text=True).stderr


def same_timed_command():
    """The clock of a thread without MPI is not recorded, so the command is another in a replay."""
    def repeat():
        command = ["true", str(time.time())]
        return sum(subprocess.run(command).returncode for _ in range(90))
    with ThreadPoolExecutor(1) as pool:
        yield pool.submit(repeat).result()


def in_either_order():
    """For a thread without MPI, whose children run again."""
    return "ab" if subprocess.run(["test", "-e", "__pycache__/replay"]).returncode else "ba"


def commands_beside_server():
    server = Popen(["cat"], stdin=PIPE)
    with ThreadPoolExecutor(1) as pool:
        task = pool.submit(lambda: [subprocess.run(["true", name]).returncode for name in in_either_order()])
        while not task.done():
            time.sleep(0.02)
    yield task.result(), server.communicate() and server.returncode


def logging_threads():
    logging.basicConfig(filename="log", format="%(message)s")
    with ThreadPoolExecutor(2) as pool:
        order = pool.submit(in_either_order).result()
        first = pool.submit(logging.error, order[0])
        second = pool.submit(lambda: first.result() or logging.error(order[1]))
        yield [first.result(), second.result()]


def timed_child_beside_thread():
    with open("log", "wb", buffering=0) as log, ThreadPoolExecutor(1) as pool:
        child = Popen(["sh", "-c", "date +%N; echo >&2; cat"], stdin=PIPE, stdout=log, stderr=PIPE)
        child.stderr.read(1), pool.submit(log.write, b"step\n").result()
        hold()
        yield child.communicate() and child.returncode


def signalled():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN])
    if (child := os.fork()) == 0:
        os.kill(os.getppid(), signal.SIGRTMIN)
        os._exit(0)
    yield signal.sigtimedwait([signal.SIGRTMIN], 15) is not None, os.waitpid(child, 0)[1]
    signal.pthread_sigmask(signal.SIG_SETMASK, [signal.SIGUSR1])
    subprocess.run("kill -USR1 $PPID", shell=True)
    yield signal.sigtimedwait([signal.SIGUSR1], 3) is not None


def handles_signal(env=None):
    caught = []
    signal.signal(signal.SIGUSR1, lambda *_: caught.append(1))
    subprocess.run("kill -USR1 $PPID", shell=True, env=env)
    yield caught


def handles_bare_signal():
    return handles_signal({})


def hold():
    write("holding", "")
    while os.path.exists("hold"):
        time.sleep(0.02)


def linger_at_first():
    if not os.path.exists("holding"):
        threading.Thread(target=time.sleep, args=(30,), daemon=False).start()


def renewed_workers():
    with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
        pool.apply(linger_at_first)
        time.sleep(0.5)
    yield "done"


def forkserver():
    with multiprocessing.get_context("forkserver").Pool(1) as pool:
        yield pool.map(abs, [-1, -2])


if __name__ == "__main__":
    mpi.MPI_Init(None, None)
    if "BAR_CHECKPOINTS" in os.environ:
        assert ctypes.CDLL("librt.so.1").timer_create(0, None, ctypes.byref(ctypes.c_void_p())) == 0
    results = list(globals()[sys.argv[1]]())
    hold()
    print(*results, sep="\n", flush=True)
    mpi.MPI_Finalize()
