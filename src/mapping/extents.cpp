#include "mapping/extents.h"

#include <algorithm>

namespace ff::paging {

std::optional<std::size_t> Extents::take(std::size_t size, std::size_t alignment) {
  for (const auto& [first, end] : free_) {
    const std::size_t start = (first + alignment - 1) & ~(alignment - 1);
    if (start <= end && size <= end - start) {
      take_at(start, size);
      return start;
    }
  }
  return std::nullopt;
}

bool Extents::take_at(std::size_t start, std::size_t size) {
  if (!covers(start, size)) return false;
  remove(start, size);
  return true;
}

void Extents::remove(std::size_t start, std::size_t size) {
  if (!overlaps(start, size)) return;
  give_back(start, size);
  const auto around = std::prev(free_.upper_bound(start));
  const auto [first, end] = *around;
  free_.erase(around);
  if (first < start) free_.emplace(first, start);
  if (start + size < end) free_.emplace(start + size, end);
}

bool Extents::covers(std::size_t start, std::size_t size) const {
  const auto next = free_.upper_bound(start);
  if (next == free_.begin()) return false;
  const std::size_t end = std::prev(next)->second;
  return start <= end && size <= end - start;
}

bool Extents::overlaps(std::size_t start, std::size_t size) const {
  const auto next = free_.lower_bound(start + size);
  return size != 0 && next != free_.begin() && std::prev(next)->second > start;
}

void Extents::give_back(std::size_t start, std::size_t size) {
  if (size == 0) return;
  std::size_t end = start + size;
  auto next = free_.upper_bound(start);
  if (next != free_.begin() && std::prev(next)->second >= start) --next;
  while (next != free_.end() && next->first <= end) {
    start = std::min(start, next->first);
    end = std::max(end, next->second);
    next = free_.erase(next);
  }
  free_.emplace(start, end);
}

std::size_t Extents::free_size() const {
  std::size_t size = 0;
  for (const auto& [start, end] : free_) size += end - start;
  return size;
}

std::size_t Extents::free_from(std::size_t start) const {
  const auto found = free_.find(start);
  return found == free_.end() ? 0 : found->second - start;
}

}  // namespace ff::paging
