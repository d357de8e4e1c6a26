#include "ahead/verifier/verified_code.h"

#include <algorithm>
#include <cstring>

#include "core/base/check.h"

namespace pagelend::verifier {

VerifiedCode::VerifiedCode(Place place) : place_(place) {
  PL_CHECK(place_.code.size() <= INT32_MAX);
  std::ranges::fill(place_.table, place_.exit);
}

// It judges a copy, so that the bytes that run are those that it has seen.
VerifiedCode::Verdict VerifiedCode::append(std::span<const uint8_t> block) {
  const size_t start = size();
  if (block.size() > place_.code.size() - start) return {Refusal::no_room};
  const std::vector<uint8_t> copy(block.begin(), block.end());
  const Verdict verdict = mark_steps(copy);
  if (verdict.refusal == Refusal::none) {
    std::ranges::copy(copy, place_.code.begin() + start);
    size_ += copy.size();
  }
  return verdict;
}

VerifiedCode::Verdict VerifiedCode::mark_steps(std::span<const uint8_t> block) {
  using enum Step::Flow;
  struct Jump {
    size_t offset;
    size_t target;
  };
  const size_t start = size();
  marks_.resize(start);
  marks_.resize(start + block.size());
  std::vector<Jump> direct;
  Step step;
  for (size_t offset = 0; offset < block.size(); offset += step.length) {
    step = judge_step(block.subspan(offset));
    if (step.refusal != Refusal::none) return {step.refusal, offset};
    const size_t end = start + offset + step.length;
    marks_[start + offset] = Mark::step;
    if (step.distance_bytes == sizeof(int32_t)) marks_[end - sizeof(int32_t)] = Mark::distance;
    if (step.flow == branches || step.flow == jumps)
      direct.push_back({offset, end + step.distance});
  }
  if (step.flow == goes_on || step.flow == branches) {
    return {Refusal::runs_off_the_end, block.size() - step.length};
  }
  for (const Jump& jump : direct) {
    if (jump.target >= marks_.size() || marks_[jump.target] != Mark::step) {
      return {Refusal::unconfined_jump, jump.offset};
    }
  }
  return {};
}

bool VerifiedCode::link(size_t jump_end, size_t target) {
  const size_t word = jump_end - sizeof(int32_t);
  if (word < fixed_ || !has(word, Mark::distance) || !has(target, Mark::step)) return false;
  const auto distance = static_cast<int32_t>(target - jump_end);
  std::memcpy(&place_.code[word], &distance, sizeof distance);
  return true;
}

bool VerifiedCode::publish(uint16_t slot, size_t target) {
  if (slot >= place_.table.size() || !has(target, Mark::step)) return false;
  place_.table[slot] = place_.address + target;
  return true;
}

void VerifiedCode::clear() {
  size_ = fixed_;
  for (uint64_t& slot : place_.table) {
    if (slot - place_.address >= fixed_) slot = place_.exit;
  }
}

}  // namespace pagelend::verifier
