// Carries far memory across fork, and across the ways to copy a process that run no handlers.
#include "preload/replace_fork.h"

#include <cstdarg>
#include <cstdio>

#include "preload/c_library.h"
#include "preload/far.h"

extern "C" {
void _IO_list_lock();
void _IO_list_unlock();
void _IO_list_resetlock();
FILE* _IO_iter_begin();
}

namespace ff::paging {
namespace {

// A forked child is in the C library for a while before the pager knows it.
constexpr std::size_t kStackInUseBytes = 32 << 10;
constexpr pthread_key_t kKeysInDescriptor = 32;

// With another allocator, even the C library's small objects are far. A child clears the values of
// the other threads' later keys, which can't be found beforehand.
std::atomic<bool> has_later_keys = false;
// The evictor's thread takes memory from malloc, so it starts once that allocator's handler has
// run.
std::atomic<int> other_handlers = 0;
int handlers_to_come = 0;

// The list has room for so many before it needs malloc.
constexpr int kHandlersInPlace = 48;
std::atomic<int> handlers = 0;
// Null if an allocator in the program itself has given it.
std::atomic<void*> handler_list = nullptr;
std::atomic<std::size_t> handler_list_bytes = 0;

// The C library's own copy of __libc_single_threaded.
char* takes_no_locks = nullptr;
// The program has one thread, and that is in `fork`.
[[gnu::tls_model("initial-exec")]] thread_local bool forks_alone = false;

// A program with one thread may fork in a signal handler, since its fork then takes no lock that
// the interrupted call could hold. The evictor must not change that, and it uses none of those
// locks.
pid_t fork_as_alone() {
  const bool was_alone = std::exchange(forks_alone, true);
  const bool took_locks = std::exchange(*takes_no_locks, 1) == 0;
  const pid_t child = next().fork();
  if (took_locks) *takes_no_locks = 0;
  forks_alone = was_alone;
  return child;
}

void touch_what_the_child_will() {
  const Arena& arena = far->arena;
  const auto* frame = static_cast<const std::byte*>(__builtin_frame_address(0));
  const std::size_t below = std::min(kStackInUseBytes, arena.offset(frame));
  if (arena.contains(frame)) arena.touch(frame - below, below + kStackInUseBytes);
  arena.touch(&errno, sizeof errno);
  arena.touch(handler_list, handler_list_bytes);
  for (const FILE* stream = _IO_iter_begin(); stream != nullptr; stream = stream->_chain) {
    arena.touch(stream, sizeof *stream);
    arena.touch(stream->_lock, 2 * sizeof(void*));
  }
}

// The streams come before the heap, as in the C library: a thread may allocate while it has one.
void before_fork() {
  if (far == nullptr) return;
  if (!forks_alone) {
    _IO_list_lock();
    far->heap.lock_all();
  }
  const bool is_list_known = handlers <= kHandlersInPlace || handler_list != nullptr;
  const bool is_all_known = far->has_heap || (!has_later_keys && is_list_known);
  far->arena.before_fork(is_all_known ? touch_what_the_child_will : nullptr);
  handlers_to_come = other_handlers;
}

void after_fork_in_parent() {
  if (far == nullptr) return;
  const int saved = errno;
  far->arena.after_fork_in_parent();
  if (!forks_alone) {
    far->heap.unlock_all();
    _IO_list_unlock();
  }
  errno = saved;
}

void after_other_handler_in_child() {
  if (far == nullptr || handlers_to_come-- != 0) return;
  far->arena.start_evictor();
  note_evictors_ids();
}

void after_fork_in_child() {
  if (far == nullptr) return;
  if (!forks_alone) {
    _IO_list_resetlock();
    far->heap.unlock_all();
  }
  far->arena.after_fork_in_child();
  if (far->has_heap) handlers_to_come = 0;
  after_other_handler_in_child();
}

int add_handlers(void (*before)(), void (*parent)(), void (*child)(), void* library) {
  ++handlers;
  is_adding_handler = true;
  const int error = next().__register_atfork(before, parent, child, library);
  is_adding_handler = false;
  return error;
}

struct Start {
  int (*function)(void*);
  void* argument;
};

int start_copy(void* start) {
  far->arena.after_fork_in_child();
  const auto [function, argument] = *static_cast<const Start*>(start);
  return function(argument);
}

void prepare_to_share_memory(int flags, const void* cleared_at_end) {
  Arena& arena = far->arena;
  // Another process that has this memory could outlive the evictor.
  if ((flags & (CLONE_THREAD | CLONE_VFORK)) == 0) return arena.leave();
  if ((flags & CLONE_CHILD_CLEARTID) == 0) return;
  // The kernel doesn't wait for a missing page then.
  arena.keep(cleared_at_end, sizeof(pid_t));
  arena.touch(cleared_at_end, sizeof(pid_t));
}

}  // namespace

// The first handlers to be registered run last before a fork, and first after it. Other libraries'
// handlers may touch far memory, and their constructors run before this one's.
void register_fork_handlers() {
  [[maybe_unused]] static const int once =
      add_handlers(before_fork, after_fork_in_parent, after_fork_in_child, nullptr);
}

void* resize_handler_list(void* list, std::size_t size) {
  void* resized = next().realloc(list, size);
  if (resized == nullptr) return nullptr;
  handler_list = resized;
  handler_list_bytes = size;
  return resized;
}

void find_fork_flag() {
  takes_no_locks = static_cast<char*>(c_library_symbol("__libc_single_threaded"));
}

long copy_process(const std::function<long()>& call) {
  if (far_arena() == nullptr) return call();
  far->arena.before_fork(/*bring_back=*/nullptr);
  const long child = call();
  const int saved = errno;
  child == 0 ? far->arena.after_fork_in_child() : far->arena.after_fork_in_parent();
  errno = saved;
  return child;
}

// What pthread_atfork calls.
FF_REPLACE int __register_atfork(void (*before)(), void (*parent)(), void (*child)(),
                                 void* library) {
  register_fork_handlers();
  const int error = add_handlers(before, parent, child, library);
  if ((far == nullptr || !far->has_heap) &&
      add_handlers(nullptr, nullptr, after_other_handler_in_child, nullptr) == 0) {
    ++other_handlers;
  }
  return error;
}

void redirect_fork_handlers() {
  const void* const own = address_of(next().__register_atfork);
  if (own == c_library_symbol("__register_atfork")) {
    redirect_c_library(own, address_of(__register_atfork));
  }
}

// An older library calls the C library's own, which goes past the replacement above.
FF_REPLACE int pthread_atfork(void (*before)(), void (*parent)(), void (*child)()) noexcept {
  return __register_atfork(before, parent, child, nullptr);
}

FF_REPLACE int pthread_key_create(pthread_key_t* key, void (*destructor)(void*)) noexcept {
  const int error = next().pthread_key_create(key, destructor);
  if (error == 0 && *key >= kKeysInDescriptor) has_later_keys = true;
  return error;
}

FF_REPLACE pid_t fork() noexcept {
  return takes_no_locks != nullptr && far->arena.has_one_thread() ? fork_as_alone() : next().fork();
}

FF_REPLACE pid_t _Fork() noexcept { return static_cast<pid_t>(copy_process(next()._Fork)); }

FF_REPLACE int clone(int (*function)(void*), void* stack, int flags, void* argument, ...) noexcept {
  va_list rest;
  va_start(rest, argument);
  const std::array more{va_arg(rest, void*), va_arg(rest, void*), va_arg(rest, void*)};
  va_end(rest);
  if ((flags & CLONE_VM) != 0 && far_arena() != nullptr) prepare_to_share_memory(flags, more[2]);
  if ((flags & CLONE_VM) != 0 || function == nullptr || far_arena() == nullptr) {
    return next().clone(function, stack, flags, argument, more[0], more[1], more[2]);
  }
  Start start{function, argument};
  return static_cast<int>(copy_process(
      [&] { return next().clone(start_copy, stack, flags, &start, more[0], more[1], more[2]); }));
}

}  // namespace ff::paging
