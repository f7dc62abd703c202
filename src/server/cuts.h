// A primary's part in snapshots: it marks regions once no call is half done in them, and then has
// them copied as they were. Any change to one of its shards ends the cut, so a cut lives in this
// process's memory alone. A restore is a cut that only copies. spec/snapshots.pml has the rules.
#pragma once

#include "server/region_copier.h"

namespace ff {

class Cuts {
 public:
  Cuts(Replica& replica, Repairer& repairer, PrimaryWrites& writes, SumsAhead& sums_ahead)
      : replica_(replica), copier_(replica, repairer, writes, sums_ahead) {}

  void on_cut(LinkId link, const Cut& order, Nanos now);
  void on_calls_ended(const CallsEnded& ended, Nanos now);
  void on_renew(const Renew& renew, Nanos now);
  void on_closed(LinkId link, Nanos now);
  void on_map(Nanos now);
  // With each heartbeat.
  void review(Nanos now);

  // Copies a few blocks, in the bulk lane's turn.
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return copier_.next_due(); }

 private:
  struct State {
    LinkId link = kNoLink;
    Cut order;  // The last kMark or kCopy.
    Nanos asked_at = 0;
    std::vector<OpenCalls::Claim> awaited;
    bool is_marking = false;
    bool holds_writers = false;
  };
  using Table = std::map<CutId, State>;

  [[nodiscard]] bool leads_all(const Cut& order, Nanos now) const;
  void begin_mark(State& cut, bool is_new_round, Nanos now);
  void ask_claimants(const State& cut);
  void mark_if_drained(State& cut, Nanos now);
  void mark_drained(Nanos now);
  void note_debts(const Cut& order);
  // False if one is damaged.
  bool pay_into_images(const RegionCopy& copy, CopyOnWrite::Mark& mark);
  CopyOnWrite::Image* image_of(ShardId shard, BlockKey key, CopyOnWrite::Mark& mark);
  void let_writers_go(State& cut, Nanos now);
  void report_progress(const State& cut);
  Table::iterator end(Table::iterator cut, ff_status status, Nanos now);

  Replica& replica_;
  RegionCopier copier_;
  Table cuts_;
};

}  // namespace ff
