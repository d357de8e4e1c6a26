#include "seal/unsealed_cipher.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace pagelend {
namespace {

using Buffer = std::vector<std::byte>;

constexpr PageName kName{.index = 77};

class UnsealedCipherTest : public testing::Test {
 protected:
  Buffer hosted() {
    Buffer out(kPageBytes + kTagBytes + line_tags_bytes(kPageBytes));
    cipher.encrypt_for_lender(kName, page, out);
    return out;
  }

  UnsealedCipher cipher{Key{std::byte{9}}};
  Buffer page = Buffer(kPageBytes, std::byte{5});
};

TEST_F(UnsealedCipherTest, APageOpensOnlyUnchangedAndUnderItsName) {
  Buffer encrypted = hosted();
  encrypted.resize(kPageBytes + kTagBytes);
  Buffer plain(kPageBytes);
  ASSERT_TRUE(cipher.decrypt(kName, encrypted, plain));
  EXPECT_EQ(plain, page);
  EXPECT_FALSE(cipher.decrypt({.index = 78}, encrypted, plain));
  EXPECT_FALSE(UnsealedCipher(Key{}).decrypt(kName, encrypted, plain));
  for (std::byte& byte : encrypted) {
    byte ^= std::byte{1};
    ASSERT_FALSE(cipher.decrypt(kName, encrypted, plain));
    byte ^= std::byte{1};
  }
}

TEST_F(UnsealedCipherTest, ALineOpensOnlyUnchangedAndInItsPlace) {
  const Buffer whole = hosted();
  Buffer line(&whole[4 * kLineBytes], &whole[5 * kLineBytes]);
  std::copy_n(&whole[kPageBytes + kTagBytes + 4 * kLineTagBytes], kLineTagBytes,
              std::back_inserter(line));
  Buffer plain(kLineBytes);
  ASSERT_TRUE(cipher.decrypt_line(kName, 4, line, plain));
  EXPECT_EQ(plain, Buffer(kLineBytes, std::byte{5}));
  EXPECT_FALSE(cipher.decrypt_line(kName, 5, line, plain));
  EXPECT_FALSE(cipher.decrypt_line({.index = 78}, 4, line, plain));
  line[9] ^= std::byte{1};
  EXPECT_FALSE(cipher.decrypt_line(kName, 4, line, plain));
}

TEST_F(UnsealedCipherTest, EqualBlocksLookDifferent) {
  const Buffer whole = hosted();
  std::set<Buffer> blocks;
  for (size_t at = 0; at < kPageBytes; at += 16) blocks.emplace(&whole[at], &whole[at + 16]);
  EXPECT_EQ(blocks.size(), kPageBytes / 16);
}

// Under GCM, the sum of three ciphertexts with one nonce is a fourth.
TEST_F(UnsealedCipherTest, OtherContentsOfAPageHelpNoForger) {
  const auto is_forged = [this](PageCipher& victim) {
    Buffer sum(kPageBytes + kTagBytes);
    Buffer one(sum.size());
    for (size_t at = 0; at < 3; ++at) {
      page[at] ^= std::byte{1};
      victim.encrypt(kName, page, one);
      std::ranges::transform(sum, one, sum.begin(), std::bit_xor());
    }
    Buffer plain(kPageBytes);
    return victim.decrypt(kName, sum, plain);
  };
  AesPageCipher gcm{Key{}};
  EXPECT_TRUE(is_forged(gcm));
  EXPECT_FALSE(is_forged(cipher));
}

}  // namespace
}  // namespace pagelend
