#include "volume/nbd/change_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <sstream>

#include "core/base/codec.h"
#include "store/await_frame.h"
#include "store/checksum.h"

namespace pagelend::nbd {
namespace {

namespace fs = std::filesystem;
using volume::Change;

constexpr const char* kExtension = ".unsaved";
constexpr const char* kUnfinished = ".new-unsaved";
constexpr size_t kHeaderBytes = 2 * sizeof(PageIndex) + sizeof(uint64_t);
/// A file begins with the header of an erasure from this page, which no volume has. Its count is
/// the bytes of changes that follow. Files of 0.5.0 have none.
constexpr PageIndex kLengthMark = UINT32_MAX;

std::string name_of(const ChangeFiles::Label& label) {
  const auto& [volume, number, saved, begun] = label;
  return fmt::format("{}@{}@{}@{}@{}@{}{}", volume, number, saved.generation, saved.commit,
                     begun.generation, begun.commit, kExtension);
}

std::optional<ChangeFiles::Label> label_of(const fs::path& path) {
  std::string words = path.stem();
  std::ranges::replace(words, '@', ' ');
  ChangeFiles::Label label;
  auto& [volume, number, saved, begun] = label;
  std::istringstream(words) >> volume >> number >> saved.generation >> saved.commit >>
      begun.generation >> begun.commit;
  return name_of(label) == path.filename() ? std::optional(label) : std::nullopt;
}

uint64_t checksum_of(const Change& change, Bytes page) {
  return checksum(page, uint64_t{change.first} << 32U | change.erased);
}

ChangeFiles::Records length_record(uint64_t bytes) {
  ChangeFiles::Records record;
  ChangeFiles::add({.first = kLengthMark, .erased = static_cast<PageIndex>(bytes)}, record);
  return record;
}

void write_at(const Fd& file, Bytes bytes, uint64_t offset) {
  const ssize_t written =
      must(pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)), "write");
  if (written != std::ssize(bytes))
    throw std::system_error(make_error_code(std::errc::no_space_on_device));
}

ChangeFiles::Records read_at(const Fd& file, size_t most, uint64_t offset) {
  ChangeFiles::Records bytes(most);
  bytes.resize(must(pread(file.get(), bytes.data(), most, static_cast<off_t>(offset)), "read"));
  return bytes;
}

// A length that is damaged passes for a change, and then fails its checksum.
std::optional<uint64_t> length_of(const Fd& file) {
  const ChangeFiles::Records head = read_at(file, kHeaderBytes, 0);
  Bytes rest = head;
  Change change;
  if (!decode(rest, change.first) || !decode(rest, change.erased)) return std::nullopt;
  return head == length_record(change.erased) ? std::optional(change.erased) : std::nullopt;
}

void sync_file(const fs::path& path) {
  must(fsync(Fd(must(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open")).get()), "fsync");
}

void copy_durably(const fs::path& from, const fs::path& to) {
  const fs::path unfinished = fs::path(to).replace_extension(kUnfinished);
  fs::copy_file(from, unfinished, fs::copy_options::overwrite_existing);
  sync_file(unfinished);
  fs::rename(unfinished, to);
  sync_file(to.parent_path());
}

}  // namespace

std::vector<std::pair<ChangeFiles::Label, uint64_t>> ChangeFiles::survey() const {
  std::map<std::pair<uint64_t, std::string>, std::pair<Label, uint64_t>> sorted;
  for (const fs::path& folder : {disk_.folder(), folder_}) {
    if (!fs::exists(folder)) continue;
    for (const fs::path& path : fs::directory_iterator(folder)) {
      if (path.extension() == kUnfinished) fs::remove(path);
      if (const std::optional<Label> label = label_of(path)) {
        sorted[{label->number, path.filename()}] = {*label,
                                                    folder == folder_ ? fs::file_size(path) : 0};
      }
    }
  }
  std::vector<std::pair<Label, uint64_t>> found;
  found.reserve(sorted.size());
  for (const auto& [key, each] : sorted) found.push_back(each);
  return found;
}

void ChangeFiles::copy(const Label& from, const Label& to) const {
  const fs::path kept = folder_ / name_of(from);
  copy_durably(fs::exists(kept) ? kept : disk_.folder() / name_of(from),
               disk_.folder() / name_of(to));
}

size_t ChangeFiles::bytes_of(const Change& change) {
  return kHeaderBytes + (change.erased == 0 ? kPageBytes : 0);
}

void ChangeFiles::add(const Change& change, Records& records) {
  const Bytes page = change.frame ? change.frame.bytes() : Bytes();
  encode(change.first, records);
  encode(change.erased, records);
  encode(checksum_of(change, page), records);
  records.insert(records.end(), page.begin(), page.end());
}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.

void ChangeFiles::write(const Label& label, uint64_t offset, Records records, DiskDone done) {
  auto work = [path = folder_ / name_of(label), offset, records = std::move(records)] {
    if (offset == 0) mkdir(path.parent_path().c_str(), 0700);
    const int flags = O_WRONLY | O_NOFOLLOW | O_CLOEXEC | (offset == 0 ? O_CREAT | O_EXCL : 0);
    const Fd file(must(open(path.c_str(), flags, 0600), "open"));
    if (offset == 0) write_at(file, length_record(0), 0);
    write_at(file, records, kHeaderBytes + offset);
    write_at(file, length_record(offset + records.size()), 0);
  };
  disk_.offload(std::move(work), lifetime_.guard(std::move(done)));
}

// What lies beyond the length, or is cut short in a file without one, was never answered.
void ChangeFiles::read(const Label& label, uint64_t offset, Read done) {
  const auto record = std::make_shared<Records>();
  const auto if_short = std::make_shared<std::error_code>();
  const auto work = [record, if_short, offset, kept = folder_ / name_of(label),
                     preserved = disk_.folder() / name_of(label)] {
    const fs::path& path = fs::exists(kept) ? kept : preserved;
    const Fd file(must(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC), "open"));
    const std::optional<uint64_t> length = length_of(file);
    if (length && offset >= *length) return;
    if (length) *if_short = make_error_code(std::errc::no_message_available);
    *record = read_at(file, kHeaderBytes + kPageBytes, (length ? kHeaderBytes : 0) + offset);
  };
  disk_.offload(work, lifetime_.guard([this, record, if_short,
                                       done = std::move(done)](std::error_code error) {
    Bytes rest = *record;
    Change change;
    uint64_t sum = 0;
    if (error || !decode(rest, change.first) || !decode(rest, change.erased) ||
        !decode(rest, sum) || record->size() < bytes_of(change)) {
      return done(error ? error : *if_short, std::nullopt);
    }
    const Bytes page = rest.first(bytes_of(change) - kHeaderBytes);
    if (sum != checksum_of(change, page))
      return done(make_error_code(std::errc::bad_message), std::nullopt);
    if (page.empty()) return done({}, change);
    await_frame(memory_, lifetime_.guard([record, page, done, first = change.first](Frame frame) {
      std::ranges::copy(page, frame.bytes().begin());
      done({}, Change{.first = first, .frame = std::move(frame)});
    }));
  }));
}

void ChangeFiles::remove(const Label& label, bool is_preserved, std::function<void()> done) {
  const auto work = [is_preserved, kept = folder_ / name_of(label),
                     preserved = disk_.folder() / name_of(label)] {
    if (is_preserved) unlink(preserved.c_str());
    unlink(kept.c_str());
  };
  disk_.offload(work, lifetime_.guard([done = std::move(done)](std::error_code) { done(); }));
}

void ChangeFiles::preserve(const std::vector<Label>& labels, DiskDone done) {
  const auto work = [labels, from = folder_, to = disk_.folder()] {
    for (const Label& label : labels) {
      const fs::path name = name_of(label);
      if (fs::exists(from / name)) copy_durably(from / name, to / name);
    }
  };
  disk_.offload(work, lifetime_.guard(std::move(done)));
}

// NOLINTEND(*NewDeleteLeaks)

}  // namespace pagelend::nbd
