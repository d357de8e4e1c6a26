#include "config/default_options.h"

#include <algorithm>
#include <filesystem>

namespace pagelend {
namespace {

// Its source reads none of its code. The texts are in each of its releases, and the names allow for
// builds that are installed by version or by instruction set. None of these programs has use for
// what `without` lists, so a build that has is another's work, and may look at itself.
OptionRule never_reads_its_code(const std::string& name, std::vector<std::string> texts) {
  OptionRule rule{.source = OptionSource::shipped,
                  .names = {name, name + "-*", name + ".*"},
                  .texts = std::move(texts),
                  .without = {"/proc/self", "dladdr", "dlopen", "mprotect"}};
  rule.settings[Option::lines] = Setting::on;
  return rule;
}

OptionRule for_every_other() {
  OptionRule rule{.source = OptionSource::built_in};
  rule.settings[Option::scouts] = Setting::on;
  // With lines, kraken2 took 35 s in the large night, and 199 s without. They are off because a
  // program that reads its own code finds the jumps in it. Turn them on for one that probes a large
  // table and never reads or copies its code. See journal/lines-off-by-default.md.
  rule.settings[Option::lines] = Setting::off;
  rule.settings[Option::images] = Setting::on;
  rule.settings[Option::imports] = Setting::on;
  return rule;
}

}  // namespace

// journal/listed-programs.md says how a program gets onto the list.
OptionRules default_rules() {
  return {
      // It does kraken2's work.
      never_reads_its_code("classify", {"Usage: classify [options] <fasta/fastq file(s)>",
                                        "Kraken 2 index filename"}),
      never_reads_its_code("bwa", {"Program: bwa (alignment via Burrows-Wheeler transformation)",
                                   "Usage: bwa mem [options] <idxbase>"}),
      never_reads_its_code("minimap2", {"Usage: minimap2 [options] <target.fa>|<target.idx>",
                                        "use homopolymer-compressed k-mer"}),
      for_every_other(),
  };
}

// They are glibc, zlib and the runtimes of GCC, Clang and Intel's compilers. A file's version
// stands after ".so", or on older systems before it, as in libm-2.17.so.
bool is_usual_library(const std::string& path) {
  constexpr std::string_view kNames[] = {
      "ld",       "ld-linux-x86-64", "libc",    "libm",      "libmvec",   "libpthread",
      "librt",    "libdl",           "libz",    "libz-ng",   "libstdc++", "libgcc_s",
      "libgomp",  "libatomic",       "libc++",  "libc++abi", "libunwind", "libomp",
      "libiomp5", "libimf",          "libsvml", "libintlc",  "libirng"};
  const std::string file = std::filesystem::path(path).filename();
  return std::ranges::any_of(kNames, [&](std::string_view name) {
    if (!file.starts_with(name)) return false;
    const std::string_view rest = std::string_view(file).substr(name.size());
    return rest.starts_with(".so") ||
           (rest.starts_with('-') && rest.find_first_of("0123456789") == 1);
  });
}

}  // namespace pagelend
