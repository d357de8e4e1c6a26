#include "os/client_socket.h"

#include <gtest/gtest.h>

#include <thread>

#include "os/event_loop.h"

namespace pagelend {
namespace {

// A client that dies with an unread answer makes one read fail, whichever comes next.
TEST(ClientSocket, GivesNoMessageTwiceIfItsClientDies) {
  EventLoop loop;
  const auto closer = std::make_shared<Closer>(loop.timers());
  for (int round = 0; round < 500; ++round) {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()), 0);
    ClientSocket socket(Fd{ends[0]}, closer);
    send(ends[0], "", 1, 0);
    for (char number = 1; number < 100; ++number) send(ends[1], &number, 1, 0);
    const std::jthread death(close, ends[1]);
    std::array<std::byte, 1> message{};
    for (int number = 1; socket.receive(message) > 0; ++number)
      ASSERT_EQ(std::to_integer<int>(message[0]), number);
  }
}

}  // namespace
}  // namespace pagelend
