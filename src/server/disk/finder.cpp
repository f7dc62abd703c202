#include "server/disk/finder.h"

#include "protocol/keepers.h"

namespace ff {

void Finder::find(const Segment& segment, Epoch sealed_epoch, Scope scope, Nanos now, Then then) {
  searches_[++last_id_] = {segment,         scope,
                           sealed_epoch,    replica_.maps.epoch(),
                           std::move(then), sources(segment.shard, scope, now)};
  next_review_ = 0;
}

// Its own disk comes last once more, since another server may have handed the file over meanwhile.
std::deque<Finder::Source> Finder::sources(ShardId shard, Scope scope, Nanos now) const {
  if (scope == Scope::kOwnDisk) return {kDisk};
  if (scope == Scope::kThisServer) return {kMemory, kDisk};
  const ClusterMap& map = replica_.map();
  const std::vector<ServerId> keepers = Keepers(map).of(shard);
  std::deque<Source> all{kMemory};
  if (disk_.is_listed() && !disk_.is_slow(now)) all.push_back(kDisk);
  all.insert(all.end(), keepers.begin(), keepers.end());
  for (const bool in_group : {true, false}) {
    for (Source id = 0; id < std::ssize(map.servers); ++id) {
      const bool is_in_group = map.servers[id].group == map.shards[shard].group;
      if (is_in_group == in_group && std::ranges::count(keepers, id) == 0) all.push_back(id);
    }
  }
  std::erase(all, replica_.options.id);
  all.push_back(kDisk);
  return all;
}

void Finder::try_next(std::uint64_t id, Search& search, Nanos now) {
  const Source source = search.untried.front();
  search.untried.pop_front();
  const Segment& segment = search.segment;
  const auto begin = [&]() -> Attempt& {
    search.attempts.push_back(++last_id_);
    return attempts_[last_id_] = {id, source, now};
  };
  if (source == kMemory) {
    if (!residence_.is_whole(segment, search.sealed_epoch)) return;
    Attempt& attempt = begin();
    attempt.blocks = residence_.blocks_of(segment);
    attempt.file = SegmentFile::begin(segment, replica_.options.block_bytes_of(segment.region),
                                      attempt.blocks.size());
    to_check_.push_back(last_id_);
  } else if (source == kDisk) {
    if (!disk_.is_listed() || disk_.is_writing(segment)) search.finding = Finding::kUnsure;
    if (!disk_.has(segment) || (search.has_read_disk && !disk_.keeps(segment))) return;
    search.has_read_disk = true;
    begin();
    disk_.read(segment, now, [this, attempt = last_id_](DiskResult& result, Nanos later) {
      heard_at_[kDisk] = later;
      if (!attempts_.contains(attempt)) return;
      if (result.error.empty()) return take(attempt, std::move(result.bytes));
      end(attempt, result.is_missing ? Finding::kLost : Finding::kUnsure);
    });
  } else if (replica_.map().servers[source].up) {
    const LinkId link = begin().link = replica_.link_to(static_cast<ServerId>(source));
    const Epoch epoch = std::max(replica_.maps.epoch(), search.sealed_epoch);
    replica_.network.send(link, Lane::kBulk,
                          SegmentWanted{last_id_, epoch, search.sealed_epoch, segment});
  }
}

void Finder::on_bytes(LinkId link, const SegmentBytes& message, Nanos now) {
  const auto found = attempts_.find(message.id);
  if (found == attempts_.end() || found->second.link != link) return;
  Attempt& attempt = found->second;
  heard_at_[attempt.source] = now;
  attempt.if_damaged = message.is_unsure ? Finding::kUnsure : Finding::kLost;
  if (message.total == 0) return end(message.id, attempt.if_damaged);
  if (attempt.arrived == 0) attempt.arriving = FileBytes(message.total);
  if (attempt.arrived + message.bytes.size() > attempt.arriving.size()) {
    return end(message.id, Finding::kUnsure);
  }
  std::copy_n(message.bytes.data(), message.bytes.size(),
              attempt.arriving.span().data() + attempt.arrived);
  attempt.arrived += message.bytes.size();
  if (attempt.arrived < attempt.arriving.size()) return;
  attempt.link = kNoLink;
  take(message.id, attempt.arriving);
}

void Finder::take(std::uint64_t id, FileBytes bytes) {
  Attempt& attempt = attempts_.at(id);
  const Segment& segment = searches_.at(attempt.search).segment;
  attempt.file =
      SegmentFile::open(segment, replica_.options.block_bytes_of(segment.region), std::move(bytes));
  to_check_.push_back(id);
}

void Finder::on_closed(LinkId link) {
  for (auto each = attempts_.begin(); each != attempts_.end();) {
    const auto& [id, attempt] = *each++;
    if (attempt.link == link) end(id, Finding::kUnsure);
  }
}

void Finder::on_map() {
  for (std::size_t id = 0; id < replica_.peers.size(); ++id) {
    const LinkId link = replica_.peers[id];
    if (link != kNoLink && !replica_.map().servers[id].up) on_closed(link);
  }
}

// What is checked is the very bytes that will be used.
void Finder::check_next(Attempt& attempt, SegmentFile& file) {
  const std::size_t place = attempt.checked++;
  if (attempt.source == kMemory) {
    const BlockKey key{file.segment().region, attempt.blocks[place]};
    const Block& block = replica_.store.at(file.segment().shard, key);
    file.put(place, {.key = key,
                     .version = block.version(),
                     .crc = block.crc,
                     .data = replica_.store.frames().at(block.frame)});
  }
  if (!file.is_sound(place)) attempt.damaged.push_back(place);
}

void Finder::advance(std::size_t blocks, Nanos now) {
  for (; !to_check_.empty(); to_check_.pop_front()) {
    const auto found = attempts_.find(to_check_.front());
    if (found == attempts_.end()) continue;
    Attempt& attempt = found->second;
    Search& search = searches_.at(attempt.search);
    if (!attempt.file ||
        (attempt.source == kMemory && !residence_.is_whole(search.segment, search.sealed_epoch))) {
      end(found->first, Finding::kUnsure);
      continue;
    }
    SegmentFile& file = *attempt.file;
    while (attempt.checked < file.blocks()) {
      if (blocks-- == 0) return review(now);
      check_next(attempt, file);
      if (replica_.network.is_demand_waiting()) blocks = 0;
    }
    end_check(found->first, std::move(file));
  }
  review(now);
}

void Finder::end_check(std::uint64_t id, SegmentFile file) {
  Attempt& attempt = attempts_.at(id);
  Search& search = searches_.at(attempt.search);
  if (attempt.source == kMemory) file.finish();
  if (attempt.source == kDisk) {
    disk_.note_check(search.segment, file.has_head() && attempt.damaged.empty());
  }
  search.copies.add(std::move(file), std::move(attempt.damaged));
  end(id, search.copies.is_whole() ? Finding::kFound : attempt.if_damaged);
}

void Finder::end(std::uint64_t id, Finding finding) {
  Search& search = searches_.at(attempts_.extract(id).mapped().search);
  std::erase(search.attempts, id);
  search.finding = std::min(search.finding, finding);
  next_review_ = 0;
}

Nanos Finder::patience_ends_at(const Search& search) const {
  Nanos latest = 0;
  for (const std::uint64_t id : search.attempts) {
    const Attempt& attempt = attempts_.at(id);
    if (attempt.file) return kNever;
    const auto heard = heard_at_.find(attempt.source);
    latest = std::max({latest, attempt.began_at, heard == heard_at_.end() ? 0 : heard->second});
  }
  return search.attempts.empty() ? 0 : latest + replica_.options.timing.lease_ns;
}

Finding Finder::verdict(const Search& search) const {
  if (search.finding != Finding::kLost) return search.finding;
  const ClusterMap& map = replica_.map();
  if (search.map_epoch != map.epoch || search.segment.shard >= map.shards.size()) {
    return Finding::kUnsure;
  }
  const auto may_have_it = [](const ServerEntry& server) {
    return !server.up && server.may_have_files();
  };
  const bool waits = replica_.stood_in_for.contains(search.segment.shard) ||
                     std::ranges::any_of(map.servers, may_have_it);
  return waits ? Finding::kStranded : Finding::kLost;
}

void Finder::review(Nanos now) {
  if (now < next_review_) return;
  next_review_ = kNever;
  for (auto each = searches_.begin(); each != searches_.end();) {
    auto& [id, search] = *each;
    if (search.finding == Finding::kFound) {
      search.untried.clear();
      for (const std::uint64_t other : std::exchange(search.attempts, {})) attempts_.erase(other);
    }
    while (!search.untried.empty() && patience_ends_at(search) <= now) try_next(id, search, now);
    if (search.attempts.empty()) {
      if (search.scope == Scope::kCluster && search.copies.rebuild_head(search.sealed_epoch))
        search.finding = Finding::kFound;
      search.then(verdict(search), search.copies.take(), now);
      each = searches_.erase(each);
      continue;
    }
    if (!search.untried.empty()) next_review_ = std::min(next_review_, patience_ends_at(search));
    ++each;
  }
}

}  // namespace ff
