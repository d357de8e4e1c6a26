#pragma once

// The cluster's key file: one key a line, as 64 hexadecimal digits. Every function throws an
// exception whose message names the file and the remedy.

#include <filesystem>
#include <vector>

#include "wire/crypto.h"

namespace pagelend {

/// A node sends with the first key and accepts them all. It has two only during a change of key.
using KeyRing = std::vector<Key>;
inline constexpr size_t kMaxKeys = 2;

/// Refuses a file that is malformed, or that anyone but its owner can read or write.
KeyRing load_key_file(const std::filesystem::path& path);

/// What indexes in the cluster's memory are encrypted under. It comes from the file's first key
/// ever, of which it tells nothing, so a change of key loses none of them.
Key load_indexes_key(const std::filesystem::path& path);

/// Whether the cluster has had another key. That may open indexes which are still in use, so their
/// pages must travel under the present key too.
bool has_changed_key(const std::filesystem::path& path);

/// Creates the file with one new key. Never overwrites.
void generate_key_file(const std::filesystem::path& path);

/// The steps of a change of key, in order. Every node loads the file of one step before any loads
/// that of the next, so any two nodes understand each other throughout.
enum class KeyStep : uint8_t {
  add,     ///< Accept a new key too.
  use,     ///< Send with the new key.
  drop,    ///< Stop accepting the old key.
  forget,  ///< Only after a leak: take the indexes' key from the present key.
};

/// Replaces the file atomically. Refuses a step that is out of order.
void change_key_file(const std::filesystem::path& path, KeyStep step);

}  // namespace pagelend
