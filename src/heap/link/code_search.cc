#include "heap/link/code_search.h"

#include "heap/link/foreign_code.h"

namespace pagelend::pager {
namespace {

/// A search in memory makes code resident, outside the node's limit.
constexpr size_t kMaxResidentBytes = size_t{16} << 20U;

struct Result {
  bool lacks_calls = false;
  size_t resident_bytes = 0;
};

// The node may have no right to open a file in a container or on a server. It then reads memory.
Result search_now(const ProcessHandle& process, lines::Calls calls, job::Range hooked) {
  const std::vector<job::Range> code = foreign_code(process, calls);
  const auto is_hooked = [hooked](job::Range part) { return part.within(hooked) == part; };
  // No hook at a site sees a signal's action being set.
  const bool may_be_hooked = calls != lines::Calls::signalling && calls != lines::Calls::hindering;
  if (may_be_hooked && !code.empty() && std::ranges::all_of(code, is_hooked))
    return {.lacks_calls = true};
  if (!hooked.empty()) return {};
  if (files_lack_calls(process, code, calls)) return {.lacks_calls = true};
  if (bytes_of(code) > kMaxResidentBytes) return {};
  return {lacks_calls(process, code, calls), bytes_of(code)};
}

}  // namespace

void CodeSearch::search(lines::Calls calls, std::function<void(Found)> done) {
  const uint32_t loads = control_.loads_of_code;
  if (const auto last = found_.find(calls); last != found_.end() && last->second.loads == loads)
    return done(last->second);
  const auto key = std::pair(calls, loads);
  waiting_[key].push_back(std::move(done));
  if (waiting_[key].size() > 1) return;
  blocking_.fetch([process = process_, calls,
                   hooked = control_.hooked_code] { return search_now(process, calls, hooked); },
                  lifetime_.guard([=, this](const Result& result) {
                    searched_bytes_ = std::max(searched_bytes_, result.resident_bytes);
                    const Found found = found_[calls] = {result.lacks_calls, loads};
                    const auto waiting = waiting_.extract(key);
                    for (const auto& each : waiting.mapped()) each(found);
                  }));
}

void CodeSearch::tell_agent(const std::function<void()>& done) {
  if (std::exchange(is_telling_agent_, true)) return done();
  const auto tell = [this](job::RawCall call, Found found) {
    if (found.lacks_calls) control_.loads_without.at(static_cast<size_t>(call)) = found.loads + 1;
  };
  // Most code has neither kind, and one pass shows that.
  search(lines::Calls::hindering, [=, this](Found both) {
    const auto settle = [=, this](lines::Calls calls, const std::function<void(Found)>& next) {
      both.lacks_calls ? next(both) : search(calls, next);
    };
    settle(lines::Calls::mprotecting, [=, this](Found first) {
      tell(job::RawCall::mprotect, first);
      settle(lines::Calls::signalling, [=, this](Found second) {
        tell(job::RawCall::sigaction, second);
        is_telling_agent_ = false;
        if (first.loads != control_.loads_of_code) tell_agent([] {});
        done();
      });
    });
  });
}

}  // namespace pagelend::pager
