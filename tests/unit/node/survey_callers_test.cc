#include "node/survey_callers.h"

#include <gtest/gtest.h>

#include <thread>

#include "admin/client.h"
#include "unit/config/temporary_folder.h"

namespace pagelend {
namespace {

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// Each of its nodes gives the same long status.
struct ManyNodes : Transport {
  explicit ManyNodes(Timers& timers)
      : deliver(timers, [this] {
          for (const auto& header : std::exchange(sent, {})) router.deliver({}, header, {});
        }) {
    router.on<StatusRequest>([this](const Peer& from, StatusRequest& request, Bytes) {
      router.send(from, StatusReply{request, status});
    });
  }
  void send(const Peer& /*to*/, const Outgoing& message) override {
    sent.emplace_back(message.header.begin(), message.header.end());
    deliver.next_turn();
  }

  std::string status = std::string(StatusReply::kMaxStatusBytes, '"');
  std::vector<std::vector<std::byte>> sent;
  Router router{*this};
  Timer deliver;
};

TEST(SurveyCallers, NoTurnWritesTheWholeAnswerOfALargeCluster) {
  Config config;
  for (uint32_t node = 1; node <= 800; ++node)
    config.hosts.push_back({.name = std::to_string(node), .address = {.host = node}});
  const std::vector<Peer> members;
  const TemporaryFolder folder;
  EventLoop loop;
  ManyNodes nodes(loop.timers());
  AdminServer server(loop, folder.path());
  SurveyCallers callers(loop.timers(), nodes.router, config, members);
  server.on_slow("survey", [&](const Json&, const Caller& caller, const AdminServer::Reply& reply) {
    callers.add(caller, reply);
  });
  const Json expected = Survey::Statuses(config.hosts.size(), nodes.status);
  Duration last = thread_time();
  ASSERT_FALSE(to_text(expected).empty());
  const Duration whole = thread_time() - last;

  Duration longest{};
  Timer look(loop.timers(), [&] {
    const Duration now = thread_time();
    longest = std::max(longest, now - std::exchange(last, now));
    look.next_turn();
  });
  // A virtual machine can charge a thread for time that it did not run.
  Duration best = Duration::max();
  for (int tries = 0; tries < 5 && best >= whole / 2; ++tries) {
    const std::jthread client([&] {
      EXPECT_TRUE(admin_call(folder.path(), "survey", Json::object(), 120s).at("statuses").size() ==
                  expected.size());
      loop.post([&] { loop.stop(); });
    });
    last = thread_time();
    longest = {};
    look.next_turn();
    loop.refresh_time();
    loop.run();
    best = std::min(best, longest);
  }
  EXPECT_LT(best, whole / 2);
}

}  // namespace
}  // namespace pagelend
