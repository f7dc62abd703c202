#include "preload/large_objects.h"

#include <cstring>

namespace ff::paging {
namespace {

// As in the C library. A larger calloc may be of a table that stays mostly untouched.
constexpr std::size_t kMostClearedBytes = 32 << 20;

}  // namespace

void* LargeObjects::allocate(std::size_t size, std::size_t alignment, bool zeroed) {
  std::unique_lock lock(mutex_);
  follow_epoch();
  const auto kept =
      zeroed && size > kMostClearedBytes ? std::nullopt : spare_.take(size, alignment);
  void* object = kept ? arena_.address(*kept) : arena_.take(size, alignment);
  if (object == nullptr) return nullptr;
  objects_[object] = {size, epoch_};
  lock.unlock();
  return kept && zeroed ? std::memset(object, 0, size) : object;
}

bool LargeObjects::owns(const void* object) {
  const std::lock_guard lock(mutex_);
  return objects_.contains(object);
}

void LargeObjects::free(void* object) {
  const std::lock_guard lock(mutex_);
  const auto entry = objects_.extract(object);
  if (entry.empty()) std::abort();  // As the C library does for a pointer that it never gave out.
  release({static_cast<std::byte*>(object), entry.mapped().size}, entry.mapped().epoch);
}

std::size_t LargeObjects::size_of(const void* object) {
  const std::lock_guard lock(mutex_);
  return objects_.at(object).size;
}

bool LargeObjects::resize(void* object, std::size_t size) {
  const std::lock_guard lock(mutex_);
  auto& [before, epoch] = objects_.at(object);
  auto* start = static_cast<std::byte*>(object);
  if (size > before && !extend({start + before, size - before})) return false;
  if (size < before) release({start + size, before - size}, epoch);
  before = size;
  return true;
}

// Only a block that is too large to be cleared is sure to be new.
void* LargeObjects::move_sparse(void* object, std::size_t size) {
  const Arena::Pages old(static_cast<std::byte*>(object), std::min(size_of(object), size));
  if (old.size() <= kMostClearedBytes || !arena_.is_plain(old)) return nullptr;
  void* moved = allocate(size, kBlockBytes, /*zeroed=*/true);
  if (moved == nullptr) return nullptr;
  arena_.copy(old, static_cast<std::byte*>(moved));
  free(object);
  return moved;
}

void LargeObjects::follow_epoch() {
  if (const std::uint32_t now = arena_.epoch(); std::exchange(epoch_, now) != now) {
    drop_spare();
  }
}

void LargeObjects::release(Arena::Pages pages, std::uint32_t epoch) {
  follow_epoch();
  const std::size_t most = arena_.spare_bytes();
  if (epoch != epoch_ || pages.size() > most) return arena_.give_back(pages);
  if (spare_.free_size() + pages.size() > most) drop_spare();
  if (!arena_.make_plain(pages)) return arena_.give_back(pages);
  spare_.give_back(arena_.offset(pages.data()), pages.size());
}

// The spare pages may reach only part of the way.
bool LargeObjects::extend(Arena::Pages pages) {
  follow_epoch();
  const std::size_t start = arena_.offset(pages.data());
  const std::size_t kept = std::min(spare_.free_from(start), pages.size());
  if (kept < pages.size() && !arena_.take_at(pages.subspan(kept))) return false;
  if (kept > 0) spare_.take_at(start, kept);
  return true;
}

void LargeObjects::drop_spare() {
  const Extents dropped = std::exchange(spare_, {});
  for (const auto& [start, end] : dropped.ranges()) {
    arena_.give_back({arena_.address(start), end - start});
  }
}

}  // namespace ff::paging
