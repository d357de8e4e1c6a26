#include "agent/hooks/raw_code.h"

#include "agent/base/libraries.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

using job::RawCall;

// A forked child inherits these together with the code.
constinit std::atomic<bool> has_generated_code = false;
/// Nothing relies on a search any more, so further generated code need not wait.
constinit std::atomic<bool> is_past_searches = false;
/// It rises after Control::loads_of_code does.
constinit std::atomic<uint32_t> version_of_code = 1;
constinit std::array<std::atomic<uint32_t>, job::kRawCalls> version_without{};

}  // namespace

bool lacks_raw(RawCall call) {
  const auto index = static_cast<size_t>(call);
  const uint32_t version = version_of_code;
  if (has_generated_code || !hears_loader()) return false;
  const job::Control* control = process->control;
  if (control != nullptr && control->loads_without[index] == control->loads_of_code + 1)
    version_without[index] = version;
  return version_without[index] == version;
}

void search_code(const Session& session) { session.call(job::Call::Kind::search_code, {}, 1); }

void forget_searched_code(bool is_from_file) {
  if (process == nullptr || is_past_searches) return;
  is_from_file ? void(++version_of_code) : void(has_generated_code = true);
  if (process->control == nullptr) return;
  await_hooks_with_open_signals();
  const Session session;
  if (!session.is_granted()) between_evictions([] { return 0; });
  if (!is_from_file) is_past_searches = true;
  if (!has_generated_code) session.call(job::Call::Kind::search_code, {});
}

void bequeath_searched_code() {
  for (const RawCall call : {RawCall::mprotect, RawCall::sigaction}) lacks_raw(call);
}

}  // namespace pagelend::agent
