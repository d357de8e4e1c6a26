#include "agent/base/libraries.h"

#include <sys/mman.h>

#include <optional>

#include "agent/base/objects.h"
#include "agent/evicting/page_map.h"
#include "agent/files/files.h"
#include "agent/files/raw_reads.h"
#include "agent/files/read_counts.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/program_break.h"
#include "agent/lines/lines.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

/// Smaller static data counts as the program's code.
constexpr size_t kMinPagedStaticBytes = size_t{1} << 20U;

/// Of each library, by a call of its own. Any more pass for unseen reads.
constexpr long kBytesThatLoaderReads = 832;

constinit bool is_loader_hooked = false;
/// The loader adds to the end of its list, and its lock guards this.
constinit size_t known_objects = 0;

// The loader has copied into the program those of the libraries' variables that it names.
void page_array(const Session& session, Range array, int /*protection*/) {
  session.call(job::Call::Kind::map, array, job::Call::kHasContent);
}

// The node would remember an array of a process that still fits, and hear nothing of `dlclose`. So
// the array becomes a mapping like those of the hooks, unless a resolver of symbols has used it.
void page_later_array(const Session& session, Range array, int protection) {
  if (session.is_granted()) {
    if (may_open_files() && PageMap().most_resident_bytes(array) == 0) {
      past_barrier([=] {
        return sys(SYS_mmap, array.start, array.bytes(), protection,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1, 0);
      });
    }
    process->promised = 0;
    ask_for(session, 0);
  }
  if (!session.is_granted()) page_array(session, array, protection);
}

// No session may wait inside dl_iterate_phdr, since a fork would leave its lock locked in the
// child.
std::optional<dl_phdr_info> next_new_object() {
  struct Walk {
    size_t objects = 0;
    std::optional<dl_phdr_info> found;
  } walk;
  const auto visit = [](dl_phdr_info* object, size_t /*size*/, void* data) {
    Walk& state = *static_cast<Walk*>(data);
    if (state.objects++ < known_objects) return 0;
    state.found = {object->dlpi_addr, object->dlpi_name, object->dlpi_phdr, object->dlpi_phnum};
    return 1;
  };
  visit_objects(visit, &walk);
  known_objects = walk.objects;
  return walk.found;
}

void page_new_objects(void (*page)(const Session&, Range, int)) {
  while (const std::optional<dl_phdr_info> object = next_new_object()) {
    as_seen(kBytesThatLoaderReads);
    look_at_library(object->dlpi_name);
    for (const Elf64_Phdr& part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (part.p_type != PT_LOAD || part.p_memsz < part.p_filesz + kMinPagedStaticBytes) continue;
      const uintptr_t start = object->dlpi_addr + part.p_vaddr;
      const Range array{round_up(start + part.p_filesz, kOsPageBytes),
                        round_up(start + part.p_memsz, kOsPageBytes)};
      if (!array.overlaps(own_data())) page(Session(), array, protection_of(part.p_flags));
    }
  }
}

// New libraries have not been started yet.
void on_loader() {
  pause_lines();
  if (_r_debug.r_state != r_debug::RT_CONSISTENT) return;
  before_new_code(true);
  {
    const WithoutScouts until_it_is_searched;
  }
  redirect_break_of_ucx();
  page_new_objects(page_later_array);
}

bool starts_with(const uint8_t* code, std::span<const uint8_t> expected) {
  return std::ranges::equal(std::span(code, expected.size()), expected);
}

// The function exists for debuggers to break at. It only returns, and the next one is 16 bytes on.
bool hook_loader() {
  constexpr uint8_t kBranchTarget[] = {0xf3, 0x0f, 0x1e, 0xfa};
  // Each is `ret`, which old compilers gave a prefix, and the start of a long `nop`.
  constexpr uint8_t kReturn[] = {0xc3, 0x66};
  constexpr uint8_t kOldReturn[] = {0xf3, 0xc3, 0x66};
  constexpr uint8_t kOldestReturn[] = {0xf3, 0xc3, 0x0f, 0x1f};
  if (_r_debug.r_brk == 0 || _r_debug.r_brk % 16 != 0) return false;
  auto* end = reinterpret_cast<uint8_t*>(_r_debug.r_brk);
  if (starts_with(end, kBranchTarget)) end += sizeof kBranchTarget;
  const Jump jump = jump_to(reinterpret_cast<void*>(on_loader));
  return (starts_with(end, kReturn) || starts_with(end, kOldReturn) ||
          starts_with(end, kOldestReturn)) &&
         write_code(end, jump.data(), jump.size());
}

}  // namespace

void follow_loader() {
  // A static program maps its libraries through the hooks, as if it generated them.
  is_loader_hooked = is_at_sites ? !hooked_code.empty() : hook_loader();
  redirect_break_of_ucx();
  page_new_objects(page_array);
}

bool hears_loader() { return is_loader_hooked; }

}  // namespace pagelend::agent
