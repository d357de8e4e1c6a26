#include "heap/jobs/code_search.h"

#include "ahead/lines/job_code.h"

namespace pagelend::pager {
namespace {

/// The search makes code resident, outside the node's limit. More is searched in its files.
constexpr size_t kMaxSearchedBytes = size_t{16} << 20U;
constexpr lines::Calls kCalls = lines::Calls::remapping;

}  // namespace

void CodeSearch::run(std::function<void(bool)> done) {
  if (is_current()) return done(found_.has_raw_calls);
  const auto search = [process = process_, loads = control_.loads_of_code.load()] {
    const std::vector<job::Range> code = foreign_code(process, kCalls);
    const bool is_small = bytes_of(code) <= kMaxSearchedBytes;
    // The files tell if what was found is only data, or if a library went during the search.
    const bool is_doubtful = is_small && !lacks_calls(process, code, kCalls);
    const bool lacks = (is_small && !is_doubtful) || files_lack_calls(process, code, kCalls);
    return Found{code, loads, !lacks};
  };
  blocking_.fetch(search, lifetime_.guard([this, done = std::move(done)](const Found& found) {
    found_ = found;
    done(found.has_raw_calls);
  }));
}

size_t CodeSearch::searched_bytes() const {
  const size_t bytes = bytes_of(found_.code);
  return bytes <= kMaxSearchedBytes ? bytes : 0;
}

}  // namespace pagelend::pager
