#include "server/cuts.h"

namespace ff {
namespace {

// Its agent asks four times in a lease.
constexpr Nanos kLeasesUntilForsaken = 4;

}  // namespace

void Cuts::on_cut(LinkId link, const Cut& order, Nanos now) {
  auto entry = cuts_.find(order.id);
  if (entry == cuts_.end()) {
    // A mark that began anew would have missed changes. The agent has heard that the old one ended.
    const bool is_first = order.step == CutStep::kMark
                              ? order.turn == 1
                              : order.step == CutStep::kCopy && order.marked.empty();
    if (!is_first) return;
    entry = cuts_.emplace(order.id, State{link, {.id = order.id, .marked = order.marked}}).first;
  }
  State& cut = entry->second;
  cut.asked_at = now;
  if (order.step == CutStep::kAsk) {
    copier_.prolong(order.id, order.expires_at);
    return report_progress(cut);
  }
  if (order.step == CutStep::kKeep) return let_writers_go(cut, now);
  replica_.maps.notice(link, order.map_epoch, now);
  if (order.step > CutStep::kCopy || order.marked != cut.order.marked ||
      cut.order.step == CutStep::kCopy || !leads_all(order, now)) {
    return void(end(entry, FF_UNAVAILABLE, now));
  }
  const bool is_new_round = std::exchange(cut.order, order).round.number != order.round.number;
  if (order.step == CutStep::kMark) return begin_mark(cut, is_new_round, now);
  for (const RegionCopy& copy : order.copies) {
    if (!std::ranges::binary_search(order.marked, copy.source)) continue;
    CopyOnWrite::Mark& mark = replica_.store.marks().at(copy.source, order.id);
    mark.has_copy = true;
    if (!pay_into_images(copy, mark)) return void(end(entry, FF_CORRUPT, now));
  }
  copier_.start(order, now);
}

bool Cuts::leads_all(const Cut& order, Nanos now) const {
  const ClusterMap& map = replica_.map();
  return map.epoch >= order.map_epoch && std::ranges::all_of(order.shards, [&](ShardId shard) {
           return shard < map.shards.size() && map.shards[shard].epoch <= order.map_epoch &&
                  replica_.leads(shard, map.shards[shard].epoch, now);
         });
}

void Cuts::begin_mark(State& cut, bool is_new_round, Nanos now) {
  for (const RegionId region : cut.order.marked) {
    CopyOnWrite::Mark& mark = replica_.store.marks().at(region, cut.order.id);
    mark = {cut.order.shards, mark.changes, cut.order.tenant};
  }
  cut.is_marking = cut.holds_writers = true;
  if (is_new_round) {
    replica_.sessions.tell_leaseholders(
        Hold{.cut = cut.order.id, .round = cut.order.round, .regions = cut.order.marked}, now);
  }
  cut.awaited = replica_.store.log().claims().on(cut.order.marked, now);
  ask_claimants(cut);
  mark_if_drained(cut, now);
}

void Cuts::ask_claimants(const State& cut) {
  std::optional<NodeId> asked;
  for (const OpenCalls::Claim& claim : cut.awaited) {
    if (std::exchange(asked, claim.last.node) == claim.last.node) continue;
    replica_.network.send(
        replica_.sessions.link_of(claim.last.node), Lane::kDemand,
        Hold{cut.order.id, cut.order.round, /*wants_answer=*/true, cut.order.marked});
  }
}

void Cuts::mark_if_drained(State& cut, Nanos now) {
  const OpenCalls& claims = replica_.store.log().claims();
  std::erase_if(cut.awaited,
                [&](const OpenCalls::Claim& each) { return !claims.stands(each, now); });
  if (!cut.awaited.empty() || !std::exchange(cut.is_marking, false)) return;
  CutReport report{cut.order.id, cut.order.turn, FF_OK};
  report.is_clear = claims.on(cut.order.marked, now).empty();
  for (const RegionId region : cut.order.marked) {
    CopyOnWrite::Mark& mark = replica_.store.marks().at(region, cut.order.id);
    mark.keeps_images = report.is_clear;
    report.count += mark.changes;
  }
  if (report.is_clear) note_debts(cut.order);
  replica_.network.send(cut.link, Lane::kDemand, report);
}

// Only a step that failed has left any. Its rows must still have their state in the copy.
void Cuts::note_debts(const Cut& order) {
  replica_.store.debts().for_each([&](ShardId shard, const Debt& debt) {
    if (!std::ranges::binary_search(order.marked, debt.head.state) ||
        !std::ranges::binary_search(order.shards, shard)) {
      return;
    }
    std::vector<std::byte>& debts = replica_.store.marks().at(debt.head.state, order.id).debts;
    debts.insert(debts.end(), debt.whole.begin(), debt.whole.end());
  });
}

bool Cuts::pay_into_images(const RegionCopy& copy, CopyOnWrite::Mark& mark) {
  for (Bytes debts = mark.debts; const auto debt = take_debt(debts);) {
    if (!debt->is_intact()) return false;
    Bytes rest = debt->bytes();
    const auto pay = [&](std::uint32_t block, std::size_t offset, std::size_t length) {
      const Bytes bytes = std::exchange(rest, rest.subspan(length)).first(length);
      const BlockKey key{copy.source, block};
      CopyOnWrite::Image* image =
          image_of(copy.target.shard_of(block, replica_.map().shards.size()), key, mark);
      if (image == nullptr || offset + length > image->data.size()) return;
      image->crc ^= checksum(key, image->data);  // So a damaged image stays damaged.
      std::copy_n(bytes.data(), bytes.size(), &image->data[offset]);
      image->crc ^= checksum(key, image->data);
    };
    copy.target.layout().for_each_part(debt->head.offset, rest.size(), pay);
  }
  return true;
}

CopyOnWrite::Image* Cuts::image_of(ShardId shard, BlockKey key, CopyOnWrite::Mark& mark) {
  if (!std::ranges::binary_search(mark.shards, shard)) return nullptr;
  const Block* block = replica_.store.find(shard, key);
  if (block != nullptr) mark.undo(key.block, replica_.store.frames().at(block->frame));
  const auto image = mark.images.find(key.block);
  if (image != mark.images.end() && !image->second.data.empty()) return &image->second;
  if (image == mark.images.end() && block != nullptr && block->written()) {
    return mark.add_image(key.block, replica_.store.frames().at(block->frame), block->crc,
                          block->doubtful);
  }
  if (replica_.map().is_lost(shard, key)) return nullptr;
  const BlockCopy zeros = replica_.blank(key);
  return mark.add_image(key.block, zeros.data, zeros.crc, /*is_doubtful=*/false);
}

void Cuts::let_writers_go(State& cut, Nanos now) {
  if (!std::exchange(cut.holds_writers, false)) return;
  replica_.sessions.tell_leaseholders(Hold{.cut = cut.order.id}, now);
}

void Cuts::report_progress(const State& cut) {
  ask_claimants(cut);  // A link may have closed since the last time.
  CutReport report{.id = cut.order.id, .turn = cut.order.turn};
  if (!cut.awaited.empty()) report.awaited = cut.awaited.front().last.node;
  report.count = copier_.progress(cut.order.id);
  replica_.network.send(cut.link, Lane::kDemand, report);
}

Cuts::Table::iterator Cuts::end(Table::iterator cut, ff_status status, Nanos now) {
  auto& [id, state] = *cut;
  let_writers_go(state, now);
  replica_.network.send(state.link, Lane::kDemand, CutReport{id, state.order.turn, status});
  copier_.stop(id);
  for (const RegionId region : state.order.marked) replica_.store.marks().erase(region, id);
  return cuts_.erase(cut);
}

void Cuts::on_calls_ended(const CallsEnded& ended, Nanos now) {
  replica_.store.log().claims().on_ended(ended);
  mark_drained(now);
}

// A write that stayed on its block's list would seem under way to the next copy of that block.
void Cuts::on_renew(const Renew& renew, Nanos now) {
  WriteLog& log = replica_.store.log();
  const bool has_writers_map = replica_.maps.epoch() >= renew.map_epoch;
  if (!log.claims().on_renew(renew, now)) return;
  log.end({renew.ended_below, renew.map_epoch, renew.node}, has_writers_map);
  mark_drained(now);
}

void Cuts::mark_drained(Nanos now) {
  for (auto& [id, cut] : cuts_) mark_if_drained(cut, now);
}

void Cuts::on_closed(LinkId link, Nanos now) {
  for (auto cut = cuts_.begin(); cut != cuts_.end();) {
    cut = cut->second.link == link ? end(cut, FF_UNAVAILABLE, now) : std::next(cut);
  }
}

void Cuts::on_map(Nanos now) {
  for (auto cut = cuts_.begin(); cut != cuts_.end();) {
    cut = leads_all(cut->second.order, now) ? std::next(cut) : end(cut, FF_UNAVAILABLE, now);
  }
}

void Cuts::review(Nanos now) {
  replica_.store.log().claims().review(replica_.map(), now);
  replica_.store.marks().fit(replica_.store.room());
  const Nanos forsaken_since = now - kLeasesUntilForsaken * replica_.options.timing.lease_ns;
  for (auto cut = cuts_.begin(); cut != cuts_.end();) {
    cut = cut->second.asked_at < forsaken_since ? end(cut, FF_UNAVAILABLE, now) : std::next(cut);
  }
  mark_drained(now);
}

void Cuts::advance(Nanos now) {
  if (const auto ended = copier_.advance(now)) end(cuts_.find(ended->cut), ended->status, now);
}

}  // namespace ff
