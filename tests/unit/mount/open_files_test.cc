#include "files/mount/open_files.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>
#include <thread>

#include "unit/config/temporary_folder.h"

namespace pagelend::mount {
namespace {

/// A mount's parts, without a kernel or a node.
struct Server {
  explicit Server(const std::filesystem::path& source)
      : inodes(ledger, records, source),
        files(kernel, ledger, openings, records, inodes, {.source = source, .run_dir = source}),
        folder(source) {}

  Ledger::Opening& open(const std::string& name) {
    fuse_in_header request{.uid = geteuid(), .gid = getegid()};
    const Found found = inodes.find_in(FUSE_ROOT_ID, name);
    request.nodeid = inodes.node_of(FUSE_ROOT_ID, name, found, 0);
    inodes.remember(request.nodeid, found, 1);
    Ledger::Opening& opening =
        openings.reserve(request, records.number_of(text_of(rights_of(request))));
    files.open(opening, 0);
    sizes[opening.handle] = std::filesystem::file_size(folder / name);
    return opening;
  }

  /// Gives an errno, or zero.
  int read(const Ledger::Opening& opening) try {
    files.at(opening.handle)->read(PageRun(0, 1, sizes.at(opening.handle)));
    return 0;
  } catch (const std::system_error& error) {
    return error.code().value();
  }

  FuseConnection kernel{Fd(::open("/dev/null", O_WRONLY | O_CLOEXEC))};
  Fd memory{memfd_create("ledger", MFD_CLOEXEC)};
  Ledger& ledger = Ledger::map(memory.get());
  Records records{ledger};
  Openings openings{ledger};
  Inodes inodes;
  OpenFiles files;
  std::filesystem::path folder;
  /// By handle. An opening's own version is another thread's to change.
  std::map<uint64_t, uint64_t> sizes;
};

TEST(OpenFiles, AClosedFileLeavesItsRoomForChecksumsToAnother) {
  const TemporaryFolder folder;
  for (const char* name : {"first", "second"}) std::ofstream(folder.path() / name) << name;
  // Its thread lasts as long as the process.
  static Server& server = *new Server(folder.path());
  Ledger::Opening& first = server.open("first");
  Ledger::Opening& second = server.open("second");
  server.ledger.used_runs = server.ledger.runs.size() - 1;
  ASSERT_EQ(server.read(first), 0);
  ASSERT_EQ(server.read(second), ENOMEM);

  server.files.release(first);
  for (int left = 3000; left > 0 && server.read(second) != 0; --left)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(server.read(second), 0);
  server.files.release(second);
}

}  // namespace
}  // namespace pagelend::mount
