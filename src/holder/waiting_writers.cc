#include "holder/waiting_writers.h"

#include <fmt/format.h>

#include <thread>
#include <utility>

#include "admin/unix_socket.h"
#include "holder/finished_job.h"
#include "os/lease_break_time.h"
#include "os/process_handle.h"
#include "pager/linux/marked_processes.h"

namespace pagelend::holder {
namespace {

/// In each `lease-break-time`.
constexpr int kLooks = 45;
/// A keeper that runs acts after 25.
constexpr int kLooksUntilDue = 30;

bool has_waiting_writer(int file) {
  std::ifstream facts(fmt::format("/proc/self/fdinfo/{}", file));
  for (std::string line; std::getline(facts, line);) {
    if (line.starts_with("lock:") && line.find(" BREAKING ") != std::string::npos) return true;
  }
  return false;
}

void kill_peer(int socket) try {
  ProcessHandle::peer_of(socket).kill();
} catch (const std::system_error&) {
  return;  // It has gone.
}

// Reading environments can wait for ever. The thread has no part in the daemon's descriptors.
void start_hunt(int keeper, const job::Token& token) try {
  std::thread([token, user = peer_of(keeper).uid] {
    if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0) pager::kill_all_marked(token, user);
  }).detach();
} catch (const std::system_error&) {
  return;  // Its keeper ends it on waking.
}

}  // namespace

Duration WaitingWriters::interval() { return lease_break_time() / kLooks; }

WaitingWriters::WaitingWriters(const kept::Estate& estate) {
  for (const auto& found : estate.root().all<kept::Job>()) {
    Job job{found->descriptors[0], {found->token[0], found->token[1]}};
    for (const auto& process : found.all<kept::Process>()) {
      const auto agent = process.newest<kept::Agent>();
      if (agent) job.agents.push_back((*agent)->descriptors[0]);
      job.has_process_without_agent |= !agent;
    }
    for (const auto& file : found.all<kept::File>()) {
      if (file->is_leased && file->descriptors[0] >= 0)
        job.leased_files.push_back(file->descriptors[0]);
    }
    if (!job.leased_files.empty()) jobs_.push_back(std::move(job));
  }
}

Duration WaitingWriters::look(Time& last_look) {
  const Time now = Time::clock::now();
  const Time guess = std::exchange(last_look, now);
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    bool is_due = false;
    for (const int file : job->leased_files) {
      is_due |= has_waiting_writer(file) &&
                now >= writers_arrival(file, guess) + kLooksUntilDue * interval_;
    }
    if (is_due) end(*job);
    job = is_due ? jobs_.erase(job) : job + 1;
  }
  return jobs_.empty() ? 1h : interval_;
}

void WaitingWriters::kill_all() const {
  for (const Job& job : jobs_) std::ranges::for_each(job.agents, kill_peer);
}

void WaitingWriters::end(const Job& job) {
  release_if_finished(job.keeper);
  job::Message refusal{.kind = job::Kind::refused};
  std::string reason =
      "a file that it has mapped is about to be written, and its node has no daemon";
  job::Datagram datagram(refusal, reason.data(), reason.size());
  sendmsg(job.keeper, datagram.to_send(-1), MSG_DONTWAIT | MSG_NOSIGNAL);
  for (const int agent : job.agents) kill_peer(agent);
  if (job.has_process_without_agent) start_hunt(job.keeper, job.token);
  shutdown(job.keeper, SHUT_RDWR);
}

}  // namespace pagelend::holder
