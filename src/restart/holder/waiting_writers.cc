#include "restart/holder/waiting_writers.h"

#include <fmt/format.h>

#include <thread>
#include <utility>

#include "admin/unix_socket.h"
#include "heap/linux/marked_processes.h"
#include "os/lease_break_time.h"

namespace pagelend::holder {
namespace {

/// In each `lease-break-time`.
constexpr int kLooks = 45;
/// A daemon that runs acts after 20.
constexpr int kLooksUntilDue = 30;

bool has_waiting_writer(int file) {
  std::ifstream facts(fmt::format("/proc/self/fdinfo/{}", file));
  for (std::string line; std::getline(facts, line);) {
    if (line.starts_with("lock:") && line.find(" BREAKING ") != std::string::npos) return true;
  }
  return false;
}

// Reading environments can wait for ever. The thread has no part in the daemon's descriptors.
void start_hunt(int keeper, const job::Token& token) try {
  std::thread([token, user = peer_of(keeper).uid] {
    if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0) pager::kill_all_marked(token, user);
  }).detach();
} catch (const std::system_error&) {
  return;  // Its keeper ends it on waking.
}

void end(const pager::KeptJob& job) {
  job.release_if_finished();
  job.refuse("a file that it has mapped is about to be written, and its node has no daemon");
  job.end();
  if (job.has_process_without_agent) start_hunt(job.keeper, job.token);
}

}  // namespace

Duration WaitingWriters::interval() { return lease_break_time() / kLooks; }

WaitingWriters::WaitingWriters(const kept::Estate& estate) {
  for (const auto& found : estate.root().all<kept::Job>()) {
    pager::KeptJob job(found);
    if (!job.leased_files.empty()) jobs_.push_back(std::move(job));
  }
}

Duration WaitingWriters::look(Time& last_look) {
  const Time now = Time::clock::now();
  const Time guess = std::exchange(last_look, now);
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    bool is_due = false;
    for (const auto& file : job->leased_files) {
      is_due |= has_waiting_writer(file.fd) &&
                now >= writers_arrival(file.fd, guess) + kLooksUntilDue * interval_;
    }
    if (is_due) end(*job);
    job = is_due ? jobs_.erase(job) : job + 1;
  }
  return jobs_.empty() ? 1h : interval_;
}

}  // namespace pagelend::holder
