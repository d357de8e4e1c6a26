#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace pagelend::swap {

/// A setting of somebody else's cgroup, which we replace for a while. Its owner's value is kept in
/// an extended attribute, so a later service can put back what a killed one has left. Any other
/// value than the one that we wrote is the owner's new one.
class Override {
 public:
  Override(std::filesystem::path cgroup, const std::string& setting)
      : cgroup_(std::move(cgroup)),
        file_(cgroup_ / setting),
        attribute_("trusted.pagelend." + setting) {}

  const std::filesystem::path& file() const { return file_; }
  bool is_in_force() const { return saved().has_value(); }
  /// Empty if the cgroup has no such setting.
  std::string owners() const;

  /// `value` must be as the kernel will show it.
  void set(const std::string& value) const { set(value, owners()); }
  void set(const std::string& value, const std::string& owners) const;
  void restore() const;
  /// Takes the present value for the owner's.
  void forget() const;

 private:
  std::optional<std::string> saved() const;

  std::filesystem::path cgroup_;
  std::filesystem::path file_;
  std::string attribute_;
};

}  // namespace pagelend::swap
