#include "client/scatter.h"

#include "client/bag_batches.h"
#include "client/window.h"
#include "client/write_plan.h"
#include "protocol/state_layout.h"

namespace ff {
namespace {

// Bounds a call's memory.
constexpr std::size_t kRoundCuts = 1 << 17;
// A server passes a section on as one message for each backup. Where a region has this much to
// write, sections are long enough even if each has only one.
constexpr std::size_t kBytesForPairs = std::size_t{256} << 10;

struct Reach {
  std::uint64_t begin = UINT64_MAX;
  std::uint64_t end = 0;

  explicit Reach(const RowPart& ranges) {
    for (std::size_t index = 0; index < ranges.ids.size(); ++index) {
      begin = std::min(begin, ranges.offset(index));
      end = std::max(end, ranges.offset(index) + ranges.length(index));
    }
  }
};

// The reaches of a round's writes, of which no two overlap.
class Reaches {
 public:
  // False if it may overlap an earlier one. It is then the first of a new round.
  bool add(const RowWrite& write) {
    const Reach reach(write.ranges);
    if (reach.begin >= reach.end) return true;
    const FullRegionId region = write.region->full_id;
    const auto next = begins_.upper_bound({region, reach.begin});
    const bool is_apart =
        next == begins_.end() || next->first.first != region || next->second >= reach.end;
    if (!is_apart) begins_.clear();
    begins_[{region, reach.end}] = reach.begin;
    return is_apart;
  }

 private:
  std::map<std::pair<FullRegionId, std::uint64_t>, std::uint64_t> begins_;  // By region and end.
};

// Whether their patches can travel together, as those of one write do.
bool are_alike(const RowWrite& left, const RowWrite& right) {
  return left.region == right.region && left.op == right.op && left.op != PatchOp::kStep;
}

// Ranges are counted in the region's bytes, or else in its whole blocks, padding included.
enum class Unit : std::uint8_t { kBytes, kBlocks, kCachedBlocks };

std::vector<SectionHead> heads_of(std::span<const RowWrite> writes, Unit unit) {
  std::vector<SectionHead> heads;
  heads.reserve(writes.size());
  for (const RowWrite& write : writes) {
    heads.push_back({.region = write.region->full_id,
                     .op = write.op,
                     .wants_cache = static_cast<std::uint8_t>(unit == Unit::kCachedBlocks),
                     .state = write.state,
                     .terms = write.terms});
  }
  return heads;
}

class Scatter {
 public:
  Scatter(Cursor& cursor, std::span<const RowWrite> writes, Unit unit)
      : cursor_(cursor), writes_(writes), unit_(unit), plan_(heads_of(writes, unit)) {
    regions_.reserve(writes.size());
    for (const RowWrite& write : writes) {
      regions_.push_back(write.region);
      bytes_ +=
          write.ranges.bytes() + write.ranges.ids.size() * (sizeof(BlockHead) + sizeof(PatchHead));
    }
  }

  void run() {
    const auto start = [&](Window& window) {
      Reaches round;
      for (std::uint32_t at = 0, source = 0; at < writes_.size(); ++at) {
        if (writes_.size() > 1 && !round.add(writes_[at])) send_all(window);
        if (!are_alike(writes_[source], writes_[at])) source = at;
        const BagStep* bags = writes_[at].bags;
        bags != nullptr ? bags_.add(at, plan_.head_of(at), *bags)
                        : cut(writes_[at], source, window);
      }
      has_cut_all_ = true;
      send_all(window);
    };
    const bool is_step = !writes_.empty() && writes_.front().op == PatchOp::kStep;
    write_together(cursor_, regions_, start, is_step);
  }

 private:
  void cut(const RowWrite& write, std::uint32_t source, Window& window) {
    const RowPart ranges = write.ranges;
    const ByteLayout layout = unit_ == Unit::kBytes ? write.region->layout : ByteLayout();
    const std::byte* data = write.data;
    const auto input_bytes = static_cast<std::uint16_t>(write.terms.input_bytes());
    const std::size_t skipped_bytes =
        write.terms.sets_state != 0 ? state_stride(write.terms) - write.terms.state_bytes() : 0;
    for (std::size_t index = 0; index < ranges.ids.size(); ++index) {
      layout.for_each_part(
          ranges.offset(index), ranges.length(index),
          [&](std::uint32_t block, std::uint16_t offset, std::uint16_t length) {
            if (write.op == PatchOp::kStep) length = input_bytes;
            pile_for(*ranges.region, block).add(source, {data, block, offset, length});
            if (write.op == PatchOp::kSet && offset == 0 && length == layout.block_bytes() &&
                block != 0 && !ranges.region->inline_states) {
              add_padding(source, block, length);
            }
            data += length + skipped_bytes;
            if (++cuts_ == kRoundCuts) send_all(window);
          });
    }
  }

  // A whole block saves each of its servers two checksums, which is worth a little more to send.
  void add_padding(std::uint32_t source, std::uint32_t block, std::uint16_t used) {
    static constexpr std::array<std::byte, kBlockBytes / 8> kZeros{};
    const auto rest = static_cast<std::uint16_t>(kBlockBytes - used);
    if (rest == 0 || rest > kZeros.size()) return;
    pile_for(*writes_[source].ranges.region, block).add(source, {kZeros.data(), block, used, rest});
  }

  // The routes only save work. The agent sends each block where it belongs, whatever its pile.
  WritePlan::Pile& pile_for(const RegionInfo& region, std::uint32_t block) {
    const LeaseTable& leases = cursor_.agent().leases();
    if (piles_.empty()) {
      piles_.resize(bytes_ > kDemandLaneBytes ? std::max(leases.routes.shard_count(), 1U) : 1);
    }
    const ShardId shard = piles_.size() == 1 ? 0 : region.shard_of(block, piles_.size());
    WritePlan::Pile*& pile = piles_[shard < piles_.size() ? shard : 0];
    if (pile == nullptr) pile = &plan_.pile(route_of(shard));
    return *pile;
  }

  [[nodiscard]] std::uint32_t route_of(ShardId shard) const {
    const auto [primary, backup] = cursor_.agent().leases().copies(shard);
    // In this order both the primaries and the backups take turns.
    const auto apart =
        static_cast<std::uint16_t>(bytes_ > writes_.size() * kBytesForPairs ? backup - primary : 0);
    return std::uint32_t{apart} << 16 | primary;
  }

  void send_bags(Window& window) {
    const auto count = [&](std::uint32_t source, std::uint32_t block, std::size_t bytes) {
      cursor_.count_write(*regions_[source], block, bytes);
    };
    const std::uint32_t source = bags_.next_source();
    const ServerId server =
        bags_.likely_bytes() > kBytesPerTimeout ? bags_.next_server() : kNoServer;
    const std::size_t bytes =
        bags_.plan_batch([&](ShardId shard) { return route_of(shard); }, count);
    send(window, source, server, bytes, [&](std::span<std::byte> room) {
      bags_.pack_batch(room.first(bytes));
      return bytes;
    });
  }

  void send_all(Window& window) {
    while (bags_.has_batch()) send_bags(window);
    for (; plan_.has_batch(); plan_.begin_next_round()) {
      while (plan_.has_batch()) send_batch(window);
      window.finish();
    }
    window.finish();
    piles_.clear();
    cuts_ = 0;
  }

  void send_batch(Window& window) {
    const auto count = [&](std::uint32_t source, std::uint32_t block, std::size_t patch_bytes) {
      const RegionHandle& region = *regions_[source];
      unit_ == Unit::kCachedBlocks ? cursor_.observe(EventKind::kWrite, region, region.key(block))
                                   : cursor_.count_write(region, block, patch_bytes);
    };
    send(window, plan_.next_source(), kNoServer, kMaxWriteBytes,
         [&](std::span<std::byte> room) { return plan_.pack(room, count); });
  }

  void send(Window& window, std::uint32_t source, ServerId server, std::size_t most_bytes,
            absl::FunctionRef<std::size_t(std::span<std::byte>)> pack) {
    window.make_room_in_slots(slots_for(most_bytes));
    const std::uint32_t timeouts = window.admit(most_bytes / kBlockBytes, server);
    must_stay_open_ = must_stay_open_ || timeouts > 1;
    std::size_t bytes = 0;
    const auto pack_and_note_last = [&](std::span<std::byte> room) {
      bytes = pack(room);
      if (has_cut_all_ && !bags_.has_batch() && plan_.is_packed() && !must_stay_open_) {
        cursor_.call().note_next_is_last();
      }
      return bytes;
    };
    const ff_ticket ticket =
        cursor_.start_patches(regions_, source, unit_ == Unit::kCachedBlocks, pack_and_note_last,
                              slots_for(most_bytes), timeouts);
    window.add(ticket, {}, (bytes + kBlockBytes - 1) / kBlockBytes, server);
  }

  Cursor& cursor_;
  std::span<const RowWrite> writes_;
  Unit unit_;
  WritePlan plan_;
  BagBatches bags_;
  std::vector<std::shared_ptr<RegionHandle>> regions_;  // Of each write.
  std::size_t bytes_ = 0;                               // About what they take when packed.
  bool has_cut_all_ = false;
  // A batch may outlast the call's claim, which the agent renews only while more may follow.
  bool must_stay_open_ = false;
  // These two are of the round.
  std::vector<WritePlan::Pile*> piles_;  // By shard.
  std::size_t cuts_ = 0;
};

// Each block is changed by itself, so no server could carry from one to the next.
void check_elements(ByteLayout layout, const RowPart& ranges, std::size_t size) {
  const auto is_whole = [&](std::uint64_t bytes) { return (bytes & (size - 1)) == 0; };
  if (!is_whole(ranges.row_bytes)) {
    fail(FF_INVALID, "{} bytes are no whole number of {}-byte elements", ranges.row_bytes, size);
  }
  for (std::size_t index = 0; index < ranges.ids.size(); ++index) {
    const std::uint64_t offset = ranges.offset(index);
    const std::size_t first = layout.start_of(layout.block_of(offset) + 1) - offset;
    const auto splits = [&](std::size_t at) { return !is_whole(at) && at < ranges.length(index); };
    if (splits(first) || splits(first + layout.block_bytes())) {
      fail(FF_INVALID, "can't add at offset {}: an element of {} bytes would lie in two blocks",
           offset, size);
    }
  }
}

}  // namespace

void scatter(Cursor& cursor, std::span<const RowWrite> writes) {
  for (const RowWrite& write : writes) {
    write.region->check_writable();
    const std::size_t size = element_bytes(write.op);
    if (size != 1) check_elements(write.region->layout, write.ranges, size);
  }
  Scatter(cursor, writes, Unit::kBytes).run();
}

void scatter_with_padding(Cursor& cursor, const RowWrite& write) {
  write.region->check_writable();
  Scatter(cursor, {&write, 1}, Unit::kBlocks).run();
}

void scatter_blocks(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers blocks,
                    const std::byte* data) {
  region->check_writable();
  // Caching a load would cost the agent more than sending it, and push out all that is in use.
  const bool is_load = blocks.size() > cursor.agent().cache_blocks() ||
                       (region->is_owner && region->kind != RegionKind::kPrivate);
  const RowWrite write{
      region,
      {.region = &region->info(), .stride = kBlockBytes, .row_bytes = kBlockBytes, .ids = blocks},
      data};
  Scatter(cursor, {&write, 1}, is_load ? Unit::kBlocks : Unit::kCachedBlocks).run();
}

}  // namespace ff
