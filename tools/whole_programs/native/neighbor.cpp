// The main job's flooder and probe, on fairfetch or on parameter servers. neighbors.py runs it.
//
//   neighbor load|flood|probe|light-probe fairfetch NODE SERVER...
//   neighbor load|flood|probe|light-probe tcp HOST PORT [HOST PORT]...
//
// `load` gives each server the blocks that the others read. Those run until their input ends.
// `flood` prints lines of a time, how often it has had no hint left waiting at some server, and the
// blocks that have come from each server until then. A probe prints when each read was due and when
// it ended, which a failed one never does. Times are CLOCK_MONOTONIC's nanoseconds.
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <deque>
#include <iostream>
#include <mutex>
#include <random>
#include <thread>

#include "fairfetch/fairfetch.hpp"
#include "links.h"

namespace whole_programs {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Block = std::array<Id, FF_BLOCK_SIZE / sizeof(Id)>;  // Each word is the block's number.

// Of a flood, so far.
struct Counts {
  std::vector<std::atomic<std::uint64_t>> arrived;  // By server.
  std::atomic<std::uint64_t> times_dry = 0;
};

constexpr Id kBlocks = 16384;  // On each server.
// What one node asks of one server ahead of its scan. On fairfetch, two tenants each have half.
constexpr std::size_t kBlocksAhead = 512;
constexpr std::size_t kBlocksInRequest = 32;
constexpr double kAccuracy = 0.15;
constexpr double kProbesPerSecond = 2000;
constexpr double kLightProbesPerSecond = 500;  // Beside the other, which it must not disturb.
constexpr int kProbeThreads = 48;              // So that a slow read does not delay the next ones.
constexpr Id kStride = 7919;  // Of a probe, which so reads no block while that is still cached.
constexpr auto kSamplePeriod = 5ms;

void check_block(const void* found, Id number) {
  Block expected;
  expected.fill(number);
  if (std::memcmp(found, expected.data(), sizeof expected) != 0) {
    throw std::runtime_error("block " + std::to_string(number) + " is wrong");
  }
}

// One server's part of a scan by hints.
class HintedScan {
 public:
  explicit HintedScan(const fairfetch::Region& region) : region_(region) {}

  // Gives the number of blocks that have arrived since the last step.
  std::uint64_t step(Clock::time_point now, std::atomic<std::uint64_t>& times_dry) {
    while (!waiting_.empty() && take(waiting_.front().block)) waiting_.pop_front();
    if (waiting_.empty()) ++times_dry;
    if (arrived_ > 0) sweep_at_ = now + kSamplePeriod;
    if (now >= sweep_at_) forget_dropped(now);
    while (waiting_.size() + kBlocksInRequest <= kBlocksAhead / 2) hint(now);
    if (now - waiting_.back().at > kRenewedAfter) hint(now);
    return std::exchange(arrived_, 0);
  }

 private:
  // Nothing tells a program that a hint was dropped, which a server does after 200 ms. So that
  // some always wait, it gives a few more well before that.
  static constexpr auto kRenewedAfter = 100ms;

  struct Hint {
    Id block;
    Clock::time_point at;
  };

  bool is_cached(Id block) const { return ff_peek(region_.get(), block, nullptr) == FF_OK; }

  // A server answers in order, so those before one that has come were dropped.
  void forget_dropped(Clock::time_point now) {
    sweep_at_ = now + kSamplePeriod;
    const auto come = std::ranges::find_if(waiting_, [&](Hint at) { return is_cached(at.block); });
    if (come == waiting_.end()) return;
    std::for_each(waiting_.begin(), come, [&](Hint at) { take(at.block); });
    waiting_.erase(waiting_.begin(), come);
  }

  bool take(Id block) {
    if (!is_cached(block)) return false;
    ++arrived_;
    if ((reads_owed_ += kAccuracy) < 1) {
      ff_pass(region_.get(), block);
    } else {
      --reads_owed_;
      Block content;
      fairfetch::check(ff_read(region_.get(), block, content.data()));
      check_block(content.data(), block);
    }
    return true;
  }

  void hint(Clock::time_point now) {
    std::vector<std::uint64_t> blocks;
    while (blocks.size() < kBlocksInRequest) {
      cursor_ = (cursor_ + 1) % kBlocks;
      if (is_cached(cursor_)) continue;
      blocks.push_back(cursor_);
      waiting_.push_back({cursor_, now});
    }
    region_.hint(blocks);
  }

  const fairfetch::Region& region_;
  std::deque<Hint> waiting_;
  Clock::time_point sweep_at_;
  Id cursor_ = 0;
  double reads_owed_ = 0;
  std::uint64_t arrived_ = 0;
};

class OnFairfetch {
 public:
  OnFairfetch(std::uint32_t node, std::span<const std::string> servers)
      : node_(node), servers_(servers) {}

  std::size_t servers() const { return servers_.size(); }

  // Not sealed, since either copy would then answer, and no block's link would be known.
  void load() const {
    const fairfetch::Job job({.node = node_});
    std::vector<std::uint64_t> numbers(kBlocks);
    std::vector<Block> blocks(kBlocks);
    for (Id number = 0; number < kBlocks; ++number) blocks[number].fill(numbers[number] = number);
    for (const std::string& server : servers_) {
      create_on(job, server).write(numbers, std::as_bytes(std::span(blocks)));
    }
  }

  // A large cluster may have marked that server down as slow. The flood must be no smaller for it.
  static fairfetch::Region create_on(const fairfetch::Job& job, const std::string& server) try {
    const std::uint32_t id = std::stoi(server);
    return job.create(name_of(server), {kBlocks * sizeof(Block), FF_REGION_SHARED, 0, 1, id});
  } catch (const fairfetch::Error& error) {
    if (error.status() != FF_INVALID) throw;
    std::cerr << error.what() << ", so its blocks go to others\n";
    return job.create(name_of(server), {kBlocks * sizeof(Block), FF_REGION_SHARED});
  }

  void flood(Counts& counts, const std::stop_token& stop) const {
    const std::vector<fairfetch::Region> regions = open(kBlocks / 4);
    std::vector<HintedScan> scans(regions.begin(), regions.end());
    for (; !stop.stop_requested(); std::this_thread::sleep_for(500us)) {
      for (std::size_t i = 0; i < scans.size(); ++i) {
        counts.arrived[i] += scans[i].step(Clock::now(), counts.times_dry);
      }
    }
  }

  // For one thread. It says whether the read was answered. All share the smallest of caches.
  auto reader() {
    if (probed_.empty()) probed_ = open(64);
    return [this](std::size_t server, Id block) {
      Block content;
      if (ff_read(probed_[server].get(), block, content.data()) != FF_OK) return false;
      check_block(content.data(), block);
      return true;
    };
  }

 private:
  static std::string name_of(const std::string& server) { return "on-" + server; }

  // Each in a job of its own, since a job's hints are one list, which is read in order.
  std::vector<fairfetch::Region> open(std::uint64_t cache_blocks) const {
    std::vector<fairfetch::Region> regions;
    for (const std::string& server : servers_) {
      const fairfetch::Job job(
          {.node = node_, .cache_blocks = cache_blocks, .prefetch = FF_PREFETCH_OFF});
      regions.push_back(job.open(name_of(server)));
    }
    return regions;
  }

  std::uint32_t node_;
  std::span<const std::string> servers_;
  std::vector<fairfetch::Region> probed_;
};

class OnParameterServers {
 public:
  explicit OnParameterServers(std::span<const std::string> addresses) : addresses_(addresses) {}

  std::size_t servers() const { return addresses_.size() / 2; }

  void load() {
    for (const auto& link : connect()) {
      link->send(request(Operation::kCreate, kBlocks), {}, {});
      for (Id number = 0; number < kBlocks; ++number) {
        Block block;
        block.fill(number);
        link->send(request(Operation::kWrite, 1), {&number, 1},
                   {reinterpret_cast<const char*>(block.data()), sizeof block});
      }
      link->wait();
    }
  }

  void flood(Counts& counts, const std::stop_token& stop) {
    const Links links = connect();
    std::deque<std::jthread> scans;
    for (std::size_t i = 0; i < links.size(); ++i) {
      scans.emplace_back([&, i] { scan(*links[i], counts.arrived[i], stop); });
    }
  }

  auto reader() {
    return [links = connect()](std::size_t server, Id block) {
      links[server]->send(request(Operation::kRead, 1), {&block, 1}, {});
      check_block(links[server]->receive().first, block);
      return true;
    };
  }

 private:
  using Links = std::vector<std::unique_ptr<Link>>;

  static Request request(Operation operation, Id count) {
    return {operation, 0, sizeof(Block), count, 0};
  }

  static void scan(Link& link, std::atomic<std::uint64_t>& arrived, const std::stop_token& stop) {
    std::array<Id, kBlocksInRequest> blocks{};
    double reads_owed = 0;
    for (std::uint64_t asked = 0; arrived < asked || !stop.stop_requested();) {
      if (!stop.stop_requested() && asked + blocks.size() <= arrived + kBlocksAhead) {
        for (Id& block : blocks) block = asked++ % kBlocks;
        link.send(request(Operation::kRead, blocks.size()), blocks, {});
      } else if (arrived < asked) {
        const Link::Arrival arrival = link.receive();
        for (std::size_t i = 0; i < arrival.count; ++i, ++arrived) {
          if ((reads_owed += kAccuracy) < 1) continue;
          --reads_owed;
          check_block(arrival.first + i * arrival.stride, arrived % kBlocks);
        }
      }
    }
  }

  Links connect() {
    Links links;
    for (std::size_t i = 0; i < addresses_.size(); i += 2) {
      links.push_back(
          std::make_unique<ParameterServerLink>(context_, addresses_[i], addresses_[i + 1]));
    }
    return links;
  }

  std::span<const std::string> addresses_;
  boost::asio::io_context context_;
};

void wait_for_end_of_input() {
  std::cout << "ready\n" << std::flush;
  while (std::getchar() != EOF) continue;
}

template <typename Store>
void flood(Store& store) {
  Counts counts{std::vector<std::atomic<std::uint64_t>>(store.servers())};
  std::string log;
  {
    const std::jthread scanner([&](const std::stop_token& stop) { store.flood(counts, stop); });
    const std::jthread sampler([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(kSamplePeriod)) {
        log += std::to_string(Clock::now().time_since_epoch().count());
        log.append(" ").append(std::to_string(counts.times_dry));
        for (const auto& count : counts.arrived) log.append(" ").append(std::to_string(count));
        log += '\n';
      }
    });
    wait_for_end_of_input();
  }
  std::cout << log;
}

// Open loop: reads are due at random moments, however long the earlier ones take.
template <typename Store>
void probe(Store& store, double reads_per_second) {
  std::mutex mutex;
  std::mt19937 random{std::random_device()()};
  std::exponential_distribution<> gap_ns(reads_per_second / 1e9);
  std::deque<std::pair<Clock::duration, Clock::duration>> log;
  Clock::time_point last_due = Clock::now();
  Id last_block = 0;
  const auto take_turns = [&](const std::stop_token& stop, const auto& read) {
    for (std::unique_lock lock(mutex); !stop.stop_requested();) {
      const auto due = last_due += std::chrono::nanoseconds(std::llround(gap_ns(random)));
      const std::size_t server = random() % store.servers();
      const Id block = last_block = (last_block + kStride) % kBlocks;
      lock.unlock();
      std::this_thread::sleep_until(due);
      const auto ended = read(server, block) ? Clock::now() : Clock::time_point::max();
      lock.lock();
      log.emplace_back(due.time_since_epoch(), ended.time_since_epoch());
    }
  };
  prctl(PR_SET_TIMERSLACK, 1);
  {
    std::deque<std::jthread> threads;
    for (int i = 0; i < kProbeThreads; ++i) threads.emplace_back(take_turns, store.reader());
    wait_for_end_of_input();
  }
  for (const auto& [due, ended] : log) std::cout << due.count() << ' ' << ended.count() << '\n';
}

template <typename Store>
void act(const std::string& role, Store store) {
  if (role == "load") return store.load();
  if (role == "flood") return flood(store);
  if (role == "probe") return probe(store, kProbesPerSecond);
  if (role == "light-probe") return probe(store, kLightProbesPerSecond);
  throw std::invalid_argument("no role is called " + role);
}

}  // namespace
}  // namespace whole_programs

int main(int argc, char** argv) {
  using namespace whole_programs;
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() < 4 || (words[1] != "fairfetch" && words.size() % 2 != 0)) {
    std::cerr << "usage: neighbor ROLE (fairfetch NODE SERVER... | tcp HOST PORT...)\n";
    return 2;
  }
  if (words[1] == "fairfetch") {
    act(words[0], OnFairfetch(std::stoi(words[2]), std::span(words).subspan(3)));
  } else {
    act(words[0], OnParameterServers(std::span(words).subspan(2)));
  }
}
