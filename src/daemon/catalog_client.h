// Asks the controllers about tenants and regions.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/error.h"
#include "config/config.h"
#include "controller/catalog.h"
#include "protocol/sync.h"

namespace ff {

struct TenantInfo {
  TenantId id = 0;
  std::string name;
  std::uint64_t lost_credentials = 0;  // Before the one that it has shown.
};

// A start of a node's agent, and what its earlier starts have left in the catalog.
struct Registration {
  NodeId node = 0;
  std::uint32_t incarnation = 0;  // Below 2^24, and higher than for any earlier start.
  std::vector<RegionId> held;
  std::uint64_t cluster_id = 0;  // No other cluster takes this start's calls.
  std::vector<Holder> holders;
  // The newest, and never one of a backup that the cluster has been restored from.
  ServedMap map;
  Sequence sequence = 0;
  bool must_wait = false;  // As in AgentRecord.

  FF_FIELDS(node, incarnation, held, cluster_id, holders, map, sequence, must_wait)
};

// See controller/lease_book.h.
struct Collection {
  std::uint64_t token = 0;
  Sequence sequence = 0;  // The node's leases cover all later commits.

  FF_FIELDS(token, sequence)
};

// What a call on several regions gives for one of them.
struct RegionAnswer {
  Status status = FF_OK;
  std::string refusal;
  RegionInfo region;
  bool is_replaced = false;  // Only a reopening gives these two.
  Authorship authorship = Authorship::kAnothers;

  FF_FIELDS(status, refusal, region, is_replaced, authorship)
  // Throws its refusal.
  void check() const {
    if (status != FF_OK) throw Error(status, refusal);
  }
};
using RegionAnswers = std::vector<RegionAnswer>;

// One of a job's private or unpublished regions, which goes unless it lasts longer than `ended`.
struct Discard {
  JobRef job;
  RegionId region = 0;
  Lifetime ended = Lifetime::kCreator;

  bool operator==(const Discard&) const = default;
};

struct SyncAnswer {
  RegionAnswer outcome;  // With no region.
  SyncState state;
};

// Replaces the answers that are `open` by what `ask` gives for the questions in their places.
template <typename Question>
void fill_in(RegionAnswers& answers, const auto& is_open, const std::vector<Question>& questions,
             const auto& ask) {
  std::vector<Question> open;
  for (std::size_t at = 0; at < answers.size(); ++at) {
    if (is_open(answers[at])) open.push_back(questions[at]);
  }
  if (open.empty()) return;
  RegionAnswers given = ask(std::move(open));
  std::size_t next = 0;
  for (RegionAnswer& answer : answers) {
    if (is_open(answer)) answer = std::move(given.at(next++));
  }
}

// Thread-safe. A call tries every controller until its deadline, takes effect at most once, sees
// every call that returned before it began, and throws an Error that a tenant may be shown. One
// that is given a deadline is not decided on after it.
class CatalogClient {
 public:
  virtual ~CatalogClient() = default;

  // Comes before any other call. The incarnation is above the folder's last, whatever the catalog
  // recalls.
  virtual Registration register_agent(NodeId node, const FolderHistory& folder,
                                      const ServedTerm& served) = 0;
  // See Catalog::end_agent. Tries each controller once.
  virtual void end_agent(bool holds_nothing) = 0;
  virtual TenantInfo authenticate(const std::string& credential) = 0;
  // They start hidden. Naming one is a second step, so that a late copy of the first can't bring
  // back a deleted name.
  virtual RegionAnswers create(TenantId tenant, const JobRef& job,
                               const std::vector<NewRegion>& regions, Nanos deadline) = 0;
  virtual RegionAnswers open(TenantId tenant, const std::vector<std::string>& names) = 0;
  // What `open` or `create` gave the job before, with the rights that the tenant has now.
  virtual RegionAnswers reopen(TenantId tenant, const JobRef& job,
                               const std::vector<FullRegionId>& regions) = 0;
  // As many as fit in one reply to a job.
  virtual ListPage list(TenantId tenant, const ListQuery& query) = 0;
  // Gives hidden regions their names. A sealed one gets a sealed_epoch of at least map_epoch.
  virtual RegionAnswers publish(const JobRef& job, const std::vector<Publication>& regions,
                                Epoch map_epoch, Nanos deadline) = 0;
  // The same at one moment, for all or for none. Returns the sealed_epoch of the sealed ones.
  virtual Epoch publish_all(const Intent& intent, Nanos deadline) = 0;
  // The answers have no region. If it `unlinks`, sealed versions stay while they are open.
  virtual RegionAnswers remove(TenantId tenant, const std::vector<std::string>& names, bool unlinks,
                               Nanos deadline) = 0;
  // Of all the calls with one `change`, one at most takes effect, and the later ones then succeed.
  // Its id is 0 if there will be no other.
  virtual void rename(TenantId tenant, const std::string& from, const std::string& to, bool replace,
                      const ChangeId& change, Nanos deadline) = 0;
  virtual void rename_folder(FolderMove move, const ChangeId& change, Nanos deadline) = 0;
  virtual void set_time(TenantId tenant, FullRegionId region, Nanos time, Nanos deadline) = 0;
  // The answers have no region.
  virtual RegionAnswers swap_restore_marks(TenantId tenant, const std::vector<MarkSwap>& swaps,
                                           Nanos deadline) = 0;
  // As Receipts::count.
  virtual std::uint64_t count_receipts() = 0;
  virtual RegionInfo grow(TenantId tenant, const JobRef& job, FullRegionId region,
                          std::uint64_t size_bytes, Nanos deadline) = 0;
  // For await_sync: each of one sealed region, or with 0 of all the tenant's.
  virtual std::vector<SyncAnswer> sync(TenantId tenant, const std::vector<RegionId>& regions,
                                       std::uint64_t up_to) = 0;
  // They share commits. Does nothing to a region that is another job's, or published.
  virtual void discard(const std::vector<Discard>& discards) = 0;
  virtual HiddenRegion prolong(const JobRef& job, RegionId region, Lifetime lifetime) = 0;
  // All that the node's jobs have. If it `settles`, no create that has failed takes effect later.
  virtual std::vector<HiddenRegion> hidden_regions(bool settles) = 0;
  // Stores the record, if any, and says that it is `settled` as in LeaseBook::heard. Returns those
  // of its regions that have been deleted. This and the next two ask each controller only once.
  virtual std::vector<RegionId> hold(const std::optional<HoldRecord>& record, Sequence settled) = 0;
  virtual Collection begin_collection() = 0;
  // Gives all that the node has open, and returns what it must know of that.
  virtual std::vector<RegionChange> collect(const Collection& collection,
                                            const std::vector<RegionId>& regions) = 0;
  // Calls go to this controller first, until it fails.
  virtual void prefer(std::size_t controller) = 0;
  // Makes sure that no call that has failed takes effect later, if a controller can be reached.
  virtual void settle() = 0;
};

// `node_map` gives the agent's map, or null. Calls are refused unless the catalog's descends from
// it.
std::unique_ptr<CatalogClient> make_catalog_client(
    const ClusterConfig& config, std::function<MapPtr()> node_map = [] { return nullptr; });

}  // namespace ff
