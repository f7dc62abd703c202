// Answers the kernel's requests from a Tree.
#pragma once

#define FUSE_USE_VERSION 312
#include <fuse_lowlevel.h>

#include "mount/exits.h"
#include "mount/locks.h"
#include "mount/mapped_pages.h"
#include "mount/page_watch.h"
#include "mount/parquet_pages.h"

namespace ff::mount {

// The session's user data.
struct Served {
  Tree& tree;
  MappedPages* pages = nullptr;
  ParquetPages* parquet = nullptr;
  PageWatch* watch = nullptr;
  fuse_session* session = nullptr;
  std::atomic<bool> is_ending = false;  // No request may wait out an outage.
  std::atomic<bool> has_lost_changes = false;
  ClusterLocks cluster_locks{tree.join_job()};
  Locks locks;
  Exits exits;
};

fuse_lowlevel_ops operations();

}  // namespace ff::mount
