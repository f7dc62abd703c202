#pragma once
#include <fcntl.h>
#include <sys/mman.h>
inline long knob(int n, long dflt) {
  static volatile long* k = [] { int fd = open("/tmp/ff-write-knobs", O_RDONLY); static long z[64];
    return fd < 0 ? z : (long*)mmap(nullptr, 512, PROT_READ, MAP_SHARED, fd, 0); }();
  return k[n] ? k[n] : dflt;
}
