// Gives the blocks of reset shards back to the cluster, from the saves in a server's folder that
// the map names as those shards' last full copies. It changes no file.
#pragma once

#include <map>
#include <thread>

#include "runtime/host.h"
#include "runtime/server/saved_file.h"

namespace ff {

class Salvager {
 public:
  Salvager(const SavedFile& file, ServerId id, Host& host, Server& server, const Timing& timing)
      : file_(file), id_(id), host_(host), server_(server), timing_(timing) {}

  // For a server that has joined. It must be stopped before the host is paused.
  void start();
  void stop() { thread_ = {}; }

  // Under the host's lock. Whether it has yet to try every save since a lost shard last changed.
  [[nodiscard]] bool is_behind() const;

 private:
  struct Save {
    std::optional<SavedOrigin> origin;
    // Eras of which it has given all that it can, with their shards' number of eras then.
    std::map<Recovery, std::size_t> spent;
    // The map under which a sealed file could be neither found nor ruled out. A later one may do.
    Epoch stalled_under = 0;
    bool is_unreadable = false;

    std::map<ShardId, Recovery> wanted_by(const ClusterMap& map);
  };

  void look_for_saves(const std::stop_token& stop);
  void salvage(const std::filesystem::path& path, Save& save, const std::stop_token& stop);
  [[nodiscard]] MapPtr map() const;

  const SavedFile& file_;
  const ServerId id_;
  Host& host_;
  Server& server_;
  const Timing timing_;
  std::map<SavedFile::Stamp, Save> saves_;
  std::uint64_t last_id_ = 0;
  std::atomic<Epoch> tried_under_ = 0;
  std::jthread thread_;
};

}  // namespace ff
