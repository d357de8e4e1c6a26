#include "admin/client.h"

#include <list>
#include <optional>

#include "os/descriptor_limit.h"
#include "os/event_loop.h"
#include "os/unix_socket.h"

namespace pagelend {
namespace {

/// One request on its way, and its answer.
class Call {
 public:
  Call(EventLoop& loop, const AdminRequest& request, AdminAnswer& answer, size_t& open)
      : loop_(loop),
        answer_(answer),
        open_(open),
        socket_(connect_unix(request.run_dir / kAdminSocket)) {
    Json message = request.arguments;
    message["verb"] = request.verb;
    unsent_ = to_text(message) + '\n';
    answer_.error = fmt::format("the node at {} does not answer", request.run_dir.native());
    watch_.emplace(loop, socket_.get(), EPOLLIN | EPOLLOUT, [this](uint32_t events) {
      if ((events & EPOLLOUT) != 0 && !unsent_.empty()) transmit();
      if ((events & ~uint32_t{EPOLLOUT}) != 0) receive();
    });
    ++open_;
    transmit();
  }

 private:
  void transmit() {
    const ssize_t sent = send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
    if (sent > 0) unsent_.erase(0, sent);
    if (unsent_.empty()) watch_->set_events(EPOLLIN);
  }

  void receive() {
    std::array<char, 16384> buffer{};
    const ssize_t size = read(socket_.get(), buffer.data(), buffer.size());
    if (size > 0) {
      received_.append(buffer.data(), size);
      return;
    }
    if (size < 0 && errno == EAGAIN) return;
    Json reply = Json::parse(received_, nullptr, false);
    if (reply.is_object()) answer_ = {true, reply.value("error", ""), std::move(reply["result"])};
    watch_.reset();
    if (--open_ == 0) loop_.stop();
  }

  EventLoop& loop_;
  AdminAnswer& answer_;
  size_t& open_;
  Fd socket_;
  std::string unsent_;
  std::string received_;
  std::optional<Watch> watch_;
};

}  // namespace

std::vector<AdminAnswer> admin_call_all(const std::vector<AdminRequest>& requests,
                                        Duration timeout) {
  // `pagelend run` asks one node, and its command inherits the limit.
  if (requests.size() > 1) raise_descriptor_limit();
  EventLoop loop;
  Timer deadline(loop.timers(), [&] { loop.stop(); });
  deadline.start_at(loop.refresh_time() + timeout);

  std::vector<AdminAnswer> answers(requests.size());
  std::list<Call> calls;
  size_t open = 0;
  for (size_t i = 0; i < requests.size(); ++i) {
    try {
      calls.emplace_back(loop, requests[i], answers[i], open);
    } catch (const std::system_error& error) {
      const bool down = error.code().value() == ENOENT || error.code().value() == ECONNREFUSED;
      answers[i].error = down
                             ? fmt::format("no node is running at {}", requests[i].run_dir.native())
                             : error.what();
    }
  }
  if (open > 0) loop.run();
  return answers;
}

Json admin_call(const std::filesystem::path& run_dir, const std::string& verb,
                const Json& arguments, Duration timeout) {
  AdminAnswer answer = admin_call_all({{run_dir, verb, arguments}}, timeout).front();
  if (!answer.error.empty()) throw std::runtime_error(answer.error);
  return std::move(answer.result);
}

}  // namespace pagelend
