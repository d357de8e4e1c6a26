// Does the two slow steps of `bwa index` on all cores, in a minute where bwa needs a quarter hour.
//
//   pagelend-sort-suffixes PREFIX
//
// It reads PREFIX.pac, from `bwa fa2pac -f`. It writes PREFIX.sa, and PREFIX.bwt as
// `bwa bwtupdate` wants it. Suffixes are simply compared, so long exact repeats make it slow.

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <iostream>
#include <iterator>
#include <limits>
#include <numeric>
#include <stdexcept>
#include <string>
#include <vector>

namespace {

constexpr uint64_t kWordBases = 32;
constexpr uint64_t kSampleInterval = 32;  // bwa keeps the position of every 32nd suffix.

/// The reference followed by its reverse complement, at two bits a base, first base highest.
class Text {
 public:
  explicit Text(const std::string& pac_path) {
    std::ifstream file(pac_path, std::ios::binary);
    const std::vector<char> pac{std::istreambuf_iterator<char>(file), {}};
    if (pac.size() < 2) throw std::runtime_error("cannot read " + pac_path);
    const uint64_t bases = (pac.size() - 2) * 4 + static_cast<uint8_t>(pac.back());
    size_ = 2 * bases;
    if (size_ >= std::numeric_limits<uint32_t>::max()) {
      throw std::runtime_error("the reference may have 2.1 Gbp at most");
    }
    words_.resize(size_ / kWordBases + 2);
    for (uint64_t at = 0; at < bases; ++at) {
      const uint64_t base = static_cast<uint8_t>(pac[at / 4]) >> (6 - at % 4 * 2) & 3;
      set(at, base);
      set(size_ - 1 - at, 3 - base);
    }
  }

  uint64_t size() const { return size_; }
  uint64_t base(uint64_t at) const { return word(at) >> 62; }

  /// The 32 bases from `at` on, with zeros beyond the end.
  uint64_t word(uint64_t at) const {
    const uint64_t shift = at % kWordBases * 2;
    return words_[at / kWordBases] << shift | words_[at / kWordBases + 1] >> 1 >> (63 - shift);
  }

  bool suffix_less(uint64_t one, uint64_t other) const {
    for (; std::max(one, other) < size_; one += kWordBases, other += kWordBases) {
      if (word(one) != word(other)) return word(one) < word(other);
    }
    return one > other;
  }

 private:
  void set(uint64_t at, uint64_t base) {
    words_[at / kWordBases] |= base << (62 - at % kWordBases * 2);
  }

  uint64_t size_ = 0;
  std::vector<uint64_t> words_;
};

/// The positions of all suffixes in their order, the empty one first.
std::vector<uint32_t> sorted_suffixes(const Text& text) {
  constexpr int kBucketBits = 14;
  const auto bucket_of = [&](uint64_t at) { return text.word(at) >> (64 - kBucketBits); };
  std::vector<uint64_t> starts((1 << kBucketBits) + 1);
  for (uint64_t at = 0; at <= text.size(); ++at) ++starts[bucket_of(at) + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<uint32_t> suffixes(text.size() + 1);
  std::vector<uint64_t> next = starts;
  for (uint64_t at = 0; at <= text.size(); ++at) suffixes[next[bucket_of(at)]++] = at;

#pragma omp parallel for schedule(dynamic)
  for (size_t bucket = 0; bucket < starts.size() - 1; ++bucket) {
    // A copy of each suffix's first word saves most comparisons a cache miss.
    std::vector<std::pair<uint64_t, uint32_t>> keyed;
    for (uint64_t row = starts[bucket]; row < starts[bucket + 1]; ++row) {
      keyed.emplace_back(text.word(suffixes[row]), suffixes[row]);
    }
    std::ranges::sort(keyed, [&](const auto& one, const auto& other) {
      return one.first != other.first ? one.first < other.first
                                      : text.suffix_less(one.second, other.second);
    });
    for (size_t i = 0; i < keyed.size(); ++i) suffixes[starts[bucket] + i] = keyed[i].second;
  }
  return suffixes;
}

template <typename Word>
void write(std::ofstream& file, const std::vector<Word>& words) {
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.write(reinterpret_cast<const char*>(words.data()),
             static_cast<std::streamsize>(words.size() * sizeof(Word)));
  file.flush();
}

void build(const std::string& prefix) {
  const Text text(prefix + ".pac");
  const std::vector<uint32_t> suffixes = sorted_suffixes(text);

  // Both files begin with the row of the whole text, and how many bases are at most A, C, G and T.
  const uint64_t primary = std::ranges::find(suffixes, 0) - suffixes.begin();
  std::vector<uint64_t> header{primary, 0, 0, 0, 0};
  for (uint64_t at = 0; at < text.size(); ++at) ++header[1 + text.base(at)];
  std::partial_sum(header.begin() + 1, header.end(), header.begin() + 1);

  // The transform is the base before each suffix. The whole text has none, and is left out.
  std::vector<uint32_t> transform((text.size() + 15) / 16);
#pragma omp parallel for
  for (size_t word = 0; word < transform.size(); ++word) {
    for (uint64_t at = word * 16; at < std::min(word * 16 + 16, text.size()); ++at) {
      transform[word] |= text.base(suffixes[at < primary ? at : at + 1] - 1) << (30 - at % 16 * 2);
    }
  }
  std::ofstream bwt(prefix + ".bwt", std::ios::binary);
  write(bwt, header);
  write(bwt, transform);

  std::vector<uint64_t> samples{kSampleInterval, text.size()};
  for (uint64_t row = kSampleInterval; row <= text.size(); row += kSampleInterval) {
    samples.push_back(suffixes[row]);
  }
  std::ofstream sa(prefix + ".sa", std::ios::binary);
  write(sa, header);
  write(sa, samples);
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("expected: PREFIX");
  build(argv[1]);
} catch (const std::exception& error) {
  std::cerr << "pagelend-sort-suffixes: " << error.what() << '\n';
  return 2;
}
