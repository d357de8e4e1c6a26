#pragma once

#include "core/lender/lender.h"
#include "core/owner/borrowing.h"
#include "core/owner/room_questions.h"

namespace pagelend {

/// Passes hosted pages on to other lenders, a run at a time and still encrypted. They are drawn,
/// paced and answered as this node's own evictions are. A page is served here until it has arrived,
/// and its owner only hears where it went.
class Passer final : Lender::Exit, PushClient::Pusher {
 public:
  Passer(Borrowing& borrowing, Lender& lender);
  ~Passer() override;

 private:
  using RunName = std::pair<SetId, uint32_t>;
  /// The masks are as in RunMask.
  struct Move {
    Peer to;
    uint32_t pages = 0;
    uint32_t unsent = 0;
    uint32_t unanswered = 0;
    uint32_t arrived = 0;
    std::array<Age, kRunPages> ages{};
    /// They show whether the owner has replaced a page meanwhile.
    std::array<uint64_t, kRunPages> tags{};
  };
  using Moves = std::map<RunName, Move>;

  void send_away(size_t wanted, size_t needed) override;
  bool push_some() override;
  void answered(Ticket ticket, uint8_t accepted) override;

  /// These set `sending_` if they find pages and a place for them.
  void begin_oldest();
  void begin_asked();
  void begin(const RunName& run, uint32_t pages, const Peer& to);
  std::optional<Peer> choose_lender(const HostedPages::Key& key, size_t pages, Age age);
  void finish_if_answered(Moves::iterator move);
  /// Zero if the page is not here.
  uint64_t tag_of(const HostedPages::Key& key) const;

  Borrowing& borrowing_;
  Lender& lender_;
  HostedPages& pages_;
  /// As last told, less what has left since.
  size_t wanted_ = 0;
  size_t needed_ = 0;
  /// What owners have asked for, and some runs of each set that are yet to go.
  struct Request {
    std::vector<Peer> to;
    Time until;
    std::vector<RunMask> runs;
  };
  std::map<SetId, Request> requests_;
  Moves moves_;
  size_t moving_ = 0;
  /// Pages have lately found a place, so the next are not dropped yet for lack of one.
  Time hopeful_until_{};
  Moves::iterator sending_ = moves_.end();
  std::map<Ticket, std::pair<Moves::iterator, uint32_t>> flights_;
  /// Neighbours stay together, as their owner had placed them.
  std::optional<std::pair<RunName, Peer>> last_extent_;
  RoomQuestions questions_{borrowing_.placement, borrowing_.pushes, *this};
};

}  // namespace pagelend
