#pragma once

#include <array>
#include <span>

#include "abi/read_client.h"
#include "abi/seal_layout.h"
#include "agent/files/offer.h"

namespace pagelend::agent {

/// Checks bytes that have not come from the node against their file's seal. The node has said which
/// seal counts, by its tag. It keeps no descriptor, only the digests and the page that it used
/// last.
class SealCheck {
 public:
  enum class Verdict : uint8_t {
    matches,
    differs,
    /// That seal is no longer beside the file, or is damaged, or the process may not read it.
    unknown,
  };

  /// It is asked for digests first, since opening the seal may take a thread.
  struct Node {
    /// It may be null.
    reads::Client* client;
    reads::Handle handle;
    reads::Client::Waiter* waiter;
    /// After any other it is not asked again.
    reads::Client::Status status = reads::Client::Status::ok;
  };

  /// That of a seal of that version, or zeros. It stands in for the word of a silent node.
  Sha256 fingerprint_beside(int fd, const pagelend::FileIdentity& file);
  /// `bytes` are what a read at `offset` has given. It puts right what was only read wrongly.
  Verdict check(int fd, const pagelend::FileIdentity& file, uint32_t tag,
                std::span<std::byte> bytes, uint64_t offset, Node& node);

  /// A thread's stack may be small. Each of these is the caller's until it calls another member.
  std::span<std::byte, kPageBytes> room();
  SealPath& room_for_path() { return *reinterpret_cast<SealPath*>(room().data()); }

 private:
  /// Gives its descriptor, or a negative errno.
  long open_with_header(int fd, SealHeader& header);
  /// Leaves its digests in `page_`.
  Verdict read_group(int fd, const pagelend::FileIdentity& file, uint32_t tag, uint64_t group);

  /// The file may be open for direct I/O.
  alignas(kOsPageBytes) std::array<std::byte, kPageBytes> page_{};
  /// The first halves of a group's digests.
  std::array<std::array<std::byte, sizeof(Sha256) / 2>, SealLayout::kGroupPages> digests_{};
  /// Each has a tag and a number, or is zero.
  uint64_t page_name_ = 0;
  uint64_t group_name_ = 0;
};

}  // namespace pagelend::agent
