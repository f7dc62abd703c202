// The tables that a restore makes anew, since they are gone or can't be kept. They stay hidden
// until nothing else can refuse the restore.
#pragma once

#include "table/snapshot.h"

namespace ff {

class RemadeTables {
 public:
  // `bare_row_bytes` is 0 unless the snapshot is known to hold bare rows of that size. `is_table`:
  // the caller has given it as rows, and not just as a region.
  void add(TableSnapshot::Copy table, std::uint64_t bare_row_bytes, bool is_table);
  // Takes a moment. True once all are whole.
  bool advance();
  // At one moment.
  void publish();

 private:
  // A snapshot that has been in a file has lost its padding, which a writable table needs.
  struct Padded {
    ff_region* saved = nullptr;
    OwnedRegions::value_type table;
    std::uint64_t copied_bytes = 0;
  };

  std::vector<TableSnapshot::Copy> copies_;
  std::optional<TableSnapshot> snapshot_;
  std::vector<Padded> padded_;
  std::size_t next_padded_ = 0;
};

}  // namespace ff
