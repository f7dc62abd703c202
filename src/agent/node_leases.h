// What a node has heard of the catalog: how far, what names mean, and which of the versions that it
// holds have been replaced. The agent and its sessions share it. It is the other end
// of controller/lease_book.h.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "cache/name_changes.h"
#include "protocol/catalog_messages.h"
#include "protocol/region.h"

namespace ff {

// Thread-safe.
class NodeLeases {
 public:
  // News can overtake the catalog's answer to a call. So this lasts from before a session asks for
  // regions until it has them open and held, and keeps what is heard meanwhile.
  class Opening {
   public:
    explicit Opening(NodeLeases& leases);
    ~Opening();
    Opening(const Opening&) = delete;
    Opening& operator=(const Opening&) = delete;

    // What the name means to the tenant, if that is certain. `losses` are by the node's map.
    [[nodiscard]] std::optional<RegionInfo> look_up(const TenantLosses& losses,
                                                    const std::string& name, Nanos now) const;
    // The catalog has given this answer.
    void remember(TenantId tenant, const std::string& name, const RegionInfo& region) const;
    [[nodiscard]] std::vector<RegionChange> changes_to(RegionId region) const;

   private:
    NodeLeases& leases_;
    std::uint64_t began_;
  };

  // The node has nothing open, and the catalog has come so far.
  explicit NodeLeases(Sequence sequence = 0) : heard_(sequence) {}

  // ---- For the agent, which passes on changes before it acts on them ----

  // Programs then see there whatever makes it forget a name. Before any other call.
  void show_in(NameChanges& shown) { shown_ = &shown; }
  [[nodiscard]] Sequence heard() const;
  void on_news(const CatalogNews& news, Nanos now);
  void on_changes(std::span<const RegionChange> changes, Sequence heard);
  // The tenant's programs then ask before they open any name again.
  void forget_names(TenantId tenant);
  // As in LeaseBook::heard.
  [[nodiscard]] Sequence settled() const;

  // ---- Versions that the node holds, which are counted ----

  void hold(RegionId region);
  void let_go(RegionId region);
  struct Settlement {
    std::vector<RegionId> replaced;  // Those among them that the node holds must be stored.
    Sequence settled = 0;
  };
  // Nothing if none is due. One at a time, and it is due until it has been ended.
  [[nodiscard]] std::optional<Settlement> begin_settlement() const;
  void end_settlement(const Settlement& settlement);

  // ---- Giving a controller the node's leases ----

  // Which controller to ask, if that is due. All nodes choose the first one that they hear.
  [[nodiscard]] std::optional<std::uint32_t> next_lessor(Nanos now);
  // A new token is committed. The openings from before must end before the regions are listed.
  void begin_collection();
  [[nodiscard]] bool has_older_openings() const;
  [[nodiscard]] std::vector<RegionId> held() const;
  // With what the catalog has said of the listed regions, as of `sequence` or later.
  void end_collection(std::span<const RegionChange> changes, Sequence sequence, std::size_t listed);

 private:
  using Name = std::pair<TenantId, std::string>;
  struct Meaning {
    RegionInfo region;
    std::uint64_t asked = 0;
  };
  struct Names {
    absl::node_hash_map<Name, Meaning> meanings;
    absl::flat_hash_map<RegionId, absl::InlinedVector<const Name*, 1>> by_region;
  };
  struct Replacement {
    RegionId region = 0;
    std::uint64_t step = 0;
    Sequence heard_before = 0;
  };
  struct Controller {
    Nanos heard_at = 0;
    bool has_leases = false;
  };

  void note(const RegionChange& change);
  void outdate_names(TenantId tenant);
  void advance_to(Sequence heard);

  mutable std::mutex mutex_;
  std::uint64_t step_ = 0;  // Orders openings, changes and collections.
  Sequence heard_;

  std::set<std::uint64_t> openings_;
  // The changes since the oldest opening, by subject and step, and their order.
  std::map<std::pair<RegionId, std::uint64_t>, RegionChange> recent_;
  std::deque<std::pair<RegionId, std::uint64_t>> recent_order_;

  Names names_;
  Nanos names_until_ = 0;
  NameChanges* shown_ = nullptr;
  absl::flat_hash_map<TenantId, std::uint64_t> new_folders_;  // The step of each tenant's last.

  absl::flat_hash_map<RegionId, std::uint32_t> held_;
  std::deque<Replacement> unsettled_;
  Sequence settled_ = 0;

  std::map<std::uint32_t, Controller> controllers_;
  std::optional<std::uint32_t> waiting_controller_;  // Its news has left a gap.
  std::uint64_t collection_step_ = 0;
  bool has_collected_ = false;
  std::int64_t spare_leases_ = 0;
  Nanos next_collection_ = 0;
  Nanos collection_gap_ns_ = 0;
};

}  // namespace ff
