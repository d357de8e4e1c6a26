#include "ahead/lines/listed_code.h"

#include <algorithm>

#include "ahead/lines/job_code.h"

namespace pagelend::pager {

bool ListedCode::has(const KernelMapping& code) {
  if (digests_.empty()) return false;
  if (const auto known = is_listed_.find(code.file); known != is_listed_.end())
    return known->second;
  const std::string digest = digest_of(open_mapped_file(process_, code));
  has_failed_to_read_ |= digest.empty();
  return !digest.empty() && (is_listed_[code.file] = std::ranges::count(digests_, digest) > 0);
}

std::vector<std::string> ListedCode::unlisted(const std::vector<KernelMapping>& mappings) {
  has_failed_to_read_ = false;
  std::map<KernelMapping::File, const KernelMapping*> codes;
  std::vector<CodeFile> build;
  for (const KernelMapping& code : mappings) {
    if (code.executable && !code.anonymous && !is_agent(code.name)) codes.emplace(code.file, &code);
  }
  for (const auto& [id, code] : codes) {
    if (!files_.contains(id) || !files_.at(id).is_elf)
      files_.insert_or_assign(id, CodeFile(code->name, open_mapped_file(process_, *code)));
    build.push_back(files_.at(id));
  }
  std::vector<std::string> paths;
  for (const auto& [id, code] : codes) {
    if (needs_digest(files_.at(id), build) && !has(*code)) paths.push_back(code->name);
  }
  return paths;
}

}  // namespace pagelend::pager
