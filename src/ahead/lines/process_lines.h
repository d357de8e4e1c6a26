#pragma once

#include "ahead/lines/line_server.h"
#include "ahead/lines/patcher.h"
#include "ahead/run_ahead.h"
#include "ahead/stubs/trial.h"
#include "heap/limits/quota.h"
#include "heap/link/agent_link.h"
#include "heap/options/process_options.h"
#include "heap/paging/job_status.h"
#include "heap/prefetch/predictor.h"
#include "heap/shards/shards.h"

namespace pagelend::pager {

/// Gives one process lines while they pay: it has the hot loads patched, serves them, and takes it
/// all back. Until then, and whatever goes wrong, the process takes ordinary faults.
class ProcessLines final : public Predictor, private PageObserver {
 public:
  /// A program that makes memory system calls of its own gets none: its agent would not see them.
  ProcessLines(EventLoop& loop, Slicer& slicer, BlockingPool& blocking, ResidentSet& resident,
               Quota& quota, JobStatus& status, AddressSpace& space, ahead::JobPages& pages,
               ahead::RunAhead& run_ahead, AgentLink& agent, ProcessOptions& options,
               Shards& shards, LineServer::Network network, size_t& missing_processes,
               bool makes_raw_calls);
  ~ProcessLines() override;

  /// Call it with false before reading the userfaultfd, which lets a thread that has changed its
  /// mappings go on, and with true once all changes have been applied.
  void set_current(bool is_current);
  void before_fetch(const Miss& miss) override;
  /// When the thread that has faulted began to wait, which is earlier if it asked for a line first.
  Time wait_began(pid_t thread, uint64_t address);
  /// The part of its charge that is in the process's own memory.
  size_t bytes() const { return server_ ? window_bytes(server_->capacity()) : 0; }
  void answered(const job::Message& answer) { patcher_.answered(answer); }

 private:
  void changing(Range range) override;
  void loading(Range page, bool fetches) override;
  void leaving(Range page) override;

  static size_t window_bytes(size_t lines) {
    return lines * (lines::kLineBytes + sizeof(uint64_t));
  }
  size_t pages_for(size_t lines) const;
  void set_missing(bool is_missing);
  void review();
  void survey();
  void rest(OptionOutcome why);
  bool must_end();
  void use(const Survey& survey);
  void open(size_t lines, const std::vector<HotLoad>& loads);
  void patch(const std::vector<HotLoad>& loads);
  void end();
  void on_stall(pid_t thread, const ahead::Stall& stall);
  size_t prefetch(uint64_t address, size_t pages);
  void take_room(size_t pages, std::function<void()> done);
  void charge(size_t pages, std::function<void()> done);
  void release_charges();

  EventLoop& loop_;
  Slicer& slicer_;
  BlockingPool& blocking_;
  ResidentSet& resident_;
  Quota& quota_;
  JobStatus& status_;
  AddressSpace& space_;
  ahead::JobPages& pages_;
  ahead::RunAhead& run_ahead_;
  ProcessOptions& options_;
  Shards& shards_;
  /// A shard would make a page writable before its lines have been withdrawn.
  std::shared_ptr<void> shards_away_;
  LineServer::Network network_;
  /// How many of the job's processes miss pages or lines at present, and whether this is one.
  size_t& missing_processes_;
  bool is_missing_ = false;
  /// For the window.
  std::vector<Charge> charges_;
  size_t charged_ = 0;
  /// Its part of the node's `line_pages`, which counts from before it is charged.
  size_t room_ = 0;
  std::optional<LineServer> server_;
  Patcher patcher_;
  std::vector<ahead::PatchedLoad> loads_;
  lines::Trial trial_;
  lines::Trial::Activity activity_;
  /// The job's counters at the last review.
  uint64_t remote_before_ = 0;
  uint64_t disk_before_ = 0;
  uint64_t written_before_ = 0;
  uint64_t borrowable_before_ = 0;
  uint64_t scouted_before_ = 0;
  uint64_t reviews_ = 0;
  size_t prefetching_ = 0;
  bool is_current_ = true;
  /// The patcher is at work.
  bool is_busy_ = false;
  /// The last survey found more loads. Scouts would translate the program anew after the next.
  bool is_spreading_ = false;
  /// Why it never gets lines.
  std::optional<OptionOutcome> refusal_;
  /// The agent may have refused only for the moment. Each try evicts pages to make room for a
  /// cache.
  Time ask_again_at_{};
  Duration refusal_pause_ = 1s;
  Timer review_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
