#include <gmock/gmock.h>

#include "config/host_list.h"
#include "os/units.h"

namespace pagelend {
namespace {

using testing::ElementsAre;

TEST(HostList, ExpandsAsSlurmDoes) {
  EXPECT_THAT(expand_host_list("n[08-10,3],gpu7"), ElementsAre("n08", "n09", "n10", "n3", "gpu7"));
  EXPECT_THAT(expand_host_list("n[9-10]"), ElementsAre("n9", "n10"));
  EXPECT_THAT(expand_host_list("r[1-2]n[1,4]-ib"),
              ElementsAre("r1n1-ib", "r1n4-ib", "r2n1-ib", "r2n4-ib"));
  EXPECT_THAT(expand_host_list(" a, b\n c,"), ElementsAre("a", "b", "c"));
}

TEST(HostList, RefusesWhatIsMalformedOrHuge) {
  for (const char* list : {"n[", "n]", "n[]", "n[1-]", "n[-1]", "n[a]", "n[[1]]", "a\"b", "a;b",
                           "n[0-4294967295]", "n[1-99999999999]", "a[1-999]b[1-999]"}) {
    EXPECT_THROW(expand_host_list(list), std::invalid_argument) << list;
  }
}

TEST(HostList, FoldsWhatItExpands) {
  EXPECT_EQ(fold_numbers(expand_numbers("0-3,5,7-8")), "0-3,5,7-8");
}

TEST(Units, ReadsSizesInPowersOf1024) {
  EXPECT_EQ(parse_size("4097"), 4097);
  for (const char* size : {"64M", "64m", "64MB", "64 MiB", "65536K", "0.0625G"}) {
    EXPECT_EQ(parse_size(size), 64 << 20) << size;
  }
  for (const char* size : {"", "M", "-1M", "1e3", "64Q", "1,5G", "nan", "infG", "9999999999T"}) {
    EXPECT_THROW(parse_size(size), std::invalid_argument) << size;
  }
}

TEST(Units, ATimeOtherThanZeroNeedsAUnit) {
  EXPECT_EQ(parse_duration("0"), 0s);
  EXPECT_EQ(parse_duration("150us"), 150us);
  EXPECT_EQ(parse_duration("1.5s"), 1500ms);
  EXPECT_THROW(parse_duration("150"), std::invalid_argument);
}

TEST(Units, ATimeThatRoundsUpKeepsItsDecimal) {
  EXPECT_EQ(format_duration(9'990us), "10.0 ms");
  EXPECT_EQ(format_duration(9'990ms), "10.0 s");
}

}  // namespace
}  // namespace pagelend
