#pragma once

#include <map>

#include "core/directory/layout.h"
#include "core/owner/room_questions.h"

namespace pagelend {

/// One shared set's runs on their way to lenders. Each goes whole to one lender, or after a refusal
/// whole to another.
class RunPushes : PushClient::Pusher {
 public:
  /// Called once for each run, never from within `push`.
  using Done = std::function<void(Run, std::vector<Frame>, bool placed)>;

  RunPushes(Borrowing& borrowing, const SetId& set, PageCipher& cipher, Done done)
      : borrowing_(borrowing), set_(set), cipher_(cipher), done_(std::move(done)) {}
  ~RunPushes() override { borrowing_.pushes.leave(*this); }

  /// Does nothing if the run is on its way already. It goes to none of `holders`.
  void push(Run run, std::vector<Frame> frames, std::vector<Peer> holders);
  /// Null unless the run is on its way.
  const std::vector<Frame>* frames(Run run) const;
  size_t runs() const { return runs_.size(); }

 private:
  struct Transit {
    std::vector<Frame> frames;
    std::vector<Peer> avoided;
    std::optional<Peer> lender;
    uint32_t unsent = 0;
    uint32_t unanswered = 0;
    /// Lenders drawn, and pushes that this one did not take.
    uint8_t draws = 0;
    uint8_t failures = 0;
  };
  struct Flight {
    Run run;
    Peer lender;
    std::vector<PageIndex> positions;
  };

  bool push_some() override;
  void answered(Ticket ticket, uint8_t accepted) override;
  bool draw_lender(Run run, Transit& transit);
  void send(Run run, Transit& transit);
  void finish(Run run, bool placed);

  Borrowing& borrowing_;
  SetId set_;
  PageCipher& cipher_;
  Done done_;
  std::map<Run, Transit> runs_;
  std::map<Ticket, Flight> flights_;
  RoomQuestions questions_{borrowing_, *this};
};

}  // namespace pagelend
