#include <gtest/gtest.h>

#include "agent/base/sha256.h"
#include "wire/crypto.h"

namespace pagelend {
namespace {

TEST(OwnSha256, EqualsTheLibrarysWithAndWithoutTheInstructions) {
  Random random(1);
  std::vector<std::byte> data;
  while (data.size() <= kPageBytes) {
    ASSERT_EQ(agent::own_sha256(data), sha256(data)) << data.size();
    ASSERT_EQ(agent::plain_sha256(data), sha256(data)) << data.size();
    data.push_back(static_cast<std::byte>(random()));
  }
}

}  // namespace
}  // namespace pagelend
