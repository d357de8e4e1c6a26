#pragma once

#include "pager/linux/thread_hold.h"
#include "pager/paging/evictor.h"

namespace pagelend::pager {

/// Keeps the agent's thread in one process at work: it gives files back and evicts. A process whose
/// agent does not answer, or achieves nothing, is parked.
class AgentLink {
 public:
  struct Hooks {
    /// The agent has finished a batch, or the process has been parked or unparked.
    std::function<void()> progressed;
    /// The process has exited or run another program. `whole` is false if that lost pages.
    std::function<void(bool whole)> ended;
    /// Gives the descriptor that goes with the answer.
    std::function<int(Fd userfault, uintptr_t page)> fork_gate;
    std::function<void(const job::Message&)> lines_mapped;
  };

  /// Throws std::system_error.
  AgentLink(JobContext& job, AddressSpace& space, Evictor& evictor, Userfault& userfault,
            std::unique_ptr<Channel> channel, uint64_t process, Hooks hooks);
  AgentLink(const AgentLink&) = delete;
  AgentLink& operator=(const AgentLink&) = delete;
  ~AgentLink();

  Orders& orders() { return orders_; }
  Channel& channel() { return *channel_; }
  pid_t thread() const { return thread_; }
  /// Looks for work at the end of this batch of events.
  void wake() { work_.soon(); }

  /// While held, our tables lag behind the kernel's, so no order is posted.
  void hold(bool held);

  /// Gives back the files that writers wait for, and those that overlap `range`. Calls `done`, if
  /// there is one, when none is left.
  void give_back(Range range, std::function<void()> done);
  /// The same for the file that is mapped at this address.
  void give_back_written(uintptr_t address);
  /// Calls `lent` from the loop once the agent is idle. It then gets no other work until
  /// `end_loan`.
  void borrow(std::function<void()> lent);
  void end_loan();
  /// For the borrower. The orders are busy until the agent has carried out Orders::stand_in.
  void post_stand_in(int image);
  const ucred& peer() const { return channel_->peer(); }
  void tell_unsupervised() { channel_->send({.kind = job::Kind::unsupervised}); }
  void kill();

 private:
  void on_message(Parcel* parcel);
  void send_lifeline();
  void let_program_start();
  void work();
  bool post_give_back();
  bool hold_threads();
  bool is_spared() const;
  void on_silence();
  void rest();
  void count_stuck(size_t pages);
  void park();
  void unpark();

  JobContext& job_;
  AddressSpace& space_;
  Evictor& evictor_;
  Userfault& userfault_;
  std::unique_ptr<Channel> channel_;
  Fd pidfd_;
  /// Our end of the agent's Lifeline.
  Fd lifeline_;
  Orders orders_;
  Hooks hooks_;
  bool held_ = false;
  /// All pages that the process has inherited are charged.
  bool is_charged_ = false;
  /// The answer to the agent's fork gate, until that has been sent.
  std::optional<int> parked_files_;
  /// Its part of JobContext::stuck_pages.
  size_t stuck_pages_ = 0;
  /// The agent's, as its process numbers it. It is zero until the agent has said.
  pid_t thread_ = 0;
  std::optional<ThreadHold> thread_hold_;
  bool threads_are_held_ = false;
  bool giving_back_ = false;
  Range to_give_back_;
  uintptr_t written_ = 0;
  std::function<void()> given_back_;
  std::function<void()> borrower_;
  bool is_lent_ = false;
  Time posted_;
  Timer work_;
  Timer silence_;
  Timer unpark_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
