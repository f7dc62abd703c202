// Decides how long a server that has gone down is awaited, and how long one that keeps going down
// must then stay out. Neither bears on any answer: a wrong guess costs copying, or time with fewer
// copies. See journal/short-absences.md.
#pragma once

#include "controller/transitions.h"
#include "protocol/machine.h"

namespace ff {

class Absentees {
 public:
  explicit Absentees(const Timing& timing) : timing_(timing) {}

  // For each heartbeat of an incarnation that the map names. It `was_missed` unless it had been
  // heard lately, or this controller was paused.
  void heard(const Heartbeat& heartbeat, bool was_missed, Nanos now);
  // It is known to have lost its memory.
  void crashed(ServerId server) { records_[server].has_crashed = true; }
  void on_map(const ClusterMap& map, Nanos now);

  // Says who is awaited, and takes back the return of those that must stay out for longer.
  void amend(const ClusterMap& map, const Holdings& holdings, News& news, Nanos now) const;

 private:
  struct Record {
    std::uint64_t incarnation = 0;
    bool has_crashed = false;
    std::uint64_t saving_blocks = 0;  // By its last heartbeat, if that announced a save.
    Nanos heard_at = 0;
    Nanos steady_since = 0;  // The end of its last silence.
    Nanos lapses = 0;        // Its recent silences.
    Epoch awaited_since = 0;
    Nanos awaited_at = 0;  // When this controller first saw that map.

    [[nodiscard]] Nanos steady_ns() const { return heard_at - steady_since; }
  };

  [[nodiscard]] Nanos wait_ns(const Record& record) const;
  [[nodiscard]] Nanos probation_ns(const Record& record) const;

  Timing timing_;
  std::vector<Record> records_{kMaxServers};
};

}  // namespace ff
