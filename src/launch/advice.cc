#include "launch/advice.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include "abi/say.h"
#include "admin/client.h"
#include "os/units.h"

namespace pagelend {
namespace {

/// Long enough that a short phase, such as loading a small index, says nothing.
constexpr Duration kInterval = 10s;
/// Signals for the job wait this long if the daemon is silent.
constexpr Duration kAnswerTimeout = 200ms;
/// A disk read takes as long as this many fetches from a lender.
constexpr uint64_t kDiskCost = 40;

JobFacts growth(const JobFacts& before, JobFacts now) {
  for (const auto counter :
       {&JobFacts::wall_us, &JobFacts::cpu_us, &JobFacts::wait_us, &JobFacts::remote_faults,
        &JobFacts::disk_faults, &JobFacts::first_reads}) {
    now.*counter -= std::min(now.*counter, before.*counter);
  }
  return now;
}

/// Empty if the job only waits for files that nobody had read, as a plain run would.
std::string remedy(const JobFacts& job) {
  const uint64_t rereads = job.disk_faults - std::min(job.disk_faults, job.first_reads);
  const bool waits_for_disk = job.disk_faults * kDiskCost > job.remote_faults;
  const std::string seal = "'pagelend seal' would help: it uses a large file that has no seal";
  if (waits_for_disk && job.first_reads > rereads) return job.wants_seal ? seal : "";
  return fmt::format("{}More memory would help{}: it has {} of the {} that it uses{}",
                     waits_for_disk ? "Many come from disk: unless that is quicker than the "
                                      "network, more idle nodes would help. "
                                    : "",
                     waits_for_disk ? " too" : "", format_size(job.resident_bytes),
                     format_size(job.touched_bytes), job.wants_seal ? ". " + seal : "");
}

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
  const JobFacts lately = growth(std::exchange(before_, now), now);
  // A job that sleeps has next to no CPU time, so its few waits must not count as most of it.
  if (lately.waiting_share() <= 0.5 || 4 * lately.wait_us < lately.wall_us) return;
  std::string help = remedy(lately);
  if (help.empty()) return;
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
