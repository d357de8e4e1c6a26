#pragma once

#include <memory>
#include <utility>

namespace pagelend {

/// A member that lets callbacks outlive their object: a guarded one does nothing once it is gone.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class Action>
  auto guard(Action action) const {
    return [alive = std::weak_ptr(token_),
            action = std::move(action)]<class... Args>(Args&&... args) mutable {
      if (!alive.expired()) action(std::forward<Args>(args)...);
    };
  }

  /// The same, but once the object is gone it calls `instead`.
  template <class Action, class Instead>
  auto guard(Action action, Instead instead) const {
    return [alive = std::weak_ptr(token_), action = std::move(action),
            instead = std::move(instead)] { alive.expired() ? instead() : action(); };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace pagelend
