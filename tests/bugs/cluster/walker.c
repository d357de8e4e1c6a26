// walker CONTROL MIB [INDEX]: fills a heap, maps the index if one is named, and then does what the
// file CONTROL says. It checks each word that it reads, and each address depends on the last word,
// so that nothing can be fetched ahead.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { REST, READ, WRITE, PASS, SHRINK, END };
enum { WORDS = 1024 };
static volatile struct {
  uint64_t order, argument, ready, accesses, slow, longest_us;
}* control;
static volatile uint64_t *heap, *table;
static uint16_t* versions;
static size_t pages, table_pages;

static uint64_t now_us(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 31) * 0x9e3779b97f4a7c15u + 1;
  x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9u;
  return x ^ x >> 32;
}

static uint64_t word(size_t page, size_t at) {
  return mix(page * WORDS + at + ((uint64_t)versions[page] << 40));
}

static void fill(size_t page) {
  for (size_t at = 0; at < WORDS; ++at) heap[page * WORDS + at] = word(page, at);
}

// Each page of the index starts with its own number.
static uint64_t look(size_t page) {
  uint64_t start = now_us(), at = start % WORDS;
  uint64_t got = page < pages ? heap[page * WORDS + at] : table[(page - pages) * WORDS];
  if (got != (page < pages ? word(page, at) : page - pages))
    printf("wrong bytes in page %zu\n", page), exit(3);
  uint64_t took = now_us() - start;
  ++control->accesses;
  control->slow += took > 90000;
  if (took > control->longest_us) control->longest_us = took;
  return got;
}

int main(int argc, char** argv) {
  pages = atol(argv[2]) * 128;
  versions = calloc(pages + 1, sizeof *versions);
  heap = mmap(0, pages * 8192 + 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  heap = (uint64_t*)(((uintptr_t)heap + 8191) & ~8191ul);
  for (size_t page = 0; page < pages; ++page) fill(page);
  if (argv[1][0] == '+')
    return usleep(1000 * atol(argv[1]));  // +N for CONTROL: it just stays for N ms.
  control = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
  if (argc > 3) {
    int file = open(argv[3], O_RDONLY);
    table_pages = lseek(file, 0, SEEK_END) / 8192;
    table = mmap(0, table_pages * 8192, PROT_READ, MAP_PRIVATE, file, 0);
  }
  control->ready = 1;
  for (uint64_t state = getpid(), order; (order = control->order) != END;) {
    size_t all = pages + table_pages;
    if (order == REST) {
      usleep(5000);
    } else if (order == PASS) {  // Each page once, in a scattered order.
      for (size_t step = 0, page = 0; step < all; ++step)
        page = (page + 1009 + (look(page) == ~0ul)) % all;
      control->order = REST;
    } else if (order == SHRINK) {  // To `argument` MiB.
      size_t left = control->argument * 128;
      munmap((void*)(heap + left * WORDS), (pages - left) * 8192);
      pages = left;
      control->order = REST;
    } else {  // At random, with a pause of `argument` microseconds.
      size_t page = state % all;
      state = mix(state + look(page));
      if (order == WRITE && page < pages) ++versions[page], fill(page);
      if (control->argument) usleep(control->argument);
    }
  }
}
