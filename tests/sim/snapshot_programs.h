// Simulated programs that take steps on two regions, and others that take snapshots of those.
#pragma once

#include "client/open_call.h"
#include "sim/batches.h"
#include "sim/faults/stage.h"

namespace ff::sim {

using Words = std::array<std::uint32_t, kShortBlockBytes / sizeof(std::uint32_t)>;

inline ClusterOptions draw_cluster(Random& random) {
  const Nanos delay_ns = one_of<Nanos>(random, {200, 1000}) * kMicrosecond;
  return {.world = {.seed = random(),
                    .delay_ns = delay_ns,
                    .jitter_ns = delay_ns * one_of<Nanos>(random, {0, 2}),
                    .straggler_odds = one_of<std::uint32_t>(random, {0, 20, 200}),
                    .straggle_ns = one_of<Nanos>(random, {5, 100}) * kMillisecond},
          .servers = random.between(2, 4),
          .spare_servers = random.below(2),
          .nodes = 3,
          .shards = 8,
          .max_drift_ppm = 10'000};
}

// Ranks that take steps together. Step n writes n to the team's word in each of its blocks.
struct Team {
  struct Step {
    Nanos began_at = kNever;
    Nanos written_at = 0;  // By the last rank so far, as is the next.
    Nanos ended_at = 0;
    std::size_t written = 0;  // Ranks.
    std::size_t ended = 0;
    bool has_failed = false;
  };

  std::size_t word = 0;
  std::size_t ranks = 0;
  std::vector<BlockKey> blocks;
  std::map<std::uint32_t, Step> steps;

  [[nodiscard]] bool has_succeeded(const Step& step) const {
    return step.ended == ranks && !step.has_failed;
  }
};

struct Picture {
  Nanos began_at = 0;
  std::map<BlockKey, Words> blocks;  // By their keys in the sources.
};

// It attaches to each new agent of its node, and opens the sources.
class SourceUser : public Occupant, public JobPort {
 public:
  SourceUser(Stage& stage, NodeHost& node, std::span<const RegionInfo> sources, std::uint64_t seed)
      : stage_(stage), node_(node), sources_(sources), random_(seed) {
    node.host().occupy(*this);
  }
  [[nodiscard]] Nanos next_due() const final { return due_; }
  void advance(Nanos now) final {
    due_ = now + kMillisecond;
    if (job_ && !job_->agent_is_alive()) {
      job_.reset();
      return on_agent_lost(now);
    }
    if (!node_.host().is_running()) return;
    if (!job_) {
      job_.emplace(node_, 1, 8, FF_PREFETCH_OFF, *this);
      for (RegionInfo source : sources_) {
        source.grant = grant;
        job_->open(source);
      }
    }
    act(now, node_.host().clock());
  }
  void close_sources() {
    for (const RegionInfo& each : sources_) {
      job_->agent().close(job_->job(), each.id, node_.host().clock());
    }
  }
  // As the catalog would tell it. No other job of its node may have the sources open.
  void lose_right_to_write() {
    Agent& agent = job_->agent();
    const Nanos clock = node_.host().clock();
    grant = GrantSeen{1, false};
    agent.doubt(std::array{sources_[0].id, sources_[1].id}, clock);
    for (const Suspension& each : agent.suspensions()) {
      agent.end_suspension(each, FF_OK, {.grant = grant}, clock);
    }
  }

  std::optional<GrantSeen> grant;

 protected:
  virtual void on_agent_lost(Nanos now) = 0;
  virtual void act(Nanos now, Nanos clock) = 0;

  Stage& stage_;
  NodeHost& node_;
  std::span<const RegionInfo> sources_;
  Random random_;
  std::optional<Attachment> job_;
  Nanos due_ = 0;
};

// It writes its blocks one at a time, and may stop between any two.
class Rank final : public SourceUser {
 public:
  static constexpr Nanos kTimeoutNs = kSecond;

  using SourceUser::SourceUser;

  Team* team = nullptr;
  std::vector<BlockKey> blocks;
  Nanos longest_stop_ns = kMillisecond;
  Nanos longest_write_ns = 0;

 private:
  enum class Phase : std::uint8_t { kBetweenSteps, kWriting, kWritten, kEnding };

  [[nodiscard]] Team::Step& step() const { return team->steps[number_]; }

  // As the library does, it waits until the write can't be applied any more.
  void on_agent_lost(Nanos now) override {
    if (!is_waiting_) return;
    complete(0, FF_WRITE_UNKNOWN, {});
    due_ = now + 2 * stage_.cluster.options.timing.lease_ns;
  }

  void act(Nanos now, Nanos clock) override {
    if (is_waiting_) return;
    if (phase_ == Phase::kBetweenSteps) {
      if (number_ != 0 && (step().ended < team->ranks || now < step().ended_at)) return;
      ++number_;
      step().began_at = std::min(step().began_at, now);
      call_.begin();
      next_ = 0;
      phase_ = Phase::kWriting;
    }
    if (phase_ == Phase::kWriting) {
      if (next_ < blocks.size()) return write(blocks[next_++], clock);
      ++step().written;
      step().written_at = std::max(step().written_at, now);
      phase_ = Phase::kWritten;
    }
    if (phase_ == Phase::kWritten) {
      if (step().written < team->ranks || now < step().written_at) return;
      phase_ = Phase::kEnding;
      if (call_.end() && call_.owes_an_end(step().has_failed)) {
        return job_->agent().end_call(job_->job(), begin_operation({}, clock), clock);
      }
    }
    step().has_failed |= call_.may_be_divided(clock);
    call_.forget();
    ++step().ended;
    step().ended_at = std::max(step().ended_at, now);
    phase_ = Phase::kBetweenSteps;
    due_ = now + spread(random_, kMicrosecond, stage_.habits.think_ns);
  }

  Operation begin_operation(BlockKey key, Nanos clock) {
    is_waiting_ = true;
    sent_at_ = clock;
    return {.key = key, .deadline = clock + kTimeoutNs, .has_more = call_.note_request(false)};
  }

  void write(BlockKey key, Nanos clock) {
    if (team->ranks == 1 && next_ == blocks.size()) call_.note_next_is_last();
    const Bytes bytes = std::as_bytes(std::span(&number_, 1));
    const std::size_t offset = team->word * sizeof number_;
    std::vector<std::byte> patch;
    append_patch(patch, key.block, offset, bytes,
                 patch_checksum(key, PatchOp::kSet, offset, bytes));
    batches_.write(*job_, begin_operation(key, clock), PatchOp::kSet, patch, clock);
  }

  void complete(std::uint64_t /*token*/, ff_status status, Bytes /*data*/) override {
    const Host& host = node_.host();
    is_waiting_ = false;
    if (status == FF_OK) call_.note_success(host.life(), sent_at_ + kTimeoutNs);
    if (status == FF_OK && grant) call_.note_write_by_grant();
    step().has_failed |= status != FF_OK;
    longest_write_ns = std::max(longest_write_ns, host.clock() - sent_at_);
    due_ = host.now() + (one_in(random_, 30) ? spread(random_, kMicrosecond, longest_stop_ns) : 1);
  }

  Batches batches_;
  OpenCall call_;
  Phase phase_ = Phase::kBetweenSteps;
  std::uint32_t number_ = 0;
  std::size_t next_ = 0;
  bool is_waiting_ = false;
  Nanos sent_at_ = 0;
};

// It takes one snapshot after another, and reads and deletes each.
class Photographer final : public SourceUser {
 public:
  using SourceUser::SourceUser;

  std::vector<Picture> pictures;
  bool keeps_copies = false;

 private:
  void on_agent_lost(Nanos /*now*/) override { clear_away(); }

  void act(Nanos now, Nanos clock) override {
    Snapshots& snapshots = job_->agent().snapshots();
    const std::vector<ShardId> shards = shards_in(sources_, stage_.cluster.map().shards.size());
    if (cut_ == 0) {
      picture_ = {now};
      cut_ = snapshots.mark(job_->job(), {sources_[0].id, sources_[1].id}, shards, clock);
    }
    const std::uint32_t status = snapshots.progress(cut_, clock).status;
    if (status == FF_PENDING || unread_ != 0) return;
    if (status == FF_OK && copies_.empty()) {
      for (const RegionInfo& source : sources_) copies_.push_back({source.id, create_like(source)});
      return snapshots.copy(cut_, copies_, shards, shards, clock);
    }
    if (status == FF_OK && !has_read_) return read_copies();
    if (status != FF_OK) ++stage_.marks[copies_.empty() ? "marks failed" : "copies failed"];
    if (picture_.blocks.size() == sources_.size() * stage_.habits.keys)
      pictures.push_back(picture_);
    snapshots.drop(cut_);
    for (const RegionCopy& copy : copies_) job_->agent().close(job_->job(), copy.target.id, clock);
    clear_away();
    due_ = now + spread(random_, 5 * kMillisecond, 200 * kMillisecond);
  }

  RegionInfo create_like(RegionInfo region) {
    region.hashed_as = std::exchange(region.id, stage_.cluster.create_region());
    job_->open(region);
    return region;
  }

  void read_copies() {
    has_read_ = true;
    unread_ = copies_.size() * stage_.habits.keys;
    for (const auto& [source, target, restore] : copies_) {
      for (std::uint32_t index = 0; index < stage_.habits.keys; ++index) {
        const BlockKey key = stage_.key(target, index);
        job_->read(BlockKey{source, key.block}.bits(), key, 5 * kSecond);
      }
    }
  }

  void complete(std::uint64_t token, ff_status status, Bytes data) override {
    --unread_;
    if (status != FF_OK) return;
    Words& words = picture_.blocks[BlockKey::from_bits(token)];
    std::ranges::copy(data, std::as_writable_bytes(std::span(words)).begin());
  }

  void clear_away() {
    for (const RegionCopy& copy : copies_) {
      if (!keeps_copies) stage_.cluster.delete_region(copy.target.id);
    }
    copies_.clear();
    cut_ = 0;
    unread_ = 0;
    has_read_ = false;
  }

  CutId cut_ = 0;
  std::vector<RegionCopy> copies_;
  Picture picture_;
  std::size_t unread_ = 0;
  bool has_read_ = false;
};

}  // namespace ff::sim
