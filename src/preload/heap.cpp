#include "preload/heap.h"

#include <sys/resource.h>

#include <cstring>

#include "preload/next.h"

namespace ff::paging {
namespace {

bool has_data_limit() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_DATA, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

}  // namespace

// Sizes rise from kMinBytes in steps of a sixteenth of the last power of two.
std::size_t Heap::size_of(std::size_t size_class) {
  const std::size_t floor = kMinBytes << (size_class / kStepsInDoubling);
  return floor + floor / kStepsInDoubling * (size_class % kStepsInDoubling);
}

std::size_t Heap::class_of(std::size_t size) {
  if (size <= kMinBytes) return 0;
  const std::size_t floor = std::bit_floor(size);
  const std::size_t step = floor / kStepsInDoubling;
  return kStepsInDoubling * std::countr_zero(floor / kMinBytes) + (size - floor + step - 1) / step;
}

std::uint8_t& Heap::slab_tag(const void* object) {
  return reinterpret_cast<std::uint8_t*>(slab_tags_.data())[arena_.offset(object) / kSlabBytes];
}

void* Heap::allocate(std::size_t size, std::size_t alignment, bool zeroed) {
  if (size > Arena::kBytes || alignment > Arena::kMaxAlignment) return nullptr;
  // Steps are powers of two, so a size that is a multiple of the alignment has a class that is too.
  if (const std::size_t aligned = round_up(size, alignment); aligned <= kMaxSlabObjectBytes) {
    return allocate_from_slab(class_of(aligned), zeroed);
  }
  return large_.allocate(round_up(size, kBlockBytes), std::max(alignment, kBlockBytes), zeroed);
}

void* Heap::allocate_from_slab(std::size_t size_class, bool zeroed) {
  const std::size_t size = size_of(size_class);
  SizeClass& from = classes_[size_class];
  std::unique_lock lock(from.mutex);
  if (!from.freed.empty()) {
    void* object = from.freed.back();
    from.freed.pop_back();
    lock.unlock();
    return zeroed ? std::memset(object, 0, size) : object;
  }
  if (from.unused.size() < size) {
    std::byte* slab = arena_.take(kSlabBytes, kSlabBytes);
    if (slab == nullptr) return nullptr;
    slab_tag(slab) = size_class + 1;
    from.unused = {slab, kSlabBytes};
    from.closed = {};
    if (has_data_limit()) close_unused(from);
  }
  if (const std::size_t open = from.unused.size() - from.closed.size(); open < size) {
    const std::size_t more = round_up(size - open, kBlockBytes);
    if (next().mprotect(from.closed.data(), more, PROT_READ | PROT_WRITE) != 0) return nullptr;
    from.closed = from.closed.subspan(more);
  }
  return std::exchange(from.unused, from.unused.subspan(size)).data();
}

void Heap::close_unused(SizeClass& size_class) {
  const Arena::Pages rest =
      size_class.unused.last(size_class.unused.size() / kBlockBytes * kBlockBytes);
  if (rest.empty()) return;
  next().mprotect(rest.data(), rest.size(), PROT_NONE);
  size_class.closed = rest;
}

// It doesn't wait, since a signal's handler may set a limit.
void Heap::close_unused() {
  for (SizeClass& size_class : classes_) {
    if (const std::unique_lock lock{size_class.mutex, std::try_to_lock}) close_unused(size_class);
  }
}

bool Heap::owns(const void* object) {
  return arena_.contains(object) && (slab_tag(object) != 0 || large_.owns(object));
}

void Heap::free(void* object) {
  if (const std::size_t tag = slab_tag(object); tag != 0) {
    const Arena::Pages pages(static_cast<std::byte*>(object), size_of(tag - 1));
    if (arena_.is_altered() && pages.size() >= kLeastMappedBytes && !arena_.make_plain(pages))
      return;
    SizeClass& to = classes_[tag - 1];
    const std::lock_guard lock(to.mutex);
    to.freed.push_back(object);
    return;
  }
  large_.free(object);
}

std::size_t Heap::usable_size(const void* object) {
  if (const std::size_t tag = slab_tag(object); tag != 0) return size_of(tag - 1);
  return large_.size_of(object);
}

bool Heap::resize(void* object, std::size_t size) {
  const std::size_t before = usable_size(object);
  if (slab_tag(object) != 0) return size <= before && size > before / 2;
  return size > kMaxSlabObjectBytes && size <= Arena::kBytes &&
         large_.resize(object, round_up(size, kBlockBytes));
}

void* Heap::move_sparse(void* object, std::size_t size) {
  if (slab_tag(object) != 0 || size > Arena::kBytes) return nullptr;
  return large_.move_sparse(object, round_up(size, kBlockBytes));
}

void Heap::lock_all() {
  for (SizeClass& size_class : classes_) size_class.mutex.lock();
  large_.lock();
}

void Heap::unlock_all() {
  large_.unlock();
  for (SizeClass& size_class : classes_) size_class.mutex.unlock();
}

}  // namespace ff::paging
