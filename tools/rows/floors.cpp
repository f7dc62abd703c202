// What no store can beat: the table in the program's own memory, and behind a bare socket.
#include <poll.h>

#include "base/memory_map.h"
#include "data_path/memcached.h"
#include "peer_reader.h"

namespace ff::rows {
namespace {

class Table {
 public:
  explicit Table(const Shape& shape)
      : row_bytes_(shape.row_bytes), memory_(shape.rows * shape.row_bytes) {
    memory_.advise(MADV_HUGEPAGE);
    for (std::uint64_t id = 0; id < shape.rows; ++id) shape.fill(id, row(id));
  }

  void read(Ids ids, std::byte* out) const {
    constexpr std::size_t kLookAhead = 16;
    for (std::size_t i = 0; i < ids.size(); ++i) {
      const std::byte* soon = row(ids[std::min(i + kLookAhead, ids.size() - 1)]);
      for (std::size_t at = 0; at < std::min<std::size_t>(row_bytes_, 512); at += 64) {
        __builtin_prefetch(soon + at);
      }
      std::memcpy(out + i * row_bytes_, row(ids[i]), row_bytes_);
    }
  }

 private:
  [[nodiscard]] std::byte* row(std::uint64_t id) const { return memory_.data() + id * row_bytes_; }

  std::size_t row_bytes_;
  MemoryMap memory_;
};

class Local final : public Store {
 public:
  explicit Local(const Shape& shape) : table_(shape) {}

  std::unique_ptr<Reader> open(std::size_t /*cache_bytes*/) override {
    struct Direct final : Reader {
      explicit Direct(const Table& source) : table(source) {}
      void read(Ids ids, std::byte* out) override { table.read(ids, out); }
      const Table& table;
    };
    return std::make_unique<Direct>(table_);
  }

 private:
  Table table_;
};

// A request is a count and that many ids. Each server is a thread that spins while it has readers.
class BareTcp final : public Store, Dialect {
 public:
  explicit BareTcp(const Shape& shape) : shape_(shape), table_(shape), callers_(shape.servers) {}

  std::unique_ptr<Reader> open(std::size_t cache_bytes) override {
    threads_.clear();
    const FileDescriptor listener = net::listen_on("127.0.0.1:0");
    std::vector<FileDescriptor> sockets;
    for (std::vector<FileDescriptor>& callers : callers_) {
      sockets.push_back(net::dial(net::local_address(listener.get())));
      pollfd waiting{listener.get(), POLLIN};
      poll(&waiting, 1, -1);
      callers.push_back(net::accept_from(listener.get()));
      threads_.emplace_back([&](const std::stop_token& stop) { serve(callers, stop); });
    }
    return make_peer_reader(shape_, cache_bytes, *this, std::move(sockets));
  }

 private:
  using Count = std::uint64_t;

  Framing append_request(Ids ids, std::string& request) const override {
    const Count count = ids.size();
    request.append(reinterpret_cast<const char*>(&count), sizeof count);
    request.append(reinterpret_cast<const char*>(ids.data()), ids.size_bytes());
    return {};
  }

  void serve(std::vector<FileDescriptor>& callers, const std::stop_token& stop) const {
    std::vector<std::uint64_t> ids;
    std::string reply;
    const auto has_left = [&](const FileDescriptor& socket) {
      Count count = 0;
      const std::span head(reinterpret_cast<char*>(&count), sizeof count);
      const ssize_t received = recv(socket.get(), head.data(), head.size(), 0);
      if (received <= 0) return received == 0 || errno != EAGAIN;
      data_path::receive_all(socket, head.subspan(received));
      ids.resize(count);
      data_path::receive_all(socket, {reinterpret_cast<char*>(ids.data()), count * sizeof ids[0]});
      reply.resize(std::max(reply.size(), count * shape_.row_bytes));
      table_.read(ids, reinterpret_cast<std::byte*>(reply.data()));
      return !data_path::send_all(socket, {reply.data(), count * shape_.row_bytes});
    };
    while (!callers.empty() && !stop.stop_requested()) std::erase_if(callers, has_left);
  }

  Shape shape_;
  Table table_;
  std::vector<std::vector<FileDescriptor>> callers_;  // By server.
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<Store> make_local(const Shape& shape) { return std::make_unique<Local>(shape); }
std::unique_ptr<Store> make_bare_tcp(const Shape& shape) {
  return std::make_unique<BareTcp>(shape);
}

}  // namespace ff::rows
