#include "direct_reader.h"

#include "base/checksum.h"
#include "daemon/catalog_client.h"
#include "memcached.h"
#include "net/handshake.h"

namespace ff::data_path {
namespace {

template <typename Part>
std::span<char> bytes_of(Part& part) {
  return {reinterpret_cast<char*>(&part), sizeof part};
}

FileDescriptor open_lane(const std::string& address, const std::string& secret,
                         const net::Nonce& link, Lane lane) {
  FileDescriptor socket = net::dial(address);
  net::Greeting greeting;
  exchange(socket, "", bytes_of(greeting));
  // The cluster has just been started for it, so nobody else can have had the port.
  const auto answer =
      net::answer_greeting(secret, greeting, net::make_hello(link, lane, "reader", address), 0);
  net::Hello hello = answer.value_or(net::Hello{});
  net::Proof proof{};
  exchange(socket, {bytes_of(hello).data(), sizeof hello}, bytes_of(proof));
  net::check_proof(secret, greeting, hello, proof);
  return socket;
}

}  // namespace

DirectReader::DirectReader(const ClusterConfig& config, const std::string& credential,
                           const std::string& region) {
  const auto catalog = make_catalog_client(config);
  tenant_ = catalog->authenticate(credential).id;
  const RegionAnswer found = catalog->open(tenant_, {region}).at(0);
  found.check();
  region_ = found.region;
  for (const ServerConfig& server : config.servers) {
    const net::Nonce link = net::random_nonce();
    links_.push_back({open_lane(server.address, config.secret, link, Lane::kDemand),
                      open_lane(server.address, config.secret, link, Lane::kBulk)});
  }
  map_ = std::get<MapUpdate>(call(0, MapQuery{})).map;
}

void DirectReader::read(std::uint32_t block, std::span<std::byte> out) {
  const ShardId shard = region_.shard_of(block, map_->shards.size());
  const ShardConfig& config = map_->shards[shard];
  const RoutedPiece piece{block, 0, kBlockBytes, shard};
  const Gather request{.id = ++requests_,
                       .tenant = tenant_,
                       .map_epoch = map_->epoch,
                       .answer_bytes = kBlockBytes,
                       .parts = {{region_.id, region_.sealed_epoch, block + 1, 1}},
                       .pieces = as_payload({&piece, 1})};
  const auto data = std::get<Fragment>(call(config.primary, request));
  if (checksum({region_.id, block}, data.data) != data.sum) {
    fail(FF_CORRUPT, "block {} is damaged", block);
  }
  std::ranges::copy(data.data, out.begin());
}

Message DirectReader::call(ServerId server, const Message& request) {
  const FileDescriptor& socket = links_[server][0];
  inbox_.trim();
  const Bytes payload = encode(request, head_);
  head_.append(reinterpret_cast<const char*>(payload.data()), payload.size());
  exchange(socket, head_, {});
  while (!inbox_.scan()) {
    const std::span<std::byte> room = inbox_.room();
    const ssize_t bytes = recv(socket.get(), room.data(), room.size(), 0);
    if (bytes == 0 || (bytes < 0 && errno != EAGAIN)) fail(FF_UNAVAILABLE, "the server hung up");
    inbox_.received(std::max<ssize_t>(bytes, 0));
  }
  return decode(inbox_.take());
}

}  // namespace ff::data_path
