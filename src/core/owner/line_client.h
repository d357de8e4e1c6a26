#pragma once

#include <tsl/robin_map.h>

#include <bitset>
#include <deque>
#include <map>

#include "core/base/cipher.h"
#include "core/lender/messages.h"
#include "core/owner/links.h"
#include "core/owner/page_set.h"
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
    /// Whether that version is still the page's content.
    virtual bool is_current(PageIndex index, uint64_t version) const = 0;
  };

  LineClient(Context& context, Links& links, KnownMirrors& mirrors, OwnerCounters& counters);

  /// For a page that the lender has in that version. If it is not answering, its mirror is asked.
  /// If this is true, the receiver hears of the line later.
  bool ask(Source& source, const Peer& lender, uint64_t version, const LineRequest& request,
           const std::shared_ptr<LineReceiver>& receiver);
  void leave(Source& source);
  /// A source calls this before a page gets other content.
  void changing(PageIndex page) { last_change(page) = ++changes_; }

 private:
  struct Line {
    LineRequest request;
    uint64_t version;
    LineReceiver* receiver;
  };
  struct Batch {
    void open(Bytes payload, std::span<const uint8_t> missing);
    bool decrypt(const Line& line, Bytes encrypted) const;
    /// Its share of the window, which counts pages.
    size_t pages() const { return (lines.size() * kLineBytes + kPageBytes - 1) / kPageBytes; }

    /// Null once it has left.
    Source* source = nullptr;
    /// The source's.
    PageCipher* cipher = nullptr;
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
  /// When the next batch that is wanted soon may leave.
  Time next_turn_{};
  /// They spare nearly every line a second look at its page.
  uint64_t changes_ = 0;
  std::array<uint64_t, 512> last_changes_{};
  Ticket last_ticket_ = 0;
  Timer send_;
  Timer ask_again_;
};

}  // namespace pagelend
