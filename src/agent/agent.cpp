// Hands each message and timer to the part of the agent that it concerns, and gives the jobs their
// turns on the node's link.
#include "agent/agent.h"

#include "base/overloaded.h"

namespace ff {

void Agent::on_message(LinkId link, Lane /*lane*/, const Message& message, Nanos now) {
  const auto server = node_.servers.heard(link, now);
  std::visit(Overloaded{
                 [&](const Written& answer) {
                   node_.maps.notice(link, answer.map_epoch, now);
                   if (server) node_.servers.note_clock(*server, answer.clock, now);
                   writes_.on_written(link, answer, now);
                 },
                 [&](const Receipt& receipt) { writes_.on_receipt(link, receipt, now); },
                 [&](const WriteRefused& refusal) {
                   node_.maps.notice(link, refusal.map_epoch, now);
                   writes_.on_refused(refusal, now);
                 },
                 [&](const WriteHeld& notice) { writes_.on_held(notice); },
                 [&](const WriteCheck& question) { writes_.on_check(link, question); },
                 [&](const StateShape& question) { writes_.on_state_shape(link, question); },
                 [&](const Invalidate& invalidation) {
                   node_.counters.invalidations += invalidation.blocks.size();
                   for (const std::uint32_t block : invalidation.blocks) {
                     invalidate({invalidation.region, block}, now);
                     writes_.invalidate({invalidation.region, block}, invalidation.sequence);
                   }
                   node_.network.send(link, Lane::kDemand, Invalidated{invalidation.sequence});
                 },
                 [&](const Grant& grant) {
                   node_.admission->set_payload_part(node_.network.wire(now).payload_part);
                   if (server) on_grant(*server, link, grant, now);
                 },
                 [&](const Hold& hold) { gate_.on_hold(link, hold, now); },
                 [&](const CutReport& report) {
                   if (server) snapshots_.on_report(*server, report, now);
                 },
                 [&](const Permit& permit) {
                   if (node_.servers.on_permit(permit, now)) retry_blocked(now);
                 },
                 [&](const CatalogNews& news) { on_news(news, now); },
                 [&](const MapQuery& query) { node_.maps.answer(link, query.map_epoch); },
                 [&](const WholeMapQuery& /*query*/) { node_.maps.answer(link, 0); },
                 [&](const MapUpdate& update) { on_map(update.map, now); },
                 [&](const MapDelta& delta) { on_map(node_.maps.expand(link, delta), now); },
                 [&](const Ping& ping) {
                   if (!ping.is_answer) node_.network.send(link, Lane::kDemand, Ping{true});
                 },
                 [](const auto& /*not for an agent*/) {},
             },
             message);
}

void Agent::invalidate(BlockKey key, Nanos now) {
  prefetches_.invalidate(key, now);
  const auto readers = node_.readers.find(key.region);
  if (readers == node_.readers.end()) return;
  for (Job* job : readers->second) job->pages.invalidate(job->stamps, key);
}

void Agent::retry_blocked(Nanos now) { writes_.retry_blocked(now); }

void Agent::dispatch(Nanos now) {
  // Bounds one hold of the lock.
  constexpr std::size_t kBytesAtOnce = std::size_t{kExtentBlocks} * kWireBlockBytes;
  for (std::size_t total = 0; total < kBytesAtOnce;) {
    const auto turn = node_.admission->next(now);
    if (!turn) break;
    Job& job = node_.jobs.at(turn->job);
    const bool has_more = prefetches_.skip_abandoned_hints(job, now);
    const std::uint32_t asked = has_more ? 0 : prefetches_.ask_ahead(job, turn->bytes, now);
    node_.admission->asked(*turn, asked, now);
    if (has_more) node_.admission->offer(job.id, now, turn->traffic);
    total += std::max(asked, kWireBlockBytes);
  }
  prefetches_.advance(now);
}

void Agent::advance(Lane lane, Nanos now) {
  if (lane == Lane::kBulk) {
    take_reports(now);
    prefetches_.take_landings(now);
    caches_.advance(now);
    reclaimer_.advance(now);
    return dispatch(now);
  }
  if (uses_.forget_unused(node_.calls.ended_below())) publish_uses(now);
  node_.servers.advance(now);
  writes_.advance(now);
  node_.calls.advance(node_.servers, node_.map(), now);
  gate_.advance(now);
  snapshots_.advance(now);
  confirm_rights(now);
  if (now >= next_heartbeat_) send_heartbeat(now);
}

Nanos Agent::next_due(Lane lane) const {
  if (lane == Lane::kBulk) {
    if (node_.io_workers.has_reports()) return 0;
    return std::min({caches_.next_due(), reclaimer_.next_due(), node_.admission->next_due(),
                     prefetches_.next_due()});
  }
  return std::min({node_.servers.next_due(), writes_.next_due(), node_.calls.next_due(),
                   gate_.next_due(), snapshots_.next_due(), next_heartbeat_});
}

}  // namespace ff
