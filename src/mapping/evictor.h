// The program's side of paging: hands a range of memory to the pager, and runs the thread that
// takes pages out of it. If the pager fails or dies, that thread ends the process with SIGBUS.
#pragma once

#include <pthread.h>

#include <string_view>

#include "mapping/extractor.h"
#include "mapping/fence.h"

namespace ff::paging {

inline constexpr std::string_view kLostMemory = "fairfetch: far memory is out of reach";

// Prints the reason, and ends this process with SIGBUS. No handler runs: it could only hang.
[[noreturn]] void die_of_lost_memory(std::string_view reason, int stream = STDERR_FILENO);

class Evictor {
 public:
  struct Options {
    bool writable = true;
    // For a program that knows nothing of paging. Its system calls work on the memory, it can't see
    // or close the descriptors, and it ends with its own last thread. Such an Evictor must never be
    // destroyed once it has been started.
    bool transparent = false;
    // For a transparent one: a page above the memory, with which the pager holds forks back.
    std::span<std::byte> brake;
  };
  // How many descriptors the constructor needs, besides the link.
  static constexpr std::size_t kDescriptors = 5;

  // The last page of `memory` becomes the doorbell, and must be readable.
  Evictor(FileDescriptor link, std::span<std::byte> memory, const Options& options);
  ~Evictor();
  Evictor(const Evictor&) = delete;
  Evictor& operator=(const Evictor&) = delete;

  // Whether the pager hears of every fork. If not, a child that it doesn't know would read zeros,
  // so the memory is MADV_DONTFORK, and such a child gets SIGSEGV instead.
  [[nodiscard]] bool reports_forks() const { return reports_forks_; }
  // Readies anonymous memory to be watched.
  void mark(std::span<std::byte> pages) const;
  // Has the pager serve this part of the memory, which is private and anonymous.
  void watch(std::span<std::byte> pages) const;
  // Starts the thread. Until then nothing is evicted.
  void start();

  // The rest is for a transparent one, and for one thread at a time.
  void ask(Request request, std::span<std::byte> pages = {});
  // Has the pager copy this process's page table for the child that will own `child_link`. It calls
  // `bring_back` first, once nothing is evicted any more.
  void prepare_fork(const FileDescriptor& child_link, void (*bring_back)()) const;
  // After kGather: ends the thread. The memory is then ordinary.
  void leave();

  [[nodiscard]] Exchange& exchange() const;

 private:
  enum class Stage : std::uint32_t { kUnstarted, kRunning, kFailed };

  void run();
  [[nodiscard]] bool hide_descriptors() const;
  void close_descriptors() const;

  FileDescriptor link_;
  std::span<std::byte> memory_;
  Options options_;
  bool reports_forks_ = options_.transparent && Userfault::may_report_forks();
  // Kept open for life: once every copy is closed, missing pages read as zeros.
  Userfault userfault_;
  Userfault brake_;  // Likewise, or a fork would go on. Only a transparent one has it.
  Lifeline lifeline_;
  MemoryMap exchange_;
  std::optional<Extractor> extractor_;
  std::uint32_t space_ = 0;
  std::atomic<Stage> stage_ = Stage::kUnstarted;
  std::atomic<bool> stopping_ = false;
  pthread_t thread_{};  // A std::thread would give the thread an arena of the C library's malloc.
};

}  // namespace ff::paging
