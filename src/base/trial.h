#pragma once
#include <fcntl.h>
#include <sys/mman.h>
// Switches for trials: leeway in blocks + 1, poll, no doze.
inline int trial(int which) {
  static volatile char* const at = [] {
    static char none[8];
    const int fd = open("/tmp/ff_trial_switches", O_RDONLY);
    return fd < 0 ? none : static_cast<char*>(mmap(nullptr, 8, PROT_READ, MAP_SHARED, fd, 0));
  }();
  return at[which];
}
