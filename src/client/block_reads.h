// The reads of one batch. Hits are copied at once, and misses overlap.
//
// The first few misses take a ticket each, which is the quickest way for a few. The rest are asked
// for in *groups*, up to 2 MiB ahead, and copied out of the cache once a whole group is there.
#pragma once

#include <deque>

#include "client/window.h"

namespace ff {

class BlockReads {
 public:
  BlockReads(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Nanos deadline = kNever)
      : cursor_(cursor), region_(region), window_(cursor, kBlockBytes, deadline) {}
  ~BlockReads() { cursor_.set_more_follow(false); }
  BlockReads(const BlockReads&) = delete;
  BlockReads& operator=(const BlockReads&) = delete;

  void add(std::uint64_t block, std::size_t offset, std::size_t size, std::byte* out);
  // Waits for all that were added. More may follow.
  void finish();

 private:
  struct Reads {
    std::array<CacheReader::Place, kGroupBlocks> places;
    std::array<std::byte*, kGroupBlocks> outs;
    std::size_t count = 0;

    void add(const CacheReader::Place& place, std::byte* out) {
      places[count] = place;
      outs[count++] = out;
    }
  };
  struct Group : Reads {
    std::size_t ends_at = 0;  // It has been answered once this many of the window's have.
  };

  void start_added(bool are_last);
  void start(const CacheReader::Place& place, std::byte* out);
  // 0 for a small cache, where single reads go further ahead.
  [[nodiscard]] std::size_t most_groups() const;
  void open_group();
  void send_group();
  void collect_groups();

  Cursor& cursor_;
  const std::shared_ptr<RegionHandle>& region_;
  Window window_;
  Reads added_;  // Lookups are faster several at a time.
  bool is_long_ = false;
  std::deque<Group> groups_;
  bool is_gathering_ = false;  // The last group has not been sent.
};

}  // namespace ff
