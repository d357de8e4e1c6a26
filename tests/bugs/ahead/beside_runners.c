// Probes a table until it has runners, and then does what its argument names.
#include "probes.h"

#include <sys/prctl.h>
#include <sys/resource.h>

static void* idle(void*) { return (void*)(long)pause(); }

static void start_threads(int count) {
  make_table();
  start_probers(4);
  sleep(3);
  int started = 0;
  pthread_attr_t small;
  pthread_attr_init(&small);
  pthread_attr_setstacksize(&small, 128 << 10);
  for (pthread_t thread; started < count && pthread_create(&thread, &small, idle, 0) == 0;)
    ++started;
  printf("%d of %d more threads started\n", started, count);
}

static void reserve(void) {
  make_table();
  start_probers(4);
  sleep(3);
  void* reserved =
      mmap(0, (size_t)64 << 40, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  printf("reserving 64 TiB of addresses: %s\n", reserved == MAP_FAILED ? strerror(errno) : "done");
}

static void reap(void) {
  if (is_control()) prctl(PR_SET_CHILD_SUBREAPER, 1);
  pid_t worker = fork();
  if (worker == 0) {
    make_table();
    probe_for(3);
    exit(7);
  }
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  int strangers = 0, status, first = -1;
  for (pid_t child; (child = wait(&status)) > 0; strangers += child != worker)
    if (first < 0) first = status;
  printf("the first wait gave status %#x, and %d children were not its own\n", first, strangers);
}

static void limit_worker(void) {
  int limited[2];
  pipe(limited);
  pid_t worker = fork();
  if (worker == 0) {
    make_table();
    start_probers(4);
    read(limited[0], &worker, 1);
    sleep(1);
    printf("malloc of 1 MB under a limit of 2 GB: %s\n",
           malloc(1 << 20) ? "done" : strerror(errno));
    exit(0);
  }
  sleep(4);
  prlimit(worker, RLIMIT_AS, &(struct rlimit){2UL << 30, 2UL << 30}, 0);
  write(limited[1], "", 1);
  wait(0);
}

int main(int, char** arguments) {
  if (!strcmp(arguments[1], "threads")) start_threads(atoi(arguments[2]));
  if (!strcmp(arguments[1], "reserve")) reserve();
  if (!strcmp(arguments[1], "reap")) reap();
  if (!strcmp(arguments[1], "limit")) limit_worker();
}
