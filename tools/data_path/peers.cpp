// What fairfetch is compared with: a bare TCP ping-pong, and memcached. Their clients spin.
#include <algorithm>
#include <random>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "measure.h"
#include "memcached.h"
#include "net/socket.h"

namespace ff::data_path {
namespace {

class MemcachedClient {
 public:
  MemcachedClient(const Memcached& server, std::size_t seed)
      : socket_(server.connect()), random_(seed + 1) {}

  void load() {
    std::string reply(sizeof "STORED\r\n" - 1, '\0');
    for (std::size_t key = 0; key < kRegionBlocks; ++key) {
      exchange(socket_,
               fmt::format("set {:06} 0 0 {}\r\n{:{}}\r\n", key, kBlockBytes, "", kBlockBytes),
               reply);
    }
  }
  std::size_t get(std::size_t count) {
    constexpr std::size_t kValueBytes = sizeof "VALUE 000000 0 4096\r\n\r\n" - 1 + kBlockBytes;
    request_ = "get";
    for (std::size_t i = 0; i < count; ++i) {
      fmt::format_to(std::back_inserter(request_), " {:06}", random_() % kRegionBlocks);
    }
    reply_.resize(count * kValueBytes + sizeof "END\r\n" - 1);
    exchange(socket_, request_ += "\r\n", reply_);
    if (!reply_.ends_with("END\r\n")) fail(FF_INTERNAL, "memcached sent an unexpected reply");
    return count;
  }

 private:
  FileDescriptor socket_;
  std::minstd_rand random_;
  std::string request_;
  std::string reply_;
};

}  // namespace

void measure_bare_tcp(const Settings& settings) {
  constexpr std::size_t kRequestBytes = 40;
  const FileDescriptor listener = net::listen_on("127.0.0.1:0");
  const std::jthread server([&] {
    FileDescriptor socket;
    while (socket.get() < 0) socket = net::accept_from(listener.get());
    std::string request(kRequestBytes, '\0');
    const std::string block(kBlockBytes, 'b');
    while (receive_all(socket, request)) send_all(socket, block);
  });
  const FileDescriptor socket = net::dial(net::local_address(listener.get()));
  const std::string request(kRequestBytes, 'r');
  std::string block(kBlockBytes, '\0');
  report_latency("bare TCP: round trip",
                 time_each(settings, [&] { exchange(socket, request, block); }));
}

void measure_memcached(const Settings& settings) {
  constexpr std::size_t kClients = 4;
  const Memcached server;
  std::vector<MemcachedClient> clients;
  clients.reserve(kClients);
  for (std::size_t i = 0; i < kClients; ++i) clients.emplace_back(server, i);
  clients[0].load();
  report_latency("memcached: get", time_each(settings, [&] { clients[0].get(1); }));
  for (const std::size_t batch : {1, 64}) {
    const Throughput got = run_threads(settings, kClients, {server.pid()},
                                       [&](std::size_t i) { return clients[i].get(batch); });
    report(fmt::format("memcached: gets of {}, for each core", batch),
           got.per_second / got.cores[0] / 1000, "k blocks/s");
  }
}

}  // namespace ff::data_path
