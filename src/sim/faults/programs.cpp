#include "sim/faults/programs.h"

#include "base/checksum.h"
#include "sim/block_calls.h"
#include "workload/content.h"

namespace ff::sim {
namespace {

constexpr std::uint64_t kBatchToken = ~std::uint64_t{0};
constexpr std::uint64_t kLoadOdds = 16;
constexpr std::uint64_t kRareOdds = 200;
constexpr std::uint64_t kKillOdds = 4;
constexpr std::size_t kMaxRegions = 4;
constexpr std::uint64_t kMostBatchBlocks = 6;
constexpr std::uint64_t kNeverWritten = std::numeric_limits<std::uint64_t>::max();

std::uint64_t value_of(const ShortBlock& block, BlockKey key) {
  return block == ShortBlock{} ? 0 : version_of(block, key).value_or(kNeverWritten);
}

std::vector<std::byte> pack_writes(const std::vector<HistoryEntry>& writes) {
  std::vector<std::byte> patches;
  for (const HistoryEntry& write : writes) {
    ShortBlock block;
    fill_block(block, write.key, write.value);
    append_patch(patches, write.key.block, 0, block, checksum(write.key, block));
  }
  return patches;
}

}  // namespace

Programs::Programs(Stage& stage, NodeHost& node, std::uint64_t seed)
    : stage_(stage),
      node_(node),
      random_(seed),
      jobs_(random_.between(1, 2)),
      rows_(stage, node, mix(seed)),
      steps_(stage, node, mix(~seed)) {
  for (Job& job : jobs_) {
    for (auto count = random_.between(1, 3); count > 0; --count) threads_.push_back({.job = &job});
  }
  for (Thread& thread : threads_) thread.process = stage.habits.kills_writers ? ++last_process_ : 0;
  node.host().occupy(*this);
}

Nanos Programs::next_due() const {
  return std::min({std::ranges::min_element(threads_, {}, &Thread::due)->due, rows_.next_due(),
                   steps_.next_due()});
}

void Programs::advance(Nanos now) {
  rows_.advance(now);
  steps_.advance(now);
  for (Thread& thread : threads_) {
    if (thread.due <= now) step(thread, now);
  }
}

bool Programs::has_ended(std::uint64_t token) const {
  return node_.host().now() >= threads_.at(token).killed_at;
}

std::uint32_t Programs::process_of(std::uint64_t token) const { return threads_.at(token).process; }

void Programs::demand(const RegionInfo& region, BlockKey key, OperationKind kind) {
  demands_.push_back({region, key, kind});
}

bool Programs::is_idle() const {
  return demands_.empty() && rows_.is_idle() && steps_.is_idle() &&
         std::ranges::all_of(threads_, [](const Thread& thread) {
           return thread.state == Thread::State::kThinking;
         });
}

void Programs::step(Thread& thread, Nanos now) {
  switch (thread.state) {
    case Thread::State::kThinking:
      think(thread);
      return choose(thread, now);
    case Thread::State::kCopied:
      thread.clock = node_.host().clock();
      thread.state = Thread::State::kTimed;
      thread.due = now + stage_.preemption(random_);
      return;
    case Thread::State::kTimed:
      if (!thread.attachment->confirm(thread.sighting, thread.clock)) {
        ++stage_.marks["hits refused after the copy"];
        return submit(thread, now);
      }
      ++stage_.marks[thread.attachment->agent_is_alive() ? "hits" : "hits with a dead agent"];
      observe(thread, Outcome::kHit);
      return finish(thread, FF_OK);
    case Thread::State::kSubmitting:
      return submit(thread, now);
    case Thread::State::kWaiting:
      thread.due = now + kPollNs;
      if (!thread.attachment->agent_is_alive()) finish(thread, FF_WRITE_UNKNOWN);
  }
}

void Programs::think(Thread& thread) {
  const Nanos most = stage_.habits.think_ns;
  thread.state = Thread::State::kThinking;
  thread.due = node_.host().now() + spread(random_, most / 256, most);
  if (is_winding_down_) thread.due = node_.host().now() + (demands_.empty() ? kPollNs : 1);
}

BlockKey Programs::pick_key(const RegionInfo& region) {
  // Half of all operations go to a few keys, so that they race however many there are.
  const std::uint32_t keys = stage_.habits.keys;
  return stage_.key(region, random_.below(one_in(random_, 2) ? keys : std::min(keys, 3U)));
}

void Programs::choose(Thread& thread, Nanos now) {
  Job& job = *thread.job;
  if (!reattach(job)) return;
  thread.must_succeed = is_winding_down_;
  if (is_winding_down_) {
    if (demands_.empty() || !open(job, demands_.front().region)) return;
    const Demand next = std::move(demands_.front());
    demands_.pop_front();
    return begin(thread, next.key, next.kind, now);
  }
  if (&thread == &threads_.front() && (job.loading || one_in(random_, kLoadOdds))) {
    if (job.loading || stage_.regions.size() < kMaxRegions) return load(thread, now);
  }

  // A handle outlives its region's deletion.
  const bool uses_old_handle = !job.regions.empty() && one_in(random_, 8);
  const RegionInfo region =
      uses_old_handle
          ? std::next(job.regions.begin(), random_.below(job.regions.size()))->second
          : stage_.regions[one_in(random_, 2) ? 0 : random_.below(stage_.regions.size())];
  if (!open(job, region)) return;
  if (one_in(random_, stage_.habits.hint_odds)) return hint(job, region);
  if (one_in(random_, kRareOdds) && job.attachment->agent_is_running()) {
    job.regions.erase(region.id);
    return job.attachment->agent().close(job.attachment->job(), region.id, node_.host().clock());
  }
  const bool writes = region.writable && one_in(random_, stage_.habits.write_odds);
  if (writes && stage_.habits.packs_writes && one_in(random_, 2)) {
    return begin_batch(thread, region, now);
  }
  begin(thread, pick_key(region), writes ? OperationKind::kWrite : OperationKind::kRead, now);
}

// A program may go on reading a dead agent's memory for a while before it notices.
bool Programs::reattach(Job& job) {
  const bool keeps = job.attachment && (job.attachment->agent_is_alive() ||
                                        (!is_winding_down_ && !one_in(random_, kRareOdds / 4)));
  if (!keeps && node_.host().is_running()) {
    const auto cache_blocks = one_of<std::size_t>(random_, {2, 8, 64, 512});
    const auto policy = one_of(random_, {FF_PREFETCH_AUTO, FF_PREFETCH_OFF, FF_PREFETCH_LEAP});
    job = {std::make_shared<Attachment>(node_, random_.between(1, 3), cache_blocks, policy, *this)};
    job.attachment->block_calls().offer_delay = [this] {
      return one_in(random_, 2) ? 0 : spread(random_, kMicrosecond, kSecond);
    };
  }
  return job.attachment != nullptr;
}

bool Programs::open(Job& job, const RegionInfo& region) {
  if (job.regions.contains(region.id)) return true;
  if (!job.attachment->agent_is_running()) return false;
  job.attachment->open(region);
  job.regions[region.id] = region;
  return true;
}

void Programs::hint(Job& job, const RegionInfo& region) {
  if (!job.attachment->agent_is_running()) return;
  const std::array keys{pick_key(region), pick_key(region), pick_key(region)};
  if (one_in(random_, 3)) {
    // Nobody checks what this batch gives, but other reads hit what it brings.
    std::vector<BlockRead> reads(random_.between(2, 2 * kMostBatchBlocks));
    for (BlockRead& read : reads) read = {kBatchToken, pick_key(region)};
    job.attachment->agent().pass(job.attachment->job(), std::span(keys).first(1),
                                 node_.host().clock());
    return job.attachment->block_calls().read(reads, kSecond);
  }
  job.attachment->prefetch(keys, one_of(random_, {PrefetchKind::kGuess, PrefetchKind::kHint}));
}

// Takes the next step in making a sealed region. Some blocks are written twice, and some never.
void Programs::load(Thread& thread, Nanos now) {
  Job& job = *thread.job;
  if (!job.attachment->agent_is_running()) return;
  if (!job.loading) {
    // The catalog refuses such a node.
    if (job.attachment->agent().map()->epoch < stage_.cluster.map().awaited_epoch()) return;
    job.loading = stage_.create_region(RegionKind::kSealed);
    job.attachment->open(*job.loading);
  }
  if (one_in(random_, kLoadOdds / 2)) return seal(job);
  begin(thread, pick_key(*job.loading), OperationKind::kWrite, now);
}

void Programs::seal(Job& job) {
  Agent& agent = job.attachment->agent();
  RegionInfo region = *std::exchange(job.loading, std::nullopt);
  try {
    region.sealed_epoch = agent.end_loading(job.attachment->job(), region.id);
  } catch (const Error&) {
    ++stage_.marks["seals refused"];
    return agent.close(job.attachment->job(), region.id, node_.host().clock());
  }
  if (region.sealed_epoch == 0) return;  // The agent has no map yet, and so wrote nothing.
  ++stage_.marks["seals"];
  region.writable = false;
  agent.update(job.attachment->job(), region, node_.host().clock());
  job.regions[region.id] = region;
  stage_.regions.push_back(region);
  stage_.cluster.seal_region(region);
}

std::uint32_t Programs::client_of(const Thread& thread) const {
  return node_.options().id * 10U + static_cast<std::uint32_t>(&thread - threads_.data());
}

void Programs::begin(Thread& thread, BlockKey key, OperationKind kind, Nanos now) {
  thread.operation = {.key = key, .start = now, .client = client_of(thread), .kind = kind};
  thread.attachment = thread.job->attachment;
  if (kind == OperationKind::kWrite) {
    thread.operation.value = ++stage_.last_value;
    fill_block(thread.block, key, thread.operation.value);
  } else if (const auto sighting = thread.attachment->copy(key, thread.block)) {
    thread.sighting = *sighting;
    thread.state = Thread::State::kCopied;
    // The worst time to lose the processor is with a copy that a later lease might vouch for.
    const bool is_lapsed = !thread.attachment->confirm(*sighting, node_.host().clock());
    thread.due =
        now + (is_lapsed ? spread(random_, kMillisecond, kSecond) : stage_.preemption(random_));
    return;
  }
  submit(thread, now);
}

// As ff_write_batch sends them: each block once, in rising order.
void Programs::begin_batch(Thread& thread, const RegionInfo& region, Nanos now) {
  std::set<std::uint32_t> blocks;
  for (auto count = random_.between(1, kMostBatchBlocks); count > 0; --count) {
    blocks.insert(pick_key(region).block);
  }
  for (const std::uint32_t block : blocks) {
    thread.batch.push_back({.key = {region.id, block},
                            .value = ++stage_.last_value,
                            .start = now,
                            .client = client_of(thread),
                            .kind = OperationKind::kWrite});
  }
  ++stage_.marks["packed writes"];
  thread.operation = thread.batch.front();
  thread.attachment = thread.job->attachment;
  submit(thread, now);
}

void Programs::submit(Thread& thread, Nanos now) {
  Attachment& attachment = *thread.attachment;
  if (!attachment.agent_is_alive()) return finish(thread, FF_UNAVAILABLE);
  thread.due = now + kPollNs;
  thread.state = Thread::State::kSubmitting;
  if (!attachment.agent_is_running()) return;

  thread.state = Thread::State::kWaiting;
  const auto token = static_cast<std::uint64_t>(&thread - threads_.data());
  const Nanos most = stage_.habits.timeout_ns;
  const Nanos timeout_ns = thread.must_succeed ? kPatientNs : spread(random_, most / 8, most);
  if (stage_.habits.kills_writers && thread.operation.kind == OperationKind::kWrite &&
      !thread.must_succeed && one_in(random_, kKillOdds)) {
    thread.killed_at = now + spread(random_, kMicrosecond, 10 * kMillisecond);
  }
  if (!thread.batch.empty()) {
    const Nanos clock = node_.host().clock();
    const std::vector<std::byte> patches = pack_writes(thread.batch);
    const Section section{{.region = thread.operation.key.region, .wants_cache = 1}, patches};
    thread.slots.write(attachment, {.token = token, .deadline = clock + timeout_ns}, {&section, 1},
                       clock);
  } else if (thread.operation.kind == OperationKind::kWrite) {
    attachment.write(token, thread.operation.key, thread.block, timeout_ns);
  } else {
    attachment.read(token, thread.operation.key, timeout_ns);
    observe(thread, Outcome::kMiss);
  }
}

void Programs::observe(Thread& thread, Outcome outcome) {
  if (!thread.attachment->agent_is_running()) return;
  Access access{.key = thread.operation.key, .time = node_.host().clock(), .outcome = outcome};
  thread.attachment->observe({&access, 1});
}

void Programs::complete(std::uint64_t token, ff_status status, Bytes data) {
  if (token == kBatchToken) return;
  Thread& thread = threads_.at(token);
  if (thread.state != Thread::State::kWaiting) fail(FF_INTERNAL, "an operation was answered twice");
  std::ranges::copy(data, thread.block.begin());
  finish(thread, status);
}

void Programs::record(HistoryEntry operation, ff_status status, bool is_in_doubt) {
  operation.end = node_.host().now();
  const bool is_write = operation.kind == OperationKind::kWrite;
  if (is_write && status != FF_OK) {
    operation.kind = is_in_doubt ? OperationKind::kUnknownWrite : OperationKind::kRefusedWrite;
    ++stage_.marks[is_in_doubt ? "unknown writes" : "refused writes"];
  }
  if (stage_.log != nullptr)
    stage_.note(operation.end, "{}: status {}", describe(operation), static_cast<int>(status));
  if (is_write || status == FF_OK) stage_.history.push_back(operation);
}

void Programs::bury(Thread& thread) {
  ++stage_.marks["writers killed"];
  stage_.note(thread.killed_at, "client {} was killed", client_of(thread));
  for (HistoryEntry write : thread.batch.empty() ? std::vector{thread.operation} : thread.batch) {
    write.end = thread.killed_at;
    stage_.killed_writes.push_back(write);
  }
  thread.process = ++last_process_;
}

void Programs::finish(Thread& thread, ff_status status) {
  if (node_.host().now() >= thread.killed_at) bury(thread);
  thread.killed_at = kNever;
  HistoryEntry& operation = thread.operation;
  if (operation.kind != OperationKind::kWrite) {
    operation.value = value_of(thread.block, operation.key);
  }
  if (thread.batch.empty()) record(operation, status, status == FF_WRITE_UNKNOWN);
  // Only these two errors say that none of a batch was written.
  for (const HistoryEntry& write : std::exchange(thread.batch, {})) {
    record(write, status, status != FF_TIMEOUT && status != FF_UNAVAILABLE);
  }
  if (status == FF_DATA_LOST) ++stage_.marks["reads of lost blocks"];

  if (status == FF_FULL) ++stage_.marks["writes to a full server"];
  if (status != FF_OK && !stage_.excuses(status, thread.must_succeed)) {
    fail(status, "status {}: {}", static_cast<int>(status), describe(operation));
  }
  think(thread);
}

}  // namespace ff::sim
