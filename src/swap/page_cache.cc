#include "swap/page_cache.h"

#include <map>

#include "core/owner/backing.h"
#include "os/unix_socket.h"
#include "swap/page_link.h"

namespace pagelend::swap {

using Kind = PageMessage::Kind;

class PageCache::Session : Backing {
 public:
  Session(PageCache& cache, Fd socket)
      : loop_(cache.loop_),
        memory_(cache.memory_),
        link_(
            loop_, std::move(socket),
            [this](const PageMessage& message, Bytes page) { receive(message, page); },
            [&cache] { cache.session_.reset(); }),
        set_(cache.owner_.open(*this)) {}
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  // A backing store answers its reads even when it has gone.
  ~Session() override {
    set_.reset();
    for (auto& [ticket, read] : reads_) read.done(std::move(read.pages));
  }

  size_t lent_pages() const { return set_->lent_pages(); }

 private:
  struct Read {
    std::vector<PageRead> pages;
    ReadDone done;
    size_t answered = 0;
  };

  void receive(const PageMessage& message, Bytes page) {
    if (message.kind == Kind::stored) stored(message, page);
    if (message.kind == Kind::forget) set_->forget(message.index);
    if (message.kind == Kind::fetch) fetch(message);
    if (message.kind == Kind::page_read) page_read(message.number, page);
    if (message.kind == Kind::ping) link_.send(message);
  }

  // Waiting for memory would hold up the fetches behind, so a page without room stays on disk only.
  void stored(const PageMessage& message, Bytes page) {
    set_->forget(message.index);
    if (page.empty() || memory_.room() == 0) {
      return set_->on_disk(message.index, static_cast<PageIndex>(message.number));
    }
    set_->evicted(message.index, memory_.copy_to_frame(page), 0);
  }

  void fetch(const PageMessage& request) {
    const auto urgency = static_cast<Urgency>(request.detail);
    if (urgency == Urgency::fault) loop_.polling().faulted(loop_.timers().now());
    set_->fetch(request.index, urgency, [this, request](const Fetched& fetched) {
      const Frame page = fetched.bytes.empty() ? Frame() : memory_.copy_to_frame(fetched.bytes);
      link_.send(
          {Kind::fetched, static_cast<uint8_t>(fetched.outcome), 0, request.index, request.number},
          page);
      // The kernel drops a clean page without a word, so each counts as evicted again at once.
      if (page) set_->evicted(request.index, page, 0);
    });
  }

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    const uint64_t ticket = ++last_ticket_;
    for (const PageRead& page : pages) link_.send({.kind = Kind::read_page, .index = page.index});
    const uint8_t urgent = precedence && precedence->urgent ? 1 : 0;
    link_.send({.kind = Kind::read, .detail = urgent, .number = ticket});
    reads_.emplace(ticket, Read{std::move(pages), std::move(done)});
  }

  void page_read(uint64_t ticket, Bytes bytes) {
    Read& read = reads_.at(ticket);
    PageRead& page = read.pages.at(read.answered);
    page.intact = !bytes.empty();
    std::copy(bytes.begin(), bytes.end(), page.frame.bytes().begin());
    if (++read.answered < read.pages.size()) return;
    Read whole = std::move(reads_.extract(ticket).mapped());
    whole.done(std::move(whole.pages));
  }

  EventLoop& loop_;
  Memory& memory_;
  PageLink link_;
  std::map<uint64_t, Read> reads_;
  uint64_t last_ticket_ = 0;
  std::unique_ptr<PrivateSet> set_;
};

PageCache::PageCache(EventLoop& loop, Memory& memory, SetOpener& owner,
                     std::filesystem::path socket)
    : loop_(loop),
      memory_(memory),
      owner_(owner),
      socket_(std::move(socket)),
      listener_(listen_unix(socket_, 0600)),
      watch_(loop, listener_.get(), EPOLLIN, [this](uint32_t) { accept_server(); }),
      accept_again_(loop.timers(), [this] { watch_.set_events(EPOLLIN); }) {}

PageCache::~PageCache() { unlink(socket_.c_str()); }

void PageCache::accept_server() {
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) {
    // Without a free descriptor the listener stays ready, and the loop would spin.
    watch_.set_events(0);
    return accept_again_.start_in(1s);
  }
  if (peer_of(socket.get()).uid != geteuid()) return;
  session_ = std::make_unique<Session>(*this, std::move(socket));
}

size_t PageCache::lent_pages() const { return session_ ? session_->lent_pages() : 0; }

}  // namespace pagelend::swap
