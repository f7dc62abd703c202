// A simulated program's lookups in its cache of rows, as the client library makes them.
#pragma once

#include "client/piece_reads.h"
#include "sim/daemons.h"
#include "workload/row_job.h"

namespace ff::sim {

class TableCache {
 public:
  TableCache(Attachment& attachment, const RegionInfo& table, std::size_t row_bytes)
      : attachment_(attachment),
        pieces_(attachment.job().pieces.cache.reader()),
        region_(table.id),
        row_bytes_(row_bytes) {}

  template <typename Visit>
  void for_each_piece(std::uint32_t row, Visit visit) const {
    ff::for_each_piece(covering(row * row_bytes_, row_bytes_), visit);
  }

  // True for a hit, which is copied to `out` and counts as a use.
  bool read(Piece piece, std::byte* out, Nanos clock) const {
    const Position position =
        pieces_.find(pieces_.view(region_), PieceReader::hash(region_, piece));
    Lessors lessors;
    if (position == kNoPosition ||
        !pieces_.copy(position, region_, piece, 0, {out, piece.length}, lessors) ||
        !pieces_.is_current(position, {region_, piece.block}, lessors, attachment_.leases(),
                            clock)) {
      return false;
    }
    pieces_.note_use(position);
    return true;
  }

  [[nodiscard]] bool holds(std::uint32_t row) const {
    bool has_all = true;
    for_each_piece(row, [&](Piece piece) { has_all = has_all && holds(piece); });
    return has_all;
  }

  void hint(const Rows& rows, Nanos clock) {
    std::vector<Piece> absent;
    for (const std::uint32_t row : rows) {
      for_each_piece(row, [&](Piece piece) {
        if (!holds(piece)) absent.push_back(piece);
      });
    }
    if (!absent.empty()) attachment_.agent().hint(attachment_.job(), region_, absent, clock);
  }

 private:
  [[nodiscard]] bool holds(Piece piece) const {
    return pieces_.holds(pieces_.view(region_), piece, true);
  }

  Attachment& attachment_;
  const PieceReader& pieces_;
  RegionId region_;
  std::size_t row_bytes_;
};

}  // namespace ff::sim
