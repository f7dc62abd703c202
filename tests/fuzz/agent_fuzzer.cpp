// Whatever a program asks of its agent, the agent and its predictors keep their invariants, answer
// every request, and leave other tenants' blocks alone. The input is a script of ring records with
// any contents, which a real job takes to an agent in a simulated cluster.
#include <fuzzer/FuzzedDataProvider.h>

#include "agent_daemon/attached_job.h"
#include "fuzz/require.h"
#include "protocol/job_control.h"
#include "sim/cluster.h"

namespace ff {
namespace {

constexpr std::uint32_t kBlocks = 300;
constexpr std::uint32_t kTimeoutMs = 20;
// The neighbour's region comes first. The job has the others open.
constexpr RegionId kForeign = 1;
constexpr RegionId kShared = 2;
constexpr RegionId kReadOnly = 3;
constexpr RegionId kSealed = 4;
constexpr RegionId kLargest = 5;

// The program's end of one channel. Most of what it writes is nearly right, or the agent would look
// no further than its first check.
class Program {
 public:
  Program(FuzzedDataProvider& script, const AttachedJob& job)
      : script_(script),
        channels_(job.ring_file.get()),
        intake_(job.intake),
        intake_bytes_(job.cache_memory.memory.data() + job.layout.intake_offset()) {
    channels_.cover(1);
    channels_.rings().channels_used = 1;
  }

  void act() {
    switch (script_.ConsumeIntegralInRange(0, 6)) {
      case 0:
        return intake_.mark(key());
      case 1:
        return write();
      case 2:
        return offer();
      case 3:
        return patch();
      case 4:
        return ask(static_cast<RequestKind>(any<std::uint8_t>() % 8), ticket(), key(),
                   any<std::uint32_t>());
      default:
        return walk();
    }
  }

 private:
  template <typename T>
  T any() {
    return script_.ConsumeIntegral<T>();
  }
  bool rarely() { return any<std::uint8_t>() >= 248; }
  // Perhaps one that is in use.
  std::uint32_t ticket() { return (kTickets - 1 - any<std::uint8_t>() % 32); }
  std::uint32_t block() { return rarely() ? any<std::uint32_t>() : any<std::uint8_t>(); }
  RegionId region() { return rarely() ? any<RegionId>() : 1 + any<std::uint8_t>() % kLargest; }
  BlockKey key() { return {region(), block()}; }
  Channel& channel() { return channels_[0]; }

  void ask(RequestKind kind, std::uint32_t number, BlockKey what, std::uint32_t crc = 0) {
    RequestRecord& record = channel().requests[requests_ % kTickets];
    record.ticket = number;
    record.key = what.bits();
    record.kind = kind;
    record.crc = crc;
    channel().write_ends[number % kTickets] = rarely() ? any<Nanos>() : kNever;
    record.position = ++requests_;
  }

  void write() {
    const std::uint32_t number = ticket();
    const BlockKey target = key();
    auto& data = channel().blocks[number];
    // Small numbers, since a declared index takes them for rows.
    for (std::size_t at = 0; at < data.size(); at += 8) data[at] = std::byte(at / 8 * target.block);
    script_.ConsumeData(data.data(), 16);
    ask(RequestKind::kWrite, number, target, checksum(target, data) + (rarely() ? 1 : 0));
  }

  // As if it had fetched the block, or garbage anywhere in the intake.
  void offer() {
    if (rarely()) {
      script_.ConsumeData(&intake_bytes_[any<std::uint16_t>() % 2048], 8);
      has_scribbled_ = true;
    }
    if (has_scribbled_) return;  // A program that has done so may harm itself.
    const Lessors lessors{any<std::uint8_t>() % 9U,
                          rarely() ? any<std::uint16_t>() : any<std::uint8_t>() % 3U};
    intake_.offer({key(), any<std::uint8_t>(), lessors}, channel().blocks[0], 1);
  }

  void patch() {
    const std::uint32_t number = ticket();
    const BlockKey first = key();
    const auto op = static_cast<PatchOp>(any<std::uint8_t>() % 10);
    const Bytes bytes = Bytes(channel().blocks[number]).first(8U << any<std::uint8_t>() % 10);
    const std::size_t offset = rarely() ? any<std::uint16_t>() : any<std::uint8_t>() & ~7U;
    std::vector<std::byte> write;
    BlockKey next = first;
    for (int left = 1 + any<std::uint8_t>() % 16; left > 0; --left, next.block += block()) {
      append_patch(write, next.block, offset, bytes, patch_checksum(next, op, offset, bytes));
    }
    const std::vector<std::byte> patches = std::exchange(write, {});
    for (int left = 1 + any<std::uint8_t>() % 3; left > 0; --left) {
      append_section(write, {left == 1 ? first.region : region(), 0, op, script_.ConsumeBool()},
                     patches);
    }
    write.resize(std::min(write.size(), kMaxWriteBytes));
    if (rarely()) script_.ConsumeData(&write[any<std::uint16_t>() % (write.size() - 4)], 4);
    const std::uint32_t slot = rarely() ? any<std::uint8_t>() / 2 : number % kSlots;
    std::ranges::copy(write, channel().slots[slot % kSlots].bytes.begin());
    const auto size = static_cast<std::uint32_t>(rarely() ? any<std::uint32_t>() : write.size());
    ask(RequestKind::kPatch, number, first,
        std::bit_cast<std::uint32_t>(PatchRequest{size & 0xffffff, slot, script_.ConsumeBool()}));
  }

  // Events in a pattern, which is what the predictors act on.
  void walk() {
    BlockKey at = key();
    const auto kind = static_cast<EventKind>(any<std::uint8_t>() % 6);
    const std::array steps{block() % 5 - 2, rarely() ? any<std::uint32_t>() : block() % 3};
    const std::uint32_t stream = block() % 4 == 0 ? any<std::uint32_t>() : 0;
    const int batch = 1 + any<std::uint8_t>() % 8;
    const Nanos pace = rarely() ? any<Nanos>() : Nanos{any<std::uint8_t>()} * kMicrosecond;
    for (int left = any<std::uint8_t>() % 64; left > 0; --left, at.block += steps[left % 2]) {
      EventRecord& record = channel().events[events_ % kEventRing];
      record.kind = kind;
      record.run = std::bit_cast<EventRun>(static_cast<std::uint8_t>(left % batch));
      record.stream = stream;
      record.key = at.bits();
      record.time = static_cast<Nanos>(time_ += static_cast<std::uint64_t>(pace));
      record.position = static_cast<std::uint16_t>(++events_);
    }
  }

  FuzzedDataProvider& script_;
  ChannelTable channels_;
  Intake intake_;
  std::byte* intake_bytes_;
  bool has_scribbled_ = false;
  std::uint32_t requests_ = 0;
  std::uint32_t events_ = 0;
  std::uint64_t time_ = 0;
};

// Another tenant on the same node, whose block is all sevens.
class Neighbour final : JobPort {
 public:
  explicit Neighbour(sim::Cluster& cluster)
      : cluster_(cluster), job_(cluster.nodes[0], 1, CacheLayout(1), FF_PREFETCH_OFF, *this) {
    data_.fill(std::byte{7});
    job_.open({.id = kForeign, .size_bytes = kBlocks * kBlockBytes, .writable = true});
  }

  void write(std::uint32_t block) {
    const BlockKey key{kForeign, block};
    job_.agent().write(job_.job(), {0, key, kNever}, data_, checksum(key, data_),
                       cluster_.nodes[0].host().clock());
    await_answer();
  }
  void read(std::uint32_t block) {
    job_.read(1, {kForeign, block}, kSecond);
    await_answer();
  }

 private:
  void await_answer() {
    require(cluster_.run_until([&] { return is_answered_; }, kMillisecond, kSecond));
    is_answered_ = false;
  }
  void complete(std::uint64_t is_read, ff_status status, Bytes data) override {
    require(status == FF_OK && (is_read == 0 || std::ranges::equal(data, data_)));
    is_answered_ = true;
  }

  sim::Cluster& cluster_;
  sim::Attachment job_;
  std::array<std::byte, kBlockBytes> data_;
  bool is_answered_ = false;
};

// Does for one job what the agent's threads do.
class Rig {
 public:
  explicit Rig(const AttachCall& call)
      : job_(call, WorkerCounts{}, std::make_unique<MemoryCharge>(room_, room_, 2)) {
    for (RegionId id = kForeign; id <= kLargest; ++id) require(cluster_.create_region() == id);
    neighbour_.emplace(cluster_).write(0);
    job_.meter = &meter_;
    job_.state = &agent().attach(2, job_.make_cache(true), job_);
    agent().serve_request_buffers(*job_.state,
                                  {alive_, &job_.request_buffer_pool.request_buffers()});
    for (RegionId id = kShared; id <= kLargest; ++id) open(id);
    job_.index_links = {{kShared, kLargest, 8, 100}, {kLargest, kSealed, 4, 3 * kBlockBytes}};
  }

  [[nodiscard]] const AttachedJob& job() const { return job_; }

  void serve(Nanos duration_ns) {
    while (job_.can_start()) {
      const auto request = job_.rings.take_request();
      if (!request) break;
      job_.start(agent(), *request, now());
    }
    agent().take_offers(*job_.state, now());
    for (RingEvents events; job_.rings.take_events(8, now(), events);) plan(events);
    wait(duration_ns);
  }

  void reopen(RegionId id) {
    agent().close(*job_.state, id, now());
    open(id);
  }

  void reset_a_link() { cluster_.nodes[0].host().reset_a_link(); }

  void finish() {
    wait(2 * kTimeoutMs * kMillisecond);
    require(job_.is_idle());
    agent().detach(*job_.state, now());
    neighbour_->write(1);
    neighbour_->read(0);
    for (const sim::ServerHost& host : cluster_.servers) {
      for (std::size_t shard = 0; shard < cluster_.map().shards.size(); ++shard) {
        host.server()->for_each_block(static_cast<ShardId>(shard), [](const BlockCopy& copy) {
          const auto [region, block] = copy.key;
          require(region == kLargest || (region == kShared && block < kBlocks) ||
                  (region == kForeign && block < 2));
        });
      }
    }
  }

 private:
  [[nodiscard]] Agent& agent() const { return *cluster_.nodes[0].agent(); }
  [[nodiscard]] Nanos now() const { return cluster_.nodes[0].host().clock(); }
  void wait(Nanos duration_ns) { cluster_.world.run_until(cluster_.world.now() + duration_ns); }

  void open(RegionId id) {
    agent().open(*job_.state,
                 {.id = id,
                  .size_bytes = (id == kLargest ? kMaxRegionBlocks : kBlocks) * kBlockBytes,
                  .kind = id == kSealed ? RegionKind::kSealed : RegionKind::kShared,
                  .writable = id == kShared || id == kLargest,
                  .sealed_epoch = id == kSealed ? cluster_.map().epoch : 0},
                 now());
  }

  void plan(RingEvents& events) {
    Job& job = *job_.state;
    const Conditions conditions = agent().observe(job, events.accesses, now());
    agent().pass(job, events.passed, now());
    agent().withdraw(job, events.withdrawn, now());
    if (!events.hints.empty()) agent().prefetch(job, events.hints, PrefetchKind::kHint, now());
    if (job_.planner.wants_due_blocks()) agent().fetch_due(job, now());
    const auto guesses = job_.planner.plan(events.accesses, conditions);
    if (!guesses.empty()) agent().prefetch(job, guesses, PrefetchKind::kGuess, now());
    const auto rows = job_.planner.follow(job_.index_links, events.accesses);
    if (!rows.empty()) agent().hint(job, rows, now());
    job_.rings.release_events();
  }

  std::shared_ptr<int> alive_ = std::make_shared<int>();
  TenantMeter meter_;
  Allowance room_{1024, 1};  // Enough for some of its buffers, and not for all.
  AttachedJob job_;
  sim::Cluster cluster_{{.servers = 2,
                         .nodes = 1,
                         .shards = 8,
                         .whole_regions = {kForeign, kShared, kReadOnly, kSealed, kLargest}}};
  std::optional<Neighbour> neighbour_;
};

}  // namespace
}  // namespace ff

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ff;
  FuzzedDataProvider script(data, size);
  const auto rig = std::make_unique<Rig>(
      AttachCall{.cache_blocks = script.PickValueInArray({256U, 1U, 2U, 17U}),
                 .prefetch = script.ConsumeIntegralInRange<std::uint32_t>(0, FF_PREFETCH_LEAP64),
                 .timeout_ms = kTimeoutMs});
  Program program(script, rig->job());
  while (script.remaining_bytes() > 0) {
    program.act();
    const auto step = script.ConsumeIntegral<std::uint8_t>();
    if (step < 192) rig->serve(step * kMicrosecond);
    if (step == 249) rig->reset_a_link();
    if (step == 254) rig->serve(250 * kMillisecond);
    if (step >= 250 && step < 254) rig->reopen(kShared + step - 250);
  }
  rig->finish();
  return 0;
}
