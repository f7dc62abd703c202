#include "runtime/control/ledger.h"

#include <fcntl.h>

#include "base/clock.h"
#include "base/pack.h"
#include "runtime/control/crypto.h"
#include "runtime/http/admin_client.h"

namespace ff {
namespace {

constexpr const char* kHeadKey = "head";
constexpr const char* kMapKey = "map";
// A batch ends once it is this large. One more edit still fits in etcd's 128 keys and 1.5 MiB.
constexpr std::size_t kBatchKeys = 120 - Catalog::kMaxEdit;
constexpr std::size_t kBatchBytes = 128 << 10;

[[noreturn]] void refuse(std::string_view evidence) {
  fail(FF_UNAVAILABLE, "{} ({}), so it is not believed", kEtcdLost, evidence);
}

}  // namespace

Ledger::Ledger(const ClusterConfig& config, const std::filesystem::path& mark_file,
               std::function<void(MapPtr)> on_map)
    : timeout_ns_(call_timeout_ns(config.timing)),
      on_map_(std::move(on_map)),
      etcd_(config),
      mark_file_(check_system(open(mark_file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                              mark_file.string())) {
  if (pread(mark_file_.get(), &mark_, sizeof mark_, 0) != sizeof mark_) mark_ = {};
}

bool Ledger::update(const Decision& decide) {
  Call call{decide};
  std::unique_lock lock(queue_mutex_);
  waiting_.push_back(&call);
  while (true) {
    served_.wait(lock, [&] { return call.done || !serving_; });
    if (call.done) break;
    serving_ = true;
    const Calls calls = waiting_;
    lock.unlock();
    const std::size_t count = serve(calls);
    lock.lock();
    for (std::size_t i = 0; i < count; ++i) calls[i]->done = true;
    std::erase_if(waiting_, [](const Call* other) { return other->done; });
    serving_ = false;
    served_.notify_all();
  }
  if (call.error) std::rethrow_exception(call.error);
  return call.changed;
}

// Settles the first calls, and returns how many. Even a refusal waits for the commit, since it may
// rest on an earlier call's edit.
std::size_t Ledger::serve(const Calls& calls) {
  try {
    const Nanos deadline = clock_now() + timeout_ns_;
    do {
      refresh();
      Edit edit;
      const std::size_t count = decide_all(calls, edit);
      if (edit.empty() || commit(std::move(edit))) return count;
    } while (clock_now() < deadline);
    fail(FF_UNAVAILABLE, "other controllers keep committing first");
  } catch (const std::exception& error) {
    for (Call* call : calls)
      call->error = std::make_exception_ptr(Error(FF_UNAVAILABLE, error.what()));
    return calls.size();
  }
}

// Each decision sees the edits before it. They are undone again before anyone can peek.
std::size_t Ledger::decide_all(const Calls& calls, Edit& merged) {
  const std::lock_guard lock(peek_);
  const MapPtr map = state_.map;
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
  state_.map = map;
  for (const auto& [key, value] : merged) {
    const auto old = values_.find(key);
    if (key != kMapKey)
      apply(key, old == values_.end() ? std::nullopt : std::optional(old->second));
  }
  return count;
}

void Ledger::peek(const std::function<void(const State&)>& look) const {
  const std::lock_guard lock(peek_);
  look(state_);
}

void Ledger::put_map(const State& state, ClusterMap map, Edit& edit) {
  map.epoch = state.map ? state.map->epoch + 1 : 1;
  state.catalog.reflect_in(map);
  edit[kMapKey] = pack(map);
}

void Ledger::expect_epoch(Epoch epoch) {
  expected_epoch_ = std::max<Epoch>(expected_epoch_, epoch);
}

void Ledger::refresh() {
  // Read before etcd is asked, so that the map it stands for was committed before.
  const Epoch expected_epoch = expected_epoch_;
  auto listing = etcd_.list_unless({kHeadKey, head_}, revision_);
  if (listing) {
    // A listing shows no deletions. If there were any, start afresh.
    const auto is_new = [&](const auto& entry) { return !values_.contains(entry.first); };
    const auto added = static_cast<std::size_t>(std::ranges::count_if(listing->values, is_new));
    const bool from_scratch =
        !listing->values.contains(kHeadKey) || values_.size() + added != listing->count;
    if (from_scratch) listing = etcd_.list_unless({kHeadKey, ""}, 0);
    const auto head = listing.value().values.find(kHeadKey);
    check_not_lost(head == listing->values.end() ? Head{} : unpack<Head>(head->second));
    adopt({listing->values.begin(), listing->values.end()}, listing->revision, from_scratch);
  } else if (!head_) {
    check_not_lost({});
  }
  on_map_(state_.map);
  const Epoch epoch = state_.map ? state_.map->epoch : 0;
  if (epoch < expected_epoch) {
    refuse(fmt::format("it is at map {}, and a server at map {}", epoch, expected_epoch));
  }
}

void Ledger::check_not_lost(const Head& head) const {
  if (mark_.sequence == 0) return;
  if (head.sequence < mark_.sequence) {
    refuse(fmt::format("it has {} of the {} commits seen", head.sequence, mark_.sequence));
  }
  if (head.cluster_id != mark_.cluster_id ||
      (head.sequence == mark_.sequence && head.token != mark_.token)) {
    refuse("it holds another history");
  }
}

bool Ledger::commit(Edit edit) {
  const Head head{head_ ? mark_.cluster_id : random_id(), mark_.sequence + 1, random_id()};
  edit[kHeadKey] = pack(head);
  const auto revision = etcd_.commit_if({kHeadKey, head_}, edit);
  if (!revision) return false;
  adopt(edit, *revision, false);
  on_map_(state_.map);
  return true;
}

void Ledger::apply(const std::string& key, const std::optional<std::string>& value) {
  if (key == kMapKey) {
    state_.map = std::make_shared<ClusterMap>(unpack<ClusterMap>(value.value()));
  } else if (key != kHeadKey) {
    state_.catalog.apply(key, value);
  }
}

void Ledger::adopt(const Edit& edit, std::int64_t revision, bool from_scratch) {
  const std::lock_guard lock(peek_);
  if (from_scratch) {
    state_.catalog = {};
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
  revision_ = revision;
  head_ = edit.at(kHeadKey);
  mark_ = unpack<Head>(head_.value());
  // The mark only adds evidence, so a failure to write it must not stop the cluster.
  std::ignore = pwrite(mark_file_.get(), &mark_, sizeof mark_, 0);
}

}  // namespace ff
