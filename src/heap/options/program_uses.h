#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "core/kept/record.h"
#include "heap/options/program_match.h"

namespace pagelend::pager {

/// A job's rules, and what has come of them for those of its programs that have missed many pages.
/// The next daemon finds both.
class ProgramUses {
 public:
  explicit ProgramUses(const kept::Place& place);

  /// Call it for a new job, before its record counts. `text` is as in `rules_of`.
  void set_rules(std::string_view text);
  const std::shared_ptr<const OptionRules>& rules() const { return rules_; }

  /// Processes of one program count together, by the outcome that says most.
  /// `unlisted` are the paths of the files that would have to be listed for it to get lines.
  void tell(const Choices& choices, const ByOption<OptionOutcome>& outcomes,
            const std::vector<std::string>& unlisted);

  /// The report's `programs`.
  nlohmann::json report() const;
  /// A sentence for each option that would help a program, or that something has kept from it.
  std::vector<std::string> advice() const;

 private:
  kept::Id job_;
  std::shared_ptr<const OptionRules> rules_ = std::make_shared<OptionRules>();
  kept::Record<kept::OptionRules> rules_record_;
  std::map<std::string, kept::Record<kept::ProgramUse>> uses_;
};

}  // namespace pagelend::pager
