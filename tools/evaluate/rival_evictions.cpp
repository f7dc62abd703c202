#include "rival_evictions.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <list>
#include <set>
#include <unordered_map>

#include "base/index_queues.h"

namespace ff {
namespace {

// The keys of evicted blocks, oldest first.
class Ghosts {
 public:
  void add(BlockKey key) { places_[key] = order_.insert(order_.end(), key); }
  bool take(BlockKey key) {
    const auto place = places_.extract(key);
    if (place) order_.erase(place.mapped());
    return !place.empty();
  }
  void trim_to(std::size_t size) {
    while (order_.size() > size) take(order_.front());
  }
  [[nodiscard]] std::size_t size() const { return order_.size(); }

 private:
  std::list<BlockKey> order_;
  absl::flat_hash_map<BlockKey, std::list<BlockKey>::iterator> places_;
};

// Treats a prefetched block's arrival as its first use, and its first use as nothing.
class Rival : public Eviction {
 public:
  explicit Rival(std::size_t frames) : queues(frames), keys(frames), unused_(frames) {}

  void admit(Frame frame, BlockKey key, Origin origin) final {
    keys[frame] = key;
    unused_[frame] = origin == Origin::kPrefetch;
    insert(frame);
  }
  void touch(Frame frame) final {
    if (!unused_[frame]) reuse(frame);
    unused_[frame] = false;
  }
  void remove(Frame frame) final { queues.erase(frame); }
  [[nodiscard]] std::size_t probation_blocks() const final { return keys.size(); }

 protected:
  virtual void insert(Frame frame) = 0;
  virtual void reuse(Frame frame) = 0;

  IndexQueues<3> queues;
  std::vector<BlockKey> keys;

 private:
  std::vector<bool> unused_;
};

class S3Fifo final : public Rival {
 public:
  explicit S3Fifo(std::size_t frames) : Rival(frames), uses_(frames) {}

  Frame evict(Origin /*incoming*/) override {
    while (true) {
      const bool small = queues.size(kSmall) > keys.size() / 10 || queues.size(kMain) == 0;
      const Frame frame = queues.pop(small ? kSmall : kMain);
      if (uses_[frame] == 0) {
        if (small) ghosts_.add(keys[frame]);
        ghosts_.trim_to(keys.size() * 9 / 10);
        return frame;
      }
      uses_[frame] = small ? 0 : uses_[frame] - 1;
      queues.push(kMain, frame);
    }
  }

 private:
  enum Queue : std::uint8_t { kSmall, kMain };

  void insert(Frame frame) override {
    uses_[frame] = 0;
    queues.push(ghosts_.take(keys[frame]) ? kMain : kSmall, frame);
  }
  void reuse(Frame frame) override { uses_[frame] = std::min(uses_[frame] + 1, 3); }

  std::vector<int> uses_;
  Ghosts ghosts_;
};

class Arc final : public Rival {
 public:
  using Rival::Rival;

  Frame evict(Origin /*incoming*/) override {
    const Queue queue = queues.size(kOnce) > target_ || queues.size(kTwice) == 0 ? kOnce : kTwice;
    const Frame frame = queues.pop(queue);
    ghosts_[queue].add(keys[frame]);
    return frame;
  }

 private:
  enum Queue : std::uint8_t { kOnce, kTwice };

  void insert(Frame frame) override {
    const std::size_t once = std::max<std::size_t>(ghosts_[kOnce].size(), 1);
    const std::size_t twice = std::max<std::size_t>(ghosts_[kTwice].size(), 1);
    Queue queue = kTwice;
    if (ghosts_[kOnce].take(keys[frame])) {
      target_ = std::min(target_ + std::max<std::size_t>(twice / once, 1), keys.size());
    } else if (ghosts_[kTwice].take(keys[frame])) {
      target_ -= std::min(target_, std::max<std::size_t>(once / twice, 1));
    } else {
      queue = kOnce;
    }
    queues.push(queue, frame);
    ghosts_[kOnce].trim_to(keys.size() - queues.size(kOnce));
    ghosts_[kTwice].trim_to(keys.size() - ghosts_[kOnce].size());
  }
  void reuse(Frame frame) override { queues.push(kTwice, frame); }

  std::size_t target_ = 0;
  std::array<Ghosts, 2> ghosts_;
};

class TinyLfu final : public Rival {
 public:
  using Rival::Rival;

  Frame evict(Origin /*incoming*/) override {
    if (queues.size(kTrial) == 0) return queues.pop(queues.size(kWindow) != 0 ? kWindow : kProven);
    if (queues.size(kWindow) == 0) return queues.pop(kTrial);
    const Frame candidate = queues.pop(kWindow);
    if (counts_[keys[candidate]] <= counts_[keys[queues.oldest(kTrial)]]) return candidate;
    queues.push(kTrial, candidate);
    return queues.pop(kTrial);
  }

 private:
  enum Queue : std::uint8_t { kWindow, kTrial, kProven };

  void insert(Frame frame) override {
    count(frame);
    queues.push(kWindow, frame);
    if (queues.size(kWindow) > keys.size() / 100 + 1) queues.push(kTrial, queues.oldest(kWindow));
  }
  void reuse(Frame frame) override {
    count(frame);
    queues.push(queues.queue_of(frame) == kWindow ? kWindow : kProven, frame);
    if (queues.size(kProven) > keys.size() * 4 / 5) queues.push(kTrial, queues.oldest(kProven));
  }
  void count(Frame frame) {
    int& uses = counts_[keys[frame]];
    if (uses == 15) return;
    ++uses;
    if (++counted_ % (10 * keys.size()) != 0) return;
    for (auto& entry : counts_) entry.second /= 2;
  }

  std::unordered_map<BlockKey, int, absl::Hash<BlockKey>> counts_;
  std::size_t counted_ = 0;
};

class Belady final : public Eviction {
 public:
  Belady(std::size_t frames, const Trace& trace, const std::size_t& step)
      : step_(step), keys_(frames), next_uses_(frames) {
    for (std::size_t i = 0; i < trace.size(); ++i) {
      if (trace[i].is_access()) uses_[trace[i].key()].push_back(i);
    }
  }

  void admit(Frame frame, BlockKey key, Origin origin) override {
    keys_[frame] = key;
    file(frame, origin == Origin::kDemand ? step_ + 1 : step_);
  }
  void touch(Frame frame) override { file(frame, step_ + 1); }
  void remove(Frame frame) override { order_.erase({next_uses_[frame], frame}); }
  Frame evict(Origin /*incoming*/) override {
    return order_.extract(std::prev(order_.end())).value().second;
  }
  [[nodiscard]] std::size_t probation_blocks() const override { return keys_.size(); }

 private:
  void file(Frame frame, std::size_t from) {
    remove(frame);
    const std::vector<std::size_t>& uses = uses_[keys_[frame]];
    const auto next = std::ranges::lower_bound(uses, from);
    next_uses_[frame] = next == uses.end() ? std::numeric_limits<std::size_t>::max() : *next;
    order_.emplace(next_uses_[frame], frame);
  }

  const std::size_t& step_;
  absl::flat_hash_map<BlockKey, std::vector<std::size_t>> uses_;
  std::vector<BlockKey> keys_;
  std::vector<std::size_t> next_uses_;
  std::set<std::pair<std::size_t, Frame>> order_;
};

}  // namespace

std::unique_ptr<Eviction> make_belady(std::size_t capacity, const Trace& trace,
                                      const std::size_t& step) {
  return std::make_unique<Belady>(capacity, trace, step);
}
std::unique_ptr<Eviction> make_s3_fifo(std::size_t capacity) {
  return std::make_unique<S3Fifo>(capacity);
}
std::unique_ptr<Eviction> make_arc(std::size_t capacity) { return std::make_unique<Arc>(capacity); }
std::unique_ptr<Eviction> make_tiny_lfu(std::size_t capacity) {
  return std::make_unique<TinyLfu>(capacity);
}

}  // namespace ff
