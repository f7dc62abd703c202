#include "cache/write_guard.h"

#include <sys/mman.h>

#include <atomic>

namespace ff {
namespace {

constexpr int kNoKey = -1;

std::atomic<int> cache_key = kNoKey;

// Whether that was a change.
bool set_rights(int rights) {
  const int key = cache_key.load(std::memory_order_relaxed);
  return key != kNoKey && pkey_get(key) != rights && pkey_set(key, rights) == 0;
}

}  // namespace

// Only the first cache tries for a key, since a call that is under way would lack the right to it.
void guard_cache(std::span<std::byte> pages) noexcept {
  static const int key = cache_key = pkey_alloc(0, PKEY_DISABLE_WRITE);
  if (key != kNoKey) pkey_mprotect(pages.data(), pages.size(), PROT_READ | PROT_WRITE, key);
}

void allow_cache_reads() noexcept { set_rights(PKEY_DISABLE_WRITE); }

CacheWriting::CacheWriting() noexcept : is_outermost_(set_rights(0)) {}

CacheWriting::~CacheWriting() {
  if (is_outermost_) allow_cache_reads();
}

}  // namespace ff
