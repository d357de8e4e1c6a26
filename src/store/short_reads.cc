#include "store/short_reads.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <algorithm>

namespace pagelend {
namespace {

constexpr size_t kMaxInFlight = 32;
constexpr size_t kSubmitters = 2;

}  // namespace

bool ShortReads::suits(const Transfer& transfer) {
  return transfer.kind == Transfer::Kind::read && transfer.pieces.size() <= kMaxPieces &&
         std::ranges::all_of(transfer.pieces, &Transfer::Piece::data);
}

ShortReads::ShortReads(EventLoop& loop)
    : loop_(loop),
      finished_(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      watch_(loop, finished_.get(), EPOLLIN, [this](uint32_t) { collect(); }),
      submit_(loop.timers(), [this] { submit(); }),
      submitters_(loop.timers(), kSubmitters) {}

ShortReads::~ShortReads() {
  submitters_.stop();
  syscall(SYS_io_destroy, context_);
}

void ShortReads::start(int fd, const Transfer& transfer, Done done) {
  Read& read = reads_[++last_serial_];
  std::ranges::transform(transfer.pieces, read.vectors.begin(), [](const Transfer::Piece& piece) {
    return iovec{piece.data, piece.bytes};
  });
  read.block = {.aio_data = last_serial_,
                .aio_rw_flags = RWF_NOWAIT,
                .aio_lio_opcode = IOCB_CMD_PREADV,
                .aio_fildes = static_cast<uint32_t>(fd),
                .aio_buf = reinterpret_cast<uintptr_t>(read.vectors.data()),
                .aio_nbytes = transfer.pieces.size(),
                .aio_offset = static_cast<int64_t>(transfer.offset),
                .aio_flags = IOCB_FLAG_RESFD,
                .aio_resfd = static_cast<uint32_t>(finished_.get())};
  read.bytes = transfer.bytes();
  read.done = std::move(done);
  fresh_.push_back(&read.block);
  submit_.soon();
}

// A machine has few contexts, so a node that never reads takes none. Without one the kernel refuses
// each read, as it does one that would have to wait.
void ShortReads::submit() {
  if (context_ == 0) syscall(SYS_io_setup, kMaxInFlight, &context_);
  auto refused = lifetime_.guard([this](const std::vector<iocb*>& blocks) {
    for (const iocb* block : blocks) finish(block->aio_data, -1);
  });
  submitters_.run([&loop = loop_, context = context_, blocks = std::exchange(fresh_, {}),
                   refused]() mutable {
    const long taken = std::max(syscall(SYS_io_submit, context, blocks.size(), blocks.data()), 0L);
    blocks.erase(blocks.begin(), blocks.begin() + taken);
    if (!blocks.empty()) loop.post([refused, blocks]() mutable { refused(blocks); });
  });
}

void ShortReads::collect() {
  eventfd_t ignored = 0;
  eventfd_read(finished_.get(), &ignored);
  std::array<io_event, kMaxInFlight> events;  // NOLINT(*-member-init): the kernel fills it.
  for (size_t count = events.size(); count == events.size();) {
    timespec no_wait{};
    count = static_cast<size_t>(std::max(
        syscall(SYS_io_getevents, context_, 0L, events.size(), events.data(), &no_wait), 0L));
    for (const io_event& event : std::span(events).first(count)) finish(event.data, event.res);
  }
}

void ShortReads::finish(uint64_t serial, int64_t result) {
  const auto read = reads_.extract(serial);
  read.mapped().done(std::cmp_equal(result, read.mapped().bytes));
}

}  // namespace pagelend
