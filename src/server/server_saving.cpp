// What a server hands over to be saved when it stops, and how the next process takes that up or
// gives it back. The files themselves are the business of server_daemon.
#include "protocol/last_word.h"
#include "server/disk/archive.h"
#include "server/server.h"

namespace ff {

void Server::announce_saving(bool is_saving, Nanos now) {
  is_saving_ = is_saving;
  send_heartbeat(now);
  if (!is_saving) return;
  replica_.maps.ping_controllers();
  hang_up_at_ = now + last_word_wait_ns(replica_.options.timing);
}

std::uint64_t Server::saved_incarnation() const {
  return has_joined_ ? replica_.options.entry.incarnation : resumes_;
}

std::vector<std::uint64_t> Server::unjoined_incarnations() const {
  if (has_joined_) return {};
  std::vector<std::uint64_t> all = unjoined_;
  all.push_back(replica_.options.entry.incarnation);
  return all;
}

std::vector<Holding> Server::holdings() const {
  std::vector<Holding> all = replica_.store.holdings();
  archive_->add_to(all);
  return all;
}

void Server::for_each_block(ShardId shard,
                            const std::function<void(const BlockCopy&)>& visit) const {
  const BlockStore& store = replica_.store;
  for (auto block = store.next(shard, {}); block;
       block = store.next(shard, BlockKey::from_bits(block->key.bits() + 1))) {
    visit(*block);
  }
}

void Server::resume(std::uint64_t incarnation, const MapPtr& saved_map,
                    std::vector<std::uint64_t> unjoined, std::vector<Coverage> coverage) {
  unjoined_ = std::move(unjoined);
  repairer_.set_coverage(std::move(coverage));
  resumes_ = incarnation;
  for (const ServerEntry& server : saved_map->servers) {
    if (server.incarnation == incarnation) joined_ = server.joined;
  }
  replica_.maps.adopt(saved_map);
  const ServerId self = replica_.options.id;
  if (self < saved_map->servers.size() && saved_map->servers[self].incarnation == incarnation) {
    repairer_.note_roles(*saved_map);
  }
  replica_.scheduler->set_weights(saved_map->weights);
}

bool Server::restore(ShardId shard, const BlockCopy& block) {
  if (!replica_.receive(shard, block)) return false;
  if (!replica_.map().is_deleted(block.key.region)) {
    repairer_.is_sound(shard, block.key, replica_.store.at(shard, block.key));
  }
  return true;
}

void Server::give_back(const Salvage& salvage, Nanos now) {
  const ServerId primary = replica_.map().shards[salvage.shard].primary;
  if (primary != replica_.options.id) {
    replica_.network.send(replica_.link_to(primary), Lane::kBulk, salvage);
  } else if (writes_.on_salvage(salvage, now)) {
    salvaging_.on_salvaged(salvage.id);
  }
}

}  // namespace ff
