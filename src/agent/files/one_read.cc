#include "agent/files/one_read.h"

#include <sys/mman.h>
#include <algorithm>
#include <utility>

#include "agent/base/clock.h"
#include "agent/files/opened_files.h"
#include "agent/files/repeated_reads.h"

namespace pagelend::agent {
namespace {

using Verdict = SealCheck::Verdict;

/// A file that gets this many new versions during one read is being written.
constexpr int kMostVersions = 16;

/// A node that refuses streams looks like one whose daemon is away.
constexpr long kLongestRestartSeconds = 150;

constexpr const char* kChanged = " has changed while the job was reading it as an index";
constexpr const char* kDamaged =
    " could not be read: the file has changed, or its disk failed or returned other bytes";

bool is_writable(std::span<std::byte> bytes) {
  const size_t skew = reinterpret_cast<uintptr_t>(bytes.data()) % kOsPageBytes;
  return !failed(sys(SYS_madvise, bytes.data() - skew, bytes.size() + skew, MADV_POPULATE_WRITE));
}

}  // namespace

void outlast_tick(const Version& version) {
  const long tick = version.file.tick().count();
  timespec left{tick / std::nano::den, tick % std::nano::den};
  while (sys(SYS_nanosleep, &left, &left) == -EINTR) {
  }
}

long OneRead::read(std::span<const iovec> parts, size_t bytes, uint64_t offset) {
  const uint64_t size = opening_.version.file.size;
  if (now_.file.size != size) return fail(kChanged);
  const uint64_t end = std::min(offset + bytes, size);
  if (end > offset + (16 << 20)) waiter_.waits();
  is_short_ = end <= offset + RepeatedRead::kMaxBytes;
  uint64_t next = offset;
  for (const iovec& part : parts) {
    for (size_t done = 0; done < part.iov_len && next < end;) {
      const size_t wanted =
          std::min({part.iov_len - done, end - next, kReadPieceBytes - next % kPageBytes});
      const long count = deliver({{static_cast<std::byte*>(part.iov_base) + done, wanted},
                                  next,
                                  end - next - wanted,
                                  part.iov_len - done});
      if (count < 0) return next > offset ? static_cast<long>(next - offset) : count;
      done += count;
      next += count;
    }
  }
  return static_cast<long>(next - offset);
}

// Without a seal, nothing else could tell afterwards what the file had when the copy began.
void OneRead::add_to_history(uint64_t offset, uint64_t end) {
  if (opening_.seal != 0) return;
  end = std::min(end, opening_.version.file.size);
  if (const HeldOpening held(opening_, lane_, waiter_); held.kept())
    offset = held.history().end_of_known(offset, end);
  copy(offset, end, -1);
}

bool OneRead::copy(uint64_t offset, uint64_t end, int to) {
  if (now_.file.size != opening_.version.file.size) return fail(kChanged) == 0;
  end = std::min(end, now_.file.size);
  const std::span own = waiter_.buffer();
  while (offset < end) {
    const size_t bytes = std::min(end - offset, own.size() - offset % kPageBytes);
    const long count = read_piece({own.first(bytes), offset, end - offset - bytes, own.size()});
    if (count < 0 || (to >= 0 && sys(SYS_write, to, own.data(), count) != count)) return false;
    offset += count;
  }
  return true;
}

// The file is read just as the kernel has read it, and must give what a checked read does.
void OneRead::check_file(uint64_t offset, uint64_t end) {
  if (now_.file.size != opening_.version.file.size) return void(fail(kChanged));
  if (end > offset + (16 << 20)) waiter_.waits();
  opening_.is_cached = true;
  const std::span own = waiter_.buffer();
  end = std::min(round_up(end, kPageBytes), now_.file.size);
  for (offset -= offset % kPageBytes; offset < end;) {
    Piece sent{own.first(std::min(end - offset, own.size())), offset, 0, own.size()};
    if (from_file(sent) <= 0) return void(fail(kDamaged));
    if (read_piece(sent) < 0) return;
    if (digest_of(sent.bytes, offset) != sent.digest) return void(fail(kDamaged));
    offset += sent.bytes.size();
  }
}

// Another thread may overwrite the program's buffer, so bytes are checked before they go there.
// Only the kernel can deal with a buffer that is bad, or a device's.
long OneRead::deliver(const Piece& wanted) {
  if (!is_writable(wanted.bytes)) return read_piece(wanted);
  const std::span own = waiter_.buffer();
  const long count =
      read_piece({own.first(wanted.bytes.size()), wanted.offset, wanted.more, own.size()});
  if (count > 0) __builtin_memcpy(wanted.bytes.data(), own.data(), count);
  return count;
}

long OneRead::read_piece(const Piece wanted) {
  bool has_moved = opening_.seal == 0 && !opening_.is_doubted && now_ != opening_.version;
  for (int versions = 0; versions < kMostVersions; ++versions) {
    if (has_moved && !follow_change()) return -EBADF;
    const RepeatedRead range(opening_.version, wanted.offset, wanted.bytes.size());
    Piece piece = wanted;
    long count = range.is_frequent() && !opening_.is_direct ? from_file(piece) : 0;
    if (std::cmp_not_equal(count, wanted.bytes.size()) || !range.matches(piece.digest)) {
      count = fetch(piece = wanted);
      if (count > 0 && is_short_) range.was_checked(piece.digest);
    }
    has_moved = count == kMoved;
    if (!has_moved && (count < 0 || remember(piece))) return count;
  }
  return fail(kChanged);
}

// No read gives bytes that the file no longer has. So after a change, the file itself comes first.
long OneRead::fetch(Piece& piece) {
  const bool is_sealed = opening_.seal != 0;
  const bool has_moved = now_ != opening_.version || opening_.is_doubted;
  const bool file_is_first = has_moved || opening_.is_cached;
  const auto still_has_version = [this] {
    if (may_have_server(opening_.version.device)) waiter_.waits();
    return fresh_version(opening_.fd) == opening_.version;
  };
  Piece nodes = piece;
  Status status = file_is_first ? Status::lost : from_node(nodes);
  if (status == Status::ok) return std::ssize((piece = nodes).bytes);
  if (status == Status::damaged) return is_sealed || still_has_version() ? fail(kDamaged) : kMoved;

  const long count = from_file(piece);
  if (count == 0) return fail(kChanged);
  const Verdict verdict = is_sealed && count > 0 ? check_seal(piece) : Verdict::unknown;
  if (verdict == Verdict::matches) return count;
  // The node can do without a damaged seal, and may have a page that this disk has damaged.
  if ((is_sealed || opening_.is_doubted) && file_is_first) status = from_node(nodes);
  if (status == Status::ok) {
    const bool differs = count > 0 && digest_of(piece.bytes, piece.offset) != piece.digest;
    return has_moved && differs ? fail(kChanged) : std::ssize((piece = nodes).bytes);
  }
  if (status == Status::damaged || verdict == Verdict::differs) return fail(kDamaged);
  if (count < 0) return count == -EIO ? fail(kDamaged) : count;
  return still_has_version() ? count : kMoved;
}

Verdict OneRead::check_seal(const Piece& piece) {
  ReadLane& way = lane(piece.offset);
  SealCheck::Node node{opening_.handle != 0 ? way.client() : nullptr, opening_.handle, &waiter_};
  const Verdict verdict = way.seal_check().check(opening_.fd, opening_.version.file, opening_.seal,
                                                 piece.bytes, piece.offset, node);
  if (node.status == Status::refused) node.status = opening_.open_again(way, waiter_);
  if (node.status == Status::lost) way.disconnect();
  way.ended_at(opening_.handle, piece.offset + piece.bytes.size());
  return verdict;
}

OneRead::Status OneRead::from_node(Piece& piece) {
  // Short reads in order share one request. What a seek leaves of it is wasted.
  constexpr uint64_t kMostUnread = 1 << 20;
  const uint64_t end = piece.offset + piece.bytes.size();
  ReadLane& way = lane(piece.offset);
  for (int attempt = 0; attempt < reads::kAttempts && opening_.handle != 0; ++attempt) {
    Status status = Status::lost;
    if (reads::Client* client = way.client()) {
      const uint64_t in_order =
          client->is_at(opening_.handle, piece.offset) ? client->in_order() : 0;
      const uint64_t more = std::min(piece.more + std::min(in_order / 2, kMostUnread),
                                     opening_.version.file.size - end);
      status = client->read(opening_.handle, piece.offset, piece.bytes, more, &waiter_);
    }
    if (status == Status::ok && !way.has_kept_its_socket()) status = Status::lost;
    if (status == Status::ok) {
      way.ended_at(opening_.handle, end);
      piece.digest = digest_of(piece.bytes, piece.offset);
    }
    if (status != Status::refused && status != Status::lost) return status;
    if (status == Status::refused && may_have_server(opening_.version.device)) waiter_.waits();
    if (status == Status::refused) status = opening_.open_again(way, waiter_);
    if (status == Status::lost) way.disconnect();
  }
  return Status::lost;
}

// The buffer of a direct read goes on past the file's end.
long OneRead::from_file(Piece& piece) {
  if (may_have_server(opening_.version.device)) waiter_.may_wait();
  const bool is_last = piece.offset + piece.bytes.size() == opening_.version.file.size;
  const size_t room =
      std::min(round_up(piece.bytes.size(), is_last ? kOsPageBytes : 1), piece.room);
  const long got = sys(SYS_pread64, opening_.fd, piece.bytes.data(), room, piece.offset);
  if (failed(got)) return got;
  piece.bytes = piece.bytes.first(std::min<size_t>(got, piece.bytes.size()));
  piece.digest = digest_of(piece.bytes, piece.offset);
  return std::ssize(piece.bytes);
}

bool OneRead::remember(const Piece& piece) {
  const HeldOpening held(opening_, lane_, waiter_);
  const std::optional<Opening> kept = held.kept();
  if (kept && kept->version != opening_.version) {
    now_ = (opening_ = *kept).version;
    return false;
  }
  if (kept && !held.history().add(piece.offset, piece.offset + piece.bytes.size(), piece.digest))
    add_blocks(piece, held.history());
  return true;
}

// The bytes that the program gets count as they are, since the file may have changed since.
void OneRead::add_blocks(const Piece& piece, ReadHistory& history) {
  constexpr uint64_t kBytes = ReadHistory::kBlockBytes;
  const uint64_t size = opening_.version.file.size;
  const uint64_t end = piece.offset + piece.bytes.size();
  for (uint64_t start = piece.offset / kBytes * kBytes; start < end; start += kBytes) {
    if (!history.lacks_block(start / kBytes, size)) continue;
    const uint64_t from = std::max(start, piece.offset);
    const uint64_t to = std::min(start + kBytes, end);
    const Digest given = digest_of(piece.bytes.subspan(from - piece.offset, to - from), from);
    const Digest before = digest_of_range(start, from);
    const Digest after = digest_of_range(to, std::min(start + kBytes, size));
    history.add_block(start / kBytes, before + given + after);
  }
}

bool OneRead::follow_change() {
  waiter_.waits();
  const HeldOpening held(opening_, lane_, waiter_);
  const std::optional<Opening> kept = held.kept();
  if (!kept) return false;
  const bool another_thread_has =
      kept->version != opening_.version || kept->is_doubted != opening_.is_doubted;
  now_ = (opening_ = *kept).version;
  if (another_thread_has) return true;
  const auto close = [this](reads::Handle handle) {
    if (handle != 0 && lane().is_connected()) lane().client()->close(handle);
  };
  std::optional<Version> version = fresh_version(opening_.fd);
  for (int versions = 0; version && !kept->is_doubted && versions < kMostVersions; ++versions) {
    const bool has_it_all = adopt(*version, held.history());
    const std::optional<Version> before = std::exchange(version, fresh_version(opening_.fd));
    if (version == before && !has_it_all) break;
    if (version == before || opening_.is_doubted) {
      now_ = opening_.version;
      close(held.replace(opening_));
      return true;
    }
    if (opening_.handle != kept->handle) close(opening_.handle);
    opening_ = *kept;
  }
  fail(version ? kChanged : kDamaged);
  return false;
}

// `touch` has the file open for writing for a moment. A stream may be an earlier daemon's.
template <class Ask>
OneRead::Status OneRead::ask_past_touch(bool awaits_daemon, Ask ask) {
  const long end = seconds() + kLongestRestartSeconds;
  for (int looks = 0;; outlast_tick(opening_.version)) {
    const bool had_stream = lane().is_connected();
    const Status status = ask();
    if (status == Status::lost) lane().disconnect();
    const bool asks_again = status == Status::lost
                                ? had_stream || (awaits_daemon && seconds() <= end)
                                : status == Status::damaged && ++looks < kMostVersions;
    if (!asks_again) return status;
    // This lane may never get a stream, while another has one.
    if (status == Status::lost && !had_stream) lane_.reset();
  }
}

// A sealed file gets here only once its seal has gone. What the node has seen, or a new mtime, can
// raise doubt. Only the node's watch or the content lets it go on.
bool OneRead::adopt(const Version& version, const ReadHistory& history) {
  const Version before = std::exchange(opening_.version, version);
  if (!version.is_of_same_file(before) || version.file.size != before.file.size ||
      (opening_.seal != 0 && version.file.mtime_ns != before.file.mtime_ns)) {
    return false;
  }
  const bool has_new_mtime = version.file.mtime_ns != before.file.mtime_ns;
  const bool needs_verdict = has_new_mtime && !may_have_server(version.device);
  outlast_tick(version);
  const Status seen = ask_past_touch(needs_verdict, [&] {
    reads::Client* client = lane().client();
    return client != nullptr ? client->judge(opening_.handle, before, &waiter_) : Status::lost;
  });
  if (seen == Status::ok) return true;
  if (seen == Status::lost && needs_verdict) return false;
  // A server's file may be half written, however long it has been at rest.
  const bool may_be_half_written =
      seen == Status::damaged || (may_have_server(version.device) && has_new_mtime);
  drop_stale_pages(opening_.fd, version.device);
  if (may_be_half_written && history.end_of_known(0, version.file.size) < version.file.size) {
    opening_.version = before;
    return opening_.is_doubted = true;
  }
  if (!open_new_version(has_new_mtime)) return false;
  return history.matches(
      [this](uint64_t start, uint64_t end) { return digest_of_range(start, end); });
}

// Only a daemon can tell whether the writer has left, so that waits for one. An old mtime does not
// clear a writer that is still there: it may have set that back, and its next stores move no time.
bool OneRead::open_new_version(bool may_be_written) {
  const Status status = ask_past_touch(
      may_be_written, [this] { return opening_.open_at_node(lane(), waiter_, false); });
  if (status == Status::lost) opening_.handle = kNoHandleYet;
  return status == Status::lost ? !may_be_written : status != Status::damaged;
}

// The node reads past this machine's cache, and once for the cluster.
Digest OneRead::digest_of_range(uint64_t start, uint64_t end) {
  Digest sum = 0;
  while (start < end) {
    const size_t bytes = std::min(end - start, kPageBytes);
    Piece piece{lane().seal_check().room().first(bytes), start, end - start - bytes, kPageBytes};
    const bool is_read =
        (!opening_.is_cached && from_node(piece) == Status::ok) || from_file(piece) > 0;
    // Another thread may have had the lane while it connected.
    lane().seal_check().room();
    if (!is_read) return ~sum;
    sum += piece.digest;
    start += piece.bytes.size();
  }
  return sum;
}

long OneRead::fail(const char* why) {
  waiter_.waits();
  const std::optional<Version> now = cached_version(opening_.fd);
  if (!now || !now->is_of_same_file(opening_.version)) return -EBADF;
  // The process may have no other descriptor left.
  lane().disconnect();
  char* text = reinterpret_cast<char*>(lane().seal_check().room().data());
  const long length = sys(SYS_readlink, name_in_proc(opening_.fd).data(), text, PATH_MAX);
  end_job({text, stpcpy(failed(length) ? stpcpy(text, "an index") : text + length, why)});
}

ReadLane& OneRead::lane(uint64_t offset) {
  return lane_ ? *lane_ : lane_.emplace(opening_.handle, offset, waiter_);
}

}  // namespace pagelend::agent
