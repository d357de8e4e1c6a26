#include "wire/key_file.h"

#include <gtest/gtest.h>

#include <fstream>

namespace pagelend {
namespace {

namespace fs = std::filesystem;

struct KeyFileTest : testing::Test {
  void SetUp() override { generate_key_file(path); }
  void TearDown() override { fs::remove(path); }

  fs::path path = fs::path(testing::TempDir()) / ("key" + std::to_string(random_boot_id().low));
};

TEST_F(KeyFileTest, IsPrivateAndNeverOverwritten) {
  EXPECT_EQ(fs::status(path).permissions(), fs::perms(0600));
  const KeyRing keys = load_key_file(path);
  EXPECT_EQ(keys.size(), 1);
  EXPECT_THROW(generate_key_file(path), std::runtime_error);
  EXPECT_EQ(load_key_file(path), keys);
}

TEST_F(KeyFileTest, IsRefusedIfOthersCanReadOrWriteIt) {
  for (const int mode : {0604, 0602, 0620, 0640}) {
    fs::permissions(path, fs::perms(mode));
    EXPECT_THROW(load_key_file(path), std::runtime_error) << mode;
  }
}

TEST_F(KeyFileTest, IsRefusedIfMalformed) {
  const std::string key(64, 'a');
  const std::vector<std::string> texts{std::string(),    key.substr(1),
                                       key + "a",        "-" + key.substr(1),
                                       key + "\n" + key, key + "\n" + key + " new\n" + key};
  for (const std::string& text : texts) {
    std::ofstream(path) << text;
    EXPECT_THROW(load_key_file(path), std::runtime_error) << text;
  }
}

TEST_F(KeyFileTest, ChangesInThreeStepsAndOnlyInTheirOrder) {
  const Key old_key = load_key_file(path).front();
  EXPECT_THROW(change_key_file(path, KeyStep::use), std::runtime_error);
  change_key_file(path, KeyStep::add);
  const Key new_key = load_key_file(path).back();
  EXPECT_EQ(load_key_file(path), (KeyRing{old_key, new_key}));
  EXPECT_THROW(change_key_file(path, KeyStep::drop), std::runtime_error);
  change_key_file(path, KeyStep::use);
  EXPECT_EQ(load_key_file(path), (KeyRing{new_key, old_key}));
  EXPECT_THROW(change_key_file(path, KeyStep::use), std::runtime_error);
  change_key_file(path, KeyStep::drop);
  EXPECT_EQ(load_key_file(path), KeyRing{new_key});
  EXPECT_NE(new_key, old_key);
}

}  // namespace
}  // namespace pagelend
