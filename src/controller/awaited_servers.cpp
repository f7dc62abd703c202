#include "controller/awaited_servers.h"

#include <utility>

namespace ff {

void AwaitedServers::on_map(const ClusterMap& map, Nanos now) {
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    const ServerEntry& server = map.servers[id];
    Wait& wait = waits_[id];
    if (wait.since == server.awaited_since && wait.saved_wait_ns == server.saved_wait_ns) continue;
    wait.since = server.awaited_since;
    wait.saved_wait_ns = server.saved_wait_ns;
    wait.seen_at = now;
  }
}

void AwaitedServers::on_note(const RestartNote& note, Nanos now) {
  waits_[note.server].noted_at = now;
  if (note.saved_incarnation != 0) waits_[note.server].saved = note;
}

// Announcing a save earns no more time, since the server may lose power while it saves. It must go
// on saying so, until it says that the save is on its disk. That goes into the map, since the
// controllers may be restarted while it is away.
void AwaitedServers::amend(const ClusterMap& map, const std::function<bool(ServerId)>& has_crashed,
                           News& news, Nanos now) const {
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    const ServerEntry& server = map.servers[id];
    if (const RestartNote& note = waits_[id].saved;
        note.saved_incarnation == server.incarnation && server.incarnation != 0) {
      news.saved_shards[id] = note.shards;
    }
    const bool is_expected = absence_ns_ != 0 && !has_crashed(id) && keeps_its_copies(server);
    if (server.awaited_since != 0) {
      const Wait& wait = waits_[id];
      const Nanos end = std::max(wait.seen_at + std::max(absence_ns_, server.saved_wait_ns),
                                 wait.noted_at + absence_ns_);
      if (!is_expected || now >= end) {
        news.awaited[id] = false;
      } else if (wait.saved.saved_incarnation == server.incarnation &&
                 wait.saved.wait_ns > server.saved_wait_ns) {
        news.saved[id] = wait.saved.wait_ns;
      }
      continue;
    }
    // One that is heard is kept out for stalls or a broken path, which seldom repair by themselves.
    const auto change = news.up.find(id);
    const bool falls_silent =
        change != news.up.end() && !change->second && news.silent.contains(id);
    if (is_expected && falls_silent) news.awaited[id] = true;
  }
}

}  // namespace ff
