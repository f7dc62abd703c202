// Gives a keyed table the rows and states of a snapshot, key by key. See keyed/forgetting.h for why
// the servers can't do it block by block.
#pragma once

#include "client/batch.h"
#include "client/keyed/table.h"
#include "table/restored_state.h"

namespace ff::keyed {

class Restoring {
 public:
  using States = RestoredStates;

  // Empty if neither is keyed. It changes nothing, and throws unless the two fit.
  static std::optional<Restoring> of(ff_region& table, ff_region& saved);

  [[nodiscard]] std::size_t row_bytes() const { return saved_->header.row_bytes(); }
  // Takes a few MB, and gives false if nothing was left.
  bool copy_some(const States& states);

 private:
  Restoring(ff_region& table, ff_region& saved);

  void copy(std::span<const Entry> entries, Numbers saved_numbers, const States& states);
  // Without `saved_numbers`, the states become zeros.
  void write(Numbers numbers, Bytes rows, Numbers saved_numbers, const States& states) const;

  ff_region table_;
  std::shared_ptr<Table> saved_;
  std::optional<std::vector<Entry>> entries_;  // The snapshot's, in the order of their rows.
  std::size_t done_ = 0;
  bool has_ended_ = false;
};

}  // namespace ff::keyed
