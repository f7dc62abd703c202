#include "agent/writes.h"

#include "base/expect.h"
#include "base/invariant.h"

namespace ff {
namespace {

// Bounds one hold of the lock, and leaves it free half the time.
constexpr std::size_t kResentBytesAtOnce = std::size_t{256} << 10;
constexpr Nanos kResendGapNs = 50 * kMicrosecond;
constexpr Nanos kStepsPerLease = 4;
// What the agent knows of a server's clock is off by up to a hundredth of a lease.
constexpr Nanos kLeastTimeoutsPerLease = 50;
// A server takes under a millisecond to index so many.
constexpr std::size_t kReportedBlocks = 4096;
constexpr std::size_t kExpectedHeads = 16;

RegionShape shape_of(const OpenRegion& open) {
  return {std::max(open.info.size_bytes, open.grown_to), open.info.block_bytes,
          open.info.first_block_bytes};
}

std::vector<Stepping> stepping_of(Job& job, const SectionHead& head) {
  if (head.op != PatchOp::kStep) return {};
  if (head.state == 0) return {{head.terms}};
  const OpenRegion& state = *job.region_of({static_cast<RegionId>(head.state), 0});
  return {
      {head.terms, state.info.id, shape_of(state), state.info.extents, state.info.inline_states}};
}

// A debt could undo a write: see server/debts.h. But no step finds a state that has no name yet,
// or is taken on a lost one, which only a write can bring back.
bool is_set_only_by_debts(const OpenRegion& region, std::uint32_t block, const ClusterMap& map) {
  if (region.info.state_of == 0 || region.is_being_loaded || block == 0) return false;
  const ShardId shard = map.shards.empty() ? 0 : region.info.shard_of(block, map.shards.size());
  return shard >= map.shards.size() || !map.is_lost(shard, {region.info.id, block});
}

}  // namespace

void Writes::start_block(Job& job, const Operation& operation, Bytes data, std::uint32_t crc,
                         Nanos now) {
  block_.clear();
  append_patch(block_, operation.key.block, 0, data, crc);
  // A write costs the servers two reads' work.
  const Lane lane = 2 * job.load.writes < node_.options.single_reads ? Lane::kDemand : Lane::kBulk;
  start({.job = &job, .operation = operation, .lane = lane, .wants_cache = true}, block_,
        /*may_borrow=*/false, now);
}

void Writes::start_sections(Job& job, const Operation& operation, std::span<const Section> sections,
                            Nanos now) {
  std::size_t bytes = 0;
  for (const Section& section : sections) bytes += section.patches.size();
  const auto outcome =
      sections.size() > 1 ? std::make_shared<WriteOutcome>(sections.size()) : nullptr;
  const bool has_vectors = !sections.empty() && !sections.front().vectors.empty();
  const auto shared =
      has_vectors ? sent_vectors_.share(sections.front().vectors) : SentVectors::Shared{};
  for (const Section& section : sections) {
    const bool wants_cache = section.head.wants_cache != 0;
    const bool is_long = wants_cache || has_vectors || bytes > kDemandLaneBytes;
    const Lane lane = is_long ? Lane::kBulk : Lane::kDemand;
    start({.job = &job,
           .operation = {.token = operation.token,
                         .key = {section.region(), 0},
                         .deadline = operation.deadline,
                         .fence = operation.fence,
                         .latest_deadline = operation.latest_deadline},
           .outcome = outcome,
           .op = section.head.op,
           .stepping = stepping_of(job, section.head),
           .shared = shared,
           .lane = lane,
           .wants_cache = wants_cache},
          // A loan sends each block's head twice, which is much beside a list of vectors.
          section.patches, /*may_borrow=*/is_long && !has_vectors, now);
  }
}

void Writes::complete(Job& job, const Operation& operation, RegionId region, ff_status status) {
  job.port.complete(operation.token, status,
                    status == FF_OK ? Bytes{} : std::as_bytes(std::span(&region, 1)));
}

void Writes::report(const Pending& write, ff_status status) {
  const RegionId region = write.operation.key.region;
  const bool is_step = write.op == PatchOp::kStep;
  if (write.has_effect && says_nothing_was_written(status, is_step)) status = FF_WRITE_UNKNOWN;
  if (!write.outcome) return complete(*write.job, write.operation, region, status);
  if (!write.outcome->note_end(region, status, is_step)) return;
  complete(*write.job, write.operation, write.outcome->region(), write.outcome->status());
}

void Writes::start(Pending write, Bytes patches, bool may_borrow, Nanos now) {
  vouch(now);
  Operation& operation = write.operation;
  if (write.job->port.is_given_up(operation.token) || now >= operation.fence) {
    return report(write, FF_TIMEOUT);
  }
  const Nanos soonest = now + node_.options.timing.lease_ns / kLeastTimeoutsPerLease;
  operation.deadline = std::min(std::max(operation.deadline, soonest), operation.fence);
  OpenRegion& region = *write.job->region_of(write.operation.key);
  const auto first = PatchReader(patches).next();
  write.id = node_.calls.begin_write(region.info, first ? first->head.block : 0);
  const std::uint64_t id = write.id.id;
  if (const Nanos latest = std::min(operation.latest_deadline, operation.fence);
      latest > operation.deadline &&
      node_.calls.claimed_until(write.id, now) > node_.servers.leases().writes_end) {
    operation.deadline = latest;
    write.heard_at = now;
  }
  // Receipts cost each copy a send, which pays only if the tenant waits for this block alone.
  PatchReader reader(patches);
  write.wants_receipts = ++write.job->load.writes == 1 && write.lane == Lane::kDemand &&
                         !write.outcome && write.stepping.empty() && reader.next() &&
                         !reader.next();
  ++region.writes_pending;
  next_check_ = std::min(next_check_, now + node_.options.timing.retry_ns);
  const auto entry = pending_.emplace_hint(pending_.end(), id, std::move(write));
  Pending& started = entry->second;
  deadlines_.emplace(started.operation.deadline, id);
  started.status = route(started, PatchReader(patches), may_borrow, false, now);
  if ((unreported_blocks_ += routed_.size()) >= kReportedBlocks) {
    unreported_blocks_ = 0;
    reports_through_ = id;
    next_report_ = std::min(next_report_, now + node_.options.timing.lease_ns / kStepsPerLease);
  }
  if (started.parts.empty()) {
    finish(entry);
  } else if (started.wants_cache && (started.lane == Lane::kBulk || started.wants_receipts)) {
    for (const auto& [server, block] : routed_) {
      started.watched.push_back(block.head.block);
      ++watches_[{started.operation.key.region, block.head.block}].writes;
    }
  }
}

// Without both leases a write would seldom be acknowledged. Unsent, it can end as not written.
ServerId Writes::address(const OpenRegion& open, BlockHead& head, Nanos now) const {
  const ClusterMap& map = node_.map();
  if (map.epoch == 0) return kNoServer;
  head.shard = open.info.shard_of(head.block, map.shards.size());
  if (head.shard >= map.shards.size()) return kNoServer;  // The region is newer than the map.
  const ShardConfig& config = map.shards[head.shard];
  head.epoch = config.epoch;
  const bool is_served = node_.may_serve(open, now) && node_.servers.lessors(head.shard, now) &&
                         (config.backup != kNoServer || map.copies == 1);
  return is_served ? config.primary : kNoServer;
}

ff_status Writes::route(Pending& write, PatchReader reader, bool may_borrow, bool is_retry,
                        Nanos now) {
  const OpenRegion& region = *write.job->region_of(write.operation.key);
  const std::uint64_t blocks = region.info.blocks();
  const std::size_t servers = node_.map().servers.size();
  const Bytes patches = reader.rest();
  node_.counters.routed_write_bytes += patches.size();
  routed_.clear();
  for (std::uint64_t extent_end = 0; const auto block = reader.next();) {
    // The heads are in another core's cache, and as a rule evenly spaced.
    expect_read(reader.rest().data() + kExpectedHeads * (sizeof(BlockHead) + block->head.bytes));
    const std::uint32_t number = block->head.block;
    if (number >= blocks) return FF_OUT_OF_RANGE;
    if (is_set_only_by_debts(region, number, node_.map())) return FF_READ_ONLY;
    auto& [server, routed] = routed_.emplace_back(kNoServer, *block);
    if (number < extent_end) {  // Blocks rise, so it goes the way of the one before.
      const auto& [same_server, before] = routed_.end()[-2];
      server = same_server;
      routed.head.shard = before.head.shard;
      routed.head.epoch = before.head.epoch;
      continue;
    }
    server = std::min<std::size_t>(address(region, routed.head, now), servers);
    extent_end = region.info.extents.start_of(std::uint64_t{region.info.extents.of(number)} + 1);
  }
  if (!reader.has_read_all()) return FF_INVALID;

  divide(write, patches, may_borrow, is_retry);
  for (std::size_t server = 0; server < servers; ++server) {
    if (shares_[server] == 0) continue;
    Part& part = write.parts[shares_[server] - 1];
    part.server = static_cast<ServerId>(server);
    if (windows_.admit(write.window(part.server), write.id.id)) send(write, part, now);
  }
  return FF_OK;
}

void Writes::divide(Pending& write, Bytes patches, bool may_borrow, bool is_retry) {
  // First each server's bytes, and then one more than the place of its part.
  shares_.assign(node_.map().servers.size() + 1, 0);
  for (const auto& [server, block] : routed_)
    shares_[server] += sizeof block.head + block.head.bytes;
  for (std::size_t& share : shares_) {
    if (share == 0) continue;
    Part& part = write.parts.emplace_back(Part{.is_retry = is_retry});
    const std::size_t bytes = std::exchange(share, write.parts.size());
    if (bytes == patches.size()) return take_whole(part, patches, may_borrow);
    part.copied.reserve(bytes);
  }
  for (const auto& [server, block] : routed_) {
    block.append_to(write.parts[shares_[server] - 1].copied);
  }
}

// The program may have changed its heads since they were checked.
void Writes::take_whole(Part& part, Bytes patches, bool may_borrow) const {
  if (may_borrow) {
    part.borrowed = patches;
    part.heads.reserve(routed_.size());
    for (const auto& [server, block] : routed_) part.heads.push_back(block.head);
    return;
  }
  part.copied.assign(patches.begin(), patches.end());
  for (std::byte* next = part.copied.data(); const auto& [server, block] : routed_) {
    std::memcpy(next, &block.head, sizeof block.head);
    next += sizeof block.head + block.head.bytes;
  }
}

void Writes::take_turn(const WriteWindows::Key& window, std::uint64_t id, Nanos now) {
  const auto found = pending_.find(id);
  if (found == pending_.end()) return;
  Pending& write = found->second;
  auto* part = std::ranges::find_if(write.parts, [&](const Part& each) {
    return each.sent_on == kNoLink && each.server == window.server;
  });
  if (part == write.parts.end()) return;
  const OpenRegion& region = *write.job->region_of(write.operation.key);
  for (PatchReader reader = part->reader(); const auto block = reader.next();) {
    BlockHead head = block->head;
    if (address(region, head, now) == window.server && head.epoch == block->head.epoch) continue;
    part->server = kNoServer;
    return resend_at(write, *part, 0);
  }
  send(write, *part, now);
}

void Writes::send(Pending& write, Part& part, Nanos now) {
  // Its successor may have written since. The part stays blocked until `vouch` ends the write.
  if (write.job->port.has_ended(write.operation.token)) return leave_window(write, part);
  const ServerId server = part.server;
  const ServerLinks& servers = node_.servers;
  const OpenRegion& open = *write.job->region_of(write.operation.key);
  const Nanos expires_at = std::min(write.operation.deadline, servers.leases().permit_end());
  if (part.is_retry) ++node_.counters.write_retries;
  FF_ASSERT(part.sent_on == kNoLink && !part.patches().empty());
  part.number = ++write.last_part;
  part.sent_on = node_.servers[server].link;
  if (write.shared.serial != 0) send_vectors(write, part);
  windows_.take(write.window(server), part.sent_bytes());
  const std::uint32_t process = write.job->port.process_of(write.operation.token);
  const Message message = Write{
      .write = write.id,
      .part = part.number,
      .map_epoch = node_.maps.epoch(),
      .tenant = write.job->tenant,
      .region = write.operation.key.region,
      .shape = shape_of(open),
      .term = {servers.by_clock_of(server, expires_at),
               servers.by_clock_of(server, servers.leases().writes_end)},
      .origin = {std::uint64_t{write.job->id} << 32 | process, servers.by_clock_of(server, now)},
      .op = write.op,
      .is_retry = part.is_retry,
      .wants_cache = write.wants_cache && !part.is_retry,
      .wants_receipts = write.wants_receipts && !part.is_retry,
      .has_inline_states = static_cast<bool>(open.info.inline_states),
      .stepping = write.stepping,
      .heads = part.heads,
      .patches = Payload{part.patches()}};
  if (part.borrowed.empty()) return node_.network.send(part.sent_on, write.lane, message);
  ++write.loans;
  node_.network.lend(part.sent_on, write.lane, message);
}

// The part's answer shows that they have left too, so it stands for their loan.
void Writes::send_vectors(Pending& write, Part& part) {
  const TenantId tenant = write.job->tenant;
  part.sending = sent_vectors_.sending_for(part.sent_on, tenant, write.shared);
  write.stepping.front().bags = part.sending.id;
  part.vector_bytes = 0;
  for (PatchReader reader = part.reader(); reader.next();) {
    part.vector_bytes += write.stepping.front().terms.input_bytes();
  }
  if (!part.sending.is_new) return;
  part.vector_bytes += write.shared.vectors.size();
  ++write.loans;
  node_.network.lend(part.sent_on, write.lane,
                     BagGradients{part.sending.id, tenant, {write.shared.vectors}});
}

void Writes::leave_window(const Pending& write, Part& part) {
  const ServerId server = std::exchange(part.server, kNoServer);
  if (server != kNoServer && part.sent_on != kNoLink)
    windows_.give_back(write.window(server), part.sent_bytes());
}

void Writes::take_back(Pending& write, Part& part) {
  if (part.sent_on == kNoLink) return;
  leave_window(write, part);
  part.sent_on = kNoLink;
  resend_at(write, part, 0);
  part.is_retry = write.has_strays = true;
}

Writes::Table::iterator Writes::finish(Table::iterator write) {
  Pending& ended = write->second;
  for (Part& part : ended.parts) leave_window(ended, part);
  OpenRegion& region = *ended.job->region_of(ended.operation.key);
  FF_ASSERT(region.writes_pending != 0 && ended.job->load.writes != 0);
  FF_ASSERT(ended.status != FF_OK || ended.parts.empty());
  FF_ASSERT(!says_nothing_was_written(ended.status) || !ended.has_effect);
  --region.writes_pending;
  --ended.job->load.writes;
  for (const std::uint32_t block : ended.watched) {
    const auto watch = watches_.find(BlockKey{ended.operation.key.region, block});
    if (--watch->second.writes == 0) watches_.erase(watch);
  }
  if (ended.status == FF_WRITE_UNKNOWN) region.has_unknown_write = true;
  node_.calls.end_write(ended.id, region.info, ended.status == FF_OK, node_.map());
  deadlines_.erase({ended.operation.deadline, write->first});
  to_resend_.erase(write->first);
  if (ended.loans != 0) node_.network.recall();  // The program will use that memory again.
  report(ended, ended.status);
  return pending_.erase(write);
}

Writes::Table::iterator Writes::give_up(Table::iterator write, ff_status status) {
  Pending& rest = write->second;
  if (rest.status == FF_OK) rest.status = status;
  if (std::ranges::any_of(rest.parts, &Part::may_take_effect) ||
      (says_nothing_was_written(rest.status) && rest.has_effect)) {
    rest.status = FF_WRITE_UNKNOWN;
  }
  return finish(write);
}

void Writes::finish_if_answered(Table::iterator write) {
  const Pending& answered = write->second;
  if (!answered.parts.empty()) return;
  answered.status == FF_WRITE_UNKNOWN ? wind_up(write, answered.status) : finish(write);
}

// A renewal that puts the end off follows this notice on its lane.
std::optional<Nanos> Writes::abandon(Pending& write) {
  for (Part& part : write.parts) take_back(write, part);
  if (!std::exchange(write.has_strays, false)) return std::nullopt;
  write.parts.clear();
  write.status = FF_WRITE_UNKNOWN;
  WritesEnded notice = ended();
  notice.abandoned = {write.id};
  node_.servers.tell_all(notice);
  return node_.servers.leases().writes_end;
}

Writes::Table::iterator Writes::wind_up(Table::iterator write, ff_status status) {
  const auto end = abandon(write->second);
  if (!end) return give_up(write, status);
  Nanos& deadline = write->second.operation.deadline;
  deadlines_.erase({deadline, write->first});
  deadline = std::min(deadline, *end);
  deadlines_.emplace(deadline, write->first);
  return std::next(write);
}

// The program gives a write up, and then reads the end. So one of the two sees the other.
void Writes::vouch(Nanos now) {
  const Nanos lease_ns = node_.options.timing.lease_ns;
  if (now + lease_ns < node_.servers.leases().writes_end + lease_ns / kStepsPerLease) return;
  node_.servers.put_off_writes_end(now + lease_ns);
  for (auto write = pending_.begin(); write != pending_.end();) {
    Pending& each = write->second;
    const JobPort& port = each.job->port;
    const std::uint64_t token = each.operation.token;
    const bool must_end =
        !each.parts.empty() &&
        (port.is_given_up(token) || port.has_ended(token) || may_outlast_claim(each, now));
    write = must_end ? wind_up(write, FF_TIMEOUT) : std::next(write);
  }
}

// Any other write's deadline is within the claim that it began with. Blocks that have been answered
// are forgotten, so it can't tell whether their servers still hear the agent.
bool Writes::may_outlast_claim(Pending& write, Nanos now) {
  if (!write.heard_at) return false;
  const auto is_heard = [&](const Part& part) {
    for (PatchReader reader = part.reader(); const auto block = reader.next();) {
      if (!node_.servers.lessors(block->head.shard, now)) return false;
    }
    return true;
  };
  const Nanos heard_at = node_.calls.last_heard_at(node_.map(), now);
  if (heard_at > *write.heard_at && !write.has_effect &&
      std::ranges::none_of(write.parts, &Part::is_blocked) &&
      std::ranges::all_of(write.parts, is_heard)) {
    write.heard_at = heard_at;
  }
  return node_.calls.claimed_until(write.id, *write.heard_at) <= node_.servers.leases().writes_end;
}

WritesEnded Writes::ended() const {
  return {.below = node_.calls.ended_below(),
          .map_epoch = node_.maps.epoch(),
          .node = node_.options.id};
}

void Writes::report_ended(Nanos now) {
  const WritesEnded report = ended();
  node_.servers.tell_all(report);
  next_report_ = report.below > reports_through_
                     ? kNever
                     : now + node_.options.timing.lease_ns / kStepsPerLease;
}

void Writes::on_closed(LinkId link) {
  sent_vectors_.on_closed(link);
  for (auto& [id, write] : pending_) {
    for (Part& part : write.parts) {
      if (part.sent_on == link) take_back(write, part);
    }
  }
}

void Writes::on_map(const ClusterMap& old) {
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    bool was_reset = false;
    for (Part& part : entry->second.parts) {
      if (!part.may_take_effect()) continue;
      for (PatchReader reader = part.reader(); const auto block = reader.next();) {
        const ShardConfig& before = old.shards[block->head.shard];
        const ShardConfig& after = node_.map().shards[block->head.shard];
        was_reset = was_reset || after.reset_epoch != before.reset_epoch;
        if (after.epoch != before.epoch) take_back(entry->second, part);
      }
    }
    // A reset loses the record that would stop a retry from being applied twice.
    entry = was_reset ? wind_up(entry, FF_WRITE_UNKNOWN) : std::next(entry);
  }
}

void Writes::forbid(Job& job, RegionId region, ff_status status) {
  node_.calls.on_forbidden(job.id, region);
  for (auto write = pending_.begin(); write != pending_.end();) {
    const Pending& each = write->second;
    const bool matches = each.job == &job && each.operation.key.region == region;
    write = matches && !each.parts.empty() ? wind_up(write, status) : std::next(write);
  }
}

bool Writes::has_forbidden() const {
  return std::ranges::any_of(pending_, [](const auto& entry) {
    const Pending& write = entry.second;
    const OpenRegion& region = *write.job->region_of(write.operation.key);
    return !region.is_in_use() || !region.info.writable;
  });
}

void Writes::cancel(Job& job, RegionId region) {
  for (auto write = pending_.begin(); write != pending_.end();) {
    const bool matches = write->second.job == &job && write->second.operation.key.region == region;
    if (!matches) {
      ++write;
      continue;
    }
    strays_end_ = abandon(write->second).value_or(strays_end_);
    job.port.cut_short(write->second.operation.token);
    write = give_up(write, Node::why_cancelled(job, region));
  }
}

void Writes::retry_blocked(Nanos now) {
  if (pending_.empty()) return;
  vouch(now);
  for (auto& [id, write] : pending_) {
    for (Part& part : write.parts) {
      if (part.is_blocked()) resend_at(write, part, 0);
    }
  }
  resend_due(now);
}

// A part that can't be sent is not looked at again before the next lease or map.
void Writes::resend_due(Nanos now) {
  next_resend_ = kNever;
  std::size_t bytes = 0;
  const auto is_put_off = [](const Part& part) {
    return part.is_blocked() && part.resend_at != kNever;
  };
  for (auto id = to_resend_.begin(); id != to_resend_.end();) {
    Pending& write = pending_.at(*id);
    for (std::size_t index = write.parts.size(); index-- > 0;) {
      if (!write.parts[index].is_blocked() || write.parts[index].resend_at > now) continue;
      if (bytes >= kResentBytesAtOnce) {
        next_resend_ = now + kResendGapNs;
        return;
      }
      const Part part = std::move(write.parts[index]);
      write.parts.erase(write.parts.begin() + index);
      bytes += part.patches().size();
      route(write, part.reader(), !part.borrowed.empty(), part.is_retry, now);
    }
    id = std::ranges::any_of(write.parts, is_put_off) ? std::next(id) : to_resend_.erase(id);
  }
}

void Writes::advance(Nanos now) {
  if (now >= next_check_) {
    while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
      give_up(pending_.find(deadlines_.begin()->second), FF_TIMEOUT);
    }
    if (!pending_.empty()) vouch(now);
    next_check_ = pending_.empty() ? kNever : now + node_.options.timing.retry_ns;
    next_resend_ = std::min(next_resend_, now);
  }
  while (const auto turn = windows_.next_turn()) take_turn(turn->first, turn->second, now);
  if (now >= next_resend_) resend_due(now);
  if (now >= next_report_) report_ended(now);
}

}  // namespace ff
