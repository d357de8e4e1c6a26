#include "swap/fuse_file.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "swap/blocks.h"

namespace pagelend::swap {
namespace {

constexpr uint32_t kMode = S_IFREG | S_IRUSR | S_IWUSR;
/// More than a loop device ever has under way, so that FUSE holds nothing back.
constexpr uint16_t kMaxRequests = 1024;

template <class Struct>
Struct take_from(Bytes& bytes) {
  Struct value{};
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

template <class Struct>
Bytes bytes_of(const Struct& value) {
  return std::as_bytes(std::span(&value, 1));
}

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
    Bytes body = std::span(buffer_).first(static_cast<size_t>(got));
    const auto header = take_from<fuse_in_header>(body);
    switch (header.opcode) {
      case FUSE_READ: {
        const auto range = take_from<fuse_read_in>(body);
        return Request{Request::Kind::read, header.unique, range.offset, range.size};
      }
      case FUSE_WRITE: {
        const auto range = take_from<fuse_write_in>(body);
        return Request{Request::Kind::write, header.unique, range.offset, range.size, body};
      }
      case FUSE_FALLOCATE: {
        const auto range = take_from<fuse_fallocate_in>(body);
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
  switch (opcode) {
    case FUSE_INIT:
      return reply(id, 0,
                   bytes_of(fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                          .minor = FUSE_KERNEL_MINOR_VERSION,
                                          .flags = FUSE_ASYNC_DIO | FUSE_BIG_WRITES,
                                          .max_background = kMaxRequests,
                                          .congestion_threshold = kMaxRequests,
                                          .max_write = kMaxRequestBytes}));
    case FUSE_GETATTR: {
      const fuse_attr file{.ino = FUSE_ROOT_ID, .size = file_bytes_, .mode = kMode, .nlink = 1};
      return reply(id, 0, bytes_of(fuse_attr_out{.attr_valid = UINT32_MAX, .attr = file}));
    }
    case FUSE_OPEN:
      return reply(id, 0, bytes_of(fuse_open_out{.open_flags = FOPEN_DIRECT_IO}));
    case FUSE_STATFS:  // The loop device takes its unit of discarding from this.
      return reply(id, 0, bytes_of(fuse_statfs_out{.st = {.bsize = kBlockBytes}}));
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return;
    default:
      return fail(id, ENOSYS);
  }
}

void FuseFile::succeed(const Request& request, Bytes data) const {
  const fuse_write_out written{.size = static_cast<uint32_t>(request.bytes)};
  reply(request.id, 0, request.kind == Request::Kind::write ? bytes_of(written) : data);
}

// It fails only if the kernel has given the request up.
void FuseFile::reply(uint64_t id, int error, Bytes body) const {
  fuse_out_header header{static_cast<uint32_t>(sizeof header + body.size()), -error, id};
  const std::array<iovec, 2> parts{
      {{&header, sizeof header}, {const_cast<std::byte*>(body.data()), body.size()}}};
  std::ignore = writev(fd(), parts.data(), parts.size());
}

}  // namespace pagelend::swap
