// A controller's copy of all that etcd holds: the map and the catalog.
//
// Every commit rewrites one key, the head, on condition that it is unchanged. So commits form one
// sequence whichever controllers make them, and each was decided on the state just before it.
//
// A commit can be held up on its way, and takes effect whenever it arrives, unless the head has
// changed. So one whose caller may go on without it is *announced* by an earlier one, and no
// controller answers from an announcement before the head has changed. A full etcd takes only
// deletions, so there it *withdraws* the announcement instead: see kGuardKey.
//
// A change that may outgrow a commit is recorded as an Intent. Whichever controller finds one
// carries it out before it decides anything else. While etcd takes no commit, it answers lookups as
// if it had.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/latency_buckets.h"
#include "controller/catalog.h"
#include "controller/catalog_feed.h"
#include "controller/change_order.h"
#include "controller/recent_names.h"
#include "controller_daemon/commit_log.h"
#include "controller_daemon/compactor.h"
#include "controller_daemon/records.h"
#include "controller_daemon/rollback_check.h"
#include "controller_daemon/stored_map.h"

namespace ff {

// Thread-safe. Calls throw FF_UNAVAILABLE if etcd fails, or if what it holds is not to be believed.
class Ledger {
 public:
  struct State {
    Catalog catalog;
    MapPtr map;  // Null until the cluster is founded.
    StoredMap stored_map;
    Sequence sequence = 0;        // Of the last commit.
    LeaseBook* leases = nullptr;  // Only in memory, so a decision changes it at once.
    std::shared_ptr<const CatalogFeed> feed = std::make_shared<CatalogFeed>();
    RecentNames recent_names;
    std::shared_ptr<ChangeOrder> order = std::make_shared<ChangeOrder>();  // As `leases`.
    std::uint32_t seat = 0;  // This controller's: see seat.h.

    void apply(const std::string& key, const std::optional<std::string>& value);
  };
  // Adds what should change to the edit, or throws. It may be run several times.
  using Decision = std::function<void(const State& state, Edit& edit)>;

  struct Outcome {
    bool changed = false;
    std::exception_ptr error;
  };

  // `on_map` is told the stored map after each exchange with etcd.
  Ledger(const ClusterConfig& config, std::size_t controller, std::function<void(MapPtr)> on_map);

  // Commits the decision, made on the latest state. Returns whether it changed anything. Calls that
  // wait together share one exchange with etcd.
  // If it `is_announced`, it can't take effect after any later call has been answered without it.
  bool update(const Decision& decide, bool is_announced = false);
  // The same for several, in order. Each takes effect, or fails, by itself.
  std::vector<Outcome> update_each(std::span<const Decision> decisions, bool is_announced);
  // The same for some that seldom change anything, and whose answers put no change in force.
  std::vector<Outcome> look_up_each(std::span<const Decision> decisions);
  // An announced update that does not wait for the servers that must answer after a full stop. It
  // is for the operator's word that some never will.
  void update_before_roll_call(const Decision& decide);
  // Shows the last state known, and never waits for etcd.
  void peek(const std::function<void(const State&)>& look) const;

  // For a Decision: stores `map` as the next one, with the catalog's part brought up to date.
  static void put_map(const State& state, ClusterMap map, Edit& edit);

  // For a Decision that adds no other map: begins this process's term if need be, and gives the
  // newest map.
  static ServedMap map_since_own_term(const State& state, Edit& edit);

  // For a Decision: commits even if nothing changes, which voids every commit that is on its way.
  static void touch(Edit& edit);

  [[nodiscard]] const std::shared_ptr<CatalogFeed>& feed() const { return feed_; }

  // What a server remembers, etcd must know too.
  void heard(const Heartbeat& heartbeat) { rollback_check_.heard(heartbeat); }
  void heard(const RollbackCheck::Marks& marks) { rollback_check_.heard(marks); }
  void note_other_releases(std::string advice) {
    rollback_check_.note_other_releases(std::move(advice));
  }
  [[nodiscard]] const RollbackCheck& rollback_check() const { return rollback_check_; }

  // Why the last read of etcd failed. Empty if it didn't.
  [[nodiscard]] std::string read_problem() const;
  // The same, or else why the last commit failed or the next will.
  [[nodiscard]] std::string problem() const;
  [[nodiscard]] LatencyBuckets commit_times() const;
  // For a Decision: if the last commit failed, makes an empty one, to learn when that is over.
  // Otherwise has etcd asked, now and then, whether it has room for one.
  void probe(Edit& edit);

 private:
  struct Call {
    const Decision& decide;
    bool is_announced = false;
    bool needs_roll_call = true;
    bool is_lookup = false;
    std::exception_ptr error;
    bool changed = false;
    bool done = false;
  };
  using Calls = std::vector<Call*>;

  bool submit(Call call);
  std::vector<Outcome> submit_each(std::span<const Decision> decisions, bool is_announced,
                                   bool is_lookup);
  void await(std::span<Call> own);
  std::size_t serve(const Calls& calls);
  std::size_t decide_all(const Calls& calls, Edit& merged);
  bool pursue_intent(const Calls& calls);
  void answer_ahead(const Calls& calls, const char* problem);
  void undo(const Edit& edit);
  void refresh();
  [[nodiscard]] bool has_announcement() const;
  bool outwait_announcement();
  bool follow(const LogReader& log);
  bool audit();
  void load();
  void check_room();
  bool commit(Edit edit, bool needs_roll_call);
  void adopt_head(const std::string& head);
  void adopt(std::span<const Edit> commits, bool are_own);
  void note_problem(std::string& problem, const char* text);

  const Nanos timeout_ns_;
  const Nanos check_period_ns_;
  const std::function<void(MapPtr)> on_map_;
  RollbackCheck rollback_check_;
  const std::shared_ptr<CatalogFeed> feed_ = std::make_shared<CatalogFeed>();

  std::mutex queue_mutex_;
  std::condition_variable served_;
  Calls waiting_;
  bool serving_ = false;

  // These belong to the one caller that is serving.
  EtcdClient etcd_;
  Compactor compactor_{etcd_};
  std::optional<std::string> head_;
  // The last at which a commit's condition failed. If it is still the head, its guard is gone.
  std::optional<std::string> refused_head_;
  // How often other programs had written to etcd when the last whole audit began, and the present.
  std::int64_t audited_writes_ = 0;
  std::int64_t auditing_writes_ = 0;
  std::string audit_from_;
  Nanos next_audit_ = 0;
  Nanos next_room_check_ = 0;
  bool is_room_check_due_ = false;
  Records records_;
  CommitLog log_;

  mutable std::mutex peek_;  // Held while the state changes.
  State state_{.leases = &feed_->leases, .feed = feed_};
  std::string read_problem_ = "etcd has not answered yet";
  std::string commit_problem_;
  std::string room_problem_;
  LatencyBuckets commit_times_;
};

}  // namespace ff
