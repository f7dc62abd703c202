// Servers that are given up for good, and what waits for an operator's word that they are.
//
// Silence does not show that a process has ended, nor does a successor at another address. A
// process with the last copy of a shard may be serving readers that are cut off with it.
#pragma once

#include <span>

#include "controller/transitions.h"

namespace ff {

// Notes the operator's word in the map. The next `repair` takes the server's copies for gone.
// Throws FF_NOT_FOUND if no server has had this id.
void forget(ClusterMap& map, std::size_t id, bool has_successor = false);

// Whether the join comes empty, in the place of a process at another address.
bool has_moved(const ClusterMap& map, ServerId id, const News::Join& join);
// Takes out the joins that must wait for that word: those that have moved, in the place of a
// shard's last copy. Their predecessors are suspected instead.
void withhold_successors(const ClusterMap& map, News& news);

// Whether no full copy is up.
bool is_unavailable(const ClusterMap& map, const ShardConfig& shard);
// The servers that are down and not forgotten, and for which an unavailable shard waits.
std::vector<ServerId> awaited_servers(const ClusterMap& map);

// "server 1", or "servers 1, 6".
std::string name_servers(std::span<const ServerId> ids);
// What an operator can do about servers that are waited for, as a sentence.
std::string advice_on(std::span<const ServerId> awaited);

}  // namespace ff
