#include "swap/overrides.h"

#include <sys/xattr.h>

#include <array>
#include <sstream>

#include "swap/cgroup_files.h"

namespace pagelend::swap {

std::optional<std::string> Override::saved() const {
  std::array<char, 64> both{};
  if (getxattr(cgroup_.c_str(), attribute_.c_str(), both.data(), both.size() - 1) <= 0) return {};
  std::string owners;
  std::string ours;
  std::istringstream(both.data()) >> owners >> ours;
  return read_word(file_) == ours ? std::optional(owners) : std::nullopt;
}

std::string Override::owners() const {
  const std::optional<std::string> value = saved();
  return value ? *value : read_word(file_);
}

void Override::set(const std::string& value, const std::string& owners) const {
  if (owners.empty()) return;
  const std::string both = owners + " " + value;
  if (setxattr(cgroup_.c_str(), attribute_.c_str(), both.data(), both.size(), 0) != 0) return;
  write_word(file_, value);
}

void Override::restore() const {
  if (const std::optional<std::string> value = saved()) write_word(file_, *value);
  forget();
}

void Override::forget() const { removexattr(cgroup_.c_str(), attribute_.c_str()); }

}  // namespace pagelend::swap
