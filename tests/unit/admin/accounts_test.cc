#include "admin/accounts.h"

#include <gtest/gtest.h>

namespace pagelend {
namespace {

JobFacts step(uid_t uid, const char* id, uint64_t peak, uint64_t now) {
  return {.uid = uid,
          .slurm_id = id,
          .touched_bytes = now,
          .lost_us = 5,
          .peak_bytes = peak,
          .has_overflowed = true};
}

TEST(Accounts, StepsOfOneUsersJobAddUpUntilItIsForgotten) {
  Accounts accounts;
  const std::array running{step(1, "7", 50, 20), step(2, "7.0", 900, 900)};
  accounts.finished(step(1, "7.0", 100, 0), running, Time(1s));
  accounts.finished(step(1, "7.1", 60, 0), running, Time(2s));
  const std::vector<Account> all = accounts.with(running, Time(1h));
  EXPECT_EQ(Json(all), Json(std::vector<Account>{{2, "7", 900, 0, 5}, {1, "7", 120, 0, 15}}));
  EXPECT_EQ(accounts.with({}, Time(1min)).size(), 1);
  EXPECT_EQ(accounts.with({}, Time(1h)).size(), 0);
}

}  // namespace
}  // namespace pagelend
