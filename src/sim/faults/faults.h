// Breaks things at random, and repairs each after a while.
#pragma once

#include "sim/faults/stage.h"

namespace ff::sim {

class Faults {
 public:
  // Each trial uses its own mix of faults: one that is always there can hide what another would
  // find.
  Faults(Stage& stage, std::uint64_t seed);

  void run_for(Nanos duration_ns);
  void repair_all();
  // Starts the servers that a trial with scant room has kept back.
  void add_room();
  // Restarts a server with no data.
  void wipe_a_server();

 private:
  using Fault = void (Faults::*)();

  void pause_daemon();
  void pause_server();
  void crash_server();
  void crash_rack();
  void lend_shards();
  void restart_server_cleanly();
  void forget_server();
  void crash_agent();
  void crash_controller();
  void lose_store();
  void partition();
  void isolate_server();
  void stall_lanes();
  void reset_links();
  void throttle();
  void drain_server();
  void start_spare();
  void suspect_falsely();
  void swap_copies();
  void strand_writes();
  void replace_region();
  void flip_a_bit();
  void flip_a_mendable_bit();

  void flip(const ServerHost& host, const BlockCopy& block);
  void pause(Host& host, Nanos duration_ns = 0);  // 0: as long as any fault lasts.
  void suspect(ServerId id);
  void cut(Host& from, Host& to, std::initializer_list<Lane> lanes, Nanos duration_ns);
  void crash(ServerId id);
  void stop(ServerHost& server, bool host_stays_up);
  void repair_after(Nanos duration_ns, std::function<void()> repair);
  void note(const std::string& fault, const std::string& subject = "");
  [[nodiscard]] bool may_lose_data();
  Nanos duration();
  Host& any_host();
  ServerId any_server();

  Stage& stage_;
  Cluster& cluster_;
  Random random_;
  std::vector<Fault> mix_;
  Nanos gap_ns_;      // At most, between two faults.
  Nanos longest_ns_;  // That a fault lasts.
  std::multimap<Nanos, std::function<void()>> repairs_;
  std::vector<std::vector<SavedData>> disks_;  // All that each server has ever saved.
  std::size_t started_servers_;
  std::set<BlockKey> unmended_;  // Flipped, and not since seen with two sound copies.
  bool is_repairing_loss_ = false;
};

// Adds to the trial's marks what a daemon has counted.
// Unless bits are flipped, this mark shows a bug that a checksum caught and a retry hid.
inline constexpr const char* kDamagedBlocks = "damaged blocks";

void add_marks(const Server& server, Marks& marks);
void add_marks(const Agent& agent, Marks& marks);

}  // namespace ff::sim
