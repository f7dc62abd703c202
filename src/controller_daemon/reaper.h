// Frees what the jobs of a dead agent had, once it has been gone for reap_after_ms.
//
// Private regions can't be replaced, so they go only when the agent's own host proves its death,
// and that of their owners.
// A replaced version goes too when none of its holders has been allowed to read it for as long. If
// no controller or server has a link to them, it stays until an operator deletes it.
//
// A dead or long silent agent can't say which replaced versions its node holds, so its host's file
// is read instead.
//
// It also records a proved death once the agent's permit has run out, so that no command waits.
#pragma once

#include "agent_daemon/holds_file.h"
#include "controller_daemon/ledger.h"

namespace ff {

// Not thread-safe.
class Reaper {
 public:
  // What this controller hears.
  struct Hearing {
    std::function<bool(NodeId)> is_linked;
    std::function<bool()> hears_most_servers;
  };

  // `config` and `ledger` must outlive it.
  Reaper(const ClusterConfig& config, std::filesystem::path file, std::size_t controller,
         Ledger& ledger, Hearing hearing)
      : config_(config),
        file_(std::move(file)),
        controller_(controller),
        ledger_(ledger),
        hearing_(std::move(hearing)) {}

  // Call it every so often. Returns whether the catalog has changed.
  bool look(Nanos now);

 private:
  using Start = std::pair<NodeId, std::uint32_t>;  // A node, and its agent's incarnation.
  using Times = std::map<Start, Nanos>;
  struct Stake {
    bool has_private = false;
    bool has_replaced = false;
    bool is_unsettled = false;  // It may hold replaced versions that its record lacks.
    bool is_absent = false;
  };

  [[nodiscard]] bool is_absent(NodeId node) const;
  // Those with no link to this controller, and those that no daemon has heard for long.
  [[nodiscard]] std::vector<Start> silent_agents() const;
  [[nodiscard]] Stake stake_of(NodeId node) const;
  // With those that have been added to the file since, if that is needed to have `count`.
  [[nodiscard]] std::vector<ServerConfig> listed_servers(std::size_t count) const;
  // Empty if too few servers answer to tell.
  [[nodiscard]] std::optional<std::set<NodeId>> linked_elsewhere() const;
  [[nodiscard]] std::optional<std::set<NodeId>> linked_to_servers() const;
  // The answers of those that give one.
  [[nodiscard]] std::vector<nlohmann::json> ask_other_controllers(
      const std::string& path, const nlohmann::json& request) const;
  void note_deaths(Nanos now);
  void note_returns(const std::set<NodeId>& linked_elsewhere);
  bool reap_unreadable(Nanos step);
  bool settle_for(const Start& agent);
  bool answer_for(NodeId silent);
  [[nodiscard]] std::optional<HoldsFile::Entries> read_holds(NodeId node) const;
  // Doubts the versions that the node may hold, and those that it is known to if it `has_vanished`.
  bool doubt_holds(const Start& agent, bool has_vanished);
  bool doubt_silent(const Start& agent, const Stake& stake, bool may_be_linked);
  bool reap_dead(const Start& agent, const Stake& stake);
  bool lapse_holds(const Start& agent, const std::set<RegionId>& listed, std::set<RegionId> spared);
  // Once the decision is committed, the node's record counts as complete. False if that fails.
  bool settle(const Start& agent, const Ledger::Decision& decide);
  bool reap(const std::string& what, const std::function<void(const Catalog&, Edit&)>& edit);

  const ClusterConfig& config_;
  const std::filesystem::path file_;  // Of `config_`.
  const std::size_t controller_;
  Ledger& ledger_;
  const Hearing hearing_;
  Nanos last_look_ = 0;
  Times dead_since_;
  Times ended_for_;
  Times unlinked_for_;
  // For each agent whose holds were doubted, the first region that was made since it has gone.
  std::map<Start, RegionId> unseen_from_;
  std::map<RegionId, Nanos> unreadable_for_;
};

}  // namespace ff
