// The C ABI of mapping.h: a pager and an evictor, both inside the program.
#include "fairfetch/mapping.h"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <future>
#include <mutex>

#include "client/c_api.h"
#include "mapping/evictor.h"
#include "mapping/mapped_range.h"
#include "mapping/pager.h"
#include "mapping/signal_block.h"

struct ff_mapping {
 public:
  ff_mapping(ff::paging::Swap swap, const ff::paging::PagerOptions& options,
             std::uint64_t size_bytes)
      : size_bytes_(size_bytes),
        memory_(options.writable ? ff::paging::kPrivateZone : ff::paging::kSealedZone,
                ff::paging::round_up(size_bytes, ff::kBlockBytes) + ff::kBlockBytes),
        writable_(options.writable),
        pager_(std::move(swap), options) {
    std::array<int, 2> ends{};
    ff::check_system(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
                     "can't open a socket");
    pager_.add(ff::FileDescriptor(ends[0]));
    evictor_.emplace(ff::FileDescriptor(ends[1]), memory_.bytes(),
                     ff::paging::Evictor::Options{.writable = writable_});
    pager_.serve_once();  // The evictor's greeting. A failure here is still only an error.
    evictor_->start();
    const ff::paging::SignalBlock block;
    ff::paging::start_uncounted(
        [this] { thread_ = std::jthread([this](const std::stop_token& stop) { serve(stop); }); });
    evictor_->watch(memory_.bytes());
    memory_.open(writable_ ? PROT_READ | PROT_WRITE : PROT_READ);
  }
  // Unmapping the pages, and dropping them, both wait for the pager.
  ~ff_mapping() {
    memory_.close();
    evictor_.reset();
  }
  ff_mapping(const ff_mapping&) = delete;
  ff_mapping& operator=(const ff_mapping&) = delete;

  [[nodiscard]] void* data() const { return memory_.bytes().data(); }
  [[nodiscard]] std::uint64_t size() const { return size_bytes_; }
  [[nodiscard]] bool inherited() const { return ::getpid() != owner_; }

  ff_mapping_stats stats() {
    const std::lock_guard lock(asking_);
    std::future<ff_mapping_stats> answer = (question_ = {}).get_future();
    asked_ = true;
    ::eventfd_write(bell_.get(), 1);
    ff_mapping_stats stats = answer.get();
    fairfetch::check(ff_stats(pager_.job(), &stats.job));  // Here, since it may wait for the agent.
    return stats;
  }

 private:
  void serve(const std::stop_token& stop) try {
    const ff::paging::Uncounted uncounted;
    ::pthread_setname_np(::pthread_self(), "ff-pager");
    const std::stop_callback ring(stop, [this] { ::eventfd_write(bell_.get(), 1); });
    while (!stop.stop_requested()) {
      pager_.serve_until(std::array{bell_.get()});
      eventfd_t rings = 0;
      ::eventfd_read(bell_.get(), &rings);
      if (asked_.exchange(false)) std::exchange(question_, {}).set_value(pager_.stats());
    }
  } catch (const std::exception& error) {
    ff::paging::die_of_lost_memory(error.what());
  }

  pid_t owner_ = ::getpid();
  std::uint64_t size_bytes_;
  ff::paging::MappedRange memory_;
  bool writable_;
  ff::paging::Pager pager_;  // Only its thread may use it.
  std::optional<ff::paging::Evictor> evictor_;
  ff::FileDescriptor bell_{ff::check_system(::eventfd(0, EFD_CLOEXEC), "eventfd")};
  std::mutex asking_;
  std::promise<ff_mapping_stats> question_;
  std::atomic<bool> asked_ = false;
  std::jthread thread_;
};

namespace ff::paging {
namespace {

constexpr std::uint64_t kDefaultLocalBlocks = 16384;

// `find` gives the job's region.
template <typename Find>
ff_status map_region(const ff_job_options* given, ff_mapping** mapping, Find find) {
  return guarded([&] {
    require(mapping);
    const ff_job_options options = given != nullptr ? *given : ff_job_options{};
    const Budget budget(options.cache_blocks != 0 ? options.cache_blocks : kDefaultLocalBlocks);
    fairfetch::Job job = attach_for_paging(options, budget);
    fairfetch::Region region = find(job);
    const ff_region_info info = region.info();
    *mapping =
        new ff_mapping(Swap(std::move(job), std::move(region)),
                       {budget, options.prefetch, info.kind == FF_REGION_PRIVATE}, info.size_bytes);
  });
}

}  // namespace
}  // namespace ff::paging

ff_status ff_map_sealed(const ff_job_options* options, const char* name, ff_mapping** mapping) {
  return ff::paging::map_region(options, mapping, [&](const fairfetch::Job& job) {
    ff::require(name);
    fairfetch::Region region = job.open(name);
    if (region.info().kind != FF_REGION_SEALED) {
      ff::fail(FF_INVALID,
               "region '{}' can't be mapped: it is shared and writable, and a mapped page can't "
               "check a lease. Read it with calls, or make a sealed copy",
               name);
    }
    return region;
  });
}

ff_status ff_map_private(const ff_job_options* options, uint64_t size_bytes, ff_mapping** mapping) {
  return ff::paging::map_region(options, mapping, [&](const fairfetch::Job& job) {
    return ff::paging::create_scratch_region(job, size_bytes);
  });
}

// A forked child has none of the threads, and shares the sockets with its parent.
void ff_unmap(ff_mapping* mapping) {
  const ff::NoCancellation uncancelled;
  if (mapping != nullptr && !mapping->inherited()) delete mapping;
}

void* ff_mapping_data(const ff_mapping* mapping) { return mapping->data(); }

uint64_t ff_mapping_size(const ff_mapping* mapping) { return mapping->size(); }

ff_status ff_mapping_get_stats(ff_mapping* mapping, ff_mapping_stats* stats) {
  return ff::guarded([&] {
    ff::require(mapping, stats);
    if (mapping->inherited()) ff::fail(FF_INVALID, "a mapping doesn't survive fork()");
    *stats = mapping->stats();
  });
}
