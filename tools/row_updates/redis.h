// Redis as a table of rows: one value a row, over several primaries with a replica each.
#pragma once

#include <deque>

#include "../data_path/memcached.h"

namespace ff {

struct Redis {
  explicit Redis(std::size_t servers);

  std::deque<data_path::Redis> primaries;
  std::deque<data_path::Redis> replicas;
};

// One thread's connections. It formats its own requests and spins, which is faster than hiredis.
class RedisClient {
 public:
  RedisClient(const Redis& redis, std::size_t row_bytes);

  // Pipelined MSETs to all the primaries at once, and then WAIT for each one's replica.
  void set(std::span<const std::uint32_t> ids, const std::byte* rows);
  void get(std::uint32_t first, std::uint32_t count, std::byte* rows);

 private:
  struct Shard {
    FileDescriptor socket;
    std::string pairs;
    std::size_t rows = 0;
    std::size_t commands = 0;
  };

  void flush(Shard& shard, std::string_view then);

  std::size_t row_bytes_;
  std::string value_head_;
  std::vector<Shard> shards_;
  std::string reply_;
};

}  // namespace ff
