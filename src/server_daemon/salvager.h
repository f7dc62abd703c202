// Gives the blocks of reset shards back to the cluster, from the saves in a server's folder that
// the map names as those shards' last full copies. It changes no file.
#pragma once

#include <map>
#include <thread>

#include "net/host.h"
#include "server/disk/backlog.h"
#include "server/disk/segment_file.h"
#include "server_daemon/saved_file.h"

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
  struct Try {
    std::size_t eras = 0;  // Its shard's number of them then.
    // A sealed region of which no server had a segment that the save has left out, or 0.
    RegionId unfound = 0;
    MapPtr map;  // Only with that.

    [[nodiscard]] bool may_do_better_under(const ClusterMap& later, ShardId shard) const;
  };
  struct Found {
    Finding finding = Finding::kUnsure;
    std::optional<SegmentFile> file;
  };
  struct Save {
    std::optional<SavedOrigin> origin;
    std::map<Recovery, Try> spent;  // Eras of which it has given all that it can.
    Segment last_searched;
    bool is_unreadable = false;

    std::map<ShardId, Recovery> wanted_by(const ClusterMap& map);
    // Whether it has, or may have, blocks of a live region that it has not been able to give back.
    [[nodiscard]] bool is_needed_by(const ClusterMap& map) const;
  };
  class Pass;

  // Returns whether any is still needed.
  bool look_for_saves(const std::stop_token& stop);
  void note_needed_save(bool has_one);
  void salvage(const std::filesystem::path& path, Save& save, const std::stop_token& stop);
  // Asks every server, until one has it or all are sure that they have not.
  Found search(const Segment& segment, const std::stop_token& stop);
  [[nodiscard]] MapPtr map() const;

  const SavedFile& file_;
  const ServerId id_;
  Host& host_;
  Server& server_;
  const Timing timing_;
  std::map<SavedFile::Stamp, Save> saves_;
  std::uint64_t last_id_ = 0;
  Nanos extra_patience_ns_ = 0;  // It grows until a search ends in time.
  std::atomic<Epoch> tried_under_ = 0;
  std::jthread thread_;
};

}  // namespace ff
