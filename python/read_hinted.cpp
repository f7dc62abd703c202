// Copies a hinted range out of the cache as it arrives. Until a program waits for it, none of it is
// asked for as demand, which would go ahead of other tenants' prefetches.
#include <fairfetch/fairfetch.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>

namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kBlockBytes = FF_BLOCK_SIZE;
constexpr std::uint64_t kSliceBytes = 64 * kBlockBytes;
constexpr auto kNap = 50us;
constexpr auto kPatience = 200ms;  // After that an unread prefetch counts as waste.

// As in _read_ahead.py.
enum Wish : std::uint8_t { kLater, kNow, kNever };

bool await_block(ff_region* region, std::uint64_t block, const std::atomic<Wish>& wish) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  while (wish == kLater && ff_peek(region, block, nullptr) == FF_PENDING) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(kNap);
  }
  return wish != kNever;
}

}  // namespace

// False if it has given up, or failed.
extern "C" FF_API bool read_hinted(ff_region* region, std::uint64_t start, std::uint64_t bytes,
                                   std::byte* out, const std::atomic<Wish>* wish) {
  for (std::uint64_t at = start, end = start + bytes; at < end;) {
    const std::uint64_t next = *wish == kNow ? end : std::min(end, at + kSliceBytes);
    for (std::uint64_t block = at / kBlockBytes; block * kBlockBytes < next; ++block) {
      if (!await_block(region, block, *wish)) return false;
    }
    if (ff_gather(region, &at, 1, next - at, out + (at - start)) != FF_OK) return false;
    at = next;
  }
  return true;
}
