#pragma once

#include "core/epochs/control_link.h"
#include "core/epochs/pace.h"
#include "core/epochs/roster.h"

namespace pagelend {

/// Memory has come free in a shortage.
struct Vacancy {
  static constexpr uint8_t kType = 48;
  static constexpr bool kIsReply = false;

  Address lender;
  uint32_t room = 0;
  /// The receiver passes it on to the members that follow it in the ring.
  bool pass_on = false;
  static auto fields(auto& self) { return std::tie(self.lender, self.room, self.pass_on); }
};

/// Spreads news of free memory to a few dozen nodes, whose pages would otherwise go to disk until
/// the next plan. The lender tells eight, and each of those eight more.
class Vacancies {
 public:
  using Heard = std::function<void(const Peer& lender, size_t room)>;

  Vacancies(Context& context, ControlLink& link, Pace pace, const Roster& roster, Heard heard);

  void announce(size_t room);

 private:
  void receive(const Vacancy& vacancy);
  /// Sends to members from the position `first` on, `step` apart.
  void tell(const Vacancy& vacancy, size_t first, size_t step);

  Context& context_;
  ControlLink& link_;
  Pace pace_;
  const Roster& roster_;
  Heard heard_;
  /// However many jobs end at once, a node passes on one vacancy in a short epoch.
  Time silent_until_{};
};

}  // namespace pagelend
