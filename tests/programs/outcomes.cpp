// Each rank reads every clock, source of randomness and name of itself, and tells its neighbour a hash of all that it
// has ever read. A replay that read anything else is a dispute. Runs until a file called "stop" appears.

#include <mpi.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/sysinfo.h>
#include <sys/times.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>
#include <map>
#include <random>
#include <thread>

using namespace std::chrono;

static uint64_t fresh;
static volatile sig_atomic_t signalled;

static void check(bool holds, const std::string &what) {
    if (holds) return;
    std::cerr << what << std::endl;
    MPI_Abort(MPI_COMM_WORLD, 1);
}

template <class T> static void see(const T &value) {
    fresh = fresh * 31 + std::hash<std::string_view>()({reinterpret_cast<const char *>(&value), sizeof value});
}

// No test lasts an hour, but the machines' clocks are days apart.
static void see_advancing(const std::string &name, double seconds) {
    static std::map<std::string, double> latest;
    double last = latest.try_emplace(name, seconds).first->second;
    check(last <= seconds && seconds < last + 3600, name + " jumped by " + std::to_string(seconds - last));
    see(latest[name] = seconds);
}

static void read_clocks() {
    for (clockid_t id : {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC_COARSE, CLOCK_BOOTTIME,
                         CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID}) {
        timespec now;
        clock_gettime(id, &now);
        see_advancing("clock " + std::to_string(id), now.tv_sec + now.tv_nsec * 1e-9);
    }
    timeval day;
    rusage usage;
    tms used;
    gettimeofday(&day, nullptr);
    getrusage(RUSAGE_SELF, &usage);
    see(day), see(usage), see(time(nullptr));
    see_advancing("getrusage", usage.ru_utime.tv_sec + usage.ru_utime.tv_usec * 1e-6);
    see_advancing("times", times(&used) / 100.0);
    see_advancing("times, user", used.tms_utime / 100.0);
    see_advancing("clock", clock() / 1e6);
}

static void read_randomness() {
    static std::ifstream device("/dev/urandom");
    uint64_t words[3] = {};
    check(getrandom(words, 8, 0) == 8 && getentropy(words + 1, 8) == 0, "no random bytes");
    device.read(reinterpret_cast<char *>(words + 2), 8);
    check(words[0] && words[1] && words[2], "random bytes are zero");
    char temporary[] = "scratch.XXXXXX", name[L_tmpnam] = {};
    check(*mktemp(temporary) && tmpnam(name), "no temporary names");
    see(temporary), see(name);
    see(words), see(arc4random()), see(std::random_device()());
}

static void read_identity() {
    static const pid_t first = getpid();
    utsname system = {};
    char host[80] = {};
    uname(&system);
    gethostname(host, sizeof host);
    check(getpid() == first, "the process id changed");
    see(system), see(host), see(first), see(getppid());
    struct sysinfo machine;
    double load[3];
    cpu_set_t cores;
    check(sysinfo(&machine) == 0 && getloadavg(load, 3) == 3, "the machine's load is unknown");
    check(sched_getaffinity(first, sizeof cores, &cores) == 0 && CPU_COUNT(&cores) > 0, "there are no cores");
    see(machine), see(load), see(cores), see(sched_getcpu()), see(sysconf(_SC_AVPHYS_PAGES));
    std::string own = "/proc/" + std::to_string(first);
    for (std::string word; auto name : {own + "/statm", std::string("/proc/uptime")}) {
        check(bool(std::ifstream(name) >> word), "cannot read " + name);
        see(std::hash<std::string>()(word));
    }
    check(std::filesystem::exists(own + "/maps"), "there is no " + own);
    signalled = 0;
    check(kill(first, SIGUSR1) == 0, "cannot signal this process");
    while (!signalled) std::this_thread::yield();
}

// A deadline on the wrong machine's clock would end at once or after days.
static void wait_for_deadlines() {
    auto timed = [](const std::string &name, auto wait) {
        auto end = steady_clock::now() + 1ms;
        auto since_boot = duration_cast<nanoseconds>(end.time_since_epoch()).count();
        wait(end, timespec{since_boot / 1000000000, since_boot % 1000000000});
        check(steady_clock::now() >= end, name + " ended early");
    };
    timed("a sleep", [](auto, timespec end) { clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, nullptr); });
    timed("a future", [](auto end, timespec) {
        std::promise<int> promise;
        promise.get_future().wait_until(end);
    });
    timed("a semaphore", [](auto, timespec end) {
        sem_t semaphore;
        sem_init(&semaphore, 0, 0);
        sem_clockwait(&semaphore, CLOCK_MONOTONIC, &end);
    });
    timed("a condition", [](auto, timespec end) {
        pthread_condattr_t attributes;
        pthread_cond_t condition;
        pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
        pthread_condattr_init(&attributes);
        pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
        pthread_cond_init(&condition, &attributes);
        pthread_mutex_lock(&mutex);
        pthread_cond_timedwait(&condition, &mutex, &end);
    });
}

int main(int argc, char **argv) {
    signal(SIGUSR1, [](int) { signalled = 1; });
    // Seeds are often drawn before MPI_Init.
    read_clocks();
    read_randomness();
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    std::ofstream log("outcomes." + std::to_string(rank));

    uint64_t history = 0, neighbours_history = 0;
    for (int round = 1, stop = 0; !stop; round++) {
        read_clocks();
        read_randomness();
        read_identity();
        wait_for_deadlines();
        history = history * 31 + fresh;
        uint64_t told[2] = {fresh, history}, heard[2];
        MPI_Sendrecv(told, 2, MPI_UINT64_T, (rank + 1) % size, 0, heard, 2, MPI_UINT64_T, (rank + size - 1) % size, 0,
                     MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        neighbours_history = neighbours_history * 31 + heard[0];
        check(neighbours_history == heard[1], "a neighbour's past has changed");
        // From a thread that does not use MPI, as in an OpenMP `single`.
        std::thread([&] { log << history << ' ' << neighbours_history << std::endl; }).join();
        if (round % 10) continue;
        if (rank == 0) {
            std::cout << "round " << round << std::endl;
            stop = std::filesystem::exists("stop");
        }
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
