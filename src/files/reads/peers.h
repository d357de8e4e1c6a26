#pragma once

#include "core/kept/record.h"
#include "files/indexes/indexes.h"
#include "files/reads/bell.h"
#include "heap/link/channel.h"
#include "os/shared_file.h"

namespace pagelend::reads {

/// A process that has Lanes.
struct Peer {
  Lanes& lanes() const { return *memory.at<Lanes>(0); }

  pager::Reader reader;
  pager::DescriptorBudget::Ticket ticket;
  SharedFile memory{"pagelend-lanes", sizeof(Lanes)};
  /// A job's process has its lanes until it ends or starts another program.
  ProcessHandle process;
  std::optional<Watch> exit;
  /// A mount has them for as long as it keeps this open.
  std::unique_ptr<pager::Channel> channel;
};

/// Gives readers their Lanes and JobPage, hears their bells, and notices when they have gone.
class Peers {
 public:
  struct Events {
    /// With what Lanes::pending had.
    std::function<void(Peer&, uint64_t pending)> rang;
    std::function<void(const Peer&)> gone;
  };

  Peers(EventLoop& loop, pager::DescriptorBudget& descriptors, Events events)
      : loop_(loop), descriptors_(descriptors), events_(std::move(events)) {}

  /// Answers job::Kind::want_reads. Without a job, which takes root, it keeps the channel.
  void add(std::unique_ptr<pager::Channel>& channel, pager::Reader reader, const job::Token& job);
  /// By its Lanes::id, or null.
  Peer* find(uint64_t id) const;
  bool empty() const { return peers_.empty(); }
  /// The process runs another program now.
  void forget_process(pid_t pid);
  void forget_job(const job::Token& job);
  /// Keeps the JobPages of those that `is_running`, so that their processes go on taking turns.
  void inherit(const kept::Estate& earlier,
               const std::function<bool(const job::Token&)>& is_running);

 private:
  /// Those that share a JobPage.
  struct Group {
    uid_t user;
    pager::DescriptorBudget::Ticket ticket;
    std::optional<Bell> bell;
    kept::Record<kept::JobPage> record;
    std::map<uint64_t, Peer*> peers;
  };

  Group& add_group(const job::Token& job, uid_t user, Fd page);
  void remove(uint64_t id);

  EventLoop& loop_;
  pager::DescriptorBudget& descriptors_;
  Events events_;
  std::map<job::Token, std::unique_ptr<Group>> groups_;
  std::map<uint64_t, std::pair<job::Token, std::unique_ptr<Peer>>> peers_;
};

/// What an earlier daemon has given out must not name anything here. It is never zero.
uint64_t new_secret();

}  // namespace pagelend::reads
