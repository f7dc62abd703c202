// The functions that this library's replacements hide: mostly the C library's, but an allocator's
// or a sanitizer's if the program has one.
#pragma once

#include <dlfcn.h>
#include <fcntl.h>
#include <grp.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

// Exports a replacement. Everything else is hidden, operator new included.
#define FF_REPLACE extern "C" __attribute__((visibility("default")))

extern "C" int __register_atfork(void (*before)(), void (*parent)(), void (*child)(),
                                 void* library);

namespace ff::paging {

// NOLINTBEGIN(bugprone-macro-parentheses): it declares a member.
#define FF_NEXT(name) \
  decltype(&::name) name = reinterpret_cast<decltype(name)>(::dlsym(RTLD_NEXT, #name))
// NOLINTEND(bugprone-macro-parentheses)
struct Next {
  FF_NEXT(malloc);
  FF_NEXT(calloc);
  FF_NEXT(realloc);
  FF_NEXT(free);
  FF_NEXT(memalign);
  FF_NEXT(aligned_alloc);
  FF_NEXT(posix_memalign);
  FF_NEXT(valloc);
  FF_NEXT(malloc_usable_size);
  FF_NEXT(mmap);
  FF_NEXT(munmap);
  FF_NEXT(mremap);
  FF_NEXT(madvise);
  FF_NEXT(mprotect);
  FF_NEXT(pkey_mprotect);
  FF_NEXT(mlockall);
  FF_NEXT(openat);
  FF_NEXT(fopen);
  FF_NEXT(freopen);
  FF_NEXT(fcntl);
  FF_NEXT(ioctl);
  FF_NEXT(syscall);
  FF_NEXT(__register_atfork);
  FF_NEXT(fork);
  FF_NEXT(_Fork);
  FF_NEXT(clone);
  FF_NEXT(prlimit);
  FF_NEXT(setuid);
  FF_NEXT(seteuid);
  FF_NEXT(setreuid);
  FF_NEXT(setresuid);
  FF_NEXT(setgid);
  FF_NEXT(setegid);
  FF_NEXT(setregid);
  FF_NEXT(setresgid);
  FF_NEXT(setgroups);
  FF_NEXT(initgroups);
  FF_NEXT(pthread_attr_setstack);
  FF_NEXT(pthread_mutex_init);
  FF_NEXT(pthread_key_create);
};
#undef FF_NEXT

// All are looked up at the first call, which is before there are threads. A later look-up would
// take the loader's lock, perhaps under an allocator's.
inline const Next& next() noexcept {
  static const Next functions;
  return functions;
}

}  // namespace ff::paging
