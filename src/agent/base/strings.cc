// The agent's own, hidden copies of libc's string functions. A sanitizer or another preloaded
// library may replace libc's, and its code must run neither before it has started nor on the
// agent's thread, which cannot wait for a page. libc's header is left out, since it would export
// these.

#include <cstddef>

// The compiler must not turn a loop here into a call of the function that holds it.
#pragma GCC optimize("no-tree-loop-distribute-patterns")

#define HIDDEN(result, name, parameters)       \
  result own_##name parameters __asm__(#name); \
  __asm__(".hidden " #name);                   \
  __attribute__((used)) result own_##name parameters

// NOLINTBEGIN(*-use-internal-linkage, *-non-const-parameter)

HIDDEN(char*, mempcpy, (char* to, const char* from, size_t bytes)) {
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(bytes) : : "memory");
  return to;
}

HIDDEN(char*, memcpy, (char* to, const char* from, size_t bytes)) {
  return own_mempcpy(to, from, bytes) - bytes;
}

HIDDEN(char*, memmove, (char* to, const char* from, size_t bytes)) {
  if (to <= from) return own_memcpy(to, from, bytes);
  while (bytes-- > 0) to[bytes] = from[bytes];
  return to;
}

HIDDEN(char*, memset, (char* to, int byte, size_t bytes)) {
  char* at = to;
  asm volatile("rep stosb" : "+D"(at), "+c"(bytes) : "a"(byte) : "memory");
  return to;
}

HIDDEN(int, memcmp, (const unsigned char* a, const unsigned char* b, size_t bytes)) {
  for (size_t i = 0; i < bytes; ++i) {
    if (a[i] != b[i]) return a[i] - b[i];
  }
  return 0;
}

HIDDEN(const void*, memmem,
       (const unsigned char* text, size_t bytes, const unsigned char* part, size_t part_bytes)) {
  for (size_t at = 0; at + part_bytes <= bytes; ++at) {
    if (own_memcmp(text + at, part, part_bytes) == 0) return text + at;
  }
  return nullptr;
}

HIDDEN(const char*, memchr, (const char* text, int letter, size_t bytes)) {
  for (size_t at = 0; at < bytes; ++at) {
    if (text[at] == static_cast<char>(letter)) return text + at;
  }
  return nullptr;
}

HIDDEN(const char*, memrchr, (const char* text, int letter, size_t bytes)) {
  while (bytes-- > 0) {
    if (text[bytes] == static_cast<char>(letter)) return text + bytes;
  }
  return nullptr;
}

HIDDEN(size_t, strnlen, (const char* text, size_t most)) {
  size_t length = 0;
  while (length < most && text[length] != '\0') ++length;
  return length;
}

HIDDEN(size_t, strlen, (const char* text)) { return own_strnlen(text, ~size_t{0}); }

HIDDEN(char*, stpcpy, (char* to, const char* from)) {
  return own_mempcpy(to, from, own_strlen(from) + 1) - 1;
}

HIDDEN(int, strncmp, (const char* a, const char* b, size_t most)) {
  for (size_t i = 0; i < most && (a[i] != '\0' || b[i] != '\0'); ++i) {
    if (a[i] != b[i]) return static_cast<unsigned char>(a[i]) - static_cast<unsigned char>(b[i]);
  }
  return 0;
}

HIDDEN(int, strcmp, (const char* a, const char* b)) { return own_strncmp(a, b, ~size_t{0}); }

HIDDEN(const char*, strchr, (const char* text, int letter)) {
  while (*text != static_cast<char>(letter)) {
    if (*text++ == '\0') return nullptr;
  }
  return text;
}

HIDDEN(const char*, strrchr, (const char* text, int letter)) {
  return own_memrchr(text, letter, own_strlen(text) + 1);
}

HIDDEN(const char*, strstr, (const char* text, const char* part)) {
  const size_t length = own_strlen(part);
  while (own_strncmp(text, part, length) != 0) {
    if (*text++ == '\0') return nullptr;
  }
  return text;
}

HIDDEN(size_t, strspn, (const char* text, const char* letters)) {
  size_t length = 0;
  while (text[length] != '\0' && own_strchr(letters, text[length]) != nullptr) ++length;
  return length;
}

HIDDEN(size_t, strcspn, (const char* text, const char* letters)) {
  size_t length = 0;
  while (own_strchr(letters, text[length]) == nullptr) ++length;
  return length;
}

HIDDEN(const char*, strpbrk, (const char* text, const char* letters)) {
  text += own_strcspn(text, letters);
  return *text != '\0' ? text : nullptr;
}

// NOLINTEND(*-use-internal-linkage, *-non-const-parameter)
