// Finds the array of pointers that a program is walking, when its faults look random. Pure policy.
//
// The pointer that it has just followed is somewhere in its memory. If the words to one side of it
// point to where the last faults were, then those to the other side point to the next ones.
#pragma once

#include <functional>

#include "mapping/streams.h"

namespace ff::paging {

using PageWords = std::array<std::uint64_t, kBlockBytes / sizeof(std::uint64_t)>;

// A process's paged memory. What it shows may be out of date.
class ProgramView {
 public:
  using Visitor = std::function<bool(PageIndex page, const PageWords& words)>;

  ProgramView(std::uintptr_t base, PageIndex pages) : base_(base), pages_(pages) {}
  virtual ~ProgramView() = default;

  // Visits those of the pages that are mapped, until `visit` returns false.
  virtual void read(std::span<const PageIndex> pages, const Visitor& visit) const = 0;
  // Mapped pages that were full of pointers when they were evicted, the newest first.
  [[nodiscard]] virtual std::vector<PageIndex> pointer_pages() const = 0;
  // How far into the memory a word points, if it does.
  [[nodiscard]] std::optional<std::int64_t> target_of(std::uint64_t word) const {
    if ((word - base_) / kBlockBytes >= pages_) return std::nullopt;
    return word - base_;
  }
  [[nodiscard]] std::uintptr_t base() const { return base_; }
  [[nodiscard]] PageIndex pages() const { return pages_; }

 private:
  std::uintptr_t base_;
  PageIndex pages_;
};

class PointerSearch {
 public:
  // `view` must outlive this and its courses.
  explicit PointerSearch(const ProgramView& view) : view_(view) {}

  // `strays` are where the last faults were that no stream accounted for, this one first. Null if
  // it finds no array, or if it has lately looked in vain.
  std::unique_ptr<Course> on_stray(const std::deque<std::int64_t>& strays);

 private:
  std::vector<PageIndex> candidates();
  std::unique_ptr<Course> search(const std::deque<std::int64_t>& strays);

  const ProgramView& view_;
  std::size_t gap_ = 1;  // In strays, between searches.
  std::size_t waited_ = 0;
  std::size_t turn_ = 0;            // Among the older pages.
  std::deque<PageIndex> found_in_;  // The last few arrays.
};

}  // namespace ff::paging
