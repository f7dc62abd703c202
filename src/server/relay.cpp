#include "server/relay.h"

#include "base/invariant.h"

namespace ff {
namespace {

// A request's id is a rising count above its entry's index.
constexpr int kIndexBits = 16;
constexpr std::size_t kMaxWaiters = 65536;
// By then the agents that have readers have gone to a copy.
constexpr Nanos kRetriesBeforeGivingUp = 4;

std::size_t index_in(std::uint64_t id) { return id % (1U << kIndexBits); }

// Each child of the root has its own copy. Spots mostly spare the primary, which the crowd has just
// filled.
bool prefers_backup(const Read& read) {
  return read.place == kSpotPlace ? read.key.block % 4 != 0 : read.place % 2 == 0;
}

}  // namespace

Relay::Relay(Replica& replica)
    : replica_(replica),
      memory_(replica.options.relay.cache_stripes * kStripeBlocks * replica.options.block_bytes) {}

void Relay::link_to_sources() {
  if (replica_.relays.places() == 0 || !replica_.is_member()) return;
  const std::vector<ServerEntry>& servers = replica_.map().servers;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    if (servers[id].up && id != replica_.options.id) replica_.link_to(static_cast<ServerId>(id));
  }
}

bool Relay::answers(const Read& read) const {
  return read.place != kRootPlace && read.is_sealed() && !replica_.has_sealed_copy(read);
}

std::optional<std::size_t> Relay::index_of(const Read& read) const {
  const auto found = stripes_.find(Name{RelayTree::stripe_of(read.key), read.place});
  if (found == stripes_.end()) return std::nullopt;
  return found->second * kStripeBlocks + read.key.block % kStripeBlocks;
}

// Returns the index of the read's block. The oldest stripe makes way.
std::size_t Relay::make_stripe(const Read& read) {
  const std::size_t stripe = stripes_made_++ % replica_.options.relay.cache_stripes;
  if (stripe == names_.size()) {
    names_.emplace_back();
    entries_.resize(entries_.size() + kStripeBlocks);
  } else {
    stripes_.erase(names_[stripe]);
  }
  for (Entry& entry : stripe_around(stripe * kStripeBlocks)) {
    give_up(entry);
    entry.is_here = false;
  }
  names_[stripe] = {RelayTree::stripe_of(read.key), read.place};
  stripes_[names_[stripe]] = stripe;
  return *index_of(read);
}

std::span<Relay::Entry> Relay::stripe_around(std::size_t index) {
  return std::span(entries_).subspan(index - index % kStripeBlocks, kStripeBlocks);
}

std::span<std::byte> Relay::bytes_of(std::size_t index) const {
  const std::size_t block_bytes = replica_.options.block_bytes;
  return memory_.bytes().subspan(index * block_bytes, block_bytes);
}

std::optional<Relay::Cached> Relay::find(const Read& read) const {
  const auto index = index_of(read);
  if (!index || !entries_[*index].is_here) return std::nullopt;
  return Cached{entries_[*index].crc,
                bytes_of(*index).first(replica_.options.block_bytes_of(read.key.region))};
}

void Relay::admit(Lane lane, const Transfer& transfer, Nanos now) {
  const Read& read = transfer.read;
  if (find(read)) return replica_.queue_read(lane, transfer, now);
  if (replica_.config(read.shard, read.epoch) == nullptr || waiters_ == kMaxWaiters) {
    return replica_.refuse_read(lane, transfer, Reason::kRetry);
  }
  const auto known = index_of(read);
  const std::size_t index = known ? *known : make_stripe(read);
  Entry& entry = entries_[index];
  FF_ASSERT(read.is_sealed() && !entry.is_here);
  entry.waiters.push_back({lane, transfer});
  ++waiters_;
  if (entry.asked_on == kNoLink) {
    fetch_stripe(index, lane, read, now);
  } else if (lane == Lane::kDemand && !entry.is_awaited) {
    ask_for_reader(entry, read.tenant);
  }
  if (read.kind != ReadKind::kPrefetch || read.tenant != entry.request.tenant)
    promote_stripe(index);
}

bool Relay::withdraw(LinkId link, const Read& read) {
  const auto index = index_of(read);
  if (!index) return false;
  const std::size_t withdrawn = std::erase_if(entries_[*index].waiters, [&](const Waiter& waiter) {
    return waiter.transfer.link == link && waiter.transfer.read.id == read.id &&
           waiter.transfer.read.kind == ReadKind::kPrefetch;
  });
  waiters_ -= withdrawn;
  return withdrawn != 0;
}

// The parent, or a copy if that would be this server.
std::pair<ServerId, Place> Relay::source_of(const Read& read) const {
  const ShardConfig& config = replica_.map().shards[read.shard];
  const Place parent = RelayTree::parent_of(read.place);
  const ServerId server = replica_.relays.server_at(read.key, parent, config);
  if (parent != kRootPlace && server != kNoServer && server != replica_.options.id) {
    return {server, parent};
  }
  const bool has_backup = config.backup != kNoServer && !config.filling;
  const bool asks_backup = prefers_backup(read) || !replica_.map().servers[config.primary].up;
  return {has_backup && asks_backup ? config.backup : config.primary, kRootPlace};
}

// The requests go in the asker's name, and are prefetches unless it waits for them. So a tenant's
// guesses gain no rank on any link by coming through a relay.
void Relay::fetch_stripe(std::size_t index, Lane lane, const Read& read, Nanos now) {
  const auto [server, place] = source_of(read);
  if (server == replica_.options.id) return give_up(entries_[index]);
  const LinkId link = replica_.peer(server, now);
  const std::uint32_t blocks = read.place == kSpotPlace ? 1 : kStripeBlocks;
  for (std::uint32_t step = 0; step < blocks; ++step) {
    const std::uint32_t offset = (read.key.block + step) % kStripeBlocks;
    const std::size_t at = index - index % kStripeBlocks + offset;
    Entry& entry = entries_[at];
    if (entry.is_here || entry.asked_on != kNoLink) continue;
    entry.is_awaited = step == 0 && lane == Lane::kDemand;
    entry.asked_on = link;
    entry.asked_at = now;
    entry.request = {.id = ++requests_ << kIndexBits | at,
                     .key = {read.key.region, RelayTree::stripe_of(read.key).block + offset},
                     .epoch = read.epoch,
                     .tenant = read.tenant,
                     .patience_us = read.patience_us,
                     .sealed_epoch = read.sealed_epoch,
                     .shard = read.shard,
                     .kind = read.kind == ReadKind::kPrefetch ? read.kind : ReadKind::kDemand,
                     .place = place};
    replica_.network.send(link, entry.is_awaited ? Lane::kDemand : Lane::kBulk, entry.request);
  }
  next_check_ = std::min(next_check_, now + replica_.options.timing.retry_ns);
}

// In its own tenant's name, so that it never waits in another's queue. The block may come twice.
void Relay::ask_for_reader(Entry& entry, TenantId tenant) {
  entry.is_awaited = true;
  Read again = entry.request;
  again.kind = ReadKind::kDemand;
  again.tenant = tenant;
  replica_.network.send(entry.asked_on, Lane::kDemand, again);
}

// A stripe that is awaited, or that two tenants want, holds up whole groups of nodes. It goes ahead
// of prefetches, but stays behind single reads.
void Relay::promote_stripe(std::size_t index) {
  for (Entry& entry : stripe_around(index)) {
    if (entry.asked_on == kNoLink || entry.request.kind != ReadKind::kPrefetch) continue;
    entry.request.kind = ReadKind::kPromote;
    replica_.network.send(entry.asked_on, Lane::kBulk, entry.request);
  }
}

Relay::Entry* Relay::asked_with(std::uint64_t id) {
  const std::size_t index = index_in(id);
  if (index >= entries_.size()) return nullptr;
  Entry& entry = entries_[index];
  return entry.asked_on != kNoLink && entry.request.id == id ? &entry : nullptr;
}

void Relay::on_data(const Data& data, Nanos now) {
  Entry* entry = asked_with(data.id);
  if (entry == nullptr) return;
  if (!replica_.is_intact(entry->request.key, data.crc, data.data)) return give_up(*entry);
  FF_ASSERT(!entry->is_here && entry->waiters.size() <= waiters_);
  std::ranges::copy(data.data, bytes_of(index_in(data.id)).begin());
  entry->crc = data.crc;
  entry->is_here = true;
  entry->asked_on = kNoLink;
  ++replica_.counters.relay_fetches;
  waiters_ -= entry->waiters.size();
  for (const Waiter& waiter : std::exchange(entry->waiters, {})) {
    replica_.queue_read(waiter.lane, waiter.transfer, now);
  }
}

void Relay::on_refused(const ReadRefused& refusal) {
  if (Entry* entry = asked_with(refusal.id)) give_up(*entry);
}

void Relay::on_closed(LinkId link) {
  if (next_check_ == kNever) return;
  for (Entry& entry : entries_) {
    if (entry.asked_on == link) give_up(entry);
  }
}

void Relay::give_up(Entry& entry) {
  entry.asked_on = kNoLink;
  waiters_ -= entry.waiters.size();
  for (const Waiter& waiter : std::exchange(entry.waiters, {})) {
    ++replica_.counters.relay_refusals;
    replica_.refuse_read(waiter.lane, waiter.transfer, Reason::kRetry);
  }
}

void Relay::advance(Nanos now) {
  if (now < next_check_) return;
  next_check_ = kNever;
  const Nanos retry_ns = replica_.options.timing.retry_ns;
  for (Entry& entry : entries_) {
    if (entry.asked_on == kNoLink) continue;
    if (now - entry.asked_at >= kRetriesBeforeGivingUp * retry_ns) {
      give_up(entry);
    } else {
      next_check_ = now + retry_ns;
    }
  }
}

}  // namespace ff
