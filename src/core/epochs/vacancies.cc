#include "core/epochs/vacancies.h"

namespace pagelend {
namespace {

constexpr size_t kToldByEach = 8;

}  // namespace

Vacancies::Vacancies(Context& context, ControlLink& link, Pace pace, const Roster& roster,
                     Heard heard)
    : context_(context), link_(link), pace_(pace), roster_(roster), heard_(std::move(heard)) {
  link.on<Vacancy>([this](const Peer&, Vacancy& vacancy) { receive(vacancy); });
}

// The next plan tells of the room anyway, so half of the allowance is left to the rounds.
void Vacancies::announce(size_t room) {
  if (link_.spare(ControlLink::kAllowance / 2) == 0) return;
  const bool pass_on = roster_.size() > kToldByEach;
  tell({context_.self.address, static_cast<uint32_t>(room), pass_on},
       context_.random() % roster_.size(), pass_on ? kToldByEach + 1 : 1);
}

void Vacancies::receive(const Vacancy& vacancy) {
  const Peer* lender = roster_.find(vacancy.lender);
  if (lender == nullptr) return;
  heard_(*lender, vacancy.room);
  const std::optional<size_t> self = roster_.position(context_.self.address);
  if (!vacancy.pass_on || !self || context_.now() < silent_until_) return;
  silent_until_ = context_.now() + pace_.hurried();
  tell({vacancy.lender, vacancy.room}, *self + 1, 1);
}

void Vacancies::tell(const Vacancy& vacancy, size_t first, size_t step) {
  for (size_t ahead = 0; ahead < std::min(kToldByEach * step, roster_.size()); ahead += step) {
    link_.send(roster_.members()[(first + ahead) % roster_.size()], vacancy);
  }
}

}  // namespace pagelend
