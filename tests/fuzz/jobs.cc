// A job says anything on the job socket and writes anything into the memory that it shares with its
// node, while its process faults and is evicted. The node may end the job, and must outlive it and
// get all its memory back.
#include <sys/ioctl.h>

#include "fuzz/input.h"
#include "fuzz/live_node.h"
#include "fuzz/puppet.h"
#include "seal/sealer.h"

namespace pagelend::fuzz {
namespace {

using job::Kind;
using job::kOsPageBytes;
using pager::Parcel;
using pager::receive_parcel;
using pager::send_parcel;

/// For a step that a node need not finish.
constexpr Duration kPatience = 20ms;

struct Files {
  Files() {
    for (const char* name : {"plain", "sealed"}) {
      write_file(folder.path() / name, std::vector<std::byte>((6U << 20U) + 77, std::byte{1}));
    }
    seal_file(folder.path() / "sealed", 1, [](uint64_t) {});
  }

  Fd any(Input& input) const {
    const auto path = folder.path() / input.one_of({"plain", "sealed", "sealed", ".", "absent"});
    return Fd(open(path.c_str(), O_CLOEXEC | (input.one_in(8) ? O_PATH : O_RDONLY)));
  }

  Folder folder{std::filesystem::current_path()};
};

job::Range heap_part(Input& input) {
  const size_t halves = Puppet::kHeap.bytes() / kOsPageBytes;
  const size_t first = input.one_in(2) ? input.below(halves) : input.below(4);
  const size_t count = 1 + input.below(input.one_of<size_t>({4, 256, 1024}));
  const uintptr_t start = Puppet::kHeap.start + first * kOsPageBytes;
  return Puppet::kHeap.within({start, start + count * kOsPageBytes});
}

class HostileJob {
 public:
  HostileJob(LiveNode& live, Input& input) : live_(live), input_(input) {
    send_parcel(runner_.get(), {.kind = Kind::start, .number = input.usually(0)});
    token_ = await(runner_).message.token;
    const Kind join = input.one_in(4) ? Kind::join_raw : Kind::join;
    send_parcel(puppet_.link.get(), {.kind = join, .token = token_, .number = Puppet::kDoorbell},
                {}, puppet_.userfault.get());
    const Parcel answer = await(puppet_.link);
    PL_CHECK(answer.message.kind == Kind::control);
    process_ = answer.message.process;
    control_ = static_cast<job::Control*>(
        mmap(nullptr, sizeof *control_, PROT_READ | PROT_WRITE, MAP_SHARED, answer.fd.get(), 0));
    uffdio_register doorbell{.range = {Puppet::kDoorbell, kOsPageBytes},
                             .mode = UFFDIO_REGISTER_MODE_MISSING};
    ioctl(puppet_.userfault.get(), UFFDIO_REGISTER, &doorbell);
    call(job::Call::Kind::map, Puppet::kHeap, 0);
  }
  HostileJob(const HostileJob&) = delete;
  HostileJob& operator=(const HostileJob&) = delete;
  ~HostileJob() { munmap(control_, sizeof *control_); }

  /// False once the process is stuck.
  bool step() {
    switch (input_.below(8)) {
      case 0:
        say_anything();
        return true;
      case 1:
        return use_file();
      case 2:
      case 3: {
        const auto kind = static_cast<job::Call::Kind>(input_.usually(input_.below(11)));
        const job::Range usual = heap_part(input_);
        const job::Range range{input_.usually(usual.start), input_.usually(usual.end)};
        return call(kind, range, input_.number(MADV_WIPEONFORK));
      }
      default:
        const auto act = static_cast<Puppet::Act>(input_.one_of({0, 0, 1, 1, 1, 2, 3, 4, 5}));
        return perform(act, heap_part(input_));
    }
  }

 private:
  Fd connect() const {
    return connect_unix(live_.run_dir.path() / job::kSocketName, SOCK_SEQPACKET);
  }

  Parcel await(const Fd& socket) {
    std::optional<Parcel> parcel;
    PL_CHECK(turn_until(live_.loop, [&] {
      parcel = receive_parcel(socket.get());
      return parcel || errno != EAGAIN;
    }));
    return std::move(parcel).value_or(Parcel());
  }

  void say_anything() {
    job::Message message{.kind = static_cast<Kind>(input_.usually(input_.below(22))),
                         .version = static_cast<uint32_t>(input_.usually(job::kProtocolVersion)),
                         .token = {token_.high, input_.usually(token_.low)},
                         .process = input_.usually(process_),
                         .number = input_.number()};
    const Fd fresh = connect();
    const int socket = input_.one_of({fresh.get(), fresh.get(), runner_.get(), puppet_.link.get()});
    const Fd file = files().any(input_);
    if (input_.one_in(8)) send(socket, &message, input_.below(sizeof message), MSG_DONTWAIT);
    send_parcel(socket, message, input_.text(input_.below(64)), file.get());
    for (int turns = 0; turns < 3; ++turns) turn(live_.loop);
  }

  bool use_file() {
    const uint64_t shift = input_.usually(input_.below(3) * 40);
    const Fd socket = connect();
    send_parcel(socket.get(),
                {.kind = Kind::offer_file, .token = token_, .process = process_, .number = shift},
                {}, files().any(input_).get());
    await(socket);
    const uint64_t offset = input_.usually(input_.below(1600) * kOsPageBytes + shift);
    return call(job::Call::Kind::map_file, heap_part(input_), offset);
  }

  bool call(job::Call::Kind kind, job::Range range, uint64_t value) {
    control_->call.kind = kind;
    control_->call.range = range;
    control_->call.value = value;
    control_->call.result = job::Call::kUnanswered;
    return perform(Puppet::Act::ring, {});
  }

  bool perform(Puppet::Act act, job::Range range) {
    puppet_.start(act, range);
    const auto done = [this] {
      while (const auto parcel = receive_parcel(puppet_.link.get())) disobey(parcel->message);
      return puppet_.is_idle();
    };
    for (uint64_t seen = UINT64_MAX; std::exchange(seen, batches_) != batches_;) {
      if (turn_until(live_.loop, done, kPatience)) return true;
    }
    return false;
  }

  void disobey(const job::Message& message) {
    if (message.kind < Kind::evict || message.kind > Kind::give_back) return;
    batches_ += input_.empty() ? 0 : 1;
    if (input_.one_in(16)) control_->distrusts_clean_pages = input_.one_in(2);
    const uint64_t usual = input_.usually(static_cast<uint64_t>(job::Order::State::evicted));
    for (job::Order& order : control_->orders) order.state = static_cast<job::Order::State>(usual);
    while (input_.one_in(2)) {
      const auto shared = std::as_writable_bytes(std::span(control_, 1));
      const auto byte = static_cast<std::byte>(input_.number());
      shared[input_.below(offsetof(job::Control, buffer))] = byte;
    }
    if (!input_.one_in(32)) send_parcel(puppet_.link.get(), {.kind = Kind::done});
  }

  static const Files& files() {
    static const Files files;
    return files;
  }

  LiveNode& live_;
  Input& input_;
  Fd runner_ = connect();
  Puppet puppet_{live_.run_dir.path() / job::kSocketName};
  job::Token token_;
  uint64_t process_ = 0;
  job::Control* control_ = nullptr;
  uint64_t batches_ = 0;
};

}  // namespace

void run(Input& input) {
  LiveNode live;
  {
    HostileJob job(live, input);
    for (int stuck = 0; !input.empty() && stuck < 3;) stuck = job.step() ? 0 : stuck + 1;
  }
  PL_CHECK(turn_until(live.loop, [&] {
    return live.node.pager.counters().jobs_running == 0 && live.node.cache.memory.own() == 0;
  }));
}

}  // namespace pagelend::fuzz
