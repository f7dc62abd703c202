// What a controller tells of the servers' disks: to `sync`, and in `status`.
#pragma once

#include "admin/admin_server.h"
#include "controller_daemon/ledger.h"

namespace ff {

// All that the catalog has, or with an edit that has been applied, those in it.
std::vector<Seal> seals_in(const Ledger::State& state, const Edit* edit = nullptr);

// Whether a shard's loss has cost the region nothing. `missing` is as in DiskBook.
bool comes_back_from_disk(const RegionInfo& region, const std::vector<RegionId>& missing);

// As DiskBook::loading.
std::vector<bool> loading_shards(const Ledger::State& state);

// Adds to a status that has its servers and its problems.
void describe_disks(const Ledger::State& state, Json& status);

}  // namespace ff
