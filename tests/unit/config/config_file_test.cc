#include "config/config_file.h"

#include <gmock/gmock.h>

#include "config/resolve.h"
#include "unit/config/temporary_folder.h"

namespace pagelend {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint64_t kGiB = uint64_t{1} << 30U;

Config read(const std::string& text) {
  return read_config_file(TemporaryFolder().write("site.toml", text), 64 * kGiB);
}

TEST(ConfigFile, OneLineIsEnough) {
  const Config config = read("hosts = 'n[001-800],gpu7'");
  EXPECT_EQ(config.hosts.size(), 801);
  EXPECT_EQ(config.hosts[41].name, "n042");
  EXPECT_EQ(config.hosts[41].address.port, kDefaultPort);
  EXPECT_EQ(config.memory_bytes / kGiB, 54);
  EXPECT_EQ(config.keep_free_bytes / kGiB, 3);
  EXPECT_LE(config.epoch, 5s);
  EXPECT_TRUE(config.lend);
  EXPECT_FALSE(config.injected);
}

TEST(ConfigFile, ReadsEverySetting) {
  const Config config = read(R"(
      hosts = ["a[1-2]", "b:9000"]
      port = 8000
      memory = "1.5 GB"
      keep_free = "0"
      lend = false
      epoch = "750ms"
      run_dir = "/run/x"
      store_dir = "/scratch/x"
      key_file = "/etc/x")");
  EXPECT_THAT(config.names(), ElementsAre("a1", "a2", "b:9000"));
  EXPECT_EQ(config.hosts[1].address.port, 8000);
  EXPECT_EQ(config.hosts[2].address.port, 9000);
  EXPECT_EQ(config.memory_bytes, 3 * kGiB / 2);
  EXPECT_EQ(config.keep_free_bytes, 0);
  EXPECT_FALSE(config.lend);
  EXPECT_EQ(config.epoch, 750ms);
  EXPECT_EQ(config.run_dir, "/run/x");
  EXPECT_EQ(config.store_dir, "/scratch/x");
  EXPECT_EQ(config.key_file, "/etc/x");
}

std::vector<int> racks_in(const std::string& text) {
  std::vector<int> racks;
  for (const Host& host : read(text).hosts)
    racks.push_back(static_cast<int>(host.rack.value_or(-1)));
  return racks;
}

TEST(ConfigFile, RacksAreListed) {
  EXPECT_THAT(racks_in("racks = ['n[1-2],other', 'n3,n4']\nhosts = 'n[1-3],n4-ib.site:9000,n5'"),
              ElementsAre(0, 0, 1, 1, -1));
  EXPECT_THAT([] { read("hosts = 'n1'\nracks = ['m1']"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr(":2: racks: no rack has any")));
}

TEST(ConfigFile, RacksComeFromSlurmsTopology) {
  const TemporaryFolder folder;
  const auto setting = [&](const std::string& topology) {
    return "hosts = 'n[1-6]'\nracks = '" + folder.write("topology.conf", topology).native() + "'";
  };
  EXPECT_THAT(racks_in(setting("# SwitchName=old Nodes=n[1-6]\r\n"
                               "SwitchName=top Switches=nodes,s2\r\n"
                               "SwitchName=nodes Nodes=n[1,3] LinkSpeed=100 # Nodes=n6\r\n\n"
                               "switchname=s2\tnodes = \"n2,\\\nn3,n4\"\n"
                               "BlockName=b NODES=n5")),
              ElementsAre(0, 1, 0, 1, 2, -1));
  EXPECT_THAT([&] { read(setting("- topology: tree")); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("has no line like")));
  EXPECT_THAT([] { read("hosts = 'n1'\nracks = '/no/topology.conf'"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("racks: cannot read /no/")));
}

TEST(ConfigFile, OnlyANodeNeedsTheSealersAccount) {
  const TemporaryFolder folder;
  const auto file = folder.write("site.toml", "hosts = 'a'\nsealer = 'no-such-account'\nport = 9");
  EXPECT_EQ(read_config_as_client(file).hosts[0].address.port, 9);
  EXPECT_THAT([&] { read_config_file(file, 64 * kGiB); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("an account on this machine")));
}

TEST(ConfigFile, ReadsWhatWindowsEditorsSave) {
  EXPECT_EQ(read("\xEF\xBB\xBFhosts = 'a'\r\nmemory = '2G'\r\n").memory_bytes, 2 * kGiB);
}

TEST(ConfigFile, AMistakeGetsItsLineAndItsFix) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"memory = 48G", "Settings look like: memory = \"48G\""},
      {"memory = 48", "write it in quotes, like \"48G\""},
      {"memory = '48'", "write 48M, 48G or 48%"},
      {"memory = '1,5G'", "write it like 64M or 1.5G"},
      {"memory = '65G'", "more than this machine's 64.0 GiB"},
      {"memory = '101%'", "more than this machine's"},
      {"memory = '99999999999999999999999%'", "more than this machine's"},
      {"memory = '1M'", "at least 4.0 MiB"},
      {"memroy = '1G'", "no such setting. The settings are: always_borrow "},
      {"net_delay = '1ms'", "no such setting"},
      {"[node]", "the file has no sections"},
      {"dscp = 64", "whole number from 0 to 63"},
      {"dscp = true", "whole number from 0 to 63"},
      {"mtu = 1500.5", "whole number from 1280"},
      {"max_gbps = '10G'", "without quotes or a unit"},
      {"max_gbps = nan", "from 0.1 to 800"},
      {"port = 70000", "from 1 to 65535"},
      {"port = '80'", "without quotes"},
      {"lend = 'off'", "write true or false"},
      {"epoch = '1m'", "from 250ms to 5s"},
      {"store_dir = 'store'", "write an absolute path"},
      {"run_dir = '/" + std::string(70, 'x') + "'", "at most 60 bytes"},
      {"hosts = 'n[1-3],n2'", "n2 is listed twice"},
      {"hosts = 'n[3-1]'", "write 1-3"},
      {"hosts = 'n[1-3'", "a pattern like n[001-800]"},
      {"hosts = 'n:x'", "from 1 to 65535"},
      {"hosts = []", "list the cluster's nodes"},
  };
  for (const auto& mistake : mistakes) {
    EXPECT_THAT(
        [&] { read("# A comment\n" + mistake.first); },
        ThrowsMessage<std::exception>(AllOf(HasSubstr("site.toml:2: "), HasSubstr(mistake.second))))
        << mistake.first;
  }
  EXPECT_THAT([] { read(""); }, ThrowsMessage<std::exception>(HasSubstr("add a line like hosts")));
}

size_t self_in(const std::string& hosts, const std::string& name = "") {
  Config config = read("hosts = '" + hosts + "'");
  resolve_hosts(config, "");
  return find_self(config, name);
}

TEST(FindSelf, TakesTheEntryWithThisMachinesAddress) {
  EXPECT_EQ(self_in("localhost"), 0);
  EXPECT_EQ(self_in("127.0.0.[1-3]", "127.0.0.2"), 1);
}

TEST(FindSelf, NeverGuesses) {
  const auto fails_with = [](const char* fix) {
    return ThrowsMessage<std::exception>(HasSubstr(fix));
  };
  EXPECT_THAT([] { self_in("127.0.0.[1-3]"); }, fails_with("choose with --host"));
  EXPECT_THAT([] { self_in("203.0.113.[1-3]"); }, fails_with("add the machine to hosts"));
  EXPECT_THAT([] { self_in("203.0.113.1,127.0.1.1"); }, fails_with("other nodes cannot reach"));
}

}  // namespace
}  // namespace pagelend
