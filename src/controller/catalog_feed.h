// How the catalog's changes reach a controller's machine, which passes them on to the daemons.
#pragma once

#include "controller/deletion_log.h"
#include "controller/disk_book.h"
#include "controller/lease_book.h"
#include "controller/seal_log.h"

namespace ff {

// Thread-safe.
struct CatalogFeed {
  // For each commit, before the controller is given its map.
  void on_commit(const NodeStandings& nodes, std::span<const CatalogChange> changes, Nanos now) {
    leases.on_commit(nodes, changes, now);
    std::vector<RegionId> deleted;
    std::uint64_t blocks = 0;
    for (const CatalogChange& change : changes) {
      if (change.kind == ChangeKind::kDeleted) deleted.push_back(change.subject);
      blocks += change.blocks;
    }
    seals.remove(deleted);
    deletions.add(std::move(deleted), blocks);
  }

  LeaseBook leases;
  DeletionLog deletions;
  SealLog seals;
  DiskBook disks;  // The other way.
};

}  // namespace ff
