#include "pager/table_budget.h"

#include <algorithm>
#include <utility>

namespace pagelend::pager {

using Account = TableBudget::Account;

Account::Account(TableBudget& budget, uid_t user, std::function<void()> end_job)
    : budget_(budget),
      user_(budget.users_.try_emplace(user).first),
      place_(user_->second.accounts.insert(user_->second.accounts.end(), this)),
      end_job_(std::move(end_job)) {}

Account::~Account() {
  remove(bytes_);
  user_->second.accounts.erase(place_);
  if (user_->second.accounts.empty()) budget_.users_.erase(user_);
}

void Account::add(size_t bytes) {
  if (!end_job_) return;
  bytes_ += bytes;
  user_->second.bytes += bytes;
}

bool Account::has_plenty_for(size_t bytes) const {
  return user_->second.bytes + bytes <= budget_.limit_ / 4 * 3;
}

bool Account::make_room() {
  while (user_->second.bytes > budget_.limit_) {
    Account& largest = **std::ranges::max_element(user_->second.accounts, {}, &Account::bytes_);
    largest.remove(largest.bytes_);
    std::exchange(largest.end_job_, nullptr)();
  }
  return end_job_ != nullptr;
}

}  // namespace pagelend::pager
