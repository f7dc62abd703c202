#include "reading/held_request_buffer.h"

#include <absl/cleanup/cleanup.h>

#include "base/bits.h"
#include "reading/fetch.h"

namespace ff {
namespace {

// RequestBuffer n has 1/(n + 1) of this part of the cache, so sixteen have a tenth of it at most.
constexpr std::size_t kCachePerWindow = 32;
// One extent, and enough to fill 25 Gb/s at a round trip of 0.6 ms.
constexpr std::size_t kLeastWindowBytes = kExtentBlocks * kBlockBytes;
constexpr std::size_t kMostWindowBytes = std::size_t{2} << 20;
// A shorter answer costs its two ends more in system calls than in bytes.
constexpr std::size_t kSubBatchBytesPerServer = 8 * kBlockBytes;
constexpr std::size_t kLeastSubBatchServers = 4;
// Enough for a short round trip. Above it, windows shrink with the square of the number.
constexpr std::size_t kAmpleWindowBytes = 3 * kLeastWindowBytes;
// A long read's window grows to this part of what it has brought, or will.
constexpr std::size_t kArrivedPerWindow = 8;
// So many request buffers keep their pages between calls, or more beside a large cache.
constexpr std::size_t kLeastKeptRequestBuffers = 16;
// Giving back fewer pages would cost a small read more than its round trip.
constexpr std::size_t kAlwaysKeptBytes = 4 * kBlockBytes;

}  // namespace

std::uint32_t HeldRequestBuffer::number() {
  if (request_buffer_ != nullptr) return number_;
  // A thread that once met many others must not stay at a request buffer with a small window.
  number_ = agent_->take_request_buffer(number_ < kLeastKeptRequestBuffers / 2 ? number_ : 0);
  request_buffer_ = &(*agent_->request_buffers)[number_];
  return number_;
}

RequestBuffer& HeldRequestBuffer::request_buffer() {
  number();
  return *request_buffer_;
}

void HeldRequestBuffer::write_cache(absl::FunctionRef<void()> write) {
  agent_->write_cache([&] {
    if (!is_seated_) writer_.sit(*agent_->rows, number());
    is_seated_ = true;
    write();
  });
  if (writer_.take_request()) agent_->ask_for_pages();
}

void HeldRequestBuffer::cache(const Delivery& delivery, RowWriter::Arrival arrival) {
  if (!delivery.asked) return;
  write_cache([&] {
    writer_.add(delivery.region.id, *delivery.asked, delivery.pieces, delivery.bytes, arrival);
  });
}

void HeldRequestBuffer::choose(RegionId region, std::span<const Piece> pieces, bool are_summable,
                               std::uint8_t* is_wanted) {
  write_cache([&] { writer_.choose(region, pieces, are_summable, is_wanted); });
}

void HeldRequestBuffer::make_room_in_cache(std::size_t bytes) {
  write_cache([&] { writer_.make_room(bytes); });
}

void HeldRequestBuffer::release() noexcept {
  RequestBuffer* const held = std::exchange(request_buffer_, nullptr);
  if (held == nullptr) return;
  reserved_.clear();
  is_seated_ = false;
  const std::size_t touched = std::exchange(touched_bytes_, 0);
  const bool was_widened = std::exchange(widened_bytes_, 0) != 0;
  if (std::exchange(request_count_, 0) != 0) {
    taken_requests_ = {};
    return agent_->request_buffers->abandon(number_, agent_->member);
  }
  const std::size_t kept = std::max(kLeastKeptRequestBuffers,
                                    agent_->cache_bytes() / kCachePerWindow / kLeastWindowBytes);
  if ((number_ >= kept || was_widened) && touched > kAlwaysKeptBytes) agent_->discard(held->room);
  agent_->request_buffers->give_back(number_, agent_->member);
}

void HeldRequestBuffer::widen_for(std::size_t arrived_bytes) {
  // It at least doubles, since its pages must be given back afterwards.
  const std::size_t bytes = std::min(arrived_bytes / kArrivedPerWindow, kMostWindowBytes);
  if (bytes >= 2 * kLeastWindowBytes && bytes >= 2 * window_bytes()) widened_bytes_ = bytes;
}

std::size_t HeldRequestBuffer::share_bytes() {
  return agent_->cache_bytes() / kCachePerWindow / (number() + 1);
}

std::size_t HeldRequestBuffer::widest_window_bytes() {
  return std::clamp(std::max(share_bytes(), widened_bytes_), kLeastWindowBytes, kMostWindowBytes);
}

std::size_t HeldRequestBuffer::window_bytes() {
  if (widened_bytes_ != 0) return widened_bytes_;
  const std::size_t rank = number() + 1;
  const std::size_t share = share_bytes();
  return std::clamp(std::max(share / rank, std::min(share, kAmpleWindowBytes)), kLeastWindowBytes,
                    kMostWindowBytes);
}

std::size_t HeldRequestBuffer::sub_batch_bytes(std::size_t servers) {
  const std::size_t worthwhile = std::max(servers, kLeastSubBatchServers) * kSubBatchBytesPerServer;
  return std::min({worthwhile, window_bytes() / 2, kMostWindowBytes / 4});
}

std::optional<std::uint32_t> HeldRequestBuffer::reserve(std::size_t bytes) {
  number();
  bytes = (bytes + kCacheLine - 1) / kCacheLine * kCacheLine;
  std::uint32_t begin = 0;
  auto next = reserved_.begin();
  for (; next != reserved_.end() && next->begin - begin < bytes; ++next) begin = next->end;
  if (begin + bytes > kRequestRoomBytes) return std::nullopt;
  const auto end = static_cast<std::uint32_t>(begin + bytes);
  reserved_.insert(next, {begin, end});
  touched_bytes_ = std::max(touched_bytes_, end);
  return begin;
}

void HeldRequestBuffer::free_room(std::uint32_t offset) {
  reserved_.erase(std::ranges::find(reserved_, offset, &Stretch::begin));
}

std::uint32_t HeldRequestBuffer::take_request() {
  std::uint32_t word = 0;
  while (~taken_requests_[word] == 0) ++word;
  const int bit = std::countr_one(taken_requests_[word]);
  taken_requests_[word] |= std::uint64_t{1} << bit;
  ++request_count_;
  return word * 64 + bit;
}

void HeldRequestBuffer::post(std::uint32_t request) {
  if (!unannounced_) return agent_->request_buffers->post(number_, request);
  *unannounced_ |= 1U << agent_->request_buffers->lay(number_, request);
}

// After an exception the request buffer is released, which takes its requests back.
void HeldRequestBuffer::post_together(absl::FunctionRef<void()> work) {
  static_assert(kMaxIoWorkers <= 32);
  const absl::Cleanup end = [&] { unannounced_.reset(); };
  const std::uint32_t& io_workers = unannounced_.emplace(0);
  work();
  for_each_bit(io_workers,
               [&](int io_worker) { agent_->request_buffers->announce(io_worker, number_); });
}

void HeldRequestBuffer::free_request(std::uint32_t request) {
  taken_requests_[request / 64] &= ~(std::uint64_t{1} << request % 64);
  --request_count_;
}

}  // namespace ff
