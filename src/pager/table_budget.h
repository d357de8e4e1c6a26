#pragma once

#include <sys/types.h>

#include <functional>
#include <list>
#include <map>

namespace pagelend::pager {

/// Bounds the memory that the daemon spends on keeping track of each user's pages.
class TableBudget {
  struct User;

 public:
  /// One job's part.
  class Account {
   public:
    /// `end_job` is called at most once, if the job has to make room.
    Account(TableBudget& budget, uid_t user, std::function<void()> end_job);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    void add(size_t bytes);
    void remove(size_t bytes) { add(-bytes); }
    /// Whether that much more would leave the user a quarter of the limit.
    bool has_plenty_for(size_t bytes) const;
    /// While the user is past the limit, ends their largest job. False once that was this one.
    bool make_room();

   private:
    TableBudget& budget_;
    std::map<uid_t, User>::iterator user_;
    std::list<Account*>::iterator place_;
    std::function<void()> end_job_;
    /// Stays zero once the job has been ended, since its tables are about to go.
    size_t bytes_ = 0;
  };

  explicit TableBudget(size_t bytes_a_user) : limit_(bytes_a_user) {}

 private:
  struct User {
    size_t bytes = 0;
    std::list<Account*> accounts;
  };

  size_t limit_;
  std::map<uid_t, User> users_;
};

}  // namespace pagelend::pager
