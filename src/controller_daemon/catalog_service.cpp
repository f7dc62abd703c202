#include "controller_daemon/catalog_service.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/admin_client.h"
#include "admin/crypto.h"
#include "admin/wait_until.h"
#include "base/clock.h"
#include "base/local_socket.h"
#include "base/pack.h"
#include "base/size.h"
#include "controller/capacity.h"
#include "controller/catalog_keys.h"
#include "controller/footprint.h"
#include "controller/images.h"
#include "controller/names.h"
#include "controller_daemon/disk_status.h"
#include "controller_daemon/seat.h"
#include "controller_daemon/sync_call.h"
#include "daemon/catalog_client.h"

namespace ff {
namespace {

using State = Ledger::State;
// Gives the reply, and adds to the edit what must be committed before it is sent.
using Call = Json (*)(const Json& request, const State& state, Edit& edit);

template <typename T>
T packed(const Json& request, const char* key) {
  return unpack<T>(request.at(key).get<std::string>());
}

const TenantRecord& named_tenant(const Json& request, const char* key, const State& state) {
  return state.catalog.tenant(request.at(key).get<std::string>());
}

RegionInfo completed(RegionInfo region, const State& state) {
  complete(region, *state.map);
  return region;
}

// For a region that the asking node is about to have open. A tool is no node.
RegionInfo leased(RegionInfo region, const Json& request, const State& state, Edit& edit) {
  if (request.contains("node")) {
    const NodeId node = request.at("node");
    const std::uint64_t token = state.catalog.lease_token(node);
    // A lessor that has ended frees nothing, and etcd may be too full to erase its token.
    if (!state.leases->lease(node, token, region.id) && seat_of(token) != state.seat)
      state.catalog.set_lease_token(node, 0, edit);
  }
  return completed(std::move(region), state);
}

// ---- For agents ----

Json register_agent(const Json& request, const State& state, Edit& edit) {
  const auto agent = packed<AgentRecord>(request, "agent");
  const Catalog& catalog = state.catalog;
  const std::optional<AgentRecord> record = catalog.register_agent(agent, *state.map, edit);
  if (!record) return {{"incarnation", catalog.incarnation(agent.node)}};
  if (must_listen_first(catalog, agent)) {
    if (request.value("listened_for", 0U) != catalog.incarnation(agent.node))
      fail(FF_UNAVAILABLE, "another agent of node {} has just started", agent.node);
    if (request.at("is_heard")) note_image(catalog, *record, edit);
  }
  Registration registration{agent.node, agent.incarnation};
  registration.cluster_id = state.map->cluster_id;
  registration.must_wait = record->must_wait;
  registration.sequence = state.sequence;
  registration.map = Ledger::map_since_own_term(state, edit);
  if (const auto holds = catalog.holds().find(agent.node); holds != catalog.holds().end()) {
    registration.held = holds->second.regions;
    std::ranges::copy(holds->second.doubted, std::back_inserter(registration.held));
    registration.holders = holds->second.holders;
  }
  return {{"registration", pack(registration)}};
}

Json end_agent(const Json& request, const State& state, Edit& edit) {
  state.catalog.end_agent(request.at("node"), request.at("incarnation"), edit,
                          request.at("holds_nothing"));
  return {};
}

// Each copy of the call makes another token, so a late one can't revive an outdated list.
Json begin_collection(const Json& request, const State& state, Edit& edit) {
  const Collection collection{new_lease_token(state.seat), state.sequence};
  state.catalog.set_lease_token(request.at("node"), collection.token, edit);
  state.leases->begin(request.at("node"), collection.token);
  return pack(collection);
}

// Even if the leases are not taken, the node learns what it has missed.
Json collect_leases(const Json& request, const State& state, Edit& /*edit*/) {
  const NodeId node = request.at("node");
  const auto regions = packed<std::vector<RegionId>>(request, "regions");
  const std::uint64_t token = request.at("token");
  const bool is_taken = token == state.catalog.lease_token(node) &&
                        state.leases->collect(node, token, regions, request.at("is_last"));
  return pack(std::pair(is_taken, state.catalog.states_of(regions)));
}

Json hold_regions(const Json& request, const State& state, Edit& edit) {
  if (!request.contains("record")) return Json::array();
  auto record = packed<HoldRecord>(request, "record");
  state.catalog.hold(record, edit);
  std::erase_if(record.regions, [&](RegionId id) { return state.catalog.regions().contains(id); });
  return record.regions;
}

Json hidden_regions(const Json& request, const State& state, Edit& edit) {
  if (request.at("settles")) Ledger::touch(edit);
  return pack(state.catalog.hidden_regions(request.at("node")));
}

Json authenticate(const Json& request, const State& state, Edit& /*edit*/) {
  const TenantRecord& tenant = state.catalog.authenticate(request.at("credential_hash"));
  return {{"id", tenant.id}, {"name", tenant.name}, {"lost_credentials", tenant.lost_credentials}};
}

Json create_region(const Json& request, const State& state, Edit& edit) {
  auto draft = packed<RegionRecord>(request, "draft");
  draft.spec.in_place_of = request.value("in_place_of", RegionId{0});
  RegionInfo region = state.catalog.create(std::move(draft), *state.map, edit);
  return pack(leased(std::move(region), request, state, edit));
}

Json open_region(const Json& request, const State& state, Edit& edit) {
  RegionInfo region = state.catalog.open(request.at("tenant"), request.at("name"));
  return pack(leased(std::move(region), request, state, edit));
}

Json reopen_regions(const Json& request, const State& state, Edit& edit) {
  const auto job = packed<JobRef>(request, "job");
  const TenantId tenant = request.at("tenant");
  std::vector<RegionAnswer> all;
  for (const FullRegionId id : request.at("ids")) {
    try {
      const RegionInfo region = state.catalog.reopen(tenant, job, id);
      all.push_back({.region = leased(region, request, state, edit),
                     .is_replaced = state.catalog.is_replaced(region.id),
                     .authorship = state.catalog.authorship(tenant, job, region.id)});
    } catch (const Error& error) {
      all.push_back({error.status(), error.what()});
    }
  }
  return pack(all);
}

Json page_of_regions(const Json& request, const State& state, Edit& /*edit*/) {
  constexpr std::size_t kPageBytes = LocalSocket::kMaxMessageBytes - 1024;  // It goes on to a job.
  return pack(
      state.catalog.list(request.at("tenant"), packed<ListQuery>(request, "query"), kPageBytes));
}

// One that has lost blocks must not replace a whole one, nor pass for loaded. Nobody knows which of
// its blocks were written after the loss.
void require_whole_if_hidden(const JobRef& job, RegionId id, const State& state) {
  const auto found = state.catalog.regions().find(id);
  if (found == state.catalog.regions().end()) return;
  const RegionRecord& region = found->second;
  if (region.published || region.info.sealed_epoch != 0 || region.creator != job) return;
  require_no_loss(region.info, *state.map);
}

Json publish_region(const Json& request, const State& state, Edit& edit) {
  const auto job = packed<JobRef>(request, "job");
  require_whole_if_hidden(job, request.at("id"), state);
  const Epoch epoch = std::max(request.at("epoch").get<Epoch>(), state.map->epoch);
  std::optional<FullRegionId> predecessor;
  if (request.contains("predecessor")) predecessor = request.at("predecessor").get<FullRegionId>();
  const Nanos now = read_clock(CLOCK_REALTIME);
  return pack(completed(state.catalog.publish(job, request.at("id"), epoch, edit, predecessor, now),
                        state));
}

Json publish_all(const Json& request, const State& state, Edit& edit) {
  auto intent = packed<Intent>(request, "intent");
  intent.map_epoch = std::max(intent.map_epoch, state.map->epoch);
  intent.wall_time = read_clock(CLOCK_REALTIME);
  for (const RegionId id : intent.regions) require_whole_if_hidden(intent.job, id, state);
  return state.catalog.publish_all(intent, edit);
}

// An operator gives its name.
TenantId asker_of(const Json& request, const Catalog& catalog) {
  const Json& tenant = request.at("tenant");
  return tenant.is_string() ? catalog.tenant(tenant.get<std::string>()).id : tenant.get<TenantId>();
}

Json resolve_region(const Json& request, const State& state, Edit& /*edit*/) {
  const Lineage lineage =
      state.catalog.resolve_own(asker_of(request, state.catalog), request.at("name"));
  return Json::array({pack(lineage), state.catalog.receipts().count(),
                      state.catalog.region(lineage.owner, lineage.name).info.id});
}

Json count_receipts(const Json& /*request*/, const State& state, Edit& /*edit*/) {
  return state.catalog.receipts().count();
}

Json remove_region(const Json& request, const State& state, Edit& edit) {
  if (request.contains("lineage")) {
    const auto lineage = packed<Lineage>(request, "lineage");
    return request.value("unlinks", false) ? state.catalog.unlink(lineage, edit)
                                           : state.catalog.remove(lineage, edit);
  }
  state.catalog.remove(request.at("id").get<RegionId>(), edit);
  return !edit.empty();
}

Json rename_region(const Json& request, const State& state, Edit& edit) {
  return state.catalog.rename(packed<Renaming>(request, "renaming"), edit);
}

Json rename_folder(const Json& request, const State& state, Edit& edit) {
  return state.catalog.rename_folder(packed<FolderMove>(request, "move"), edit);
}

Json set_time(const Json& request, const State& state, Edit& edit) {
  state.catalog.set_time(request.at("tenant"), request.at("id"), request.at("time"), edit);
  return {};
}

// A mark is read only from a controller, so no node is told.
Json swap_restore_mark(const Json& request, const State& state, Edit& edit) {
  state.catalog.swap_restore_mark(request.at("tenant"), packed<MarkSwap>(request, "swap"), edit);
  return pack(RegionInfo{});
}

// After a loss, the servers must first learn where the region ended. Null until they have.
Json grow_region(const Json& request, const State& state, Edit& edit) {
  Edit growth;
  RegionInfo grown =
      state.catalog.grow(request.at("tenant"), packed<JobRef>(request, "job"), request.at("id"),
                         request.at("size_bytes"), *state.map, growth);
  const RegionInfo& old = state.catalog.regions().at(grown.id).info;
  const Epoch needed = growth.empty() ? 0 : first_map_for_growth(old, *state.map);
  if (needed > state.map->epoch) {
    ClusterMap map = *state.map;
    state.catalog.drop_needless_sizes(map);
    Ledger::put_map(state, list_size(old, std::move(map)), edit);
  }
  if (needed != 0 && !request.contains("is_overdue") &&
      !state.feed->disks.have_all_seen(needed, *state.map, clock_now())) {
    return nullptr;
  }
  edit.merge(growth);
  return pack(completed(std::move(grown), state));
}

Json discard_region(const Json& request, const State& state, Edit& edit) {
  state.catalog.discard(packed<JobRef>(request, "job"), request.at("id"), edit,
                        request.value("ended", Lifetime::kCreator));
  return {};
}

Json prolong_region(const Json& request, const State& state, Edit& edit) {
  return pack(state.catalog.prolong(packed<JobRef>(request, "job"), request.at("id"),
                                    request.at("lifetime"), edit));
}

Json settle(const Json& /*request*/, const State& /*state*/, Edit& edit) {
  Ledger::touch(edit);
  return {};
}

// ---- For operators ----

TenantRecord with_settings(TenantRecord tenant, const Json& request) {
  tenant.weight = request.value("weight", tenant.weight);
  tenant.quota_bytes = request.value("quota_bytes", tenant.quota_bytes);
  tenant.credential_hash = request.value("credential_hash", tenant.credential_hash);
  return tenant;
}

Json add_tenant(const Json& request, const State& state, Edit& edit) {
  state.catalog.add_tenant(with_settings({.name = request.at("name")}, request), edit);
  return {};
}

Json set_tenant(const Json& request, const State& state, Edit& edit) {
  const TenantRecord& old = named_tenant(request, "name", state);
  TenantRecord changed = with_settings(old, request);
  if (changed.credential_hash != old.credential_hash) ++changed.lost_credentials;
  Catalog::update_tenant(changed, edit);
  return {};
}

Json resolve_tenant(const Json& request, const State& state, Edit& /*edit*/) {
  return named_tenant(request, "name", state).id;
}

Json remove_tenant(const Json& request, const State& state, Edit& edit) {
  const auto found = state.catalog.tenants().find(request.at("id"));
  if (found == state.catalog.tenants().end()) return {};
  if (!request.at("delete_regions") && state.catalog.has_regions(found->first)) {
    fail(FF_INVALID, "tenant '{}' has regions: --delete-regions deletes them too",
         found->second.name);
  }
  Catalog::remove_tenant(found->first, edit);
  return {};
}

RegionGrant grant_in(const Json& request, const State& state) {
  return {request.at("region"), named_tenant(request, "grantee", state).id,
          request.at("permission")};
}

// Gives whether the grantee's rights change.
Json grant(const Json& request, const State& state, Edit& edit) {
  const TenantRecord& owner = named_tenant(request, "owner", state);
  const RegionGrant given = grant_in(request, state);
  state.catalog.grant(owner, given, edit);
  if (given.grantee == owner.id) return false;
  if (given.region == kEveryRegion && given.permission == Permission::kNone)
    return std::ranges::count(owner.grants, given.grantee, &RegionGrant::grantee) != 0;
  return state.catalog.permission(given.grantee, owner.id, given.region) != given.permission;
}

Json list_tenants(const Json& /*request*/, const State& state, Edit& /*edit*/) {
  Json rows = Json::array();
  for (const auto& [id, tenant] : state.catalog.tenants()) {
    Json grants = Json::array();
    for (const RegionGrant& given : tenant.grants) {
      if (!state.catalog.tenants().contains(given.grantee)) continue;
      grants.push_back({{"region", given.region},
                        {"grantee", state.catalog.tenant(given.grantee).name},
                        {"read", given.permission != Permission::kNone},
                        {"write", given.permission == Permission::kWrite}});
    }
    rows.push_back({{"id", id},
                    {"name", tenant.name},
                    {"weight", tenant.weight},
                    {"quota_bytes", tenant.quota_bytes},
                    {"used_bytes", state.catalog.used_bytes(id)},
                    {"grants", grants}});
  }
  return rows;
}

Json locate_region(const Json& request, const State& state, Edit& /*edit*/) {
  const Path path = state.catalog.locate_in_full(request.at("name"));
  return {{"owner", state.catalog.tenant(path.owner).name}, {"name", path.name}};
}

// A page of them, by id.
Json list_regions(const Json& request, const State& state, Edit& /*edit*/) {
  constexpr std::array kKinds{"shared", "sealed", "private"};
  Json rows = Json::array();
  constexpr std::size_t kPageRows = 2048;
  const auto& regions = state.catalog.regions();
  const std::vector<RegionId> missing = state.feed->disks.missing(clock_now());
  for (auto next = regions.upper_bound(request.value("after", RegionId{0}));
       next != regions.end() && rows.size() < kPageRows; ++next) {
    const auto& [id, region] = *next;
    if (!state.catalog.tenants().contains(region.tenant)) continue;
    rows.push_back(
        {{"id", id},
         {"tenant", state.catalog.tenant(region.tenant).name},
         {"name", region.spec.name},
         {"size_bytes", region.info.size_bytes},
         {"kind", kKinds.at(static_cast<std::size_t>(region.info.kind))},
         {"published", region.published},
         {"replaced", region.replaced},
         {"node", region.creator.node},
         {"servers", servers_of(region.info, *state.map)},
         {"lost_blocks",
          comes_back_from_disk(region.info, missing) ? 0 : lost_blocks(region.info, *state.map)}});
  }
  return rows;
}

// Only an operator can know that nobody has a doubted version open, so a refusal of room that those
// take says how to free it. `owner` is whose room would help, or 0 for anybody's.
void refuse_if_doubts_take_room(const Error& refusal, TenantId owner, const State& state) {
  const std::string advice = state.catalog.advice_on_doubts(owner, *state.leases);
  if (!advice.empty()) fail(refusal.status(), "{}. {}", refusal.what(), advice);
}

void require_room_without(ServerId id, const ClusterMap& map, const State& state) try {
  require_room_to_drain(map, id, state.catalog.reserved_blocks());
} catch (const Error& error) {
  refuse_if_doubts_take_room(error, 0, state);
  throw;
}

Json remove_doubted(const Json& request, const State& state, Edit& edit) {
  return state.catalog.remove_doubted(request.at("nodes"), edit, *state.leases);
}

Json drain(const Json& request, const State& state, Edit& edit) {
  const std::size_t id = request.at("server");
  const bool draining = request.at("draining");
  ClusterMap map = *state.map;
  if (id >= map.servers.size()) fail(FF_NOT_FOUND, "there is no server {}", id);
  if (std::exchange(map.servers[id].draining, draining) == draining) return {};
  if (draining) {
    require_room_without(static_cast<ServerId>(id), map, state);
    if (!request.value("together", false)) {
      require_copies_to_stay_apart(map, static_cast<ServerId>(id));
    }
  }
  Ledger::put_map(state, std::move(map), edit);
  return {};
}

// An agent says which cluster it has joined and, with a change, which start it is.
void check_caller(const Json& request, const State& state) {
  if (request.contains("cluster") && request.at("cluster") != state.map->cluster_id) {
    fail(FF_UNAVAILABLE, "the node's agent belongs to an earlier cluster: restart it");
  }
  if (request.contains("term") &&
      (request.at("map_epoch") > state.map->epoch ||
       state.map->disowns(request.at("map_epoch"), request.at("term")))) {
    fail(FF_UNAVAILABLE,
         "the cluster has been restored since the node's agent started: restart it");
  }
  // It could write a new region to replaced servers, and that loss would read as zeros.
  if (request.contains("map_epoch") && request.at("map_epoch") < state.map->epoch &&
      request.at("map_epoch") < state.map->awaited_epoch()) {
    fail(FF_UNAVAILABLE, "the node's agent has yet to hear that servers were replaced");
  }
  if (request.contains("incarnation")) {
    state.catalog.require_current(request.at("node"), request.at("incarnation"));
  }
}

// Who must act on what before a call may return.
struct Audience {
  Concerns concerns;
  bool needs_map = false;  // It takes a right, which the map counts.
  std::vector<ShownNames> shown;

  [[nodiscard]] bool has_nodes() const {
    return needs_map || concerns.is_everything || !concerns.subjects.empty();
  }
  void add_name(TenantId owner, std::string_view name) {
    concerns.subjects.insert(Catalog::hash_name(owner, name));
  }
  // Those who have a sealed version open keep it, so replacing one ends no handle. A repeat can't
  // tell what it has replaced.
  void add_naming(TenantId owner, const std::string& name, bool replace, bool is_repeat,
                  const Catalog& catalog) {
    add_name(owner, name);
    add_name(owner, "/");
    const RegionRecord* old = catalog.named(owner, name);
    if (!replace || (old == nullptr && !is_repeat)) return;
    concerns.ends_handles |= is_repeat || old->info.kind != RegionKind::kSealed;
    if (old != nullptr) concerns.subjects.insert(old->info.id);
  }
  void add_shown(TenantId asker, ShownNames names) {
    concerns.owners.insert({asker, names.path.owner});
    shown.push_back(std::move(names));
    shown.push_back({{asker, ""}});  // Its folders decide whose name it means.
  }
  // Before the call, since a refusal shows what a name means too.
  void add_look(Call call, const Json& request, const Catalog& catalog) {
    if (call == open_region || call == resolve_region) {
      const TenantId asker = asker_of(request, catalog);
      add_shown(asker, {catalog.locate(asker, request.at("name"))});
    } else if (call == page_of_regions) {
      const TenantId asker = asker_of(request, catalog);
      const std::string prefix = packed<ListQuery>(request, "query").prefix;
      add_shown(asker, {{asker, without_root(prefix)}, /*is_prefix=*/true});
    } else if (call == create_region) {  // Its success shows that the name is free.
      const auto draft = packed<RegionRecord>(request, "draft");
      if (!draft.spec.replace && draft.spec.kind != RegionKind::kPrivate)
        add_shown(draft.tenant, {catalog.locate(draft.tenant, draft.spec.name)});
    }
  }
  // A name may also be refused for a region above it or below it.
  void add_refusal(Call call, const Json& request, const Catalog& catalog) {
    const auto add_own = [&](TenantId owner, const std::string& name) {
      add_shown(owner, {{owner, name.substr(0, name.find('/'))}, /*is_prefix=*/true});
    };
    const auto add_hidden = [&](RegionId id) {
      const auto found = catalog.regions().find(id);
      if (found != catalog.regions().end()) add_own(found->second.tenant, found->second.spec.name);
    };
    if (call == create_region) {
      const auto draft = packed<RegionRecord>(request, "draft");
      add_own(draft.tenant, catalog.locate(draft.tenant, draft.spec.name).name);
    } else if (call == publish_region) {
      add_hidden(request.at("id"));
    } else if (call == publish_all) {
      std::ranges::for_each(packed<Intent>(request, "intent").regions, add_hidden);
    } else if (call == rename_region) {
      const auto [from, to, replace, id] = packed<Renaming>(request, "renaming");
      add_own(from.owner, from.name);
      add_own(from.owner, catalog.locate(from.owner, to).name);
    } else if (call == rename_folder) {
      const auto move = packed<FolderMove>(request, "move");
      for (const std::string& folder : {move.from, move.to}) add_own(move.owner, folder);
    }
  }
  [[nodiscard]] bool may_show_a_change(const Ledger& ledger) const {
    bool may = false;
    if (shown.empty()) return may;
    ledger.peek([&](const State& state) {
      const Nanos now = clock_now();
      for (const ShownNames& names : shown) may = may || state.recent_names.may_include(names, now);
    });
    return may;
  }
  void add_everyone() { needs_map = concerns.is_everything = concerns.ends_handles = true; }
  void add_publication(RegionId id, bool is_repeat, const Catalog& catalog) {
    const auto found = catalog.regions().find(id);
    if (found == catalog.regions().end()) return add_everyone();
    const RegionRecord& region = found->second;
    add_naming(region.tenant, region.spec.name, region.spec.replace, is_repeat, catalog);
    concerns.is_everything |= region.renamed_by != 0;
  }
  void add_move(const FolderMove& move, bool is_repeat, const Catalog& catalog) {
    concerns.is_everything = true;
    add_naming(move.owner, move.to, /*replace=*/true, is_repeat, catalog);
  }
  void add_removal(const Json& request, const Catalog& catalog) {
    concerns.ends_handles = true;
    if (request.contains("lineage")) {
      const auto lineage = packed<Lineage>(request, "lineage");
      needs_map |= request.value("unlinks", false) && lineage.has_grants;
      return add_name(lineage.owner, lineage.name);
    }
    const auto found = catalog.regions().find(request.at("id"));
    concerns.is_everything |= found == catalog.regions().end();
    if (!concerns.is_everything) add_name(found->second.tenant, found->second.spec.name);
  }
  // It is no smaller for a repeated call, which changes nothing.
  void add(Call call, const Json& request, const Json& reply, const State& state, bool is_repeat) {
    const Catalog& catalog = state.catalog;
    if (call == publish_region) {
      add_publication(request.at("id"), is_repeat, catalog);
    } else if (call == publish_all) {
      const auto intent = packed<Intent>(request, "intent");
      for (const RegionId id : intent.regions) add_publication(id, is_repeat, catalog);
    } else if (call == rename_region) {
      const auto [from, to, replace, id] = packed<Renaming>(request, "renaming");
      add_name(from.owner, from.name);
      add_naming(from.owner, catalog.new_name(from.owner, to), replace, is_repeat, catalog);
      needs_map |= reply.get<bool>();
    } else if (call == rename_folder) {
      add_move(packed<FolderMove>(request, "move"), is_repeat, catalog);
      needs_map |= reply.get<bool>();
    } else if (call == remove_region) {
      add_removal(request, catalog);
    } else if (call == grow_region) {
      concerns.subjects.insert(static_cast<RegionId>(request.at("id").get<FullRegionId>()));
      concerns.ends_handles = true;
    } else if (call == set_time) {
      concerns.subjects.insert(static_cast<RegionId>(request.at("id").get<FullRegionId>()));
    } else if (call == remove_tenant) {
      add_everyone();
    } else if (call == set_tenant) {
      needs_map |= request.contains("credential_hash");
    } else if (call == grant) {
      needs_map |=
          may_take_a_right(named_tenant(request, "owner", state), grant_in(request, state));
    }
  }
};

// A call that has an id is decided only once. What its first try took away, the catalog may no
// longer show, and may not have ended yet.
Json decide_once(Call call, const Json& request, std::size_t part, const State& state, Edit& edit,
                 Audience& audience) {
  const Receipts& receipts = state.catalog.receipts();
  std::optional<ChangeId> change;
  if (request.contains("change"))
    change = {request.at("change").get<std::uint64_t>() + part, request.at("since")};
  if (const auto result = change ? receipts.result_of(*change) : std::nullopt) {
    try {
      audience.add(call, request, *result, state, /*is_repeat=*/true);
    } catch (const Error&) {
      audience.add_everyone();
    }
    return *result;
  }
  if (change && request.contains("is_repeat") && !receipts.reach_back_to(*change))
    fail(FF_UNAVAILABLE, "too much has changed since the call's first try to tell what that did");
  audience.add_look(call, request, state.catalog);
  Json reply = call(request, state, edit);
  audience.add(call, request, reply, state, /*is_repeat=*/edit.empty());
  if (change && !edit.empty()) edit.insert(receipts.add(*change, reply == true));
  return reply;
}

// The other changes concern only an agent's own records, and it settles those.
bool does_harm_if_late(Call call) {
  constexpr std::array kChanges{add_tenant,    set_tenant,       remove_tenant, grant,
                                drain,         publish_region,   publish_all,   remove_region,
                                rename_region, rename_folder,    grow_region,   remove_doubted,
                                set_time,      swap_restore_mark};
  return std::ranges::count(kChanges, call) != 0;
}

bool is_lookup(Call call) {
  constexpr std::array kLookups{authenticate,   open_region,  reopen_regions, page_of_regions,
                                hidden_regions, list_tenants, list_regions,   locate_region};
  return std::ranges::count(kLookups, call) != 0;
}

constexpr auto kCalls = std::to_array<std::pair<const char*, Call>>({
    {"/agent/end", end_agent},
    {"/agent/hidden", hidden_regions},
    {"/agent/hold", hold_regions},
    {"/agent/register", register_agent},
    {"/leases/begin", begin_collection},
    {"/leases/collect", collect_leases},
    {"/receipts", count_receipts},
    {"/region/create", create_region},
    {"/region/discard", discard_region},
    {"/region/grant", grant},
    {"/region/grow", grow_region},
    {"/region/list", list_regions},
    {"/region/locate", locate_region},
    {"/region/open", open_region},
    {"/region/page", page_of_regions},
    {"/region/prolong", prolong_region},
    {"/region/publish", publish_region},
    {"/region/publish_all", publish_all},
    {"/region/remove", remove_region},
    {"/region/remove_doubted", remove_doubted},
    {"/region/rename", rename_region},
    {"/region/rename_folder", rename_folder},
    {"/region/reopen", reopen_regions},
    {"/region/resolve", resolve_region},
    {"/region/set_time", set_time},
    {"/region/swap_mark", swap_restore_mark},
    {"/server/drain", drain},
    {"/settle", settle},
    {"/sync", sync_state},
    {"/tenant/add", add_tenant},
    {"/tenant/authenticate", authenticate},
    {"/tenant/list", list_tenants},
    {"/tenant/remove", remove_tenant},
    {"/tenant/resolve", resolve_tenant},
    {"/tenant/set", set_tenant},
});

// A request with a list "each" stands for one call for each entry, which adds to the other fields.
std::vector<Json> calls_in(Json request) {
  if (!request.contains("each")) return std::vector<Json>(1, request);
  std::vector<Json> calls = request.at("each");
  request.erase("each");
  for (Json& call : calls) call.update(request);
  return calls;
}

// If one of them must be tried elsewhere, all are.
Json answer_each(std::vector<Json> replies, std::span<const Ledger::Outcome> outcomes) {
  for (std::size_t at = 0; at < replies.size(); ++at) {
    try {
      if (outcomes[at].error) std::rethrow_exception(outcomes[at].error);
    } catch (const Error& error) {
      if (error.status() == FF_UNAVAILABLE) throw;
      replies[at] = {{"status", error.status()}, {"error", error.what()}};
    }
  }
  return replies;
}

void require_time(Nanos deadline) {
  if (clock_now() >= deadline) fail(FF_UNAVAILABLE, "the call expired while it waited for etcd");
}

// See controller/change_order.h.
void take_turn(Call call, const Json& request, const State& state, const Edit& edit) {
  if (!does_harm_if_late(call)) return;
  const Nanos challenged_at = request.at("challenged_at");
  const std::vector<Path> names = state.catalog.names_in(edit);
  if (state.order->is_overtaken(names, challenged_at))
    throw Error(FF_UNAVAILABLE, std::string(kChangeIsOvertaken));
  state.order->note(names, challenged_at);
}

// Whose room would have helped a creation or a growth. 0: anybody's. Empty if it wanted none.
std::optional<TenantId> whose_room_lacks(const Error& refusal, const Json& request) {
  if (dynamic_cast<const OverQuota*>(&refusal) != nullptr) {
    return request.contains("draft") ? packed<RegionRecord>(request, "draft").tenant
                                     : request.at("tenant").get<TenantId>();
  }
  const bool lacks_room =
      refusal.status() == FF_FULL || dynamic_cast<const TooManyRegions*>(&refusal) != nullptr;
  return lacks_room ? std::optional<TenantId>(0) : std::nullopt;
}

bool is_about_a_name(const Error& error) {
  return error.status() == FF_EXISTS || error.status() == FF_NOT_FOUND ||
         error.status() == FF_INVALID || error.status() == FF_DENIED;
}

bool needs_room(Call call) { return call == create_region || call == grow_region; }

Json commit(Call call, const Json& request, Nanos deadline, Ledger& ledger, MapKeeper& keeper,
            Audience& audience) {
  const std::vector<Json> calls = calls_in(request);
  std::vector<Json> replies(calls.size());
  bool may_get_room = false;  // Some that a call lacked is about to be free, or taken.
  const auto decide = [&](std::size_t at, const State& state, Edit& edit) {
    if (!state.map) fail(FF_UNAVAILABLE, "etcd holds no cluster: see `fairfetch status`");
    check_caller(request, state);
    try {
      replies[at] = decide_once(call, calls[at], at, state, edit, audience);
    } catch (const Error& error) {
      if (is_about_a_name(error)) audience.add_refusal(call, calls[at], state.catalog);
      if (const auto owner = needs_room(call) ? whose_room_lacks(error, calls[at]) : std::nullopt) {
        may_get_room |= error.status() == FF_FULL && state.catalog.has_undecided_room(*owner);
        refuse_if_doubts_take_room(error, *owner, state);
      }
      throw;
    }
    // The state was read before this. So however long the commit is held up, it takes effect only
    // if nothing has been committed since the caller's time ran out.
    if (!edit.empty()) require_time(deadline);
    take_turn(call, request, state, edit);
  };
  std::vector<Ledger::Decision> decisions;
  decisions.reserve(calls.size());
  for (std::size_t at = 0; at < calls.size(); ++at)
    decisions.emplace_back(std::bind_front(decide, at));
  const Nanos patient_until = deadline - (deadline - clock_now()) / 2;
  std::vector<Ledger::Outcome> outcomes;
  do {
    if (std::exchange(may_get_room, false))
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    outcomes = is_lookup(call) ? ledger.look_up_each(decisions)
                               : ledger.update_each(decisions, does_harm_if_late(call));
    if (std::ranges::any_of(outcomes, &Ledger::Outcome::changed)) keeper.catalog_changed();
  } while (may_get_room && clock_now() < patient_until);
  const bool is_single = !request.contains("each");
  if (is_single && outcomes[0].error) std::rethrow_exception(outcomes[0].error);
  return is_single ? std::move(replies[0]) : answer_each(std::move(replies), outcomes);
}

// A server that stays silent only gives errors for the new blocks, so it can't stop the growth.
Json commit_growth(Json request, Nanos deadline, Ledger& ledger, MapKeeper& keeper,
                   Audience& audience) {
  Json reply;
  const auto has_grown = [&] {
    reply = commit(grow_region, request, deadline, ledger, keeper, audience);
    return !reply.is_null();
  };
  if (wait_until((deadline - clock_now()) / 2, has_grown)) return reply;
  request["is_overdue"] = true;
  has_grown();
  return reply;
}

// Adds to a registration whether the node's last agent is still heard, if that matters.
Json with_hearing(Json request, const Ledger& ledger, const Enforcer& enforcer) {
  const auto agent = packed<AgentRecord>(request, "agent");
  std::uint32_t last = 0;
  ledger.peek([&](const State& state) {
    if (must_listen_first(state.catalog, agent)) last = state.catalog.incarnation(agent.node);
  });
  request["listened_for"] = last;
  request["is_heard"] = last != 0 && enforcer.hears_agent(agent.node);
  return request;
}

// The caller waits for the rest of a silence.
Json after(const std::optional<Silence>& silence, Json reply) {
  if (!silence) return reply;
  return {{"reply", reply}, {"node", silence->node}, {"wait_ns", silence->wait_ns}};
}

// The same for a call that has changed no name. `outcome` has its "reply", or its refusal.
Json after_showing(Json outcome, const Silence& silence) {
  outcome.update({{"node", silence.node}, {"wait_ns", silence.wait_ns}, {"is_made", false}});
  return outcome;
}

Json serve(Call call, const Json& request, Nanos deadline, Ledger& ledger, MapKeeper& keeper,
           const Enforcer& enforcer) try {
  // A caller that waited for a failing etcd would give up first, and never learn the cause.
  if (const std::string problem = ledger.read_problem(); !problem.empty()) {
    throw Error(FF_UNAVAILABLE, problem);
  }
  if (needs_room(call)) enforcer.await_suspects((deadline - clock_now()) / 2);
  Audience audience;
  const auto await_names = [&] {
    return audience.may_show_a_change(ledger) ? enforcer.await_names(audience.concerns.owners)
                                              : std::nullopt;
  };
  Json reply;
  try {
    reply = call == grow_region ? commit_growth(request, deadline, ledger, keeper, audience)
                                : commit(call, request, deadline, ledger, keeper, audience);
  } catch (const Error& error) {
    const auto silence = is_about_a_name(error) ? await_names() : std::nullopt;
    if (!silence) throw;
    return after_showing({{"status", error.status()}, {"error", error.what()}}, *silence);
  }
  if (needs_room(call)) enforcer.await_room();
  // Any call carries its intent out.
  if (call == publish_all) ledger.update([](const State&, Edit&) {});
  if (call == register_agent && reply.contains("registration") &&
      packed<Registration>(reply, "registration").must_wait) {
    keeper.reflect_catalog();
    enforcer.await_voters();
  }
  if (call == hold_regions) {
    ledger.feed()->leases.heard(request.at("node"), 0, request.at("settled"));
    keeper.reflect_catalog();
  }
  if (!audience.has_nodes()) {
    const auto silence = await_names();
    return silence ? after_showing({{"reply", std::move(reply)}}, *silence) : std::move(reply);
  }
  if (!audience.may_show_a_change(ledger)) audience.concerns.owners.clear();
  keeper.reflect_catalog();
  const auto silence = enforcer.await_nodes(std::move(audience.concerns), audience.needs_map);
  keeper.reflect_catalog();  // The nodes have said by now whether they hold what was replaced.
  return after(silence, std::move(reply));
} catch (const Error&) {
  if (!ledger.problem().empty()) keeper.check_etcd();
  throw;
}

}  // namespace

void serve_catalog(AdminServer& admin, Ledger& ledger, MapKeeper& keeper,
                   const Enforcer& enforcer) {
  for (const auto& [path, call] : kCalls) {
    admin.handle(path, [&, call = call](Json request, Nanos challenged_at, Nanos deadline) {
      if (does_harm_if_late(call)) request["challenged_at"] = challenged_at;
      if (call == register_agent) request = with_hearing(std::move(request), ledger, enforcer);
      return serve(call, request, deadline, ledger, keeper, enforcer);
    });
  }
}

}  // namespace ff
