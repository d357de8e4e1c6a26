#pragma once

#include <map>

#include "files/mount/ledger.h"
#include "files/mount/open_file.h"
#include "os/fuse_connection.h"

namespace pagelend::mount {

/// Answers the kernel's requests about a folder, each with its caller's rights. The kernel caches
/// no names or attributes. Each version of a file is another inode to it, with pages of its own.
class FolderView {
 public:
  /// `source` is absolute, and has no link in it.
  FolderView(const FuseConnection& kernel, Ledger& ledger, std::filesystem::path source,
             std::filesystem::path run_dir);

  /// Any thread may call it, and it waits for the source. It can answer what an earlier server has
  /// taken, and half done.
  void answer(FuseRequest request);

 private:
  struct Inode {
    /// Of anything but a regular file, it has only the type.
    struct stat status;
    std::filesystem::path path;
  };

  void dispatch(FuseRequest& request);
  Inode inode_of(const FuseRequest& request) const;
  void look_up(const FuseRequest& request);
  void describe(FuseRequest& request);
  void check_access(FuseRequest& request) const;
  void read_link(const FuseRequest& request) const;
  void describe_file_system(const FuseRequest& request) const;
  void open(const FuseRequest& request);
  void read(FuseRequest& request);
  void list(FuseRequest& request) const;
  /// The low half of a handle is the record of its opener's rights, so any server can open it anew.
  std::string_view opener_of(uint64_t handle) const;
  std::shared_ptr<OpenFile> file_of(const FuseRequest& request, uint64_t handle);
  void release(uint64_t handle);

  const FuseConnection& kernel_;
  std::atomic<uint32_t>& opens_;
  std::filesystem::path source_;
  Records records_;
  NodeStreams node_;
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<OpenFile>> files_;
};

}  // namespace pagelend::mount
