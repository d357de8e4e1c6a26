// A static glibc would load the image's own modules for these functions, and those may be of
// another version. The client resolves no host or account and loads no library, so the linker sends
// them here.

#include <grp.h>
#include <netdb.h>
#include <pwd.h>

// NOLINTBEGIN(*-reserved-identifier, *-use-internal-linkage, *-mt-unsafe)
extern "C" {

void* __wrap_dlopen() { return nullptr; }
hostent* __wrap_gethostbyname() { return nullptr; }
int __wrap_getaddrinfo() { return EAI_FAIL; }
group* __wrap_getgrnam() { return nullptr; }
passwd* __wrap_getpwnam() { return nullptr; }
passwd* __wrap_getpwuid() { return nullptr; }
}
// NOLINTEND(*-reserved-identifier, *-use-internal-linkage, *-mt-unsafe)
