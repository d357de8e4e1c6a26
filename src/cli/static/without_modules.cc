// A static glibc would load the image's own modules for these functions, and those may be of
// another version. The client resolves no host and loads no library, so the linker sends them here.

#include <netdb.h>
#include <pwd.h>

#include <cstdio>
#include <cstring>

// NOLINTBEGIN(*-reserved-identifier, *-use-internal-linkage, *-mt-unsafe)
extern "C" {

void* __wrap_dlopen() { return nullptr; }
hostent* __wrap_gethostbyname() { return nullptr; }
int __wrap_getaddrinfo() { return EAI_FAIL; }

// The configuration may name the sealer's account.
passwd* __wrap_getpwnam(const char* name) {
  FILE* file = std::fopen("/etc/passwd", "re");
  if (file == nullptr) return nullptr;
  passwd* account = fgetpwent(file);
  while (account != nullptr && std::strcmp(account->pw_name, name) != 0) account = fgetpwent(file);
  (void)std::fclose(file);
  return account;
}
}
// NOLINTEND(*-reserved-identifier, *-use-internal-linkage, *-mt-unsafe)
