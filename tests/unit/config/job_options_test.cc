#include "heap/options/job_options.h"

#include <gmock/gmock.h>

#include "config/config_file.h"
#include "config/programs_file.h"
#include "heap/options/default_options.h"
#include "heap/options/name_pattern.h"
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
      digests = "480B8CCE7AC0704F685E2F22CFD34E5F02B520A4BC7CE2D8F30F30D5CCB9C72A"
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
  EXPECT_THAT(rules[0].digests,
              ElementsAre("480b8cce7ac0704f685e2f22cfd34e5f02b520a4bc7ce2d8f30f30d5ccb9c72a"));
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
      {"name = 'a'\ndigests = ['']", ":3: digests: it is empty"},
      {"name = 'a'\ndigests = '480b'", ":3: digests: \"480b\" is not the 64 digits"},
      {"name = 'a'\ntexts = 'b'", ":3: texts: a build is now known by its digests. Remove this"},
      {"name = 'a'\nwithout = 'b'", ":3: without: a build is now known"},
      {"name = 'a'\nscouts = true", ":3: scouts: write on, always or off, in quotes"},
      {"name = 'a'\nscouts = 'auto'", ":3: scouts: write on, always or off"},
      {"name = 'a'\nmemory = '4G'", ":3: memory: a program has only"},
      {"name = 'a'\nlibraries = 'b'\nscouts = 'on'", "run 'pagelend allow-lines PROGRAM'"},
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
  for (const char* text : {"", "7", "[[]]", "[[9,[0,0,0,0],[],[],0]]", "[[0,[0],[],[],0]]",
                           "[[0,[0,0,0,4],[],[],0]]", "[[0,[0,0,0,0],[1],[],0]]"}) {
    EXPECT_TRUE(rules_of(text).empty()) << text;
  }
}

TEST(ProgramsFile, ListsABuildOnceWhateverItsName) {
  const TemporaryFolder folder;
  const auto file = folder.write("programs.toml", "# No end of line");
  const std::vector<ListedFile> build{{"/opt/a\"'\n[b]", std::string(64, 'a')},
                                      {"/opt/libb.so", std::string(64, 'b')}};
  EXPECT_TRUE(list_build(file, build));
  EXPECT_FALSE(list_build(file, build));
  EXPECT_THROW(list_build(file, {{"/opt/ a", std::string(64, 'c')}}), std::invalid_argument);
  const OptionRules rules = read_programs_file(file);
  ASSERT_EQ(rules.size(), 1);
  EXPECT_THAT(rules[0].names, ElementsAre("a\"'\n[b]"));
  EXPECT_THAT(rules[0].digests, ElementsAre(build[0].digest, build[1].digest));
  EXPECT_EQ(rules[0].settings[Option::lines], Setting::on);
}

}  // namespace
}  // namespace pagelend
