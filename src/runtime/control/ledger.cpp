#include "runtime/control/ledger.h"

#include "base/clock.h"
#include "runtime/control/crypto.h"
#include "runtime/control/wait_until.h"
#include "runtime/http/admin_client.h"
#include "runtime/net/memory_reserve.h"

namespace ff {
namespace {

// "1" or "0". It is never erased, since an erasure makes the other controllers list all records.
constexpr const char* kAnnouncementKey = "announcement";
// For another controller's commit to follow its announcement.
constexpr Nanos kAnnouncementPatience = 100 * kMillisecond;
// A batch ends once it is this large. One more edit still fits in etcd's 128 keys and 1.5 MiB.
constexpr std::size_t kBatchKeys = 120 - Catalog::kMaxEdit;
constexpr std::size_t kBatchBytes = 128 << 10;

std::uint64_t digest_of(const std::string& key, const std::string& value) {
  return key == kHeadKey ? 0 : hash_number(key + '\n' + value);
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

}  // namespace

Ledger::Ledger(const ClusterConfig& config, std::size_t controller,
               std::function<void(MapPtr)> on_map)
    : timeout_ns_(call_timeout_ns(config.timing)),
      check_period_ns_(2 * config.timing.lease_ns),
      on_map_(std::move(on_map)),
      provenance_(config, controller),
      etcd_(config) {}

bool Ledger::update(const Decision& decide, bool is_announced) {
  return submit({decide, is_announced});
}

void Ledger::update_before_roll_call(const Decision& decide) {
  submit({.decide = decide, .is_announced = true, .needs_roll_call = false});
}

std::vector<Ledger::Outcome> Ledger::update_each(std::span<const Decision> decisions,
                                                 bool is_announced) {
  std::vector<Call> calls;
  std::vector<Outcome> outcomes;
  calls.reserve(decisions.size());
  outcomes.reserve(decisions.size());
  for (const Decision& decide : decisions) calls.push_back({decide, is_announced});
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
    // The records would grow, and a controller that hangs up on the servers can't judge them.
    if (net::is_short_of_memory()) fail(FF_UNAVAILABLE, "the controller is short of memory");
    const Nanos deadline = clock_now() + timeout_ns_;
    bool has_announced = false;
    do {
      settled = 0;
      at_stake = &read_problem_;
      refresh();
      const bool is_own = std::exchange(has_announced, false);
      const bool must_commit = has_announcement() && (is_own || !outwait_announcement());
      note_problem(read_problem_, "");
      Edit edit;
      const std::size_t count = decide_all(calls, edit);
      while (!must_commit && settled < count && !calls[settled]->changed) ++settled;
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
    for (Call* call : std::span(calls).subspan(settled))
      call->error = std::make_exception_ptr(Error(FF_UNAVAILABLE, error.what()));
    return calls.size();
  }
}

bool Ledger::has_announcement() const {
  const auto found = values_.find(kAnnouncementKey);
  return found != values_.end() && found->second == "1";
}

// False if the commit that it announces may still take effect.
bool Ledger::outwait_announcement() {
  // A full etcd takes no commit, and reads must go on.
  if (!commit_problem_.empty() && !etcd_.check_room().empty()) return true;
  const std::optional<std::string> announced = head_;
  return wait_until(kAnnouncementPatience, [&] {
    refresh();
    return head_ != announced;
  });
}

// Each decision sees the edits before it. They are undone again before anyone can peek.
std::size_t Ledger::decide_all(const Calls& calls, Edit& merged) {
  const std::lock_guard lock(peek_);
  const StoredMap stored_map = state_.stored_map;
  std::size_t count = 0;
  for (std::size_t bytes = 0;
       count < calls.size() && merged.size() < kBatchKeys && bytes < kBatchBytes; ++count) {
    Call& call = *calls[count];
    Edit edit;
    call.error = nullptr;
    try {
      call.decide(state_, edit);
    } catch (const std::exception&) {
      call.error = std::current_exception();
      edit.clear();
    }
    call.changed = !edit.empty();
    for (auto& [key, value] : edit) {
      apply(key, value);
      bytes += value ? value->size() : 0;
      merged[key] = std::move(value);
    }
  }
  state_.stored_map = stored_map;
  state_.map = stored_map.get();
  for (const auto& [key, value] : merged) {
    const auto old = values_.find(key);
    state_.catalog.apply(key, old == values_.end() ? std::nullopt : std::optional(old->second));
  }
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
  state.catalog.reflect_in(map);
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
  return commit_problem_.empty() ? room_problem_ : commit_problem_;
}

LatencyBuckets Ledger::commit_times() const {
  const std::lock_guard lock(peek_);
  return commit_times_;
}

void Ledger::probe(Edit& edit) {
  if (!commit_problem_.empty() || provenance_.must_list_controllers()) touch(edit);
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

// Nothing if the records are as they were.
std::optional<EtcdClient::Listing> Ledger::list_changes() {
  if (auto listing = etcd_.list_unless({kHeadKey, head_}, revision_)) return listing;
  // With no head, there must be no other record either.
  if (!head_) return etcd_.list_unless({kHeadKey, ""}, 0);
  // Another program's write leaves the head alone. One that is busy in its own keys must not cost
  // every call a listing.
  if (etcd_.revision() == revision_ || clock_now() < next_audit_) return std::nullopt;
  auto listing = etcd_.list_unless({kHeadKey, ""}, revision_);
  const auto is_known = [&](const auto& entry) {
    return values_.contains(entry.first) && values_.at(entry.first) == entry.second;
  };
  if (!listing || listing->count != values_.size() ||
      !std::ranges::all_of(listing->values, is_known))
    return listing;
  revision_ = listing->revision;
  next_audit_ = clock_now() + check_period_ns_;
  return std::nullopt;
}

void Ledger::refresh() {
  const Provenance::Testimony testimony = provenance_.testimony();
  auto listing = list_changes();
  if (listing) {
    // A listing shows no deletions. If there were any, start afresh.
    const auto is_new = [&](const auto& entry) { return !values_.contains(entry.first); };
    const auto added = static_cast<std::size_t>(std::ranges::count_if(listing->values, is_new));
    const bool from_scratch =
        !listing->values.contains(kHeadKey) || values_.size() + added != listing->count;
    if (from_scratch) listing = etcd_.list_unless({kHeadKey, ""}, 0);
    const Edit edit(listing.value().values.begin(), listing->values.end());
    const std::uint64_t digest = digest_after(edit, from_scratch);
    const auto listed_map = [&] {
      StoredMap map;
      for (const auto& [key, value] : edit) map.apply(key, value);
      return map.get();
    };
    const bool has_head = edit.contains(kHeadKey);
    provenance_.check_head(has_head ? unpack_head(edit.at(kHeadKey).value()) : Head{}, listed_map,
                           digest);
    if (has_head) adopt(edit, digest, listing->revision, from_scratch);
  }
  on_map_(state_.map);
  provenance_.check_testimony(testimony, state_.map, state_.catalog.next_region());
}

bool Ledger::commit(Edit edit, bool needs_roll_call) {
  if (needs_roll_call && !provenance_.check_vouched_for(state_.map)) return false;
  if (needs_roll_call && provenance_.must_note_full_stop(state_.map)) {
    Edit note;
    state_.catalog.note_full_stop(note);
    if (commit(std::move(note), false)) provenance_.noted_full_stop();
    return false;
  }
  if (has_announcement()) edit.try_emplace(kAnnouncementKey, "0");
  const std::uint64_t digest = digest_after(edit, false);
  const Head head = provenance_.next_head(digest);
  edit[kHeadKey] = pack_head(head);
  const Nanos sent = clock_now();
  const auto revision = etcd_.commit_if({kHeadKey, head_}, edit);
  {
    const std::lock_guard lock(peek_);
    commit_problem_.clear();
    room_problem_.clear();
    commit_times_.record(clock_now() - sent);
  }
  if (!revision) return false;
  adopt(edit, digest, *revision == revision_ + 1 ? *revision : revision_, false);
  on_map_(state_.map);
  std::size_t bytes = 0;
  for (const auto& [key, value] : edit) bytes += value ? value->size() : 0;
  compactor_.on_commit(head.sequence, bytes, clock_now());
  return true;
}

// A sum, so that it does not depend on the order of the changes.
std::uint64_t Ledger::digest_after(const Edit& edit, bool from_scratch) const {
  std::uint64_t digest = from_scratch ? 0 : digest_;
  for (const auto& [key, value] : edit) {
    if (const auto old = values_.find(key); old != values_.end() && !from_scratch) {
      digest -= digest_of(key, old->second);
    }
    if (value) digest += digest_of(key, *value);
  }
  return digest;
}

void Ledger::apply(const std::string& key, const std::optional<std::string>& value) {
  if (state_.stored_map.apply(key, value)) {
    state_.map = state_.stored_map.get();
  } else {
    state_.catalog.apply(key, value);
  }
}

void Ledger::adopt(const Edit& edit, std::uint64_t digest, std::int64_t revision,
                   bool from_scratch) {
  head_ = edit.at(kHeadKey);
  provenance_.adopt(unpack_head(head_.value()));
  digest_ = digest;
  revision_ = revision;
  const std::lock_guard lock(peek_);
  if (from_scratch) {
    state_ = {};
    values_.clear();
  }
  for (const auto& [key, value] : edit) {
    apply(key, value);
    if (value) {
      values_[key] = *value;
    } else {
      values_.erase(key);
    }
  }
}

}  // namespace ff
