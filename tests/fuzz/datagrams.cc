// A transport delivers a message only as a holder of the key sent it, and only once.
#include <map>
#include <set>

#include "fuzz/input.h"
#include "fuzz/surroundings.h"
#include "wire/udp_transport.h"

namespace pagelend::fuzz {
namespace {

using Datagram = std::vector<std::byte>;

struct Note {
  static constexpr uint8_t kType = 1;
  static constexpr bool kIsReply = false;
  uint32_t number = 0;
  std::string text;
  auto operator<=>(const Note&) const = default;
  static auto fields(auto& self) { return std::tie(self.number, self.text); }
};

class Wire {
 public:
  Wire() {
    receiver_.deliver_to(router_);
    router_.on<Note>([this](const Peer& from, const Note& note, Bytes) {
      PL_CHECK(from == sender_ && !undelivered_.extract(note).empty());
    });
  }

  void step(Input& input) {
    Datagram datagram = sent_.empty() || !input.one_in(4) ? fresh(input) : old(input);
    sent_.push_back(datagram);
    if (input.one_in(4)) datagram.resize(input.number(datagram.size()) % Link::kMaxDatagramBytes);
    while (!datagram.empty() && input.one_in(3)) {
      const auto flipped = input.any<std::byte>();
      datagram[input.below(datagram.size())] ^= flipped;
    }
    std::ranges::copy(datagram, socket_.prepare(datagram.size()).begin());
    socket_.send(receiver_.self().address, {});
    turn(loop_);
    turn(loop_);
  }

 private:
  Datagram old(Input& input) const { return sent_[input.below(sent_.size())]; }

  Datagram fresh(Input& input) {
    const Note note{static_cast<uint32_t>(sent_.size()), std::string(input.text(input.below(9)))};
    Datagram header;
    encode(Note::kType, header);
    // A header that ends between fields is an earlier release's, and a longer one a later one's.
    std::map<size_t, Note> meanings{{header.size(), {}}};
    encode(note.number, header);
    meanings[header.size()] = {note.number};
    encode(note.text, header);
    const size_t whole = header.size();
    meanings[whole] = note;
    if (input.one_in(4)) header.resize(input.below(20));
    const auto meant = meanings.find(std::min(header.size(), whole));
    const Datagram pages(input.number() % 40000);
    const Bytes payload = pages;
    const Outgoing message{.header = header, .payload = {&payload, 1}};
    const auto kind = static_cast<Envelope::Kind>(input.one_of({0, 0, 0, 1, 2, 3, 4, 5, 255}));
    const BootId to = input.one_in(8) ? input.any<BootId>() : receiver_.self().boot;
    const bool has_key = !input.one_in(8);
    const bool is_message = kind == Envelope::Kind::message || kind == Envelope::Kind::covered ||
                            kind == Envelope::Kind::fetch;
    if (has_key && is_message && to == receiver_.self().boot && meant != meanings.end()) {
      undelivered_.insert(meant->second);
    }
    Datagram datagram(Envelope::size_of(message));
    (has_key ? member_ : stranger_).wrap(kind, to, message, datagram);
    return datagram;
  }

  EventLoop loop_;
  WireCounters counters_;
  UdpSocket socket_{loop_, kAnyLoopbackPort, counters_, [](const Address&, MutableBytes) {}};
  Peer sender_{socket_.address(), {1, 1}};
  Envelope member_{sender_, {Key{}}, counters_};
  Envelope stranger_{sender_, {Key{std::byte{1}}}, counters_};
  UdpTransport receiver_{loop_, {kAnyLoopbackPort, {2, 2}}, {Key{}}, std::nullopt};
  Router router_{receiver_};
  std::vector<Datagram> sent_;
  std::multiset<Note> undelivered_;
};

}  // namespace

void run(Input& input) {
  Wire wire;
  while (!input.empty()) wire.step(input);
}

}  // namespace pagelend::fuzz
