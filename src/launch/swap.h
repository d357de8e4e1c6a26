#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

namespace pagelend {

/// A job's use of kernel swap, which pages it in place of the agent. The two never share a job: on
/// Linux 6.12, pages that the agent evicted after the kernel had swapped them came back wrong.
class SwapFloor {
 public:
  /// `cap_bytes` is zero for none. The swap service finds the job's allocations itself.
  SwapFloor(const std::filesystem::path& run_dir, uint64_t cap_bytes, std::string description,
            bool or_unpaged);

  /// It counts as off inside a job that has the agent.
  bool is_on() const { return on_; }
  /// It is on, and we are inside a job that swaps.
  bool is_the_only_way() const;

  /// Call it in the command's process, before the exec. It exits if that fails, unless the command
  /// may run unpaged.
  void enter() const;

  /// Says in the report which way the job was paged, with swap's figures, and names on standard
  /// error what escaped. Gives the reason if swap had to end the job.
  std::string account(nlohmann::json& report, bool has_agent) const;

 private:
  nlohmann::json figures() const;

  std::filesystem::path service_;
  uint64_t cap_bytes_;
  std::string description_;
  bool or_unpaged_;
  bool on_;
  std::string name_;
  /// In memory that is shared with the command's process, which sets it. Null unless it is on.
  std::shared_ptr<bool> has_entered_;
};

}  // namespace pagelend
