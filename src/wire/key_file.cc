#include "wire/key_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <charconv>
#include <optional>
#include <sstream>

#include "os/fd.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileBytes = 4096;
constexpr std::string_view kNewMark = "new";
constexpr std::string_view kOldMark = "old";
constexpr std::string_view kIndexesMark = "indexes";

/// The second key is marked as the one that comes or the one that goes.
struct KeyFile {
  KeyRing keys;
  std::string mark;
  std::optional<Key> for_indexes;
  struct stat status{};

  Key indexes_key() const { return for_indexes.value_or(derive_key(keys.front(), kIndexesMark)); }
};

bool parse_key(std::string_view digits, Key& key) {
  if (digits.size() != 2 * key.size()) return false;
  for (size_t i = 0; i < key.size(); ++i) {
    const std::string_view pair = digits.substr(2 * i, 2);
    uint8_t value = 0;
    if (std::from_chars(pair.begin(), pair.end(), value, 16).ptr != pair.end()) return false;
    key.at(i) = std::byte{value};
  }
  return true;
}

bool parse(const std::string& text, KeyFile& file) {
  std::istringstream words(text);
  std::string word;
  if (!(words >> word) || !parse_key(word, file.keys.emplace_back())) return false;
  for (Key key{}; words >> word;) {
    std::string mark;
    if (!parse_key(word, key) || !(words >> mark)) return false;
    if (mark == kIndexesMark && !file.for_indexes) {
      file.for_indexes = key;
    } else if ((mark == kNewMark || mark == kOldMark) && file.mark.empty()) {
      file.keys.push_back(key);
      file.mark = mark;
    } else {
      return false;
    }
  }
  return true;
}

KeyFile read_file(const fs::path& path) {
  const Fd fd(must(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK),
                   "cannot open the key file {} (`pagelend keygen` makes one)", path.string()));
  KeyFile file;
  must(fstat(fd.get(), &file.status), "cannot examine {}", path.string());
  if (S_ISREG(file.status.st_mode) && (file.status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw std::runtime_error(fmt::format(
        "others can read or write the key file {0}: run `chmod 600 {0}`", path.string()));
  }
  std::string text(kMaxFileBytes, '\0');
  text.resize(must(read(fd.get(), text.data(), text.size()), "cannot read {}", path.string()));
  if (text.size() == kMaxFileBytes || !parse(text, file)) {
    throw std::runtime_error(
        fmt::format("{} is not a key file: copy the cluster's, or make one with `pagelend keygen`",
                    path.string()));
  }
  return file;
}

/// The file appears whole or not at all.
void write_file(const fs::path& path, const KeyFile& file, bool replace) {
  std::string text = fmt::format("{:02x}\n", fmt::join(file.keys.front(), ""));
  if (file.keys.size() > 1) {
    text += fmt::format("{:02x} {}\n", fmt::join(file.keys.back(), ""), file.mark);
  }
  if (file.for_indexes) {
    text += fmt::format("{:02x} {}\n", fmt::join(*file.for_indexes, ""), kIndexesMark);
  }
  std::string draft = path.string() + ".XXXXXX";
  const Fd fd(must(mkostemp(draft.data(), O_CLOEXEC), "cannot create {}", path.string()));
  errno = ENOSPC;  // The cause of a short write.
  const bool written = write(fd.get(), text.data(), text.size()) == std::ssize(text) &&
                       (!replace || fchown(fd.get(), file.status.st_uid, -1) == 0) &&
                       fsync(fd.get()) == 0 &&
                       (replace ? rename : link)(draft.c_str(), path.c_str()) == 0;
  const int error = errno;
  unlink(draft.c_str());
  if (written) return;
  if (error == EEXIST) {
    throw std::runtime_error(
        fmt::format("{} exists, and a key file is never overwritten", path.string()));
  }
  throw std::system_error(error, std::generic_category(), "cannot write " + path.string());
}

}  // namespace

KeyRing load_key_file(const fs::path& path) { return read_file(path).keys; }

Key load_indexes_key(const fs::path& path) { return read_file(path).indexes_key(); }

bool has_changed_key(const fs::path& path) { return read_file(path).for_indexes.has_value(); }

void generate_key_file(const fs::path& path) { write_file(path, {.keys = {random_key()}}, false); }

void change_key_file(const fs::path& path, KeyStep step) {
  KeyFile file = read_file(path);
  if (step == KeyStep::add && file.mark.empty()) {
    file.keys.push_back(random_key());
    file.mark = kNewMark;
  } else if (step == KeyStep::use && file.mark == kNewMark) {
    file.for_indexes = file.indexes_key();
    std::swap(file.keys.front(), file.keys.back());
    file.mark = kOldMark;
  } else if (step == KeyStep::drop && file.mark == kOldMark) {
    file.keys.pop_back();
  } else if (step == KeyStep::forget && file.mark.empty()) {
    file.for_indexes = derive_key(file.keys.front(), kIndexesMark);
  } else {
    const char* after_add = file.mark == kNewMark ? "use" : "drop";
    throw std::runtime_error(fmt::format("the next step for {} is `{}`", path.string(),
                                         file.mark.empty() ? "add" : after_add));
  }
  write_file(path, file, true);
}

}  // namespace pagelend
