// A model that keeps its plug-in's names apart from its own. With PLUG_IN defined, this is the plug-in.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifdef PLUG_IN
#include <pthread.h>
#include <signal.h>
#include <sys/time.h>
#include <time.h>
#include <wordexp.h>

long act(const char *what) {
  if (!strcmp(what, "system") || !strcmp(what, "handle")) {
    int (*run)(const char *) = *what == 's' ? system : dlsym(dlopen("libc.so.6", RTLD_NOW), "system");
    if (run("echo step >> steps")) exit(2);
    return 0;
  }
  if (!strcmp(what, "popen")) pclose(popen("true", "r"));
  FILE *steps = fopen("steps", "a");
  fputs("step\n", steps);
  fclose(steps);
  if (!strcmp(what, "wordexp")) {
    wordexp_t found;
    if (wordexp("$(date +%N) `echo two`", &found, 0) || found.we_wordc != 2 || pclose(popen("true", "r"))) exit(2);
    return atol(found.we_wordv[0]);
  }
  if (strcmp(what, "clocks")) return 0;
  struct timespec fine;
  struct timeval coarse;
  if (clock_gettime(CLOCK_MONOTONIC, &fine) || gettimeofday(&coarse, NULL) || pthread_kill(pthread_self(), 0)) exit(2);
  return fine.tv_nsec + coarse.tv_usec;
}
#else
#include <mpi.h>
#include <unistd.h>

int main(int count, char **words) {
  MPI_Init(&count, &words);
  const char *path = words[1], *way = words[2], *what = words[3];
  void *plug_in = !strcmp(way, "dlmopen") ? dlmopen(LM_ID_NEWLM, path, RTLD_NOW)
                                          : dlopen(path, RTLD_LAZY | (!strcmp(way, "deepbind") ? RTLD_DEEPBIND : 0));
  if (!plug_in || !freopen("log", "w", stdout)) return 2;
  long (*act)(const char *) = dlsym(plug_in, "act");
  for (int step = 0; step < 10; step++) {
    printf("step %ld\n", act(what));
    fflush(stdout);
    if (step == 4) fputs("holding\n", stderr);
    do MPI_Barrier(MPI_COMM_WORLD);
    while (step == 4 && !access("hold", F_OK) && !usleep(10000));
  }
  MPI_Finalize();
}
#endif
