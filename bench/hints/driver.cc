// drv MIB THREADS SECONDS WORK_NS LEAD(accesses per thread) SKEW
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>
using u64 = unsigned long;
using C = std::chrono::steady_clock;
struct Ring {
  alignas(64) std::atomic<u64> head;
  alignas(64) std::atomic<u64> tail;
  u64 h[65536];
};
u64 mix(u64 x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}
int main(int, char** v) {
  u64 n = atol(v[1]) << 17;
  int T = atoi(v[2]), S = atoi(v[3]), W = atoi(v[4]), L = atoi(v[5]);
  double sk = atof(v[6]);
  Ring* r =
      (Ring*)mmap(0, 16 * sizeof(Ring), 3, MAP_SHARED, open(getenv("PAGELEND_HINTS"), O_RDWR), 0);
  u64* h = (u64*)mmap(0, n * 8, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  auto t0 = C::now();
  for (u64 i = 0; i < n; i++) h[i] = mix(i);
  printf("fill %.1f s %d\n", std::chrono::duration<double>(C::now() - t0).count(), getpid());
  fflush(stdout);
  std::atomic<bool> stop{};
  std::atomic<u64> done{};
  std::vector<std::thread> ts;
  for (int t = 0; t < T; t++)
    ts.emplace_back([&, t] {
      auto at = [&](u64 i) {
        u64 x = mix(i * 64 + t), p = n / 1024;
        return (u64)(pow((x >> 11) * 0x1p-53, sk) * p) * 2654435761 % p * 1024 + x % 1024;
      };
      for (u64 i = 0; !stop; i++) {
        if (L) {
          u64 k = r[t].head;
          r[t].h[k % 65536] = (u64)&h[at(i + L)];
          r[t].head = k + 1;
        }
        u64 w = at(i);
        if (h[w] != mix(w)) puts("WRONG"), _exit(1);
        for (int k = 0; k < W / 3; k++) {
          w = mix(w);
          asm volatile("" : "+r"(w));
        }
        if (i % 64 == 0) done += 64;
      }
    });
  for (int s = 0; s < S; s++) {
    sleep(1);
    printf("%lu ", done.exchange(0) / 1000);
    fflush(stdout);
  }
  stop = 1;
  for (auto& t : ts) t.join();
  puts("k accesses/s");
}
