#include "agent/files/one_read.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <algorithm>
#include <utility>

#include "agent/base/clock.h"
#include "agent/files/opened_files.h"
#include "agent/files/repeated_reads.h"

namespace pagelend::agent {
namespace {

using Verdict = SealCheck::Verdict;

/// A node that refuses lanes looks like one whose daemon is away.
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
    // The file may have had other bytes while the kernel copied it.
    if (opening_.seal == 0 && opening_.is_doubted) return void(fail(kChanged));
    if (digest_of(sent.bytes, offset) != sent.digest) return void(fail(kDamaged));
    offset += sent.bytes.size();
  }
}

// Another thread may overwrite the program's buffer, so bytes are checked before they go there.
// Only the kernel can tell how much a buffer takes that is bad, or a device's.
long OneRead::deliver(const Piece& wanted) {
  const std::span own = waiter_.buffer();
  long count = read_piece({own.first(wanted.bytes.size()), wanted.offset, wanted.more, own.size()});
  if (Piece tried = wanted; count > 0 && !is_writable(wanted.bytes.first(count))) {
    count = std::min(count, from_file(tried));
    if (count == 0) return fail(kChanged);
  }
  if (count > 0) __builtin_memcpy(wanted.bytes.data(), own.data(), count);
  return count;
}

long OneRead::read_piece(const Piece wanted) {
  if (opening_.seal == 0 && !opening_.is_doubted && now_ != opening_.version) judge_change();
  const RepeatedRead range(opening_.version, wanted.offset, wanted.bytes.size());
  Piece piece = wanted;
  long count = range.is_frequent() && !opening_.is_direct ? from_file(piece) : 0;
  if (std::cmp_equal(count, wanted.bytes.size()) && range.matches(piece.digest)) return count;
  count = fetch(piece = wanted);
  if (count > 0 && is_short_) range.was_checked(piece.digest);
  return count;
}

// No read gives bytes that the file no longer has. So after a change, the file itself comes first.
long OneRead::fetch(Piece& piece) {
  const bool is_sealed = opening_.seal != 0;
  const bool has_moved = now_ != opening_.version || opening_.is_doubted;
  Piece nodes = piece;
  Status status = has_moved || opening_.is_cached ? Status::lost : from_node(nodes);
  if (status == Status::ok) return std::ssize((piece = nodes).bytes);
  if (status == Status::damaged) return fail(kDamaged);

  const long count = from_file(piece);
  if (count == 0) return fail(kChanged);
  if (count < 0 && count != -EIO && count != -ESTALE && count != -ENOENT) return count;
  const Verdict verdict = is_sealed && count > 0 ? check_seal(piece) : Verdict::unknown;
  if (verdict == Verdict::matches) return count;
  // There an older descriptor can fill the kernel's cache from the file that had the name before.
  const bool is_cache_doubted =
      !is_sealed && !has_moved && is_served_by_name(opening_.fd, now_.device);
  const bool needs_node =
      is_sealed ? verdict == Verdict::unknown : is_cache_doubted && opening_.handle != 0;
  if (count > 0 && !is_sealed && !has_moved && !needs_node) {
    if (may_have_server(opening_.version.device)) waiter_.waits();
    if ((!is_cache_doubted || past_cache(piece)) && fresh_version(opening_.fd) == opening_.version)
      return count;
  }
  // The node can do without a seal's file, and may have a page that this disk has lost or damaged.
  status = needs_node ? from_next_daemon(nodes) : from_node(nodes);
  if (status != Status::ok) return fail(is_sealed || count < 0 ? kDamaged : kChanged);
  const bool differs = count > 0 && digest_of(piece.bytes, piece.offset) != piece.digest;
  return has_moved && differs ? fail(kChanged) : std::ssize((piece = nodes).bytes);
}

Verdict OneRead::check_seal(const Piece& piece) {
  ReadLane& way = lane(piece.offset);
  SealCheck::Node node{opening_.handle != 0 ? way.client() : nullptr, opening_.handle, &waiter_};
  const Verdict verdict = way.seal_check().check(opening_.fd, opening_.version.file, opening_.seal,
                                                 piece.bytes, piece.offset, node);
  if (node.status == Status::refused) node.status = opening_.open_again(way, waiter_);
  if (node.status == Status::lost) ReadLane::note_loss();
  way.ended_at(opening_.handle, piece.offset + piece.bytes.size());
  return verdict;
}

OneRead::Status OneRead::from_node(Piece& piece) {
  // Short reads in order share one request. A seek cancels it, and wastes only the ring.
  constexpr uint64_t kMostUnread = 16 << 20;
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
    if (status == Status::ok) {
      way.ended_at(opening_.handle, end);
      piece.digest = digest_of(piece.bytes, piece.offset);
    }
    if (status != Status::refused && status != Status::lost) return status;
    if (status == Status::refused && may_have_server(opening_.version.device)) waiter_.waits();
    if (status == Status::refused) status = opening_.open_again(way, waiter_);
    if (status == Status::lost) ReadLane::note_loss();
  }
  return Status::lost;
}

OneRead::Status OneRead::from_next_daemon(Piece& piece) {
  if (opening_.handle == 0) opening_.handle = kNoHandleYet;
  for (const long end = seconds() + kLongestRestartSeconds;; outlast_tick(opening_.version)) {
    const Status status = from_node(piece);
    if (status != Status::lost || opening_.handle == 0 || seconds() > end) return status;
    waiter_.waits();
  }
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

// A piece starts its buffer, which also has room for the rest of its first and last pages.
bool OneRead::past_cache(Piece& piece) {
  const size_t skew = piece.offset % kOsPageBytes;
  const size_t wanted = skew + piece.bytes.size();
  long got = 0;
  const LocksKeptOut no_locks;
  const auto read_anew = [&] {
    if (!LocksKeptOut::may_close_twin_of(opening_.fd)) return;
    // A server that was told of the flag might pass it on to a file that refuses it.
    const long twin = sys(SYS_open, name_in_proc(opening_.fd).data(), O_RDONLY | O_CLOEXEC);
    if (sys(SYS_fcntl, twin, F_SETFL, O_DIRECT) == 0) {
      got = sys(SYS_pread64, twin, piece.bytes.data(), round_up(wanted, kOsPageBytes),
                piece.offset - skew);
    }
    sys(SYS_close, twin);
  };
  if (!try_apart(read_anew, opening_.fd) || std::cmp_less(got, wanted)) return false;
  std::memmove(piece.bytes.data(), piece.bytes.data() + skew, piece.bytes.size());
  piece.digest = digest_of(piece.bytes, piece.offset);
  return true;
}

// Only the node's watch can excuse a new status. It looks between two looks of ours, and after the
// tick within which another change could have left that status as it is.
void OneRead::judge_change() {
  waiter_.waits();
  const std::optional<Version> version = fresh_version(opening_.fd);
  if (version) outlast_tick(*version);
  reads::Client* client = lane().client();
  const Status seen = client != nullptr ? client->judge(opening_.handle, &waiter_) : Status::lost;
  if (seen == Status::lost) ReadLane::note_loss();
  opening_.is_doubted = seen != Status::ok;
  if (seen == Status::ok && version && version->is_of_same_file(opening_.version) &&
      fresh_version(opening_.fd) == version) {
    now_ = opening_.version = *version;
  }
  opening_.keep_verdict();
}

long OneRead::fail(const char* why) {
  waiter_.waits();
  const std::optional<Version> now = cached_version(opening_.fd);
  if (!now || !may_be_same_file(opening_.fd, opening_.version, *now)) return -EBADF;
  char* text = reinterpret_cast<char*>(lane().seal_check().room().data());
  const long length = sys(SYS_readlink, name_in_proc(opening_.fd).data(), text, PATH_MAX);
  end_job({text, stpcpy(failed(length) ? stpcpy(text, "an index") : text + length, why)});
}

ReadLane& OneRead::lane(uint64_t offset) {
  return lane_ ? *lane_ : lane_.emplace(opening_.handle, offset, waiter_);
}

}  // namespace pagelend::agent
