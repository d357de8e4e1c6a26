#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

namespace pagelend {

/// Names an object of a Pool, and no later one. The default names none.
struct Handle {
  uint32_t slot = 0;
  uint32_t serial = 0;

  explicit operator bool() const { return serial != 0; }
  bool operator==(const Handle&) const = default;
};

/// Objects that come and go for each page. They never move, and a new one takes the place of the
/// last to go, which the processor still has in its cache. `T` has a member `handle`.
template <class T>
class Pool {
 public:
  /// Once it is empty, it keeps no more places than this.
  explicit Pool(size_t kept) : kept_(kept) {}

  T& make() {
    if (free_.empty()) {
      free_.push_back(static_cast<uint32_t>(places_.size()));
      places_.push_back({std::make_unique<std::optional<Object>>()});
    }
    if (++last_serial_ == 0) ++last_serial_;
    const Handle handle{free_.back(), last_serial_};
    free_.pop_back();
    places_[handle.slot].serial = handle.serial;
    T& object = places_[handle.slot].object->emplace();
    object.handle = handle;
    return object;
  }

  /// Null once it has been dropped.
  T* find(Handle handle) const {
    const bool lasts =
        handle && handle.slot < places_.size() && places_[handle.slot].serial == handle.serial;
    return lasts ? &**places_[handle.slot].object : nullptr;
  }

  /// Its destructor may use the pool.
  void drop(Handle handle) {
    places_[handle.slot].serial = 0;
    places_[handle.slot].object->reset();
    free_.push_back(handle.slot);
    if (!empty() || places_.size() <= kept_) return;
    places_.resize(kept_);
    std::erase_if(free_, [this](uint32_t slot) { return slot >= kept_; });
    places_.shrink_to_fit();
    free_.shrink_to_fit();
  }

  bool empty() const { return free_.size() == places_.size(); }
  std::vector<Handle> all() const {
    std::vector<Handle> handles;
    for (uint32_t slot = 0; slot < places_.size(); ++slot) {
      if (places_[slot].serial != 0) handles.push_back({slot, places_[slot].serial});
    }
    return handles;
  }

 private:
  /// Unlike a nested `T`, it is complete by the time that it is asked about.
  struct Object : T {};
  struct Place {
    std::unique_ptr<std::optional<Object>> object;
    uint32_t serial = 0;
  };

  size_t kept_;
  std::vector<Place> places_;
  std::vector<uint32_t> free_;
  uint32_t last_serial_ = 0;
};

}  // namespace pagelend
