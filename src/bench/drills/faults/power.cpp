#include "bench/drills/faults/power.h"

#include <csignal>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "admin/wait_until.h"
#include "base/clock.h"
#include "base/interrupt.h"
#include "base/random.h"
#include "bench/drills/faults/volatile_disk.h"
#include "bench/progress.h"
#include "cluster/local_cluster.h"
#include "workload/content.h"

namespace ff {
namespace {

constexpr std::size_t kServers = 4;
constexpr std::uint32_t kPowerCutNodes = 2;
constexpr std::uint32_t kMostBlocks = 512;
constexpr std::size_t kSyncsPerRound = 6;
constexpr std::size_t kMostSealsPerRound = 40;

struct Blow {
  bool cuts_power = true;
  bool destroys_two = false;  // They stay away until all has been read.
  bool comes_again = false;   // During the recovery.
};
constexpr std::array kBlows{Blow{.destroys_two = true}, Blow{.comes_again = true},
                            Blow{.cuts_power = false, .destroys_two = true},
                            Blow{.destroys_two = true, .comes_again = true}};

struct Sealed {
  RegionId number = 0;  // Its name, and the seed of its content.
  std::uint32_t blocks = 0;
  Nanos sealed_at = 0;
  Nanos synced_at = 0;  // 0: never.
};

class PowerDrill {
 public:
  explicit PowerDrill(const DrillOptions& options)
      : options_(options),
        slowdown_(std::max<Nanos>(options.slowdown, 1)),
        cluster_(cluster_options()) {}

  CaseResult run() {
    std::vector<std::future<void>> thread_groups(std::size_t{2} * kPowerCutNodes);
    const std::unique_ptr<std::atomic<bool>, void (*)(std::atomic<bool>*)> ender(
        &is_over_, [](std::atomic<bool>* is_over) { *is_over = true; });
    for (std::uint32_t thread_group = 0; thread_group < 2 * kPowerCutNodes; ++thread_group) {
      thread_groups[thread_group] =
          std::async(std::launch::async, &PowerDrill::work, this, thread_group);
    }
    const auto rounds = static_cast<std::size_t>(std::ceil(2 * kBlows.size() * options_.length));
    Progress progress("faults", rounds);
    for (std::size_t round = 0; round < rounds; progress.report(++round)) {
      strike(kBlows[round % kBlows.size()], round);
    }
    is_over_ = true;
    for (auto& thread_group : thread_groups) thread_group.get();
    if (!options_.record.empty()) write_record();
    return result(rounds);
  }

 private:
  [[nodiscard]] LocalOptions cluster_options() const {
    constexpr CpuOptions kFrugal{.bulk_threads = 1, .spin = false};
    return {.directory = disk_.path() / "cluster",
            .servers = kServers,
            .nodes = kPowerCutNodes,
            .slowdown = slowdown_,
            .server_cpu = kFrugal,
            .agent_cpu = kFrugal};
  }

  [[nodiscard]] fairfetch::Job attach(std::uint32_t node, Nanos timeout_ms) const {
    return fairfetch::Job({.directory = cluster_.directory().c_str(),
                           .node = node,
                           .cache_blocks = 64,
                           .timeout_ms = static_cast<std::uint32_t>(timeout_ms * slowdown_)});
  }

  // Any call may fail, but none may give a wrong answer.
  void work(std::uint32_t thread_group) {
    for (Random random(thread_group); !is_over_;) {
      try {
        const fairfetch::Job job = attach(thread_group % kPowerCutNodes, 1000);
        for (const int boot = boots_; !is_over_ && boot == boots_;) {
          thread_group < kPowerCutNodes ? store(job, random) : read_any(job, random);
          std::this_thread::sleep_for(std::chrono::milliseconds(2));
        }
      } catch (const Error&) {
        std::this_thread::sleep_for(std::chrono::milliseconds(20));
      }
    }
  }

  void store(const fairfetch::Job& job, Random& random) {
    if (seals_left_ == 0) return;
    Sealed sealed{++last_number_, static_cast<std::uint32_t>(random.between(1, kMostBlocks))};
    const fairfetch::Region region =
        job.create(std::to_string(sealed.number),
                   {.size_bytes = sealed.blocks * kBlockBytes, .kind = FF_REGION_SEALED});
    region.write(all_blocks(sealed), content_of(sealed));
    region.seal();
    sealed.sealed_at = clock_now();
    std::unique_lock lock(mutex_);
    const std::size_t place = sealed_.size();
    sealed_.push_back(sealed);
    lock.unlock();
    if (!options_.unprotected) region.sync();
    lock.lock();
    sealed_[place].synced_at = clock_now();
    seals_left_ -= seals_left_ != 0 ? 1 : 0;
  }

  static std::vector<std::uint64_t> all_blocks(const Sealed& sealed) {
    std::vector<std::uint64_t> blocks(sealed.blocks);
    std::iota(blocks.begin(), blocks.end(), 0);
    return blocks;
  }

  static std::vector<std::byte> content_of(const Sealed& sealed) {
    std::vector<std::byte> bytes(sealed.blocks * kBlockBytes);
    for (std::uint32_t block = 0; block < sealed.blocks; ++block) {
      fill_block(std::span(bytes).subspan(block * kBlockBytes, kBlockBytes), {sealed.number, block},
                 1);
    }
    return bytes;
  }

  std::vector<Sealed> all_sealed() {
    const std::lock_guard lock(mutex_);
    return sealed_;
  }

  void read_any(const fairfetch::Job& job, Random& random) {
    const std::vector<Sealed> all = all_sealed();
    if (!all.empty()) read(job, all[random.below(all.size())]);
  }

  void read(const fairfetch::Job& job, const Sealed& sealed) try {
    std::vector<std::byte> bytes(sealed.blocks * kBlockBytes);
    job.open(std::to_string(sealed.number)).read(all_blocks(sealed), bytes);
    blocks_read_ += sealed.blocks;
    if (bytes != content_of(sealed)) ++wrong_reads_;
  } catch (const Error& error) {
    if (error.status() != FF_DATA_LOST && error.status() != FF_CORRUPT) throw;
    const std::lock_guard lock(mutex_);
    (sealed.synced_at != 0 ? lost_ : lost_unsynced_).insert(sealed.number);
  }

  void strike(const Blow& blow, std::size_t round) {
    const auto has_synced = [&] {
      throw_if_interrupted();
      return seals_left_ + kSyncsPerRound <= kMostSealsPerRound;
    };
    seals_left_ = kMostSealsPerRound;
    if (!wait_until(60 * kSecond * slowdown_, has_synced)) fail(FF_TIMEOUT, "no region is synced");
    std::set<std::size_t> destroyed;
    if (blow.destroys_two)
      destroyed = {round % kServers, (round + 1 + round / kServers % 3) % kServers};
    if (blow.cuts_power) cut_power();
    for (const std::size_t id : destroyed) destroy(id);
    Nanos began_at = clock_now();
    start_all_but(destroyed);
    if (blow.comes_again) {
      cut_power();
      began_at = clock_now();
      start_all_but(destroyed);
    }
    // What was not synced may be on the servers that stay away, so its reads wait.
    const fairfetch::Job auditor = attach(0, 30'000);
    for (const Sealed& sealed : all_sealed()) {
      if (sealed.synced_at != 0 && (destroyed.empty() || !options_.unprotected))
        read(auditor, sealed);
    }
    longest_recovery_ns_ = std::max(longest_recovery_ns_, clock_now() - began_at);
    start_all_but({});
    cluster_.wait_healthy();
  }

  void for_each_process(const std::function<void(Role, std::size_t)>& visit) const {
    for (const Role role : {Role::kEtcd, Role::kServer, Role::kController, Role::kAgent}) {
      for (std::size_t id = 0; id < process_count(cluster_.config(), role); ++id) visit(role, id);
    }
  }

  void cut_power() {
    for_each_process([&](Role role, std::size_t id) {
      if (cluster_.pid(role, id) != 0) cluster_.signal(role, id, SIGSTOP);
    });
    for_each_process([&](Role role, std::size_t id) { cluster_.kill(role, id); });
    disk_.cut_power();
    disk_.restore_power();
    ++boots_;
  }

  void destroy(std::size_t id) {
    cluster_.kill(Role::kServer, id);
    for (const char* ending : {"sealed", "owner"}) {
      std::filesystem::remove_all(cluster_.directory() / fmt::format("server-{}.{}", id, ending));
    }
  }

  void start_all_but(const std::set<std::size_t>& absent) {
    const auto is_wanted = [&](Role role, std::size_t id) {
      return role != Role::kServer || !absent.contains(id);
    };
    for_each_process([&](Role role, std::size_t id) {
      if (is_wanted(role, id) && cluster_.pid(role, id) == 0) cluster_.start(role, id);
    });
    for_each_process([&](Role role, std::size_t id) {
      if (is_wanted(role, id)) cluster_.wait_ready(role, id);
    });
  }

  void write_record() const {
    std::ofstream out(options_.record / "regions.csv");
    out << "region,blocks,sealed_ns,synced_ns,lost\n";
    for (const auto& [number, blocks, sealed_at, synced_at] : sealed_) {
      out << fmt::format("{},{},{},{},{:d}\n", number, blocks, sealed_at, synced_at,
                         lost_.contains(number) || lost_unsynced_.contains(number));
    }
  }

  [[nodiscard]] CaseResult result(std::size_t rounds) const {
    const auto count = [](const char* key, auto value) {
      return Figure{key, static_cast<double>(value), Better::kHigher};
    };
    return {.conditions = fmt::format(
                "Real processes: {} servers, {} nodes, a controller and etcd. {}", kServers,
                kPowerCutNodes,
                disk_.is_real() ? "They share a file system that drops what was not synced."
                                : "They are only killed: dropping what was not synced needs root."),
            .figures = {
                {"wrong_reads", static_cast<double>(wrong_reads_), Better::kLower, 0},
                {"lost_synced_regions", static_cast<double>(lost_.size()), Better::kLower, 0},
                {"lost_unsynced_regions", static_cast<double>(lost_unsynced_.size())},
                {"longest_recovery_ms", static_cast<double>(longest_recovery_ns_) / kMillisecond},
                count("faults", rounds),
                count("synced_regions", std::ranges::count_if(sealed_, &Sealed::synced_at)),
                count("blocks_read", blocks_read_.load())}};
  }

  const DrillOptions options_;
  const Nanos slowdown_;
  VolatileDisk disk_;
  LocalCluster cluster_;
  Nanos longest_recovery_ns_ = 0;
  std::atomic<bool> is_over_ = false;
  std::atomic<int> boots_ = 0;
  std::atomic<RegionId> last_number_ = 0;
  std::atomic<std::size_t> seals_left_ = 0;
  std::atomic<std::uint64_t> blocks_read_ = 0;
  std::atomic<std::uint64_t> wrong_reads_ = 0;
  std::mutex mutex_;
  std::vector<Sealed> sealed_;
  std::set<RegionId> lost_;
  std::set<RegionId> lost_unsynced_;
};

}  // namespace

CaseResult run_power_case(const DrillOptions& options) { return PowerDrill(options).run(); }

}  // namespace ff
