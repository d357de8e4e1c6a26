#pragma once

#include <map>

#include "core/base/codec.h"
#include "core/base/lifetime.h"
#include "store/file_disk.h"

namespace pagelend::nbd {

/// Small records for the node's next daemon. Each has a place and a checksum of its own in one
/// file, so a crash or damage loses only those that it hits. Only the constructor waits for the
/// disk.
class RecordFile {
 public:
  /// A key and an encoded value take at most this together.
  static constexpr size_t kMaxBytes = 116;
  enum class Saving : uint8_t {
    at_once,  ///< Changes go to the kernel at once, which survives the daemon.
    lazily,   ///< They are gathered for a moment, and then synced.
    surely,   ///< The same, and what was found is written again, as it may never have been synced.
  };

  /// The file and its folder are made with the first record.
  RecordFile(Timers& timers, FileDisk& disk, std::filesystem::path path, Saving saving);

  std::vector<std::string> keys() const;
  template <class Value>
  std::optional<Value> get(const std::string& key) const {
    const auto found = records_.find(key);
    if (found == records_.end()) return std::nullopt;
    Bytes bytes = found->second.value;
    Value value;
    return decode(bytes, value) ? std::optional(value) : std::nullopt;
  }
  template <class Value>
  void put(const std::string& key, const Value& value) {
    std::vector<std::byte> bytes;
    encode(value, bytes);
    put_encoded(key, std::move(bytes));
  }
  void erase(const std::string& key);
  /// Writes the empty place that the next new record will take.
  void try_room() { change(free_places_.empty() ? records_.size() : free_places_.back(), {}); }

  /// Calls `done`, perhaps before returning, once all changes so far are written or have failed.
  /// What has failed is tried again.
  void when_written(DiskDone done);

 private:
  using Place = std::array<std::byte, kMaxBytes + 2 * sizeof(uint16_t) + sizeof(uint64_t)>;
  using Places = std::map<size_t, Place>;
  struct Record {
    size_t place = 0;
    std::vector<std::byte> value;
  };

  void read();
  void put_encoded(const std::string& key, std::vector<std::byte> value);
  void change(size_t place, const Place& content);
  void write();
  void written(Places places, std::error_code error);

  Timers& timers_;
  FileDisk& disk_;
  std::filesystem::path path_;
  Saving saving_;
  std::map<std::string, Record> records_;
  std::vector<size_t> free_places_;
  Places changed_;
  bool writing_ = false;
  bool failing_ = false;
  bool has_written_ = false;
  std::vector<DiskDone> awaiting_this_write_;
  std::vector<DiskDone> awaiting_next_write_;
  Timer write_;
  Lifetime lifetime_;
};

}  // namespace pagelend::nbd
