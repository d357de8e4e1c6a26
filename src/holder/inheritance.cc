#include "holder/inheritance.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/unix_socket.h"
#include "holder/closing.h"
#include "holder/handover.h"

namespace pagelend::holder {
namespace {

/// A holder answers within milliseconds, unless it has been stopped.
constexpr long kReceiveSeconds = 10;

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
  std::vector<int> all(descriptors_.size());
  std::ranges::transform(descriptors_, all.begin(), &Fd::release);
  if (!all.empty()) close_all(std::move(all));
}

// A holder that has no jobs exits without a word.
void Inheritance::receive() {
  if (peer_of(socket_.get()).uid != geteuid()) throw std::runtime_error("it was another user's");
  wait_up_to(socket_.get(), kReceiveSeconds);
  Handover message;
  std::vector<Fd> files;
  if (!receive_descriptors(socket_.get(), message, files)) return;
  if (message.format != kept::kFormat) {
    throw std::runtime_error(fmt::format("their records have format {}", message.format));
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
      descriptors_.push_back(std::move(files[i]));
    }
  }
  estate_.emplace(records_->bytes(), frames_->bytes(), std::move(numbers));
}

}  // namespace pagelend::holder
