#include "jobs/program_costs.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace pagelend::pager {
namespace {

using Samples = std::vector<ProgramCosts::Sample>;

TEST(ProgramCosts, ProcessesAddUpOnlyWhileTheyRunTogether) {
  ProgramCosts costs;
  costs.add(Samples{{"sh", {9, 9}}, {"sort", {2000, 3000}, 1s}, {"sort", {2000, 2000}, 2s}}, 9000);
  costs.add(Samples{{"sort", {0, 3500}, 1s}}, 0);
  costs.add(Samples(4, {"worker", {5000, 5000}}), 6000);
  const nlohmann::json expected{
      {{"name", "worker"}, {"peak_bytes", 6000 * kPageBytes}, {"wait_s", 0}},
      {{"name", "sort"}, {"peak_bytes", 4000 * kPageBytes}, {"wait_s", 4}}};
  EXPECT_EQ(costs.report(), expected);
}

TEST(ProgramCosts, TheLargestOfManyStay) {
  ProgramCosts costs;
  for (size_t step = 1; step <= 100; ++step)
    costs.add(Samples{{std::to_string(step), {0, 2000 * step}}}, 0);
  EXPECT_EQ(costs.report().size(), 16);
  EXPECT_EQ(costs.report().front()["name"], "100");
  EXPECT_EQ(costs.report().back()["name"], "85");
}

}  // namespace
}  // namespace pagelend::pager
