#include "agent/files/named_indexes.h"

#include <algorithm>
#include <cstring>

#include "agent/attaching/environment.h"
#include "agent/files/offer.h"

namespace pagelend::agent {
namespace {

/// A program may overwrite its environment.
char names[kMaxIndexesBytes + 1];
size_t longest_name = 0;

/// Takes the first. Each begins with a slash, so any other colon is part of a name.
std::string_view take_name(std::string_view& rest) {
  const std::string_view name(rest.begin(), rest.begin() + std::min(rest.find(":/"), rest.size()));
  rest.remove_prefix(std::min(name.size() + 1, rest.size()));
  return name;
}

}  // namespace

void read_named_indexes(char** environment) {
  std::string_view rest = value_of(find_entry(environment, kIndexesVariable));
  if (rest.size() > kMaxIndexesBytes) return;
  std::ranges::copy(rest, names);
  while (!rest.empty()) longest_name = std::max(longest_name, take_name(rest).size());
}

const char* named_indexes() { return names; }

// A thread's stack may be small, so no more of the path is read than can matter.
bool is_named_index(int fd) {
  if (longest_name == 0) return false;
  char* start = static_cast<char*>(__builtin_alloca(longest_name + 1));
  const long length = sys(SYS_readlink, name_in_proc(fd).data(), start, longest_name + 1);
  if (failed(length)) return false;
  const std::string_view path(start, length);
  for (std::string_view rest = names; !rest.empty();) {
    const std::string_view name = take_name(rest);
    if (path.starts_with(name) && (path.size() == name.size() || path[name.size()] == '/'))
      return true;
  }
  return false;
}

}  // namespace pagelend::agent
