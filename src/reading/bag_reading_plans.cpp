// The part of BagReading that decides which misses come by themselves, and which inside sums.
#include "reading/bag_reading.h"

namespace ff {
namespace {

// Each use in a sum takes an entry of the request, and a server's time to find and check the row.
constexpr std::uint32_t kMostSummedUses = 8;
// Sums must save one vector in so many, since they also move work to the servers.
constexpr std::size_t kVectorsPerSaving = 8;

}  // namespace

// Whether a row has missed is hard to predict, so nothing branches on it.
void BagReading::list_misses(const BagPart& part, Table& table) {
  const std::size_t misses = table.missed.size();
  table.is_cached.assign(misses, 0);
  table.uses.clear();
  if (misses == 0) return;
  if (!part.rows.is_uncached) {
    request_buffer_->choose(part.rows.region->id, table.missed, part.lists.has_long_bags(),
                            table.is_cached.data());
  }
  const BagLists lists = table.lists;
  if (listed_.size() <= lists.starts[lists.bags]) listed_.resize(lists.starts[lists.bags] + 1);
  RowUse* next = listed_.data();
  const std::uint32_t* const miss_of = table.miss_of.data();
  for (std::uint32_t bag = 0; bag < lists.bags; ++bag) {
    const std::uint32_t number = table.number_of(bag);
    for (std::uint32_t at = lists.starts[bag], end = lists.starts[bag + 1]; at < end; ++at) {
      const std::uint32_t miss = miss_of[lists.places[at]];
      next->bag = number;
      next->row = miss;
      next += miss != kNone ? 1 : 0;
    }
  }
  table.uses.assign(listed_.data(), next);
}

const BagReading::Way& BagReading::way_to(const RegionInfo& region, std::uint32_t block,
                                          Nanos now) {
  static constexpr Way kNoWay;
  const ShardId shard = region.shard_of(block, std::max<std::size_t>(ways_.size(), 1));
  if (shard >= ways_.size()) return kNoWay;  // The agent has yet to hear of it.
  Way& way = ways_[shard][region.sealed_epoch != 0 ? 1 : 0];
  if (way.round == round_) [[likely]]
    return way;
  const LeaseTable& leases = *request_buffer_->agent().leases;
  if (region.sealed_epoch == 0) {
    const auto [server, lessors] = leases.route(shard, now);
    way = {round_, server, server, lessors};
  } else {
    const auto [best, other, are_alike] = leases.routes.sealed_copies(shard, sealed_epoch_, now);
    way = {round_, best, are_alike ? other : best, {.shard = shard}};
  }
  if (way.server != kNoServer && std::ranges::find(asked_, way.server) == asked_.end()) {
    asked_.push_back(way.server);
  }
  return way;
}

std::size_t BagReading::plan(const BagPart& part, Table& table, Nanos now) {
  list_misses(part, table);
  const std::size_t misses = table.missed.size();
  table.is_alone.assign(misses, 1);
  if (misses < 2 || !part.lists.has_long_bags()) return 0;
  counts_.assign(misses, 0);
  for (const RowUse& use : table.uses) ++counts_[use.row];
  table.lessors.resize(misses);
  copies_.assign(misses, {});
  ways_.resize(
      std::max<std::size_t>(ways_.size(), request_buffer_->agent().leases->routes.shard_count()));
  for (std::size_t miss = 0; miss < misses; ++miss) {
    if (table.is_cached[miss] != 0 || counts_[miss] == 0 || counts_[miss] > kMostSummedUses)
      continue;
    const Way& way = way_to(*part.rows.region, table.missed[miss].block, now);
    if (way.server == kNoServer) continue;
    table.is_alone[miss] = 0;
    table.lessors[miss] = way.lessors;
    copies_[miss] = {way.server, way.other};
  }
  for (RowUse& use : table.uses) use.server = copies_[use.row][0];
  if (part.rows.region->sealed_epoch != 0) choose_copies(table);
  const std::size_t groups = cover_.choose(table.uses, counts_.data(), table.is_alone.data());

  const std::size_t row_bytes = part.rows.row_bytes;
  const std::size_t summed_bytes = std::ranges::count(table.is_alone, 0) * row_bytes;
  const std::size_t sums_bytes = groups * sum_bytes(part.element, row_bytes);
  if (sums_bytes + summed_bytes / kVectorsPerSaving < summed_bytes)
    return summed_bytes - sums_bytes;
  std::ranges::fill(table.is_alone, 1);
  return 0;
}

// Either copy has a sealed row, so it goes to the one that has more of its bag. Ties go by an order
// that differs from bag to bag, which keeps a bag together and loads the servers alike.
void BagReading::choose_copies(Table& table) {
  std::uint32_t* const votes = votes_.data();
  for_each_bag(std::span(table.uses), [&](std::span<RowUse> bag) {
    for (const RowUse& use : bag) {
      for (const ServerId server : copies_[use.row]) votes[server] += table.is_alone[use.row] ^ 1;
    }
    const auto salt = static_cast<std::uint32_t>(mix(round_ << 32 | bag[0].bag));
    const auto rank = [&](ServerId server) {
      return std::uint64_t{votes[server]} << 32 | (server ^ salt) * 0x9e3779b1U;
    };
    for (RowUse& use : bag) {
      const auto [first, second] = copies_[use.row];
      use.server = rank(first) >= rank(second) ? first : second;
    }
    for (const RowUse& use : bag) votes[copies_[use.row][0]] = votes[copies_[use.row][1]] = 0;
  });
}

// Rows that will be cached come first, so that a table makes two parts of a message at most.
void BagReading::order(std::uint32_t number, Table& table, bool takes_sums) {
  const std::size_t misses = table.missed.size();
  if (!takes_sums) table.is_alone.assign(misses, 1);
  std::vector<std::uint32_t>& single_of = counts_;
  single_of.resize(misses);
  for (const bool is_cached : {true, false}) {
    for (std::size_t miss = 0; miss < misses; ++miss) {
      if (table.is_alone[miss] == 0 || (table.is_cached[miss] != 0) != is_cached) continue;
      single_of[miss] = singles_.size();
      singles_.push_back({table.missed[miss], number, kNone, is_cached});
      if (is_cached) bytes_to_cache_ += row_record_bytes(table.missed[miss].length);
    }
  }
  for (const RowUse& use : table.uses) {
    if (table.is_alone[use.row] != 0) {
      want(single_of[use.row], use.bag);
    } else {
      sums_.add(use.server, number, use.bag, {table.missed[use.row], table.lessors[use.row]});
    }
  }
}

}  // namespace ff
