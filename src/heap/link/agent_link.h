#pragma once

#include "heap/link/channel.h"
#include "heap/link/code_search.h"
#include "heap/link/control_memory.h"
#include "heap/link/hook_barrier.h"
#include "heap/link/lock_jam.h"
#include "heap/linux/lone_thread.h"
#include "heap/linux/userfault.h"
#include "heap/paging/chunk_content.h"
#include "heap/paging/paging.h"

namespace pagelend::pager {

/// The connection to the agent's thread in one process. Between batches of evictions, which Paging
/// posts, it has the thread give parts of indexes back to the kernel, as checked copies.
class AgentLink final : AgentDriver::Thread {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// The process has exited or run another program. `whole` is false if that lost pages.
    virtual void agent_gone(bool whole) = 0;
    /// Gives the descriptor that goes with the answer.
    virtual int open_fork_latch(Userfault latch) = 0;
    /// The kernel is to serve a copy of the index that is paged here.
    virtual void giving_back(Range range, std::shared_ptr<KernelMappings::Mapping> charge) = 0;
    /// Gives the record of the process, and the descriptor of its fork latch if it has one.
    virtual std::pair<kept::Id, int> kept_parts() const = 0;
    virtual void lines_mapped(const job::Message& answer) = 0;
    virtual void lane_made(Parcel& answer) = 0;
  };

  /// `earlier` is null unless an earlier daemon has attached the agent. Throws std::runtime_error.
  AgentLink(EventLoop& loop, BlockingPool& blocking, JobStatus& status, AddressSpace& space,
            Paging& paging, Userfault& userfault, std::unique_ptr<Channel> channel,
            uint64_t process, Listener& listener, const kept::Found<kept::Agent>* earlier);
  AgentLink(const AgentLink&) = delete;
  AgentLink& operator=(const AgentLink&) = delete;
  ~AgentLink() override { paging_.detach(); }

  /// Follows the construction from an `earlier` one, once the fork latch is back. The orders are
  /// busy until the agent has finished all that it was told before. Throws std::runtime_error.
  void resume(int parked_files);
  /// Call it before the fork latch closes.
  void forget_record() { record_ = {}; }

  /// The next daemon would find the agent, and that has caught up with this one.
  bool is_ready() const { return record_ && resuming_ == 0; }

  Orders& orders() { return driver().orders(); }
  Channel& channel() { return *channel_; }
  /// It knows the agent's thread.
  const ProcessHandle& process() const { return process_; }
  ControlMemory& control() { return control_; }
  /// Only the process itself maps this memfd, and any that shares its memory.
  uint64_t control_inode() const { return control_.inode(); }

  /// Gives back the blocks of indexes that overlap `range`, whose mapping is about to grow by
  /// `growth` bytes. Calls `done` when none is left.
  void give_back(Range range, uint64_t growth, std::function<void()> done);
  /// The same for the block at this address.
  void give_back_written(uintptr_t address);
  /// Keeps hooks at their barrier, and slows raw calls, until Changes has had its calm moment.
  void make_calm();
  /// A program that has just got its agent does not go on until the result has gone.
  std::shared_ptr<void> hold_program();
  CodeSearch& code() { return code_; }
  void tell_unsupervised() { channel_->send({.kind = job::Kind::unsupervised}); }
  /// Anything can fail in a process that is dying, and then does not matter.
  void fail_unless_dying(const std::string& reason);

 private:
  void on_message(Parcel* parcel);
  void open_fork_latch();
  void finish_attaching(int parked_files);
  void let_program_start();
  AgentDriver& driver() { return *paging_.agent(); }
  void wake() { driver().wake(); }
  void start_batch(job::Kind kind, size_t first, size_t orders, int file) override;
  void await_move() override;
  void await_replacement();
  void batch_settled() override;
  bool has_other_work() override;
  bool may_queue() override { return !giving_back_ && !is_replacing(); }
  bool may_hire() override;
  void search_code() override {
    code_.tell_agent([] {});
  }
  bool is_stopped() const override;
  uint64_t waits() const override;
  void look_for_stop();
  /// The first areas in the range that follow each other in one file.
  std::vector<Area> first_run_in(Range range) const;
  /// Empty if nothing is left to give back.
  std::vector<Area> next_to_give_back();
  void start_copy(const std::vector<Area>& run);
  bool post_give_back();
  void await_calm();
  bool is_replacing();
  enum class Need : uint8_t { must_wait, may_pass };
  bool are_hooks_still(Need need);
  void release_hooks();
  void give_way();

  BlockingPool& blocking_;
  JobStatus& status_;
  AddressSpace& space_;
  Paging& paging_;
  Userfault& userfault_;
  std::unique_ptr<Channel> channel_;
  ProcessHandle process_;
  ControlMemory control_;
  Listener& listener_;
  kept::Record<kept::Agent> record_;
  /// The number of the Kind::resume that the agent has yet to answer, or 0.
  uint64_t resuming_ = 0;
  size_t program_holds_ = 0;
  /// The answer to the agent's fork latch, until that has been sent.
  std::optional<int> parked_files_;
  /// The agent's, as its process numbers it. It is zero until the agent has said.
  pid_t thread_ = 0;
  CodeSearch code_;
  HookBarrier barrier_;
  LockJam lock_jam_{{blocking_, process_.user()}, process_};
  Time closed_at_;
  /// How long the barrier may stay closed in vain, the next time.
  Duration patience_;
  /// One runs while the barrier is closed in vain, and the other between two tries.
  Timer give_way_;
  Timer try_again_;
  Timer await_calm_;
  job::Kind last_batch_ = job::Kind::evict;
  bool giving_back_ = false;
  Range to_give_back_;
  uint64_t growth_ = 0;
  uintptr_t written_ = 0;
  size_t copies_made_ = 0;
  /// What is to go back next, and its copy.
  Area copied_;
  std::unique_ptr<ChunkContent::Copy> copy_;
  std::function<void()> given_back_;
  /// It exists while a stopped process has work for its agent, and a little longer.
  std::optional<LoneThread> lone_agent_;
  /// For a thread that has stopped inside a hook, with a lock for which the agent waits.
  std::optional<LoneThread> lone_hook_;
  Duration next_look_{};
  Timer look_for_stop_;
  Timer rest_;
  Duration next_glance_{};
  Timer await_replacement_;
  /// When the agent, in its turn, was last seen outside a sleep whose place the kernel hides.
  Time last_seen_;
  /// The fork latch and its page, until that is watched.
  std::optional<std::pair<Userfault, uintptr_t>> new_latch_;
  Timer open_fork_latch_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
