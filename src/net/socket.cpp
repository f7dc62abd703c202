#include "net/socket.h"

#include <linux/pkt_sched.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/error.h"
#include "config/address.h"

namespace ff::net {
namespace {

constexpr Nanos kShortestSilenceNs = 4 * kSecond;
constexpr Nanos kLongestSilenceNs = 3600 * kSecond;
constexpr Nanos kProbesPerSilence = 4;

// Returns getaddrinfo's error.
int look_up(const std::string& address, int flags, std::vector<SocketAddress>& addresses) {
  const auto [host, port] =
      address == "127.0.0.1:0" ? Address{"127.0.0.1"} : Address::parse(address);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found);
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    const SocketAddress next{{reinterpret_cast<const char*>(each->ai_addr), each->ai_addrlen}};
    if (std::ranges::count(addresses, next) == 0) addresses.push_back(next);
  }
  return error;
}

const sockaddr* native(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(address.bytes.data());
}

void set_option(int socket, int level, int name, int value) {
  check_system(setsockopt(socket, level, name, &value, sizeof value), "setsockopt");
}

// BBR spaces a burst's packets out with timers, which halves throughput on a fast link. The link
// scheduler already paces. Reno is the one alternative that needs no privilege.
void avoid_bbr(int socket) {
  std::array<char, 16> name{};
  socklen_t length = name.size() - 1;
  getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &length);
  if (!std::string_view(name.data()).starts_with("bbr")) return;
  constexpr std::string_view kReno = "reno";
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
}

// Accepted sockets inherit these options from their listener.
FileDescriptor open_socket(const SocketAddress& address) {
  FileDescriptor result(
      socket(native(address)->sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  check_system(result.get(), "socket", errno == EAFNOSUPPORT ? FF_UNAVAILABLE : FF_INTERNAL);
  // On dialling sockets too, or one that borrowed a stopped daemon's port would block its restart.
  set_option(result.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(result.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  avoid_bbr(result.get());
  return result;
}

struct Endpoint {
  std::string host;
  std::string port;
};

Endpoint endpoint(int socket, decltype(getsockname) query) {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  check_system(query(socket, address, &length), "socket address");
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address, length, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), port.data()};
}

}  // namespace

std::vector<SocketAddress> resolve(const std::string& address) {
  std::vector<SocketAddress> addresses;
  if (const int error = look_up(address, 0, addresses)) {
    fail(FF_INVALID, "can't resolve '{}': {}", address, gai_strerror(error));
  }
  return addresses;
}

std::optional<SocketAddress> parse_numeric(const std::string& address) {
  std::vector<SocketAddress> addresses;
  if (look_up(address, AI_NUMERICHOST, addresses) != 0) return std::nullopt;
  return addresses.front();
}

FileDescriptor listen_on(const std::string& address) {
  const std::vector<SocketAddress> addresses = resolve(address);
  const std::string what = "can't listen on " + address;
  for (auto each = addresses.begin();; ++each) {
    FileDescriptor listener = open_socket(*each);
    const int outcome = bind(listener.get(), native(*each), each->bytes.size());
    if (outcome < 0 && errno == EADDRNOTAVAIL && each + 1 != addresses.end()) continue;
    check_system(outcome, what, FF_UNAVAILABLE);
    check_system(listen(listener.get(), SOMAXCONN), what, FF_UNAVAILABLE);
    return listener;
  }
}

FileDescriptor dial(const SocketAddress& address) {
  FileDescriptor result = open_socket(address);
  const int outcome = connect(result.get(), native(address), address.bytes.size());
  if (errno != EINPROGRESS) check_system(outcome, "connect", FF_UNAVAILABLE);
  return result;
}

FileDescriptor accept_from(int listener) {
  const int accepted = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (errno != EAGAIN && errno != ECONNABORTED) check_system(accepted, "accept");
  return FileDescriptor(accepted);
}

bool is_remote(int socket) {
  try {
    return endpoint(socket, getsockname).host != endpoint(socket, getpeername).host;
  } catch (const Error&) {
    return false;  // It has been reset, which its reader will see.
  }
}

std::size_t segment_bytes(int socket) {
  int bytes = 0;
  socklen_t length = sizeof bytes;
  return getsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &bytes, &length) == 0 ? bytes : 0;
}

void limit_silence(int socket, Nanos lease_ns, bool even_when_idle) {
  const Nanos silence_ns = std::clamp(2 * lease_ns, kShortestSilenceNs, kLongestSilenceNs);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(silence_ns / kMillisecond));
  if (!even_when_idle) return;
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  const auto gap_s = static_cast<int>(silence_ns / kProbesPerSilence / kSecond);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, gap_s);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, gap_s);
}

std::string local_address(int socket) {
  const Endpoint local = endpoint(socket, getsockname);
  return local.host + ":" + local.port;
}

// Only one of the first two applies to the socket's family, and nothing depends on any of them.
void mark_as_bulk(int socket) {
  constexpr int kHighThroughput = IPTOS_DSCP_AF11;
  constexpr int kPriority = TC_PRIO_BULK;
  setsockopt(socket, IPPROTO_IP, IP_TOS, &kHighThroughput, sizeof kHighThroughput);
  setsockopt(socket, IPPROTO_IPV6, IPV6_TCLASS, &kHighThroughput, sizeof kHighThroughput);
  setsockopt(socket, SOL_SOCKET, SO_PRIORITY, &kPriority, sizeof kPriority);
}

void raise_descriptor_limit() {
  rlimit limit{};
  check_system(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

}  // namespace ff::net
