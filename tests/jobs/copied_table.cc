// It names a library's table, so the loader copies that into its static data before it starts.

#include "kit.h"

extern char table[24 * kit::kMiB];

int main() {
  EXPECT(std::ranges::all_of(table, [](char value) { return value == 7; }));
  std::puts("passed");
}
