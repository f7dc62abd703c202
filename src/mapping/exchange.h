// What passes between the pager and a process whose memory it pages: notes over a socket, and
// pages through shared memory. Linux lets the pager fill another process's pages but not take them
// away, so a thread in that process, the evictor, does that on its orders.
// Any change here needs a new kPagerVersion.
#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <optional>

#include "base/memory_map.h"
#include "base/packet.h"
#include "base/types.h"
#include "mapping/fingerprint.h"
#include "mapping/gate.h"
#include "mapping/userfault.h"

namespace ff::paging {

inline constexpr std::size_t kBatchPages = 128;
inline constexpr std::size_t kBatches = 4;  // Being evicted or written back at once, by a process.

struct Note {
  enum class Kind : std::uint8_t {
    // A process that is about to fork opens a link for its child, and sends kFork with its own
    // `space`. The pager stops evicting from it. At kCopyTable it copies
    // its page table. It answers both with kForkReady. The parent sends kForked once it has forked.
    kFork,
    kCopyTable,
    kForkReady,
    kForked,
    // Gives `base` and `count` pages. It carries the userfaultfd, the Exchange and, from another
    // process, the userfaultfd that holds forks back, a Lifeline's far end and a pidfd.
    kHello,
    kWelcome,  // Gives the pager's number for the process, as `space`.
    kEvict,    // Copy the `count` `pages` into Exchange::batches[batch], and drop them.
    kEvicted,  // Done, but for those that are `kept`. It marks those that are full of pointers.
    kFatal,    // Paging has ended, and the pager has said why.
  };

  Kind kind = Kind::kFatal;
  std::uint32_t space = 0;
  std::uint32_t descriptors = 0;  // How many it was sent with.
  std::uint64_t base = 0;
  std::uint64_t staging = 0;  // Of kHello: the address of the Extractor's own pages.
  std::uint64_t fingerprint_seed = 0;
  std::uint32_t batch = 0;
  std::uint32_t count = 0;
  std::array<PageIndex, kBatchPages> pages{};
  std::bitset<kBatchPages> kept;
  std::bitset<kBatchPages> has_pointers;
  std::bitset<kBatchPages> has_mutex;  // These must stay for good.
};

// What a program's own threads ask of the pager, about a range of pages.
enum class Request : std::uint8_t {
  kNone,
  kSettle,  // They are about to be replaced. Leave them alone for a while.
  kWatch,   // They are new anonymous memory.
  kForget,  // They have been replaced.
  kSurvey,  // Fill in Exchange::survey.
  kKeep,    // Never evict them, until they are dropped.
  kLend,    // Bring them back and stop watching them.
  kGather,  // Bring them back, and evict nothing until kResume.
  kResume,
  kLeave,  // After kGather: close the link.
};

// How far the eviction of a page has come. The pager changes it only while the gate is closed, and
// the evictor only inside it.
enum class Slot : std::uint8_t {
  kWanted,
  kTaken,      // Its bytes are in the batch.
  kCancelled,  // The program has dropped or unmapped it.
};

// Which pages of a range the pager doesn't take for zeros.
inline constexpr std::size_t kSurveyPages = 32768;
using Survey = std::bitset<kSurveyPages>;

struct Exchange {
  using Batch = std::array<PageContent, kBatchPages>;

  std::atomic<std::uint32_t> evictor_thread;  // Zero until it runs.
  Gate gate;

  // A program may close any descriptor, so its own threads hold none. To make a request, one fills
  // these in and touches the doorbell: the page after the last.
  std::atomic<PageIndex> request_first;
  std::atomic<std::uint32_t> request_pages;
  std::atomic<Request> request;  // The pager clears it when it has done.
  Survey survey;

  // For the allocator: within an epoch only a small part of local memory is evicted, and it may
  // keep so many freed bytes for reuse.
  std::atomic<std::uint32_t> epoch;
  std::atomic<std::uint32_t> spare_bytes;

  std::array<std::array<std::atomic<Slot>, kBatchPages>, kBatches> slots;
  // The evictor hashes each page while its core has it, so the pager never reads a clean one.
  std::array<std::array<Fingerprint, kBatchPages>, kBatches> fingerprints;
  alignas(kBlockBytes) std::array<Batch, kBatches> batches;
};

inline const FileDescriptor& size_exchange(const FileDescriptor& file) {
  check_system(::ftruncate(file.get(), sizeof(Exchange)), "can't size shared memory");
  return file;
}

inline MemoryMap map_exchange(const FileDescriptor& file) {
  return MemoryMap::of_file(file.get(), sizeof(Exchange), PROT_READ | PROT_WRITE, kBlockBytes);
}

inline bool send_note(const FileDescriptor& link, const Note& note,
                      std::span<const int> descriptors = {}) {
  return send_packet(link.get(), std::as_bytes(std::span(&note, 1)), descriptors);
}

// Empty once the peer has gone.
inline std::optional<Note> receive_note(const FileDescriptor& link,
                                        std::vector<FileDescriptor>* descriptors = nullptr) {
  Note note;
  const auto buffer = std::as_writable_bytes(std::span(&note, 1));
  if (receive_packet(link.get(), buffer, descriptors) != sizeof note) return std::nullopt;
  return note;
}

}  // namespace ff::paging
