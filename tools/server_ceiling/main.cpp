// How many uniformly random rows one server can send, beside memcached on the same cores. Clients
// speak each server's own protocol over loopback, with no agent, on the process's other cores.
#include <sched.h>

#include <CLI/CLI.hpp>
#include <future>

#include "../data_path/memcached.h"
#include "base/random.h"
#include "link/echo.h"
#include "net/connector.h"
#include "net/inbox.h"
#include "server_daemon/server_hosts.h"

namespace ff {
namespace {

constexpr RegionId kRegion = 1;
constexpr ShardId kShards = 32;
constexpr std::uint64_t kIncarnation = 1;

struct Options {
  int cores = 4;
  std::size_t clients = 8;
  std::size_t depth = 4;  // Messages that each client keeps on their way.
  std::size_t row_bytes = 128;
  std::size_t message_rows = 64;
  std::size_t table_mib = 512;
  double seconds = 0.3;
  bool skips_memcached = false;

  [[nodiscard]] std::uint32_t blocks() const { return (table_mib << 20) / kBlockBytes; }
  [[nodiscard]] std::size_t block_rows() const { return kBlockBytes / row_bytes; }
  [[nodiscard]] std::size_t rows() const { return blocks() * block_rows(); }
};

ShardId shard_of(std::uint32_t block) { return mix(block / kExtentBlocks) % kShards; }

// Threads and processes that are started meanwhile keep those cores.
template <typename Start>
void on_cores(const Options& options, bool servers, const Start& start) {
  cpu_set_t all{};
  sched_getaffinity(0, sizeof all, &all);
  cpu_set_t chosen = all;
  for (int core = 0, seen = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &all) && (seen++ < options.cores) != servers) CPU_CLR(core, &chosen);
  }
  check_system(sched_setaffinity(0, sizeof chosen, &chosen), "no core is left for the clients");
  start();
  sched_setaffinity(0, sizeof all, &all);
}

// Keeps messages on their way until it is told to stop, and returns how many were answered.
class Client {
 public:
  explicit Client(FileDescriptor socket) : socket_(std::move(socket)) {}
  virtual ~Client() = default;

  std::size_t run(std::size_t depth, Nanos end) {
    std::size_t asked = 0;
    for (std::size_t answered = 0; answered < asked || clock_now() < end; answered += receive()) {
      std::string requests;
      for (; asked < answered + depth && clock_now() < end; ++asked) add_request(requests);
      data_path::send_all(socket_, requests);
    }
    return asked;
  }

 protected:
  virtual void add_request(std::string& requests) = 0;
  // Returns how many answers that has completed.
  virtual std::size_t receive() = 0;

  std::size_t receive_into(std::span<std::byte> room) {
    const ssize_t bytes = recv(socket_.get(), room.data(), room.size(), 0);
    if (bytes == 0 || (bytes < 0 && errno != EAGAIN)) fail(FF_UNAVAILABLE, "the server hung up");
    return std::max<ssize_t>(bytes, 0);
  }

  FileDescriptor socket_;
  Random random_{static_cast<std::uint64_t>(clock_now())};
};

class MemcachedClient final : public Client {
 public:
  MemcachedClient(FileDescriptor socket, const Options& options)
      : Client(std::move(socket)),
        options_(options),
        answer_bytes_(options.message_rows *
                          (fmt::formatted_size("VALUE {:08x} 0 {}\r\n\r\n", 0, options.row_bytes) +
                           options.row_bytes) +
                      std::string_view("END\r\n").size()) {}

 private:
  void add_request(std::string& requests) override {
    requests += "get";
    for (std::size_t row = 0; row < options_.message_rows; ++row) {
      fmt::format_to(std::back_inserter(requests), " {:08x}", random_.below(options_.rows()));
    }
    requests += "\r\n";
  }
  std::size_t receive() override {
    const std::size_t bytes = partial_bytes_ + receive_into(buffer_);
    partial_bytes_ = bytes % answer_bytes_;
    return bytes / answer_bytes_;
  }

  const Options& options_;
  const std::size_t answer_bytes_;
  std::size_t partial_bytes_ = 0;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(256 << 10);
};

class LineClient final : public Client {
 public:
  LineClient(FileDescriptor socket, const Options& options, std::uint64_t session)
      : Client(std::move(socket)), options_(options), pieces_(options.message_rows) {
    gather_ = Gather{.session = session,
                     .map_epoch = 1,
                     .answer_bytes = static_cast<std::uint32_t>(pieces_.size() * options.row_bytes),
                     .urgency = Urgency::kBatch,
                     .parts = {{kRegion, session == 0 ? 1U : 0U, options.blocks(),
                                static_cast<std::uint32_t>(pieces_.size())}},
                     .pieces = as_payload(pieces_)};
  }

 private:
  void add_request(std::string& requests) override {
    for (RoutedPiece& piece : pieces_) {
      const auto block = static_cast<std::uint32_t>(random_.below(options_.blocks()));
      piece = {
          block,
          static_cast<std::uint16_t>(random_.below(options_.block_rows()) * options_.row_bytes),
          static_cast<std::uint16_t>(options_.row_bytes), shard_of(block)};
    }
    const Bytes payload = encode(gather_, head_);
    requests.append(head_).append(reinterpret_cast<const char*>(payload.data()), payload.size());
  }
  std::size_t receive() override {
    inbox_.received(receive_into(inbox_.room()));
    while (inbox_.scan()) {
      const Message message = decode(inbox_.take());
      if (const auto echo = answer_to_echo(message, clock_now())) {
        encode(*echo, head_);
        data_path::send_all(socket_, head_);
      } else {
        rows_ += std::get<Fragment>(message).range.pieces;
      }
    }
    inbox_.trim();
    return std::exchange(rows_, rows_ % pieces_.size()) / pieces_.size();
  }

  const Options& options_;
  std::vector<RoutedPiece> pieces_;
  Message gather_;
  std::string head_;
  net::Inbox inbox_;
  std::size_t rows_ = 0;
};

// A server's machine and threads as its daemon has them, with a table and no cluster.
class LoadedServer {
 public:
  explicit LoadedServer(const Options& options)
      : hosts_({.listen = address_,
                .incarnation = kIncarnation,
                .cpu = {.bulk_threads = options.cores - 1},
                .contended = HostOptions::Contended::kSending}),
        server_({.entry = {.incarnation = kIncarnation, .capacity_blocks = options.blocks()},
                 .link = {.gbps = 1000}},
                hosts_.main()) {
    const ClusterMap map{.epoch = 1,
                         .servers = {{.incarnation = kIncarnation, .up = true}},
                         .shards = std::vector(kShards, ShardConfig{.epoch = 1, .primary = 0})};
    hosts_.start(server_, /*write_threads=*/0);
    const Host::Guard guard(hosts_.main());
    server_.on_message(kAgent, Lane::kDemand, MapUpdate{std::make_shared<ClusterMap>(map)},
                       guard.now());
    session_ = server_.session_of(kAgent, guard.now());
    const std::vector<std::byte> data(kBlockBytes, std::byte{1});
    for (BlockKey key{kRegion, 0}; key.block < options.blocks(); ++key.block) {
      server_.restore(shard_of(key.block),
                      {.key = key, .version = {1, 1}, .crc = checksum(key, data), .data = data});
    }
  }
  ~LoadedServer() { hosts_.stop(); }
  LoadedServer(const LoadedServer&) = delete;
  LoadedServer& operator=(const LoadedServer&) = delete;

  [[nodiscard]] std::uint64_t session() const { return session_; }
  [[nodiscard]] FileDescriptor connect() const {
    std::promise<FileDescriptor> socket;
    net::Connector connector({}, {[&](LinkId link, net::LaneSockets sockets, auto /*urgency*/) {
                                    socket.set_value(std::move(sockets[0]));
                                    return link;
                                  },
                                  [&](LinkId /*link*/) { socket.set_value({}); }});
    connector.request(1, address_, kIncarnation, Urgency::kBatch);
    connector.start();
    FileDescriptor line = socket.get_future().get();
    connector.stop();
    return line;
  }

 private:
  static constexpr LinkId kAgent = 1 << 30;

  const std::string address_ = net::local_address(net::listen_on("127.0.0.1:0").get());
  ServerHosts hosts_;
  Server server_;
  std::uint64_t session_ = 0;
};

void load(const data_path::Memcached& memcached, const Options& options) {
  const FileDescriptor socket = memcached.connect();
  const std::string value(options.row_bytes, 'x');
  std::string requests;
  for (std::size_t row = 0; row < options.rows(); ++row) {
    requests += fmt::format("set {:08x} 0 0 {} noreply\r\n{}\r\n", row, value.size(), value);
    if (requests.size() > 1 << 20) data_path::send_all(socket, std::exchange(requests, {}));
  }
  std::array<char, 4> reply{};
  data_path::exchange(socket, requests + "mn\r\n", reply);
}

void measure(std::string_view name, const Options& options,
             const std::function<std::unique_ptr<Client>()>& connect) {
  std::vector<std::unique_ptr<Client>> clients(options.clients);
  std::ranges::generate(clients, connect);
  std::atomic<std::size_t> messages = 0;
  const Nanos start = clock_now();
  const Nanos end = start + static_cast<Nanos>(options.seconds * kSecond);
  on_cores(options, false, [&] {
    std::vector<std::jthread> threads;
    threads.reserve(clients.size());
    for (const auto& client : clients) {
      threads.emplace_back([&] { messages += client->run(options.depth, end); });
    }
  });
  const double rows_per_ns = static_cast<double>(messages * options.message_rows) /
                             static_cast<double>(clock_now() - start);
  fmt::print("{:<10} {:7.2f}M rows/s {:6.1f} Gb/s    ", name, rows_per_ns * 1e3,
             rows_per_ns * 8 * static_cast<double>(options.row_bytes));
}

void run(const Options& options) {
  std::optional<data_path::Memcached> memcached;
  std::optional<LoadedServer> server;
  on_cores(options, true, [&] {
    if (!options.skips_memcached) memcached.emplace(options.cores, 3 * (options.table_mib << 20));
    server.emplace(options);
  });
  if (memcached) load(*memcached, options);
  for (int turn = 0; turn <= 3; ++turn) {
    for (const std::uint64_t session : {std::uint64_t{0}, server->session()}) {
      measure(session == 0 ? "sealed" : "writable", options,
              [&] { return std::make_unique<LineClient>(server->connect(), options, session); });
    }
    if (memcached) {
      measure("memcached", options,
              [&] { return std::make_unique<MemcachedClient>(memcached->connect(), options); });
    }
    fmt::print("{}\n", turn == 0 ? "(cold)" : "");
  }
}

}  // namespace
}  // namespace ff

int main(int argc, char** argv) try {
  CLI::App app("Measures how many rows one server can send, beside memcached");
  ff::Options options;
  app.add_option("--cores", options.cores, "The server's")->check(CLI::PositiveNumber);
  app.add_option("--clients", options.clients)->check(CLI::PositiveNumber);
  app.add_option("--depth", options.depth, "Messages on their way")->check(CLI::PositiveNumber);
  app.add_option("--row-bytes", options.row_bytes)->check(CLI::Range(1, FF_BLOCK_SIZE));
  app.add_option("--message-rows", options.message_rows)->check(CLI::Range(1, 1024));
  app.add_option("--table-mib", options.table_mib)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Of each turn")->check(CLI::PositiveNumber);
  app.add_flag("--alone", options.skips_memcached, "Leave memcached out");
  CLI11_PARSE(app, argc, argv);
  ff::run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "server_ceiling: %s\n", error.what());
  return 1;
}
