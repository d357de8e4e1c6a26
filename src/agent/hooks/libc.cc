#include "agent/hooks/libc.h"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "agent/base/objects.h"
#include "agent/base/proc_file.h"
#include "agent/base/system.h"
#include "agent/hooks/namesakes.h"

namespace pagelend::agent {
namespace {

void* find_symbol(const link_map& object, const char* name) {
  const Elf64_Sym* symbol = find_definition(object, name);
  return symbol != nullptr ? behind_hook(address_of(object, *symbol)) : nullptr;
}

const link_map* find_libc() {
  return find_object(
      [](const link_map& object) { return std::strstr(object.l_name, "/libc.so.6") != nullptr; });
}

}  // namespace

bool has_gnu_libc() { return &_r_debug != nullptr; }

// movabs $target, %rax; jmp *%rax.
Jump jump_to(void* target) {
  Jump jump{0x48, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xe0};
  std::memcpy(&jump[2], &target, sizeof target);
  return jump;
}

bool write_code(void* to, const void* code, size_t bytes) {
  const auto address = reinterpret_cast<uintptr_t>(to);
  return while_writable({address, address + bytes}, [&] { std::memcpy(to, code, bytes); });
}

uint8_t* map_code_below(Range code, size_t bytes) {
  constexpr size_t kReach = size_t{1} << 31U;
  constexpr size_t kStep = size_t{64} << 10U;
  // The steps grow, since the kernel's next mappings lie just below a movable program.
  for (size_t gap = bytes; gap < code.start && gap + code.bytes() < kReach;
       gap += gap / 4 + kStep) {
    const long start =
        sys(SYS_mmap, round_down(code.start - gap, kOsPageBytes), bytes, PROT_READ | PROT_EXEC,
            MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    if (!failed(start)) return reinterpret_cast<uint8_t*>(start);
  }
  return nullptr;
}

void visit_objects(int (*visit)(dl_phdr_info*, size_t, void*), void* data) {
  static constinit Found<decltype(dl_iterate_phdr), find_in_libc> iterate("dl_iterate_phdr");
  (iterate.get() != nullptr ? iterate.get() : dl_iterate_phdr)(visit, data);
}

long libc_syscall(long number, long a, long b, long c, long d, long e, long f) {
  static constinit Found<decltype(syscall), find_in_libc> call("syscall");
  return (call.get() != nullptr ? call.get() : syscall)(number, a, b, c, d, e, f);
}

// dlsym does not look into what was loaded with RTLD_LOCAL. dl_iterate_phdr locks the list.
void* find_after_agent(const char* name) {
  struct Search {
    const char* name;
    void* found;
  } search{name, nullptr};
  // Before glibc 2.34, only programs that link libdl have it.
  if (void* look_up = find_next("dlsym")) {
    search.found = reinterpret_cast<decltype(&dlsym)>(look_up)(RTLD_NEXT, name);
  }
  const auto walk = [](dl_phdr_info* /*first*/, size_t /*size*/, void* data) {
    auto& [wanted, found] = *static_cast<Search*>(data);
    for (const link_map* object = find_agent()->l_next; object != nullptr && found == nullptr;
         object = object->l_next) {
      found = find_symbol(*object, wanted);
    }
    return 1;
  };
  visit_objects(walk, &search);
  return search.found;
}

// The search ends at libc at the latest, and no library before that is ever unloaded.
void* find_next(const char* name) {
  if (void* original = behind_namesake(name)) return original;
  for (const link_map* object = find_agent()->l_next; object != nullptr; object = object->l_next) {
    if (void* found = find_symbol(*object, name)) return found;
  }
  return find_in_libc(name);
}

bool is_defined(const char* name) {
  const link_map* object = &program_object();
  while (object != nullptr && find_symbol(*object, name) == nullptr) object = object->l_next;
  return object != nullptr;
}

// The loader copies a variable that the program names into the program.
void* find_libc_variable(const char* name) {
  void* copy = find_symbol(program_object(), name);
  return copy != nullptr ? copy : find_in_libc(name);
}

bool is_defined_by_program(const char* name) {
  return find_symbol(program_object(), name) != nullptr;
}

// The symbols that a file lacks come before those in its table .gnu.hash.
bool is_used_by_program(const char* name) {
  const link_map& program = program_object();
  const auto* symbols = table_of<Elf64_Sym>(program, DT_SYMTAB);
  const auto* names = table_of<char>(program, DT_STRTAB);
  const auto* table = table_of<uint32_t>(program, DT_GNU_HASH);
  return search_old_table(
             table != nullptr ? table : table_of<uint32_t>(program, DT_HASH),
             [&](uint32_t i) { return std::strcmp(names + symbols[i].st_name, name) == 0; }) != 0;
}

void* find_in_libc(const char* name) {
  const link_map* libc = find_libc();
  return libc != nullptr ? find_symbol(*libc, name) : nullptr;
}

// Its dynamic section follows its code.
bool may_start_threads(const void* code) {
  const link_map* libc = find_libc();
  const auto address = reinterpret_cast<uintptr_t>(code);
  return libc == nullptr || find_symbol(*libc, "pthread_create") == nullptr ||
         (libc->l_addr <= address && address < reinterpret_cast<uintptr_t>(libc->l_ld));
}

// One change of protection serves them all.
bool redirect_libc(std::span<const Redirect> redirects) {
  Range code{UINTPTR_MAX, 0};
  for (const Redirect& redirect : redirects) {
    const auto function = reinterpret_cast<uintptr_t>(find_in_libc(redirect.name));
    if (function == 0) continue;
    code = {std::min(code.start, function), std::max(code.end, function + sizeof(Jump))};
  }
  return !code.empty() && while_writable(code, [&] {
    for (const Redirect& redirect : redirects) {
      if (void* function = find_in_libc(redirect.name)) {
        std::memcpy(function, jump_to(redirect.replacement).data(), sizeof(Jump));
      }
    }
  });
}

// That byte can also be part of another instruction, and then the file has it too.
bool meets_breakpoint(std::span<const Redirect> redirects) {
  constexpr uint8_t kBreakpoint = 0xcc;
  return std::ranges::any_of(redirects, [=](const Redirect& redirect) {
    const auto* code = static_cast<const Jump*>(find_in_libc(redirect.name));
    if (code == nullptr || std::ranges::count(*code, kBreakpoint) == 0) return false;
    const link_map& libc = *find_libc();
    Jump in_file{};
    ProcFile(libc.l_name)
        .read(std::span<uint8_t>(in_file), reinterpret_cast<uintptr_t>(code) - libc.l_addr);
    return *code != in_file;
  });
}

const char* agent_path() { return find_agent()->l_name; }

}  // namespace pagelend::agent
