#include "heap/options/default_options.h"

namespace pagelend {
namespace {

// The names allow for builds that are installed by version or by instruction set. A build with
// another digest gets no lines, and is told how to be listed.
OptionRule never_reads_its_code(const std::string& name, const std::string& digest) {
  OptionRule rule{.source = OptionSource::shipped,
                  .names = {name, name + "-*", name + ".*"},
                  .digests = {digest}};
  rule.settings[Option::lines] = Setting::on;
  return rule;
}

OptionRule for_every_other() {
  OptionRule rule{.source = OptionSource::built_in};
  rule.settings[Option::scouts] = Setting::on;
  // With lines, kraken2 took 35 s in the large night, and 199 s without. They are off because a
  // program that reads its own code finds the jumps in it. Turn them on for one that probes a large
  // table and never reads or copies its code. See journal/decisions/lines-off-by-default.md.
  rule.settings[Option::lines] = Setting::off;
  rule.settings[Option::images] = Setting::on;
  rule.settings[Option::imports] = Setting::on;
  return rule;
}

}  // namespace

// These are Debian 12's. journal/decisions/listed-programs.md says how a build gets onto the list.
OptionRules default_rules() {
  return {
      // It does the work of kraken2 2.1.2-2.
      never_reads_its_code("classify",
                           "5af3187d28767a5cdbfd94569ae13ffb70fd6895ff3ec0897a24e97c6a625197"),
      // 0.7.17-7+b2
      never_reads_its_code("bwa",
                           "480b8cce7ac0704f685e2f22cfd34e5f02b520a4bc7ce2d8f30f30d5ccb9c72a"),
      // 2.24+dfsg-3+b1
      never_reads_its_code("minimap2",
                           "a47bc8d7fa61b2e3cae1574a07a59571de4507e62c2fea666bfb23042d33d51c"),
      for_every_other(),
  };
}

}  // namespace pagelend
