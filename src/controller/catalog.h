// Tenants, regions and agents, and the rules for changing them. It does no I/O.
//
// An operation changes nothing itself. It throws, or adds to an Edit, which takes effect once it
// has been committed and applied. A client may try another controller: an operation on a region's
// id may be repeated with no further effect, and any other is committed with one of the Receipts.
// A late copy could undo a later operation, so calls expire.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/error.h"
#include "controller/lease_book.h"
#include "controller/receipts.h"
#include "controller/restores.h"
#include "controller/sites.h"
#include "controller/tenant_counts.h"
#include "protocol/listing.h"
#include "protocol/restore_mark.h"

namespace ff {

inline constexpr std::size_t kMaxNameBytes = 200;  // Of a tenant's.
inline constexpr std::size_t kMaxPathBytes = 800;  // Of a region's.
inline constexpr std::size_t kMaxTenants = 4096;
// These bound a controller's memory, and count RegionRecord::places. A tenant that has fewer than
// its own few is never refused for the cluster's limit, so no other can leave it without names.
inline constexpr std::size_t kMaxRegionsPerTenant = 1 << 18;
inline constexpr std::size_t kMaxRegions = 6 * kMaxRegionsPerTenant;
inline constexpr std::size_t kOwnRegionsPerTenant = 4096;
inline constexpr std::size_t kMaxGrantsPerTenant = 4096;
inline constexpr double kMinWeight = 0.001;
inline constexpr double kMaxWeight = 1000;
// In a grant: all the owner's regions, future ones included.
inline constexpr std::string_view kEveryRegion = "*";

// A job, as the owner of private and unpublished regions. It is named after the start of the agent
// to which it first attached, and keeps that name when the agent starts again.
struct JobRef {
  NodeId node = 0;
  std::uint32_t incarnation = 0;
  JobId job = 0;
  std::uint64_t key = 0;  // Random. 0 if release 0.1 named it.

  FF_FIELDS(node, incarnation, job, key)
  auto operator<=>(const JobRef&) const = default;
};

struct FileId {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  Nanos made_at = 0;

  FF_FIELDS(device, inode, made_at)
  auto operator<=>(const FileId&) const = default;
};

// The process that made or holds a region, as far as any start of its agent needs to tell that it
// has ended. See agent_daemon/roll.h. Release 0.1 left it empty.
struct Owner {
  FileId roll;
  std::string boot;  // The kernel's id for this start of the machine.
  FileId pid_space;
  std::int32_t pid = 0;
  std::uint64_t link = 0;  // See AttachCall.

  FF_FIELDS(roll, boot, pid_space, pid, link)
  auto operator<=>(const Owner&) const = default;
};

// One that is private, or not yet published.
struct HiddenRegion {
  FullRegionId id = 0;
  JobRef job;
  Owner owner;
  TenantId tenant = 0;
  Lifetime lifetime = Lifetime::kCreator;
  std::uint64_t machine = 0;  // As in NewRegion.

  FF_FIELDS(id, job, owner, tenant, lifetime, machine)
};

struct NewRegion {
  std::string name;
  std::uint64_t size_bytes = 0;
  RegionKind kind = RegionKind::kShared;
  bool replace = false;
  ServerId pinned_server = kNoServer;
  bool hidden = false;  // Until it is published, even if it is shared and replaces nothing.
  std::uint32_t block_bytes = kBlockBytes;
  Owner owner;
  std::uint32_t first_block_bytes = kBlockBytes;
  std::uint32_t min_servers = 0;
  Likeness like;
  InlineStates inline_states;
  // A hidden region of the job, which this one deletes and whose room it takes. It is not stored.
  RegionId in_place_of = 0;
  std::uint64_t machine = 0;  // The owner's. The catalog takes it from the node's FolderHistory.

  FF_FIELDS(name, size_bytes, kind, replace, pinned_server, hidden, block_bytes, owner,
            first_block_bytes, min_servers, like, machine, inline_states)
};

// A hidden region that is to get its name.
struct Publication {
  RegionId region = 0;
  // If set, it gives FF_EXISTS unless the name means this version, or with 0 nothing.
  std::optional<FullRegionId> predecessor;
};

// Whether a job has made a region, and if so whether that has got its name since.
enum class Authorship : std::uint8_t { kAnothers, kHidden, kPublished };

enum class Permission : std::uint8_t { kNone, kRead, kWrite };

struct RegionGrant {
  std::string region;
  TenantId grantee = 0;
  Permission permission = Permission::kNone;
  // Nonzero: `region` is stored under a key of its own, with this number. So all of a tenant's
  // grants fit in one record, and change in one commit, however long their names are.
  std::uint32_t name_number = 0;
  bool has_followed = false;  // A renamed region has brought it, and no operator has named it.

  FF_FIELDS(region, grantee, permission, name_number, has_followed)
};

struct TenantRecord {
  TenantId id = 0;
  std::string name;
  std::string credential_hash;
  double weight = 1;
  std::uint64_t quota_bytes = 0;    // 0: no limit.
  std::vector<RegionGrant> grants;  // To others, on this tenant's regions.
  std::uint64_t lost_credentials = 0;
  std::uint64_t lost_grants = 0;  // Before format 5. Catalog::losses adds the later ones.
  // How many seals there were when it last began a sync, under a release that recorded no end.
  std::uint32_t asked_seals = 0;
  std::uint32_t synced_seals = 0;  // How many a sync has since seen on the disks.

  FF_FIELDS(id, name, credential_hash, weight, quota_bytes, grants, lost_credentials, lost_grants,
            asked_seals, synced_seals)
};

// Whether the grant may leave its grantee with less. If so, then so may a repeat of it.
bool may_take_a_right(const TenantRecord& owner, const RegionGrant& grant);

// A region's name, as its owner spells it.
struct Path {
  TenantId owner = 0;
  std::string name;
};

// A name from its first version until it is deleted, or its region is renamed.
struct Lineage {
  TenantId owner = 0;
  std::string name;
  RegionId first = 0;
  bool has_grants = false;  // On that very name, when it was resolved.

  FF_FIELDS(owner, name, first, has_grants)
};

struct Renaming {
  Lineage from;
  std::string to;
  bool replace = false;
  std::uint64_t request = 0;  // Random.

  FF_FIELDS(from, to, replace, request)
};

// How far a sync of one sealed region alone has got.
enum class Syncing : std::uint8_t {
  kUnasked,
  kOwed,  // Its name counts as synced, though it may not be on disk itself.
  kDone,
  kBegun,  // It was sealed for that while it was hidden, when no other sync covers a region.
};

// The most that a grant on all its owner's regions gives one tenant of a copy.
struct Withholding {
  TenantId grantee = 0;
  Permission most = Permission::kNone;

  FF_FIELDS(grantee, most)
};

// The renamings of folders are counted from 1.
using MoveNumber = std::uint64_t;

struct RegionRecord {
  RegionInfo info;
  NewRegion spec;
  TenantId tenant = 0;
  JobRef creator;
  std::uint64_t request = 0;  // Tells a repeated create from a new one.
  bool published = false;     // Until then it has no name, and goes with its creator.
  bool replaced = false;      // Another has its name. It stays for as long as a node holds it.
  // The id of the first of the versions that have replaced each other under its name. 0 if release
  // 0.1 published that one.
  RegionId lineage = 0;
  Lifetime lifetime = Lifetime::kCreator;
  std::uint64_t renamed_by = 0;  // The request of its last Renaming.
  bool is_unlinked = false;      // It counts as replaced, though by nothing, and has no lineage.
  std::uint32_t seal_count = 0;  // As in SealNumber.
  Syncing syncing = Syncing::kOwed;  // Releases that kept no record of syncs may have had one.
  // The lowest of the versions that it has replaced. A sync of those waits for this one instead.
  std::uint32_t inherited_count = std::numeric_limits<std::uint32_t>::max();
  MoveNumber named_at = 0;  // Only later moves of a folder change this name.
  // The first move that has changed the name since the record was stored, or 0. It is not stored.
  MoveNumber lags_since = 0;
  // For a snapshot: the exceptions that its source had when it was made. They stay with the copy,
  // since the source may be deleted, and no operator can know the copy's name beforehand.
  std::vector<Withholding> withheld;

  FF_FIELDS(info, spec, tenant, creator, request, published, replaced, lineage, lifetime,
            renamed_by, is_unlinked, seal_count, syncing, inherited_count, named_at, withheld)
  [[nodiscard]] std::uint32_t first_seal_count() const {
    return std::min(seal_count, inherited_count);
  }
  // What it counts for towards the limits on regions. A long name takes as much memory as the rest.
  [[nodiscard]] std::size_t places() const { return places_for(spec.name.size()); }
  static std::size_t places_for(std::size_t name_bytes) { return 1 + name_bytes / 256; }
  [[nodiscard]] Lineage as_lineage() const { return {tenant, spec.name, lineage}; }
  [[nodiscard]] HiddenRegion as_hidden() const {
    return {info.full_id(), creator, spec.owner, tenant, lifetime, spec.machine};
  }
};

// The sealed regions that one process has open. With no process: that some of the tenant's have.
struct Holder {
  TenantId tenant = 0;
  Owner process;
  std::vector<RegionId> regions;

  FF_FIELDS(tenant, process, regions)
};

// The replaced versions that are open on a node. Earlier releases listed all sealed regions.
struct HoldRecord {
  NodeId node = 0;
  // Of two records, the one with the higher pair counts, whichever arrives first.
  std::uint32_t incarnation = 0;
  std::uint64_t sequence = 0;
  std::vector<RegionId> regions;
  std::vector<Holder> holders;  // A region that none of them has is held for whoever may return.
  // The catalog adds these once the agent has gone. Its programs may live and have them open, or
  // the host may never return. So they stay until an operator deletes them.
  std::vector<RegionId> doubted;
  Sequence doubted_at = 0;  // No later commit has replaced any of those.
  Sequence settled = 0;     // The agent had heard of every replacement up to this commit.

  FF_FIELDS(node, incarnation, sequence, regions, holders, doubted, doubted_at, settled)
};

// No other tenant's room would help.
class OverQuota : public Error {
 public:
  explicit OverQuota(const std::string& message) : Error(FF_FULL, message) {}
};

class TooManyRegions : public Error {
 public:
  explicit TooManyRegions(const std::string& message) : Error(FF_LIMIT, message) {}
};

// The replaced versions of a lineage go on in another, or if that has no name are unlinked.
struct VersionMove {
  Lineage from;
  Lineage to;

  FF_FIELDS(from, to)
};

// The names in one folder go on in another. Both folders end with '/'.
struct FolderMove {
  TenantId owner = 0;
  std::string from;
  std::string to;
  bool replace = false;  // The new folder may exist, if it is empty.
  bool unused = false;
  std::uint64_t request = 0;  // Random.
  std::string last;           // In an Intent, it takes no later name.

  FF_FIELDS(owner, from, to, replace, unused, request, last)
  [[nodiscard]] std::string destination_of(const std::string& name) const {
    return to + name.substr(from.size());
  }
};

// Hidden regions that get their names, or versions that move, when this is committed.
// Their records may need many commits to follow. Nothing else is decided until they have, and
// nothing is answered from a catalog that has only some of them.
struct Intent {
  JobRef job;
  std::vector<RegionId> regions;
  Epoch map_epoch = 0;
  VersionMove versions;
  FolderMove folder;  // Only format 5 has recorded one here.
  Nanos wall_time = 0;

  FF_FIELDS(job, regions, map_epoch, versions, folder, wall_time)
};

// Values for keys. No value erases the key.
using Edit = std::map<std::string, std::optional<std::string>>;

class Catalog {
 public:
  // Keys that one Edit may touch.
  static constexpr std::size_t kMaxEdit = 50;

  Catalog() = default;
  // Its indexes point into its records, so a copy makes its own.
  Catalog(const Catalog& other);
  Catalog& operator=(const Catalog& other) { return *this = Catalog(other); }
  Catalog(Catalog&&) = default;
  Catalog& operator=(Catalog&&) = default;

  void apply(const std::string& key, const std::optional<std::string>& value);

  // What the daemons must be told of an edit that has been committed, and is about to be applied.
  [[nodiscard]] std::vector<CatalogChange> changes_in(const Edit& edit) const;
  // The names that such an edit gives another meaning or size. An empty one stands for all that
  // its owner uses.
  [[nodiscard]] std::vector<Path> names_in(const Edit& edit) const;
  // Such an edit can't be undone once it is applied, and must have a commit to itself.
  [[nodiscard]] bool moves_a_folder(const Edit& edit) const { return move_in(edit).has_value(); }
  [[nodiscard]] std::vector<RegionId> optimizer_states(RegionId table) const;
  // What a node that has these regions open, and has missed changes, must know.
  [[nodiscard]] std::vector<RegionChange> states_of(std::span<const RegionId> regions) const;
  [[nodiscard]] DeletedRegions deleted_regions() const;
  // As in CatalogChange. A new folder of the tenant goes by the name "/".
  static std::uint64_t hash_name(TenantId owner, std::string_view name);

  [[nodiscard]] const Receipts& receipts() const { return receipts_; }

  // ---- Tenants ----

  [[nodiscard]] const std::map<TenantId, TenantRecord>& tenants() const { return tenants_; }
  [[nodiscard]] const TenantRecord& tenant(TenantId id) const;
  [[nodiscard]] const TenantRecord& tenant(const std::string& name) const;
  [[nodiscard]] const TenantRecord& authenticate(const std::string& credential_hash) const;
  // Bytes of the tenant's regions, in whole blocks.
  [[nodiscard]] std::uint64_t used_bytes(TenantId tenant) const;
  [[nodiscard]] bool has_regions(TenantId tenant) const { return holdings_.contains(tenant); }

  void add_tenant(TenantRecord tenant, Edit& edit) const;
  static void update_tenant(const TenantRecord& tenant, Edit& edit);
  // Its regions become orphans.
  static void remove_tenant(TenantId tenant, Edit& edit);
  void grant(const TenantRecord& owner, const RegionGrant& grant, Edit& edit) const;

  [[nodiscard]] Permission permission(TenantId tenant, TenantId owner,
                                      const std::string& name) const;
  [[nodiscard]] Permission permission(TenantId tenant, const RegionRecord& region) const;

  // ---- Regions ----

  [[nodiscard]] const std::map<RegionId, RegionRecord>& regions() const { return regions_; }
  // One of the owner's published regions.
  [[nodiscard]] const RegionRecord& region(TenantId owner, const std::string& name) const;
  // The same, or null.
  [[nodiscard]] const RegionRecord* named(TenantId owner, const std::string& name) const;
  // What a tenant means by a name. "OWNER/NAME" is that tenant's region, unless the asker has a
  // folder OWNER. A leading '/' says that the rest is the asker's own name in any case.
  [[nodiscard]] Path locate(TenantId asker, const std::string& name) const;
  // What an operator means by "OWNER/NAME", whoever has which folders.
  [[nodiscard]] Path locate_in_full(const std::string& name) const;
  // The name that a region gets if its owner asks for this one. Throws if none may have it.
  [[nodiscard]] std::string new_name(TenantId owner, const std::string& name) const;
  [[nodiscard]] RegionInfo open(TenantId tenant, const std::string& name) const;
  // For a job that had the region open: it may be the job's own and unpublished, or replaced.
  [[nodiscard]] RegionInfo reopen(TenantId tenant, const JobRef& job, FullRegionId id) const;
  // Any tenant can attach under a job's name, so the name alone proves nothing.
  [[nodiscard]] Authorship authorship(TenantId tenant, const JobRef& job, RegionId id) const;
  // Throws unless the region exists, and is the tenant's or granted to it.
  void require_readable(TenantId tenant, RegionId id) const;
  // The owner's first such names, as many as fit in `bytes`.
  [[nodiscard]] ListPage list(TenantId owner, const ListQuery& query, std::size_t bytes) const;
  // What to remove or rename. Only its owner may.
  [[nodiscard]] Lineage resolve_own(TenantId tenant, const std::string& name) const;
  [[nodiscard]] bool is_replaced(RegionId id) const {
    return regions_.contains(id) && regions_.at(id).replaced;
  }
  [[nodiscard]] std::vector<RegionId> replaced_versions() const;
  // When the latest whole checkpoint in each folder was taken: see protocol/checkpoint_names.h.
  // It gives only the oldest few hundred.
  [[nodiscard]] std::map<std::string, Nanos> checkpoint_times(
      TenantId owner, const std::function<bool(const RegionInfo&)>& has_lost_blocks) const;
  // Every region that there has ever been has a lower id.
  [[nodiscard]] RegionId next_region() const { return counters_.next_region; }
  // What the regions take of the servers' room, which is what their tenants' quotas count.
  [[nodiscard]] std::uint64_t reserved_blocks() const { return sites_.reserved_blocks(); }

  // `draft` has all but its info. Its name may begin with its own "TENANT/". It starts unpublished.
  RegionInfo create(RegionRecord draft, const ClusterMap& map, Edit& edit) const;
  RegionInfo publish(const JobRef& job, RegionId id, Epoch map_epoch, Edit& edit,
                     std::optional<FullRegionId> predecessor = {}, Nanos wall_time = 0) const;
  // Records the intent, unless any of its regions can't be published. Returns their sealed_epoch.
  Epoch publish_all(const Intent& intent, Edit& edit) const;
  [[nodiscard]] bool has_intent() const { return intent_.has_value(); }
  // While there is one, this is the only operation allowed. It takes the next step, and never
  // throws.
  void pursue_intent(Edit& edit) const;
  [[nodiscard]] std::uint32_t seals() const { return counters_.seals; }
  // Seals a hidden region, so that it can be synced before it gets its name.
  void seal_hidden(RegionId region, Epoch map_epoch, Edit& edit) const;
  // A sync has seen it on the disks. From now on it is replaced only by a region that has been
  // synced itself, and until then that gives FF_PENDING.
  void end_sync(RegionId region, Edit& edit) const;
  // The same for so many seals: of one tenant's regions, or with 0 of all.
  void end_sync(TenantId tenant, std::uint32_t seals, Edit& edit) const;
  // For the successor of a region that was replaced before its sync ended.
  void owe_sync(RegionId region, Edit& edit) const;
  // The region takes the new name as a publication would, and loses the old as in a deletion.
  // Returns whether that may take a right from a grantee.
  bool rename(const Renaming& renaming, Edit& edit) const;
  // Renames all its regions by one record. It replaces nothing but the new folder's own name.
  // Returns whether that may take a right from a grantee.
  bool rename_folder(const FolderMove& move, Edit& edit) const;
  [[nodiscard]] bool has_moves() const { return !moves_.empty(); }
  // Stores the new names in some regions' own records, and erases the moves that no record needs
  // any more. That changes no answer, so it may wait for any time.
  void retire_moves(Edit& edit) const;
  // Does nothing to a region that has that size, or more.
  RegionInfo grow(TenantId tenant, const JobRef& job, FullRegionId id, std::uint64_t size_bytes,
                  const ClusterMap& map, Edit& edit) const;
  // Does nothing to a version that has lost its name.
  void set_time(TenantId tenant, FullRegionId id, Nanos modified_at, Edit& edit) const;
  // Gives FF_EXISTS if the table has another mark than the expected one, or the next.
  void swap_restore_mark(TenantId tenant, const MarkSwap& swap, Edit& edit) const;
  HiddenRegion prolong(const JobRef& job, RegionId id, Lifetime lifetime, Edit& edit) const;
  // Does nothing to a region whose lifetime is longer than the one that has `ended`.
  void discard(const JobRef& job, RegionId id, Edit& edit,
               Lifetime ended = Lifetime::kCreator) const;
  // With a name go the versions that it had before, held or not.
  void remove(RegionId id, Edit& edit) const;
  // Removes whichever of its versions has the name by now. False if none has.
  bool remove(const Lineage& lineage, Edit& edit) const;
  // The same, but sealed versions stay for as long as a node holds them.
  bool unlink(const Lineage& lineage, Edit& edit) const;

  // ---- Agents ----

  [[nodiscard]] const std::map<NodeId, AgentRecord>& agents() const { return agents_; }
  // Those that may be serving. A later start asks the catalog for all its jobs' rights.
  [[nodiscard]] std::vector<NodeId> nodes() const;
  [[nodiscard]] std::uint32_t incarnation(NodeId node) const;
  // Takes `agent` only if its incarnation is higher. Returns its record if it is current. Makes
  // orphans of the node's hidden regions if a restore may have undone writes to them.
  std::optional<AgentRecord> register_agent(AgentRecord agent, const ClusterMap& map,
                                            Edit& edit) const;
  // No cache of this start is read any more, and none of its writes is on its way. Does nothing if
  // there has been a later one.
  void end_agent(NodeId node, std::uint32_t incarnation, Edit& edit,
                 bool holds_nothing = false) const;
  [[nodiscard]] NodeStandings standings() const;
  [[nodiscard]] std::uint64_t lease_token(NodeId node) const;
  void set_lease_token(NodeId node, std::uint64_t token, Edit& edit) const;
  // Comes before any other change after the cluster has stopped.
  void note_full_stop(Edit& edit) const;
  // Throws unless this is the node's latest start.
  void require_current(NodeId node, std::uint32_t incarnation) const;
  [[nodiscard]] std::vector<HiddenRegion> hidden_regions(NodeId node) const;
  [[nodiscard]] bool has_hidden_regions(NodeId node) const { return hidden_.contains(node); }
  [[nodiscard]] const std::map<NodeId, HoldRecord>& holds() const { return holds_; }
  // Replaces the node's holds.
  void hold(const HoldRecord& record, Edit& edit) const;
  // Adds to them for an agent that is dead, unless it has started again.
  void add_holds(NodeId node, std::uint32_t incarnation, const std::vector<Holder>& holders,
                 Edit& edit) const;
  // Gives up the node's holds on replaced regions, unless its agent has started again.
  void lapse_holds(NodeId node, std::uint32_t incarnation, Edit& edit,
                   const std::set<RegionId>& spared = {}) const;
  // These become the node's `doubted` versions, unless its agent has started again.
  void doubt_holds(NodeId node, std::uint32_t incarnation, std::set<RegionId> versions, Edit& edit,
                   Sequence commit = 0) const;
  // A sentence on how to free the versions of that owner, or with 0 of any, that stay only because
  // they are doubted. Empty if there are none.
  [[nodiscard]] std::string advice_on_doubts(TenantId owner, const LeaseBook& leases) const;
  // Removes the versions that stay only because these nodes may have them open, as many as fit in
  // an edit, and gives their number. It takes an operator's word that they have not.
  std::size_t remove_doubted(const std::set<NodeId>& nodes, Edit& edit,
                             const LeaseBook& leases) const;
  // Whether that owner, or with 0 any, has a version of which the nodes have yet to say if they
  // hold it, or a region between the two steps of a plain creation.
  [[nodiscard]] bool has_undecided_room(TenantId owner) const;
  [[nodiscard]] bool is_doubted(RegionId version) const;
  // The replaced regions that the records hold only for tenants that may no longer read them.
  [[nodiscard]] std::set<RegionId> unreadable_versions() const;

  // Removes regions of removed tenants, and replaced ones that no node holds or whose lineage is
  // deleted, as many as fit in an edit: repeat it until that stays empty. A node may hold a
  // version that its record does not list yet.
  void sweep_orphans(Edit& edit, const LeaseBook& leases) const;

  // ---- The catalog's part of the map ----

  [[nodiscard]] bool is_reflected_in(const ClusterMap& map) const;
  // `map` must be about to be committed, on condition that the catalog has not changed.
  void reflect_in(ClusterMap& map) const;
  void drop_needless_sizes(ClusterMap& map) const;

 private:
  struct Counters {
    TenantId next_tenant = 1;
    RegionId next_region = 1;
    std::uint64_t unused = 0;  // As in the map.
    std::uint64_t run = 1;     // See AgentRecord.
    std::uint32_t seals = 0;
    TenantCounts late_ids;  // How many of the second half of the regions' ids each has taken.
    std::uint32_t asked_seals = 0;  // These two are as in TenantRecord, for operators' syncs.
    std::uint32_t synced_seals = 0;
    MoveNumber moves = 0;

    FF_FIELDS(next_tenant, next_region, unused, run, seals, late_ids, asked_seals, synced_seals,
              moves)
  };
  struct Holdings {
    std::uint64_t blocks = 0;
    std::size_t places = 0;
    std::set<RegionId> regions;
  };

  using NameKey = std::pair<TenantId, std::uint32_t>;  // An owner, and a grant's name_number.
  // Names that regions leave, each with the next. That is empty if the region gets none.
  using NextNames = std::map<std::string, std::string>;

  void apply_granted_name(NameKey key, const std::optional<std::string>& value);
  void apply_tenant(TenantId id, const std::optional<std::string>& value);
  void apply_region(RegionId id, const std::optional<std::string>& value);
  void apply_move(MoveNumber number, const std::optional<std::string>& value);
  static bool is_moved_by(const RegionRecord& region, MoveNumber number, const FolderMove& move);
  static void follow_move(RegionRecord& region, MoveNumber number, const FolderMove& move);
  void index(const RegionRecord& region);
  void unindex(const RegionRecord& region);
  void count_room(const RegionRecord& region, int sign);
  // Those that stay for no other reason.
  [[nodiscard]] std::set<RegionId> doubted_versions(const LeaseBook& leases) const;
  [[nodiscard]] std::vector<NodeId> nodes_doubting(const std::set<RegionId>& versions) const;
  void review_version(RegionId id);
  // One that the job has made, or null.
  [[nodiscard]] const RegionRecord* made_by(const JobRef& job, RegionId id) const;
  [[nodiscard]] std::vector<Withholding> withheld_from_copy(const RegionRecord& draft) const;
  // Gives shards to a draft that has its size.
  void place(RegionRecord& draft, const ClusterMap& map) const;
  void take_room(RegionRecord& draft, const ClusterMap& map, Edit& edit) const;
  void apply_agent(NodeId node, const std::optional<std::string>& value);
  void apply_holds(NodeId node, const std::optional<std::string>& value);
  // For a record that the catalog has added to.
  void put_holds(HoldRecord record, Edit& edit) const;
  // For a tenant that may read the region.
  [[nodiscard]] RegionInfo as_seen_by(TenantId tenant, const RegionRecord& region) const;
  [[nodiscard]] bool has_others_states(TenantId tenant, const RegionRecord& table) const;
  // `folder` ends with '/'.
  [[nodiscard]] bool has_folder(TenantId owner, std::string_view folder,
                                RegionId besides = 0) const;
  // The first in a folder, or the first after one of its names. Null if there is none.
  [[nodiscard]] const RegionRecord* first_within(TenantId owner, std::string_view folder,
                                                 std::string_view after = {}) const;
  // Each way to read it as "OWNER/NAME", the longest owner first.
  [[nodiscard]] std::vector<Path> readings(const std::string& name) const;
  // These throw if a name that somebody can use would come to mean something else, or nothing.
  void require_hiding_nothing(const RegionRecord& region) const;
  void require_hiding_nothing(const TenantRecord& added) const;
  // Throws if one of the grantee's folders stands for the owner's name.
  void require_in_sight(const TenantRecord& owner, TenantId grantee) const;
  // Those that were replaced under this name.
  [[nodiscard]] std::vector<RegionId> earlier_versions(TenantId owner,
                                                       const std::string& name) const;
  // Replaces the version that has the region's name, if any, and continues its lineage.
  void take_name(RegionRecord& region, Edit& edit) const;
  // The version that has the name. Null once the lineage is deleted.
  [[nodiscard]] const RegionRecord* latest(const Lineage& lineage) const;
  // It was deleted with its tenant, its lineage or its table, or after a restore, and only has yet
  // to be swept.
  [[nodiscard]] bool is_orphan(const RegionRecord& region) const;
  RegionInfo give_name(RegionRecord region, Epoch map_epoch, Nanos wall_time, Edit& edit) const;
  // A renaming that has been checked. True if a grantee loses.
  bool change_name(const RegionRecord& source, const std::string& name, std::uint64_t request,
                   Edit& edit) const;
  void check_move(const FolderMove& move) const;
  [[nodiscard]] NextNames names_with_grants(const FolderMove& move) const;
  // One that the edit adds.
  [[nodiscard]] std::optional<FolderMove> move_in(const Edit& edit) const;
  // Empty if there are too many to tell each node of each.
  [[nodiscard]] std::vector<const RegionRecord*> few_regions_of(const FolderMove& move) const;
  [[nodiscard]] std::vector<CatalogChange> changes_of_move(const Edit& edit) const;
  // A step of an intent's folder. False if none is left.
  bool move_next_region(const FolderMove& move, Edit& edit) const;
  // Takes the region's name away, and keeps it for those who hold it if it is sealed.
  static void unname(RegionRecord region, Edit& edit);
  // Leaves those that don't fit in the edit to an intent.
  void move_versions(const VersionMove& move, Edit& edit) const;
  // False if some are left.
  bool move_some_versions(const VersionMove& move, Edit& edit) const;
  void end_grants(TenantId owner, const NextNames& names, Edit& edit) const;
  // Its first folder, if a tenant's name begins so. Otherwise empty.
  [[nodiscard]] std::string tenants_folder_in(const std::string& name) const;
  [[nodiscard]] bool hides_a_tenant(TenantId owner, const std::string& name) const;
  // True if a grantee loses.
  bool move_grants(TenantId owner, const NextNames& names, Edit& edit) const;
  void count_lost_grants(const std::set<TenantId>& grantees, Edit& edit) const;
  [[nodiscard]] TenantLosses losses(TenantId tenant) const;
  [[nodiscard]] bool has_outlasted_region(TenantId owner, const RegionGrant& grant) const;
  // It has followed a region, and nothing is left of that.
  [[nodiscard]] bool is_spent(TenantId owner, const RegionGrant& grant) const;
  // Makes them fit in their owner's record. Throws if there are too many.
  void fit_grants(TenantRecord& owner, Edit& edit) const;
  RegionId take_region_id(TenantId owner, Counters& counters) const;
  void require_places(TenantId owner, std::size_t places) const;
  void require_quota(TenantId owner, std::uint64_t blocks) const;
  void seal(RegionRecord& region, Epoch map_epoch, Edit& edit) const;
  void require_as_safe(const RegionRecord& next, const RegionRecord& old) const;
  void require_free_name(const RegionRecord& region) const;
  [[nodiscard]] const Holdings& holdings(TenantId tenant) const;
  [[nodiscard]] std::vector<TenantWeight> weights() const;
  [[nodiscard]] std::vector<Takeover> takeovers() const;
  [[nodiscard]] bool are_losses_in(const ClusterMap& map) const;

  Counters counters_;
  std::map<TenantId, TenantRecord> tenants_;
  std::map<RegionId, RegionRecord> regions_;
  std::map<NodeId, AgentRecord> agents_;
  std::map<NodeId, HoldRecord> holds_;
  Receipts receipts_;
  std::optional<Intent> intent_;
  std::map<MoveNumber, FolderMove> moves_;  // `regions_` has the names that these leave.
  std::map<NameKey, std::string> granted_names_;
  TenantCounts lost_grants_;  // One record, since one renaming may take a right from every tenant.

  // Derived from the above.
  std::map<std::string, TenantId> tenant_names_;
  std::map<std::string, TenantId> credentials_;
  std::set<NameKey> loose_names_;  // Those that no grant has.
  std::map<std::pair<TenantId, std::string_view>, const RegionRecord*> region_names_;
  std::set<std::tuple<TenantId, std::string_view, RegionId>> versions_;  // The replaced ones.
  std::set<std::pair<TenantId, RegionId>> whole_marks_;  // Named so, in whatever folder.
  std::set<RegionId> loose_versions_;    // Those that no node holds, or whose lineage is deleted.
  std::set<RegionId> doubted_versions_;  // Those that would be loose, but are doubted.
  std::set<std::pair<RegionId, RegionId>> optimizer_states_;  // Each after its table.
  std::set<RegionId> loose_states_;                           // Those whose table is deleted.
  std::set<std::pair<MoveNumber, RegionId>> lagging_;         // By `lags_since`, unless it is 0.
  std::map<NodeId, std::set<RegionId>> hidden_;
  std::map<std::uint64_t, RegionId> requests_;
  std::map<TenantId, Holdings> holdings_;
  std::map<RegionId, std::size_t> holders_;  // How many nodes, if any.
  std::multiset<RegionId> doubted_;
  RegionId doubted_below_ = 0;  // The highest of the agents'.
  Sites sites_;
  std::size_t places_ = 0;
};

}  // namespace ff
