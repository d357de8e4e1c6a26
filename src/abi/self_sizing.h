#pragma once

// Some programs limit themselves by the machine's or the cgroup's memory, and so give up while
// lenders are idle. Showing them a larger machine would slow the runs that fit, since they would
// then use it. So the job is told which option lifts the limit.

#include <algorithm>
#include <span>
#include <string_view>

namespace pagelend::agent {

/// Every advice ends with this.
inline constexpr std::string_view kSizingAdviceEnd = "to use lent memory";

/// The advice for a program that is started like this, or nothing. It allocates nothing.
inline std::string_view sizing_advice(std::span<const char* const> arguments,
                                      std::span<const char* const> environment) {
  const auto name_at = [&](size_t index) {
    std::string_view path = index < arguments.size() ? arguments[index] : "";
    path.remove_prefix(path.rfind('/') + 1);
    return path;
  };
  if (name_at(0) == "java") {
    const auto sets_heap = [](std::string_view word) {
      return word.find("-Xmx") != word.npos || word.find("-XX:MaxHeapSize") != word.npos;
    };
    if (std::ranges::any_of(arguments, sets_heap) || std::ranges::any_of(environment, sets_heap)) {
      return {};
    }
    return "Java limits its heap by the machine's or the cgroup's memory: give it -XmxSIZE, or put "
           "that in JAVA_TOOL_OPTIONS, to use lent memory";
  }
  if (name_at(0).starts_with("perl") && name_at(1) == "canu") {
    const auto sets_most = [](std::string_view word) { return word.starts_with("maxMemory="); };
    if (std::ranges::any_of(arguments, sets_most)) return {};
    return "Canu limits itself to the machine's memory: give it maxMemory=GIGABYTES to use lent "
           "memory";
  }
  const auto sets_memory = [](std::string_view word) {
    return word == "-m" || word.starts_with("--memory");
  };
  if (!name_at(0).starts_with("python") || std::ranges::any_of(arguments, sets_memory)) return {};
  if (name_at(1).ends_with("spades.py")) {
    return "SPAdes limits itself to the machine's memory: give it -m GIGABYTES to use lent memory";
  }
  if (name_at(1) == "megahit") {
    return "MEGAHIT limits itself by the machine's memory: give it -m BYTES to use lent memory";
  }
  return {};
}

}  // namespace pagelend::agent
