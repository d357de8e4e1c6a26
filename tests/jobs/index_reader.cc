// index_reader WAY FILE: reads the whole file in that way, and writes it to standard output.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <map>
#include <span>
#include <thread>
#include <vector>

// NOLINTBEGIN(*-reserved-identifier, readability-*)
extern "C" ssize_t __read_chk(int, void*, size_t, size_t);
extern "C" ssize_t __pread64_chk(int, void*, size_t, off_t, size_t);
// NOLINTEND(*-reserved-identifier, readability-*)

namespace {

using Buffer = std::span<char>;

void check(bool condition) {
  if (condition) return;
  std::perror("index_reader");
  _exit(1);
}

/// `read_some` gets what is still to be filled, up to `piece` bytes, and its offset in `all`.
template <class Read>
void fill(Buffer all, size_t piece, Read read_some) {
  for (size_t done = 0; done < all.size();) {
    const Buffer part = all.subspan(done, std::min(piece, all.size() - done));
    check(static_cast<size_t>(read_some(part, static_cast<off_t>(done))) == part.size());
    done += part.size();
  }
}

void in_pieces(int fd, Buffer all, size_t piece) {
  fill(all, piece, [=](Buffer to, off_t) { return read(fd, to.data(), to.size()); });
  char more = 0;
  check(read(fd, &more, 1) == 0 && lseek(fd, 0, SEEK_CUR) == std::ssize(all));
}

void by_threads(int fd, Buffer all, size_t count, size_t piece) {
  std::vector<std::jthread> threads;
  fill(all, all.size() / count + 1, [&](Buffer share, off_t start) {
    threads.emplace_back([=] {
      fill(share, piece,
           [=](Buffer to, off_t at) { return pread(fd, to.data(), to.size(), start + at); });
    });
    return share.size();
  });
}

void out_of_order(int fd, Buffer all) {
  constexpr size_t kPiece = 20'000;
  constexpr size_t kPrime = 1'000'003;
  const size_t pieces = (all.size() + kPiece - 1) / kPiece;
  for (size_t turn = 0; turn < pieces; ++turn) {
    const size_t at = turn * kPrime % pieces * kPiece;
    check(pread(fd, &all[at], kPiece, static_cast<off_t>(at)) > 0);
  }
}

void in_vectors(int fd, Buffer all) {
  fill(all, 100'003, [=](Buffer to, off_t at) {
    const size_t third = to.size() / 3;
    const std::array<iovec, 3> parts{{{to.data(), third}, {}, {&to[third], to.size() - third}}};
    if (at % 3 == 0) return preadv(fd, parts.data(), 3, at);
    lseek(fd, at, SEEK_SET);
    return at % 3 == 1 ? readv(fd, parts.data(), 3) : preadv2(fd, parts.data(), 3, -1, 0);
  });
}

void fortified(int fd, Buffer all) {
  fill(all, 70'001, [=](Buffer to, off_t at) {
    lseek(fd, at, SEEK_SET);
    return at % 2 == 0 ? __read_chk(fd, to.data(), to.size(), to.size())
                       : __pread64_chk(fd, to.data(), to.size(), at, to.size());
  });
}

void by_stdio(const char* path, Buffer all) {
  FILE* file = std::fopen(path, "rb");
  check(file != nullptr);
  fill(all, 1000, [=](Buffer to, off_t) { return std::fread(to.data(), 1, to.size(), file); });
  check(std::fgetc(file) == EOF && std::fclose(file) == 0);
}

/// Both read at once, after the parent has left bytes that it has not taken yet.
void beside_a_child(int fd, Buffer all) {
  by_threads(fd, all.first(all.size() / 2), 1, 4096);
  const pid_t child = fork();
  by_threads(fd, all, 2, 4096);
  if (child == 0) return;
  int status = 0;
  check(waitpid(child, &status, 0) == child && status == 0);
  _exit(0);
}

}  // namespace

int main(int count, char** arguments) {
  check(count == 3);
  const char* path = arguments[2];
  struct stat status{};
  check(stat(path, &status) == 0);
  const auto size = static_cast<size_t>(status.st_size);
  const size_t room = (size / 4096 + 8) * 4096;
  const Buffer all(static_cast<char*>(std::aligned_alloc(4096, room)), size);
  const auto file = [=](int flags = 0) { return open(path, O_RDONLY | flags); };
  const std::map<std::string, std::function<void()>> ways{
      {"whole", [&] { in_pieces(file(), all, size); }},
      {"pieces", [&] { in_pieces(file(), all, 5003); }},
      {"inherited", [&] { in_pieces(STDIN_FILENO, all, 1 << 17U); }},
      {"direct", [&] { check(read(file(O_DIRECT), all.data(), room) == status.st_size); }},
      {"threads", [&] { by_threads(file(), all, 40, 30'011); }},
      {"out_of_order", [&] { out_of_order(file(), all); }},
      {"vectors", [&] { in_vectors(file(), all); }},
      {"fortified", [&] { fortified(file(), all); }},
      {"stdio", [&] { by_stdio(path, all); }},
      {"ifstream", [&] { check(std::ifstream(path).read(all.data(), status.st_size).good()); }},
      {"forked", [&] { beside_a_child(file(), all); }},
  };
  ways.at(arguments[1])();
  check(std::fwrite(all.data(), 1, size, stdout) == size);
}
