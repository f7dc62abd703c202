// How restores keep out of each other's way, and out of snapshots. spec/restore_marks.pml checks
// it.
//
// A restore first writes to each table, which opens a call that no cut can pass, and only then sets
// its mark. It clears that before the call ends. So a mark that is the same before and after a cut
// is that of a restore which will write no more. A snapshot then refuses the table, and the next
// restore may take the mark over.
#pragma once

#include "client/cut_calls.h"
#include "protocol/restore_mark.h"

namespace ff {

// No repeat within the same restore would help, whatever its status.
struct FinalFailure : Error {
  using Error::Error;
};

class RestoreMarks {
 public:
  // They stay open as long as this lasts. Only shared ones have marks.
  RestoreMarks(ff_job& job, Regions tables);

  // Takes a moment. True once every restore that has marked one of the tables has ended or stopped.
  bool await_others();
  // After that. False if another restore has begun since, and the marks are then as they were.
  bool take();
  // For a restore that has changed nothing after all.
  void give_back() noexcept;

  // These three throw a FinalFailure if another restore has taken a mark. That one may have missed
  // a write of this one, so they leave all the tables marked.
  void check();
  // After a time in which the restore's call may not have been open.
  void renew();
  void finish();

  // After `await_others`: clears the marks of those that have stopped.
  void give_up_others();

 private:
  using Marks = std::vector<RestoreMark>;

  [[nodiscard]] Marks read() const;
  // `expected` may be empty, for any. It gives FF_EXISTS if one has another.
  [[nodiscard]] ff_status swap(const Marks& expected, const Marks& next) const;
  void change_own(RestoreMark next);
  [[noreturn]] void displace();

  ff_job& job_;
  Regions tables_;
  std::optional<Marks> seen_;  // Before this restore.
  bool is_cutting_ = false;
  CutCalls cut_;
  Marks own_;
  std::optional<RestoreMark> offered_;  // A swap to this has failed, and must be made again.
};

}  // namespace ff
