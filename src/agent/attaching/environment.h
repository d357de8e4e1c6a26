#pragma once

#include <initializer_list>
#include <string_view>
#include "abi/names.h"

namespace pagelend::agent {

/// The entry for `name`, as "NAME=value", or null.
char* find_entry(char* const* environment, std::string_view name, std::string_view prefix = {});
/// What follows the name in an entry. It is empty for a null entry.
const char* value_of(const char* entry);

inline constexpr const char* kPreload = "LD_PRELOAD";

// Some programs set LD_PRELOAD and start themselves anew, until it has exactly that value. So one
// that sets it to the libraries that it already has beside the agent gets it as it has asked.
// So does one that is started without the agent by its own descendant, such as `env -u`, after it
// was itself started that way. Any other program still sees the agent there, since it may start the
// next by a raw call.

/// Call it when the program starts.
void look_at_preload(char** environment);

/// A copy of an environment, in which the job's variables are set anew. It allocates nothing.
class JobEnvironment {
 public:
  /// How much memory the constructor needs.
  static size_t bytes_for(char* const* environment);

  /// The copy loads no agent at first.
  JobEnvironment(char* const* environment, void* memory);

  /// Sets the variables that make a program load `agent` and then `others`, and join the job.
  /// Their names start with `prefix`, of at most 16 letters. Call it once at most.
  void join(const char* agent, const char* others, const char* prefix = "");
  /// The same for the program at `path`, if this is a copy of `wanted`. It notes which program is
  /// to see LD_PRELOAD as it is there.
  void rejoin(const char* agent, char* const* wanted, const char* path);
  void mark_as_named();
  char* const* entries() const { return table_; }

 private:
  void set(const char* prefix, const char* name, std::initializer_list<const char*> value);

  char** table_;
  size_t count_ = 0;
  char* text_;
};

}  // namespace pagelend::agent
