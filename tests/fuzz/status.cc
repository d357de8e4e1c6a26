// Whatever some nodes answer, as those of another release might, the others' status is still shown.
#include "fuzz/any_json.h"
#include "fuzz/live_node.h"
#include "monitor/history.h"
#include "node/node_status.h"
#include "status/cluster_status.h"
#include "status/metrics.h"
#include "status/status_text.h"

namespace pagelend::fuzz {
namespace {

Json true_status() {
  const LiveNode live;
  Json status = node_status(live.node);
  status.update({{"pid", 1}, {"boot", "1"}, {"follows", "good"}, {"epoch", 7U}});
  status["shared"].push_back({{"id", "1"},
                              {"label", "0:/data/index"},
                              {"bytes", 8192U},
                              {"readers", 1U},
                              {"in_memory_bytes", 8192U}});
  return status;
}

void distort(Json& value, Input& input) {
  if (!value.is_structured() || value.empty() || input.one_in(8)) {
    value = any_value(input);
    return;
  }
  const auto member = std::next(value.begin(), static_cast<ptrdiff_t>(input.below(value.size())));
  if (input.one_in(8)) {
    value.erase(member);
  } else {
    distort(*member, input);
  }
}

std::string any_answer(Json status, Input& input) {
  if (input.one_in(8)) return std::string(input.text(input.below(256)));
  if (input.one_in(32)) {
    const size_t depth = StatusReply::kMaxStatusBytes / 2 - 8;
    return R"({"jobs":)" + std::string(depth, '[') + std::string(depth, ']') + "}";
  }
  for (size_t left = input.below(8); left > 0; --left) distort(status, input);
  return to_text(status);
}

bool is_safe_for_terminal(std::string_view text) {
  return std::ranges::none_of(text, [](uint8_t letter) { return letter < ' ' && letter != '\n'; });
}

}  // namespace

void run(Input& input) {
  static const Json good = true_status();
  History history;
  for (Time now{}; !input.empty(); now += 1s) {
    const Json status =
        combine_statuses({"before", "good", "after"},
                         {any_answer(good, input), to_text(good), any_answer(good, input)});
    PL_CHECK(status.at("nodes").at(1).at("memory_bytes") == good.at("memory_bytes"));
    const StatusView view{.before = now == Time{} ? nullptr : &history.latest(), .since = 1s};
    const std::string text = status_text(status, view);
    PL_CHECK(text.find(" good ") != std::string::npos && is_safe_for_terminal(text));
    PL_CHECK(metrics_text(status).find(R"(node_up{node="good"} 1)") != std::string::npos);
    history.add(status, now);
    PL_CHECK(Json::accept(to_text(history.for_page())));
  }
}

}  // namespace pagelend::fuzz
