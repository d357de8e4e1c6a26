#include "volume/nbd/record_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "store/checksum.h"

namespace pagelend::nbd {
namespace {

constexpr Duration kGatherFor = 500ms;
constexpr Duration kRetryAfter = 1s;

}  // namespace

RecordFile::RecordFile(Timers& timers, FileDisk& disk, std::filesystem::path path, Saving saving)
    : timers_(timers), disk_(disk), path_(std::move(path)), saving_(saving), write_(timers, [this] {
        write();
      }) {
  read();
}

// A power loss can leave a key in two places. Both were true once, so either will do.
void RecordFile::read() {
  std::ifstream file(path_, std::ios::binary);
  Place content;
  for (size_t place = 0; file.read(reinterpret_cast<char*>(content.data()), sizeof content);
       ++place) {
    Bytes rest = content;
    uint64_t sum = 0;
    std::string key;
    Record record{place};
    if (!decode(rest, sum) || sum != checksum(rest) || !decode(rest, key) ||
        !decode(rest, record.value)) {
      free_places_.push_back(place);
    } else if (!records_.try_emplace(key, std::move(record)).second) {
      free_places_.push_back(place);
      change(place, {});
    } else if (saving_ == Saving::surely) {
      change(place, content);
    }
  }
}

std::vector<std::string> RecordFile::keys() const {
  std::vector<std::string> keys;
  keys.reserve(records_.size());
  for (const auto& [key, record] : records_) keys.push_back(key);
  return keys;
}

void RecordFile::put_encoded(const std::string& key, std::vector<std::byte> value) {
  PL_CHECK(key.size() + value.size() <= kMaxBytes);
  const auto [found, is_new] = records_.try_emplace(key, Record{records_.size()});
  Record& record = found->second;
  if (!is_new && record.value == value) return;
  if (is_new && !free_places_.empty()) {
    record.place = free_places_.back();
    free_places_.pop_back();
  }
  record.value = std::move(value);
  std::vector<std::byte> body;
  encode(key, body);
  encode(record.value, body);
  body.resize(sizeof(Place) - sizeof(uint64_t));
  const uint64_t sum = checksum(body);
  Place content;
  std::ranges::copy(body,
                    std::ranges::copy(std::as_bytes(std::span(&sum, 1)), content.begin()).out);
  change(record.place, content);
}

void RecordFile::erase(const std::string& key) {
  const auto record = records_.extract(key);
  if (!record) return;
  free_places_.push_back(record.mapped().place);
  change(record.mapped().place, {});
}

void RecordFile::change(size_t place, const Place& content) {
  changed_[place] = content;
  write_.no_later_than(timers_.now() + (saving_ == Saving::at_once ? 0s : kGatherFor));
}

void RecordFile::when_written(DiskDone done) {
  if (changed_.empty() && !writing_) return done({});
  (changed_.empty() ? awaiting_this_write_ : awaiting_next_write_).push_back(std::move(done));
  write_.soon();
}

// One write at a time keeps them in order, and a disk that hangs takes only one worker.
void RecordFile::write() {
  if (writing_ || changed_.empty()) return;
  writing_ = true;
  awaiting_this_write_ = std::exchange(awaiting_next_write_, {});
  const auto places = std::make_shared<Places>(std::exchange(changed_, {}));
  const auto work = [places, path = path_, saving = saving_, is_first = !has_written_] {
    std::filesystem::create_directory(path.parent_path());
    const Fd file(
        must(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600), "open"));
    for (const auto& [place, content] : *places) {
      const auto offset = static_cast<off_t>(place * sizeof content);
      must(pwrite(file.get(), content.data(), sizeof content, offset), "pwrite");
    }
    if (saving != Saving::at_once) must(fdatasync(file.get()), "fdatasync");
    if (saving == Saving::surely && is_first) {
      const Fd folder(must(open(path.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC), "open"));
      must(fsync(folder.get()), "fsync");
    }
  };
  disk_.offload(work, lifetime_.guard([this, places](std::error_code error) {
    written(std::move(*places), error);
  }));
}

void RecordFile::written(Places places, std::error_code error) {
  writing_ = false;
  // A trial of room that was repeated would fail every later write.
  places.erase(records_.size() + free_places_.size());
  if (error) changed_.merge(places);
  has_written_ |= !error;
  if (!std::exchange(failing_, static_cast<bool>(error)) && error) {
    spdlog::warn("cannot write {}, and will try again: {}", path_.string(), error.message());
  }
  if (!changed_.empty()) {
    const Duration pause = error ? kRetryAfter : saving_ == Saving::at_once ? 0s : kGatherFor;
    write_.start_in(awaiting_next_write_.empty() ? pause : 0s);
  }
  for (const DiskDone& done : std::exchange(awaiting_this_write_, {})) done(error);
}

}  // namespace pagelend::nbd
