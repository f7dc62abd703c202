// A memory server's state machine.
#pragma once

#include <functional>

#include "server/backup.h"
#include "server/cuts.h"
#include "server/fill_source.h"
#include "server/referrals.h"
#include "server/relay.h"
#include "server/repair_source.h"
#include "server/scrubber.h"
#include "server/sums_ahead.h"

namespace ff {

class Server final : public Machine, public TaskSource {
 public:
  Server(ServerOptions options, Network& network);
  ~Server() override;

  void on_message(LinkId link, Lane lane, const Message& message, Nanos now) override;
  void on_closed(LinkId link, Nanos now) override;
  void advance(Lane lane, Nanos now) override;
  [[nodiscard]] Nanos next_due(Lane lane) const override;
  [[nodiscard]] bool is_paced() const override { return replica_.scheduler->is_paced(); }

  // Before any message. The caller then takes tasks, which are the writes of the bulk lane.
  TaskSource& set_writes_apart(bool short_ones_too = false) {
    replica_.tasks.include_short = short_ones_too;
    replica_.tasks.are_taken = true;
    return *this;
  }
  Task* take_task(Nanos now) override;
  void finish_task(Task& task, Nanos now) override;
  [[nodiscard]] Nanos tasks_due() const override;

  // For when the kernel is slow to provide memory. Rebuilding and batches of writes can wait for
  // that, and reads can't.
  void pause_fills(bool paused, Nanos now);

  // ---- Reads on threads of their own ----

  // Before any message. The caller runs the machine that it returns, on that network and under
  // another lock. Otherwise this one does.
  DemandReads& set_demand_apart(Network& network);
  // What those threads leave to this machine, which is then due. It needs no lock.
  Mailbox<Referral>& referrals() { return replica_.reads.referrals; }
  Mailbox<RelayedOrder>& relayed() { return replica_.reads.relayed; }
  // As in Grant.
  std::uint64_t session_of(LinkId link, Nanos now) { return replica_.sessions.name_of(link, now); }
  // Brings `counters` and `limit_bytes_per_ns` up to date. It needs both locks.
  void collect_counts();

  // ---- Joining ----

  // The process that the map has for this id, if it is at another address and left this one no
  // data. It may still be serving, so this one does not ask for its place until it is ruled out.
  [[nodiscard]] const ServerEntry* rival() const;
  void rule_out(std::uint64_t incarnation, Nanos now);
  // Whether a map has named this incarnation, and whether that gave it the saved data's roles.
  [[nodiscard]] bool has_joined() const { return has_joined_; }
  [[nodiscard]] bool has_resumed() const { return has_resumed_; }

  // Tells the controllers that it is about to save and stop, or that it goes on after all.
  void announce_saving(bool is_saving, Nanos now);
  // Whether none of them would then take that for a crash.
  [[nodiscard]] bool may_hang_up(Nanos now) const {
    return !replica_.maps.awaits_controller() || now >= hang_up_at_;
  }

  // ---- Saving. Nothing else may be called from the first of these on. ----

  // The incarnation whose roles the data can take up again. 0 if it never had any.
  [[nodiscard]] std::uint64_t saved_incarnation() const;
  // Later ones that held the same data, and stopped before they saw a map that named them. The
  // controller may have admitted any of them.
  [[nodiscard]] std::vector<std::uint64_t> unjoined_incarnations() const;
  [[nodiscard]] const std::vector<Coverage>& coverage() const { return repairer_.coverage(); }
  // In order, with the blocks that its save has left out.
  [[nodiscard]] std::vector<Holding> holdings() const;
  void for_each_block(ShardId shard, const std::function<void(const BlockCopy&)>& visit) const;

  // It says which blocks a save may leave out, and is told of them when that is loaded.
  [[nodiscard]] Archive& archive() const { return *archive_; }

  // ---- Loading, before any other call, `resume` first. Discard the server if any part fails. ----

  void resume(std::uint64_t incarnation, const MapPtr& saved_map,
              std::vector<std::uint64_t> unjoined = {}, std::vector<Coverage> coverage = {});
  // Replaces the list that `resume` was given.
  void set_unjoined(std::vector<std::uint64_t> unjoined) { unjoined_ = std::move(unjoined); }
  void witness(const SeenCommit& mark) {
    if (mark.replaces(mark_)) mark_ = mark;
  }
  // False if the block finds no room.
  bool restore(ShardId shard, const BlockCopy& block);

  // ---- Giving back saved data that the cluster has gone on without ----

  // To the shard's primary. It must be sent again until `salvaging` has an answer with its id.
  void give_back(const Salvage& salvage, Nanos now);
  Salvaging& salvaging() { return salvaging_; }

  // ---- Inspection ----

  // Of epoch 0 until the first one arrives.
  [[nodiscard]] const MapPtr& map() const { return replica_.maps.shared(); }
  [[nodiscard]] const SeenCommit& mark() const { return mark_; }
  [[nodiscard]] bool is_member() const { return replica_.is_member(); }
  [[nodiscard]] const ServerCounters& counters() const { return replica_.counters; }
  [[nodiscard]] const LinkScheduler& scheduler() const { return *replica_.scheduler; }
  // What its path has been found to carry. 0: at least the configured rate.
  [[nodiscard]] double limit_bytes_per_ns() const;
  [[nodiscard]] const Scrubber& scrubber() const { return scrubber_; }
  [[nodiscard]] const BlockStore& store() const { return replica_.store; }
  [[nodiscard]] std::size_t sessions() const { return replica_.sessions.count(); }

 private:
  void on_renew(LinkId link, const Renew& renew, Nanos now);
  void on_ping(LinkId link, const Ping& ping);
  void on_gather(LinkId link, Lane lane, const Message& message, Nanos now);
  void on_usage(LinkId link, const Usage& usage, Nanos now);
  void on_map(const MapPtr& sent, Nanos now);
  void on_deletions(const Deletions& message, Nanos now);
  // True if this server has a part in a shard whose epoch changed.
  bool take_roles(const ClusterMap& old, Nanos now);
  void on_map_query(LinkId link, Epoch peers_epoch, Nanos now);
  void close_replaced_peers(const ClusterMap& old, Nanos now);
  void serve(const Transfer& transfer, Nanos now);
  void serve_demand(Nanos now);
  void advance_bulk(Nanos now);
  void pick_batch(Nanos now);
  void drop(const Transfer& transfer);
  void sweep(Nanos now);
  void run_timers(Nanos now);
  void report_soon(Nanos now);
  void send_heartbeat(Nanos now);
  [[nodiscard]] std::uint64_t incarnation_to_resume() const;
  // The map names another process, so the data here can never take up its roles again.
  [[nodiscard]] bool is_replaced() const;

  Replica replica_;
  const std::unique_ptr<Archive> archive_;
  Repairer repairer_{replica_};
  Scrubber scrubber_{replica_, repairer_};
  Salvaging salvaging_{replica_};
  PrimaryWrites writes_{replica_, repairer_, salvaging_, std::bind_front(&Server::serve, this)};
  ReadQueue reads_{replica_.reads, replica_.network, *replica_.scheduler,
                   replica_.counters.tenants};
  Relay relay_{replica_, reads_};
  Referrals referrals_{replica_, repairer_, writes_, *archive_};
  SumsAhead sums_ahead_{replica_};
  DemandReads* own_demand_ = replica_.demand_reads.get();  // Null once it is set apart.
  TrafficCounts counts_apart_;
  double demand_limit_ = 0;
  Backup backup_{replica_, repairer_};
  Cuts cuts_{replica_, repairer_, writes_, sums_ahead_};
  FillSource fill_source_{replica_, repairer_};
  RepairSource repair_source_{replica_, repairer_};

  std::uint64_t resumes_ = 0;
  std::vector<std::uint64_t> unjoined_;
  SeenCommit mark_;
  Epoch deletions_epoch_ = 0;  // The last map for which it has dropped the deletions that it knew.
  std::uint64_t ruled_out_ = 0;
  Epoch joined_ = 0;  // Of the incarnation whose data it has.
  bool has_joined_ = false;
  bool has_resumed_ = false;
  Nanos next_heartbeat_ = 0;
  bool is_saving_ = false;
  Nanos hang_up_at_ = 0;
  Nanos maps_paid_at_ = 0;
  Nanos next_sweep_ = 0;
  std::vector<Transfer> batch_;  // The last pick for the bulk lane.
  std::size_t served_ = 0;
  // Scratch space.
  std::vector<Transfer> picked_;
  std::vector<Transfer> dropped_;
  std::vector<CommitId> released_;
};

}  // namespace ff
