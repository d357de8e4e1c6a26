// pagelend-monitor: serves a cluster's live page and its metrics. `pagelend monitor` runs it.

#include <fmt/core.h>
#include <httplib.h>

#include <mutex>
#include <thread>

#include "cli/decimal.h"
#include "cli/monitor_options.h"
#include "monitor/history.h"
#include "status/metrics.h"

namespace pagelend {
namespace {

constexpr Duration kPollInterval = 2s;
constexpr const char* kLivePage =
#include "live_page.inc"
    ;

/// Polls the cluster at its own pace, so that no number of HTTP clients adds load to the nodes.
class Poller {
 public:
  explicit Poller(StatusSource source) : source_(std::move(source)) {
    history_.add(source_(), Time::clock::now());
    thread_ = std::jthread([this](const std::stop_token& stop) {
      for (Time next = Time::clock::now(); !stop.stop_requested(); poll()) {
        next = std::max(next + kPollInterval, Time::clock::now());
        std::this_thread::sleep_until(next);
      }
    });
  }

  /// An HTTP handler that renders the history. It fails rather than give figures that are stale.
  httplib::Server::Handler serving(const char* type, std::string (*render)(const History&)) {
    return [this, type, render](const httplib::Request&, httplib::Response& response) {
      const std::scoped_lock lock(mutex_);
      response.status = error_.empty() ? 200 : 503;
      send(response, error_.empty() ? render(history_) : error_,
           error_.empty() ? type : "text/plain");
    };
  }

 private:
  /// As a stream, which the library does not compress: its Brotli takes seconds for 800 nodes.
  static void send(httplib::Response& response, std::string text, const char* type) {
    const size_t size = text.size();
    response.set_content_provider(
        size, type,
        [text = std::move(text)](size_t offset, size_t length, httplib::DataSink& sink) {
          const std::string_view part =
              std::string_view(text).substr(std::min(offset, text.size()), length);
          return !part.empty() && sink.write(part.data(), part.size());
        });
  }

  void poll() {
    try {
      const Time now = Time::clock::now();
      Json status = source_();
      const std::scoped_lock lock(mutex_);
      history_.add(std::move(status), now);
      error_.clear();
    } catch (const std::exception& error) {
      const std::scoped_lock lock(mutex_);
      error_ = error.what();
    }
  }

  StatusSource source_;
  std::mutex mutex_;
  History history_;
  std::string error_;
  std::jthread thread_;
};

void serve(const MonitorOptions& options) {
  const auto& [cluster, address, port] = options;
  Poller poller(cluster.status_source());
  httplib::Server server;
  server.set_payload_max_length(0);
  // The library's default, SO_REUSEPORT, would let a second monitor share the port unnoticed.
  server.set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server.set_default_headers({{"Cache-Control", "no-store"},
                              {"X-Content-Type-Options", "nosniff"},
                              {"Content-Security-Policy",
                               "default-src 'none'; connect-src 'self'; img-src data:; style-src "
                               "'unsafe-inline'; script-src 'unsafe-inline'"}});
  server.Get("/", poller.serving("text/html; charset=utf-8",
                                 [](const History&) { return std::string(kLivePage); }));
  server.Get("/live.json", poller.serving("application/json", [](const History& history) {
    return to_text(history.for_page());
  }));
  server.Get("/metrics", poller.serving("text/plain; version=0.0.4", [](const History& history) {
    return metrics_text(history.latest());
  }));

  const int bound = port == 0 ? server.bind_to_any_port(address)
                              : (server.bind_to_port(address, port) ? port : -1);
  if (bound < 0) {
    throw std::runtime_error(
        fmt::format("cannot listen on {}:{}: choose another --address or --port", address, port));
  }
  fmt::print("http://{}:{}/\n", address, bound);
  (void)std::fflush(stdout);
  server.listen_after_bind();
}

}  // namespace
}  // namespace pagelend

int main(int argc, char** argv) {
  try {
    CLI::App app("Serves a pagelend cluster's live page and its metrics.");
    pagelend::MonitorOptions options;
    options.add_options(app);
    pagelend::read_integers_as_decimal(app);
    CLI11_PARSE(app, argc, argv);
    options.address = pagelend::without_leading_zeros(options.address);
    pagelend::serve(options);
    return 0;
  } catch (const std::exception& error) {
    (void)std::fprintf(stderr, "pagelend: %s\n", error.what());
    return 1;
  }
}
