#include "reading/held_desk.h"

#include <absl/cleanup/cleanup.h>

#include "base/bits.h"
#include "reading/fetch.h"

namespace ff {
namespace {

// Desk n has 1/(n + 1) of this part of the cache, so sixteen have a tenth of it at most.
constexpr std::size_t kCachePerWindow = 32;
// One extent, and enough to fill 25 Gb/s at a round trip of 0.6 ms.
constexpr std::size_t kLeastWindowBytes = kExtentBlocks * kBlockBytes;
constexpr std::size_t kMostWindowBytes = std::size_t{2} << 20;
// A shorter answer costs its two ends more in system calls than in bytes.
constexpr std::size_t kLegBytesPerServer = 8 * kBlockBytes;
constexpr std::size_t kLeastLegServers = 4;
// Enough for a short round trip. Above it, windows shrink with the square of the number.
constexpr std::size_t kAmpleWindowBytes = 3 * kLeastWindowBytes;
// A long read's window grows to this part of what it has brought, or will.
constexpr std::size_t kArrivedPerWindow = 8;
// So many desks keep their pages between calls, or more beside a large cache.
constexpr std::size_t kLeastKeptDesks = 16;
// Giving back fewer pages would cost a small read more than its round trip.
constexpr std::size_t kAlwaysKeptBytes = 4 * kBlockBytes;

}  // namespace

std::uint32_t HeldDesk::number() {
  if (desk_ != nullptr) return number_;
  // A thread that once met many others must not stay at a desk with a small window.
  number_ = agent_->take_desk(number_ < kLeastKeptDesks / 2 ? number_ : 0);
  desk_ = &(*agent_->desks)[number_];
  return number_;
}

Desk& HeldDesk::desk() {
  number();
  return *desk_;
}

void HeldDesk::write_cache(absl::FunctionRef<void()> write) {
  agent_->write_cache([&] {
    if (!is_seated_) writer_.sit(*agent_->rows, number());
    is_seated_ = true;
    write();
  });
  if (writer_.take_request()) agent_->ask_for_pages();
}

void HeldDesk::cache(const Delivery& delivery, RowWriter::Arrival arrival) {
  if (!delivery.asked) return;
  write_cache([&] {
    writer_.add(delivery.region.id, *delivery.asked, delivery.pieces, delivery.bytes, arrival);
  });
}

void HeldDesk::choose(RegionId region, std::span<const Piece> pieces, bool are_summable,
                      std::uint8_t* is_wanted) {
  write_cache([&] { writer_.choose(region, pieces, are_summable, is_wanted); });
}

void HeldDesk::make_room_in_cache(std::size_t bytes) {
  write_cache([&] { writer_.make_room(bytes); });
}

void HeldDesk::release() noexcept {
  Desk* const held = std::exchange(desk_, nullptr);
  if (held == nullptr) return;
  reserved_.clear();
  is_seated_ = false;
  const std::size_t touched = std::exchange(touched_bytes_, 0);
  const bool was_widened = std::exchange(widened_bytes_, 0) != 0;
  if (std::exchange(parcel_count_, 0) != 0) {
    taken_parcels_ = {};
    return agent_->desks->desert(number_, agent_->member);
  }
  const std::size_t kept =
      std::max(kLeastKeptDesks, agent_->cache_bytes() / kCachePerWindow / kLeastWindowBytes);
  if ((number_ >= kept || was_widened) && touched > kAlwaysKeptBytes) agent_->discard(held->room);
  agent_->desks->give_back(number_, agent_->member);
}

void HeldDesk::widen_for(std::size_t arrived_bytes) {
  // It at least doubles, since its pages must be given back afterwards.
  const std::size_t bytes = std::min(arrived_bytes / kArrivedPerWindow, kMostWindowBytes);
  if (bytes >= 2 * kLeastWindowBytes && bytes >= 2 * window_bytes()) widened_bytes_ = bytes;
}

std::size_t HeldDesk::share_bytes() {
  return agent_->cache_bytes() / kCachePerWindow / (number() + 1);
}

std::size_t HeldDesk::widest_window_bytes() {
  return std::clamp(std::max(share_bytes(), widened_bytes_), kLeastWindowBytes, kMostWindowBytes);
}

std::size_t HeldDesk::window_bytes() {
  if (widened_bytes_ != 0) return widened_bytes_;
  const std::size_t rank = number() + 1;
  const std::size_t share = share_bytes();
  return std::clamp(std::max(share / rank, std::min(share, kAmpleWindowBytes)), kLeastWindowBytes,
                    kMostWindowBytes);
}

std::size_t HeldDesk::leg_bytes(std::size_t servers) {
  const std::size_t worthwhile = std::max(servers, kLeastLegServers) * kLegBytesPerServer;
  return std::min({worthwhile, window_bytes() / 2, kMostWindowBytes / 4});
}

std::optional<std::uint32_t> HeldDesk::reserve(std::size_t bytes) {
  number();
  bytes = (bytes + kCacheLine - 1) / kCacheLine * kCacheLine;
  std::uint32_t begin = 0;
  auto next = reserved_.begin();
  for (; next != reserved_.end() && next->begin - begin < bytes; ++next) begin = next->end;
  if (begin + bytes > kDeskRoomBytes) return std::nullopt;
  const auto end = static_cast<std::uint32_t>(begin + bytes);
  reserved_.insert(next, {begin, end});
  touched_bytes_ = std::max(touched_bytes_, end);
  return begin;
}

void HeldDesk::free_room(std::uint32_t offset) {
  reserved_.erase(std::ranges::find(reserved_, offset, &Stretch::begin));
}

std::uint32_t HeldDesk::take_parcel() {
  std::uint32_t word = 0;
  while (~taken_parcels_[word] == 0) ++word;
  const int bit = std::countr_one(taken_parcels_[word]);
  taken_parcels_[word] |= std::uint64_t{1} << bit;
  ++parcel_count_;
  return word * 64 + bit;
}

void HeldDesk::post(std::uint32_t parcel) {
  if (!unannounced_) return agent_->desks->post(number_, parcel);
  *unannounced_ |= 1U << agent_->desks->lay(number_, parcel);
}

// After an exception the desk is released, which takes its parcels back.
void HeldDesk::post_together(absl::FunctionRef<void()> work) {
  static_assert(kMaxCouriers <= 32);
  const absl::Cleanup end = [&] { unannounced_.reset(); };
  const std::uint32_t& couriers = unannounced_.emplace(0);
  work();
  for_each_bit(couriers, [&](int courier) { agent_->desks->announce(courier, number_); });
}

void HeldDesk::free_parcel(std::uint32_t parcel) {
  taken_parcels_[parcel / 64] &= ~(std::uint64_t{1} << parcel % 64);
  --parcel_count_;
}

}  // namespace ff
