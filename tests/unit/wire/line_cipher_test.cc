#include <gtest/gtest.h>

#include <algorithm>

#include "wire/crypto.h"

namespace pagelend {
namespace {

constexpr size_t kLines = kPageBytes / kLineBytes;
constexpr PageName kName{.set = {1, 2}, .index = 77, .version = 0x123456789a};

class LineCipherTest : public testing::Test {
 protected:
  LineCipherTest() {
    std::ranges::generate(page, [random = Random(1)]() mutable { return std::byte(random()); });
    cipher.encrypt_for_lender(kName, page, hosted);
  }
  std::vector<std::byte> line(size_t number) const {
    const auto start = hosted.begin() + static_cast<ptrdiff_t>(number * kLineBytes);
    std::vector<std::byte> bytes(start, start + kLineBytes);
    const Bytes tag = Bytes(hosted).subspan(kPageBytes + kTagBytes + number * kLineTagBytes);
    std::copy_n(tag.begin(), kLineTagBytes, std::back_inserter(bytes));
    return bytes;
  }

  AesPageCipher cipher{Key{std::byte{9}}};
  std::vector<std::byte> page = std::vector<std::byte>(kPageBytes);
  std::vector<std::byte> hosted =
      std::vector<std::byte>(kPageBytes + kTagBytes + line_tags_bytes(kPageBytes));
  std::array<std::byte, kLineBytes> plain{};
};

TEST_F(LineCipherTest, EachLineDecryptsByItself) {
  for (size_t number = 0; number < kLines; ++number) {
    ASSERT_TRUE(cipher.decrypt_line(kName, number, line(number), plain));
    EXPECT_TRUE(std::ranges::equal(plain, Bytes(page).subspan(number * kLineBytes, kLineBytes)));
  }
}

TEST_F(LineCipherTest, ALineIsBoundToItsKeyPageVersionAndOffset) {
  EXPECT_FALSE(AesPageCipher(Key{}).decrypt_line(kName, 4, line(4), plain));
  EXPECT_FALSE(cipher.decrypt_line({kName.set, kName.index + 1, kName.version}, 4, line(4), plain));
  EXPECT_FALSE(cipher.decrypt_line({kName.set, kName.index, kName.version + 1}, 4, line(4), plain));
  for (size_t number = 0; number < kLines; ++number) {
    EXPECT_EQ(cipher.decrypt_line(kName, number, line(4), plain), number == 4);
  }
}

TEST_F(LineCipherTest, AnyChangedBitIsNoticed) {
  for (size_t bit = 0; bit < 8 * kEncryptedLineBytes; ++bit) {
    std::vector<std::byte> changed = line(31);
    changed[bit / 8] ^= std::byte(1U << bit % 8);
    EXPECT_FALSE(cipher.decrypt_line(kName, 31, changed, plain)) << bit;
  }
  EXPECT_FALSE(cipher.decrypt_line(kName, 0, std::vector<std::byte>(kEncryptedLineBytes), plain));
}

}  // namespace
}  // namespace pagelend
