#include "server/write_log.h"

#include <algorithm>

namespace ff {
namespace {

template <typename Vector, typename Predicate>
void remove_from(Vector& vector, Predicate doomed) {
  vector.erase(std::remove_if(vector.begin(), vector.end(), doomed), vector.end());
}

// A write's claim changes as it is passed on.
bool is_same(const WriteId& one, const WriteId& other) {
  return one.id == other.id && one.slot == other.slot && one.node == other.node;
}

}  // namespace

bool WriteLog::is_stale(const WriteId& write) const {
  const auto node = nodes_.find(write.node);
  if (node == nodes_.end()) return false;
  if (write.id < node->second.ended_below) return true;
  const auto slot = node->second.slots.find(write.slot);
  if (slot == node->second.slots.end()) return false;
  return write.id < slot->second.ended_below ||
         std::ranges::any_of(slot->second.records,
                             [&](const Record& record) { return record.write.id > write.id; });
}

WriteLog::Record& WriteLog::open(const WriteId& write, RegionId region) {
  claims_.note(write, region);
  auto& records = nodes_[write.node].slots[write.slot].records;
  auto* found = std::ranges::find_if(records, [&](const Record& each) {
    return is_same(each.write, write) && each.region == region;
  });
  return found != records.end() ? *found : records.emplace_back(Record{write, region});
}

void WriteLog::retire_before(const WriteId& write) {
  retire(nodes_[write.node].slots[write.slot], write.id);
}

void WriteLog::end(const WritesEnded& ended, bool has_writers_map) {
  claims_.end_below(ended.node, ended.below);
  NodeLog& node = nodes_[ended.node];
  for (const WriteId& write : ended.abandoned) {
    std::uint64_t& below = node.slots[write.slot].ended_below;
    below = std::max(below, write.id + 1);
  }
  node.ended_below = std::max(node.ended_below, ended.below);
  if (!has_writers_map) return;
  for (auto& [number, slot] : node.slots) retire(slot, ended.below);
}

void WriteLog::retire(SlotLog& slot, std::uint64_t below) {
  remove_from(slot.records, [&](const Record& record) {
    if (record.write.id >= below) return false;
    if (claims_.outlives_agent(record.write, record.region, below)) return false;
    for (const Noted& noted : std::span(record.blocks).first(record.indexed)) {
      const auto contents = index_.find({record.region, noted.block});
      if (contents == index_.end()) continue;
      remove_from(contents->second.writes, [&](const WriteId& in) { return in == record.write; });
      if (contents->second.writes.empty()) index_.erase(contents);
    }
    return true;
  });
}

void WriteLog::index(Record& record) {
  for (; record.indexed < record.blocks.size(); ++record.indexed) {
    const auto [block, shard, drops] = record.blocks[record.indexed];
    if (drops != drops_of(shard)) continue;
    Contents& contents = index_[{record.region, block}];
    if (std::exchange(contents.drops, drops) != drops) contents.writes.clear();
    contents.writes.push_back(record.write);
  }
}

std::span<const WriteId> WriteLog::look_up(ShardId shard, BlockKey key) {
  for (const auto& [node, slot] : unindexed_) {
    for (Record& record : nodes_.at(node).slots.at(slot).records) index(record);
  }
  unindexed_.clear();
  const auto contents = index_.find(key);
  if (contents == index_.end() || contents->second.drops != drops_of(shard)) return {};
  return contents->second.writes;
}

bool WriteLog::contains(ShardId shard, BlockKey key, const WriteId& write) {
  return std::ranges::any_of(look_up(shard, key), std::bind_front(is_same, write));
}

std::vector<WriteId> WriteLog::writes_in(ShardId shard, BlockKey key) {
  const auto found = look_up(shard, key);
  std::vector writes(found.begin(), found.end());
  for (WriteId& write : writes) write = claims_.passed_on(write, key.region);
  std::ranges::sort(writes);  // So that a simulation repeats.
  return writes;
}

void WriteLog::replace(ShardId shard, BlockKey key, std::span<const WriteId> writes) {
  if (!look_up(shard, key).empty()) index_.erase(key);
  for (const WriteId& write : writes) note(open(write, key.region), shard, key.block);
}

void WriteLog::drop_shard(ShardId shard) {
  if (shard >= drops_.size()) drops_.resize(shard + 1);
  ++drops_[shard];
}

}  // namespace ff
