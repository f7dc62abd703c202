// A job's memory with the agent's side of it, a server that is only a version for each block, and
// programs that read through the cache. A forked child shares all but the agent's own records.
#pragma once

#include "agent/job_pages.h"
#include "base/invariant.h"
#include "base/random.h"
#include "cache/row_reader.h"
#include "cache/row_writer.h"

namespace ff {

using RowData = std::vector<std::byte>;

inline void append_content(RowData& data, RegionId region, Piece piece, std::uint64_t version) {
  const std::uint64_t seed = mix(BlockKey{region, piece.block}.bits() + (version << 48)) | 1;
  data.resize(data.size() + piece.length);
  for (std::uint64_t at = piece.offset; std::byte & each : std::span(data).last(piece.length)) {
    each = static_cast<std::byte>(seed * ++at >> 56);
  }
}

inline RowData content(RegionId region, Piece piece, std::uint64_t version = 0) {
  RowData data;
  append_content(data, region, piece, version);
  return data;
}

class RowRig {
 public:
  static constexpr std::uint32_t kWrittenBlocks = 1024;  // Of each region. The rest never are.
  static constexpr RegionId kRegions = 8;

  explicit RowRig(std::size_t capacity, std::size_t block_bytes = kBlockBytes, Stamp first = 0)
      : layout(capacity, block_bytes),
        stamps(capacity, memory.data() + layout.stamps_offset(), first) {
    leases().begin_term(0, 0, 0);
    set_lease(kSecond);
  }

  [[nodiscard]] LeaseTable& leases() const { return outside().leases; }
  void set_lease(Nanos until) const { leases().all_until = leases().until[0] = until; }
  // Twice the block's version, plus one while a write waits for its invalidation.
  [[nodiscard]] std::uint64_t state_of(BlockKey key) const {
    return key.block < kWrittenBlocks ? outside().states[key.region][key.block].load() : 0;
  }
  void write(BlockKey key) {
    ++outside().states[key.region][key.block];
    pages.invalidate(stamps, key);
    ++outside().states[key.region][key.block];
  }
  void drop(RegionId region) { pages.drop_region(stamps, region); }

  // False if it was cached already.
  bool read_block(BlockKey key) {
    if (const EntryId entry = blocks.reader().find(key); entry != kNoEntry) {
      blocks.touch(entry);
      return false;
    }
    pages.before_block(key);
    make_room();
    const RowData data = content(key.region, whole(key.block));
    blocks.fill(blocks.reserve(key), {data}, {}, Origin::kDemand);
    return true;
  }
  void lend_once() {
    pages.lend_to_rows([&] { make_room(); });
  }
  void lend() {
    while (rows.state->wants_pages != 0) lend_once();
  }
  void pin(RegionId region, std::size_t count) {
    while (!pages.pin_some(region, count, [&] { make_room(); })) {
    }
  }
  // The pages are zeroed, as freeing their memory does.
  std::size_t reserve(ReservationId id, std::size_t count) {
    for (std::vector<Page> taken;;) {
      const auto reserved = pages.reserve_some(id, count, taken, [&] { make_room(); });
      if (reserved) return reserved->pages;
      for (const Page page : taken) std::memset(rows.start_of(page), 0, layout.block_bytes());
    }
  }
  [[nodiscard]] Piece whole(std::uint32_t block) const {
    return {block, 0, static_cast<std::uint16_t>(layout.block_bytes())};
  }
  [[nodiscard]] bool are_blocks_whole() const {
    return std::ranges::all_of(blocks.holders(), [&](EntryId entry) {
      if (entry == kNoEntry) return true;
      const BlockKey key = blocks.key(entry);
      return std::ranges::equal(blocks.data(entry), content(key.region, whole(key.block)));
    });
  }

  const CacheLayout layout;
  const MemoryMap memory = inherited(layout.bytes());
  const RowCache rows{layout, memory.data()};
  BlockCache blocks{layout, memory.data(), make_eviction(layout.capacity(), true)};
  JobPages pages{blocks};
  StampWriter stamps;

  static MemoryMap inherited(std::size_t bytes) {
    MemoryMap shared = MemoryMap::shared(bytes);
    shared.advise(MADV_DOFORK);
    return shared;
  }

 private:
  struct Outside {
    LeaseTable leases;
    std::array<std::array<std::atomic<std::uint64_t>, kWrittenBlocks>, kRegions> states;
  };

  [[nodiscard]] Outside& outside() const { return *reinterpret_cast<Outside*>(outside_.data()); }
  void make_room() {
    for (const EntryId victim : blocks.make_room(Origin::kDemand)) {
      pages.note_block_evicted(blocks.key(victim));
    }
  }

  const MemoryMap outside_ = inherited(sizeof(Outside));
};

// A read of cached rows that can be held up between its steps.
class RowHits {
 public:
  // As a lookup of bags finds its rows, which have one length.
  struct ByTags {};

  RowHits(const RowRig& rig, RegionId region, std::span<const Piece> pieces,
          RowLookup::Purpose purpose = RowLookup::Purpose::kRead)
      : RowHits(rig, region, pieces, nullptr) {
    unread_bytes_ = lookup_.find(pieces_, places_.data(), purpose);
  }
  RowHits(const RowRig& rig, RegionId region, std::span<const Piece> pieces, ByTags /*unused*/)
      : RowHits(rig, region, pieces, nullptr) {
    is_by_tags_ = lookup_.can_find_by_tags();
    unread_bytes_ = is_by_tags_ ? lookup_.find_by_tags(pieces_, places_.data())
                                : lookup_.find(pieces_, places_.data(), RowLookup::Purpose::kRead);
  }

  RowHits& copy() {
    if (is_by_tags_) return copy_with_headers();
    lookup_.read(pieces_, places_.data(), [&](std::size_t at, const std::byte* row) {
      copies_[at].assign(row, row + pieces_[at].length);
    });
    return *this;
  }
  RowHits& confirm(Nanos now = 0) {
    const auto shard_of = [](std::uint32_t /*block*/) { return ShardId{0}; };
    lookup_.confirm(pieces_, places_.data(), rig_.leases(), now, shard_of, [](std::size_t) {});
    return *this;
  }

  [[nodiscard]] std::size_t count() const {
    return std::ranges::count_if(places_, &RowPlace::is_found);
  }
  [[nodiscard]] std::size_t unread_bytes() const { return unread_bytes_; }
  // Those that are no version that their block has had since the read began.
  [[nodiscard]] std::size_t wrong() const {
    std::size_t wrong = 0;
    const std::vector<std::uint64_t> newest = versions();
    for (std::size_t at = 0; at < pieces_.size(); ++at) {
      bool is_right = !places_[at].is_found();
      for (std::uint64_t version = oldest_[at]; !is_right && version <= newest[at]; ++version) {
        is_right = copies_[at] == content(region_, pieces_[at], version);
      }
      wrong += is_right ? 0 : 1;
    }
    return wrong;
  }
  [[nodiscard]] std::vector<Piece> misses() const {
    std::vector<Piece> misses;
    for (std::size_t at = 0; at < pieces_.size(); ++at) {
      if (places_[at].is_found()) continue;
      const std::uint32_t block = pieces_[at].block;
      misses.push_back(lookup_.is_pinned(block) ? rig_.whole(block) : pieces_[at]);
    }
    return misses;
  }

 private:
  RowHits(const RowRig& rig, RegionId region, std::span<const Piece> pieces,
          std::nullptr_t /*unused*/)
      : rig_(rig),
        region_(region),
        pieces_(pieces.begin(), pieces.end()),
        oldest_(versions()),
        lookup_(rig.rows, region, true),
        places_(pieces.size()),
        copies_(pieces.size()) {}

  RowHits& copy_with_headers() {
    std::vector<const std::byte*> rows(pieces_.size());
    std::vector<RowHeader> headers(pieces_.size());
    RowData joined;
    lookup_.locate(pieces_, places_.data(), nullptr, rows.data(), joined);
    for (std::size_t at = 0; at < rows.size(); ++at) {
      if (rows[at] == nullptr) continue;
      std::memcpy(static_cast<void*>(&headers[at]), rows[at] - sizeof(RowHeader),
                  sizeof(RowHeader));
      copies_[at].assign(rows[at], rows[at] + pieces_[at].length);
    }
    const std::size_t found = count();
    const bool has_kept_all = lookup_.check_headers(pieces_, places_.data(), headers.data());
    FF_ASSERT(has_kept_all == (count() == found));
    return *this;
  }
  [[nodiscard]] std::vector<std::uint64_t> versions() const {
    std::vector<std::uint64_t> all;
    all.reserve(pieces_.size());
    for (const Piece piece : pieces_) all.push_back(rig_.state_of({region_, piece.block}) / 2);
    return all;
  }

  const RowRig& rig_;
  RegionId region_;
  std::vector<Piece> pieces_;
  std::vector<std::uint64_t> oldest_;
  RowLookup lookup_;
  std::vector<RowPlace> places_;
  std::vector<RowData> copies_;
  std::size_t unread_bytes_ = 0;
  bool is_by_tags_ = false;
};

// One thread of a program.
class RowReader {
 public:
  RowReader(const RowRig& rig, Seat seat) : rig_(rig) { writer_.sit(rig.rows, seat); }

  // Returns how many missed.
  std::size_t read(RegionId region, std::span<const Piece> pieces) {
    RowHits hits(rig_, region, pieces);
    wrong += hits.copy().confirm().wrong();
    used_bytes += hits.unread_bytes();
    fetch(region, hits.misses(), RowWriter::Arrival::kDemanded);
    return pieces.size() - hits.count();
  }
  bool hits(RegionId region, Piece piece) { return read(region, {&piece, 1}) == 0; }
  // As a lookup of bags does. Returns how many missed, and how many of those came to be cached.
  std::pair<std::size_t, std::size_t> sum(RegionId region, std::span<const Piece> pieces) {
    RowHits hits(rig_, region, pieces, RowHits::ByTags());
    wrong += hits.copy().confirm().wrong();
    const std::vector<Piece> misses = hits.misses();
    std::vector<std::uint8_t> is_wanted(misses.size());
    writer_.choose(region, misses, /*are_summable=*/true, is_wanted.data());
    std::vector<Piece> wanted;
    for (std::size_t at = 0; at < misses.size(); ++at) {
      if (is_wanted[at] != 0) wanted.push_back(misses[at]);
    }
    if (!wanted.empty()) writer_.make_room(wanted.size() * row_record_bytes(wanted[0].length));
    fetch(region, wanted, RowWriter::Arrival::kChosen);
    return {misses.size(), wanted.size()};
  }
  void hint(RegionId region, std::span<const Piece> pieces) {
    const RowHits hits(rig_, region, pieces, RowLookup::Purpose::kHint);
    hinted_bytes += fetch(region, hits.misses(), RowWriter::Arrival::kHinted);
  }

  std::size_t wrong = 0;
  std::size_t hinted_bytes = 0;
  std::size_t used_bytes = 0;

 private:
  std::size_t fetch(RegionId region, const std::vector<Piece>& pieces, RowWriter::Arrival arrival) {
    const Stamp asked = rig_.rows.stamps.now();
    std::vector<Piece> answered;
    RowData data;
    for (const Piece piece : pieces) {
      const std::uint64_t state = rig_.state_of({region, piece.block});
      if (state % 2 != 0) continue;
      answered.push_back(piece);
      append_content(data, region, piece, state / 2);
    }
    if (!answered.empty()) writer_.add(region, asked, answered, data.data(), arrival);
    return data.size();
  }

  const RowRig& rig_;
  RowWriter writer_;
};

}  // namespace ff
