#pragma once

#include "heap/linux/blocking_pool.h"

namespace pagelend::pager {

/// One user's threads in a BlockingPool, which describes the methods. It is passed by value.
class BlockingCalls {
 public:
  BlockingCalls(BlockingPool& pool, uid_t user) : pool_(&pool), user_(user) {}

  uid_t user() const { return user_; }
  void run(std::function<void()> work, std::function<void()> done = {},
           BlockingPool::Place place = BlockingPool::Place::unknown()) const {
    pool_->run(user_, std::move(work), std::move(done), place);
  }
  template <class Work, class Use>
  void fetch(Work work, Use use) const {
    pool_->fetch(user_, std::move(work), std::move(use));
  }
  template <class T>
  std::shared_ptr<T> keep(T object) const {
    return pool_->keep(user_, std::move(object));
  }

 private:
  BlockingPool* pool_;
  uid_t user_;
};

}  // namespace pagelend::pager
