#include "launch/advice.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include "abi/say.h"
#include "admin/client.h"

namespace pagelend {
namespace {

/// Long enough that a short phase, such as loading a small index, says nothing.
constexpr Duration kInterval = 10s;
/// Signals for the job wait this long if the daemon is silent.
constexpr Duration kAnswerTimeout = 200ms;
/// A job crawls if it loses this part of an interval, and so takes four times as long.
constexpr double kCrawling = 0.75;

}  // namespace

WaitAdvice::WaitAdvice(std::filesystem::path run_dir)
    : run_dir_(std::move(run_dir)), next_look_(Time::clock::now() + kInterval) {
  const char* setting = std::getenv("PAGELEND_ADVICE");
  is_over_ = setting != nullptr && std::string_view(setting) == "off";
}

int WaitAdvice::milliseconds_to_next_look() const {
  if (is_over_) return -1;
  return static_cast<int>(std::max(Duration(), next_look_ - Time::clock::now()) / 1ms) + 1;
}

void WaitAdvice::look_if_due() {
  if (is_over_ || Time::clock::now() < next_look_) return;
  next_look_ = Time::clock::now() + kInterval;
  const Json answer = admin_call_all({{run_dir_, kOwnJobVerb}}, kAnswerTimeout)[0].result;
  if (!answer.is_object()) return;
  const JobFacts now = answer;
  const JobFacts before = std::exchange(before_, now);
  const JobFacts lately{.wall_us = now.wall_us - before.wall_us,
                        .lost_us = now.lost_us - std::min(now.lost_us, before.lost_us)};
  if (lately.waiting_share() < kCrawling || now.bound_by == Bound::nothing) return;
  std::string help = remedy_for(now.bound_by, now.peak_bytes, now.resident_bytes);
  for (const std::string sentence : answer.value("advice", Json::array()))
    help += ". " + printable(sentence);
  is_over_ = true;
  tell_user(fmt::format("This job spends {:.0f}% of its time waiting for pages. {}",
                        100 * lately.waiting_share(), help));
}

// A full pipe would hold up the signals for the job.
void tell_user(const std::string& sentence) {
  pollfd errors{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&errors, 1, 0) != 1 || errors.revents != POLLOUT) return;
  agent::say({sentence.c_str(), "."});
}

}  // namespace pagelend
