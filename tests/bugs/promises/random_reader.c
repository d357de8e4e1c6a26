// random_reader FILE THREADS SECONDS BYTES: each thread reads aligned blocks of BYTES at random. It
// prints the milliseconds of each read of over 58.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static char* path;
static long bytes;
static double start, seconds;

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

static void* work(void* number) {
  int file = open(path, O_RDONLY);
  unsigned seed = (long)number;
  char buffer[8192];
  long size = lseek(file, 0, SEEK_END);
  for (double began; (began = now()) < start + seconds;) {
    if (pread(file, buffer, bytes, rand_r(&seed) % (size / bytes) * bytes) < 0)
      perror("read"), exit(1);
    if (now() - began > 0.058) printf("%.0f\n", (now() - began) * 1e3);
  }
  return NULL;
}

int main(int, char** words) {
  pthread_t threads[64] = {0};
  path = words[1], bytes = atol(words[4]), seconds = atof(words[3]), start = now();
  for (long i = 0; i < atoi(words[2]); i++)
    pthread_create(&threads[i], NULL, work, (void*)(i * 7919 + 1));
  for (long i = 0; i < atoi(words[2]); i++) pthread_join(threads[i], NULL);
}
