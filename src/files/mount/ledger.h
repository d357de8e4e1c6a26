#pragma once

#include <linux/fuse.h>

#include <array>
#include <atomic>
#include <mutex>
#include <string_view>
#include <unordered_map>

namespace pagelend::mount {

/// All that a mount's next server needs if this one is killed, in memory that they share.
struct Ledger {
  /// The kernel copies a request straight into one, so none is ever only in a dead process. It is
  /// empty while its header's `len` is zero.
  struct alignas(4096) Desk {
    fuse_in_header header;
    std::array<std::byte, FUSE_MIN_READ_BUFFER - sizeof(fuse_in_header)> body;
  };

  /// It lasts for as long as the process, and is shared with its children.
  static Ledger& create();

  std::array<Desk, 256> desks;
  std::atomic<uint32_t> used_desks;
  std::atomic<uint32_t> opens;
  std::atomic<uint32_t> record_bytes;
  /// Each follows its length.
  std::array<char, size_t{256} << 20U> records;
};

/// Numbers the things that the kernel is to remember, so that every server understands them. Any
/// thread may use it.
class Records {
 public:
  using Number = uint32_t;

  explicit Records(Ledger& ledger);

  /// Equal records have one number, which is over 1. Throws std::system_error if there is no room.
  Number number_of(std::string_view record);
  std::string_view at(Number number) const;

 private:
  Ledger& ledger_;
  std::mutex mutex_;
  std::unordered_map<std::string_view, Number> numbers_;
};

}  // namespace pagelend::mount
