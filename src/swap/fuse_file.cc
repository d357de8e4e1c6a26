#include "swap/fuse_file.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "swap/blocks.h"

namespace pagelend::swap {
namespace {

constexpr uint32_t kMode = S_IFREG | S_IRUSR | S_IWUSR;
/// More than a loop device ever has under way, so that FUSE holds nothing back.
constexpr uint16_t kMaxRequests = 1024;

}  // namespace

FuseMount::FuseMount()
    : connection(
          must(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC), "cannot open /dev/fuse")) {
  const Fd context(must(fsopen("fuse", FSOPEN_CLOEXEC), "cannot mount FUSE"));
  const auto set = [&](const char* key, const std::string& value) {
    must(fsconfig(context.get(), FSCONFIG_SET_STRING, key, value.c_str(), 0), "FUSE's {}", key);
  };
  set("fd", std::to_string(connection.get()));
  set("rootmode", fmt::format("{:o}", kMode));
  set("user_id", "0");
  set("group_id", "0");
  must(fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0), "cannot mount FUSE");
  root = Fd(must(fsmount(context.get(), FSMOUNT_CLOEXEC, 0), "cannot mount FUSE"));
}

FuseFile::FuseFile(Fd connection, uint64_t file_bytes)
    : connection_(std::move(connection)),
      file_bytes_(file_bytes),
      buffer_(kMaxRequestBytes + FUSE_MIN_READ_BUFFER) {}

std::optional<FuseFile::Request> FuseFile::take() {
  ssize_t got = 0;
  while ((got = read(fd(), buffer_.data(), buffer_.size())) > 0) {
    FuseRequest request({buffer_.data(), static_cast<size_t>(got)});
    const fuse_in_header& header = request.header();
    switch (header.opcode) {
      case FUSE_READ: {
        const auto range = request.take<fuse_read_in>();
        return Request{Request::Kind::read, header.unique, range.offset, range.size};
      }
      case FUSE_WRITE: {
        const auto range = request.take<fuse_write_in>();
        return Request{Request::Kind::write, header.unique, range.offset, range.size,
                       request.rest()};
      }
      case FUSE_FALLOCATE: {
        const auto range = request.take<fuse_fallocate_in>();
        if ((range.mode & FALLOC_FL_PUNCH_HOLE) != 0) {
          return Request{Request::Kind::discard, header.unique, range.offset, range.length};
        }
        fail(header.unique, EOPNOTSUPP);
        break;
      }
      default:
        describe(header.opcode, header.unique);
    }
  }
  return std::nullopt;
}

void FuseFile::describe(uint32_t opcode, uint64_t id) const {
  const auto reply = [&](const auto& body) { connection_.reply_with(id, body); };
  switch (opcode) {
    case FUSE_INIT:
      return reply(fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                 .minor = FUSE_KERNEL_MINOR_VERSION,
                                 .flags = FUSE_ASYNC_DIO | FUSE_BIG_WRITES,
                                 .max_background = kMaxRequests,
                                 .congestion_threshold = kMaxRequests,
                                 .max_write = kMaxRequestBytes});
    case FUSE_GETATTR: {
      const fuse_attr file{.ino = FUSE_ROOT_ID, .size = file_bytes_, .mode = kMode, .nlink = 1};
      return reply(fuse_attr_out{.attr_valid = UINT32_MAX, .attr = file});
    }
    case FUSE_OPEN:
      return reply(fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
    case FUSE_STATFS:  // The loop device takes its unit of discarding from this.
      return reply(fuse_statfs_out{.st = {.bsize = kBlockBytes}});
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return;
    default:
      return fail(id, ENOSYS);
  }
}

void FuseFile::succeed(const Request& request, Bytes data) const {
  const fuse_write_out written{.size = static_cast<uint32_t>(request.bytes)};
  request.kind == Request::Kind::write ? connection_.reply_with(request.id, written)
                                       : connection_.reply(request.id, 0, data);
}

}  // namespace pagelend::swap
