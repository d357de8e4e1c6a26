#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

namespace pagelend {

/// Words that one thread writes and any reads. They start as zero, and take memory only around
/// those that have been something else.
class PublishedWords {
 public:
  uint64_t operator[](uint32_t index) const {
    const std::atomic<uint64_t>* word = find(index);
    return word == nullptr ? 0 : word->load(std::memory_order_acquire);
  }
  /// Brings it into the processor's cache.
  void expect(uint32_t index) const { __builtin_prefetch(find(index)); }

  void set(uint32_t index, uint64_t word) {
    if ((*this)[index] == word) return;
    Branch& branch = grown(root_[index / kLeaf / kBranch], branches_);
    Leaf& leaf = grown(branch[index / kLeaf % kBranch], leaves_);
    leaf[index % kLeaf].store(word, std::memory_order_release);
  }

  size_t bytes() const {
    return sizeof root_ + branches_.size() * sizeof(Branch) + leaves_.size() * sizeof(Leaf);
  }
  /// What it would take once that word has been set.
  size_t bytes_with(uint32_t index) const {
    const Branch* branch = root_[index / kLeaf / kBranch];
    if (branch == nullptr) return bytes() + sizeof(Branch) + sizeof(Leaf);
    return bytes() + ((*branch)[index / kLeaf % kBranch] == nullptr ? sizeof(Leaf) : 0);
  }

 private:
  static constexpr uint32_t kLeaf = 1024;
  static constexpr uint32_t kBranch = 2048;
  using Leaf = std::array<std::atomic<uint64_t>, kLeaf>;
  using Branch = std::array<std::atomic<Leaf*>, kBranch>;

  const std::atomic<uint64_t>* find(uint32_t index) const {
    const Branch* branch = root_[index / kLeaf / kBranch].load(std::memory_order_acquire);
    if (branch == nullptr) return nullptr;
    const Leaf* leaf = (*branch)[index / kLeaf % kBranch].load(std::memory_order_acquire);
    return leaf == nullptr ? nullptr : &(*leaf)[index % kLeaf];
  }

  template <class Part>
  static Part& grown(std::atomic<Part*>& link, std::vector<std::unique_ptr<Part>>& all) {
    if (link.load(std::memory_order_relaxed) == nullptr)
      link.store(all.emplace_back(std::make_unique<Part>()).get(), std::memory_order_release);
    return *link.load(std::memory_order_relaxed);
  }

  std::array<std::atomic<Branch*>, (uint64_t{1} << 32U) / kLeaf / kBranch> root_{};
  std::vector<std::unique_ptr<Branch>> branches_;
  std::vector<std::unique_ptr<Leaf>> leaves_;
};

}  // namespace pagelend
