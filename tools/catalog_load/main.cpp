// Measures the catalog on real processes, with files of 1 KB that are written and checked:
//
//   catalog_load TENANTS FILES_EACH JOBS
//
// The cluster has three controllers, four servers, four busy nodes and an idle one.
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <list>
#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "base/error.h"
#include "base/parallel.h"
#include "cluster/local_cluster.h"

namespace ff {
namespace {

constexpr std::uint32_t kBusyNodes = 4;
constexpr std::size_t kServers = 4;
constexpr std::size_t kBatch = 125;
constexpr std::size_t kJobsEach = 8;
constexpr std::size_t kFilesOfAJob = 1000;
constexpr ff_region_options kFile{1000, FF_REGION_SEALED};

using Content = std::array<std::uint64_t, kBlockBytes / sizeof(std::uint64_t)>;

std::string name_of(std::size_t file) {
  return fmt::format("sales/day={:04}/part-{:07}.parquet", file / 1000, file);
}

struct Batch {
  explicit Batch(std::size_t first) {
    for (std::size_t at = 0; at < kBatch; ++at)
      names[at] = (texts[at] = name_of(first + at)).c_str();
  }
  ~Batch() { std::ranges::for_each(regions, ff_close); }
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;

  std::array<std::string, kBatch> texts;
  std::array<const char*, kBatch> names{};
  std::array<ff_region*, kBatch> regions{};
};

double seconds_of(const std::function<void()>& work) {
  const Nanos start = clock_now();
  work();
  return static_cast<double>(clock_now() - start) / kSecond;
}

void print_rate(std::string_view what, std::size_t count, const std::function<void()>& work) {
  const double seconds = seconds_of(work);
  fmt::print("{}: {} in {:.2f} s, {:.0f} a second\n", what, count, seconds,
             static_cast<double>(count) / seconds);
}

std::uint64_t status_bytes(pid_t pid, const std::string& field) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::uint64_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == field) status >> kibibytes;
  }
  return kibibytes << 10;
}

// Over its open TCP connections.
std::uint64_t received_bytes(pid_t pid) {
  const std::string command = fmt::format(
      "ss -tinpOH | grep 'pid={},' | grep -o 'bytes_received:[0-9]*' | cut -d: -f2", pid);
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command.c_str(), "r"), pclose);
  std::uint64_t total = 0;
  for (std::array<char, 32> line{}; output && fgets(line.data(), line.size(), output.get());)
    total += std::stoull(line.data());
  return total;
}

void check_content(ff_region* region, std::size_t file) {
  Content content;
  fairfetch::check(ff_read(region, 0, &content));
  if (content[0] != file) fail(FF_CORRUPT, "{} has the content of {}", name_of(file), content[0]);
}

class Study {
 public:
  Study(std::size_t tenants, std::size_t files) : files_(files) {
    while (credentials_.size() < tenants)
      credentials_.push_back(cluster_.add_tenant(fmt::format("t{}", credentials_.size())));
  }

  void run(std::size_t jobs) {
    const fairfetch::Region idle = attach(0, kBusyNodes).create("idle", {1});
    with_idle_traffic([] { std::this_thread::sleep_for(std::chrono::seconds(2)); });
    with_idle_traffic([&] { create(); });
    open_in_batches();
    open_singly();
    with_idle_traffic([&] { rush(jobs); });
    with_idle_traffic([&] { churn(); });
    for (const Role role : {Role::kController, Role::kEtcd, Role::kAgent}) {
      fmt::print("{} 0 at its largest: {} MiB\n", role_name(role),
                 status_bytes(cluster_.pid(role, 0), "VmHWM:") >> 20);
    }
    take_over();
    with_idle_traffic([&] {
      print_rate("deletions, in batches", all_files(), [&] {
        for_each_batch([](ff_job* job, Batch& batch, std::size_t /*first*/) {
          fairfetch::check(ff_delete_many(job, batch.names.data(), kBatch, nullptr));
        });
      });
    });
  }

 private:
  [[nodiscard]] std::size_t all_files() const { return files_ * credentials_.size(); }

  [[nodiscard]] fairfetch::Job attach(std::size_t tenant, std::size_t node) const {
    return fairfetch::Job({.directory = cluster_.directory().c_str(),
                           .node = static_cast<std::uint32_t>(node),
                           .credential = credentials_[tenant % credentials_.size()].c_str(),
                           .cache_blocks = 64});
  }

  void for_each_batch(const std::function<void(ff_job*, Batch&, std::size_t)>& use) const {
    const std::size_t jobs = credentials_.size() * kJobsEach;
    parallel_for(jobs, jobs, [&](std::size_t number) {
      const fairfetch::Job job = attach(number / kJobsEach, number % kBusyNodes);
      for (auto first = number % kJobsEach * kBatch; first < files_; first += kJobsEach * kBatch) {
        Batch batch(first);
        use(job.get(), batch, first);
      }
    });
  }

  void with_idle_traffic(const std::function<void()>& work) const {
    const pid_t agent = cluster_.pid(Role::kAgent, kBusyNodes);
    const auto before = static_cast<double>(received_bytes(agent));
    const double seconds = seconds_of(work);
    fmt::print("  the idle agent is sent {:.0f} bytes a second\n",
               (static_cast<double>(received_bytes(agent)) - before) / seconds);
  }

  [[nodiscard]] std::uint64_t servers_bytes() const {
    std::uint64_t total = 0;
    for (std::size_t id = 0; id < kServers; ++id)
      total += status_bytes(cluster_.pid(Role::kServer, id), "VmRSS:");
    return total;
  }

  void create() const {
    const std::uint64_t before = servers_bytes();
    print_rate("files made, written and sealed, in batches", all_files(), [&] {
      for_each_batch([](ff_job* job, Batch& batch, std::size_t first) {
        fairfetch::check(ff_create_many(job, batch.names.data(), std::vector(kBatch, kFile).data(),
                                        kBatch, batch.regions.data(), nullptr));
        for (ff_region* region : batch.regions)
          fairfetch::check(ff_write(region, 0, Content{first++}.data()));
        fairfetch::check(ff_publish_many(batch.regions.data(), kBatch, nullptr));
      });
    });
    fmt::print("  each copy takes {} bytes of a server\n",
               (servers_bytes() - before) / 2 / all_files());
    const fairfetch::Job job = attach(0, 0);
    print_rate("names listed", files_, [&] { job.list("sales/", false, [](const ff_entry&) {}); });
  }

  // A process may have 4,096 regions open, so that is not all of them.
  void open_in_batches() const {
    const std::size_t batches = std::min<std::size_t>(files_ / kJobsEach / kBatch, 32);
    std::vector<fairfetch::Job> jobs;
    while (jobs.size() < credentials_.size() * kJobsEach)
      jobs.push_back(attach(jobs.size() / kJobsEach, (jobs.size() + 1) % (kBusyNodes - 1)));
    std::vector<std::list<Batch>> open(jobs.size());
    print_rate("first opens, in batches", jobs.size() * batches * kBatch, [&] {
      parallel_for(jobs.size(), jobs.size(), [&](std::size_t number) {
        for (std::size_t at = 0; at < batches; ++at) {
          const std::size_t first = files_ - (at * kJobsEach + number % kJobsEach + 1) * kBatch;
          Batch& batch = open[number].emplace_back(first);
          fairfetch::check(ff_open_many(jobs[number].get(), batch.names.data(), kBatch,
                                        batch.regions.data(), nullptr));
          check_content(batch.regions[0], first);
        }
      });
    });
    parallel_for(jobs.size(), jobs.size(), [&](std::size_t number) { open[number].clear(); });
  }

  void open_singly() const {
    const fairfetch::Job job = attach(0, kBusyNodes - 1);
    for (const char* which : {"a first open", "opening again"}) {
      std::vector<double> times;
      while (times.size() < kFilesOfAJob) {
        const std::string name = name_of(times.size());
        std::optional<fairfetch::Region> region;
        times.push_back(1e6 * seconds_of([&] { region = job.open(name); }));
      }
      std::ranges::sort(times);
      fmt::print("{}: median {:.0f} us, p99 {:.0f}\n", which, times[times.size() / 2],
                 times[times.size() * 99 / 100]);
    }
  }

  // Each job has files of its own, as far as there are enough, and all stay open to the end.
  void rush(std::size_t jobs) const {
    std::vector<std::vector<fairfetch::Region>> open(jobs);
    print_rate(fmt::format("{} jobs attach and open one by one", jobs), jobs * kFilesOfAJob, [&] {
      parallel_for(jobs, jobs, [&](std::size_t number) {
        const fairfetch::Job job = attach(number, (number / credentials_.size()) % kBusyNodes);
        const std::size_t first = number / credentials_.size() * kFilesOfAJob % files_;
        for (std::size_t at = 0; at < kFilesOfAJob; ++at)
          open[number].push_back(job.open(name_of(first + at)));
        check_content(open[number].front().get(), first);
      });
    });
    parallel_for(jobs, jobs, [&](std::size_t number) { open[number].clear(); });
  }

  void churn() const {
    constexpr std::size_t kJobs = 128;
    constexpr std::size_t kRounds = 50;
    print_rate("creations one by one, by 128 jobs that come and go", kJobs * kRounds, [&] {
      parallel_for(kJobs, kJobs, [&](std::size_t number) {
        const fairfetch::Job job = attach(number / kBusyNodes, number % kBusyNodes);
        const fairfetch::Region scratch = job.create("", {1, FF_REGION_PRIVATE});
        for (std::size_t round = 1; round < kRounds; ++round)
          std::ignore = job.create(fmt::format("single/{}/{}", number, round), {1});
      });
    });
  }

  void take_over() {
    const fairfetch::Job writer = attach(0, 0);
    const fairfetch::Job reader = attach(0, 1);
    const auto replace = [&](std::size_t version) {
      const fairfetch::Region region = writer.create("latest", {1000, FF_REGION_SEALED, 1});
      fairfetch::check(ff_write(region.get(), 0, Content{version}.data()));
      region.seal();
      check_content(reader.open("latest").get(), version);
    };
    replace(1);
    fmt::print("from a controller's death until a replacement is read: {:.2f} s\n", seconds_of([&] {
                 cluster_.signal(Role::kController, 0, SIGKILL);
                 replace(2);
               }));
    cluster_.kill(Role::kController, 0);
    fmt::print("that controller starts again: {:.1f} s\n", seconds_of([&] {
                 cluster_.start(Role::kController, 0);
                 cluster_.wait_ready(Role::kController, 0);
               }));
  }

  static constexpr CpuOptions kQuiet{.bulk_threads = 0, .spin = false};
  LocalCluster cluster_{{.servers = kServers,
                         .nodes = kBusyNodes + 1,
                         .controllers = 3,
                         .capacity_blocks = 1 << 20,
                         .server_cpu = kQuiet,
                         .agent_cpu = kQuiet}};
  const std::size_t files_;
  std::vector<std::string> credentials_;
};

}  // namespace
}  // namespace ff

int main(int argc, char** argv) try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (argc != 4) ff::fail(FF_INVALID, "usage: catalog_load TENANTS FILES_EACH JOBS");
  const std::size_t tenants = std::stoul(argv[1]);
  const std::size_t files = std::stoul(argv[2]);
  if (tenants == 0 || files == 0 || files % ff::kFilesOfAJob != 0)
    ff::fail(FF_INVALID, "it needs a tenant, and files in thousands");
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
  ff::Study(tenants, files).run(std::stoul(argv[3]));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
