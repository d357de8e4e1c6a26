#include "config/job_options.h"

#include <gmock/gmock.h>

#include "config/config_file.h"
#include "config/default_options.h"
#include "config/name_pattern.h"
#include "config/programs_file.h"
#include "unit/config/temporary_folder.h"

namespace pagelend {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

OptionRules read(const std::string& text) {
  return read_programs_file(TemporaryFolder().write("programs.toml", text));
}

TEST(NamePattern, FitsTheWholeNameAndNoFolder) {
  EXPECT_TRUE(name_fits("/usr/bin/bwa", "bwa"));
  EXPECT_TRUE(name_fits("/usr/bin/bwa (deleted)", "bwa"));
  EXPECT_TRUE(name_fits("/opt/bwa-0.7.17", "bwa-*"));
  EXPECT_TRUE(name_fits("libhts.so.3", "lib*.so*"));
  EXPECT_TRUE(name_fits("", "*"));
  EXPECT_FALSE(name_fits("/bwa/python", "*bwa*"));
  EXPECT_FALSE(name_fits("mybwa", "bwa*"));
  EXPECT_FALSE(name_fits("bwa2", "*bwa"));
  EXPECT_FALSE(name_fits("aba", "ab*ba"));
}

TEST(ProgramsFile, ReadsEverySettingAndTheyReachTheNode) {
  const OptionRules rules = rules_of(text_of(read(R"(
      [[program]]
      name = ["a", "a-*"]
      texts = "Usage:\na\u0000"
      without = ["dlopen"]
      libraries = "liba.so*"
      ends_on = ["SIGINT", "SIGTERM"]
      lines = "auto"
      scouts = "off"
      [[program]]
      name = "b"
      images = "on"
      imports = "on")")));
  ASSERT_EQ(rules.size(), 2);
  EXPECT_EQ(rules[0].source, OptionSource::user);
  EXPECT_THAT(rules[0].names, ElementsAre("a", "a-*"));
  EXPECT_THAT(rules[0].texts, ElementsAre(std::string("Usage:\na\0", 9)));
  EXPECT_THAT(rules[0].without, ElementsAre("dlopen"));
  EXPECT_THAT(rules[0].libraries, ElementsAre("liba.so*"));
  EXPECT_EQ(rules[0].ends_on, 0x4002);
  using enum Setting;
  EXPECT_THAT(rules[0].settings.values, ElementsAre(on, off, unset, unset));
  EXPECT_THAT(rules[1].settings.values, ElementsAre(unset, unset, on, on));
  EXPECT_TRUE(read("# Nothing yet.").empty());
}

TEST(ProgramsFile, NamesTheLineAndTheFix) {
  const std::pair<std::string, const char*> cases[] = {
      {"lines = 'auto'", ":1: program: add its executable's name"},
      {"name = []\nlines = 'auto'", ":1: program: add its executable's name"},
      {"name = 'a'", ":1: program: it sets no option"},
      {"name = '/bin/a'", ":2: name: write a file's name without its folder"},
      {"name = 'a '", ":2: name: remove the space"},
      {"name = 7", ":2: name: write it in quotes"},
      {"name = 'a'\ntexts = ['']", ":3: texts: it is empty"},
      {"name = 'a'\nscouts = true", ":3: scouts: write on, always or off, in quotes"},
      {"name = 'a'\nscouts = 'auto'", ":3: scouts: write on, always or off"},
      {"name = 'a'\nmemory = '4G'", ":3: memory: a program has only"},
      {"name = 'a'\nlibraries = 'b'\nscouts = 'on'", "libraries count only beside lines"},
      {"name = 'a'\nends_on = 'SIGINT'\nscouts = 'on'", "ends_on counts only beside lines"},
      {"name = 'a'\nends_on = 'SIGSEGV'", ":3: ends_on: write SIGHUP"},
      {"name = a", ":2: "},
      {"name = 'a'\nlines = 'off'\n[[programs]]", ":4: programs: each entry starts with"},
  };
  for (const auto& [text, message] : cases) {
    const auto load = [whole = "[[program]]\n" + text] { read(whole); };
    EXPECT_THAT(load, ThrowsMessage<std::invalid_argument>(HasSubstr(message))) << text;
  }
}

TEST(ProgramsFile, TheSitesEntriesStandInItsConfiguration) {
  const Config config = read_config_as_client(
      TemporaryFolder().write("site.toml", "hosts = 'a'\n[[program]]\nname = 'b'\nlines = 'off'"));
  ASSERT_EQ(config.programs.size(), 1);
  EXPECT_EQ(config.programs[0].source, OptionSource::site);
}

TEST(OptionRules, TooManyAreRefused) {
  constexpr size_t kRestBytes = 200;
  EXPECT_LT(text_of(default_rules()).size() + 2 * kMaxRulesBytesOfFile + kRestBytes,
            kMaxRulesBytes);
  const auto load = [] {
    read("[[program]]\nlines = 'off'\nname = '" + std::string(7000, 'a') + "'");
  };
  EXPECT_THAT(load, ThrowsMessage<std::invalid_argument>(HasSubstr("may take 7000")));
}

TEST(OptionRules, NonsenseHasNone) {
  for (const char* text : {"", "7", "[[]]", "[[9,[0,0,0,0],[],[],[],[]]]", "[[0,[0],[],[],[],[]]]",
                           "[[0,[0,0,0,4],[],[],[],[]]]", "[[0,[0,0,0,0],[1],[],[],[]]]"}) {
    EXPECT_TRUE(rules_of(text).empty()) << text;
  }
}

TEST(ShippedList, KnowsTheUsualLibrariesWhereverTheyLie) {
  for (const char* path :
       {"/usr/lib/x86_64-linux-gnu/libz.so.1.2.13", "/usr/lib64/ld-2.17.so",
        "/usr/lib64/libgcc_s-4.8.5-20150702.so.1", "/opt/conda/lib/libstdc++.so.6.0.33",
        "/opt/conda/lib/libomp.so", "/usr/lib/libc.so.6 (deleted)"}) {
    EXPECT_TRUE(is_usual_library(path)) << path;
  }
  for (const char* path : {"/usr/lib/libmemusage.so", "/usr/lib/libc-check.so", "/opt/libz.so.1/a",
                           "/usr/lib/libc_malloc_debug.so.0", "/memfd:libc.so.6", "/lib/libm-"}) {
    EXPECT_FALSE(is_usual_library(path)) << path;
  }
}

}  // namespace
}  // namespace pagelend
