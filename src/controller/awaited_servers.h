// Decides which of the servers that go down are awaited, and for how long. That bears on no answer:
// a wrong guess costs copying, or some time with one copy. See journal/short-absences.md.
#pragma once

#include <functional>

#include "controller/transitions.h"
#include "protocol/last_word.h"

namespace ff {

class AwaitedServers {
 public:
  explicit AwaitedServers(Nanos absence_ns) : absence_ns_(absence_ns) {}

  void on_map(const ClusterMap& map, Nanos now);
  void on_note(const RestartNote& note, Nanos now);
  // Adds to the news the waits that begin or end, and what servers have said of their saves.
  void amend(const ClusterMap& map, const std::function<bool(ServerId)>& has_crashed, News& news,
             Nanos now) const;

 private:
  struct Wait {
    Epoch since = 0;          // As in ServerEntry::awaited_since.
    Nanos seen_at = 0;        // When this controller first saw that in a map.
    Nanos saved_wait_ns = 0;  // The same, which starts the wait again.
    Nanos noted_at = 0;       // When the server last said that it is saving or loading.
    RestartNote saved;
  };

  Nanos absence_ns_;
  std::vector<Wait> waits_{kMaxServers};
};

}  // namespace ff
