// The regions that a job's cache has pinned by itself, as cache/table_demand.h asked, and whether
// they still earn their pages. Each is pinned from its start up to the end of one of its tables.
#pragma once

#include <deque>
#include <optional>

#include "agent/pins.h"

namespace ff {

class KeptTables {
 public:
  KeptTables(Pins& pins, const RowCache& rows) : pins_(pins), rows_(rows) {}

  // Begins the pin that a program has asked for, if there is one and it fits.
  void take_request();
  // The one that still lacks pages.
  [[nodiscard]] std::optional<RegionId> incomplete() const;
  [[nodiscard]] std::size_t pages() const;
  [[nodiscard]] bool has(RegionId region) const { return proven_at_.contains(region); }

  void note_block_fetched() { other_bytes_ += rows_.layout.page_bytes(); }
  // Ends those of which less than half has been read for a long time. It mostly returns at once.
  void review();
  // The caller ends its pin.
  void forget(RegionId region) { proven_at_.erase(region); }
  // False if there was none.
  bool end_all();

 private:
  // In bytes that the job has missed, so it stands still while nothing else wants the pages.
  [[nodiscard]] std::uint64_t now() const { return rows_.state->judged_bytes + other_bytes_; }
  bool has_been_read(RegionId region);
  // How long it may go unread: four times as long for each time that it was let go in vain.
  [[nodiscard]] std::uint64_t patience(RegionId region) const;

  Pins& pins_;
  const RowCache& rows_;
  std::map<RegionId, std::uint64_t> proven_at_;
  std::deque<RegionId> let_go_;  // The latest, the oldest first.
  RegionId newest_ = 0;
  std::uint64_t other_bytes_ = 0;
  std::uint64_t reviewed_at_ = 0;
};

}  // namespace ff
