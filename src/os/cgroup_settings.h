#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace pagelend {

// A cgroup can vanish at any time, so none of these throws.

/// The file's first word, or empty.
std::string read_word(const std::filesystem::path& file);
/// Sets errno if it fails.
bool write_word(const std::filesystem::path& file, std::string_view word);
std::vector<std::filesystem::path> folders_in(const std::filesystem::path& folder);

/// A setting of somebody else's cgroup, which we replace for a while. Its owner's value is kept in
/// an extended attribute, which only root can see, so that a later process can put back what a
/// killed one has left. Any other value than the one that we wrote is the owner's new one.
class Override {
 public:
  /// `setter` is a word for the part of pagelend that sets it.
  Override(std::filesystem::path cgroup, const std::string& setting, std::string setter = "swap")
      : cgroup_(std::move(cgroup)),
        file_(cgroup_ / setting),
        attribute_("trusted.pagelend." + setting),
        setter_(std::move(setter)) {}

  const std::filesystem::path& file() const { return file_; }
  bool is_in_force() const { return record().has_value(); }
  bool has_other_setter() const;
  /// Empty if the cgroup has no such setting.
  std::string owners() const;

  /// `value` must be as the kernel will show it.
  void set(const std::string& value) const { set(value, owners()); }
  void set(const std::string& value, const std::string& owners) const;
  /// It stays in force if the kernel refuses the owner's value.
  void restore() const;

 private:
  struct Record {
    std::string owners;
    std::string ours;
    std::string setter;
  };
  std::optional<Record> record() const;

  std::filesystem::path cgroup_;
  std::filesystem::path file_;
  std::string attribute_;
  std::string setter_;
};

}  // namespace pagelend
