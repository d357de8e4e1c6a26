#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace pagelend::lines {

/// How much of the code on each side of a `syscall` instruction is searched for the call's number.
inline constexpr size_t kSystemCallReach = 4096;

/// System calls that the agent must see. `protecting` ones change memory, or what stubs rely on.
/// `remapping` ones change or copy mappings. `signalling` ones set a signal's action, or make a
/// task that shares those. `mprotecting` ones change a protection. `hindering` ones are those two
/// kinds together, which hinder the agent's shortcuts.
enum class Calls : uint8_t { protecting, remapping, signalling, mprotecting, hindering };

/// Whether a `syscall` instruction that starts in `part` of `code` may make one of these calls.
/// It may unless every way to it is seen to load the number of some other call. Restartable
/// sequences and `wrfsbase` count as `protecting` calls.
bool may_make(Calls calls, std::span<const uint8_t> code, std::span<const uint8_t> part);

/// Whether a branch in `code` leads inside the instruction at this offset, as past a `lock` prefix.
bool is_entered_midway(std::span<const uint8_t> code, size_t at);

}  // namespace pagelend::lines
