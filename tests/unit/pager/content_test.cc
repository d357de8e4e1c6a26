// Which pages may go into a file's image.

#include "heap/paging/content.h"

#include <gtest/gtest.h>

#include "files/mapped/offered_file.h"
#include "heap/paging/page_table.h"

namespace pagelend::pager {
namespace {

TEST(Content, GoesWithItsOwnerAlthoughAReadKeepsTheFileOpen) {
  const auto file = std::make_shared<OfferedFile>();
  file->status.st_size = 4 * kPageBytes;
  std::optional<FileContent> owned(std::in_place, file, 0);
  owned->first_slot = 100;
  const Content copy = static_cast<const Content&>(*owned);
  Page page{.slot = 102, .source = Page::Source::scratch};
  Chunk chunk{.pages = {&page, 1}};
  EXPECT_FALSE(copy.is_lost());
  EXPECT_EQ(copy.index_of({&chunk}), 2);

  owned.reset();
  EXPECT_TRUE(copy.is_lost());
  EXPECT_EQ(copy.index_of({&chunk}), std::nullopt);
}

}  // namespace
}  // namespace pagelend::pager
