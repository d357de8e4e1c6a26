#include "heap/options/code_file.h"

#include <elf.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "wire/crypto.h"

namespace pagelend::pager {
namespace {

constexpr off_t kMaxBytes = off_t{256} << 20U;
constexpr size_t kMaxEntries = 256;
constexpr const char* kSystemsFolders[] = {"/usr/lib/", "/usr/lib64/", "/lib/", "/lib64/"};
/// The C library loads it by itself, when a thread calls pthread_exit.
constexpr std::string_view kUnwinder = "libgcc_s.so.1";

/// It gives fewer if the file ends first.
template <class T>
std::vector<T> read_at(const Fd& file, uint64_t offset, size_t count) {
  std::vector<T> items(std::min(count, kMaxEntries));
  const ssize_t bytes =
      pread(file.get(), items.data(), items.size() * sizeof(T), static_cast<off_t>(offset));
  items.resize(std::max<ssize_t>(bytes, 0) / sizeof(T));
  return items;
}

std::string text_at(const Fd& file, const std::vector<Elf64_Phdr>& parts, uint64_t address) {
  for (const Elf64_Phdr& part : parts) {
    if (part.p_type != PT_LOAD || address - part.p_vaddr >= part.p_filesz) continue;
    const auto text = read_at<char>(file, address - part.p_vaddr + part.p_offset, NAME_MAX);
    return {text.begin(), std::ranges::find(text, '\0')};
  }
  return {};
}

}  // namespace

CodeFile::CodeFile(std::string path, const Fd& file) : path(std::move(path)) {
  const auto header = read_at<Elf64_Ehdr>(file, 0, 1);
  struct stat status{};
  is_elf = !header.empty() && std::memcmp(header[0].e_ident, ELFMAG, SELFMAG) == 0;
  if (!is_elf || fstat(file.get(), &status) != 0) return;
  is_systems = status.st_uid == 0 && std::ranges::any_of(kSystemsFolders, [&](const char* folder) {
                 return this->path.starts_with(folder);
               });
  const auto parts = read_at<Elf64_Phdr>(file, header[0].e_phoff, header[0].e_phnum);
  const auto dynamic = std::ranges::find(parts, PT_DYNAMIC, &Elf64_Phdr::p_type);
  if (dynamic == parts.end()) return;
  const auto entries =
      read_at<Elf64_Dyn>(file, dynamic->p_offset, dynamic->p_filesz / sizeof(Elf64_Dyn));
  const auto texts = std::ranges::find(entries, DT_STRTAB, &Elf64_Dyn::d_tag);
  if (texts == entries.end()) return;
  for (const Elf64_Dyn& entry : entries) {
    if (entry.d_tag != DT_NEEDED && entry.d_tag != DT_SONAME) continue;
    (entry.d_tag == DT_NEEDED ? needed.emplace_back() : library_name) =
        text_at(file, parts, texts->d_un.d_ptr + entry.d_un.d_val);
  }
}

bool needs_digest(const CodeFile& file, const std::vector<CodeFile>& build) {
  if (!file.is_systems || file.library_name.empty()) return true;
  return file.library_name != kUnwinder && std::ranges::none_of(build, [&](const CodeFile& other) {
           return std::ranges::count(other.needed, file.library_name) > 0;
         });
}

std::string digest_of(const Fd& file) {
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || status.st_size > kMaxBytes) return {};
  std::vector<std::byte> part(size_t{64} << 10U);
  off_t done = 0;
  const Sha256 digest = sha256_of_parts([&] {
    const ssize_t bytes =
        done < status.st_size ? pread(file.get(), part.data(), part.size(), done) : 0;
    done += std::max<ssize_t>(bytes, 0);
    return Bytes(part).first(std::max<ssize_t>(bytes, 0));
  });
  return done == status.st_size ? fmt::format("{:02x}", fmt::join(digest, "")) : "";
}

}  // namespace pagelend::pager
