// One process's far memory: a terabyte of addresses that the pager serves, handed out in pages.
//
// What the program unmaps is really unmapped, and it may put anything in the hole. So an
// address in the arena need not be far.
#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "mapping/areas.h"
#include "mapping/evictor.h"
#include "mapping/extents.h"
#include "mapping/signal_block.h"

namespace ff::paging {

// Thread-safe. It lasts as long as the process. Ranges are whole pages.
class Arena {
 public:
  using Pages = std::span<std::byte>;

  static constexpr std::size_t kBytes = std::size_t{1} << 40;
  static constexpr std::size_t kMaxAlignment = std::size_t{1} << 30;

  // Throws if the pager can't serve this process.
  explicit Arena(std::string pager_name);
  // After the constructor, and in a forked child. If it can't, the process leaves far memory.
  void start_evictor();

  // False once all of it has become ordinary memory. Nothing more is then handed out.
  [[nodiscard]] bool is_far() const { return is_far_; }
  [[nodiscard]] std::size_t offset(const void* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(base_);
  }
  [[nodiscard]] bool contains(const void* address) const { return offset(address) < kBytes; }
  [[nodiscard]] std::byte* address(std::size_t offset) const { return base_ + offset; }
  // The part that lies in the arena.
  [[nodiscard]] Pages inside(Pages pages) const;
  // Empty unless the range is one that the kernel would take, and lies in the arena.
  [[nodiscard]] Pages pages_at(void* start, std::size_t size) const;
  [[nodiscard]] pid_t evictor_thread() const {
    return static_cast<pid_t>(evictor_->exchange().evictor_thread.load());
  }
  // False in the child of a vfork, which shares this memory and has no evictor of its own.
  [[nodiscard]] bool is_own_process() const { return ::getpid() == process_; }
  [[nodiscard]] bool reports_forks() const { return evictor_->reports_forks(); }
  // Besides the evictor. False if /proc can't tell.
  [[nodiscard]] bool has_one_thread() const;
  // As in Exchange.
  [[nodiscard]] std::uint32_t epoch() const {
    return is_far_ ? evictor_->exchange().epoch.load() : 0;
  }
  [[nodiscard]] std::size_t spare_bytes() const {
    return is_far_ ? evictor_->exchange().spare_bytes.load() : 0;
  }

  // ---- For the heap ----
  // The pages read as zeros. Null if there are too few.
  std::byte* take(std::size_t size, std::size_t alignment);
  // False unless the pages are free.
  bool take_at(Pages pages);
  void give_back(Pages pages);
  // For pages that will be handed out again: undoes whatever the program has done to them, as
  // unmapping would. Their bytes may stay. False if they can't be used.
  bool make_plain(Pages pages);
  // The program may be about to protect some pages, advise them or map over them.
  void note_altered() { is_altered_.store(true, std::memory_order_relaxed); }
  [[nodiscard]] bool is_altered() const { return is_altered_.load(std::memory_order_relaxed); }
  // From plain pages to new ones. It touches none that is known to be zeros.
  void copy(Pages from, std::byte* to);

  // ---- For mappings ----
  // These make new far pages. They give null or false if the kernel should be asked instead.
  std::byte* map(std::size_t size, int protection);
  bool map_if_free(Pages pages, int protection);
  bool map_over(Pages pages, int protection);
  bool is_ours(Pages pages);
  // Whether some are far, and all are private, readable and writable, with no lock or advice that a
  // copy would lack.
  bool is_plain(Pages pages);

  // ---- For the program's own changes ----
  // Linux reports a change after making it, so two that overlap in time can be reported in the
  // wrong order, and one beside a fork can miss the child. These make the system call under the
  // lock, and return its result. The pages may lie anywhere.
  using Call = std::function<long()>;
  long unmap(Pages pages, const Call& call);
  // The call puts a mapping of another kind there.
  long replace(Pages pages, const Call& call);
  // Far pages that would move become ordinary memory first.
  long remap(Pages old, std::size_t size, int flags, void* target);
  // For advice that drops pages, or that concerns a fork.
  long give_advice(Pages pages, int advice);
  long apart_from_forks(const Call& call);

  // ---- For what can't be done on far memory ----
  // The pages around these bytes stay once they have been touched.
  void keep(const void* start, std::size_t size);
  // Makes them ordinary memory, for another userfaultfd.
  void lend(Pages pages);
  // Makes everything ordinary memory, ends the evictor and frees the unused addresses.
  void leave();

  // ---- For forks ----
  // As for pthread_atfork. In between, nothing is evicted, and the child must touch no page that is
  // missing: `bring_back` touches those that it will. Without that, or if the child can't stay far,
  // every page is brought back first.
  void before_fork(void (*bring_back)());
  void after_fork_in_parent();
  void after_fork_in_child();
  // In between: brings back the pages around these bytes.
  void touch(const void* start, std::size_t size) const;

 private:
  // No signal handler or cancellation interrupts its holder.
  struct Lock {
    explicit Lock(std::mutex& mutex) : guard(mutex) {}

    SignalBlock block;
    std::unique_lock<std::mutex> guard;
  };
  struct Fork {
    explicit Fork(std::mutex& mutex) : lock(mutex) {}

    Lock lock;
    bool is_alone = false;
    std::vector<Area> areas;            // The far ones.
    FileDescriptor child_link;          // None if the child leaves far memory.
    std::vector<FileDescriptor> spare;  // Room for the child's descriptors.
  };

  void connect(FileDescriptor link);
  void watch_inherited(const Area& area, Extents& gaps) const;
  bool open_up(std::size_t start, std::size_t size);
  bool renew(Pages pages, int protection, int placement);
  bool reset(Pages pages);
  void find_holes();
  [[nodiscard]] bool is_lent(Pages pages) const;
  long change(Lock& lock, Pages replaced, Pages others, const Call& call);
  void give_up(Pages pages);
  void note_hole(Pages pages);
  void note_move(Pages from, Pages to);
  bool grow(Pages old, std::size_t size);
  void make_ordinary(Pages pages);
  void ask(Request request, Pages pages = {});
  void become_local();
  void prepare_far_child(void (*bring_back)());
  [[nodiscard]] std::vector<Area> far_areas() const;
  [[nodiscard]] std::vector<Pages> parts_in(const Extents& ranges, Pages pages) const;
  [[nodiscard]] long allow_forks_beside_ours(Pages pages) const;
  void let_children_have(Pages pages) const;
  [[nodiscard]] std::vector<Pages> far_parts(const std::vector<Area>& areas) const;
  void unguard(const std::vector<Area>& areas) const;
  [[nodiscard]] Pages whole() const { return {base_, kBytes + kBlockBytes}; }
  [[nodiscard]] Pages around(const void* start, std::size_t size) const;

  std::string pager_name_;
  std::byte* base_;
  std::mutex mutex_;
  MemoryMap wiped_in_children_{kBlockBytes};  // Also in those that run no handler.
  std::atomic<bool>& is_far_ = *new (wiped_in_children_.data()) std::atomic<bool>(false);
  pid_t process_ = 0;
  bool has_stamps_ = true;
  Extents free_{kBytes};  // Reserved and watched.
  Extents ours_{kBytes};  // Those, and what has been handed out.
  Extents holes_;         // Unmapped when last seen.
  Extents lent_;          // To another userfaultfd.
  // What the program has advised MADV_DONTFORK. Where forks aren't reported, all far
  // memory has that advice.
  Extents withheld_;
  std::atomic<bool> is_altered_ = false;
  Pages last_kept_;
  Evictor* evictor_ = nullptr;  // Never destroyed. A child abandons its parent's.
  std::unique_ptr<Fork> fork_;
};

}  // namespace ff::paging
