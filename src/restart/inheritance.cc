#include "restart/inheritance.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "os/unix_socket.h"
#include "restart/closing.h"
#include "restart/handover.h"

namespace pagelend::holder {
namespace {

/// A holder answers within milliseconds, unless it has been stopped.
constexpr long kReceiveSeconds = 10;
/// Only a file whose server hangs takes longer to close.
constexpr Duration kClosingPatience = 1s;

bool may_have_server(int descriptor) {
  std::error_code unknown;
  const std::string name =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), unknown);
  return unknown || (name.starts_with('/') && fcntl(descriptor, F_GET_SEALS) < 0);
}

}  // namespace

Inheritance::Inheritance(const std::filesystem::path& run_dir) {
  try {
    socket_ = connect_unix(run_dir / kSocketName, SOCK_SEQPACKET);
  } catch (const std::system_error&) {
    return;
  }
  try {
    receive();
  } catch (const std::runtime_error& error) {
    spdlog::error("the last daemon's jobs cannot be taken over: {}", error.what());
  }
}

Inheritance::~Inheritance() {
  std::vector<int> all;
  all.reserve(descriptors_.size());
  for (auto& [number, descriptor] : descriptors_) all.push_back(descriptor.release());
  if (!all.empty()) close_all(std::move(all));
}

// The holder has them too, so only a file's server can make closing one wait.
void Inheritance::let_go_of(kept::Id job) {
  std::vector<int> files;
  for (const int earlier : of_job_[job]) {
    const int number = estate_.value().take_descriptor(earlier);
    if (!descriptors_.contains(number)) continue;
    may_have_server(number) ? files.push_back(number) : void(descriptors_.erase(number));
  }
  if (files.empty()) return;
  std::packaged_task closing([files] { close_all(files); });
  const std::future<void> closed = closing.get_future();
  try {
    std::thread(std::move(closing)).detach();
  } catch (const std::system_error&) {
    return;
  }
  for (const int number : files) descriptors_.extract(number).mapped().release();
  closing_hangs_ = closing_hangs_ || closed.wait_for(kClosingPatience) != std::future_status::ready;
}

// A holder that has no jobs exits without a word.
void Inheritance::receive() {
  if (peer_of(socket_.get()).uid != geteuid()) throw std::runtime_error("it was another user's");
  wait_up_to(socket_.get(), kReceiveSeconds);
  Handover message;
  std::vector<Fd> files;
  if (!receive_descriptors(socket_.get(), message, files)) return;
  if (message.format != kept::kFormat) {
    throw std::domain_error(fmt::format(
        "jobs of another release are waiting on this node, and this one cannot take them over: "
        "their records have format {}, not {}. Start that release's daemon again within "
        "restart_wait, and upgrade when they have finished",
        message.format, kept::kFormat));
  }
  records_.emplace(files.at(0).get());
  frames_.emplace(files.at(1).get());
  std::map<int, int> numbers;
  while (!files.empty()) {
    if (!receive_descriptors(socket_.get(), message, files)) {
      throw std::runtime_error("not all of their descriptors have arrived");
    }
    for (size_t i = 0; i < files.size(); ++i) {
      numbers[message.numbers[i]] = files[i].get();
      descriptors_.emplace(numbers[message.numbers[i]], std::move(files[i]));
    }
  }
  estate_.emplace(records_->bytes(), frames_->bytes(), std::move(numbers));
  for (const auto& [earlier, owners] : estate_->named_descriptors()) {
    if (owners.size() == 1) of_job_[*owners.begin()].push_back(earlier);
  }
}

}  // namespace pagelend::holder
