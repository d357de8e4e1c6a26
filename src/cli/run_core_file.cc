#include "cli/run_core_file.h"

#include <elf.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <map>
#include <vector>

#include "os/fd.h"
#include "pager/cores/core_files.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;
using job::Control;
using job::kOsPageBytes;
using pager::CoreHalf;
using Half = decltype(CoreHalf::bytes);

/// The paths that a core_pattern can give.
std::vector<fs::path> paths_like(const fs::path& pattern, const fs::path& folder) {
  std::vector<fs::path> paths{folder};
  for (const std::string part : pattern) {
    std::string wildcard;
    for (size_t i = 0; i < part.size(); ++i) {
      const bool is_specifier = part[i] == '%';
      wildcard += is_specifier ? "*" : std::string{'\\', part[i]};
      if (is_specifier) ++i;
    }
    for (const fs::path& path : std::exchange(paths, {})) {
      if (part.find('%') == std::string::npos) {
        paths.push_back(path / part);
        continue;
      }
      std::error_code unreadable;
      for (const fs::path& entry : fs::directory_iterator(path, unreadable)) {
        if (fnmatch(wildcard.c_str(), entry.filename().c_str(), 0) == 0) paths.push_back(entry);
      }
    }
  }
  return paths;
}

class CoreFile {
 public:
  /// False unless the kernel has written all of it, for this process and our user.
  bool open(const fs::path& path, const pager::CoreHead& head);
  /// Fills in the pages that the agent had taken from their places when it was killed.
  bool finish_evictions(uintptr_t staging);
  /// Whatever the process had there is newer, and stays.
  bool fill(const CoreHalf& half);
  /// A job may have removed the file meanwhile, perhaps after compressing it.
  bool close() {
    struct stat status{};
    return fstat(file_.get(), &status) == 0 && status.st_nlink > 0 && ::close(file_.release()) == 0;
  }

 private:
  template <class T>
  bool read_at(uint64_t offset, T& object) const {
    return pread(file_.get(), static_cast<void*>(&object), sizeof object,
                 static_cast<off_t>(offset)) == sizeof object;
  }
  const Elf64_Phdr* segment_at(uintptr_t address) const;

  Fd file_;
  /// By their ends.
  std::map<uintptr_t, Elf64_Phdr> segments_;
  std::unique_ptr<Control> control_ = std::make_unique<Control>();
  uint64_t room_ = 0;
};

// It is opened for writing only once it is known, since that would disturb any other file.
bool CoreFile::open(const fs::path& path, const pager::CoreHead& head) {
  const Fd found(::open(path.c_str(), O_PATH | O_NOFOLLOW));
  const std::string name = fmt::format("/proc/self/fd/{}", found.get());
  struct stat status{};
  if (fstat(found.get(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_uid != geteuid())
    return false;
  file_ = Fd(::open(name.c_str(), O_RDONLY));
  Elf64_Ehdr elf{};
  if (!read_at(0, elf) || elf.e_type != ET_CORE) return false;
  bool is_ours = false;
  for (size_t i = 0; i < elf.e_phnum; ++i) {
    Elf64_Phdr segment{};
    if (!read_at(elf.e_phoff + i * sizeof segment, segment) ||
        std::cmp_greater(segment.p_offset + segment.p_filesz, status.st_size)) {
      return false;
    }
    // A debugger's snapshot of the process has its notes last.
    if (segment.p_type == PT_NOTE &&
        segment.p_offset > elf.e_phoff + (elf.e_phnum + 1) * sizeof segment)
      return false;
    if (segment.p_type != PT_LOAD) continue;
    segments_[segment.p_vaddr + segment.p_memsz] = segment;
    is_ours =
        is_ours || (segment.p_filesz == sizeof(Control) && read_at(segment.p_offset, *control_) &&
                    control_->process == head.process);
  }
  room_ = head.limit - std::min<uint64_t>(head.limit, status.st_blocks * S_BLKSIZE);
  file_ = Fd(is_ours ? ::open(name.c_str(), O_RDWR) : -1);
  return bool(file_);
}

const Elf64_Phdr* CoreFile::segment_at(uintptr_t address) const {
  const auto found = segments_.upper_bound(address);
  return found != segments_.end() && found->second.p_vaddr <= address ? &found->second : nullptr;
}

bool CoreFile::fill(const CoreHalf& half) {
  const Elf64_Phdr* segment = segment_at(half.address);
  if (segment == nullptr) return false;
  if (segment->p_filesz < segment->p_memsz) return half.kind == CoreHalf::Kind::of_heap;
  const uint64_t offset = segment->p_offset + (half.address - segment->p_vaddr);
  Half present;
  if (!read_at(offset, present)) return false;
  if (present != Half{} || half.bytes == Half{}) return true;
  if (room_ < kOsPageBytes) return false;
  room_ -= kOsPageBytes;
  return pwrite(file_.get(), half.bytes.data(), kOsPageBytes, static_cast<off_t>(offset)) ==
         kOsPageBytes;
}

bool CoreFile::finish_evictions(uintptr_t staging) {
  bool is_whole = true;
  for (const job::Order& order : control_->orders) {
    if (order.state != job::Order::State::claimed || order.task != job::Order::Task::take_dirty)
      continue;
    is_whole &= (order.events & job::Order::kMoved) == 0;
    for (size_t at = 0; at < std::min(order.range.bytes(), 2 * kOsPageBytes); at += kOsPageBytes) {
      CoreHalf half{CoreHalf::Kind::of_heap, order.range.start + at};
      const uint16_t place = control_->place_of(order, half.address);
      if (place == Control::kAtHome || (order.events & job::Order::emptied_at(half.address)) != 0)
        continue;
      const uintptr_t staged = staging + (place - Control::kFirstStaged) * kOsPageBytes;
      if (place == Control::kInBuffer &&
          order.offset + at <= Control::kBufferBytes - kOsPageBytes) {
        std::copy_n(&control_->buffer.at(order.offset + at), kOsPageBytes, half.bytes.begin());
      } else {
        const Elf64_Phdr* segment = segment_at(staged);
        is_whole &= segment != nullptr && segment->p_filesz == segment->p_memsz &&
                    read_at(segment->p_offset + (staged - segment->p_vaddr), half.bytes);
      }
      is_whole &= fill(half);
    }
  }
  return is_whole;
}

template <class T>
bool receive(FILE* stream, T& object) {
  return std::fread(&object, sizeof object, 1, stream) == 1;
}

}  // namespace

bool complete_core_file(int socket, const fs::path& folder) {
  FILE* stream = fdopen(socket, "r");
  pager::CoreHead head;
  if (stream == nullptr || !receive(stream, head)) return false;
  // The kernel adds the pid if `core_uses_pid` says so.
  for (const char* ending : {"", ".%p"}) {
    for (const fs::path& path : paths_like(pager::pattern_of_core_files() + ending, folder)) {
      CoreFile file;
      if (!file.open(path, head)) continue;
      bool is_whole = file.finish_evictions(head.staging);
      for (CoreHalf half; receive(stream, half); is_whole &= file.fill(half)) {
        if (half.kind == CoreHalf::Kind::last) return file.close() && is_whole;
      }
      return false;
    }
  }
  return false;
}

}  // namespace pagelend
