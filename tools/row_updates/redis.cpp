#include "redis.h"

#include <cstring>

namespace ff {
namespace {

using data_path::receive_all;
using data_path::send_all;

// A long MSET would leave its server idle until all of it had come.
constexpr std::size_t kCommandBytes = 32 << 10;
// Room for the head of an MSET, which is known last.
constexpr std::size_t kHeadBytes = 32;

void append_key(std::string& request, std::uint32_t id) {
  request.append("$4\r\n").append(reinterpret_cast<const char*>(&id), sizeof id).append("\r\n");
}

void require(bool condition) {
  if (!condition) fail(FF_UNAVAILABLE, "Redis hung up, or sent an unexpected reply");
}

}  // namespace

Redis::Redis(std::size_t servers) {
  while (primaries.size() < servers) {
    const data_path::Redis& primary = primaries.emplace_back();
    const FileDescriptor ready = primary.connect();
    replicas.emplace_back(&primary);
  }
}

RedisClient::RedisClient(const Redis& redis, std::size_t row_bytes)
    : row_bytes_(row_bytes), value_head_(fmt::format("${}\r\n", row_bytes)) {
  for (const data_path::Redis& primary : redis.primaries) {
    shards_.push_back({primary.connect(), std::string(kHeadBytes, '\0')});
  }
}

void RedisClient::flush(Shard& shard, std::string_view then) {
  const std::string head =
      shard.rows == 0 ? "" : fmt::format("*{}\r\n$4\r\nMSET\r\n", 2 * shard.rows + 1);
  head.copy(&shard.pairs[kHeadBytes - head.size()], head.size());
  require(send_all(shard.socket,
                   std::string_view(shard.pairs += then).substr(kHeadBytes - head.size())));
  if (std::exchange(shard.rows, 0) != 0) ++shard.commands;
  shard.pairs.resize(kHeadBytes);
}

void RedisClient::set(std::span<const std::uint32_t> ids, const std::byte* rows) {
  for (const std::uint32_t id : ids) {
    Shard& shard = shards_[mix(id) % shards_.size()];
    append_key(shard.pairs, id);
    shard.pairs.append(value_head_).append(reinterpret_cast<const char*>(rows), row_bytes_);
    shard.pairs.append("\r\n");
    rows += row_bytes_;
    ++shard.rows;
    if (shard.pairs.size() >= kCommandBytes) flush(shard, "");
  }
  for (Shard& shard : shards_) {
    if (shard.rows + shard.commands != 0)
      flush(shard, "*3\r\n$4\r\nWAIT\r\n$1\r\n1\r\n$1\r\n0\r\n");
  }
  for (Shard& shard : shards_) {
    if (shard.commands == 0) continue;
    reply_.resize(std::exchange(shard.commands, 0) * std::strlen("+OK\r\n") +
                  std::strlen(":1\r\n"));
    require(receive_all(shard.socket, reply_) && reply_.ends_with("+OK\r\n:1\r\n"));
  }
}

void RedisClient::get(std::uint32_t first, std::uint32_t count, std::byte* rows) {
  for (Shard& shard : shards_) {
    std::string request;
    std::vector<std::uint32_t> ids;
    for (std::uint32_t id = first; id < first + count; ++id) {
      if (&shards_[mix(id) % shards_.size()] != &shard) continue;
      append_key(request.append("*2\r\n$3\r\nGET\r\n"), id);
      ids.push_back(id);
    }
    const std::size_t reply_bytes = value_head_.size() + row_bytes_ + std::strlen("\r\n");
    reply_.resize(ids.size() * reply_bytes);
    data_path::exchange(shard.socket, request, reply_);
    for (std::size_t index = 0; index < ids.size(); ++index) {
      std::memcpy(rows + (ids[index] - first) * row_bytes_,
                  &reply_[index * reply_bytes + value_head_.size()], row_bytes_);
    }
  }
}

}  // namespace ff
