#include "server/commits.h"

#include "base/invariant.h"

namespace ff {
namespace {

// Small patches that a backup can't take turn into whole blocks, which must not flood its link.
constexpr std::size_t kWholesInFlight = 256;

}  // namespace

bool Commits::has_room() const {
  return !free_.empty() || commits_.size() <= std::numeric_limits<CommitId>::max();
}

void Commits::begin(RegionId region, std::uint64_t task) {
  if (free_.empty()) {
    free_.push_back(static_cast<CommitId>(commits_.size()));
    commits_.emplace_back();
  }
  making_ = free_.back();
  free_.pop_back();
  Commit& commit = commits_[making_];
  commit.serial = ++last_serial_;
  commit.task = task;
  commit.region = region;
  commit.waits = 1;  // For the launch.
}

ServerId Commits::add(Block& block, const BlockHead& head, bool needs_copying) {
  FF_ASSERT(block.commit != making_);
  Commit& commit = commits_[making_];
  if (block.commit != kNoCommit) {
    std::vector<CommitId>& later = commits_[block.commit].later;
    if (later.empty() || later.back() != making_) {
      later.push_back(making_);
      ++commit.waits;
    }
  }
  block.commit = making_;
  block.doubtful = true;
  replica_.sessions.note_changed(std::exchange(block.sharers, {}), head.block);

  const ServerId backup = needs_copying ? replica_.map().shards[head.shard].backup : kNoServer;
  commit.entries.push_back({&block, head.block, head.epoch, head.shard, backup == kNoServer});
  if (backup != kNoServer) ++commit.waits;
  return backup;
}

Commits::Outlet& Commits::outlet_to(ServerId backup) {
  if (backup >= outlets_.size()) outlets_.resize(backup + 1);
  Outlet& outlet = outlets_[backup];
  if (outlet.shipment.commit == kNoCommit) {
    outlet.shipment = {making_, commits_[making_].serial, backup};
    backups_.push_back(backup);
  }
  return outlet;
}

void Commits::add_patched(Block& block, const BlockPatches& patches, Version base) {
  const ServerId backup = add(block, patches.head, true);
  if (backup == kNoServer) return;
  Outlet& outlet = outlet_to(backup);
  outlet.shipment.entries.push_back(commits_[making_].entries.size() - 1);
  outlet.bases.push_back(base);
  patches.append_to(outlet.patches);
}

// Under the present epoch it outranks any unfinished write that another copy holds. An earlier
// commit has seen to that already.
void Commits::add_unchanged(Block& block, const BlockHead& head) {
  const bool needs_copying = block.commit == kNoCommit;
  block.epoch = head.epoch;
  const ServerId backup = add(block, head, needs_copying);
  if (backup == kNoServer) return;
  queue_whole(outlet_to(backup).shipment, commits_[making_].entries.size() - 1);
}

Block* Commits::lone_block() const {
  const Commit& commit = commits_[making_];
  const bool is_patched = backups_.size() == 1 && !outlets_[backups_.front()].bases.empty();
  const bool is_first = commit.waits == 2;  // For the launch and the backup.
  return commit.entries.size() == 1 && is_patched && is_first ? commit.entries.front().block
                                                              : nullptr;
}

void Commits::launch(const Write& write, Lane lane, Nanos now) {
  for (const ServerId backup : backups_) {
    Outlet& outlet = outlets_[backup];
    Shipment shipment = std::exchange(outlet.shipment, {});
    if (!shipment.entries.empty()) {
      const LinkId link = replica_.peer(backup, now);
      replica_.network.send(
          link, lane,
          ReplicatePatches{dispatch(std::move(shipment), link), write.write, write.map_epoch,
                           write.region, write.op, write.wants_receipts ? write.part : 0,
                           outlet.bases, Payload{outlet.patches}});
      outlet.bases.clear();
      outlet.patches.clear();
    }
    send_wholes(backup, now);
  }
  backups_.clear();
  Commit& commit = commits_[making_];
  commit.waits += replica_.sessions.invalidate(commit.region, making_, now);
  release(std::exchange(making_, kNoCommit));
}

std::uint64_t Commits::dispatch(Shipment shipment, LinkId link) {
  shipment.link = link;
  shipments_.emplace_hint(shipments_.end(), ++last_serial_, std::move(shipment));
  return last_serial_;
}

Commits::Entry* Commits::uncopied(const Shipment& shipment, std::uint32_t entry) {
  Commit& commit = commits_[shipment.commit];
  const bool is_due = commit.serial == shipment.serial && !commit.entries[entry].is_copied;
  return is_due ? &commit.entries[entry] : nullptr;
}

void Commits::queue_whole(const Shipment& failed, std::uint32_t entry) {
  outlets_[failed.backup].wholes.push_back(
      {failed.commit, failed.serial, failed.backup, true, kNoLink, {entry}});
}

void Commits::send_wholes(ServerId backup, Nanos now) {
  Outlet& outlet = outlets_[backup];
  if (outlet.not_before > now) {
    resend_at_ = std::min(resend_at_, outlet.not_before);
    return;
  }
  for (; !outlet.wholes.empty() && outlet.wholes_in_flight < kWholesInFlight;
       outlet.wholes.pop_front()) {
    const Shipment& shipment = outlet.wholes.front();
    const Entry* entry = uncopied(shipment, shipment.entries.front());
    if (entry == nullptr) continue;
    const BlockKey key{commits_[shipment.commit].region, entry->number};
    BlockCopy copy = replica_.store.copy_with_writes(entry->shard, key, *entry->block);
    copy.doubtful = false;  // Once the backup has it, two copies do.
    const bool is_damaged = !replica_.is_intact(key, copy.crc, copy.data);
    const LinkId link = replica_.peer(backup, now);
    ++outlet.wholes_in_flight;
    ++replica_.counters.whole_blocks_replicated;
    replica_.network.lend(link, Lane::kDemand,
                          Replicate{dispatch(shipment, link), entry->epoch, entry->shard,
                                    is_damaged, std::move(copy)});
  }
}

void Commits::pause(ServerId backup, Nanos now) {
  Nanos& not_before = outlets_[backup].not_before;
  if (not_before <= now) not_before = now + replica_.options.timing.retry_ns;
  resend_at_ = std::min(resend_at_, not_before);
}

void Commits::on_replicated(const Replicated& reply, Nanos now) {
  const auto found = shipments_.extract(reply.id);
  if (!found) return;
  const Shipment& shipment = found.mapped();
  if (shipment.is_whole) --outlets_[shipment.backup].wholes_in_flight;
  if (shipment.is_whole && !reply.missed.empty()) pause(shipment.backup, now);

  auto missed = reply.missed.begin();
  for (std::uint32_t position = 0; position < shipment.entries.size(); ++position) {
    const std::uint32_t index = shipment.entries[position];
    if (missed != reply.missed.end() && *missed == position) {
      ++missed;
      queue_whole(shipment, index);
    } else if (Entry* entry = uncopied(shipment, index)) {
      entry->is_copied = true;
      release(shipment.commit);
    }
  }
  send_wholes(shipment.backup, now);
}

void Commits::on_released(std::span<const CommitId> commits) {
  for (const CommitId id : commits) release(id);
}

void Commits::on_closed(LinkId link, Nanos now) {
  absl::erase_if(shipments_, [&](const auto& each) {
    const Shipment& shipment = each.second;
    if (shipment.link != link) return false;
    if (shipment.is_whole) --outlets_[shipment.backup].wholes_in_flight;
    for (const std::uint32_t entry : shipment.entries) queue_whole(shipment, entry);
    pause(shipment.backup, now);
    return true;
  });
}

void Commits::advance(Nanos now) {
  if (now < resend_at_) return;
  resend_at_ = kNever;
  for (std::size_t backup = 0; backup < outlets_.size(); ++backup) {
    send_wholes(static_cast<ServerId>(backup), now);
  }
}

// The commit's other blocks still need their sharers to confirm, so it goes on.
void Commits::on_map(const std::function<void(const Commit&, const Entry&)>& on_abandoned) {
  for (std::size_t index = 0; index < commits_.size(); ++index) {
    Commit& commit = commits_[index];
    const bool is_deleted = commit.serial != 0 && replica_.map().is_deleted(commit.region);
    for (Entry& entry : commit.entries) {
      if (entry.block == nullptr) continue;
      if (!is_deleted && replica_.config(entry.shard, entry.epoch) != nullptr) continue;
      entry.block->commit = kNoCommit;
      on_abandoned(commit, entry);
      entry.block = nullptr;
      if (!std::exchange(entry.is_copied, true)) release(static_cast<CommitId>(index));
    }
  }
}

void Commits::release(CommitId id) {
  FF_ASSERT(commits_[id].waits != 0);
  if (--commits_[id].waits == 0) ended_.push_back(id);
}

const Commits::Commit* Commits::take_ended() {
  if (taken_ != kNoCommit) {
    Commit& old = commits_[taken_];
    old.serial = 0;
    old.entries.clear();
    old.later.clear();
    free_.push_back(std::exchange(taken_, kNoCommit));
  }
  if (ended_.empty()) return nullptr;
  taken_ = ended_.front();
  ended_.pop_front();
  const Commit& commit = commits_[taken_];
  for (const Entry& entry : commit.entries) {
    if (entry.block == nullptr || entry.block->commit != taken_) continue;
    entry.block->commit = kNoCommit;
    entry.block->doubtful = false;
  }
  on_released(commit.later);
  return &commit;
}

}  // namespace ff
