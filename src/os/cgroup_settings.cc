#include "os/cgroup_settings.h"

#include <fcntl.h>
#include <sys/xattr.h>

#include <array>
#include <fstream>
#include <sstream>
#include <utility>

#include "os/fd.h"

namespace pagelend {

std::string read_word(const std::filesystem::path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

bool write_word(const std::filesystem::path& file, std::string_view word) {
  const Fd opened(open(file.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
  return opened && write(opened.get(), word.data(), word.size()) >= 0;
}

std::vector<std::filesystem::path> folders_in(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> children;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(folder, gone), end; entry != end;
       entry.increment(gone)) {
    if (entry->is_directory(gone)) children.push_back(entry->path());
  }
  return children;
}

// It also has the value before ours, since ours is written a moment later, or never.
std::optional<Override::Record> Override::record() const {
  const std::string present = read_word(file_);
  std::array<char, 128> text{};
  if (getxattr(cgroup_.c_str(), attribute_.c_str(), text.data(), text.size() - 1) <= 0) return {};
  Record record;
  std::string before;
  std::istringstream(text.data()) >> record.owners >> record.ours >> record.setter >> before;
  if (present == record.ours || (present == before && before != record.owners)) return record;
  return {};
}

bool Override::has_other_setter() const {
  const std::optional<Record> found = record();
  return found && found->setter != setter_;
}

// Another thread may set or restore it meanwhile.
std::string Override::owners() const {
  std::string present = read_word(file_);
  for (int attempt = 0; attempt < 3; ++attempt) {
    if (const std::optional<Record> found = record()) return found->owners;
    const std::string before = std::exchange(present, read_word(file_));
    if (present == before) break;
  }
  return present;
}

void Override::set(const std::string& value, const std::string& owners) const {
  if (owners.empty()) return;
  const std::string text = fmt::format("{} {} {} {}", owners, value, setter_, read_word(file_));
  if (setxattr(cgroup_.c_str(), attribute_.c_str(), text.data(), text.size(), 0) != 0) return;
  write_word(file_, value);
}

void Override::restore() const {
  const std::optional<Record> found = record();
  if (!found || write_word(file_, found->owners)) removexattr(cgroup_.c_str(), attribute_.c_str());
}

}  // namespace pagelend
