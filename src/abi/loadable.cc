#include "abi/loadable.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

#include "abi/overcommit.h"

namespace pagelend::agent {
namespace {

constexpr int kMaxScriptDepth = 4;

// The kernel ignores the file's privileges on such a mount, and in a user namespace that does not
// know its owner.
bool is_disarmed(long file, const struct stat& status) {
  constexpr uid_t kUnknownUser = 65534;
  constexpr ino_t kFirstUserNamespace = 0xEFFFFFFD;
  struct statfs mount{};
  struct stat users{};
  sys(SYS_fstatfs, file, &mount);
  return (mount.f_flags & ST_NOSUID) != 0 ||
         (status.st_uid == kUnknownUser && sys(SYS_stat, "/proc/self/ns/user", &users) == 0 &&
          users.st_ino != kFirstUserNamespace);
}

bool changes_user(long file) {
  struct stat status{};
  sys(SYS_fstat, file, &status);
  const bool is_privileged =
      ((status.st_mode & S_ISUID) != 0 && status.st_uid != sys(SYS_getuid)) ||
      ((status.st_mode & S_ISGID) != 0 && status.st_gid != sys(SYS_getgid)) ||
      (sys(SYS_getuid) != 0 && sys(SYS_fgetxattr, file, "security.capability", 0, 0) > 0);
  return is_privileged && !is_disarmed(file, status);
}

// The dynamic loader, run by name, has no interpreter either. Unlike a static program it has a
// soname.
bool has_soname(long file, const Elf64_Phdr& dynamic) {
  Elf64_Dyn entry{};
  return sys(SYS_pread64, file, &entry, sizeof entry, dynamic.p_offset) == sizeof entry &&
         entry.d_tag == DT_SONAME;
}

// The kernel maps them in exec, before any agent can run, and answers with SIGSEGV.
bool has_oversized_arrays(long file, const Elf64_Ehdr& header) {
  constexpr size_t kAlwaysFit = size_t{128} << 20U;
  std::array<Elf64_Phdr, 32> parts{};
  sys(SYS_pread64, file, parts.data(),
      std::min<size_t>(header.e_phnum, parts.size()) * sizeof(Elf64_Phdr), header.e_phoff);
  return std::ranges::any_of(parts, [](const Elf64_Phdr& part) {
    const size_t bytes = part.p_memsz - part.p_filesz;
    return part.p_type == PT_LOAD && bytes > kAlwaysFit && bytes > ram_and_swap_bytes() &&
           overcommit_policy() != Overcommit::always;
  });
}

const char* inspect_elf(long file, const Elf64_Ehdr& header) {
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64) {
    return "it is not an x86-64 program";
  }
  if (changes_user(file)) return kGainsPrivileges;
  if (has_oversized_arrays(file, header)) {
    return "its static arrays are larger than the machine's memory, so the kernel starts it only "
           "with vm.overcommit_memory=1";
  }
  bool has_writable_code = false;
  for (size_t i = 0; i < header.e_phnum; ++i) {
    Elf64_Phdr part{};
    sys(SYS_pread64, file, &part, sizeof part, header.e_phoff + i * sizeof part);
    if (part.p_type == PT_DYNAMIC && has_soname(file, part)) return nullptr;
    has_writable_code |= part.p_type == PT_LOAD && (~part.p_flags & (PF_W | PF_X)) == 0;
    if (part.p_type != PT_INTERP) continue;
    char loader[256] = {};
    sys(SYS_pread64, file, loader, sizeof loader - 1, part.p_offset);
    return std::strstr(loader, "ld-musl") != nullptr ? kUsesMusl : nullptr;
  }
  if (header.e_shnum == 0) return "it is static, and packed or without sections that show its code";
  return has_writable_code ? "it is static, and may write to its own code" : kIsStatic;
}

const char* inspect(long file, int depth);

const char* inspect_path(int folder, const char* path, int depth) {
  const long file = sys(SYS_openat, folder, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY);
  if (failed(file)) return nullptr;
  const char* reason = inspect(file, depth);
  sys(SYS_close, file);
  return reason;
}

const char* inspect(long file, int depth) {
  char start[256] = {};
  if (failed(sys(SYS_pread64, file, start, sizeof start - 1, 0))) return nullptr;
  if (std::memcmp(start, ELFMAG, SELFMAG) == 0) {
    Elf64_Ehdr header;
    std::memcpy(&header, start, sizeof header);
    return inspect_elf(file, header);
  }
  if (std::memcmp(start, "#!", 2) != 0 || depth == kMaxScriptDepth) return nullptr;
  char* interpreter = start + 2 + std::strspn(start + 2, " \t");
  interpreter[std::strcspn(interpreter, " \t\n")] = '\0';
  return inspect_path(AT_FDCWD, interpreter, depth + 1);
}

// One that was opened with O_PATH can be executed, and not read.
const char* inspect_descriptor(int file) {
  if ((sys(SYS_fcntl, file, F_GETFL) & O_PATH) == 0) return inspect(file, 0);
  char path[40] = "/proc/thread-self/fd/";
  std::to_chars(path + std::strlen(path), std::end(path), file);
  return inspect_path(AT_FDCWD, path, 0);
}

}  // namespace

const char* why_not_loadable(int folder, const char* path, int flags) {
  if ((flags & AT_EMPTY_PATH) != 0 && *path == '\0') return inspect_descriptor(folder);
  if (failed(sys(SYS_faccessat, folder, path, X_OK))) return nullptr;
  return inspect_path(folder, path, 0);
}

}  // namespace pagelend::agent
