#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

namespace pagelend {

/// A job's use of kernel swap, which takes whatever the agent does not page. With swap off on the
/// node, it does nothing.
class SwapFloor {
 public:
  /// `cap_bytes` is zero for none.
  SwapFloor(const std::filesystem::path& run_dir, uint64_t cap_bytes);

  bool is_on() const { return on_; }

  /// Call it in the command's process, before the exec. It exits if the job has no other way.
  void enter(bool has_agent) const;

  /// Says in the report which way the job was paged, with swap's figures, and names on standard
  /// error what escaped. Gives the reason if swap had to end the job.
  std::string account(nlohmann::json& report, bool has_agent, int wait_status) const;

 private:
  nlohmann::json figures() const;

  std::filesystem::path service_;
  uint64_t cap_bytes_;
  bool on_;
  std::string name_;
};

}  // namespace pagelend
