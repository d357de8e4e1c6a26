#pragma once

#include "files/mount/content.h"
#include "files/mount/node_streams.h"

namespace pagelend::mount {

/// A file that a program has open in the mount. Any thread may use it, with the process's own
/// rights, and its members throw std::system_error.
class OpenFile {
 public:
  /// Its opener has opened `file`. The seal may be missing.
  OpenFile(NodeStreams& node, Fd file, Rights opener, std::shared_ptr<Content> content,
           std::shared_ptr<const Seal> seal);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile();

  const Rights& opener() const { return opener_; }
  const std::shared_ptr<Content>& content() const { return content_; }
  /// Fills them from the cluster, or else from the source.
  void read(const PageRun& pages);

 private:
  /// The file as the node has opened it in one era of its content, before any doubt.
  struct AtNode {
    uint64_t era = 0;
    reads::Handle handle = 0;
    bool is_refused = false;
    /// The node checks its pages against the seal.
    bool is_sealed = false;
    Version version;
  };

  /// Opens the file at the node, unless it has another handle than `forgotten`.
  AtNode handle_after(reads::Handle forgotten, const Content::State& state);
  void close_at_node(reads::Handle handle);
  /// False if the node does not give them. They are admitted otherwise.
  bool read_from_node(const PageRun& pages, const Content::State& state);
  /// The same for the source, and false if nothing vouches for what it has given.
  bool read_from_source(const PageRun& pages, const Content::State& state);
  /// Whether the file still has that version, and there is no doubt of its content.
  bool has_version(const Version& version);
  /// False if the seal cannot tell. Throws EIO if they differ.
  bool check_seal(const PageRun& pages) const;

  NodeStreams& node_;
  Fd file_;
  Rights opener_;
  std::shared_ptr<Content> content_;
  std::shared_ptr<const Seal> seal_;
  std::mutex opening_;
  AtNode present_;
};

}  // namespace pagelend::mount
