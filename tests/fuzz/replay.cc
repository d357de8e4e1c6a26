// Drives a target without libFuzzer: `fuzz_NAME COUNT FOLDER` runs each file in FOLDER, and then
// COUNT seeded inputs, which are random bytes or damaged copies of those files.
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
#include <set>
#include <vector>

// NOLINTNEXTLINE(*-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

namespace {

namespace fs = std::filesystem;
using Sample = std::vector<uint8_t>;

Sample seeded(uint64_t seed, const std::vector<Sample>& kept) {
  std::mt19937_64 random(seed);
  if (kept.empty() || seed % 2 == 0) {
    Sample sample(random() % 1024);
    std::ranges::generate(sample, std::ref(random));
    return sample;
  }
  Sample sample = kept[random() % kept.size()];
  for (size_t left = 1 + random() % 4; left > 0 && !sample.empty(); --left) {
    const auto other = static_cast<uint8_t>(sample[random() % sample.size()] + random() % 2);
    sample[random() % sample.size()] = other;
  }
  return sample;
}

}  // namespace

int main(int count, char** words) try {
  if (count != 3) throw std::invalid_argument("give a number of inputs and a folder");
  std::set<fs::path> files;
  if (fs::exists(words[2])) files.insert(fs::directory_iterator(words[2]), {});
  std::vector<Sample> kept;
  for (const fs::path& path : files) {
    std::cerr << path << '\n';
    std::ifstream file(path, std::ios::binary);
    const Sample& sample =
        kept.emplace_back(std::istreambuf_iterator<char>(file), std::istreambuf_iterator<char>());
    LLVMFuzzerTestOneInput(sample.data(), sample.size());
  }
  for (uint64_t seed = 0; seed < std::stoull(words[1]); ++seed) {
    std::cerr << seed << ' ';
    const Sample sample = seeded(seed, kept);
    LLVMFuzzerTestOneInput(sample.data(), sample.size());
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
