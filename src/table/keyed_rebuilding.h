// Brings back a keyed table that has lost blocks. Its index can't be mended key by key, so all its
// blocks go back to the snapshot's, as another table's would. That takes rows from keys, so the
// header first tells every process to stop using the index, and afterwards to forget what it knew.
#pragma once

#include "client/keyed/table.h"

namespace ff::keyed {

// Whether the snapshot is keyed, and the table has lost blocks and is not known to have the same
// header. Its open handles could then make nothing of the snapshot's index.
bool is_beyond_restoring(ff_region& table, ff_region& saved);

// Throws if it is a copy of a keyed table that was being rebuilt.
void require_whole_index(ff_region& saved);

class Rebuilding {
 public:
  // Empty unless the snapshot is keyed and the table has lost blocks. It changes nothing, and
  // throws if the table is beyond restoring.
  static std::optional<Rebuilding> of(ff_region& table, ff_region& saved);

  [[nodiscard]] std::size_t row_bytes() const { return header_.row_bytes(); }
  // Before and after all the other blocks are written.
  void begin() const;
  void end() const;

 private:
  Rebuilding(ff_region& table, const Header& header) : table_(&table), header_(header) {}

  void write_header(std::uint64_t generation) const;

  ff_region* table_;
  Header header_;
};

}  // namespace ff::keyed
