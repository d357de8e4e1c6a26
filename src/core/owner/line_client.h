#pragma once

#include <tsl/robin_map.h>

#include <bitset>
#include <deque>
#include <map>

#include "core/base/cipher.h"
#include "core/lender/messages.h"
#include "core/owner/line_batches.h"
#include "core/owner/links.h"
#include "core/owner/window.h"
#include "core/replicas/known_mirrors.h"

namespace pagelend {

/// Asks lenders for lines, a message's worth at a time, and checks what they send. A line has no
/// state of its own beyond its place in a batch, and never comes from the disk: whoever cannot get
/// one fetches its page.
class LineClient {
 public:
  /// A set whose lines are fetched. It calls `leave` before it is destroyed.
  class Source {
   public:
    virtual ~Source() = default;
    virtual const SetId& set_id() const = 0;
    virtual PageCipher& cipher() = 0;
    /// The same, for another thread to keep. By default it is the node's, which outlives those.
    virtual std::shared_ptr<PageCipher> shared_cipher() {
      return {std::shared_ptr<void>(), &cipher()};
    }
    /// Whether that version is still the page's content.
    virtual bool is_current(PageIndex index, uint64_t version) const = 0;
  };

  /// A lender has sent these lines to a thread that asks by itself.
  struct Answer {
    Peer lender;
    size_t lines = 0;
    Duration round_trip{};
  };
  /// The link carries these in about 15 ms. Later lines would come after their thread needs them.
  static constexpr size_t kMaxClosedBatches = 512;

  LineClient(Context& context, Links& links, KnownMirrors& mirrors, OwnerCounters& counters);

  /// For a page that the lender has in that version. If it is not answering, its mirror is asked.
  /// If this is true, the receiver hears of the line later.
  bool ask(Source& source, const Peer& lender, uint64_t version, const LineRequest& request,
           const std::shared_ptr<LineReceiver>& receiver);
  void leave(Source& source);
  /// A source calls this before a page gets other content.
  void changing(PageIndex page) { last_change(page) = ++changes_; }

  void heard_of(const Answer& answer);
  /// How many lines such a thread may have on their way that nobody waits for, and from when.
  size_t room() const { return window_.room() * (kPageBytes / kLineBytes); }
  Time opens_at() const { return links_.inward.open_at(); }

 private:
  struct Line {
    LineRequest request;
    uint64_t version;
    LineReceiver* receiver;
  };
  struct Batch {
    void open(Bytes payload, std::span<const uint8_t> missing);
    size_t pages() const { return pages_of(lines.size()); }

    /// Null once it has left.
    Source* source = nullptr;
    std::shared_ptr<PageCipher> cipher;
    SetId set;
    Mirror target;
    /// `changes_` when it began.
    uint64_t changes = 0;
    /// It keeps those of its lines.
    std::vector<std::shared_ptr<LineReceiver>> receivers;
    std::vector<Line> lines;
    std::bitset<FetchLines::kMaxLines> passed;
    std::bitset<FetchLines::kMaxLines> notable;
    /// That of its most urgent line.
    Urgency urgency = Urgency::guess;
    uint8_t tries = 0;
    /// When it may leave although it is not full.
    Time due{};
    Time sent{};
  };

  /// Their share of the window, which counts pages.
  static size_t pages_of(size_t lines) {
    return (lines * kLineBytes + kPageBytes - 1) / kPageBytes;
  }
  uint64_t& last_change(PageIndex page) { return last_changes_.at(page % last_changes_.size()); }
  /// Null if the target is not answering.
  Batch* batch_for(Source& source, const Mirror& target);
  void hasten(Batch& batch, Urgency urgency);
  void close(Batch& batch);
  void send_ready();
  void start(Batch batch);
  void transmit(Ticket ticket, Batch& batch);
  void ask_again();
  void receive(const Peer& from, const FetchedLines& reply, Bytes payload);
  void finish(Ticket ticket);
  void deliver(const Batch& batch);

  Context& context_;
  Links& links_;
  KnownMirrors& mirrors_;
  OwnerCounters& counters_;
  Window window_{links_.inward};
  /// Batches that still take lines, by a hash of where they go, those that wait for their turn, and
  /// those that have been sent.
  tsl::robin_map<uint64_t, Batch, Hash> open_;
  std::deque<Batch> closed_;
  std::map<Ticket, Batch> sent_;
  LinePace pace_;
  /// They spare nearly every line a second look at its page.
  uint64_t changes_ = 0;
  std::array<uint64_t, 512> last_changes_{};
  Ticket last_ticket_ = 0;
  Timer send_;
  Timer ask_again_;
};

}  // namespace pagelend
