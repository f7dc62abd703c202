// When about 16 nodes read one sealed extent hard, its copies send them on to other servers, the
// *relays*. A relay fetches the blocks once, checks them, and keeps 16 MiB of them at most. Its
// answers take their turns on its own link. If a relay fails or is slow, the reader asks a copy.
//
// Pieces, writable regions and clusters of one or two servers have no relays.
#include "server/relay.h"

#include "server/range_reader.h"

namespace ff {
namespace {

constexpr std::size_t kMostWaitingPieces = 65536;
// A source that talks may itself be waiting for a server that doesn't.
constexpr Nanos kRetriesBeforeGivingUp = 2;

// Each child of the root has its own copy. Spots mostly spare the primary, which the crowd has just
// filled.
bool prefers_backup(Place place, BlockKey key) {
  return place == kSpotPlace ? key.block % 4 != 0 : place % 2 == 0;
}

}  // namespace

void Relay::link_to_sources() {
  if (replica_.relays.places() == 0 || !replica_.is_member()) return;
  const std::vector<ServerEntry>& servers = replica_.map().servers;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    if (servers[id].up && id != replica_.options.id) replica_.link_to(static_cast<ServerId>(id));
  }
}

void Relay::take_orders(Nanos now) {
  for (const RelayedOrder& relayed : replica_.reads.relayed.take_all()) admit(relayed, now);
}

void Relay::admit(const RelayedOrder& relayed, Nanos now) {
  const ReadOrder& order = *relayed.order;
  // It lacks one more, until all its pieces have been looked at.
  const auto waiter =
      std::make_shared<Waiter>(Waiter{std::make_shared<ReadOrder>(order), relayed.is_machines, 1});
  waiter->order->relayed.resize(order.pieces.size());
  waiting_pieces_ += order.pieces.size();
  if (!replica_.is_member() || waiting_pieces_ > kMostWaitingPieces) return refuse(*waiter);
  if (order.head.urgency == Urgency::kPrefetch) {
    prefetches_[{order.asker.link, order.head.id}] = waiter;
  }
  for (std::uint32_t piece = 0; piece < order.pieces.size(); ++piece) {
    Stripe& stripe = stripe_for(name_of(order, piece));
    if (!waiter->order) return;
    const std::uint32_t offset = order.pieces[piece].block % kStripeBlocks;
    waiter->order->relayed[piece] = stripe.blocks[offset];
    if (stripe.blocks[offset]) continue;
    ++waiter->missing;
    stripe.wants.push_back({waiter, piece, offset});
    fetch(order, piece, now);
  }
  if (--waiter->missing == 0) pass_on(*waiter, now);
}

// The oldest makes way.
Relay::Stripe& Relay::stripe_for(const Name& name) {
  if (const auto found = stripes_.find(name); found != stripes_.end()) return *found->second;
  if (names_.size() == replica_.options.relay.cache_stripes) {
    const auto oldest = stripes_.extract(names_.front());
    for (const Want& want : oldest.mapped()->wants) refuse(*want.waiter);
    names_.pop_front();
  }
  names_.push_back(name);
  return *(stripes_[name] = std::make_unique<Stripe>());
}

// The requests go in the asker's name, and are prefetches unless it waits for them. So a tenant's
// guesses gain no rank on any link by coming through a relay, and its single read never waits in
// another's queue. That block may come twice.
void Relay::fetch(const ReadOrder& order, std::uint32_t piece, Nanos now) {
  const Name name = name_of(order, piece);
  Stripe& stripe = *stripes_.at(name);
  const Urgency urgency = order.head.urgency;
  const Blocks own = 1U << order.pieces[piece].block % kStripeBlocks;
  if (urgency == Urgency::kSingle && (stripe.awaited & own) == 0) {
    stripe.awaited |= own;
    ask(order, piece, own, urgency, now);
  }
  const std::uint32_t left = order.head.parts[order.part_of(piece)].blocks - name.first.block;
  const Blocks all = name.place == kSpotPlace ? own : (1U << std::min(left, kStripeBlocks)) - 1;
  if (const Blocks rest = all & ~stripe.asked; rest != 0) {
    ask(order, piece, rest, urgency == Urgency::kPrefetch ? urgency : Urgency::kBatch, now);
  }
  promote(name, urgency == Urgency::kPrefetch ? std::optional(order.head.tenant) : std::nullopt);
}

void Relay::ask(const ReadOrder& order, std::uint32_t piece, Blocks blocks, Urgency urgency,
                Nanos now) {
  const std::uint64_t id = ++last_request_;
  Request request{.name = name_of(order, piece), .tenant = order.head.tenant, .asked_at = now};
  Stripe& stripe = *stripes_.at(request.name);
  stripe.asked |= blocks;
  if (urgency == Urgency::kPrefetch) stripe.prefetch = id;
  RoutedPiece next = order.pieces[piece];
  for (std::uint32_t left = kStripeBlocks; left > 0; --left) {
    if ((blocks >> next.block % kStripeBlocks & 1) != 0) request.pieces.push_back(next);
    next.block = request.name.first.block + (next.block + 1) % kStripeBlocks;
  }
  GatherPart part = order.head.parts[order.part_of(piece)];
  request.missing = part.pieces = static_cast<std::uint32_t>(request.pieces.size());

  const auto [server, place] = source_of(order, piece);
  const Gather gather{.id = id,
                      .tenant = order.head.tenant,
                      .epoch = std::max(part.sealed_epoch, replica_.map().shards[next.shard].epoch),
                      .map_epoch = replica_.maps.epoch(),
                      .answer_bytes = part.pieces * next.length,
                      .patience_us = order.head.patience_us,
                      .urgency = urgency,
                      .place = place,
                      .parts = {part},
                      .pieces = as_payload(request.pieces)};
  if (server != replica_.options.id) request.link = replica_.peer(server, now);
  requests_[id] = request;
  next_check_ = std::min(next_check_, now + replica_.options.timing.retry_ns);
  if (request.link == kNoLink) return read_own(gather, now);
  replica_.network.send(request.link, lane_of(urgency), gather);
}

// The parent, or a copy if that would be this server.
std::pair<ServerId, Place> Relay::source_of(const ReadOrder& order, std::uint32_t piece) const {
  const ShardConfig& config = replica_.map().shards[order.pieces[piece].shard];
  if (config.is_full_copy(replica_.options.id)) return {replica_.options.id, kRootPlace};
  const Place parent = RelayTree::parent_of(order.head.place);
  const ServerId server = replica_.relays.server_at(order.key_of(piece), parent, config.primary);
  if (parent != kRootPlace && server != kNoServer && server != replica_.options.id) {
    return {server, parent};
  }
  const bool has_backup = config.backup != kNoServer && !config.filling;
  const bool asks_backup = prefers_backup(order.head.place, order.key_of(piece)) ||
                           !replica_.map().servers[config.primary].up;
  return {has_backup && asks_backup ? config.backup : config.primary, kRootPlace};
}

// For an order that names both this server's blocks and others.
void Relay::read_own(const Gather& gather, Nanos now) {
  CopyingOutlet outlet([&](const Message& message) {
    if (const auto* fragment = std::get_if<Fragment>(&message)) on_fragment(*fragment, now);
  });
  const OrderPtr order =
      ReadOrder::from(gather, {}, replica_.options, replica_.map().shards.size(), now);
  std::ignore = read_range(replica_.reads, *order, whole_range(gather), 0, outlet);
  give_up(gather.id);
}

// A stripe that is awaited, or that two tenants want, holds up whole groups of nodes. It goes ahead
// of prefetches, but stays behind single reads.
void Relay::promote(const Name& name, std::optional<TenantId> unless_of) {
  const auto stripe = stripes_.find(name);
  if (stripe == stripes_.end()) return;
  const auto request = requests_.find(stripe->second->prefetch);
  if (request == requests_.end() || request->second.tenant == unless_of) return;
  stripe->second->prefetch = 0;
  replica_.network.send(request->second.link, Lane::kBulk, Expedite{request->first});
}

void Relay::on_expedite(LinkId link, const Expedite& expedite) {
  const auto found = prefetches_.find({link, expedite.id});
  if (found == prefetches_.end() || expedite.cancels) return;
  ReadOrder& order = *found->second->order;
  order.head.urgency = Urgency::kBatch;
  for (std::size_t piece = 0; piece < order.pieces.size(); ++piece) {
    promote(name_of(order, piece), std::nullopt);
  }
}

void Relay::on_fragment(const Fragment& fragment, Nanos now) {
  const auto found = requests_.find(fragment.id);
  if (found == requests_.end()) return;
  Request& request = found->second;
  const auto stripe = stripes_.find(request.name);
  const AnswerRange range = fragment.range;
  const std::size_t length = request.pieces.front().length;
  if (stripe == stripes_.end() || range.pieces > request.missing ||
      range.first_piece > request.pieces.size() - range.pieces ||
      fragment.data.size() != range.pieces * length) {
    return give_up(fragment.id);
  }
  auto blocks = stripe->second->blocks;
  std::uint32_t sum = 0;
  for (std::size_t at = 0; at < range.pieces; ++at) {
    const BlockKey key{request.name.first.region, request.pieces[range.first_piece + at].block};
    const Bytes data = fragment.data.subspan(at * length, length);
    auto& block = blocks[key.block % kStripeBlocks] = std::make_shared<RelayedBlock>(
        RelayedBlock{checksum(key, data), {data.begin(), data.end()}});
    sum += block->crc;
  }
  if (sum != fragment.sum) {
    ++replica_.counters.corrupt_blocks;
    return give_up(fragment.id);
  }
  replica_.counters.relay_fetches += range.pieces;
  if ((request.missing -= range.pieces) == 0) requests_.erase(found);
  stripe->second->blocks = blocks;
  std::erase_if(stripe->second->wants, [&](const Want& want) {
    Waiter& waiter = *want.waiter;
    if (!waiter.order || !blocks[want.offset]) return !waiter.order;
    waiter.order->relayed[want.piece] = blocks[want.offset];
    if (--waiter.missing == 0) pass_on(waiter, now);
    return true;
  });
}

std::shared_ptr<ReadOrder> Relay::end_wait(Waiter& waiter) {
  if (waiter.order) {
    waiting_pieces_ -= waiter.order->pieces.size();
    prefetches_.erase({waiter.order->asker.link, waiter.order->head.id});
  }
  return std::exchange(waiter.order, nullptr);
}

void Relay::pass_on(Waiter& waiter, Nanos now) {
  const OrderPtr order = end_wait(waiter);
  if (!order) return;
  replica_.counters.relay_answers += order->pieces.size();
  waiter.is_machines ? queue_.push(order, now) : replica_.demand_reads->relayed().post(order);
}

void Relay::refuse(Waiter& waiter) {
  const OrderPtr order = end_wait(waiter);
  if (!order) return;
  const auto pieces = static_cast<std::uint32_t>(order->pieces.size());
  replica_.counters.relay_refusals += pieces;
  replica_.reply(order->asker, Gap{order->head.id,
                                   {0, pieces, 0, order->head.answer_bytes},
                                   replica_.maps.epoch(),
                                   Reason::kRetry});
}

void Relay::give_up(std::uint64_t request) {
  const auto sent = requests_.extract(request);
  if (!sent) return;
  const auto found = stripes_.find(sent.mapped().name);
  if (found == stripes_.end()) return;
  Stripe& stripe = *found->second;
  Blocks lacking = 0;
  for (const RoutedPiece& piece : sent.mapped().pieces) {
    if (!stripe.blocks[piece.block % kStripeBlocks]) lacking |= 1U << piece.block % kStripeBlocks;
  }
  stripe.asked &= ~lacking;
  stripe.awaited &= ~lacking;
  std::erase_if(stripe.wants, [&](const Want& want) {
    if ((lacking >> want.offset & 1) != 0) refuse(*want.waiter);
    return !want.waiter->order;
  });
}

void Relay::on_closed(LinkId link) {
  std::vector<std::uint64_t> lost;
  for (const auto& [id, request] : requests_) {
    if (request.link == link) lost.push_back(id);
  }
  for (const std::uint64_t id : lost) give_up(id);
}

void Relay::advance(Nanos now) {
  take_orders(now);
  replica_.counters.sent_to_relays = replica_.reads.sent_to_relays;
  if (now < next_check_) return;
  const Nanos patience_ns = kRetriesBeforeGivingUp * replica_.options.timing.retry_ns;
  while (!requests_.empty() && now - requests_.begin()->second.asked_at >= patience_ns) {
    give_up(requests_.begin()->first);
  }
  next_check_ = requests_.empty() ? kNever : requests_.begin()->second.asked_at + patience_ns;
}

}  // namespace ff
