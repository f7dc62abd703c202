#include "agent/io_workers.h"

namespace ff {
namespace {

// So that an I/O worker with no work neither hoards notices nor has many to read before a request.
constexpr std::uint32_t kMostUnread = 128;

}  // namespace

void IoWorkers::on_map(const ClusterMap& old, const MapPtr& map) {
  servers_.resize(map->servers.size());
  const auto for_each_role = [](const ShardConfig& config, const auto& visit) {
    for (const ServerId server : {config.primary, config.backup}) {
      if (server != kNoServer) visit(server);
    }
    std::ranges::for_each(config.bases, visit);
  };
  for (std::size_t shard = 0; shard < map->shards.size(); ++shard) {
    const ShardConfig& config = map->shards[shard];
    const auto raise = [&](Epoch& epoch) { epoch = std::max(epoch, config.epoch); };
    for_each_role(config, [&](ServerId server) { raise(servers_[server].epoch); });
    if (shard >= old.shards.size() || old.shards[shard].epoch == config.epoch) continue;
    for_each_role(old.shards[shard], [&](ServerId server) {
      raise(servers_[server].epoch);
      if (server != config.primary && server != config.backup) raise(servers_[server].demoted);
    });
  }
  tell_all(notice::Map{map, std::make_shared<std::vector<notice::Map::Server>>(servers_)});
}

void IoWorkers::tell_all(const Notice& notice) {
  const auto* session = std::get_if<notice::Session>(&notice);
  const bool wakes = ++unread_ == kMostUnread || std::holds_alternative<notice::Map>(notice) ||
                     std::holds_alternative<notice::Detached>(notice);
  if (wakes) unread_ = 0;
  for (std::uint32_t io_worker = 0; io_worker < notices_.size(); ++io_worker) {
    notices_[io_worker].push(notice);
    const bool is_concerned =
        session != nullptr && worker_counts().io_worker_for(worker_counts().urgency_of(io_worker),
                                                            session->server) == io_worker;
    if (wakes || is_concerned) wake(io_worker);
  }
}

std::uint64_t IoWorkers::order(ServerId server, Gather gather, std::shared_ptr<AnswerSink> sink) {
  const std::span<const RoutedPiece> pieces = pieces_in(std::exchange(gather.pieces, {}));
  gather.id = next_order_;
  tell(worker_counts().io_worker_for(Urgency::kPrefetch, server),
       notice::Order{server, std::move(gather), {pieces.begin(), pieces.end()}, std::move(sink)});
  return next_order_++;
}

}  // namespace ff
