#include "controller_daemon/ledger.h"

#include <absl/cleanup/cleanup.h>

#include "admin/admin_client.h"
#include "admin/crypto.h"
#include "admin/wait_until.h"
#include "base/clock.h"
#include "controller/catalog_keys.h"
#include "controller/transitions.h"
#include "controller_daemon/disk_status.h"
#include "controller_daemon/seat.h"
#include "net/memory_reserve.h"

namespace ff {
namespace {

// "1" or "0".
constexpr const char* kAnnouncementKey = "announcement";
// For another controller's commit to follow its announcement.
constexpr Nanos kAnnouncementPatience = 100 * kMillisecond;
// A batch ends once it is this large. One more edit still fits in etcd's 128 keys and 1.5 MiB.
// A record may leave one of etcd's keys for another.
constexpr std::size_t kBatchKeys = 124 - 2 * Catalog::kMaxEdit;
constexpr std::size_t kBatchBytes = 160 << 10;
constexpr std::size_t kKeysInARead = 256;

// The next few records' keys, and the head. Moves `from` past them, or empties it at the end.
EtcdClient::Values read_on(EtcdClient& etcd, std::string& from, std::optional<std::string>& head) {
  EtcdClient::Values values = etcd.read({{kHeadKey}, {from, kLogPrefix, kKeysInARead + 1}});
  const auto found = values.extract(kHeadKey);
  head = found ? std::optional(found.mapped()) : std::nullopt;
  if (values.size() > kKeysInARead) values.erase(std::prev(values.end()));
  from = values.size() < kKeysInARead ? "" : values.rbegin()->first + '\0';
  return values;
}

std::uint64_t own_term_id() {
  static const std::uint64_t own = random_id();
  return own;
}

void begin_term_if_new(ClusterMap& map) {
  constexpr std::size_t kMostTerms = 32;
  const std::uint64_t own = own_term_id();
  if (std::ranges::count(map.terms, own, &Term::id) != 0) return;
  if (map.terms.size() == kMostTerms) map.terms.erase(map.terms.begin());
  map.terms.push_back({map.epoch, own});
}

// The records would grow, and a controller that hangs up on the servers can't judge them.
void require_memory() {
  if (net::is_short_of_memory()) fail(FF_UNAVAILABLE, "the controller is short of memory");
}

void check_roll_call(bool is_needed, const MapPtr& map, RollbackCheck& rollback_check,
                     const auto& read_again) {
  if (is_needed && !rollback_check.check_vouched_for(map)) read_again();
}

// Nodes learn what has happened from whole commits, and must be told of each step of a region's
// life.
bool share_a_region(const Edit& edit, const Edit& earlier) {
  return std::ranges::any_of(edit, [&](const auto& change) {
    return region_in_key(change.first) != 0 && earlier.contains(change.first);
  });
}

// Empty if the call is refused, which it then says.
Edit edit_of(auto& call, const Ledger::State& state) try {
  Edit edit;
  call.error = nullptr;
  call.decide(state, edit);
  return edit;
} catch (const std::exception&) {
  call.error = std::current_exception();
  return {};
}

void take_step_of_intent(const Ledger::State& state, Edit& edit) {
  state.catalog.pursue_intent(edit);
}

// How many of the first calls need not wait for the commit.
std::size_t count_unchanged(const auto& calls, bool must_commit) {
  const auto first = std::ranges::find_if(calls, [](const auto* call) { return call->changed; });
  return must_commit ? 0 : first - calls.begin();
}

void refuse_all(const auto& calls, const char* reason) {
  for (auto* call : calls) call->error = std::make_exception_ptr(Error(FF_UNAVAILABLE, reason));
}

}  // namespace

Ledger::Ledger(const ClusterConfig& config, std::size_t controller,
               std::function<void(MapPtr)> on_map)
    : timeout_ns_(call_timeout_ns(config.timing)),
      check_period_ns_(2 * config.timing.lease_ns),
      on_map_(std::move(on_map)),
      rollback_check_(config, controller),
      etcd_(config) {
  state_.seat = seat_at(config.controllers.at(controller).listen);
}

bool Ledger::update(const Decision& decide, bool is_announced) {
  return submit({decide, is_announced});
}

void Ledger::update_before_roll_call(const Decision& decide) {
  submit({.decide = decide, .is_announced = true, .needs_roll_call = false});
}

std::vector<Ledger::Outcome> Ledger::update_each(std::span<const Decision> decisions,
                                                 bool is_announced) {
  return submit_each(decisions, is_announced, /*is_lookup=*/false);
}

std::vector<Ledger::Outcome> Ledger::look_up_each(std::span<const Decision> decisions) {
  return submit_each(decisions, /*is_announced=*/false, /*is_lookup=*/true);
}

std::vector<Ledger::Outcome> Ledger::submit_each(std::span<const Decision> decisions,
                                                 bool is_announced, bool is_lookup) {
  std::vector<Call> calls;
  std::vector<Outcome> outcomes;
  calls.reserve(decisions.size());
  outcomes.reserve(decisions.size());
  for (const Decision& decide : decisions)
    calls.push_back({.decide = decide, .is_announced = is_announced, .is_lookup = is_lookup});
  if (!calls.empty()) await(calls);
  for (const Call& call : calls) outcomes.push_back({call.changed, call.error});
  return outcomes;
}

bool Ledger::submit(Call call) {
  await({&call, 1});
  if (call.error) std::rethrow_exception(call.error);
  return call.changed;
}

void Ledger::await(std::span<Call> own) {
  std::unique_lock lock(queue_mutex_);
  waiting_.reserve(waiting_.size() + own.size());
  for (Call& call : own) waiting_.push_back(&call);
  while (true) {
    served_.wait(lock, [&] { return own.back().done || !serving_; });
    if (own.back().done) break;
    serving_ = true;
    const auto differs = [&](const Call* other) {
      return other->needs_roll_call != waiting_.front()->needs_roll_call;
    };
    const Calls calls(waiting_.begin(), std::ranges::find_if(waiting_, differs));
    lock.unlock();
    const std::size_t count = serve(calls);
    lock.lock();
    for (std::size_t i = 0; i < count; ++i) calls[i]->done = true;
    std::erase_if(waiting_, [](const Call* other) { return other->done; });
    serving_ = false;
    served_.notify_all();
  }
}

// Settles the first calls, and returns how many. Even a refusal waits for the commit, if it may
// rest on an earlier call's edit.
std::size_t Ledger::serve(const Calls& calls) {
  std::size_t settled = 0;  // These saw no edit, so a failed commit takes nothing from them.
  std::string* at_stake = &read_problem_;
  const bool needs_roll_call = calls.front()->needs_roll_call;
  try {
    require_memory();
    const Nanos deadline = clock_now() + timeout_ns_;
    bool has_announced = false;
    do {
      settled = 0;
      at_stake = &read_problem_;
      const bool is_own = std::exchange(has_announced, false);
      if (!is_own) refresh();  // A commit that succeeds shows the head as well as a read does.
      note_problem(read_problem_, "");
      at_stake = nullptr;
      check_roll_call(needs_roll_call, state_.map, rollback_check_, [&] { refresh(); });
      at_stake = &read_problem_;
      const bool must_commit = has_announcement() && (is_own || !outwait_announcement());
      // This comes after the last read, since what was announced may be an intent.
      if (!pursue_intent(calls)) return calls.size();
      Edit edit;
      const std::size_t count = decide_all(calls, edit);
      settled = count_unchanged(std::span(calls).first(count), must_commit);
      at_stake = &commit_problem_;
      const auto needs_one = [](const Call* call) { return call->is_announced && call->changed; };
      if (!has_announcement() && std::ranges::any_of(std::span(calls).first(count), needs_one)) {
        has_announced = commit({{kAnnouncementKey, "1"}}, needs_roll_call);
        continue;
      }
      if (must_commit) touch(edit);
      if (std::exchange(is_room_check_due_, false) && edit.empty()) check_room();
      if (edit.empty() || commit(std::move(edit), needs_roll_call)) return count;
    } while (has_announced || clock_now() < deadline);
    at_stake = nullptr;
    fail(FF_UNAVAILABLE, "other controllers keep committing first");
  } catch (const std::exception& error) {
    if (at_stake) note_problem(*at_stake, error.what());
    refuse_all(std::span(calls).subspan(settled), error.what());
    return calls.size();
  }
}

// What comes before the roll call concerns no name. Other controllers may take some of the steps.
// False if etcd takes none, and the calls have been settled.
bool Ledger::pursue_intent(const Calls& calls) {
  const bool needs_roll_call = calls.front()->needs_roll_call;
  constexpr std::size_t kMostSteps = 1024;
  const Decision decide = take_step_of_intent;
  Nanos deadline = clock_now() + timeout_ns_;
  while (needs_roll_call && state_.catalog.has_intent()) {
    if (clock_now() >= deadline) fail(FF_UNAVAILABLE, "can't finish a change of several names");
    const Sequence before = state_.sequence;
    Call step{decide};
    Edit edit;
    decide_all(Calls(kMostSteps, &step), edit);
    if (step.error) std::rethrow_exception(step.error);
    bool is_committed = false;
    try {
      is_committed = commit(std::move(edit), needs_roll_call);
    } catch (const Error& error) {
      note_problem(commit_problem_, error.what());
      answer_ahead(calls, error.what());
      return false;
    }
    if (!is_committed) refresh();
    if (state_.sequence != before) deadline = clock_now() + timeout_ns_;
  }
  return true;
}

// Nothing can come between an intent and its steps, so it is known what they will leave.
void Ledger::answer_ahead(const Calls& calls, const char* problem) {
  refuse_all(calls, problem);
  if (std::ranges::none_of(calls, &Call::is_lookup)) return;
  const std::lock_guard lock(peek_);
  Edit steps;
  const absl::Cleanup undo_steps = [&] { undo(steps); };
  while (state_.catalog.has_intent()) {
    Edit step;
    state_.catalog.pursue_intent(step);
    for (const auto& [key, value] : step) state_.apply(key, steps[key] = value);
  }
  for (Call* call : calls) {
    if (!call->is_lookup) continue;
    try {
      Edit edit;
      call->decide(state_, edit);
      if (edit.empty()) call->error = nullptr;
    } catch (const std::exception&) {
      call->error = std::current_exception();
    }
  }
}

void Ledger::undo(const Edit& edit) {
  for (const auto& [key, value] : edit) state_.catalog.apply(key, records_.find(key));
}

bool Ledger::has_announcement() const { return records_.find(kAnnouncementKey) == "1"; }

// False if the commit that it announces may still take effect.
bool Ledger::outwait_announcement() {
  // A full etcd takes no commit, and reads must go on.
  if (!commit_problem_.empty() && !etcd_.check_room().empty() &&
      etcd_.commit_if({kHeadKey, head_}, {{kGuardKey, std::nullopt}})) {
    compactor_.on_withdrawal();
    return true;
  }
  const std::optional<std::string> announced = head_;
  return wait_until(kAnnouncementPatience, [&] {
    refresh();
    return head_ != announced;
  });
}

// Each decision sees the edits before it. They are undone again before anyone can peek.
// A new intent's steps come before any later call, and those that don't fit are left for the next.
std::size_t Ledger::decide_all(const Calls& calls, Edit& merged) {
  const std::lock_guard lock(peek_);
  const StoredMap stored_map = state_.stored_map;
  const bool had_intent = state_.catalog.has_intent();
  const Decision pursue = take_step_of_intent;
  Call step{pursue};
  std::set<std::string> keys;
  std::size_t count = 0;
  for (std::size_t bytes = 0; keys.size() < kBatchKeys && bytes < kBatchBytes;) {
    const bool is_step = state_.catalog.has_intent() && !had_intent;
    if (!is_step && count == calls.size()) break;
    Call& call = is_step ? step : *calls[count];
    Edit edit = edit_of(call, state_);
    const bool is_lone = state_.catalog.moves_a_folder(edit);
    if (step.error || share_a_region(edit, merged) || (is_lone && !merged.empty())) break;
    call.changed = !edit.empty();
    if (!is_step) ++count;
    // All are decided again once the announcement is committed.
    if (call.changed && call.is_announced && !has_announcement()) break;
    if (is_lone) {  // It could not be undone, so no later call is decided.
      merged = std::move(edit);
      return count;
    }
    for (auto& [key, value] : edit) {
      state_.apply(key, value);
      bytes += records_.note_keys(key, value, keys);
      bytes += value ? 2 * value->size() : key.size();  // It is logged too.
      merged[key] = std::move(value);
    }
  }
  state_.stored_map = stored_map;
  state_.map = stored_map.get();
  undo(merged);
  return count;
}

void Ledger::peek(const std::function<void(const State&)>& look) const {
  const std::lock_guard lock(peek_);
  look(state_);
}

void Ledger::put_map(const State& state, ClusterMap map, Edit& edit) {
  map.epoch = state.map ? state.map->epoch + 1 : 1;
  if (state.map) map.terms = state.map->terms;
  begin_term_if_new(map);
  review_emptied(map);
  state.catalog.reflect_in(map);
  if (state.map) state.leases->reflect_in(*state.map, map);
  state.stored_map.put(map, edit);
}

ServedMap Ledger::map_since_own_term(const State& state, Edit& edit) {
  if (std::ranges::count(state.map->terms, own_term_id(), &Term::id) != 0)
    return {state.map->epoch, state.map->term()};
  put_map(state, *state.map, edit);
  return {state.map->epoch + 1, own_term_id()};
}

void Ledger::touch(Edit& edit) { edit.try_emplace(kHeadKey); }

std::string Ledger::read_problem() const {
  const std::lock_guard lock(peek_);
  return read_problem_;
}

std::string Ledger::problem() const {
  const std::lock_guard lock(peek_);
  if (!read_problem_.empty()) return read_problem_;
  if (std::string wait = state_.map ? rollback_check_.why_waiting(*state_.map) : ""; !wait.empty())
    return wait;
  return commit_problem_.empty() ? room_problem_ : commit_problem_;
}

LatencyBuckets Ledger::commit_times() const {
  const std::lock_guard lock(peek_);
  return commit_times_;
}

void Ledger::probe(Edit& edit) {
  if (!commit_problem_.empty() || rollback_check_.must_list_controllers()) touch(edit);
  is_room_check_due_ = clock_now() >= next_room_check_;
}

void Ledger::check_room() {
  next_room_check_ = clock_now() + check_period_ns_;
  note_problem(room_problem_, etcd_.check_room().c_str());
}

void Ledger::note_problem(std::string& problem, const char* text) {
  const std::lock_guard lock(peek_);
  problem = text;
}

// False if the log does not lead to its head.
bool Ledger::follow(const LogReader& log) {
  if (!log.is_whole()) return false;
  Edit all;
  for (const Edit& edit : log.edits()) {
    for (const auto& [key, value] : edit) all[key] = value;
  }
  const Head head = unpack_head(log.head().value());
  const std::uint64_t digest = records_.digest_after(all);
  if (head.digest != digest) return false;
  rollback_check_.check_head(
      head, [&] { return state_.map; }, digest);
  adopt(log.edits(), /*are_own=*/false);
  adopt_head(log.head().value());
  return true;
}

// Another program's write leaves the head alone. One that is busy in its own keys must not cost
// every call a listing, so a few keys are compared now and then. False if they differ.
bool Ledger::audit() {
  const std::int64_t writes = etcd_.revision() - static_cast<std::int64_t>(state_.sequence);
  if (writes == audited_writes_ || clock_now() < next_audit_) return true;
  if (audit_from_.empty()) auditing_writes_ = writes;
  std::string next = audit_from_;
  std::optional<std::string> head;
  const EtcdClient::Values values = read_on(etcd_, next, head);
  if (head != head_) return true;
  if (values != records_.stored_from(audit_from_, kKeysInARead)) return false;
  audit_from_ = next;
  if (next.empty()) audited_writes_ = auditing_writes_;
  next_audit_ = clock_now() + check_period_ns_;
  return true;
}

// Others commit meanwhile, and their edits are applied to whichever values were read.
void Ledger::load() {
  Records records;
  std::optional<LogReader> log;
  std::optional<std::string> head;
  std::string from;
  do {
    for (const auto& [key, value] : read_on(etcd_, from, head)) records.load(key, value);
    if (!log) {
      log.emplace(etcd_, head ? unpack_head(*head).sequence : 0);
    } else if (head != log->head()) {
      log->read_unless({});
      if (!log->is_whole()) fail(FF_UNAVAILABLE, "etcd changes faster than it can be read");
      head = log->head();
    }
  } while (!from.empty());
  for (const Edit& edit : log->edits()) records.apply(edit);
  std::optional<State> state;
  const auto build = [&] {
    if (state) return state->map;
    state = State{.leases = &feed_->leases, .feed = feed_, .seat = state_.seat};
    records.for_each([&](const auto& key, const auto& value) { state->apply(key, value); });
    return state->map;
  };
  rollback_check_.check_head(head ? unpack_head(*head) : Head{}, build, records.digest());
  if (!head) return;
  build();
  state.value().sequence = unpack_head(*head).sequence;
  audited_writes_ = etcd_.revision() - static_cast<std::int64_t>(state->sequence);
  audit_from_.clear();
  records_ = std::move(records);
  adopt_head(*head);
  feed_->deletions.restart(state->catalog.deleted_regions());
  feed_->seals.restart(seals_in(*state));
  const std::lock_guard lock(peek_);
  std::swap(state_, *state);
  state_.recent_names.restart(clock_now());
  state_.order->restart(clock_now());
  feed_->leases.restart(state_.sequence, state_.catalog.standings(),
                        state_.catalog.replaced_versions(), clock_now());
}

void Ledger::refresh() {
  const RollbackCheck::Testimony testimony = rollback_check_.testimony();
  LogReader log(etcd_, state_.sequence);
  if (!head_ || (log.read_unless({{kHeadKey, head_}}) && !follow(log)) || !audit()) load();
  on_map_(state_.map);
  rollback_check_.check_testimony(testimony, state_.map, state_.catalog.next_region());
}

bool Ledger::commit(Edit edit, bool needs_roll_call) {
  if (needs_roll_call && rollback_check_.must_note_full_stop(state_.map)) {
    Edit note;
    state_.catalog.note_full_stop(note);
    if (commit(std::move(note), false)) rollback_check_.noted_full_stop();
    return false;
  }
  edit.erase(kHeadKey);
  const bool is_guarded = has_announcement() && !edit.empty();
  if (is_guarded && refused_head_ == head_) {
    commit({},
           needs_roll_call);  // This ends the withdrawn announcement, so that another can begin.
    return false;
  }
  const bool announces = edit.contains(kAnnouncementKey);
  if (has_announcement()) edit.try_emplace(kAnnouncementKey, "0");
  const Head head = rollback_check_.next_head(records_.digest_after(edit));
  Edit writes = records_.lay_out(edit);
  const EtcdClient::Range old_entries = log_.append(head.sequence, edit, writes);
  writes[kHeadKey] = pack_head(head);
  if (has_announcement()) writes[kGuardKey] = std::nullopt;
  if (announces) writes[kGuardKey] = writes[kHeadKey];
  const Nanos sent = clock_now();
  const bool is_committed =
      etcd_.commit_if({is_guarded ? kGuardKey : kHeadKey, head_}, writes, old_entries);
  {
    const std::lock_guard lock(peek_);
    commit_problem_.clear();
    room_problem_.clear();
    commit_times_.record(clock_now() - sent);
  }
  if (!is_committed) {
    refused_head_ = head_;
    return false;
  }
  adopt({&edit, 1}, /*are_own=*/true);
  adopt_head(writes[kHeadKey].value());
  on_map_(state_.map);
  std::size_t bytes = 0;
  for (const auto& [key, value] : writes) bytes += value ? value->size() : 0;
  compactor_.on_commit(head.sequence, bytes, records_.keys(), clock_now());
  return true;
}

void Ledger::State::apply(const std::string& key, const std::optional<std::string>& value) {
  if (stored_map.apply(key, value)) {
    map = stored_map.get();
  } else {
    catalog.apply(key, value);
  }
}

void Ledger::adopt_head(const std::string& head) {
  head_ = head;
  rollback_check_.adopt(unpack_head(head));
}

// Nobody may peek in between, since a large record changes only with the last.
void Ledger::adopt(std::span<const Edit> commits, bool are_own) {
  const std::lock_guard lock(peek_);
  for (const Edit& edit : commits) {
    records_.apply(edit);
    log_.note(edit);
    ++state_.sequence;
    const std::vector<CatalogChange> changes = state_.catalog.changes_in(edit);
    const std::vector<Path> names = state_.catalog.names_in(edit);
    state_.recent_names.on_commit(names, clock_now());
    if (!are_own) state_.order->note(names, clock_now());
    for (const auto& [key, value] : edit) state_.apply(key, value);
    feed_->seals.add(seals_in(state_, &edit));
    feed_->on_commit(state_.catalog.standings(), changes, clock_now());
  }
}

}  // namespace ff
