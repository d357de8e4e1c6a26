#pragma once

#include "files/mount/bound_files.h"
#include "files/mount/failed_jobs.h"
#include "files/mount/locks.h"
#include "files/mount/open_files.h"
#include "files/mount/open_folder.h"

namespace pagelend::mount {

/// Answers the kernel's requests about a folder, each with its caller's rights. The kernel caches
/// no names or attributes.
class FolderView {
 public:
  /// The source is absolute, and has no link in it.
  FolderView(const FuseConnection& kernel, Ledger& ledger, const Settings& settings,
             UsingJobs& jobs);

  /// Any thread may call it, and it waits for the source. It can answer what an earlier server has
  /// taken, and half done.
  void answer(const FuseRequest& request);

 private:
  void dispatch(FuseRequest& request);
  fuse_attr attributes_of(const struct stat& file);
  void look_up(const FuseRequest& request);
  NodeId choose_inode(NodeId folder, const std::string& name, const Found& found,
                      const Rights& caller, uint32_t thread);
  void forget(NodeId node, uint64_t lookups);
  struct stat status_of(NodeId node, const Rights& caller);
  void describe(FuseRequest& request);
  void check_access(FuseRequest& request);
  void read_link(const FuseRequest& request);
  void describe_file_system(const FuseRequest& request) const;
  Rights rights_to_run(const FuseRequest& request);
  void open(FuseRequest& request);
  void open_folder(Ledger::Opening& opening, const Rights& rights);
  void read(FuseRequest& request);
  void list(FuseRequest& request);
  void release(uint64_t handle);

  const FuseConnection& kernel_;
  Settings settings_;
  UsingJobs& jobs_;
  Records records_;
  Openings openings_;
  Inodes inodes_;
  BoundFiles bound_{inodes_};
  OpenFiles files_;
  Locks locks_;
  /// An earlier server's openings, by the requests that made them.
  std::map<uint64_t, uint64_t> inherited_;
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<OpenFolder>> folders_;
  /// For a file's first inode, the twin that its name now stands for, unless that is the first.
  std::map<NodeId, uint32_t> twins_;
};

}  // namespace pagelend::mount
