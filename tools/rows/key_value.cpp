// memcached and Redis, with one value for each row.
#include <list>

#include "base/parallel.h"
#include "data_path/memcached.h"
#include "peer_reader.h"

namespace ff::rows {
namespace {

using data_path::exchange;

constexpr std::size_t kKeyBytes = 6;
constexpr std::size_t kLoadedAtOnce = 1024;

void append_key(std::uint64_t id, std::string& text) {
  std::array<char, kKeyBytes> key{};
  for (char& letter : key) letter = static_cast<char>('0' + std::exchange(id, id / 64) % 64);
  text.append(key.data(), key.size());
}

void append_row(const Shape& shape, std::uint64_t id, std::string& text) {
  text.resize(text.size() + shape.row_bytes);
  shape.fill(id, reinterpret_cast<std::byte*>(&text[text.size() - shape.row_bytes]));
  text += "\r\n";
}

// Calls load(connection, ids) until each has had the ids that leave its index as their remainder.
template <typename Load>
void load_all(const Shape& shape, const std::vector<FileDescriptor>& sockets, Load load) {
  parallel_for(sockets.size(), sockets.size(), [&](std::size_t server) {
    std::vector<std::uint64_t> ids;
    for (std::uint64_t id = server; id < shape.rows; id += sockets.size()) {
      ids.push_back(id);
      if (ids.size() < kLoadedAtOnce && id + sockets.size() < shape.rows) continue;
      load(sockets[server], ids);
      ids.clear();
    }
  });
}

// It gets two threads for each server, since a fairfetch server has at least as many.
class Memcached final : public Store, Dialect {
 public:
  explicit Memcached(const Shape& shape)
      : shape_(shape),
        head_bytes_(kKeyBytes + fmt::formatted_size("VALUE  0 {}\r\n", shape.row_bytes)),
        process_(2 * shape.servers, 2 * shape.rows * (shape.row_bytes + 64)) {
    const std::string head = fmt::format(" 0 0 {} noreply\r\n", shape.row_bytes);
    load_all(shape, connect(), [&](const FileDescriptor& socket, Ids ids) {
      std::string request;
      for (const std::uint64_t id : ids) {
        append_key(id, request += "set ");
        append_row(shape, id, request += head);
      }
      std::array<char, sizeof "MN\r\n" - 1> reply{};
      exchange(socket, request += "mn\r\n", reply);
    });
  }

  std::unique_ptr<Reader> open(std::size_t cache_bytes) override {
    return make_peer_reader(shape_, cache_bytes, *this, connect());
  }
  [[nodiscard]] std::vector<pid_t> processes() const override { return {process_.pid()}; }

 private:
  // It gives each connection to the next thread.
  [[nodiscard]] std::vector<FileDescriptor> connect() const {
    std::vector<FileDescriptor> sockets(shape_.servers);
    for (FileDescriptor& socket : sockets) socket = process_.connect();
    return sockets;
  }

  Framing append_request(Ids ids, std::string& request) const override {
    request += "get";
    for (const std::uint64_t id : ids) append_key(id, request += ' ');
    request += "\r\n";
    return {.before = head_bytes_, .after = 2, .last = sizeof "END\r\n" - 1};
  }

  Shape shape_;
  std::size_t head_bytes_;
  data_path::Memcached process_;
};

// A process for each server, with the keys divided by the client.
class Redis final : public Store, Dialect {
 public:
  explicit Redis(const Shape& shape)
      : shape_(shape), row_head_(fmt::format("${}\r\n", shape.row_bytes)) {
    while (processes_.size() < shape.servers) processes_.emplace_back();
    load_all(shape, connect(), [&](const FileDescriptor& socket, Ids ids) {
      std::string request = fmt::format("*{}\r\n$4\r\nMSET\r\n", 2 * ids.size() + 1);
      for (const std::uint64_t id : ids) {
        append_argument(id, request);
        append_row(shape, id, request += row_head_);
      }
      std::array<char, sizeof "+OK\r\n" - 1> reply{};
      exchange(socket, request, reply);
    });
  }

  std::unique_ptr<Reader> open(std::size_t cache_bytes) override {
    return make_peer_reader(shape_, cache_bytes, *this, connect());
  }
  [[nodiscard]] std::vector<pid_t> processes() const override {
    std::vector<pid_t> ids(processes_.size());
    std::ranges::transform(processes_, ids.begin(), &data_path::Redis::pid);
    return ids;
  }

 private:
  static void append_argument(std::uint64_t id, std::string& request) {
    static_assert(kKeyBytes == 6);
    append_key(id, request += "$6\r\n");
    request += "\r\n";
  }

  [[nodiscard]] std::vector<FileDescriptor> connect() const {
    std::vector<FileDescriptor> sockets;
    for (const data_path::Redis& process : processes_) sockets.push_back(process.connect());
    return sockets;
  }

  Framing append_request(Ids ids, std::string& request) const override {
    fmt::format_to(std::back_inserter(request), "*{}\r\n$4\r\nMGET\r\n", ids.size() + 1);
    for (const std::uint64_t id : ids) append_argument(id, request);
    return {fmt::formatted_size("*{}\r\n", ids.size()), row_head_.size(), 2};
  }
  [[nodiscard]] bool is_sharded() const override { return true; }

  Shape shape_;
  std::string row_head_;
  std::list<data_path::Redis> processes_;
};

}  // namespace

std::unique_ptr<Store> make_memcached(const Shape& shape) {
  return std::make_unique<Memcached>(shape);
}
std::unique_ptr<Store> make_redis(const Shape& shape) { return std::make_unique<Redis>(shape); }

}  // namespace ff::rows
