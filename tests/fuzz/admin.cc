// Any request on the admin socket gets one answer, which is a result or an error.
#include "fuzz/any_json.h"
#include "fuzz/live_node.h"

namespace pagelend::fuzz {
namespace {

std::string any_request(Input& input) {
  if (input.one_in(8)) return std::string(input.text(input.below(256)));
  Json request{{"verb", input.one_of({"status", "drain", "expect", "job_ended", "set_keys",
                                      "volume_create", "volume_delete", "volume_list"})},
               {"name", input.one_of({"a", "b", "..", "", "a.volume"})},
               {"on", input.one_in(2)},
               {"bytes", input.number()},
               {"size_bytes", input.number()},
               {"within_ns", static_cast<int64_t>(input.number())},
               {"keys", KeyRing(input.below(4))}};
  // The node spaces surveys out, which takes time.
  if (input.one_in(128)) request["verb"] = "survey";
  for (Json& value : request) {
    if (input.one_in(8)) value = any_value(input);
  }
  return to_text(request) + '\n';
}

Json ask(LiveNode& live, std::string_view request) {
  const Fd socket = connect_unix(live.run_dir.path() / kAdminSocket);
  PL_CHECK(write(socket.get(), request.data(), request.size()) == std::ssize(request));
  shutdown(socket.get(), SHUT_WR);
  std::string answer;
  PL_CHECK(turn_until(live.loop, [&] {
    std::array<char, 4096> part{};
    const ssize_t bytes = read(socket.get(), part.data(), part.size());
    answer.append(part.data(), std::max<ssize_t>(bytes, 0));
    return bytes == 0 || (bytes < 0 && errno != EAGAIN);
  }));
  return Json::parse(answer);
}

}  // namespace

void run(Input& input) {
  LiveNode live;
  while (!input.empty()) {
    const Json answer = ask(live, any_request(input));
    PL_CHECK(answer.contains("result") != answer.contains("error"));
  }
  PL_CHECK(ask(live, R"({"verb": "status"})").contains("result"));
}

}  // namespace pagelend::fuzz
