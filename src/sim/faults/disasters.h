// Failures of a whole site, which end only with an operator's help. Random faults never line up so.
#pragma once

#include "sim/faults/stage.h"

namespace ff::sim {

class Disasters {
 public:
  struct Load {
    std::function<void()> begin;  // Sets the programs to work.
    std::function<void()> end;    // Returns once they are idle and every copy is restored.
  };

  Disasters(Stage& stage, Load load, std::uint64_t seed)
      : stage_(stage), cluster_(stage.cluster), load_(std::move(load)), random_(seed) {}

  // Plays one of them on a cluster that is whole, and leaves it so.
  void play();

 private:
  // What a stopped cluster has on its disks.
  struct Disks {
    MapPtr store;
    std::map<ServerId, SavedData> saves;
  };

  void lose_servers_for_good();
  void replace_servers_that_are_cut_off();
  void restore_all_but_one_server();

  Disks stop_all();
  void start_all(const Disks& disks);
  void set_cut(const std::vector<Host*>& inside, bool is_cut) const;
  void forget(const std::vector<ServerId>& ids);
  void run_for(Nanos duration_ns);
  void note(const std::string& disaster);
  [[nodiscard]] std::vector<ServerId> running_servers() const;
  const ShardConfig& any_shard();

  Stage& stage_;
  Cluster& cluster_;
  Load load_;
  Random random_;
};

}  // namespace ff::sim
