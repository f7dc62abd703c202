#include "sim/host.h"

#include <algorithm>

#include "base/error.h"
#include "link/echo.h"
#include "protocol/codec.h"
#include "sim/world.h"

namespace ff::sim {
namespace {

constexpr std::int64_t kMillion = 1'000'000;
constexpr int kSerialBits = 44;
// A machine that is always due still lets time pass.
constexpr Nanos kAdvanceNs = 100;

Bytes* block_of(Message& message) {
  if (auto* replicate = std::get_if<Replicate>(&message)) return &replicate->block.data;
  if (auto* fill = std::get_if<Fill>(&message)) return &fill->block.data;
  if (auto* repair = std::get_if<Repair>(&message)) return &repair->block.data;
  if (auto* salvage = std::get_if<Salvage>(&message)) return &salvage->block.data;
  return nullptr;
}

std::size_t carried_bytes(const Message& message) {
  // No row is as short as a shortened block.
  if (const auto* fragment = std::get_if<Fragment>(&message);
      fragment != nullptr && fragment->range.bytes == fragment->range.pieces * kShortBlockBytes) {
    return kFragmentHeadBytes + fragment->range.pieces * kBlockBytes;
  }
  Bytes patches;
  if (const auto* write = std::get_if<Write>(&message)) patches = write->patches;
  if (const auto* copy = std::get_if<ReplicatePatches>(&message)) patches = copy->patches;
  return wire_bytes(message) - patches.size() + unshortened_bytes(patches, kShortBlockBytes);
}

std::size_t index_of(Lane lane) { return static_cast<std::size_t>(lane); }

}  // namespace

Host::Host(World& world, HostId id, HostOptions options, std::uint64_t seed)
    : world_(world),
      id_(id),
      options_(std::move(options)),
      random_(seed),
      next_serial_((std::uint64_t{id} << kSerialBits) + 1) {
  const double gbps = std::max(options_.sending_gbps, options_.receiving_gbps);
  if (gbps > 0) wire_.emplace(gbps);
  if (!options_.costs) return;
  processors_.emplace(*options_.costs);
  thread_group_count_ = options_.costs->thread_group_count;
}

Nanos Host::clock_at(Nanos time) const {
  return options_.clock_offset_ns + time + time * options_.clock_drift_ppm / kMillion;
}

// ---- Sending ----

LinkId Host::connect(const std::string& address) {
  const Host& peer = world_.host_at(address);
  const LinkId link = next_serial_++;
  links_[link] = {.peer = peer.id(), .peer_life = peer.life()};
  return link;
}

LinkId Host::connect_read_link(const ServerEntry& server, Urgency urgency) {
  const LinkId link = connect(server.address);
  links_[link].read_link = urgency;
  return link;
}

Packet Host::address_packet(LinkId link, const End& end, Nanos departure) {
  return {.arrival = departure + world_.draw_delay(random_, departure, link),
          .serial = next_serial_++,
          .link = link,
          .from = id_,
          .to = end.peer,
          .from_life = life_,
          .to_life = end.peer_life,
          .read_link = end.read_link};
}

void Host::send_close(LinkId link, const End& end) {
  Packet packet = address_packet(link, end, now_);
  packet.closes = true;
  world_.post(std::move(packet));
}

void Host::close(LinkId link) {
  const auto found = links_.find(link);
  if (found == links_.end() || std::exchange(found->second.closed, true)) return;
  send_close(link, found->second);
}

void Host::send(LinkId link, Lane lane, const Message& message) {
  const auto found = links_.find(link);
  if (found == links_.end() || found->second.closed) return;
  const std::size_t bytes = carried_bytes(message);
  ++traffic_.messages[message.index()];
  traffic_.bytes[message.index()] += bytes;

  Nanos departure = options_.sending_gbps > 0 ? wire_->carry(bytes, now_) : now_;
  Nanos& call_at = found->second.call_at[index_of(lane)];
  const bool needs_call = call_at < now_;
  if (processors_) {
    if (needs_call) call_at = std::max(now_, processors_->free_at(working_));
    departure = std::max(departure, processors_->send(working_, bytes, needs_call, now_));
  }
  Packet packet = address_packet(link, found->second, departure);
  packet.needs_call = needs_call;
  Nanos& last_arrival = found->second.last_arrival[index_of(lane)];
  packet.arrival = last_arrival = std::max(last_arrival, packet.arrival);
  packet.wire_bytes = bytes;
  packet.lane = lane;
  packet.message = message;
  if (thread_groups_ != nullptr) trips_.on_sent(packet, now_, departure);
  if (const Bytes* block = block_of(packet.message); block && block->size() == kBlockBytes) {
    packet.whole_block.assign(block->begin(), block->end());
  } else if (block != nullptr) {
    if (block->size() != kShortBlockBytes) fail(FF_INTERNAL, "a block of {} bytes", block->size());
    std::ranges::copy(*block, packet.block.begin());
  }
  if (const Payload* payload = payload_of(packet.message)) {
    packet.payload.assign(payload->begin(), payload->end());
  }
  world_.post(std::move(packet));
}

WireLoad Host::wire(Nanos /*now*/) { return wire_ ? wire_->load() : WireLoad{}; }

// ---- Faults ----

void Host::start(Machine& machine, ThreadGroups* thread_groups, TaskSource* tasks) {
  tasks_ = tasks;
  thread_groups_ = thread_groups;
  machine_ = &machine;
  paused_ = false;
  ++life_;
}

void Host::stop(bool stays_up) {
  if (stays_up) {
    for (const LinkId link : sorted_open_links()) close(link);
  }
  links_.clear();
  task_threads_ = {};
  tasks_ = nullptr;
  machine_ = nullptr;
  thread_groups_ = nullptr;
  paused_ = !stays_up;
  ++life_;
}

void Host::stall(HostId from, Lane lane) { ++stalls_[{from, lane}].depth; }

void Host::release(HostId from, Lane lane) {
  if (--stalls_.at({from, lane}).depth > 0) return;
  const auto ended = stalls_.extract({from, lane});
  // What they were sent before arrives no earlier than now, and has higher serials.
  for (Packet& packet : ended.mapped().held) {
    packet.arrival = now_;
    inbox_.push(std::move(packet));
  }
}

std::vector<LinkId> Host::sorted_open_links() const {
  std::vector<LinkId> open;
  for (const auto& [link, end] : links_) {
    if (!end.closed) open.push_back(link);
  }
  std::ranges::sort(open);
  return open;
}

void Host::reset_a_link() {
  const std::vector<LinkId> open = sorted_open_links();
  if (open.empty() || !is_running()) return;
  const LinkId link = open[random_.below(open.size())];
  close(link);
  machine_->on_closed(link, clock());
}

// ---- Running ----

void Host::accept(Packet&& packet) {
  next_due_ = std::min(next_due_, packet.arrival);
  inbox_.push(std::move(packet));
}

Nanos Host::machine_due(ThreadGroup thread_group) const {
  const Nanos due = thread_groups_ != nullptr ? thread_groups_->thread_group_due(thread_group)
                                              : machine_->next_due(static_cast<Lane>(thread_group));
  return std::max(world_time_of(due), next_advance_[thread_group]);
}

Nanos Host::world_time_of(Nanos due) const {
  if (due == kNever) return kNever;
  Nanos wait = std::max(due, clock()) - clock();
  if (options_.clock_drift_ppm != 0 && wait > 0) {
    wait = std::min(wait, 1000 * kSecond) * kMillion / (kMillion + options_.clock_drift_ppm) + 1;
  }
  return now_ + wait;
}

Nanos Host::tasks_due() const {
  if (tasks_ == nullptr || paused_) return kNever;
  const Nanos next_task = world_time_of(tasks_->tasks_due());
  Nanos due = kNever;
  for (const TaskThread& thread : task_threads_) {
    due = std::min(due, thread.task != nullptr ? thread.due : std::max(thread.due, next_task));
  }
  return due;
}

// Anything may happen between a task's three steps, other tasks' among it.
void Host::run_tasks() {
  for (auto& [task, has_prepared, due] : task_threads_) {
    if (tasks_ == nullptr || paused_ || due > now_) continue;
    if (task == nullptr) {
      if (tasks_->tasks_due() > clock()) continue;
      task = tasks_->take_task(clock());
      has_prepared = false;
    } else if (!std::exchange(has_prepared, true)) {
      task->prepare();
    } else {
      tasks_->finish_task(*std::exchange(task, nullptr), clock());
    }
    due = now_ +
          (task != nullptr ? spread(random_, kAdvanceNs, options_.longest_task_ns) : kAdvanceNs);
  }
}

Nanos Host::thread_due(ThreadGroup thread_group) const {
  if (paused_) return kNever;
  const Nanos due = !in_sockets_[thread_group].empty() ? now_
                    : machine_ != nullptr              ? machine_due(thread_group)
                                                       : kNever;
  return processors_ ? std::max(due, processors_->free_at(thread_group)) : due;
}

Nanos Host::find_next_due() const {
  Nanos due = std::min(inbox_.next_arrival(), tasks_due());
  for (const Occupant* occupant : occupants_) due = std::min(due, occupant->next_due());
  if (!paused_ && !on_wire_.empty()) due = std::min(due, on_wire_.front().arrival);
  for (ThreadGroup thread_group = 0; thread_group < thread_group_count_ && due > now_;
       ++thread_group)
    due = std::min(due, thread_due(thread_group));
  return std::max(due, now_);
}

void Host::refresh(Nanos now) {
  now_ = now;
  next_due_ = find_next_due();
}

void Host::run(Nanos end) {
  while (next_due_ < end) {
    now_ = next_due_;
    step();
    next_due_ = find_next_due();
  }
}

// As a daemon's threads do: first read what has come, then do what is due.
void Host::step() {
  while (inbox_.next_arrival() <= now_) take_off_the_network(inbox_.pop());
  for (; !paused_ && !on_wire_.empty() && on_wire_.front().arrival <= now_; on_wire_.pop_front()) {
    give_to_daemon(on_wire_.front());
  }
  // NOLINTNEXTLINE(modernize-loop-convert): they come and go. One that is passed over is still due.
  for (std::size_t at = 0; at < occupants_.size(); ++at) {
    if (occupants_[at]->next_due() <= now_) occupants_[at]->advance(now_);
  }
  for (ThreadGroup thread_group = 0; thread_group < thread_group_count_; ++thread_group) {
    if (thread_due(thread_group) <= now_) run_threads(working_ = thread_group);
  }
  working_ = static_cast<ThreadGroup>(Lane::kBulk);
  run_tasks();
  working_ = 0;
}

void Host::run_threads(ThreadGroup thread_group) {
  for (Packet& packet : in_sockets_[thread_group]) {
    trips_.on_taken(packet, now_);
    processors_->receive(thread_group, packet.message, packet.wire_bytes, packet.needs_call, now_);
    deliver(packet);
  }
  in_sockets_[thread_group].clear();
  if (!is_running() || machine_due(thread_group) > now_) return;
  next_advance_[thread_group] = now_ + kAdvanceNs;
  thread_groups_ != nullptr ? thread_groups_->advance_thread_group(thread_group, clock())
                            : machine_->advance(static_cast<Lane>(thread_group), clock());
}

void Host::give_to_daemon(Packet& packet) {
  if (!processors_) return deliver(packet);
  in_sockets_[thread_groups_ != nullptr ? thread_groups_->thread_group_for(packet)
                                        : index_of(packet.lane)]
      .push_back(std::move(packet));
}

void Host::take_off_the_network(Packet packet) {
  if (const auto stall = stalls_.find({packet.from, packet.lane}); stall != stalls_.end()) {
    return stall->second.held.push_back(std::move(packet));
  }
  if (options_.receiving_gbps > 0) packet.arrival = wire_->carry(packet.wire_bytes, now_);
  Trips::on_arrived(packet, now_);
  if (paused_ || packet.arrival > now_ || !on_wire_.empty()) {
    return on_wire_.push_back(std::move(packet));
  }
  give_to_daemon(packet);
}

void Host::deliver(Packet& packet) {
  const End sender{
      .peer = packet.from, .peer_life = packet.from_life, .read_link = packet.read_link};
  if (machine_ == nullptr || packet.to_life != life_) {
    if (!packet.closes) send_close(packet.link, sender);
    return;
  }
  const auto [end, is_new] = links_.try_emplace(packet.link, sender);
  if (end->second.closed) return;
  if (packet.closes) {
    end->second.closed = true;
    if (!is_new) machine_->on_closed(packet.link, clock());
    return;
  }
  if (Bytes* block = block_of(packet.message)) {
    *block = packet.whole_block.empty() ? Bytes(packet.block) : Bytes(packet.whole_block);
  }
  if (Payload* payload = payload_of(packet.message)) *payload = {packet.payload};
  if (const auto answer = answer_to_echo(packet.message, clock())) {
    return send(packet.link, packet.lane, *answer);
  }
  machine_->on_message(packet.link, packet.lane, packet.message, clock());
}

}  // namespace ff::sim
