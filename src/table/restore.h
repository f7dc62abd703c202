// One restore, from the C ABI, the Python package or the command. All that can refuse it comes
// before its first write. Every write gives a row the same bytes, so one that fails is just made
// again, but no write of an earlier try may come after the call has returned.
#pragma once

#include <thread>

#include "table/remade_tables.h"
#include "table/restore_marks.h"
#include "table/restore_plan.h"

namespace ff {

struct RestoreRequest {
  ff_restore_part part{};
  // If the part has no region: the table's name. It is made if there is none.
  std::string name;
  bool is_anothers = false;  // The name must mean another tenant's table.
  // Where the caller takes the snapshot's rows to begin, if it says.
  std::uint64_t saved_first_byte = 0;
};

// One thread makes all its calls.
class Restore {
 public:
  // Their regions stay open as long as this lasts.
  explicit Restore(std::vector<RestoreRequest> requests);
  Restore(const Restore&) = delete;
  Restore& operator=(const Restore&) = delete;
  ~Restore() { stop(CallEnd::kFailed); }

  // Takes a moment. True once all is restored.
  bool advance();

 private:
  enum class Stage : std::uint8_t {
    kFinding,
    kAwaitingOthers,
    kMaking,
    kHeads,  // From here on, tables may have changed.
    kAtServers,
    kAtNode,
    kFinishing,
    kDone
  };

  void take_step();
  void find_tables();
  void begin();
  void open_call();
  void write_heads();
  void ask_servers();
  void copy_some();
  void keep_marks();
  bool may_repeat(const std::exception& error);
  void outwait_servers() noexcept;
  void stop(CallEnd how) noexcept;

  const std::vector<RestoreRequest> requests_;
  ff_job& job_;
  OwnedRegions found_;                  // By name.
  std::vector<ff_restore_part> parts_;  // Those that are restored in place.
  std::optional<RemadeTables> remade_;
  std::optional<RestoreMarks> marks_;
  std::optional<RestorePlan> plan_;
  SnapshotCall order_;
  CutCalls cut_;
  Stage stage_ = Stage::kFinding;
  std::size_t next_table_ = 0;
  std::size_t plans_ = 0;
  std::optional<std::thread::id> caller_;  // Which has a call open.
  bool may_have_lapsed_ = false;           // That call, on some table.
  Nanos checked_at_ = 0;                   // The marks.
  Nanos progress_at_ = 0;
  bool is_trying_ = false;  // The servers may be at work.
  Nanos strays_end_ = 0;    // Until then, they may go on with a try that has failed.
};

// All of it. Failures throw.
void restore(std::vector<RestoreRequest> requests);

}  // namespace ff
