// Everything that can refuse to restore tables in place. It changes nothing. A checkpoint makes one
// too, so that none is reported which could not be restored.
#pragma once

#include <deque>

#include "table/restored_table.h"

namespace ff {

class RestorePlan {
 public:
  RestorePlan(ff_job& job, std::span<const ff_restore_part> parts, RestoreTime time);

  std::deque<RestoredTable>& tables() { return tables_; }
  // False if a table has got another optimizer since.
  [[nodiscard]] bool has_all_states() const;

 private:
  void add_states(std::span<const ff_restore_part> parts);

  ff_job& job_;
  Regions targets_;
  Regions sources_;
  OwnedRegions states_;
  OwnedRegions saved_states_;
  std::deque<RestoredTable> tables_;
};

}  // namespace ff
