#include "peer_reader.h"

#include <sys/socket.h>

#include <algorithm>
#include <deque>

#include "base/memory_map.h"

namespace ff::rows {
namespace {

constexpr std::size_t kLookAhead = 16;
// Fewer keys are not worth a second connection, and more are better sent as several requests.
constexpr std::size_t kLeastKeys = 16;
constexpr std::size_t kMostKeys = 256;

MemoryMap huge_memory(std::size_t bytes) {
  MemoryMap memory(bytes);
  memory.advise(MADV_HUGEPAGE);
  memory.advise(MADV_POPULATE_WRITE);
  return memory;
}

// Its index is an array over all ids, which is the fastest there is, and is not counted as cache.
class ClockCache {
 public:
  static constexpr std::uint32_t kMissing = 1U << 31;  // With a place among this batch's misses.

  ClockCache(const Shape& shape, std::size_t bytes)
      : row_bytes_(shape.row_bytes),
        index_(huge_memory(shape.rows * sizeof(std::uint32_t))),
        rows_(huge_memory(bytes + row_bytes_)),
        holders_(bytes / row_bytes_ + 1, kNobody),
        used_(holders_.size()) {}

  // 0: absent.
  [[nodiscard]] std::uint32_t& slot_of(std::uint64_t id) const {
    return reinterpret_cast<std::uint32_t*>(index_.data())[id];
  }
  [[nodiscard]] std::byte* row(std::uint32_t slot) const {
    return rows_.data() + slot * row_bytes_;
  }
  void use(std::uint32_t slot) { used_[slot] = 1; }
  void add(std::uint64_t id, const std::byte* data) {
    slot_of(id) = 0;
    if (holders_.size() == 1) return;
    do {
      hand_ = hand_ + 1 < holders_.size() ? hand_ + 1 : 1;
    } while (std::exchange(used_[hand_], 0) != 0);
    const std::uint32_t soon = holders_[std::min(hand_ + kLookAhead, holders_.size() - 1)];
    if (soon != kNobody) __builtin_prefetch(&slot_of(soon), 1);
    if (holders_[hand_] != kNobody) slot_of(holders_[hand_]) = 0;
    holders_[hand_] = id;
    slot_of(id) = hand_;
    std::memcpy(row(hand_), data, row_bytes_);
  }

 private:
  static constexpr std::uint32_t kNobody = 0xffffffff;

  std::size_t row_bytes_;
  MemoryMap index_;
  MemoryMap rows_;
  std::vector<std::uint32_t> holders_;
  std::vector<std::uint8_t> used_;
  std::size_t hand_ = 0;
};

class Connection {
 public:
  explicit Connection(FileDescriptor socket) : socket_(std::move(socket)) {}

  void want(std::uint64_t id) { ids_.push_back(id); }
  void ask(const Dialect& dialect) {
    for (Ids rest = ids_; !rest.empty();) {
      const Ids part = rest.first(std::min(rest.size(), kMostKeys));
      owed_.emplace_back(part, dialect.append_request(part, request_));
      rest = rest.subspan(part.size());
      send_some();
    }
  }
  // Calls take(id, row) for what has come. False once all has.
  template <typename Take>
  bool poll(std::size_t row_bytes, Take take) {
    if (owed_.empty()) return false;
    send_some();
    const auto& [ids, framing] = owed_.front();
    const std::size_t stride = framing.before + row_bytes + framing.after;
    const std::size_t size = framing.first + ids.size() * stride + framing.last;
    if (reply_.size() < size) reply_.resize(size);
    received_ += moved(recv(socket_.get(), &reply_[received_], size - received_, 0));
    if (received_ < size) return true;
    for (std::size_t i = 0; i < ids.size(); ++i) {
      take(ids[i], &reply_[framing.first + i * stride + framing.before]);
    }
    received_ = 0;
    owed_.pop_front();
    if (owed_.empty()) ids_.clear();
    return !owed_.empty();
  }

 private:
  static std::size_t moved(ssize_t result) {
    if (result == 0 || (result < 0 && errno != EAGAIN)) fail(FF_UNAVAILABLE, "the peer hung up");
    return std::max<ssize_t>(result, 0);
  }
  void send_some() {
    if (request_.empty()) return;
    request_.erase(0, moved(send(socket_.get(), request_.data(), request_.size(), MSG_NOSIGNAL)));
  }

  FileDescriptor socket_;
  std::vector<std::uint64_t> ids_;
  std::string request_;
  std::deque<std::pair<Ids, Dialect::Framing>> owed_;
  std::vector<std::byte> reply_;
  std::size_t received_ = 0;
};

class PeerReader final : public Reader {
 public:
  PeerReader(const Shape& shape, std::size_t cache_bytes, const Dialect& dialect,
             std::vector<FileDescriptor> sockets)
      : row_bytes_(shape.row_bytes), dialect_(dialect), cache_(shape, cache_bytes) {
    for (FileDescriptor& socket : sockets) connections_.emplace_back(std::move(socket));
  }

  void read(Ids ids, std::byte* out) override {
    look_up(ids);
    ask(ids);
    copy_hits(out);
    const auto take = [&](std::uint64_t id, const std::byte* row) {
      const std::size_t first = misses_[cache_.slot_of(id) - ClockCache::kMissing];
      std::memcpy(out + first * row_bytes_, row, row_bytes_);
      cache_.add(id, row);
    };
    for (bool is_owed = !misses_.empty(); std::exchange(is_owed, false);) {
      for (Connection& connection : connections_) is_owed |= connection.poll(row_bytes_, take);
    }
    for (const auto& [at, first] : repeats_) {
      std::memcpy(out + at * row_bytes_, out + first * row_bytes_, row_bytes_);
    }
  }

 private:
  void look_up(Ids ids) {
    hits_.clear();
    misses_.clear();
    repeats_.clear();
    for (std::uint32_t at = 0; at < ids.size(); ++at) {
      if (at + kLookAhead < ids.size()) __builtin_prefetch(&cache_.slot_of(ids[at + kLookAhead]));
      std::uint32_t& slot = cache_.slot_of(ids[at]);
      if (slot == 0) {
        slot = ClockCache::kMissing + misses_.size();
        misses_.push_back(at);
      } else if (slot >= ClockCache::kMissing) {
        repeats_.emplace_back(at, misses_[slot - ClockCache::kMissing]);
      } else {
        hits_.emplace_back(at, slot);
      }
    }
  }

  void ask(Ids ids) {
    const std::size_t count = connections_.size();
    const std::size_t used = std::clamp<std::size_t>(misses_.size() / kLeastKeys, 1, count);
    for (std::size_t i = 0; i < misses_.size(); ++i) {
      const std::uint64_t id = ids[misses_[i]];
      connections_[dialect_.is_sharded() ? id % count : i % used].want(id);
    }
    for (Connection& connection : connections_) connection.ask(dialect_);
  }

  void copy_hits(std::byte* out) {
    for (std::size_t i = 0; i < hits_.size(); ++i) {
      const std::byte* soon = cache_.row(hits_[std::min(i + kLookAhead, hits_.size() - 1)].second);
      for (std::size_t at = 0; at < std::min<std::size_t>(row_bytes_, 512); at += 64) {
        __builtin_prefetch(soon + at);
      }
      const auto [at, slot] = hits_[i];
      std::memcpy(out + at * row_bytes_, cache_.row(slot), row_bytes_);
      cache_.use(slot);
    }
  }

  std::size_t row_bytes_;
  const Dialect& dialect_;
  ClockCache cache_;
  std::vector<Connection> connections_;
  // Places in the batch: each hit's with its slot, each miss's, and each repeat's with its first's.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> hits_;
  std::vector<std::uint32_t> misses_;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> repeats_;
};

}  // namespace

std::unique_ptr<Reader> make_peer_reader(const Shape& shape, std::size_t cache_bytes,
                                         const Dialect& dialect,
                                         std::vector<FileDescriptor> sockets) {
  return std::make_unique<PeerReader>(shape, cache_bytes, dialect, std::move(sockets));
}

}  // namespace ff::rows
