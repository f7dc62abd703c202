// One shard of a parameter server: parameter_server HOST PORT CHECKPOINT-FILE
//
// Each connection has a thread. It trusts its clients, keeps one copy and takes no lock, so
// concurrent steps on a row race as in Hogwild.
#include <sys/mman.h>

#include <array>
#include <boost/asio.hpp>
#include <cmath>
#include <cstring>
#include <fstream>
#include <iostream>
#include <span>
#include <thread>
#include <vector>

#include "wire.h"

namespace whole_programs {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr float kEpsilon = 1e-10F;

// Zeros in huge pages, which spare random reads most of their misses in the TLB.
class Memory {
 public:
  explicit Memory(std::size_t bytes)
      : bytes_(bytes),
        start_(mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
    if (start_ == MAP_FAILED) throw std::bad_alloc();
    madvise(start_, bytes, MADV_HUGEPAGE);
    std::memset(start_, 0, bytes);
  }
  Memory(const Memory&) = delete;
  Memory& operator=(const Memory&) = delete;
  ~Memory() { munmap(start_, bytes_); }

  std::span<char> bytes() const { return {static_cast<char*>(start_), bytes_}; }

 private:
  std::size_t bytes_;
  void* start_;
};

class Shard {
 public:
  Shard(std::size_t rows, std::size_t row_bytes)
      : row_bytes_(row_bytes), rows_(rows * row_bytes), sums_(rows * sizeof(float)) {}

  char* row(Id id) const { return rows_.bytes().data() + id * row_bytes_; }

  // Calls `visit` with each id and its place in `part`.
  template <typename Visit>
  void for_each(std::span<const Id> ids, char* part, Visit visit) const {
    for (std::size_t i = 0; i < ids.size(); ++i) {
      if (i + kPrefetchRows < ids.size()) prefetch(row(ids[i + kPrefetchRows]), row_bytes_);
      visit(ids[i], part + i * row_bytes_);
    }
  }

  void step(Id id, const float* gradient, float learning_rate) const {
    const std::size_t width = row_bytes_ / sizeof(float);
    float squares = 0;
#pragma omp simd reduction(+ : squares)
    for (std::size_t i = 0; i < width; ++i) squares += gradient[i] * gradient[i];
    float& stored = reinterpret_cast<float*>(sums_.bytes().data())[id];
    const float sum = stored + squares / static_cast<float>(width);
    stored = sum;
    const float rate = learning_rate / (std::sqrt(sum) + kEpsilon);
    auto* weights = reinterpret_cast<float*>(row(id));
    for (std::size_t i = 0; i < width; ++i) weights[i] -= rate * gradient[i];
  }

  void save(const std::string& path) const {
    std::ofstream file;
    file.exceptions(std::ios::failbit | std::ios::badbit);
    file.open(path, std::ios::binary);
    for (const auto part : {rows_.bytes(), sums_.bytes()}) file.write(part.data(), part.size());
    file.close();
  }

 private:
  std::size_t row_bytes_;
  Memory rows_;
  Memory sums_;
};

struct Server {
  std::string checkpoint_path;
  std::array<std::unique_ptr<Shard>, kMostTables> shards;
};

class Connection {
 public:
  Connection(Server& server, tcp::socket socket) : server_(server), socket_(std::move(socket)) {
    socket_.set_option(tcp::no_delay(true));
  }

  void serve() {
    Request request{};
    boost::system::error_code closed;
    while (asio::read(socket_, asio::buffer(&request, sizeof request), closed) == sizeof request) {
      auto& shard = server_.shards.at(request.table);
      if (request.operation == Operation::kCreate) {
        shard = std::make_unique<Shard>(request.count, request.row_bytes);
      } else if (request.operation == Operation::kSave) {
        shard->save(server_.checkpoint_path);
      } else if (request.operation == Operation::kWait) {
        asio::write(socket_, asio::buffer(".", 1));
      } else {
        move_rows(request, *shard);
      }
    }
  }

 private:
  void move_rows(const Request& request, const Shard& shard) {
    ids_.resize(request.count);
    asio::read(socket_, asio::buffer(ids_));
    const std::size_t row_bytes = request.row_bytes;
    for (std::span<const Id> left = ids_; !left.empty();) {
      const auto ids = left.first(std::min(left.size(), kPartBytes / row_bytes));
      left = left.subspan(ids.size());
      const auto part = asio::buffer(part_, ids.size() * row_bytes);
      if (request.operation == Operation::kRead) {
        shard.for_each(ids, part_.data(),
                       [&](Id id, char* out) { std::memcpy(out, shard.row(id), row_bytes); });
        asio::write(socket_, part);
        continue;
      }
      asio::read(socket_, part);
      shard.for_each(ids, part_.data(), [&](Id id, const char* given) {
        if (request.operation == Operation::kStep) {
          shard.step(id, reinterpret_cast<const float*>(given), request.learning_rate);
        } else {
          std::memcpy(shard.row(id), given, row_bytes);
        }
      });
    }
  }

  Server& server_;
  tcp::socket socket_;
  std::vector<Id> ids_;
  std::vector<char> part_ = std::vector<char>(kPartBytes);
};

}  // namespace
}  // namespace whole_programs

int main(int argc, char** argv) {
  using namespace whole_programs;
  if (argc != 4) {
    std::cerr << "usage: parameter_server HOST PORT CHECKPOINT-FILE\n";
    return 2;
  }
  Server server{argv[3], {}};
  asio::io_context context;
  tcp::acceptor acceptor(context, *tcp::resolver(context).resolve(argv[1], argv[2]).begin());
  for (;;) {
    std::thread([&server, socket = acceptor.accept()]() mutable {
      Connection(server, std::move(socket)).serve();
    }).detach();
  }
}
