#include "os/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "os/fd.h"

namespace pagelend {

std::string read_text_file(const std::filesystem::path& file) {
  const Fd fd(must(open(file.c_str(), O_RDONLY | O_CLOEXEC), "cannot read {}", file.native()));
  std::string text;
  std::array<char, 8192> buffer{};
  while (text.size() <= kMaxTextFileBytes) {
    const ssize_t size =
        must(read(fd.get(), buffer.data(), buffer.size()), "cannot read {}", file.native());
    if (size == 0) return text;
    text.append(buffer.data(), size);
  }
  throw std::system_error(EFBIG, std::generic_category(), "cannot read " + file.native());
}

void replace_text_file(const std::filesystem::path& file, std::string_view text, mode_t mode,
                       bool syncs) {
  std::string draft = file.native() + ".XXXXXX";
  const Fd fd(must(mkostemp(draft.data(), O_CLOEXEC), "cannot write {}", file.native()));
  try {
    must(fchmod(fd.get(), mode), "cannot write {}", file.native());
    while (!text.empty()) {
      text.remove_prefix(
          must(write(fd.get(), text.data(), text.size()), "cannot write {}", file.native()));
    }
    if (syncs) must(fsync(fd.get()), "cannot write {}", file.native());
    must(rename(draft.c_str(), file.c_str()), "cannot write {}", file.native());
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
  if (!syncs) return;
  const Fd folder(open(file.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  must(fsync(folder.get()), "cannot write {}", file.native());
}

}  // namespace pagelend
