#pragma once

#include <sys/types.h>

#include <functional>
#include <list>
#include <map>

#include "core/memory/resident_set.h"

namespace pagelend::pager {

/// Bounds the memory that the daemon spends on keeping track of jobs' pages, for each user and in
/// all. Beyond a small allowance it is charged to the node, so that resident pages give way.
class TableBudget {
  struct User;

 public:
  /// One job's part.
  class Account {
   public:
    /// `end_job` is called at most once, if the job has to make room. The tables count against
    /// the share of `tenant`.
    Account(TableBudget& budget, uid_t user, std::function<void()> end_job,
            Tenant* tenant = nullptr);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    void add(size_t bytes);
    void remove(size_t bytes) { add(-bytes); }
    /// Whether that much more would leave the user, and the node, a quarter of the limit.
    bool has_plenty_for(size_t bytes) const;
    /// While a limit is passed, ends the largest job of the user who has most. False once that was
    /// this one.
    bool make_room();
    const TableBudget& budget() const { return budget_; }

   private:
    void count(size_t bytes);

    TableBudget& budget_;
    std::map<uid_t, User>::iterator user_;
    std::list<Account*>::iterator place_;
    std::function<void()> end_job_;
    Tenant* tenant_;
    /// Stays zero once the job has been ended, since its tables are about to go.
    size_t bytes_ = 0;
    size_t allocated_bytes_ = 0;
  };

  TableBudget(Memory& memory, ResidentSet& resident);

  size_t user_limit() const { return user_limit_; }
  size_t charged_pages() const { return charged_pages_; }

 private:
  struct User {
    size_t bytes = 0;
    std::list<Account*> accounts;
  };

  size_t limit() const { return user_limit_ / 3 * 4; }
  void charge();

  Memory& memory_;
  ResidentSet& resident_;
  size_t user_limit_;
  size_t bytes_ = 0;
  /// Includes the tables of ended jobs, until they have gone.
  size_t allocated_bytes_ = 0;
  size_t charged_pages_ = 0;
  std::map<uid_t, User> users_;
};

}  // namespace pagelend::pager
