#include "heap/limits/table_budget.h"

#include <algorithm>
#include <utility>

namespace pagelend::pager {
namespace {

/// The store and the owner keep a third as much again for each page.
size_t pages_for(size_t bytes) { return bytes / 3 * 4 / kPageBytes; }

}  // namespace

using Account = TableBudget::Account;

// Tables take about 0.2% of the memory that a job has touched, and 0.1% of the unsealed files that
// it has mapped.
TableBudget::TableBudget(Memory& memory, ResidentSet& resident)
    : memory_(memory),
      resident_(resident),
      user_limit_(std::max(memory.limit() * kPageBytes * 3 / 16, size_t{96} << 20U)) {}

// What a job of twice the node needs comes on top of the node's memory, and so does what a tiny
// node could not spare.
void TableBudget::charge() {
  const size_t allowance = (size_t{4} << 20U) / kPageBytes + memory_.limit() / 200;
  const size_t all = pages_for(allocated_bytes_);
  const size_t limit = memory_.limit();
  // Something must be left to page in, beside firm files and the most that jobs have unpaged.
  const size_t unpageable = std::min(resident_.firm + limit * 3 / 8, limit * 7 / 8);
  const size_t pages =
      std::min({all - std::min(all, allowance), limit / 3, limit * 15 / 16 - unpageable});
  resident_.tables = pages;
  const size_t before = std::exchange(charged_pages_, pages);
  if (pages == before) return;
  pages > before ? memory_.charge_unbidden(pages - before) : memory_.release(before - pages);
  resident_.add_fixed(static_cast<ptrdiff_t>(pages - before));
}

Account::Account(TableBudget& budget, uid_t user, std::function<void()> end_job, Tenant* tenant)
    : budget_(budget),
      user_(budget.users_.try_emplace(user).first),
      place_(user_->second.accounts.insert(user_->second.accounts.end(), this)),
      end_job_(std::move(end_job)),
      tenant_(tenant) {}

Account::~Account() {
  remove(allocated_bytes_);
  user_->second.accounts.erase(place_);
  if (user_->second.accounts.empty()) budget_.users_.erase(user_);
}

void Account::add(size_t bytes) {
  if (bytes == 0) return;
  if (end_job_) count(bytes);
  allocated_bytes_ += bytes;
  budget_.allocated_bytes_ += bytes;
  if (tenant_ != nullptr) tenant_->tables = pages_for(allocated_bytes_);
  budget_.charge();
}

void Account::count(size_t bytes) {
  bytes_ += bytes;
  user_->second.bytes += bytes;
  budget_.bytes_ += bytes;
}

bool Account::has_plenty_for(size_t bytes) const {
  return user_->second.bytes + bytes <= budget_.user_limit_ / 4 * 3 &&
         budget_.bytes_ + bytes <= budget_.limit() / 4 * 3;
}

bool Account::make_room() {
  while (user_->second.bytes > budget_.user_limit_ || budget_.bytes_ > budget_.limit()) {
    const User& user = std::ranges::max_element(budget_.users_, {}, [](const auto& known) {
                         return known.second.bytes;
                       })->second;
    Account& largest = **std::ranges::max_element(user.accounts, {}, &Account::bytes_);
    largest.count(-largest.bytes_);
    std::exchange(largest.end_job_, nullptr)();
  }
  return end_job_ != nullptr;
}

}  // namespace pagelend::pager
