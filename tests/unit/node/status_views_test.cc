#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "admin/job_facts.h"
#include "node/sharing_status.h"
#include "status/cluster_status.h"
#include "status/metrics.h"
#include "status/status_text.h"

namespace pagelend {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

constexpr uint64_t kMiB = 1U << 20U;

Json job_of(uid_t user, const std::string& command, uint64_t lost_percent, Bound bound) {
  return JobFacts{
      .uid = user, .command = command, .wall_us = 100, .lost_us = lost_percent, .bound_by = bound};
}

Json three_nodes() {
  const Json well{{"version", PAGELEND_VERSION},
                  {"memory_bytes", 64 * kMiB},
                  {"disk", {{"free_bytes", 16 * kMiB}}}};
  Json borrower = well;
  borrower.update({{"lent_bytes", 9 * kMiB},
                   {"lent_by_user", {{0, 6 * kMiB}, {7, kMiB}}},
                   {"lenders", 2},
                   {"largest_lenders",
                    {{{"name", "c"}, {"bytes", 6 * kMiB}}, {{"name", "b"}, {"bytes", 3 * kMiB}}}}});
  for (uint64_t lost = 30; lost < 90; lost += 10)
    borrower["job_list"].push_back(job_of(0, "lost" + std::to_string(lost), lost, Bound::link));
  borrower["job_list"].push_back(job_of(7, "recovered", 99, Bound::nothing));
  Json odd = well;
  odd.update({{"version", R"(9"} 1)"}, {"state", "draining"}, {"disk", {{"free_bytes", kMiB}}}});
  odd["job_list"].push_back(job_of(7, "\033[2Jcapped", 95, Bound::borrow));
  odd["shared"].push_back({{"id", "1f"},
                           {"label", "7:/data/patient17"},
                           {"bytes", 4 * kMiB},
                           {"in_memory_bytes", 3 * kMiB}});
  return combine_statuses({"a", "b", "c"}, {to_text(borrower), to_text(well), to_text(odd)});
}

TEST(StatusText, NamesBorrowersTheirLendersAndTheSlowestJobs) {
  const std::string text = status_text(three_nodes(), {});
  EXPECT_THAT(text, ContainsRegex("\na +9.0 MiB +2  c 6.0 MiB, b 3.0 MiB\n"));
  EXPECT_THAT(text, ContainsRegex("\nc [^\n]* 95% borrow +.\\[2Jcapped\na [^\n]*lost80\n"));
  EXPECT_TRUE(text.ends_with("lost50\n")) << text;
  EXPECT_THAT(text, Not(ContainsRegex("recovered|\033")));
  EXPECT_THAT(text, HasSubstr("Backing store nearly full: 2 (c)\n"));
  EXPECT_THAT(text, HasSubstr("Of another release than " PAGELEND_VERSION ": 2 (c)\n"));
}

TEST(StatusForUser, HasNoAdviceForOtherUsersJobs) {
  const std::vector<std::string> advice{R"(allow-lines /patient17/x],"uid":7\)", "more"};
  Json status;
  for (const uid_t user : {0, 7, 8})
    status["job_list"].push_back(JobFacts{.uid = user, .advice = advice}.with_advice());
  const Json seen = Json::parse(status_for_user(to_text(status), 7))["job_list"];
  EXPECT_EQ(seen[0]["advice"], Json::array());
  EXPECT_EQ(seen[1], status["job_list"][1]);
  EXPECT_EQ(seen[2]["advice"], Json::array());
}

TEST(Metrics, TellOfStoresDrainsReleasesUsersAndIndexes) {
  const std::string text = metrics_text(three_nodes());
  for (const char* line : {R"(store_free_bytes{node="c"} 1048576)",
                           R"(node_info{node="c",version="9\"} 1",state="draining"} 1)",
                           R"(user_borrowed_bytes{node="a",uid="0"} 6291456)",
                           R"(user_borrowed_bytes{node="a",uid="7"} 1048576)",
                           R"(index_in_memory_bytes{id="1f"} 3145728)"})
    EXPECT_THAT(text, HasSubstr(std::string("\npagelend_") + line + '\n'));
  EXPECT_THAT(text, Not(HasSubstr("patient17")));
}

}  // namespace
}  // namespace pagelend
