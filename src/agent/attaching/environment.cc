#include "agent/attaching/environment.h"

#include <fcntl.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <utility>

#include "abi/names.h"
#include "agent/attaching/link.h"
#include "agent/base/apart.h"
#include "agent/base/system.h"
#include "agent/files/named_indexes.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// The job's seven, and the table's end.
constexpr size_t kAddedEntries = 8;
/// It covers names, prefixes, a passage's path, the run directory and the job's other values.
constexpr size_t kAddedBytes = 760;

/// It holds the identity of the program that is not to see the agent in LD_PRELOAD, if any. Then
/// come a slash and the digest of the path for which the agent was last put back.
constexpr const char* kUnseenVariable = "PAGELEND_UNSEEN_BY";
constexpr const char* kAnyProgram = "*";
/// As this program has inherited it.
constinit uint64_t put_back_for = 0;
/// A program may overwrite its environment, so this is a digest. Zero stands for none.
constinit uint64_t other_libraries = 0;

uint64_t digest_of(std::string_view libraries) {
  uint64_t digest = 0;
  for (const char letter : libraries) {
    if (letter != ' ' && letter != ':') digest = (digest + letter) * 0x9e3779b97f4a7c15U;
  }
  return digest;
}

FileIdentity own_program() {
  FileIdentity identity{};
  try_apart([&] {
    const long file = sys(SYS_open, "/proc/self/exe", O_PATH | O_CLOEXEC);
    identity = identity_of(static_cast<int>(file));
    sys(SYS_close, file);
  });
  return identity;
}

// A program that has emptied the whole environment has nothing against the agent.
bool preloads_the_same_again(char* const* environment) {
  return (other_libraries != 0 || find_entry(environment, job::kTokenVariable) != nullptr) &&
         digest_of(value_of(find_entry(environment, kPreload))) == other_libraries;
}

size_t count_of(char* const* environment) {
  size_t count = 0;
  while (environment != nullptr && environment[count] != nullptr) ++count;
  return count;
}

// The dynamic loader takes both spaces and colons as separators.
char* copy_but_agent(char* to, const char* libraries) {
  const char* const start = to;
  while (*libraries != '\0') {
    const std::string_view library(libraries, std::strcspn(libraries, " :"));
    libraries += library.size() + std::strspn(libraries + library.size(), " :");
    if (library.empty() || library == agent_path()) continue;
    if (to != start) *to++ = ':';
    to = std::ranges::copy(library, to).out;
  }
  *to = '\0';
  return to;
}

}  // namespace

char* find_entry(char* const* environment, std::string_view name, std::string_view prefix) {
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    char* entry = *environment;
    if (std::strncmp(entry, prefix.data(), prefix.size()) == 0 &&
        std::strncmp(entry + prefix.size(), name.data(), name.size()) == 0 &&
        entry[prefix.size() + name.size()] == '=') {
      return entry;
    }
  }
  return nullptr;
}

const char* value_of(const char* entry) {
  return entry != nullptr ? std::strchr(entry, '=') + 1 : "";
}

void look_at_preload(char** environment) {
  char* value = const_cast<char*>(value_of(find_entry(environment, kPreload)));
  std::string_view others = value;
  if (!others.starts_with(agent_path())) return;
  char* end = value + others.size();
  others.remove_prefix(std::strlen(agent_path()));
  other_libraries = digest_of(others);
  char* const unseen = find_entry(environment, kUnseenVariable);
  const std::string_view mark = value_of(unseen);
  const std::string_view program(mark.begin(), std::ranges::find(mark, '/'));
  if (program != mark) std::from_chars(program.end() + 1, mark.end(), put_back_for, 16);
  if (program.empty() || (program != kAnyProgram && program != own_program().data())) return;
  // The table keeps its length, since some runtimes look for the auxiliary vector behind it.
  if (others.empty()) {
    return std::replace(environment, environment + count_of(environment),
                        find_entry(environment, kPreload), unseen);
  }
  others.remove_prefix(other_libraries == 0 ? others.size() : 1);
  std::fill(std::ranges::copy(others, value).out, end, '\0');
}

size_t JobEnvironment::bytes_for(char* const* environment) {
  const size_t count = count_of(environment);
  size_t bytes = (count + kAddedEntries) * sizeof(char*) + std::strlen(agent_path()) + kAddedBytes;
  for (const char* entry : std::span(environment, count)) {
    if (std::strstr(entry, kPreload) != nullptr) bytes += 2 * std::strlen(entry);
  }
  return bytes + std::strlen(named_indexes());
}

JobEnvironment::JobEnvironment(char* const* environment, void* memory)
    : table_(static_cast<char**>(memory)),
      text_(reinterpret_cast<char*>(table_ + count_of(environment) + kAddedEntries)) {
  const char* preload = find_entry(environment, kPreload);
  for (char* entry : std::span(environment, count_of(environment))) {
    if (entry != preload) table_[count_++] = entry;
  }
  char* others = stpcpy(stpcpy(text_, kPreload), "=");
  char* end = copy_but_agent(others, value_of(preload));
  if (end != others) table_[count_++] = std::exchange(text_, end + 1);
  table_[count_] = nullptr;
}

void JobEnvironment::join(const char* agent, const char* others, const char* prefix) {
  set(prefix, kPreload, {agent, *others != '\0' ? ":" : "", others});
  set(prefix, kRunDirVariable, {value_of(membership.run_dir_entry)});
  set(prefix, job::kTokenVariable, {value_of(membership.token_entry)});
  set(prefix, kErrorsVariable, {membership.errors.data()});
  if (*named_indexes() != '\0' && find_entry(table_, kIndexesVariable, prefix) == nullptr)
    set(prefix, kIndexesVariable, {named_indexes()});
}

void JobEnvironment::rejoin(const char* agent, char* const* wanted, const char* path) {
  const char* preload = find_entry(wanted, kPreload);
  const char* others = value_of(find_entry(table_, kPreload));
  // On the way into a container, the agent changes its path without anybody having taken it out.
  const auto names = [preload](const char* file) { return std::strstr(value_of(preload), file); };
  if (names(agent) != nullptr || names(agent_path()) != nullptr) return join(agent, others);
  const uint64_t digest = digest_of(path);
  const bool has_come_round = digest != 0 && digest == put_back_for;
  const bool hides = has_come_round || preloads_the_same_again(wanted);
  // A second colon tells an empty variable from none.
  if (hides) others = preload != nullptr && *value_of(preload) == '\0' ? ":" : value_of(preload);
  join(agent, others);
  char text[24] = {};
  std::to_chars(text, std::end(text) - 1, digest, 16);
  const FileIdentity own = hides && !has_come_round ? own_program() : FileIdentity{};
  set("", kUnseenVariable, {has_come_round ? kAnyProgram : own.data(), "/", text});
}

void JobEnvironment::mark_as_named() {
  char process[24] = {};
  std::to_chars(process, std::end(process) - 1, sys(SYS_getpid));
  set("", kNamedVariable, {process});
}

void JobEnvironment::set(const char* prefix, const char* name,
                         std::initializer_list<const char*> value) {
  count_ = std::remove(table_, table_ + count_, find_entry(table_, name, prefix)) - table_;
  table_[count_++] = text_;
  table_[count_] = nullptr;
  text_ = stpcpy(stpcpy(stpcpy(text_, prefix), name), "=");
  for (const char* part : value) text_ = stpcpy(text_, part);
  ++text_;
}

}  // namespace pagelend::agent
