// A tenant's regions as files and folders, through FUSE. docs/guide/files.md and the help text in
// cli/mount.cpp have the contract.
#pragma once

#include <cstdint>
#include <string>

#include "fairfetch/fairfetch.h"

namespace ff::mount {

struct Options {
  std::string folder;
  std::uint64_t local_bytes = 0;  // For the job's cache and the kernel's pages together.
  std::uint32_t node = 0;
  ff_prefetch prefetch = FF_PREFETCH_AUTO;
  bool allows_others = false;
};

// Returns once it has been unmounted, which SIGTERM, SIGINT and SIGHUP do.
void serve(const Options& options);

}  // namespace ff::mount
