#include "net/knock.h"

#include <poll.h>
#include <sys/socket.h>

#include "base/error.h"
#include "net/handshake.h"
#include "net/socket.h"

namespace ff::net {
namespace {

bool becomes(const FileDescriptor& socket, short event) {
  constexpr int kPatienceMs = 2000;
  pollfd wanted{socket.get(), event, 0};
  return TEMP_FAILURE_RETRY(poll(&wanted, 1, kPatienceMs)) > 0;
}

bool may_listen_at(const SocketAddress& address, const ServerEntry& server,
                   std::string_view secret) {
  try {
    const FileDescriptor socket = dial(address);
    if (!becomes(socket, POLLOUT)) return false;
    const bool has_spoken = becomes(socket, POLLIN);
    if (!has_spoken) {
      // The port may have gone to a program that waits to be spoken to.
      constexpr std::string_view kNonsense = "?\r\n\r\n";
      send(socket.get(), kNonsense.data(), kNonsense.size(), MSG_NOSIGNAL);
      if (!becomes(socket, POLLIN)) return true;
    }
    Greeting greeting;
    if (recv(socket.get(), &greeting, sizeof greeting, 0) <= 0) return false;
    const Hello hello = make_hello(random_nonce(), Lane::kDemand, "a successor", server.address,
                                   server.incarnation);
    const Hello answer = answer_greeting(secret, greeting, hello, 0).value_or(hello);
    if (!has_spoken) return true;
    send(socket.get(), &answer, sizeof answer, MSG_NOSIGNAL);
    Proof proof{};
    return !becomes(socket, POLLIN) || recv(socket.get(), &proof, sizeof proof, 0) > 0;
  } catch (const Error& error) {
    return error.status() == FF_INTERNAL;  // No socket could be had, so nobody was asked.
  }
}

}  // namespace

bool may_be_running(const ServerEntry& server, std::string_view secret) {
  try {
    return std::ranges::any_of(resolve(server.address), [&](const SocketAddress& address) {
      return may_listen_at(address, server, secret);
    });
  } catch (const Error&) {
    return false;
  }
}

}  // namespace ff::net
