#pragma once

#include <map>
#include <optional>
#include <stdexcept>
#include <string_view>

#include "core/kept/heap.h"

namespace pagelend::kept {

template <class T>
class Found;

/// What a daemon that has gone has left: its records, its frames and the descriptors that they
/// name. Nothing changes it, so a daemon that dies while it takes over leaves it to the next.
class Estate {
 public:
  /// The memory outlives it. `descriptors` gives this process's for each of the earlier daemon's,
  /// and they stay the caller's.
  Estate(Bytes records, Bytes frames, std::map<int, int> descriptors);

  /// A record's place among the others.
  class Node {
   public:
    Node(const Estate& estate, Id id) : estate_(&estate), id_(id) {}

    Id id() const { return id_; }
    const Estate& estate() const { return *estate_; }
    /// The records that it owns, oldest first.
    template <class T>
    std::vector<Found<T>> all() const;
    template <class T>
    std::optional<Found<T>> newest() const;
    /// Throws std::runtime_error if there is none.
    template <class T>
    Found<T> the() const;
    /// The first Doubt that it owns, directly or not.
    std::optional<std::string_view> doubt() const;

   private:
    const Estate* estate_;
    Id id_;
  };

  /// The earlier daemon's numbers of the descriptors that those records name which count, each with
  /// the records at the top under which it is named.
  std::map<int, std::set<Id>> named_descriptors() const;
  /// Gives this process's number for it, or -1. It is missing from now on.
  int take_descriptor(int32_t earlier);
  /// The owner of the records that have none.
  Node root() const { return {*this, 0}; }
  /// These three throw std::runtime_error if there is none.
  template <class T>
  Found<T> find(Id id) const {
    return {*this, header_of(id, T::kKind)};
  }
  Bytes frame(uint32_t number) const;
  int descriptor(int32_t earlier) const;

 private:
  const Header* header_of(Id id) const;
  const Header& header_of(Id id, Kind kind) const;
  std::span<const Header* const> owned_by(Id owner, Kind kind) const;

  Bytes frames_;
  std::map<int, int> descriptors_;
  std::vector<const Header*> by_id_;
  /// By owner, kind and id.
  std::vector<const Header*> records_;
  /// Each Doubt, under every record above it.
  std::map<Id, const Header*> doubts_;
};

/// Where an object's records go, and where those of its forerunner are, if it has one. The second
/// lasts only while jobs are being taken over.
struct Place {
  Id owner = kNobody;
  std::optional<Estate::Node> earlier;
};

/// One of an estate's records.
template <class T>
class Found : public Estate::Node {
 public:
  Found(const Estate& estate, const Header& header)
      : Node(estate, header.id), body_(body_of(header)) {
    if (body_.size() < sizeof(T)) throw std::runtime_error("a record of it is damaged");
  }

  const T& operator*() const { return *operator->(); }
  const T* operator->() const { return reinterpret_cast<const T*>(body_.data()); }
  Bytes tail() const { return body_.subspan(sizeof(T)); }
  std::string_view text() const {
    return {reinterpret_cast<const char*>(tail().data()), tail().size()};
  }

 private:
  Bytes body_;
};

template <class T>
std::vector<Found<T>> Estate::Node::all() const {
  std::vector<Found<T>> found;
  for (const Header* header : estate_->owned_by(id_, T::kKind))
    found.emplace_back(*estate_, *header);
  return found;
}

template <class T>
std::optional<Found<T>> Estate::Node::newest() const {
  const auto owned = estate_->owned_by(id_, T::kKind);
  return owned.empty() ? std::nullopt : std::optional(Found<T>(*estate_, *owned.back()));
}

template <class T>
Found<T> Estate::Node::the() const {
  const std::optional<Found<T>> found = newest<T>();
  if (!found) throw std::runtime_error("a record of it is missing");
  return *found;
}

}  // namespace pagelend::kept
