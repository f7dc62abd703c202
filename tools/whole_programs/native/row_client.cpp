// A program's side of one table on parameter servers or Valkey. row_stores.py calls it.
#include <memory>
#include <sstream>

#include "links.h"
#include "row_cache.h"

namespace whole_programs {
namespace {

// Servers take ranges of this many rows in turn. With one range each, the server of the table with
// 100 ids a bag would do half of the work.
constexpr Id kRangeRows = 1024;

using Ids = std::span<const std::int64_t>;

class Client {
 public:
  // `addresses` is a host and a port for each server, with spaces between all.
  Client(bool is_valkey, const char* addresses, Id table, Id row_bytes, std::span<char> cache)
      : table_(table), row_bytes_(row_bytes), cache_(cache, row_bytes) {
    std::istringstream words(addresses);
    for (std::string host, port; words >> host >> port;) {
      auto& link = servers_.emplace_back().link;
      if (is_valkey) {
        link = std::make_unique<ValkeyLink>(context_, host, port);
      } else {
        link = std::make_unique<ParameterServerLink>(context_, host, port);
      }
    }
  }

  // Sends the request to every server, and waits until they have done it and all before it.
  void tell_all(Operation operation, Id count) {
    if (operation != Operation::kWait) {
      for (auto& server : servers_) server.link->send(request(operation, count), {}, {});
    }
    for (auto& server : servers_) server.link->wait();
  }

  // Each server gets one request, and works on it while the hits are copied.
  void read(Ids ids, char* out) {
    if (cache_.is_empty()) {
      for (std::size_t i = 0; i < ids.size(); ++i) route(ids[i], i);
      ask();
      return collect(ids, out);
    }
    hits_.clear();
    for (std::size_t i = 0; i < ids.size(); ++i) {
      if (i + kPrefetchRows < ids.size()) cache_.expect(ids[i + kPrefetchRows]);
      const std::size_t way = cache_.find(ids[i]);
      way == RowCache::kAbsent ? route(ids[i], i) : hits_.push_back({way, i});
    }
    ask();
    const std::vector<std::size_t> evicted = copy_hits(ids, out);
    collect(ids, out);
    for (const std::size_t place : evicted) route(ids[place], place);
    ask();
    collect(ids, out);
  }

  // Waits for no answer: a server takes a connection's requests in order, so later reads see these.
  void send_rows(Operation operation, Ids ids, const char* rows, float learning_rate) {
    const auto flush = [&](Server& server) {
      if (server.ids.empty()) return;
      server.link->send(request(operation, server.ids.size(), learning_rate), server.ids,
                        server.rows);
      server.clear();
    };
    for (std::size_t i = 0; i < ids.size(); ++i) {
      Server& server = server_of(ids[i]);
      server.ids.push_back(id_at_server(ids[i]));
      server.rows.insert(server.rows.end(), rows + i * row_bytes_, rows + (i + 1) * row_bytes_);
      if (server.rows.size() + row_bytes_ > kPartBytes) flush(server);
    }
    for (auto& server : servers_) flush(server);
  }

 private:
  struct Server {
    std::unique_ptr<Link> link;
    std::vector<Id> ids;
    std::vector<char> rows;
    std::vector<Id> places;  // Of each id, among the caller's.
    std::size_t arrived = 0;

    void clear() {
      ids.clear();
      rows.clear();
      places.clear();
      arrived = 0;
    }
  };

  struct Hit {
    std::size_t way;
    std::size_t place;
  };

  Request request(Operation operation, Id count, float learning_rate = 0) const {
    return {operation, table_, row_bytes_, count, learning_rate};
  }

  Id server_count() const { return servers_.size(); }
  Server& server_of(Id id) { return servers_[id / kRangeRows % server_count()]; }
  Id id_at_server(Id id) const {
    return id / kRangeRows / server_count() * kRangeRows + id % kRangeRows;
  }

  void route(Id id, std::size_t place) {
    Server& server = server_of(id);
    server.ids.push_back(id_at_server(id));
    server.places.push_back(place);
  }

  void ask() {
    for (auto& server : servers_) {
      if (server.ids.empty()) continue;
      server.link->send(request(Operation::kRead, server.ids.size()), server.ids, {});
    }
  }

  // Gives the places of those that another process has evicted since they were found.
  std::vector<std::size_t> copy_hits(Ids ids, char* out) {
    std::vector<std::size_t> evicted;
    for (std::size_t i = 0; i < hits_.size(); ++i) {
      if (i + kPrefetchRows < hits_.size()) cache_.expect_way(hits_[i + kPrefetchRows].way);
      const auto [way, place] = hits_[i];
      if (!cache_.copy(way, ids[place], out + place * row_bytes_)) evicted.push_back(place);
    }
    return evicted;
  }

  // Takes a part from each server in turn, so that all keep sending.
  void collect(Ids ids, char* out) {
    for (bool is_done = false; !is_done;) {
      is_done = true;
      for (auto& server : servers_) {
        if (server.arrived == server.places.size()) continue;
        collect_part(server, ids, out);
        is_done = false;
      }
    }
    for (auto& server : servers_) server.clear();
  }

  void collect_part(Server& server, Ids ids, char* out) {
    const Link::Arrival arrival = server.link->receive();
    const auto places = std::span(server.places).subspan(server.arrived);
    for (std::size_t i = 0; i < arrival.count; ++i) {
      const char* row = arrival.first + i * arrival.stride;
      std::memcpy(out + std::size_t{places[i]} * row_bytes_, row, row_bytes_);
      if (cache_.is_empty()) continue;
      if (i + kPrefetchRows < places.size()) cache_.expect(ids[places[i + kPrefetchRows]]);
      cache_.offer(ids[places[i]], row);
    }
    server.arrived += arrival.count;
  }

  Id table_;
  Id row_bytes_;
  RowCache cache_;
  boost::asio::io_context context_;
  std::vector<Server> servers_;
  std::vector<Hit> hits_;
};

// Gives null, or the message of what `call` threw.
template <typename Call>
const char* attempt(Call call) {
  thread_local std::string message;
  try {
    call();
    return nullptr;
  } catch (const std::exception& error) {
    message = error.what();
    return message.c_str();
  }
}

}  // namespace

extern "C" {
#pragma GCC visibility push(default)

std::uint32_t rows_in_range() { return kRangeRows; }

const char* rows_open(Client** client, bool is_valkey, const char* addresses, Id table,
                      Id row_bytes, char* cache, std::size_t cache_bytes) {
  return attempt([&] {
    *client = new Client(is_valkey, addresses, table, row_bytes, {cache, cache_bytes});
  });
}

void rows_close(Client* client) { delete client; }

const char* rows_tell_all(Client* client, Operation operation, Id count) {
  return attempt([&] { client->tell_all(operation, count); });
}

const char* rows_read(Client* client, const std::int64_t* ids, std::size_t count, char* out) {
  return attempt([&] { client->read({ids, count}, out); });
}

const char* rows_send(Client* client, Operation operation, const std::int64_t* ids,
                      std::size_t count, const char* rows, float learning_rate) {
  return attempt([&] { client->send_rows(operation, {ids, count}, rows, learning_rate); });
}

#pragma GCC visibility pop
}

}  // namespace whole_programs
