#include "floor.h"

#include <sys/epoll.h>

#include <list>
#include <numeric>

#include "base/expect.h"

namespace ff {
namespace {

constexpr std::uint32_t kExtentBytes = kExtentBlocks * kBlockBytes;
constexpr std::size_t kMessageBytes = 60 << 10;
constexpr std::size_t kExtentsInFlight = 16;
constexpr Nanos kSpinNs = 2 * kMillisecond;

// The ids follow, and then the rows.
struct Head {
  std::uint32_t rows;
  std::uint32_t row_bytes;

  [[nodiscard]] std::size_t message_bytes() const {
    return sizeof(Head) + rows * (sizeof(std::uint32_t) + row_bytes);
  }
};

void require(bool condition) {
  if (!condition) fail(FF_UNAVAILABLE, "the floor's server hung up, or gave a wrong sum");
}

[[gnu::optimize("O3")]] std::uint32_t copy_and_sum(std::byte* __restrict to, const std::byte* from,
                                                   std::size_t bytes) {
  std::uint32_t sum = 0;
  for (std::size_t at = 0; at < bytes / sizeof sum; ++at) {
    std::uint32_t word = 0;
    std::memcpy(&word, from + at * sizeof word, sizeof word);
    std::memcpy(to + at * sizeof word, &word, sizeof word);
    sum += word;
  }
  return sum;
}

std::uint32_t receive_sum(const FileDescriptor& socket) {
  std::array<char, sizeof(std::uint32_t)> sum{};
  require(data_path::receive_all(socket, sum));
  return std::bit_cast<std::uint32_t>(sum);
}

void send_parts(const FileDescriptor& socket, std::initializer_list<Bytes> parts) {
  std::array<iovec, 3> vectors{};
  std::ranges::transform(parts, vectors.begin(), [](Bytes part) {
    return iovec{const_cast<std::byte*>(part.data()), part.size()};
  });
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = parts.size()};
  std::size_t sent = std::max<ssize_t>(sendmsg(socket.get(), &message, MSG_NOSIGNAL), 0);
  for (const Bytes part : parts) {
    const Bytes rest = part.subspan(std::min(sent, part.size()));
    sent -= part.size() - rest.size();
    require(data_path::send_all(socket, {reinterpret_cast<const char*>(rest.data()), rest.size()}));
  }
}

std::uint32_t apply(const Head& head, const std::byte* body, std::byte* store) {
  const auto* ids = reinterpret_cast<const std::uint32_t*>(body);
  const std::byte* rows = body + head.rows * sizeof *ids;
  const std::size_t bytes = head.row_bytes;
  const std::size_t ahead = std::min<std::size_t>(kBlockBytes / bytes, 24);
  std::uint32_t sum = 0;
  for (std::size_t at = 0; at < head.rows + ahead; ++at) {
    if (at < head.rows) expect_bytes({store + ids[at] * bytes, bytes});
    if (at < ahead) continue;
    sum += copy_and_sum(store + ids[at - ahead] * bytes, rows + (at - ahead) * bytes, bytes);
  }
  return sum;
}

struct Connection {
  FileDescriptor socket;
  std::optional<FileDescriptor> backup;
  std::vector<std::byte> buffer = std::vector<std::byte>(2 * std::size_t{kExtentBytes});
  std::size_t received = 0;

  // False once the peer has gone.
  bool serve(std::byte* store) {
    const ssize_t count = recv(socket.get(), &buffer[received], buffer.size() - received, 0);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    Bytes rest = Bytes(buffer).first(received + count);
    for (Head head{}; rest.size() >= sizeof head; rest = rest.subspan(head.message_bytes())) {
      std::memcpy(&head, rest.data(), sizeof head);
      if (rest.size() < head.message_bytes()) break;
      if (backup) send_parts(*backup, {rest.first(head.message_bytes())});
      const std::array sum{apply(head, &rest[sizeof head], store)};
      require(!backup || receive_sum(*backup) == sum[0]);
      send_parts(socket, {std::as_bytes(std::span(sum))});
    }
    std::memmove(buffer.data(), rest.data(), received = rest.size());
    return true;
  }
};

// One of those that the thread may use. Two that spin on one core would each wait for milliseconds.
void keep_to_core(std::size_t number) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  number %= CPU_COUNT(&cores);
  for (std::size_t core = 0, seen = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && seen++ != number) CPU_CLR(core, &cores);
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

void serve(const std::stop_token& stop, const FileDescriptor& listener, std::byte* store,
           const std::string& backup, std::size_t number) {
  const FileDescriptor poller(epoll_create1(EPOLL_CLOEXEC));
  const auto watch = [&](const FileDescriptor& socket, Connection* connection) {
    epoll_event event{EPOLLIN, {.ptr = connection}};
    epoll_ctl(poller.get(), EPOLL_CTL_ADD, socket.get(), &event);
  };
  watch(listener, nullptr);
  std::list<Connection> connections;
  keep_to_core(number);
  for (Nanos worked_at = 0; !stop.stop_requested();) {
    const bool spins = clock_now() < worked_at + kSpinNs;
    epoll_event event{};
    if (epoll_wait(poller.get(), &event, 1, spins ? 0 : 100) != 1) continue;
    if (auto* connection = static_cast<Connection*>(event.data.ptr)) {
      if (!connection->serve(store)) *connection = {};
    } else {
      Connection& added = connections.emplace_back(Connection{net::accept_from(listener.get())});
      if (!backup.empty()) added.backup = net::dial(backup);
      watch(added.socket, &added);
    }
    worked_at = clock_now();
  }
}

std::size_t server_of(std::uint64_t offset, std::size_t servers) {
  return (mix(offset / kExtentBytes) >> 32) * servers >> 32;
}

}  // namespace

Floor::Floor(std::size_t servers, std::size_t bytes) : copies_{MemoryMap(bytes), MemoryMap(bytes)} {
  for (const MemoryMap& copy : copies_) {
    copy.advise(MADV_HUGEPAGE);
    copy.advise(MADV_POPULATE_WRITE);
  }
  const auto start = [&](const MemoryMap& copy, const std::string& backup) {
    FileDescriptor listener = net::listen_on("127.0.0.1:0");
    std::string address = net::local_address(listener.get());
    threads_.emplace_back(serve, std::move(listener), copy.data(), backup, threads_.size());
    return address;
  };
  while (primaries_.size() < servers)
    primaries_.push_back(start(copies_[0], start(copies_[1], "")));
}

std::vector<FileDescriptor> Floor::connect() const {
  std::vector<FileDescriptor> sockets;
  sockets.reserve(primaries_.size());
  for (const std::string& address : primaries_) sockets.push_back(net::dial(address));
  return sockets;
}

void FloorClient::await_oldest() {
  require(receive_sum(sockets_[awaited_.front().first]) == awaited_.front().second);
  awaited_.pop_front();
}

void FloorClient::set(std::span<const std::uint32_t> ids, std::uint32_t row_bytes,
                      const std::byte* rows) {
  rows_.resize(kMessageBytes + row_bytes);
  const auto flush = [&](std::size_t server) {
    std::uint32_t sum = 0;
    ids_.clear();
    for (const std::size_t place : places_[server]) {
      sum += copy_and_sum(&rows_[ids_.size() * row_bytes], rows + place * row_bytes, row_bytes);
      ids_.push_back(ids[place]);
    }
    const std::array head{Head{static_cast<std::uint32_t>(ids_.size()), row_bytes}};
    send_parts(sockets_[server], {std::as_bytes(std::span(head)), std::as_bytes(std::span(ids_)),
                                  Bytes(rows_).first(ids_.size() * row_bytes)});
    awaited_.emplace_back(server, sum);
    places_[server].clear();
  };
  for (std::uint32_t place = 0; place < ids.size(); ++place) {
    const std::size_t server = server_of(std::uint64_t{ids[place]} * row_bytes, sockets_.size());
    places_[server].push_back(place);
    if (places_[server].size() * (sizeof place + row_bytes) > kMessageBytes) flush(server);
  }
  for (std::size_t server = 0; server < sockets_.size(); ++server) {
    if (!places_[server].empty()) flush(server);
  }
  while (!awaited_.empty()) await_oldest();
}

void FloorClient::load(Bytes data) {
  for (std::uint32_t extent = 0; extent < data.size() / kExtentBytes; ++extent) {
    if (awaited_.size() == kExtentsInFlight) await_oldest();
    const std::size_t offset = std::size_t{extent} * kExtentBytes;
    const Bytes bytes = data.subspan(offset, kExtentBytes);
    const std::span words(reinterpret_cast<const std::uint32_t*>(bytes.data()),
                          bytes.size() / sizeof(std::uint32_t));
    const std::size_t server = server_of(offset, sockets_.size());
    awaited_.emplace_back(server, std::reduce(words.begin(), words.end()));
    const std::array head{1U, kExtentBytes, extent};
    send_parts(sockets_[server], {std::as_bytes(std::span(head)), bytes});
  }
  while (!awaited_.empty()) await_oldest();
}

}  // namespace ff
