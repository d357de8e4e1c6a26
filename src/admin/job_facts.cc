#include "admin/job_facts.h"

#include <spdlog/spdlog.h>

namespace pagelend {

void JobFacts::describe(std::string_view text) {
  constexpr size_t kMaxIdBytes = 48;
  const size_t end_of_id = std::min(text.find('\n'), text.size());
  slurm_id = printable(std::string(text.substr(0, std::min(end_of_id, kMaxIdBytes))));
  if (slurm_id.ends_with('.')) slurm_id.pop_back();  // A batch script has no step.
  text.remove_prefix(std::min(end_of_id + 1, text.size()));
  command = printable(std::string(text.substr(0, kMaxCommandBytes)));
}

double JobFacts::waiting_share() const {
  return std::min(static_cast<double>(lost_us) / std::max(static_cast<double>(wall_us), 1.0), 1.0);
}

// A node's whole list must fit one message.
Json JobFacts::with_advice() const {
  constexpr size_t kMostSentences = 3;
  Json facts = *this;
  for (size_t at = 0; at < std::min(advice.size(), kMostSentences); ++at)
    facts["advice"].push_back(advice[at]);
  return facts;
}

void JobFacts::log_as_finished(std::string_view ending) const {
  spdlog::info(
      "job finished: uid={} slurm_id={:?} way={} wall_s={:.1f} wait_s={:.1f} remote={} disk={} "
      "peak_bytes={} borrowed_bytes={} lost_s={:.1f} error={:?} command={:?}",
      uid, slurm_id, way, static_cast<double>(wall_us) / 1e6, static_cast<double>(wait_us) / 1e6,
      remote_faults, disk_faults, peak_bytes, borrowed_bytes, static_cast<double>(lost_us) / 1e6,
      ending, command);
}

std::string public_part_of(std::string_view command) {
  const std::string_view program = command.substr(0, command.find(' '));
  return std::string(program.substr(program.rfind('/') + 1));
}

// In UTF-8, 0xc2 starts the second range of control characters.
std::string printable(std::string text) {
  for (size_t at = 0; at < text.size(); ++at) {
    const auto letter = static_cast<uint8_t>(text[at]);
    if (letter < ' ' || letter == 0x7f) text[at] = '?';
    if (letter == 0xc2 && (static_cast<uint8_t>(text[at + 1]) & 0xe0U) == 0x80) {
      text.replace(at, 2, "?");
    }
  }
  return text;
}

}  // namespace pagelend
