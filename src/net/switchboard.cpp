#include "net/switchboard.h"

#include "link/echo.h"
#include "net/log_topic.h"
#include "net/memory_reserve.h"

namespace ff::net {
namespace {

template <typename... Types>
bool is_any_of(const Message& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

// An idle cluster keeps sending these, so they are no reason to spin.
bool is_upkeep(const Message& message) {
  return is_any_of<Renew, Grant, Heartbeat, MapQuery, Permit, MapUpdate, Usage, Ping, Complaint,
                   Echo, HealthCheck, MapDelta>(message);
}

}  // namespace

Nanos Switchboard::lock(bool urgently) {
  if (urgently) {
    lock_.lock_urgently();
  } else {
    lock_.lock();
  }
  now_ = std::max(now_, clock_now());
  return now_;
}

std::optional<Nanos> Switchboard::try_lock() {
  if (!lock_.try_lock_urgently(kSharedCoreSpinNs)) return std::nullopt;
  return now_ = std::max(now_, clock_now());
}

void Switchboard::unlock(DeferredActions& deferred_actions) {
  const auto publish = [&](std::atomic<Nanos>& due, Nanos after) {
    const Nanos before = due;
    if (after != before) due = after;
    deferred_actions.wake_workers |= after < before;
  };
  for (const Lane lane : {Lane::kDemand, Lane::kBulk}) {
    publish(due_[static_cast<std::size_t>(lane)],
            machine_ != nullptr ? machine_->next_due(lane) : kNever);
  }
  publish(due_.back(), machine_ != nullptr && tasks_ != nullptr ? tasks_->tasks_due() : kNever);
  if (const bool is_paced = machine_ != nullptr && machine_->is_paced(); is_paced != is_paced_) {
    is_paced_ = is_paced;
  }
  std::ranges::move(deferred_actions_.chores, std::back_inserter(deferred_actions.chores));
  deferred_actions_.chores.clear();
  std::ranges::move(deferred_actions_.flushes, std::back_inserter(deferred_actions.flushes));
  deferred_actions_.flushes.clear();
  std::ranges::move(deferred_actions_.idle_flushes,
                    std::back_inserter(deferred_actions.idle_flushes));
  deferred_actions_.idle_flushes.clear();
  for (const Reason reason : deferred_actions.refusals) {
    connector_.log().on_sent(kNoLink, Gap{.reason = reason}, now_);
  }
  deferred_actions.refusals.clear();
  deferred_actions.wake_connector |= std::exchange(deferred_actions_.wake_connector, false);
  deferred_actions.wake_connector |= connector_.log().take_news();
  deferred_actions.moved_data |= std::exchange(deferred_actions_.moved_data, false);
  ++turn_;
  lock_.unlock();
}

void Switchboard::deliver(Connection& connection, const Message& message) {
  if (machine_ == nullptr || !connection.is_open) return;
  if (is_hanging_up()) return lose(connection.link);
  deferred_actions_.moved_data |= !is_upkeep(message);
  connector_.log().on_received(connection.link, message, now_);
  if (auto answer = answer_to_echo(message, now_)) {
    answer->answered_us = std::get<Echo>(message).answered_us;  // Its worker has stamped that.
    push(connection, *answer, Custody::kCopied);
    // It says when its question came, and a send would hold up the data behind that.
    return connection.lane == Lane::kBulk
               ? deferred_actions_.idle_flushes.push_back(connection.shared_from_this())
               : list_for_flush(connection.shared_from_this());
  }
  machine_->on_message(connection.link, connection.lane, message, now_);
}

void Switchboard::advance_if_due(Lane lane) {
  if (machine_ == nullptr) return;
  const Nanos next = machine_->next_due(lane);
  if (next <= now_) machine_->advance(lane, now_);
}

Task* Switchboard::take_task() {
  Task* const task = machine_ != nullptr ? tasks_->take_task(now_) : nullptr;
  deferred_actions_.moved_data |= task != nullptr;
  return task;
}

void Switchboard::finish_task(Task& task) {
  machine_ != nullptr ? tasks_->finish_task(task, now_) : prepared_in_pause_.push_back(&task);
}

void Switchboard::lose(LinkId link) {
  if (!links_.contains(link)) return;
  close(link);
  if (machine_ != nullptr) machine_->on_closed(link, now_);
}

Switchboard::Lanes Switchboard::find_or_add(LinkId link, std::optional<Urgency> read_link) {
  if (link == kNoLink) {
    link = ++last_link_;
    if (read_link) {
      const auto only = std::make_shared<Connection>(link, lane_of(*read_link), true);
      return links_[link] = {only, only};
    }
    return links_[link] = {std::make_shared<Connection>(link, Lane::kDemand),
                           std::make_shared<Connection>(link, Lane::kBulk)};
  }
  const auto found = links_.find(link);
  return found == links_.end() ? Lanes{} : found->second;
}

void Switchboard::close_all() {
  std::vector<LinkId> all;
  all.reserve(links_.size());
  for (const auto& entry : links_) all.push_back(entry.first);
  for (const LinkId link : all) close(link);
}

void Switchboard::pause() {
  machine_ = nullptr;
  connector_.turn_away(true);
  for (const auto& entry : links_) lost_in_pause_.push_back(entry.first);
  close_all();
}

void Switchboard::resume(Machine& machine) {
  machine_ = &machine;
  connector_.turn_away(false);
  for (const LinkId link : std::exchange(lost_in_pause_, {})) machine.on_closed(link, now_);
  for (Task* task : std::exchange(prepared_in_pause_, {})) tasks_->finish_task(*task, now_);
}

// Closing the links frees what waits on them, and their requests are repeated elsewhere or later.
bool Switchboard::is_hanging_up() {
  if (is_short_ == is_short_of_memory()) return is_short_;
  is_short_ = !is_short_;
  static LogTopic shortages(spdlog::level::err);
  static LogTopic recoveries(spdlog::level::warn);
  if (!is_short_) {
    recoveries.write("there is memory again", now_);
    return false;
  }
  shortages.write("out of memory: keeping all data, and hanging up on peers until there is more",
                  now_);
  for (const auto& [link, lanes] : links_) {
    lanes[0]->outbox.close();
    list_for_flush(lanes[0]);
  }
  return true;
}

LinkId Switchboard::connect(const std::string& address, std::uint64_t incarnation,
                            std::optional<Urgency> read_link) {
  const LinkId link = find_or_add(kNoLink, read_link)[0]->link;
  connector_.request(link, address, incarnation, read_link);
  deferred_actions_.wake_connector = true;
  return link;
}

void Switchboard::close(LinkId link) {
  const auto entry = links_.extract(link);
  if (entry.empty()) return;
  connector_.log().on_closed(link);
  for (const ConnectionPtr& connection : entry.mapped()) {
    if (std::exchange(connection->is_lending, false)) {
      connection->outbox.recall();
      std::erase(lenders_, connection.get());
    }
    connection->is_open = false;
    connection->outbox.close();
    list_for_flush(connection);
  }
}

void Switchboard::recall() {
  for (Connection* connection : lenders_) {
    connection->outbox.recall();
    connection->is_lending = false;
  }
  lenders_.clear();
}

void Switchboard::queue(LinkId link, Lane lane, const Message& message, Custody custody) {
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  const ConnectionPtr& connection = found->second[static_cast<std::size_t>(lane)];
  if (is_hanging_up()) connection->outbox.close();
  push(*connection, message, custody);
  list_for_flush(connection);
}

void Switchboard::hand_out(LinkId link, Lane lane, std::unique_ptr<Chore> chore) {
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  deferred_actions_.chores.push_back(
      {found->second[static_cast<std::size_t>(lane)], std::move(chore)});
  deferred_actions_.moved_data = true;
}

void Switchboard::do_chores(DeferredActions& deferred_actions) {
  if (deferred_actions.chores.empty()) return;
  net::do_chores(deferred_actions.chores, wire_, deferred_actions.refusals);
  for (AssignedChore& each : deferred_actions.chores) {
    if (each.connection->flush()) deferred_actions.flushes.push_back(std::move(each.connection));
  }
  deferred_actions.chores.clear();
}

void Switchboard::push(Connection& connection, const Message& message, Custody custody) {
  connector_.log().on_sent(connection.link, message, now_);
  const Bytes block = encode(message, head_);
  wire_.send(head_, block.size(), now_);
  connection.outbox.push(head_, block, custody);
  if (custody != Custody::kCopied && !std::exchange(connection.is_lending, true)) {
    lenders_.push_back(&connection);
  }
  deferred_actions_.moved_data |= !is_upkeep(message);
}

void Switchboard::list_for_flush(const ConnectionPtr& connection) {
  if (std::exchange(connection->last_turn, turn_) != turn_)
    deferred_actions_.flushes.push_back(connection);
}

}  // namespace ff::net
