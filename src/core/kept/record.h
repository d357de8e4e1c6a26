#pragma once

#include <tsl/robin_map.h>

#include <atomic>
#include <string_view>
#include <type_traits>
#include <utility>

#include "core/kept/estate.h"

namespace pagelend::kept {

/// A daemon can die between any two instructions. What is stored before this is there by the time
/// that anything after it is. It costs no instruction.
inline void in_order() { std::atomic_signal_fence(std::memory_order_seq_cst); }

inline Bytes tail_of(std::string_view text) { return std::as_bytes(std::span(text)); }

/// Owns one of the structs of format.h, which the next daemon finds whole or not at all. Drop it
/// before closing a descriptor that it names.
template <class T>
class Record {
 public:
  Record() = default;
  Record(Id owner, const T& value, Bytes tail = {})
      : header_(Heap::allocate(sizeof(T) + tail.size())) {
    static_assert(std::is_trivially_copyable_v<T> && alignof(T) <= alignof(Header));
    header_->owner = owner;
    header_->descriptors = 0;
    if constexpr (requires { value.descriptors; }) header_->descriptors = value.descriptors.size();
    new (header_ + 1) T(value);
    std::ranges::copy(tail, this->tail().begin());
    in_order();
    header_->kind = T::kKind;
    in_order();
    Heap::published(*header_);
  }
  Record(Record&& other) noexcept : header_(std::exchange(other.header_, nullptr)) {}
  /// The old record goes only after the new one has come.
  Record& operator=(Record&& other) noexcept {
    const Record old(std::move(*this));
    header_ = std::exchange(other.header_, nullptr);
    return *this;
  }
  ~Record() {
    if (header_ == nullptr) return;
    in_order();
    Heap::release(header_);
  }

  explicit operator bool() const { return header_ != nullptr; }
  /// It is 0 for an empty one.
  Id id() const { return header_ != nullptr ? header_->id : 0; }
  T& operator*() const { return *operator->(); }
  T* operator->() const { return reinterpret_cast<T*>(header_ + 1); }
  MutableBytes tail() const {
    return {reinterpret_cast<std::byte*>(header_ + 1) + sizeof(T), header_->bytes - sizeof(T)};
  }
  /// A record whose owner is kNobody counts from now on, with all that it owns.
  void set_owner(Id owner) {
    in_order();
    header_->owner = owner;
    in_order();
  }

 private:
  Header* header_ = nullptr;
};

/// An array of numbers that start as 0, in records.
template <Kind kKind>
class NumberArray {
 public:
  using Part = Numbers<kKind>;

  explicit NumberArray(Id owner) : owner_(owner) {}

  uint32_t operator[](uint32_t index) const {
    const auto found = parts_.find(index / Part::kCount);
    return found == parts_.end() ? 0 : found->second->numbers[index % Part::kCount];
  }
  void set(uint32_t index, uint32_t number) {
    const auto found = parts_.find(index / Part::kCount);
    Part& part =
        found != parts_.end() ? *found->second : add({.first = index - index % Part::kCount});
    in_order();
    part.numbers[index % Part::kCount] = number;
    in_order();
  }
  /// No number from this index on has been set.
  uint32_t end() const { return end_; }
  /// Copies the array that an earlier daemon's record owns.
  void inherit(const Estate::Node& earlier) {
    for (const Found<Part>& part : earlier.all<Part>()) add(*part);
  }

 private:
  Part& add(const Part& part) {
    end_ = std::max(end_, part.first + Part::kCount);
    return *(parts_[part.first / Part::kCount] = {owner_, part});
  }

  Id owner_;
  uint32_t end_ = 0;
  tsl::robin_map<uint32_t, Record<Part>, Hash> parts_;
};

}  // namespace pagelend::kept
