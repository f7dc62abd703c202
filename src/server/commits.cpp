#include "server/commits.h"

#include "base/invariant.h"
#include "base/knob.h"
#include "server/patching.h"

namespace ff {
namespace {

// Small patches that a backup can't take turn into whole blocks, which must not flood its link.
constexpr std::size_t kWholesInFlight = 256;
// Far below what makes a link close.
constexpr std::size_t kPatchBytesInFlight = std::size_t{32} << 20;

Commits::Entry& entry_of(Commits::Commit& commit, std::uint32_t block) {
  return *std::ranges::lower_bound(commit.entries, block, {}, &Commits::Entry::number);
}

}  // namespace

bool Commits::has_room() const {
  return !free_.empty() || commits_.size() <= std::numeric_limits<CommitId>::max();
}

bool Commits::is_backed_up(ServerId backup) const {
  return backup < outlets_.size() && outlets_[backup].patch_bytes_in_flight >= (std::size_t)knob(2,kPatchBytesInFlight>>10)<<10;
}

void Commits::begin(RegionId region, std::uint64_t task, const PreparedWrite::Terms* steps) {
  steps_ = steps;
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

ServerId Commits::add(Block& block, const BlockHead& head, Version base, bool needs_copying) {
  FF_ASSERT(block.commit != making_);
  const ServerId backup = needs_copying ? replica_.map().shards[head.shard].backup : kNoServer;
  Commit& commit = commits_[making_];
  Entry& entry = commit.entries.emplace_back();  // A copy would wait for each of these stores.
  entry.block = &block;
  entry.number = head.block;
  entry.epoch = head.epoch;
  entry.shard = head.shard;
  entry.is_copied = backup == kNoServer;
  entry.base = base;
  entry.sequence = block.sequence;
  if (block.commit != kNoCommit) {
    entry_of(commits_[block.commit], head.block).next = making_;
    entry.follows = true;
  }
  ++commit.undone;
  block.commit = making_;
  block.doubtful = true;
  return backup;
}

// A reader adds itself and then looks at the marks, so one fence does for all the blocks.
void Commits::take_sharers() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const Commit& commit = commits_[making_];
  for (const Entry& entry : commit.entries) {
    if (entry.block->sharers.load() == Sharers{}) continue;
    replica_.sessions.note_changed(*entry.block, {commit.region, entry.number});
  }
}

Commits::Outlet& Commits::outlet_to(ServerId backup) {
  if (backup >= outlets_.size()) outlets_.resize(backup + 1);
  Outlet& outlet = outlets_[backup];
  if (!std::exchange(outlet.is_listed, true)) backups_.push_back(backup);
  return outlet;
}

void Commits::add_patched(Block& block, const BlockPatches& patches, Version base, Lane lane,
                          Bytes debts, Bytes gradients) {
  if (block.commit != kNoCommit) {
    const Entry& last = entry_of(commits_[block.commit], patches.head.block);
    if (!last.is_copied) lane = last.lane;
  }
  const ServerId backup = add(block, patches.head, base, true);
  if (backup == kNoServer) return;
  std::vector<Entry>& entries = commits_[making_].entries;
  entries.back().lane = lane;
  Draft& draft = outlet_to(backup).drafts[static_cast<std::size_t>(lane)];
  draft.entries.push_back(entries.size() - 1);
  draft.bases.push_back(base);
  if (!debts.empty()) draft.debts.insert(draft.debts.end(), debts.begin(), debts.end());
  if (steps_ == nullptr) return patches.append_to(draft.patches);
  draft.steps.add(replica_.link_to(backup), *steps_, patches,
                  lane == Lane::kBulk ? gradients : Bytes{}, draft.patches);
}

// Under the present epoch it outranks any unfinished write that another copy holds. An earlier
// commit has seen to that already.
void Commits::add_unchanged(Block& block, const BlockHead& head) {
  const bool needs_copying = block.commit == kNoCommit;
  if (!block.doubtful || replica_.map().shards[head.shard].backup == kNoServer) {
    block.epoch = head.epoch;
  }
  const ServerId backup = add(block, head, block.version(), needs_copying);
  if (backup == kNoServer) return;
  outlet_to(backup);
  queue_whole({making_, commits_[making_].serial, backup}, commits_[making_].entries.size() - 1);
}

Block* Commits::lone_block() const {
  const Commit& commit = commits_[making_];
  if (commit.entries.size() != 1 || backups_.size() != 1) return nullptr;
  const Entry& entry = commit.entries.front();
  return entry.follows || entry.base.sequence == entry.sequence ? nullptr : entry.block;
}

void Commits::launch(const Write& write, std::vector<std::byte> patches,
                     std::span<const OwedBlock> owed, Nanos now) {
  Commit& commit = commits_[making_];
  commit.op = write.op;
  commit.patches = std::move(patches);
  if (write.wants_receipts) {
    unseen_.erase({commit.entries.front().shard, {commit.region, commit.entries.front().number}});
  }
  for (const ServerId backup : backups_) {
    outlets_[backup].is_listed = false;
    for (const Lane lane : {Lane::kDemand, Lane::kBulk}) send_draft(backup, lane, write, now);
    send_wholes(backup, now);
  }
  backups_.clear();
  commit.waits += replica_.sessions.invalidate(commit.region, making_, now);
  if (!owed.empty()) {
    const RegionId state = write.stepping.front().state;
    // A reader either sees that the block is withheld, or is among its sharers by now.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    for (const OwedBlock& each : owed) {
      replica_.sessions.note_withheld(*each.block, {state, each.number});
    }
    commit.waits += replica_.sessions.invalidate(state, making_, now);
  }
  release(std::exchange(making_, kNoCommit));
}

void Commits::send_draft(ServerId backup, Lane lane, const Write& write, Nanos now) {
  Outlet& outlet = outlets_[backup];
  auto& [entries, bases, patches, debts, steps] = outlet.drafts[static_cast<std::size_t>(lane)];
  if (entries.empty()) return;
  const LinkId link = replica_.peer(backup, now);
  if (steps_ != nullptr) steps.finish(*steps_, patches, now);
  patches.insert(patches.end(), debts.begin(), debts.end());
  outlet.patch_bytes_in_flight += patches.size();
  const std::uint64_t id = dispatch({.commit = making_,
                                     .serial = commits_[making_].serial,
                                     .backup = backup,
                                     .entries = entries,
                                     .patch_bytes = patches.size()},
                                    link);
  replica_.network.send(
      link, lane,
      ReplicatePatches{id, write.write, write.map_epoch, write.region, commits_[making_].op,
                       write.wants_receipts ? write.part : 0, bases,
                       static_cast<std::uint32_t>(debts.size()), Payload{patches}});
  entries.clear();
  bases.clear();
  patches.clear();
  debts.clear();
}

void Commits::bring_up_to_date(BlockCopy& copy, const Block& block,
                               std::vector<std::byte>& buffer) const {
  const Version from = copy.version == replica_.blank(copy.key).version ? Version{} : copy.version;
  absl::btree_map<Version, const Commit*> missing;
  for (const Commit& commit : commits_) {
    const auto entry = std::ranges::lower_bound(commit.entries, copy.key.block, {}, &Entry::number);
    if (entry != commit.entries.end() && entry->block == &block && entry->base >= from &&
        entry->base.sequence != entry->sequence) {
      missing[entry->base] = &commit;
    }
  }
  if (missing.empty() || missing.begin()->first != from ||
      from.sequence + missing.size() != block.sequence) {
    return;
  }
  buffer.assign(copy.data.begin(), copy.data.end());
  std::uint32_t crc = copy.crc;
  for (const auto& [base, commit] : missing) {
    for (PatchReader reader(commit->patches); const auto patches = reader.next();) {
      if (patches->head.block != copy.key.block) continue;
      const auto first = read_head<PatchHead>(patches->patches);
      if (first.offset == FrameShare::kOffset) return;
      const std::uint32_t old =
          std::exchange(crc, apply_patches(copy.key, *patches, commit->op, buffer, crc));
      if (commit->op == PatchOp::kStep && first.crc != outcome_check(copy.key, old, crc)) return;
    }
  }
  copy.crc = crc;
  copy.data = buffer;
  copy.version = block.version();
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
  while (!outlet.wholes.empty() && outlet.wholes_in_flight < kWholesInFlight) {
    if (!outlet.wholes.front().seeds.empty()) {
      send_seeds(backup, now);
      continue;
    }
    Shipment shipment = std::move(outlet.wholes.front());
    outlet.wholes.pop_front();
    const Entry* entry = uncopied(shipment, shipment.entries.front());
    if (entry == nullptr) continue;
    const BlockKey key{commits_[shipment.commit].region, entry->number};
    // The backup's own copy may be the sound one.
    if (mender_.objection_to(entry->shard, key, *entry->block)) {
      if (mender_.is_mending(entry->shard)) {
        outlet.wholes.push_front(std::move(shipment));
        return pause(backup, now);
      }
      mender_.give_up_epoch(entry->shard);
      continue;
    }
    BlockCopy copy = replica_.store.copy_with_writes(entry->shard, key, *entry->block);
    // Once the backup has it, two copies do, unless this one has yet to take the epoch.
    copy.doubtful = std::exchange(copy.version.epoch, entry->epoch) != entry->epoch;
    send_whole(shipment, {.epoch = entry->epoch, .shard = entry->shard, .block = std::move(copy)},
               now);
  }
}

void Commits::send_whole(const Shipment& shipment, Replicate message, Nanos now) {
  const LinkId link = replica_.peer(shipment.backup, now);
  ++outlets_[shipment.backup].wholes_in_flight;
  ++replica_.counters.whole_blocks_replicated;
  message.id = dispatch(shipment, link);
  replica_.network.lend(link, Lane::kDemand, std::move(message));
}

void Commits::pause(ServerId backup, Nanos now) {
  Nanos& not_before = outlets_[backup].not_before;
  if (not_before <= now) not_before = now + replica_.options.timing.retry_ns;
  resend_at_ = std::min(resend_at_, not_before);
}

void Commits::land(const Shipment& shipment) {
  Outlet& outlet = outlets_[shipment.backup];
  if (shipment.is_whole) outlet.wholes_in_flight -= std::max<std::size_t>(shipment.seeds.size(), 1);
  outlet.patch_bytes_in_flight -= shipment.patch_bytes;
}

// A backup that has missed patches gives no receipt for them.
void Commits::note_miss(const Shipment& shipment, Entry& entry, const Replicated& reply) {
  if (shipment.is_whole) entry.block->is_refused = true;
  if (shipment.is_whole ? reply.is_unseen : entry.base == Version{}) {
    unseen_.insert({entry.shard, {commits_[shipment.commit].region, entry.number}});
  }
}

void Commits::on_replicated(const Replicated& reply, Nanos now) {
  const auto found = shipments_.extract(reply.id);
  if (!found) return;
  const Shipment& shipment = found.mapped();
  land(shipment);
  const bool is_bare = !shipment.seeds.empty() && shipment.seeds.front().is_bare;
  if (shipment.is_whole && !is_bare && !reply.missed.empty()) pause(shipment.backup, now);
  for (std::uint32_t place = 0; place < shipment.seeds.size(); ++place) {
    on_seeded(shipment.backup, shipment.seeds[place],
              !std::ranges::binary_search(reply.missed, place), reply.is_unseen);
  }

  for (const std::uint32_t index : shipment.entries) {
    if (const Entry* entry = uncopied(shipment, index)) entry->block->expect();
  }
  auto missed = reply.missed.begin();
  for (std::uint32_t position = 0; position < shipment.entries.size(); ++position) {
    const std::uint32_t index = shipment.entries[position];
    const bool is_missed = missed != reply.missed.end() && *missed == position;
    if (is_missed) ++missed;
    Entry* entry = uncopied(shipment, index);
    if (entry == nullptr) continue;
    if (is_missed) {
      note_miss(shipment, *entry, reply);
      queue_whole(shipment, index);
    } else if (std::exchange(entry->block->epoch, entry->epoch) != entry->epoch) {
      queue_whole(shipment, index);  // That was its seed.
    } else {
      entry->is_copied = true;
      settle(shipment.commit, *entry);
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
    land(shipment);
    for (const Sowing& sowing : shipment.seeds) queue_seed(shipment.backup, sowing);
    for (const std::uint32_t entry : shipment.entries) queue_whole(shipment, entry);
    pause(shipment.backup, now);
    return true;
  });
}

void Commits::forget_vectors_unused_since(Nanos time) {
  for (Outlet& outlet : outlets_) {
    for (Draft& draft : outlet.drafts) draft.steps.forget_unused_since(time);
  }
}

void Commits::advance(Nanos now) {
  if (now < resend_at_) return;
  resend_at_ = kNever;
  for (std::size_t backup = 0; backup < outlets_.size(); ++backup) {
    send_wholes(static_cast<ServerId>(backup), now);
  }
}

// The commit's other blocks still need their sharers to confirm, so it goes on.
void Commits::on_map(const ClusterMap& old,
                     const std::function<void(const Commit&, const Entry&)>& on_abandoned) {
  const ClusterMap& map = replica_.map();
  // Under a map that it missed, another primary may have served the block.
  absl::erase_if(unseen_, [&](const auto& each) {
    const ShardConfig& config = map.shards[each.first];
    return map.is_deleted(each.second.region) || config.primary != replica_.options.id ||
           config.epoch > old.epoch + 1;
  });
  end_outdated_seeds();
  for (Commit& commit : commits_) {
    const bool is_deleted = commit.serial != 0 && map.is_deleted(commit.region);
    for (Entry& entry : commit.entries) {
      if (entry.block == nullptr) continue;
      if (!is_deleted && replica_.config(entry.shard, entry.epoch) != nullptr) continue;
      Block& block = *std::exchange(entry.block, nullptr);
      if (entry.is_done) continue;
      block.commit = kNoCommit;
      block.is_refused = false;
      if (block.is_awaited) wake_({commit.region, entry.number}, block);
      on_abandoned(commit, entry);
      entry.is_copied = true;
    }
  }
  // Only now, since a block that has left one commit looks at the next.
  for (std::size_t index = 0; index < commits_.size(); ++index) {
    for (Entry& entry : commits_[index].entries) {
      if (entry.block == nullptr) settle(static_cast<CommitId>(index), entry);
    }
  }
}

void Commits::release(CommitId id) {
  Commit& commit = commits_[id];
  FF_ASSERT(commit.waits != 0);
  if (--commit.waits != 0) return;
  if (commit.entries.empty()) ended_.push_back(id);
  for (const Entry& entry : commit.entries) {
    if (entry.is_copied && entry.block != nullptr) entry.block->expect();
  }
  for (Entry& entry : commit.entries) settle(id, entry);
}

void Commits::settle(CommitId id, Entry& first) {
  for (Entry* entry = &first;;) {
    Commit& commit = commits_[id];
    if (commit.waits != 0 || !entry->is_copied || entry->follows || entry->is_done) return;
    entry->is_done = true;
    if (--commit.undone == 0) ended_.push_back(id);
    if (Block* block = entry->block) {
      const BlockKey key{commit.region, entry->number};
      if (!unseen_.empty()) unseen_.erase({entry->shard, key});
      block->is_refused = false;
      if (entry->next == kNoCommit) {
        block->commit = kNoCommit;
        block->settle();
        if (block->is_awaited) wake_(key, *block);
      }
    }
    if (entry->next == kNoCommit) return;
    id = entry->next;
    entry = &entry_of(commits_[id], entry->number);
    entry->follows = false;
  }
}

const Commits::Commit* Commits::take_ended() {
  if (taken_ != kNoCommit) {
    Commit& old = commits_[taken_];
    old.serial = 0;
    old.entries.clear();
    replica_.buffers.give(std::exchange(old.patches, {}));
    free_.push_back(std::exchange(taken_, kNoCommit));
  }
  if (ended_.empty()) return nullptr;
  taken_ = ended_.front();
  ended_.pop_front();
  return &commits_[taken_];
}

}  // namespace ff
