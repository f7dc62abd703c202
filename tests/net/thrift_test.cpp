// What a host leaves undone, to save packets and processor time.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "net/socket.h"
#include "protocol/machine.h"

namespace ff::net {
namespace {

int tcp_option_at(const Timing& timing, int name) {
  const FileDescriptor socket = listen_on("127.0.0.1:0");
  limit_silence(socket.get(), timing.lease_ns, true);
  int value = 0;
  socklen_t length = sizeof value;
  getsockopt(socket.get(), IPPROTO_TCP, name, &value, &length);
  return value;
}

TEST(Socket, IsNotProbedBetweenRenewalsOfALongLease) {
  EXPECT_EQ(tcp_option_at({}, TCP_USER_TIMEOUT), 4000);
  EXPECT_EQ(tcp_option_at({}, TCP_KEEPIDLE), 1);
  const Timing slow = Timing().slowed(20);
  EXPECT_GT(tcp_option_at(slow, TCP_KEEPIDLE) * kSecond, slow.lease_ns / 4);
}

}  // namespace
}  // namespace ff::net
