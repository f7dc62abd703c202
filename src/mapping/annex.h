// Where the evictor has mremap put the pages that UFFDIO_MOVE can't take.
//
// A program may replace any of its pages at any moment, and no call drops a page only if it is
// still the one that was meant. So they are moved, which destroys nothing, and looked at
// afterwards. See journal/same-result.md.
#pragma once

#include "mapping/exchange.h"
#include "mapping/page_map.h"

namespace ff::paging {

// A batch's worth of addresses, which are unmapped between uses.
class Annex {
 public:
  enum class Page : std::uint8_t { kMissing, kProtected, kUnprotected };

  // `own` is a batch's worth of addresses that the caller has mapped, which makes it unique.
  explicit Annex(std::uintptr_t own);
  // In the thread that will use it.
  void open();

  [[nodiscard]] std::uintptr_t address() const { return address_; }
  // False if /proc was out of reach, or the program has mapped something there.
  [[nodiscard]] bool is_usable() const;

  // Leaves their mapping in place and empty. It fails unless they are all in one. If a userfaultfd
  // watches that, it returns only once the move has been read of.
  [[nodiscard]] bool take(std::span<std::byte> pages) const;
  // Undoes `take`, for pages that are not watched. Throws if a thread has missed one meanwhile.
  // `spare` holds back those that come while it looks.
  void give_back(std::span<std::byte> pages, const Userfault& spare) const;
  // Says what `take` has brought, and copies it. A missing page is zeros.
  void read(std::span<Page> pages, std::span<PageContent> contents) const;
  void clear(const Userfault& userfault) const;

 private:
  using Entries = std::array<PageMap::Entry, kBatchPages>;

  [[nodiscard]] Entries look_at(std::uintptr_t address, std::size_t pages) const;

  std::uintptr_t address_;
  PageMap page_map_;
};

// By mlock.
bool is_locked(std::span<std::byte> pages);
// Copies pages of the calling process up to the first that can't be read, and returns how many.
std::size_t read_own(std::span<std::byte> pages, std::span<PageContent> copies);

}  // namespace ff::paging
