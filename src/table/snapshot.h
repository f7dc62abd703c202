// One snapshot, in a program. Each try marks the sources, makes hidden regions like them, and has
// the servers fill those. A try that fails closes its regions, which deletes them.
#pragma once

#include "client/cut_calls.h"
#include "protocol/restore_mark.h"

namespace ff {

class TableSnapshot {
 public:
  struct Copy {
    ff_region* source = nullptr;
    std::string name;
    bool replaces = false;
  };

  // It throws unless they can be in one snapshot.
  TableSnapshot(std::vector<Copy> copies, bool writable);

  // Waits for a moment at most. True once the copies are whole.
  bool advance();
  // They are still hidden, and must stay open until they have their names.
  OwnedRegions take_copies() { return std::move(copies_); }
  // What must get its name at one moment with these, by `publish_all`.
  [[nodiscard]] Regions with_states(Regions copies) const;

 private:
  enum class Stage : std::uint8_t { kIdle, kMarking, kMarked, kCopying, kCopied };
  using Facts = std::vector<std::pair<std::uint64_t, RestoreMark>>;  // Each one's size and mark.

  static Facts facts_of(std::span<const RegionInfo> sources);
  void check_replacing() const;
  void mark();
  bool keep_marks(Facts facts);
  void copy();
  void end_try();
  [[nodiscard]] JobCall creation(const RegionInfo& model, std::string name, bool replaces,
                                 Likeness like) const;
  void ask(SnapshotCall step);

  const std::vector<Copy> wanted_;
  ff_job& job_;
  const bool writable_;
  Regions tables_;
  Stage stage_ = Stage::kIdle;
  std::vector<ListedState> states_;
  OwnedRegions opened_states_;
  Facts facts_;  // Of the tables and those, before the marks.
  OwnedRegions copies_;
  OwnedRegions state_copies_;
  CutCalls cut_{job_, fmt::format("can't take the snapshot '{}'", wanted_.front().name)};
};

}  // namespace ff
