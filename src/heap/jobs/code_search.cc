#include "heap/jobs/code_search.h"

#include "ahead/lines/job_code.h"

namespace pagelend::pager {
namespace {

/// The search makes code resident, outside the node's limit. More is searched in its files.
constexpr size_t kMaxSearchedBytes = size_t{16} << 20U;
constexpr lines::Calls kCalls = lines::Calls::remapping;

// The agent's own stubs lack the mark of the hooks' mappings, or are marked as never paged.
bool may_be_generated(const KernelMapping& code) {
  return code.executable &&
         (code.writable || code.shared || (code.is_agents() && !code.has_flag("rr")));
}

}  // namespace

void CodeSearch::run(std::function<void(bool)> done) {
  if (is_current()) return done(found_.has_raw_calls);
  const auto search = [process = process_, loads = control_.loads_of_code.load()] {
    const std::vector<job::Range> code = foreign_code(process, kCalls);
    const bool is_small = bytes_of(code) <= kMaxSearchedBytes;
    // The files tell if what was found is only data, or if a library went during the search.
    const bool is_doubtful = is_small && !lacks_calls(process, code, kCalls);
    const bool lacks = (is_small && !is_doubtful) || files_lack_calls(process, code, kCalls);
    return Found{code, loads, !lacks, is_doubtful};
  };
  ++running_;
  blocking_.fetch(search, lifetime_.guard([this, done = std::move(done)](const Found& found) {
    --running_;
    found_ = found;
    done(found.has_raw_calls);
  }));
}

size_t CodeSearch::searched_bytes() const {
  const size_t bytes = bytes_of(found_.code);
  return bytes <= kMaxSearchedBytes ? bytes : 0;
}

bool CodeSearch::lacks_raw_calls(const std::vector<KernelMapping>& mappings) const {
  return !found_.has_raw_calls && !found_.is_doubtful && is_current() &&
         std::ranges::none_of(mappings, may_be_generated) &&
         foreign_code(mappings, kCalls) == found_.code;
}

}  // namespace pagelend::pager
