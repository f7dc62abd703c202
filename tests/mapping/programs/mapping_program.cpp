// mapping_program CASE: uses a mapping in a process that locks, forks, confines or ends itself.
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <cstdlib>
#include <future>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

#include "fairfetch/mapping.hpp"
#include "rings.h"

namespace {

constexpr ff_job_options kOptions{.cache_blocks = 512};

ff_mapping* new_mapping() {
  ff_mapping* mapping = nullptr;
  expect(ff_map_private(&kOptions, kBytes, &mapping) == FF_OK);
  return mapping;
}

Words words_of(const ff_mapping* mapping) { return words(ff_mapping_data(mapping), kBytes); }

std::size_t resident_pages(Words memory) {
  std::vector<unsigned char> present(memory.size() / kWordsInPage);
  expect(::mincore(memory.data(), memory.size_bytes(), present.data()) == 0);
  return std::ranges::count(present, 1);
}

void store_sealed(const char* name, std::uint64_t seed) {
  std::vector<std::uint64_t> content(kBytes / 8);
  std::vector<std::uint64_t> blocks(kBytes / kPage);
  std::iota(blocks.begin(), blocks.end(), 0);
  const fairfetch::Job job(kOptions);
  const auto region = job.create(name, {.size_bytes = kBytes, .kind = FF_REGION_SEALED});
  region.write(blocks, std::as_bytes(fill(content, seed)));
  region.seal();
}

Words map_sealed(const char* name) {
  ff_mapping* mapping = nullptr;
  expect(ff_map_sealed(&kOptions, name, &mapping) == FF_OK);
  return words_of(mapping);
}

// As in a private mapping of a file, what is written stays in this process.
void patched_sealed_pages() {
  store_sealed("patched", 1);
  const Words memory = map_sealed("patched");
  const Words patch = memory.last(8 * kWordsInPage);
  const Words rest = memory.first(memory.size() - patch.size());
  expect(::mprotect(patch.data(), patch.size_bytes(), kReadWrite) == 0);
  fill(patch, 2);
  for (int round = 0; round < 3; ++round) expect(holds(rest, 1));
  expect(holds(patch, 2) && holds(map_sealed("patched"), 1));
}

void locked_memory() {
  store_sealed("locked", 1);
  expect(::mlockall(MCL_FUTURE) == 0 && holds(map_sealed("locked"), 1));
  const Words scratch = fill(words_of(new_mapping()), 2);
  expect(holds(scratch, 2) && resident_pages(scratch) <= kOptions.cache_blocks);
}

// A system call tells what a read would. Not even a child that asks gets those addresses.
void expect_out_of_childs_reach(Words memory) {
  join(in_child([&] {
    expect(::mmap(memory.data(), kPage, kReadWrite, kAnonymous, -1, 0) != memory.data());
    expect(::madvise(memory.data(), kPage, MADV_POPULATE_READ) != 0);
  }));
}

void forked_children() {
  const Words memory = fill(words_of(new_mapping()), 1);
  expect_out_of_childs_reach(memory);
  ::madvise(memory.data(), kBytes, MADV_DOFORK);  // Only a fence refuses it.
  expect_out_of_childs_reach(memory);

  const Words own = memory.last(kWordsInPage);
  expect(::mmap(own.data(), kPage, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == own.data());
  fill(own, 2);
  expect_out_of_childs_reach(memory);
  join(in_child([&] { expect(holds(own, 2)); }));
}

// A thread that is older than the mapping is held to it too.
void refusals() {
  std::promise<Words> made;
  const std::jthread older([&] { expect_refusals(made.get_future().get()); });
  made.set_value(fill(words_of(new_mapping()), 1));
}

void sealed_refusals() {
  const std::string name = "guarded-" + std::to_string(::getpid());
  store_sealed(name.c_str(), 1);
  const Words memory = map_sealed(name.c_str());
  expect(Library::map(memory.data(), kPage, kReadWrite, kAnonymous | MAP_FIXED) == MAP_FAILED);
  expect_error(::munmap(memory.data(), kPage), ENOMEM);
  expect_refusals(memory);
  join(
      in_child([] {  // As ThreadSanitizer does when it starts, in a descendant that has the filter.
        void* const start = reinterpret_cast<void*>(std::uintptr_t{100} << 40);
        constexpr int kFlags = kAnonymous | MAP_FIXED | MAP_NORESERVE;
        expect(Direct::map(start, std::size_t{11} << 40, PROT_NONE, kFlags) == start);
      }));
}

void sealed_only() {
  ff_mapping* mapping = nullptr;
  expect(ff_map_private(&kOptions, kBytes, &mapping) == FF_LIMIT);
  std::puts(ff_last_error());
  std::fflush(stdout);
  store_sealed("only", 1);
  expect(holds(map_sealed("only"), 1));
}

// It runs no handler.
void bare_child_after_advice() {
  const Words memory = fill(words_of(new_mapping()), 1);
  ::madvise(memory.data(), kBytes, MADV_DOFORK);
  const pid_t child = ::_Fork();
  if (child == 0)
    ::_exit(::madvise(memory.data(), kPage, MADV_POPULATE_READ) != 0 || holds(memory, 1) ? 0 : 1);
  join(child);
}

// This and the next two end with 77 if the kernel lacks the call, or a filter refuses it.
void guard_by_ring() {
  io_uring_params layout{};
  const long ring = ::syscall(SYS_io_uring_setup, 1, &layout);
  if (ring < 0 || ::syscall(SYS_madvise, 0, 0, kInstallGuard) != 0) ::_exit(77);
  expect_guard_by_ring(ring, layout, fill(words_of(new_mapping()), 1));
}

// The exit handler runs on the last thread, and the mapping still works there.
void last_thread_ends() {
  static ff_mapping* const mapping = new_mapping();
  new_mapping();
  std::atexit([] {
    expect(holds(words_of(mapping), 1));
    ff_unmap(mapping);
    std::puts("ended");
  });
  std::thread([first = ::pthread_self()] {
    ::pthread_join(first, nullptr);
    expect(holds(fill(words_of(mapping), 1), 1));
  }).detach();
  ::pthread_exit(nullptr);
}

void no_descriptors() {
  const Words memory = fill(words_of(new_mapping()), 1);
  const rlimit none{};
  expect(::setrlimit(RLIMIT_NOFILE, &none) == 0 && holds(memory, 1) && holds(fill(memory, 2), 2));
}

// A device's write to such a page could be lost in an eviction, so it must stay.
void executable_pages() {
  const Words memory = words_of(new_mapping());
  const Words code = memory.first(64 * kWordsInPage);
  expect(::mprotect(code.data(), code.size_bytes(), kReadWrite | PROT_EXEC) == 0);
  for (int round = 0; round < 3; ++round)
    fill(round == 0 ? memory : memory.subspan(code.size()), 1);
  expect(resident_pages(code) == code.size() / kWordsInPage && holds(code, 1));
}

// As a thread ends, the kernel marks the mutexes that it holds, but only if they are present.
template <int kProtocol, std::size_t kWord = 0>
void robust_mutex() {
  const Words memory = words_of(new_mapping());
  auto* mutex = reinterpret_cast<pthread_mutex_t*>(&memory[kWord]);
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutexattr_setprotocol(&attributes, kProtocol);
  ::pthread_mutex_init(mutex, &attributes);
  std::jthread([&] {
    ::pthread_mutex_lock(mutex);
    for (int round = 0; round < 3; ++round)
      fill(memory.subspan((kWord == 0 ? 1 : 2) * kWordsInPage), 1);
  }).join();
  expect(::pthread_mutex_trylock(mutex) == EOWNERDEAD);
}

// Nothing has been evicted. The page is only untouched.
void unprivileged_call() {
  const int zeros = ::open("/dev/zero", O_RDONLY);
  expect(::setuid(65534) == 0);
  const Words memory = words_of(new_mapping());
  ::dprintf(STDOUT_FILENO, "%zd", ::read(zeros, memory.data(), 1));
}

// Until its input ends.
void rewrites() {
  const Words memory = fill(words_of(new_mapping()), 0);
  ::dprintf(STDOUT_FILENO, "ready\n");
  pollfd input{STDIN_FILENO, POLLIN};
  for (std::uint64_t seed = 1; ::poll(&input, 1, 0) == 0; ++seed) {
    expect(holds(fill(memory, seed), seed));
  }
}

// The agent goes before its input ends.
void counts_without_agent() {
  ff_mapping* mapping = new_mapping();
  ::dprintf(STDOUT_FILENO, "ready\n");
  while (std::getchar() != EOF) continue;
  ff_mapping_stats stats{};
  expect(ff_mapping_get_stats(mapping, &stats) == FF_UNAVAILABLE);
}

}  // namespace

int main(int argc, char** argv) {
  static const Cases cases{{"locked_memory", locked_memory},
                           {"forked_children", forked_children},
                           {"last_thread_ends", last_thread_ends},
                           {"no_descriptors", no_descriptors},
                           {"executable_pages", executable_pages},
                           {"unprivileged_call", unprivileged_call},
                           {"rewrites", rewrites},
                           {"guard_by_ring", guard_by_ring},
                           {"refusals", refusals},
                           {"sealed_refusals", sealed_refusals},
                           {"sealed_only", sealed_only},
                           {"direct_reads", [] { read_directly(words_of(new_mapping())); }},
                           {"bare_child_after_advice", bare_child_after_advice},
                           {"counts_without_agent", counts_without_agent},
                           {"patched_sealed_pages", patched_sealed_pages},
                           {"robust_mutex", robust_mutex<PTHREAD_PRIO_NONE>},
                           {"spanning_mutex", robust_mutex<PTHREAD_PRIO_NONE, kWordsInPage - 1>},
                           {"priority_mutex", robust_mutex<PTHREAD_PRIO_INHERIT>}};
  expect(argc == 2 && cases.contains(argv[1]));
  cases.at(argv[1])();
  ::_exit(0);
}
